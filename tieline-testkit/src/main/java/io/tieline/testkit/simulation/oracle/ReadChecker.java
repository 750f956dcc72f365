package io.tieline.testkit.simulation.oracle;

import io.tieline.protocol.link.DegradedReason;
import io.tieline.protocol.link.Freshness;
import io.tieline.protocol.link.ViewSnapshot;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.testkit.simulation.oracle.ViewHistory.Version;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Checks the reads of one subscription against the true history. */
public final class ReadChecker {
  private static final long NS_PER_MS = 1_000_000;

  /** The tolerance on the silence timeout, for the granularity of owner time and for failovers. */
  private static final long SILENCE_TOLERANCE_NS = 1_000_000_000L;

  /** While a node is slow, a copy may be stale for 0.5 s. */
  private static final long SLOW_NODE_MAX_AGE_MS = 1_500;

  private static final long SLOW_NODE_MAX_STALE_NS = 500_000_000L;

  private final ViewHistory view;
  private final String host;
  private final String site;
  private final Disruptions disruptions;
  private final long silentAfterNs;
  private @Nullable ViewSnapshot lastSnapshot;
  private @Nullable Version version;
  private long provenTimeNs = Long.MIN_VALUE;

  /** The first of the present consecutive stale reads that only a slow node explains. */
  private long staleSinceNs = Long.MAX_VALUE;

  /** Whether the previous read had the same version and a feed age. */
  private boolean versionHadFeedAge;

  /** Checks a subscription of the process on {@code host}, which is in {@code site}. */
  public ReadChecker(
      ViewHistory view, String host, String site, Disruptions disruptions, long silentAfterMs) {
    this.view = view;
    this.host = host;
    this.site = site;
    this.disruptions = disruptions;
    silentAfterNs = silentAfterMs * NS_PER_MS;
  }

  /** Checks a copy as it arrives. */
  public void checkUpdate(ViewSnapshot snapshot) {
    decodeCopy(snapshot);
  }

  private @Nullable Version decodeCopy(ViewSnapshot snapshot) {
    if (snapshot == lastSnapshot) {
      return version;
    }
    if (lastSnapshot != null && snapshot.getVersion() < lastSnapshot.getVersion()) {
      throw createViolation(
          "P3", "version " + snapshot.getVersion() + " arrived after " + lastSnapshot.getVersion());
    }
    lastSnapshot = snapshot;
    versionHadFeedAge = false;
    version = view.recordVersion(snapshot);
    return version;
  }

  /** Checks a read at true time {@code nowNs} that found no copy. */
  public void checkMissingCopy(boolean notFound, long nowNs) {
    if (notFound || lastSnapshot != null) {
      throw createViolation(
          "P4", notFound ? "the actor is reported as not found" : "the copy disappeared");
    }
    checkStaleIsExempt("there is no copy", nowNs);
    if (!disruptions.isHostExempt(host, nowNs) && disruptions.mustHoldCopy(view, site, nowNs)) {
      throw createViolation(
          "P4", "the site has no last version of a view that it must always hold");
    }
  }

  /** Checks a read at true time {@code nowNs}. */
  public void checkRead(ViewSnapshot snapshot, Freshness freshness, long nowNs) {
    checkAgeIsPossible(snapshot, freshness, nowNs + disruptions.getClockStepSumNs());
    Version current = decodeCopy(snapshot);
    if (current != null && freshness.ageMs() != Freshness.UNKNOWN) {
      long claimedNs = nowNs - freshness.ageMs() * NS_PER_MS;
      provenTimeNs = claimedNs;
      checkAge(current, claimedNs, freshness);
    }
    versionHadFeedAge = freshness.feedAgeMs() != Freshness.UNKNOWN;
    if (freshness.status() == ViewStatus.STALE) {
      staleSinceNs = isStaleExempt(nowNs) ? Long.MAX_VALUE : Math.min(staleSinceNs, nowNs);
      if (freshness.ageMs() == Freshness.UNKNOWN
          || staleSinceNs < nowNs - SLOW_NODE_MAX_STALE_NS
          || freshness.ageMs() > SLOW_NODE_MAX_AGE_MS
          || !disruptions.hasSlowNode(view, site, nowNs - freshness.ageMs() * NS_PER_MS)) {
        checkStaleIsExempt("the copy is stale: " + freshness, nowNs);
      }
      provenTimeNs = Long.MIN_VALUE;
      return;
    }
    staleSinceNs = Long.MAX_VALUE;
    if (freshness.ageMs() == Freshness.UNKNOWN || disruptions.mustBeStale(view, site, nowNs)) {
      throw createViolation("P4", "the copy is cut off or has no proof, but reads " + freshness);
    }
    if (current == null || current.meterCount() != current.meters().size()) {
      throw createViolation(
          "topology",
          "a copy that is not stale counts a meter twice or not at all: "
              + Arrays.toString(snapshot.copyRow()));
    }
    if (!view.isMeter()) {
      checkSilence(current, provenTimeNs, nowNs);
    }
  }

  /** A proof that circulates between nodes gains their drift margin at every hop. */
  public static void checkAgeIsPossible(
      ViewSnapshot snapshot, Freshness freshness, long runDurationNs) {
    if (freshness.ageMs() > 2 * (runDurationNs + Disruptions.RECOVERY_NS) / NS_PER_MS) {
      throw new Violation("P4", snapshot + " is older than the cluster: " + freshness);
    }
  }

