package io.tieline.testkit.verification.check;

import io.tieline.protocol.link.ViewStatus;
import io.tieline.testkit.verification.check.MeterTimeline.Candidates;
import io.tieline.testkit.verification.history.Fault;
import io.tieline.testkit.verification.history.History;
import io.tieline.testkit.verification.history.History.Copy;
import io.tieline.testkit.verification.history.Read;
import io.tieline.testkit.verification.history.Value;
import io.tieline.testkit.verification.history.Violation.Check;
import io.tieline.testkit.verification.history.Workload.WatchedView;
import java.util.Arrays;
import java.util.List;

/**
 * Checks the reads of a view of scripted meters against what those measured: each acknowledged
 * reading shows, each value that is not counted as held is current, and no current one is held.
 */
final class MeasurementCheck {
  /** Below the documented 6 s after which a meter is silent. */
  private static final int NOT_SILENT_AGE_MS = 5_000;

  private final History history;
  private final FaultModel model;
  private final Findings findings;
  private final List<MeterTimeline> timelines;
  private final List<Fault> faults;

  MeasurementCheck(History history, FaultModel model, WatchedView view, Findings findings) {
    this.history = history;
    this.model = model;
    this.findings = findings;
    timelines = MeterTimeline.createTimelines(history, view);
    faults = model.listAffectingFaults(view.sites());
  }

  void checkCopy(Copy copy) {
    for (Read read : copy.listReadsFrom(history.readyMs())) {
      Value value = read.value();
      if (value == null || read.status() == ViewStatus.STALE) {
        continue;
      }
      List<Candidates> meters =
          timelines.stream()
              .map(timeline -> timeline.findCandidates(read.computeProofMs(), read.endMs()))
              .toList();
      if (checkSums(copy, read, value, meters)) {
        checkLiveValues(copy, read, value, meters);
      }
      checkHeldValues(copy, read, value, meters);
    }
  }

  private boolean checkSums(Copy copy, Read read, Value value, List<Candidates> meters) {
    long minEnergyWh = 0;
    long minPowerW = 0;
    long maxPowerW = 0;
    for (Candidates meter : meters) {
      minEnergyWh += meter.lowestSequence;
      minPowerW += meter.findMinPowerW(1);
      maxPowerW -= meter.findMinPowerW(-1);
    }
    boolean isInRange =
        value.energyWh() >= minEnergyWh
            && value.powerW() >= minPowerW
            && value.powerW() <= maxPowerW;
    if (!isInRange) {
      addViolation(
          Check.HIDDEN_READING,
          copy,
          read,
          "at least %d Wh, and %d to %d W".formatted(minEnergyWh, minPowerW, maxPowerW));
    }
    return isInRange;
  }

  /**
   * The view does not say which meters are held, so beside the certain ones the bound exempts those
   * that lag the most.
   */
  private void checkLiveValues(Copy copy, Read read, Value value, List<Candidates> meters) {
    int feedProofMs =
        Read.computeProofMs(
            read.startMs(),
            read.status() == ViewStatus.FRESH
                ? Math.max(read.ageMs(), read.feedAgeMs())
                : read.feedAgeMs());
    long minEnergyWh = 0;
    long exemptCount = value.held().meterCount();
    int[] missingCounts = new int[meters.size()];
    for (int index = 0; index < meters.size(); index++) {
      Candidates meter = meters.get(index);
      minEnergyWh += meter.lowestSequence;
      if (meter.mustBeHeld()) {
        exemptCount--;
      } else {
        missingCounts[index] =
            meter.findOldestLiveSequence(Math.min(feedProofMs, read.computeProofMs()))
                - meter.lowestSequence;
      }
    }
    Arrays.sort(missingCounts);
    minEnergyWh +=
        Arrays.stream(missingCounts).limit(Math.max(0, meters.size() - exemptCount)).sum();
    if (value.energyWh() < minEnergyWh) {
      addViolation(
          Check.OLD_VALUE, copy, read, "at least " + minEnergyWh + " Wh from current values");
    }
  }

  private void checkHeldValues(Copy copy, Read read, Value value, List<Candidates> meters) {
    Value.Held held = value.held();
    long minCount = 0;
    long maxCount = held.unreachableCount();
    long minPositiveW = 0;
    long maxNegativeW = 0;
    for (Candidates meter : meters) {
      maxCount += meter.mustBeLive(NOT_SILENT_AGE_MS) ? 0 : 1;
      if (meter.mustBeHeld()) {
        minCount++;
        minPositiveW += Math.max(0, meter.findMinPowerW(1));
        maxNegativeW -= Math.max(0, meter.findMinPowerW(-1));
      }
    }
    if (held.meterCount() < minCount
        || held.positivePowerW() < minPositiveW
        || held.negativePowerW() > maxNegativeW) {
      addViolation(
          Check.UNFLAGGED_HELD,
          copy,
          read,
          "at least %d held meters, with %d W and %d W"
              .formatted(minCount, minPositiveW, maxNegativeW));
    }
    if (held.meterCount() > maxCount
        && model.isHealthy(faults, read.computeProofMs(), read.endMs())) {
      addViolation(Check.FALSE_HELD, copy, read, "at most " + maxCount + " held meters");
    }
  }

  private void addViolation(Check check, Copy copy, Read read, String expected) {
    findings.addViolation(
        check,
        copy,
        read,
        "should have " + expected + history.describeScenario(copy.view(), read.startMs()));
  }
}
