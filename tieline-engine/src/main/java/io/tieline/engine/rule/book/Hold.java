package io.tieline.engine.rule.book;

import io.tieline.engine.rule.book.FrozenValues.Interval;
import io.tieline.engine.rule.book.HeldDeltas.Delta;
import io.tieline.engine.rule.book.HeldDeltas.PendingSources;
import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The time for which a rule's condition has been met, with the margins by which it was met
 * recently. A source can turn out to have been frozen for up to the silence timeout, and the
 * margins decide whether the condition was met without it. All times are owner times.
 */
public final class Hold {
  public static final long MAX_PAUSED_MS = 2_000;

  /** Adjacent samples are merged to this number when the hold is logged. */
  private static final int MAX_LOGGED_SAMPLE_COUNT = 8;

  /** Set in the stored action if {@link SubtractedSources} follow. Format version 2 has none. */
  private static final int HAS_SUBTRACTED_SOURCES = 4;

  /** Set in the stored action if the old weights follow the samples. Format version 2 has none. */
  private static final int HAS_OLD_WEIGHTS = 8;

  /** Set in the stored action if each pause is listed. Format version 4 has only their total. */
  private static final int HAS_PAUSES = 16;

  /** The lowest margins of the versions between two times. */
  static final class Sample {
    final long startMs;
    long endMs;
    long weightMargin;
    long countMargin;

    /** When the last of those versions arrived. */
    long versionMs;

    /** Those versions show no source as it was before this time. */
    long provenMs = Long.MIN_VALUE;

    /** What scans have found to be frozen during the sample, and held afterward. */
    long heldWeight;

    long heldCount;

    /** The part of that weight which the last scan found, before its correction. */
    long scannedWeight;

    /** The weight of the old values in the scans around the sample. */
    long oldWeight;

    /** Whether no source that turns held later was needed for the condition. */
    boolean confirmed;

    Sample(long startMs, long endMs, long weightMargin, long countMargin) {
      this.startMs = startMs;
      this.endMs = endMs;
      versionMs = endMs;
      this.weightMargin = weightMargin;
      this.countMargin = countMargin;
    }

    boolean needsSources(long weight, long sourceCount) {
      return weight > weightMargin - heldWeight || sourceCount > countMargin - heldCount;
    }

    void extendTo(long timeMs, long newWeightMargin, long newCountMargin) {
      endMs = Math.max(endMs, timeMs);
      versionMs = endMs;
      weightMargin = Math.min(weightMargin, newWeightMargin);
      countMargin = Math.min(countMargin, newCountMargin);
    }

    /** Includes {@code next}, keeping the lowest margins with and without the old values. */
    void mergeSample(Sample next) {
      // The records that confirm a sample contain its old values.
      long nextMargin =
          next.confirmed && next.oldWeight == 0
              ? FrozenValues.MAX_WEIGHT - 1
              : next.weightMargin - next.heldWeight;
      long marginWithoutOld = Math.min(weightMargin - oldWeight, nextMargin - next.oldWeight);
      extendTo(next.endMs, nextMargin, next.countMargin - next.heldCount);
      oldWeight = weightMargin - marginWithoutOld;
    }
  }

  /** Corrects an inferred weight by the records of the sources' owners. */
  interface WeightCorrector {
    /** {@code heldWeight} was inferred from the copy. Times before {@code fromMs} do not count. */
    long correctWeight(Sample sample, long fromMs, long heldWeight);
  }

  /** Values that counted between two times, until events that were not current replaced them. */
  public record ReplacedValues(long startMs, long endMs, long weight) {}

  public final Action action;

  /** Those of the last scan, by this owner or an earlier one. */
  public @Nullable SubtractedSources subtractedSources;

  /** Those of the last scan by an earlier owner. */
  private @Nullable SubtractedSources inheritedSources;

  private final ArrayDeque<Sample> samples = new ArrayDeque<>();
  private long startMs;

  /** The time of the view's last proof, or of the start or resumption if that is later. */
  private long provenMs;

  private boolean paused;

  private final HoldPauses pauses = new HoldPauses();

  /** The end of the last pause. */
  private long resumedMs;

  private long lastOldWeight;

  public Hold(Action action, long startMs) {
    this.action = action;
    this.startMs = startMs;
    provenMs = startMs;
    resumedMs = startMs;
  }

  public long getStartMs() {
    return startMs;
  }

  /** Returns the proven duration, without pauses. */
  public long getElapsedMs() {
    return Math.max(0, provenMs - startMs - pauses.sumDurationsAfter(startMs));
  }

