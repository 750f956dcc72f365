package io.tieline.testkit.simulation.groundtruth;

import io.tieline.testkit.simulation.oracle.Disruptions;

/** What restarts and shared feed names allow for the readings of one site. */
record InstanceTruth(String site, long silentAfterNs, Disruptions disruptions) {
  /** The tolerance on the time of an adoption, for the intervals of tokens and ticks. */
  private static final long ADOPTION_TOLERANCE_NS = 1_000_000_000L;

  /** Two request intervals and a tick, in which a new instance confirms and is restored. */
  private static final long RESTORATION_NS = 500_000_000L;

  /** Returns whether the instance that wrote {@code reading} has ended, and must have been lost. */
  boolean hasStoppedWriter(Measurement reading, long nowNs) {
    return !reading.mayBeLost
        && reading.gateway.hasRestartedBetween(
            reading.acknowledgedNs, nowNs - Gateway.LOSS_LIMIT_NS);
  }

  /** Returns whether the gateway may have left the instance that wrote {@code reading}. */
  boolean mayBeOrphaned(Measurement reading) {
    return reading.gateway.hasChangedInstanceSince(reading.sentNs);
  }

  /** Returns whether the other gateway of the same feed name may have adopted the meter. */
  boolean mayBeAdoptedByPeer(Measurement reading, long nowNs) {
    return reading.gateway.getPeer() != null
        && reading.sentNs < nowNs - silentAfterNs + ADOPTION_TOLERANCE_NS
        && (mayBeOrphaned(reading) || reading.gateway.mayBeLost(reading.sentNs, nowNs));
  }

  /**
   * Returns whether the meter may be behind a lost instance other than its gateway's present one.
   */
  boolean mayHaveLostInstance(Measurement reading, long fromNs, long toNs) {
    Gateway peer = reading.gateway.getPeer();
    // A new instance of a lost feed is lost until its confirmation is logged.
    boolean mayBeNewInstance =
        reading.acknowledgedNs >= fromNs - RESTORATION_NS
            && reading.gateway.mayJoinFeedWith(reading);
    return ((mayBeNewInstance || mayBeOrphaned(reading))
            && mayAwaitAdoption(reading.gateway, fromNs, toNs))
        || (peer != null
            && (mayBeNewInstance || mayBeAdoptedByPeer(reading, toNs))
            && mayAwaitAdoption(peer, fromNs, toNs));
  }

  /** An adoption is a join, so a new owner may keep no proof of the adopter. */
  boolean mayLackProofAfterAdoption(Gateway gateway, long timeNs) {
    Gateway peer = gateway.getPeer();
    long startNs = timeNs - silentAfterNs - ADOPTION_TOLERANCE_NS;
    return disruptions.hasOwnerChangedSince(site, timeNs)
        && (mayHaveOrphan(gateway, startNs, timeNs)
            || (peer != null && peer.mayBeLost(startNs, timeNs)));
  }

  private static boolean mayHaveOrphan(Gateway gateway, long fromNs, long toNs) {
    return gateway.hasChangedInstanceSince(0) && gateway.mayBeLost(fromNs, toNs);
  }

  private boolean mayAwaitAdoption(Gateway gateway, long fromNs, long toNs) {
    long startNs = fromNs - silentAfterNs - ADOPTION_TOLERANCE_NS;
    return gateway.mayBeLost(startNs, toNs)
        || gateway.hasChangedInstanceSince(startNs)
        || disruptions.hasOwnerChangedSince(site, startNs);
  }
}