  /** Returns whether the last read was proven up to {@code timeNs} and had no stale input. */
  public boolean isCompleteUpTo(long timeNs) {
    return provenTimeNs >= timeNs && version != null && version.staleInputCount() == 0;
  }

  @Override
  public String toString() {
    return view.getAddress() + " on " + host;
  }

  /** The copy must include every reading that was acknowledged, or that a feed had, by then. */
  private void checkAge(Version current, long claimedNs, Freshness freshness) {
    long acknowledgedCount = 0;
    long feedAgeMs = Math.max(freshness.ageMs(), freshness.feedAgeMs());
    long feedClaimedNs =
        claimsFeedAge(freshness)
            ? claimedNs - (feedAgeMs - freshness.ageMs()) * NS_PER_MS
            : Long.MIN_VALUE;
    for (int index = 0; index < current.numbers().length; index++) {
      MeterHistory meter = current.meters().get(index);
      int heldNumber = current.numbers()[index];
      int count = meter.countAcknowledgedBefore(claimedNs);
      int requiredNumber = meter.getHighestNumber(count);
      acknowledgedCount += count;
      if (heldNumber < requiredNumber) {
        throw createViolation(
            "P1/P4",
            "version "
                + ViewHistory.describe(current)
                + " claims age "
                + freshness.ageMs()
                + " ms, but lacks reading "
                + requiredNumber
                + " of "
                + meter.getId()
                + ", acknowledged at "
                + meter.getAcknowledgementTimeNs(requiredNumber) / NS_PER_MS
                + " ms");
      }
      int unheldNumber = meter.findNextCurrentNumber(heldNumber);
      long arrivalNs = meter.getArrivalTimeNs(unheldNumber);
      if (meter.hasFeed()
          && arrivalNs < feedClaimedNs
          && !mayBeSilent(meter, requiredNumber, claimedNs + freshness.ageMs() * NS_PER_MS)) {
        throw createViolation(
            "feed",
            "version "
                + ViewHistory.describe(current)
                + " claims feed age "
                + feedAgeMs
                + " ms, but lacks a reading of "
                + meter.getId()
                + " that its feed had at "
                + arrivalNs / NS_PER_MS
                + " ms");
      }
    }
    if (current.readingCount() < acknowledgedCount) {
      throw createViolation(
          "P1/P4",
          "version "
              + ViewHistory.describe(current)
              + " claims age "
              + freshness.ageMs()
              + " ms, but "
              + acknowledgedCount
              + " readings were acknowledged by then");
    }
  }

  /**
   * A copy behind an unconfirmed feed is degraded without a feed age, and a cut can then make it
   * stale. In any other copy without a feed age, {@code ageMs} must cover the feeds too.
   */
  private boolean claimsFeedAge(Freshness freshness) {
    boolean mayAwaitConfirmation =
        freshness.degradedReason() == DegradedReason.FEED_BEHIND
            || (freshness.status() == ViewStatus.STALE && !versionHadFeedAge);
    return freshness.estimatedAgeMs() == Freshness.UNKNOWN
        && (freshness.feedAgeMs() != Freshness.UNKNOWN || !mayAwaitConfirmation);
  }

  private void checkSilence(Version current, long claimedNs, long nowNs) {
    int minCount = 0;
    int maxCount = 0;
    for (int index = 0; index < current.numbers().length; index++) {
      MeterHistory meter = current.meters().get(index);
      int number = current.numbers()[index];
      long lastActiveNs =
          Math.max(
              meter.getAcknowledgementTimeNs(number), disruptions.getOwnerTimeDelayEndNs(meter));
      if (number == 0
          || meter.isOutdatedByLoss(number, claimedNs)
          || lastActiveNs < claimedNs - silentAfterNs - SILENCE_TOLERANCE_NS) {
        minCount++;
      }
      if (mayBeSilent(meter, number, nowNs)) {
        maxCount++;
      }
    }
    if (current.silentCount() < minCount || current.silentCount() > maxCount) {
      throw createViolation(
          "silence",
          "version "
              + ViewHistory.describe(current)
              + " has silent_meter_count "
              + current.silentCount()
              + "; expected "
              + minCount
              + " to "
              + maxCount);
    }
  }

  private boolean mayBeSilent(MeterHistory meter, int number, long nowNs) {
    // Backfill ends no silence.
    return number == 0
        || meter.mayBeSavedAsBackfill(number)
        || (meter.hasWrongClock && disruptions.mayHaveSlowMedianClock(meter))
        || meter.getCreationTimeNs(number) < nowNs - silentAfterNs + SILENCE_TOLERANCE_NS
        || disruptions.mayHaveLostOwnerTime(meter, meter.getSendTimeNs(number));
  }

  private boolean isStaleExempt(long nowNs) {
    return disruptions.isHostExempt(host, nowNs) || disruptions.mayBeStale(view, host, site, nowNs);
  }

  private void checkStaleIsExempt(String observation, long nowNs) {
    if (!isStaleExempt(nowNs)) {
      boolean isLocal = view.getSites().size() == 1 && view.getSites().contains(site);
      throw createViolation(isLocal ? "P6" : "P4", "no fault explains that " + observation);
    }
  }

  private Violation createViolation(String promise, String message) {
    return new Violation(promise, this + ": " + message);
  }
}