  public long getFirstWeightMargin() {
    return samples.isEmpty() ? 0 : Math.max(0, samples.getFirst().weightMargin);
  }

  public boolean isPaused() {
    return paused;
  }

  public void recordProof(long timeMs) {
    provenMs = Math.max(provenMs, timeMs);
  }

  /** Pauses the hold at its last proof, or at {@code latestStartMs} if that is earlier. */
  public void startPause(long latestStartMs) {
    if (!paused) {
      paused = true;
      provenMs = Math.max(Math.max(startMs, resumedMs), Math.min(provenMs, latestStartMs));
    }
  }

  /**
   * Moves the start past the oldest pauses, until the others total at most {@link #MAX_PAUSED_MS}.
   * Returns false if the present pause alone is longer.
   */
  public boolean limitPauses(long nowMs) {
    long remainingMs = MAX_PAUSED_MS - (paused ? nowMs - provenMs : 0);
    long earliestMs = pauses.findEarliestStart(remainingMs);
    if (earliestMs > startMs) {
      restartAt(earliestMs);
    }
    return remainingMs >= 0;
  }

  /**
   * Records the margins of the version that the view has from {@code nowMs} on, and ends a pause.
   * Samples have the length {@code resolutionMs}.
   */
  public void recordMargins(long nowMs, long weightMargin, long countMargin, long resolutionMs) {
    Sample last = paused ? null : samples.peekLast();
    if (paused) {
      paused = false;
      pauses.addPause(nowMs, nowMs - provenMs);
      resumedMs = nowMs;
      recordProof(nowMs);
    }
    // This version may already exclude the sources that were subtracted from the last sample.
    if (last != null
        && last.heldCount == 0
        && last.heldWeight == 0
        && nowMs - last.startMs < resolutionMs) {
      last.extendTo(nowMs, weightMargin, countMargin);
      return;
    }
    if (last != null) {
      last.endMs = nowMs;
    }
    samples.add(new Sample(nowMs, nowMs, weightMargin, countMargin));
    samples.getLast().provenMs = provenMs;
  }

  /** Includes a version that arrived during the last sample, and had the same held sources. */
  public void lowerLastMargin(long weightMargin) {
    Sample last = samples.peekLast();
    if (last != null) {
      last.weightMargin = Math.min(last.weightMargin, weightMargin);
    }
  }

  /** Sets the weight margin of the samples that end after {@code timeMs} to {@code margin}. */
  public void setWeightMargins(long timeMs, long margin) {
    samples.stream()
        .filter(sample -> sample.endMs > timeMs)
        .forEach(sample -> sample.weightMargin = margin);
  }

  public void discardSamplesBefore(long timeMs) {
    while (!samples.isEmpty() && samples.getFirst().endMs <= timeMs) {
      samples.removeFirst();
    }
  }

  /** Moves the start forward to {@code timeMs}. */
  public void restartAt(long timeMs) {
    startMs = Math.max(startMs, timeMs);
    recordProof(startMs);
    pauses.discardPausesUntil(startMs);
    discardSamplesBefore(startMs);
  }

  /**
   * Lowers the margins of the samples that end after {@code timeMs}. Returns the end of the last
   * one that fails, or {@link Long#MIN_VALUE}.
   */
  public long subtractWeight(long timeMs, long weight) {
    long failureMs = Long.MIN_VALUE;
    for (Sample sample : samples) {
      if (sample.endMs > timeMs) {
        sample.weightMargin -= weight;
        failureMs = sample.heldWeight > sample.weightMargin ? sample.endMs : failureMs;
      }
    }
    return failureMs;
  }

  /** Marks the samples that {@code records} confirm, because those end with their owners. */
  public void markConfirmedSamples(RecordedWeights records) {
    for (Sample sample : samples) {
      sample.confirmed =
          sample.confirmed
              || (sample != samples.getLast()
                  && records.isConfirmed(sample, Math.max(startMs, sample.provenMs)));
    }
  }

  /**
   * Gives the samples that end after {@code previousMs} the old weight of the previous scan, and
   * those that end after {@code includedMs} also that of {@code proven}. The hold restarts after
   * the last of the latter that needs the old values, which may have hidden a dip between the
   * scans.
   */
  public void recordOldValues(ProvenValue proven, long previousMs, long includedMs) {
    long failureMs = Long.MIN_VALUE;
    for (Sample sample : samples) {
      if (sample.endMs > previousMs) {
        sample.oldWeight = Math.max(sample.oldWeight, lastOldWeight);
      }
      if (sample.endMs > includedMs && proven.hasOldValues) {
        sample.oldWeight = Math.max(sample.oldWeight, proven.oldWeight);
        failureMs =
            sample.needsSources(proven.oldWeight, proven.oldCount) ? sample.endMs : failureMs;
      }
    }
    lastOldWeight = proven.oldWeight;
    if (failureMs >= startMs) {
      restartAt(failureMs);
    }
  }

