package io.tieline.testkit.verification.check;

import io.tieline.protocol.link.DegradedReason;
import io.tieline.protocol.link.StaleReason;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.testkit.verification.history.History;
import io.tieline.testkit.verification.history.History.Copy;
import io.tieline.testkit.verification.history.Read;
import io.tieline.testkit.verification.history.Value;
import io.tieline.testkit.verification.history.Violation.Check;
import io.tieline.testkit.verification.history.Workload;
import io.tieline.testkit.verification.history.Workload.Meter;
import io.tieline.testkit.verification.history.Workload.WatchedView;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Checks every read of one view: it includes all that was acknowledged more than its age ago and
 * nothing that was not sent yet (P1, P4, P5), one version has one value (P2), and versions and
 * content never go back (P3). These hold at any speed and under any fault. During a topology
 * change, only the sums of a copy that is flagged {@code topology_changing} are exempt.
 */
final class ContentCheck {

  private record Marker(Meter meter, int[] acknowledgedMs, int[] sentMs) {}

  private final History history;
  private final FaultModel model;
  private final WatchedView view;
  private final Findings findings;
  private final Totals acknowledged;
  private final Totals sent;
  private final boolean hasFeed;
  private final List<Marker> markers;
  private final Map<Long, Value> values = new TreeMap<>();

  /** By version, the end of its first read without the reason {@code topology_changing}. */
  private final Map<Long, Integer> firstReadMs = new HashMap<>();

  ContentCheck(History history, FaultModel model, WatchedView view, Findings findings) {
    this.model = model;
    this.history = history;
    this.view = view;
    this.findings = findings;
    acknowledged = new Totals(view.meters(), history.acknowledgedMs(), history.endMs());
    sent = new Totals(view.meters(), history.sentMs(), history.endMs());
    hasFeed = view.meters().stream().anyMatch(meter -> meter.gateway().isFeed());
    markers =
        view.meters().stream()
            .filter(meter -> meter.digit() >= 0)
            .map(meter ->
                new Marker(
                    meter,
                    Totals.computeReachedMs(history.acknowledgedMs().get(meter.index())),
                    Totals.computeReachedMs(history.sentMs().get(meter.index()))))
            .toList();
  }

  /** Returns the value of each version that was read. */
  Map<Long, Value> checkCopies(List<Copy> copies) {
    copies.forEach(this::checkCopy);
    Value previous = null;
    int previousMs = 0;
    for (Value value : values.values()) {
      Integer readMs = firstReadMs.get(value.version());
      if (readMs == null) {
        continue;
      }
      if (previous != null
          && value.readingCount() < previous.readingCount()
          && !model.hasRollback(view, previousMs, readMs)) {
        findings.addViolation(
            Check.VERSION_REGRESSION,
            readMs,
            view.address() + ": " + value + " follows " + previous);
      }
      previous = value;
      previousMs = readMs;
    }
    return values;
  }

  private void checkCopy(Copy copy) {
    Value latest = null;
    for (Read read : copy.reads()) {
      Value value = read.value();
      if (value == null) {
        continue;
      }
      if (latest != null && value.version() < latest.version()) {
        findings.addViolation(Check.VERSION_REGRESSION, copy, read, "follows " + latest);
      }
      latest = value;
      Value other = values.putIfAbsent(value.version(), value);
      if (other != null && !other.equals(value)) {
        findings.addViolation(Check.TWO_VALUES, copy, read, "differs from " + other);
      }
      if (read.hasMixedTopology()) {
        checkTopologyFlag(copy, read);
      } else {
        firstReadMs.merge(value.version(), read.endMs(), Math::min);
        checkBounds(copy, read, value);
        checkStatus(copy, read, value);
        checkSilence(copy, read, value);
      }
    }
    long finalCount = sent.getReadingCount(history.endMs());
    if (latest == null || !isFinal(latest)) {
      findings.addViolation(
          Check.NO_RECOVERY,
          history.endMs(),
          copy.formatName() + " ends at " + latest + ", expected " + finalCount + " readings");
    }
  }

  /** A scripted meter's readings may have been rejected, and its power does not grow. */
  private boolean isFinal(Value value) {
    return view.isScripted()
        ? value.readingCount() >= acknowledged.getReadingCount(history.endMs())
        : value.readingCount() == sent.getReadingCount(history.endMs())
            && value.powerW() == sent.getPowerW(history.endMs());
  }

  /** A copy that is cut off keeps the flag, so its proof time decides rather than the read's. */
  private void checkTopologyFlag(Copy copy, Read read) {
    boolean isInChange =
        read.startMs() < history.readyMs()
            || model.hasTopologyChange(
                read.computeProofMs() - FaultModel.HEAL_TIMEOUT_MS, read.endMs());
    if (read.status() != ViewStatus.STALE || !isInChange) {
      findings.addViolation(
          Check.WRONG_STATUS, copy, read, "must be stale, and within a topology change");
    }
  }

