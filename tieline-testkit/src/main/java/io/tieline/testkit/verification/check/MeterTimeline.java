package io.tieline.testkit.verification.check;

import io.tieline.testkit.verification.history.Fault;
import io.tieline.testkit.verification.history.History;
import io.tieline.testkit.verification.history.Measurement;
import io.tieline.testkit.verification.history.Measurement.Flag;
import io.tieline.testkit.verification.history.ScenarioRegion.DeviceKind;
import io.tieline.testkit.verification.history.Workload;
import io.tieline.testkit.verification.history.Workload.Meter;
import io.tieline.testkit.verification.history.Workload.WatchedView;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * What a scripted meter measured, and which of it a correct view can show. A view's state is from
 * an unknown time between {@code fromMs} and {@code toMs}, so its <em>candidates</em> range from
 * the newest reading acknowledged by the first to the newest one sent by the second.
 */
final class MeterTimeline {
  /** The documented 6 s by which a current reading may be late, and 2 s for its usual delay. */
  private static final int MAX_CURRENT_DELAY_MS = 8_000;

  /** The age of the oldest value that can be live without a feed: late, and then almost silent. */
  static final int MAX_LIVE_AGE_MS = 6_000 + Workload.SILENCE_TIMEOUT_MS;

  /** Below the documented 3 s within which a reading is current again. */
  private static final int PROMPT_DELAY_MS = 2_000;

  /** The documented 30 s, the 12 s until an earlier probation ends, and a tolerance. */
  private static final int MAX_PROBATION_MS = 45_000;

  private final Meter meter;
  private final List<Measurement> measurements;
  private final List<Fault> feedFaults;
  private final int[] measuredMs;
  private final int[] sentMs;
  private final int[] acknowledgedMs;
  private final int[] sentReachedMs;
  private final int[] acknowledgedReachedMs;

  MeterTimeline(History history, Meter meter) {
    this.meter = meter;
    measurements = history.measurements().getOrDefault(meter.index(), List.of());
    feedFaults = history.faults().stream().filter(fault -> fault.stopsFeed(meter)).toList();
    measuredMs =
        IntStream.concat(IntStream.of(0), measurements.stream().mapToInt(Measurement::timeMs))
            .toArray();
    sentMs = history.sentMs().get(meter.index());
    acknowledgedMs = history.acknowledgedMs().get(meter.index());
    sentReachedMs = Totals.computeReachedMs(sentMs);
    acknowledgedReachedMs = Totals.computeReachedMs(acknowledgedMs);
  }

  static List<MeterTimeline> createTimelines(History history, WatchedView view) {
    return view.meters().stream().map(meter -> new MeterTimeline(history, meter)).toList();
  }

  Candidates findCandidates(int fromMs, int toMs) {
    return new Candidates(fromMs, toMs);
  }

  private Measurement getMeasurement(int sequence) {
    return measurements.get(sequence - 1);
  }

  private long getPowerW(int sequence) {
    return sequence == 0 ? 0 : getMeasurement(sequence).powerW();
  }

  /** Sequence 0 stands for the row before the first reading. */
  private boolean mayBeShown(int sequence) {
    return sequence == 0 || sentMs[sequence] != History.NEVER;
  }

  /** A stopped clock hides a delay. */
  private boolean mayBeCurrent(int sequence) {
    return sequence > 0
        && meter.device() != DeviceKind.OLD_TIMESTAMP
        && getMeasurement(sequence).hasFlag(Flag.SENT_AS_CURRENT)
        && (meter.device() == DeviceKind.COUNTER_WITH_STOPPED_CLOCK
            || sentMs[sequence] - measuredMs[sequence] - getInitialDelayMs(sequence)
                <= MAX_CURRENT_DELAY_MS);
  }

  /** Until its probation ends, a wrong clock's usual offset includes its first reading's delay. */
  private int getInitialDelayMs(int sequence) {
    boolean isInProbation =
        meter.device() == DeviceKind.COUNTER_WITH_WRONG_CLOCK
            && acknowledgedMs[1] != History.NEVER
            && sentMs[sequence] - acknowledgedMs[1] < MAX_PROBATION_MS;
    return isInProbation ? acknowledgedMs[1] - measuredMs[1] : 0;
  }

  /** After an interruption, a stopped clock needs a probation. */
  private boolean mustBeCurrent(int sequence) {
    boolean hasStoppedClock = meter.device() == DeviceKind.COUNTER_WITH_STOPPED_CLOCK;
    for (int later = sequence;
        hasStoppedClock && later > 1 && measuredMs[sequence] - measuredMs[later] < MAX_PROBATION_MS;
        later--) {
      if (!isPrompt(later - 1) || measuredMs[later] - measuredMs[later - 1] > PROMPT_DELAY_MS) {
        return false;
      }
    }
    return isPrompt(sequence) && getInitialDelayMs(sequence) <= PROMPT_DELAY_MS;
  }