  /** Attributes the margin above {@code provenMargin} after {@code fromMs} to old values. */
  public void limitProvenMargins(long fromMs, long provenMargin) {
    for (Sample sample : samples) {
      if (sample.endMs > fromMs) {
        sample.oldWeight = Math.max(sample.oldWeight, sample.weightMargin - provenMargin);
      }
    }
  }

  /** Returns the held intervals of {@code values} that no earlier owner has subtracted. */
  public FrozenValues removeInheritedSources(FrozenValues values, long scanMs) {
    return inheritedSources == null ? values : inheritedSources.removeFrom(values, scanMs);
  }

  /**
   * Subtracts the sources that have turned held from the samples in which they were frozen. Returns
   * the end of the last sample that fails without them, or {@link Long#MIN_VALUE}.
   *
   * @param scanMs when the scan started
   * @param pending null if the margins exclude a source from the time at which it turned held
   * @param heldSourcesChanged whether the view's held sources changed since the previous scan
   */
  public long subtractHeldSources(
      FrozenValues values,
      long scanMs,
      @Nullable PendingSources pending,
      boolean heldSourcesChanged,
      @Nullable ReplacedValues replaced,
      WeightCorrector corrector) {
    long failureMs = Long.MIN_VALUE;
    for (Sample sample : samples) {
      long weight = 0;
      long sourceCount = 0;
      Interval restored = new Interval(0, 0);
      if (pending != null) {
        pending.advanceToSample(sample.startMs, sample.versionMs, sample.endMs);
        weight = pending.weight;
        sourceCount = pending.sourceCount;
      }
      for (Interval interval : values.getIntervals()) {
        if (interval.heldAgeMs != FrozenValues.LIVE
            && scanMs - interval.frozenAgeMs < sample.endMs
            && sample.endMs < scanMs - interval.heldAgeMs) {
          weight = FrozenValues.addWeights(weight, interval.weight);
          sourceCount += interval.sourceCount;
          restored.addRestoredSources(
              interval.restoredAgeMs, interval.restoredWeight, interval.restoredCount);
        }
      }
      if (pending != null && restored.restoredCount > 0) {
        long restoredMs = scanMs - restored.restoredAgeMs;
        weight -=
            pending.findStillHeld(
                restored.restoredWeight, Delta::weight, restoredMs, sample.startMs);
        sourceCount -=
            pending.findStillHeld(
                restored.restoredCount, Delta::sourceCount, restoredMs, sample.startMs);
      }
      // An earlier scan may have found sources that are no longer held, or were replaced since.
      long addedWeight = Math.max(0, weight - sample.scannedWeight);
      sample.scannedWeight = heldSourcesChanged ? weight : sample.scannedWeight + addedWeight;
      if (replaced != null && replaced.startMs < sample.endMs && sample.endMs < replaced.endMs) {
        addedWeight = Math.max(addedWeight, replaced.weight);
        sourceCount = Math.max(sourceCount, 1);
      }
      sample.heldWeight =
          Math.max(
              sample.heldWeight,
              corrector.correctWeight(
                  sample,
                  Math.max(startMs, sample.provenMs),
                  FrozenValues.addWeights(sample.heldWeight, addedWeight)));
      sample.heldCount = Math.max(sample.heldCount, sourceCount);
      if (sample.confirmed) {
        sample.heldWeight = Math.min(sample.heldWeight, Math.max(0, sample.weightMargin));
      }
      long oldWeight = sample.heldWeight > 0 ? sample.oldWeight : 0;
      if (sample.heldWeight > sample.weightMargin - oldWeight
          || sample.heldCount > sample.countMargin) {
        failureMs = sample.endMs;
      }
    }
    return failureMs;
  }

  /**
   * Returns whether the condition was met throughout some {@code holdMs} without the sources that
   * nothing has confirmed since its end. Call {@link #subtractHeldSources} first.
   */
  public boolean isConfirmed(ScanResult scan, long holdMs) {
    // A hold starts with a small margin, so a later start can need fewer confirmations.
    long candidateMs = startMs;
    for (Sample sample : samples) {
      long endMs =
          Math.max(sample.startMs, candidateMs + holdMs + pauses.sumDurationsAfter(candidateMs));
      if (endMs <= provenMs && isConfirmedBetween(scan, candidateMs, endMs)) {
        return true;
      }
      candidateMs = sample.endMs;
    }
    return false;
  }

