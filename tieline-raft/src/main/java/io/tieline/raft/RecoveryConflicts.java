package io.tieline.raft;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The peers from which a forced recovery or a rollback separates a replica. Each side may have
 * acknowledged writes that the other lacks, so the operator must choose.
 */
final class RecoveryConflicts {
  enum Kind {
    /** The peer leads, and this replica continues a recovery that it does not know. */
    UNAWARE_LEADER,
    /** The peer campaigns for a recovery that lacks entries of this replica, which may campaign. */
    ABANDONED_CANDIDATE,
    /** The same for a recovery that the clocks place after this log, so neither may be elected. */
    LATER_CANDIDATE,
    /**
     * The peer campaigns with a log that lacks committed entries of this replica since a rollback.
     */
    ROLLED_BACK_CANDIDATE,
    /**
     * The peer campaigns for a recovery that this node had joined before its disk was rolled back.
     */
    SUCCESSOR_CANDIDATE,
    /** The peer refuses to vote for the recovery of this replica, which lacks its entries. */
    REFUSING_VOTER,
    /** The peer refuses for another reason: the clocks, or a recent leader. */
    DEFERRING_VOTER,
    /** The peer refuses, but had joined this recovery before its disk was rolled back. */
    OUTDATED_VOTER
  }

  /** How long one message of a peer counts. */
  private static final long TIMEOUT_NS = 2_000_000_000;

  private record Conflict(Kind kind, long expiryNs) {}

  private final TimeoutClock clock;
  private final Map<String, Conflict> conflictsByName = new TreeMap<>();

  RecoveryConflicts(TimeoutClock clock) {
    this.clock = clock;
  }

  void recordConflict(PeerChannel peer, Kind kind) {
    conflictsByName.put(peer.getName(), new Conflict(kind, clock.getTimeNs() + TIMEOUT_NS));
  }

  List<String> listPeerNames(Kind kind) {
    return conflictsByName.entrySet().stream()
        .filter(entry ->
            entry.getValue().kind() == kind && clock.getTimeNs() < entry.getValue().expiryNs())
        .map(Map.Entry::getKey)
        .toList();
  }
}