  private boolean isPrompt(int sequence) {
    return mayBeCurrent(sequence)
        && !getMeasurement(sequence).hasFlag(Flag.SENT_AS_BACKFILL)
        && acknowledgedMs[sequence] - measuredMs[sequence] <= PROMPT_DELAY_MS;
  }

  private boolean isKnownZero(int sequence) {
    return sequence > 0 && meter.gateway().isFeed() && getMeasurement(sequence).voltageMv() == 0;
  }

  /** The readings of which a view shows one. */
  final class Candidates {
    final int lowestSequence;

    private final int highestSequence;
    private final int fromMs;
    private final int toMs;

    private Candidates(int fromMs, int toMs) {
      this.fromMs = fromMs;
      this.toMs = toMs;
      lowestSequence = Totals.findSequence(acknowledgedReachedMs, fromMs);
      highestSequence = Totals.findSequence(sentReachedMs, toMs);
    }

    private boolean matchesAny(IntPredicate condition) {
      for (int sequence = lowestSequence; sequence <= highestSequence; sequence++) {
        if (mayBeShown(sequence) && condition.test(sequence)) {
          return true;
        }
      }
      return false;
    }

    private long findMaximum(IntToLongFunction function) {
      long maximum = function.applyAsLong(lowestSequence);
      for (int sequence = lowestSequence + 1; sequence <= highestSequence; sequence++) {
        if (mayBeShown(sequence)) {
          maximum = Math.max(maximum, function.applyAsLong(sequence));
        }
      }
      return maximum;
    }

    private boolean mayBeLive(int sequence) {
      return mayBeCurrent(sequence)
          && acknowledgedMs[sequence] > fromMs - Workload.SILENCE_TIMEOUT_MS;
    }

    boolean mustBeHeld() {
      return !matchesAny(this::mayBeLive);
    }

    /**
     * Returns whether each candidate is current, and at most {@code maxAgeMs} old. A feed's outage
     * can end with its retirement, after which its meters are silent until they report.
     */
    boolean mustBeLive(int maxAgeMs) {
      return measuredMs[lowestSequence] >= toMs - maxAgeMs
          && !matchesAny(sequence -> !mustBeCurrent(sequence))
          && !mayBeUnreachable()
          && !hasFeedFaultSince(measuredMs[lowestSequence]);
    }

    boolean mayBeUnreachable() {
      return hasFeedFaultSince(fromMs - FaultModel.FLAG_TIMEOUT_MS);
    }

    private boolean hasFeedFaultSince(int timeMs) {
      for (Fault fault : feedFaults) {
        if (fault.overlaps(timeMs, toMs)) {
          return true;
        }
      }
      return false;
    }

    boolean mayBeKnownZero() {
      return matchesAny(MeterTimeline.this::isKnownZero);
    }

    boolean mustBeKnownZero() {
      return !matchesAny(sequence -> !isKnownZero(sequence) || !mustBeCurrent(sequence))
          && !mayBeUnreachable();
    }

    /** Returns the lowest power times {@code sign}, which is 1 or -1. */
    long findMinPowerW(int sign) {
      return -findMaximum(sequence -> -sign * getPowerW(sequence));
    }

    /**
     * Returns the most that a rule may count of the power times {@code sign}. A positive amount
     * needs a live reading that the owner can have saved at {@code confirmedFromMs} or later.
     */
    long findMaxContributionW(int sign, int confirmedFromMs) {
      return findMaximum(sequence ->
          mayBeLive(sequence) && acknowledgedMs[sequence] >= confirmedFromMs
              ? sign * getPowerW(sequence)
              : Math.min(0, sign * getPowerW(sequence)));
    }

    /**
     * Returns the oldest reading that is a live value, acknowledged or not. A feed's proof covers a
     * reading once the gateway has queued it, which is certain when the next one is measured.
     */
    int findOldestLiveSequence(int feedProofMs) {
      int sequence =
          meter.gateway().isFeed() ? Totals.findSequence(measuredMs, feedProofMs) - 1 : 0;
      while (sequence > lowestSequence
          && (!mayBeShown(sequence) || getMeasurement(sequence).hasFlag(Flag.SENT_AS_BACKFILL))) {
        sequence--;
      }
      if (meter.device() != DeviceKind.COUNTER_WITH_STOPPED_CLOCK) {
        sequence = Math.max(sequence, Totals.findSequence(measuredMs, fromMs - MAX_LIVE_AGE_MS));
      }
      return Math.max(sequence, lowestSequence);
    }
  }
}