  private void checkBounds(Copy copy, Read read, Value value) {
    int proofMs = read.computeProofMs();
    if (value.readingCount() < acknowledged.getReadingCount(proofMs)
        || (!view.isScripted() && value.powerW() < acknowledged.getPowerW(proofMs))) {
      String expected = formatTotals(acknowledged, proofMs);
      findings.addViolation(
          Check.MISSING_READING, copy, read, "is below the acknowledged " + expected);
    }
    if (value.readingCount() > sent.getReadingCount(read.endMs())
        || (!view.isScripted() && value.powerW() > sent.getPowerW(read.endMs()))) {
      String expected = formatTotals(sent, read.endMs());
      findings.addViolation(Check.EXTRA_READING, copy, read, "is above the sent " + expected);
    }
    for (Marker marker : markers) {
      int lowest = Totals.findSequence(marker.acknowledgedMs(), proofMs);
      int highest = Totals.findSequence(marker.sentMs(), read.endMs());
      long digit = value.energyWh() >> (marker.meter().digit() * Workload.DIGIT_BITS);
      if (lowest + Math.floorMod(digit - lowest, Workload.DIGIT_MODULUS) > highest) {
        findings.addViolation(
            Check.MISSING_READING,
            copy,
            read,
            "has none of the sequences " + lowest + " to " + highest + " of " + marker.meter());
      }
    }
  }

  private static String formatTotals(Totals totals, int timeMs) {
    return totals.getReadingCount(timeMs) + " readings and " + totals.getPowerW(timeMs) + " W";
  }

  /** A meter's value does not say whether it is held, or behind a lost feed. */
  private boolean hasConsistentStatus(Read read, Value value) {
    boolean isMeter = view.hasType("meter");
    boolean isExpired = read.ageMs() == Read.NO_PROOF || read.ageMs() > FaultModel.STALE_AFTER_MS;
    boolean isStaleByFeed =
        FaultModel.isLargeShare(value.held().unreachableCount(), value.meterCount());
    boolean hasLateFeed =
        value.held().unreachableCount() > 0 || read.feedAgeMs() > FaultModel.STALE_AFTER_MS;
    boolean hasManyHeld =
        FaultModel.isLargeShare(
            Math.max(value.held().meterCount(), value.silentMeterCount()), value.meterCount());
    if ((read.status() == ViewStatus.STALE) != (read.reason() != null)
        || (read.status() == ViewStatus.DEGRADED) != (read.degradedReason() != null)) {
      return false;
    }
    if (read.reason() == StaleReason.FEED_BEHIND) {
      return (isExpired || isStaleByFeed || isMeter)
          && (read.ageMs() == Read.NO_PROOF || read.ageMs() >= read.feedAgeMs());
    }
    if (read.status() == ViewStatus.STALE) {
      return isExpired;
    }
    if (isExpired || isStaleByFeed) {
      return false;
    }
    if (read.status() == ViewStatus.FRESH) {
      return !hasLateFeed && !hasManyHeld;
    }
    // A feed without a proof is behind at any estimated age, and a new one has no age yet.
    boolean lacksFeedProof = hasFeed && (read.estimated() || read.feedAgeMs() == Read.NO_PROOF);
    return isMeter
        || (read.degradedReason() == DegradedReason.FEED_BEHIND
            ? hasLateFeed || lacksFeedProof
            : hasManyHeld);
  }

  private void checkStatus(Copy copy, Read read, Value value) {
    boolean isStale = read.status() == ViewStatus.STALE;
    if (!hasConsistentStatus(read, value)) {
      findings.addViolation(
          Check.WRONG_STATUS, copy, read, "contradicts its reasons, ages or counts");
    }
    // A scenario may have retired the feed.
    if (hasFeed
        && !view.isScripted()
        && read.status() == ViewStatus.FRESH
        && read.feedAgeMs() == Read.NO_PROOF
        && read.startMs() >= history.readyMs()) {
      findings.addViolation(Check.WRONG_FEED_AGE, copy, read, "has a feed, but no feed_age_ms");
    }
    if (value.meterCount() != view.meters().size()
        && (!isStale || read.startMs() >= history.readyMs())) {
      findings.addViolation(
          Check.WRONG_REPLY, copy, read, "lacks meter_count " + view.meters().size());
    }
  }

  /** All meters are silent if each reading that was sent was acknowledged long before the proof. */
  private void checkSilence(Copy copy, Read read, Value value) {
    int idleSinceMs = read.computeProofMs() - Workload.SILENCE_TIMEOUT_MS;
    if (!view.hasType("meter")
        && idleSinceMs >= 0
        && acknowledged.getReadingCount(idleSinceMs) == sent.getReadingCount(read.endMs())
        && value.silentMeterCount() != value.meterCount()) {
      findings.addViolation(
          Check.UNFLAGGED_SILENCE, copy, read, "has had no reading since " + idleSinceMs + " ms");
    }
  }
}