  private boolean isConfirmedBetween(ScanResult scan, long fromMs, long endMs) {
    FrozenValues values = scan.reply().frozen();
    long scanMs = scan.startMs();
    long weight = 0;
    long sourceCount = 0;
    for (Interval interval : values.getIntervals()) {
      if (interval.heldAgeMs == FrozenValues.LIVE && scanMs - interval.frozenAgeMs < endMs) {
        weight = FrozenValues.addWeights(weight, interval.weight);
        sourceCount += interval.sourceCount;
      }
    }
    for (Sample sample : samples) {
      // The scan's old values are in weight. They stand in for the sample's, unless they were still
      // proven then.
      long sharedOldWeight =
          Math.max(
              0,
              scan.reply().proven().oldWeight
                  - (sample.startMs < scan.endMs() - values.outdatedAgeMs
                      ? values.outdatedWeight
                      : 0));
      if ((sample.endMs > fromMs || sample.startMs == fromMs)
          && sample.startMs <= endMs
          && sample.needsSources(
              FrozenValues.addWeights(weight, Math.max(0, sample.oldWeight - sharedOldWeight)),
              sourceCount)) {
        return false;
      }
    }
    return true;
  }

  /** Writes the hold with times relative to {@code baseMs}. It is read as paused. */
  public void write(WireWriter output, long baseMs) {
    List<Sample> merged = new ArrayList<>();
    int groupSize = Math.ceilDiv(samples.size(), MAX_LOGGED_SAMPLE_COUNT);
    int index = 0;
    for (Sample sample : samples) {
      if (index++ % groupSize == 0) {
        merged.add(new Sample(sample.startMs, sample.endMs, Long.MAX_VALUE, Long.MAX_VALUE));
      }
      merged.getLast().mergeSample(sample);
    }
    output.writeVarLong(
        action.ordinal()
            | HAS_OLD_WEIGHTS
            | HAS_PAUSES
            | (subtractedSources == null ? 0 : HAS_SUBTRACTED_SOURCES));
    if (subtractedSources != null) {
      subtractedSources.write(output, baseMs);
    }
    output.writeSignedVarLong(baseMs - startMs);
    output.writeSignedVarLong(baseMs - provenMs).writeSignedVarLong(baseMs - resumedMs);
    pauses.write(output, baseMs);
    output.writeList(
        merged,
        (writer, sample) ->
            writer
                .writeSignedVarLong(baseMs - sample.startMs)
                .writeSignedVarLong(baseMs - sample.endMs)
                .writeSignedVarLong(sample.weightMargin)
                .writeSignedVarLong(sample.countMargin));
    output.writeVarLong(lastOldWeight);
    merged.forEach(sample -> output.writeVarLong(sample.oldWeight));
  }

  static Hold read(WireReader input, long baseMs) {
    int header = input.readVarInt();
    int actionIndex = header & ~(HAS_SUBTRACTED_SOURCES | HAS_OLD_WEIGHTS | HAS_PAUSES);
    if (actionIndex >= Action.values().length) {
      throw new MalformedDataException("a hold has the invalid header " + header);
    }
    SubtractedSources subtracted =
        (header & HAS_SUBTRACTED_SOURCES) == 0 ? null : SubtractedSources.read(input, baseMs);
    Hold hold = new Hold(Action.values()[actionIndex], baseMs - input.readSignedVarLong());
    hold.subtractedSources = subtracted;
    hold.inheritedSources = subtracted;
    hold.provenMs = baseMs - input.readSignedVarLong();
    hold.resumedMs = baseMs - input.readSignedVarLong();
    if ((header & HAS_PAUSES) == 0) {
      hold.pauses.addPause(hold.resumedMs, input.readVarLong());
    } else {
      hold.pauses.readPauses(input, baseMs);
    }
    hold.paused = true;
    hold.samples.addAll(
        input.readList(reader ->
            new Sample(
                baseMs - reader.readSignedVarLong(),
                baseMs - reader.readSignedVarLong(),
                reader.readSignedVarLong(),
                reader.readSignedVarLong())));
    if ((header & HAS_OLD_WEIGHTS) != 0) {
      hold.lastOldWeight = input.readVarLong();
      hold.samples.forEach(sample -> sample.oldWeight = input.readVarLong());
    }
    return hold;
  }
}
