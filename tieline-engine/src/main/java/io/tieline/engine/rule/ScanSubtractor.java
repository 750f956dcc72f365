package io.tieline.engine.rule;

import io.tieline.engine.rule.book.Condition;
import io.tieline.engine.rule.book.FrozenValues;
import io.tieline.engine.rule.book.HeldDeltas;
import io.tieline.engine.rule.book.Hold;
import io.tieline.engine.rule.book.ProvenValue;
import io.tieline.engine.rule.book.RecordedWeights;
import io.tieline.engine.rule.book.ScanResult;
import io.tieline.engine.rule.book.SubtractedSources;
import io.tieline.protocol.cluster.ClusterSettings;
import org.jspecify.annotations.Nullable;

/** Removes the frozen values that one rule's scans find from the samples of its hold. */
final class ScanSubtractor {
  private final ClusterSettings settings;
  private long lastScanMs;
  private long lastLiveWeight;

  ScanSubtractor(ClusterSettings settings) {
    this.settings = settings;
  }

  void startHold() {
    lastLiveWeight = 0;
  }

  /**
   * Returns the last time at which the condition may have rested on a frozen value. {@code change}
   * has the changes of the held sources since the previous scan, if any.
   */
  long subtractScan(Hold current, HeldDeltas deltas, ScanResult scan, @Nullable HeldChange change) {
    Condition condition = scan.request().condition();
    FrozenValues values = scan.reply().frozen();
    ProvenValue proven = scan.reply().proven();
    long scanMs = scan.startMs();
    long nowMs = scan.endMs();
    FrozenValues heldValues = current.removeInheritedSources(values, scanMs);
    HeldDeltas.PendingSources pending = null;
    if (condition.kind() == Condition.Kind.LIVE_EXTREME) {
      long liveWeight = values.sumLiveWeights();
      current.setWeightMargins(lastScanMs, Math.max(0, Math.min(liveWeight, lastLiveWeight) - 1));
      lastLiveWeight = liveWeight;
      lastScanMs = scanMs;
    } else {
      // Ages are measured at some time during the scan, and a fresh version can be delayed too.
      long maxDelayMs = nowMs - scanMs + settings.staleAfterMs();
      pending = deltas.findPendingSources(heldValues, scanMs, maxDelayMs);
    }
    Hold.ReplacedValues replaced = null;
    if (change != null && values.replacedAgeMs >= 0) {
      // Without a record, only the view's versions show the weight that the replaced values had.
      replaced =
          new Hold.ReplacedValues(
              scanMs - values.replacedAgeMs, change.timeMs(), change.lostWeight());
    }
    RecordedWeights records =
        new RecordedWeights(condition, settings, values.histories, scanMs, nowMs);
    long failureMs =
        current.subtractHeldSources(heldValues, scanMs, pending, change != null, replaced, records);
    if (condition.isOnSum() && !proven.hasOldValues && proven.unverifiedCount == 0) {
      current.markConfirmedSamples(records);
    }
    current.subtractedSources = SubtractedSources.create(scan, settings);
    if (change != null && nowMs - change.timeMs() > SourceScan.MAX_DELAY_MS) {
      failureMs = Math.max(failureMs, nowMs - SourceScan.getRetentionMs(settings));
    }
    if (change != null && hasLostEvents(values, change, nowMs)) {
      // An owner has lost the events for which the view counted these sources as live, so
      // their weight is unknown.
      failureMs = Math.max(failureMs, change.timeMs());
    }
    return Math.max(failureMs, scanMs - values.outageAgeMs);
  }

  /**
   * Only a new owner can lack events. At any other, the count also rises when a feed is retired.
   */
  private boolean hasLostEvents(FrozenValues values, HeldChange change, long nowMs) {
    long maxAgeMs = nowMs - change.timeMs() + settings.staleAfterMs() + Hold.MAX_PAUSED_MS;
    return change.formerHeldCount() >= 0
        && values.ownerAgeMs <= maxAgeMs
        && values.countSilentHeldLongerThan(maxAgeMs) > change.formerHeldCount();
  }
}
