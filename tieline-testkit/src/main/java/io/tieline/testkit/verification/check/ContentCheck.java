package io.tieline.testkit.verification.check;

import io.tieline.protocol.link.ViewStatus;
import io.tieline.testkit.verification.history.History;
import io.tieline.testkit.verification.history.History.Copy;
import io.tieline.testkit.verification.history.Read;
import io.tieline.testkit.verification.history.Value;
import io.tieline.testkit.verification.history.Violation.Check;
import io.tieline.testkit.verification.history.Workload;
import io.tieline.testkit.verification.history.Workload.Meter;
import io.tieline.testkit.verification.history.Workload.WatchedView;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Checks every read of one view: it includes all that was acknowledged more than its age ago and
 * nothing that was not sent yet (P1, P4, P5), one version has one value (P2), and versions and
 * content never go back (P3). These hold at any speed and under any fault. During a topology
 * change, only the sums of a copy that is flagged {@code topology_changing} are exempt.
 */
final class ContentCheck {
  private static final int STALE_AFTER_MS = 1_000;
  private static final int DEGRADED_PERCENT = 10;

  private record Marker(Meter meter, int[] acknowledgedMs, int[] sentMs) {}

  private final History history;
  private final WatchedView view;
  private final Findings findings;
  private final Totals acknowledged;
  private final Totals sent;
  private final List<Marker> markers;
  private final Map<Long, Value> values = new TreeMap<>();
  private final Set<Long> completeVersions = new HashSet<>();

  ContentCheck(History history, WatchedView view, Findings findings) {
    this.history = history;
    this.view = view;
    this.findings = findings;
    acknowledged = new Totals(view.meters(), history.acknowledgedMs(), history.endMs());
    sent = new Totals(view.meters(), history.sentMs(), history.endMs());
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
    for (Value value : values.values()) {
      if (!completeVersions.contains(value.version())) {
        continue;
      }
      if (previous != null && value.readingCount() < previous.readingCount()) {
        findings.addViolation(
            Check.VERSION_REGRESSION, 0, view.address() + ": " + value + " follows " + previous);
      }
      previous = value;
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
        addViolation(Check.VERSION_REGRESSION, copy, read, "follows " + latest);
      }
      latest = value;
      Value other = values.putIfAbsent(value.version(), value);
      if (other != null && !other.equals(value)) {
        addViolation(Check.TWO_VALUES, copy, read, "differs from " + other);
      }
      if (read.topologyChanging()) {
        checkTopologyFlag(copy, read);
      } else {
        completeVersions.add(value.version());
        checkBounds(copy, read, value);
        checkStatus(copy, read, value);
        checkSilence(copy, read, value);
      }
    }
    long finalCount = sent.getReadingCount(history.endMs());
    if (latest == null
        || latest.readingCount() != finalCount
        || latest.powerW() != sent.getPowerW(history.endMs())) {
      findings.addViolation(
          Check.NO_RECOVERY,
          history.endMs(),
          copy.formatName() + " ends at " + latest + ", expected " + finalCount + " readings");
    }
  }

  /** A copy that is cut off keeps the flag, so its proof time decides rather than the read's. */
  private void checkTopologyFlag(Copy copy, Read read) {
    boolean isInChange =
        read.startMs() < history.readyMs()
            || history.faults().stream()
                .anyMatch(fault ->
                    fault.topologyChange()
                        && fault.overlaps(
                            read.computeProofMs() - FaultModel.HEAL_TIMEOUT_MS, read.endMs()));
    if (read.status() != ViewStatus.STALE || !isInChange) {
      addViolation(Check.WRONG_STATUS, copy, read, "must be stale, and within a topology change");
    }
  }

  private void checkBounds(Copy copy, Read read, Value value) {
    int proofMs = read.computeProofMs();
    if (value.readingCount() < acknowledged.getReadingCount(proofMs)
        || value.powerW() < acknowledged.getPowerW(proofMs)) {
      String expected = formatTotals(acknowledged, proofMs);
      addViolation(Check.MISSING_READING, copy, read, "is below the acknowledged " + expected);
    }
    if (value.readingCount() > sent.getReadingCount(read.endMs())
        || value.powerW() > sent.getPowerW(read.endMs())) {
      String expected = formatTotals(sent, read.endMs());
      addViolation(Check.EXTRA_READING, copy, read, "is above the sent " + expected);
    }
    for (Marker marker : markers) {
      int lowest = Totals.findSequence(marker.acknowledgedMs(), proofMs);
      int highest = Totals.findSequence(marker.sentMs(), read.endMs());
      long digit = value.energyWh() >> (marker.meter().digit() * Workload.DIGIT_BITS);
      if (lowest + Math.floorMod(digit - lowest, Workload.DIGIT_MODULUS) > highest) {
        addViolation(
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

  private void checkStatus(Copy copy, Read read, Value value) {
    boolean isStale = read.ageMs() == Read.NO_PROOF || read.ageMs() > STALE_AFTER_MS;
    boolean isDegraded = value.silentMeterCount() * 100 > value.meterCount() * DEGRADED_PERCENT;
    // A meter's value does not say whether it is silent.
    boolean hasWrongDegradation =
        !isStale && !view.hasType("meter") && isDegraded != (read.status() == ViewStatus.DEGRADED);
    if (isStale != (read.status() == ViewStatus.STALE) || hasWrongDegradation) {
      addViolation(Check.WRONG_STATUS, copy, read, "contradicts its age or its silent meters");
    }
    if (value.meterCount() != view.meters().size()
        && (!isStale || read.startMs() >= history.readyMs())) {
      addViolation(Check.WRONG_REPLY, copy, read, "lacks meter_count " + view.meters().size());
    }
  }

  /** All meters are silent if each reading that was sent was acknowledged long before the proof. */
  private void checkSilence(Copy copy, Read read, Value value) {
    int idleSinceMs = read.computeProofMs() - Workload.SILENCE_TIMEOUT_MS;
    if (!view.hasType("meter")
        && idleSinceMs >= 0
        && acknowledged.getReadingCount(idleSinceMs) == sent.getReadingCount(read.endMs())
        && value.silentMeterCount() != value.meterCount()) {
      addViolation(
          Check.UNFLAGGED_SILENCE, copy, read, "has had no reading since " + idleSinceMs + " ms");
    }
  }

  private void addViolation(Check check, Copy copy, Read read, String problem) {
    findings.addViolation(check, read.startMs(), copy.formatName() + ": " + read + " " + problem);
  }
}
