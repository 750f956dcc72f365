package io.tieline.engine.rule.book;

import io.tieline.engine.rule.book.FrozenValues.Interval;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Comparator;

/**
 * The held sources that one scan has subtracted from a hold. Logged margins exclude them, so the
 * next owner must not subtract them again. All times are owner times.
 *
 * @param completeMs the scan found every source that turned held before this time
 * @param endMs it found none that turned held after this time
 * @param weight the weight of those that it found between the two times
 * @param sourceCount their number
 * @param silentAfterMs the silence timeout by which the scan dated them
 */
public record SubtractedSources(
    long completeMs, long endMs, long weight, long sourceCount, long silentAfterMs) {
  /** The staleness timeout divided by this covers the rounding of ages and a new owner's time. */
  private static final int TOLERANCE_DIVISOR = 4;

  public static SubtractedSources create(ScanResult scan, ClusterSettings settings) {
    long toleranceMs = scan.endMs() - scan.startMs() + settings.staleAfterMs() / TOLERANCE_DIVISOR;
    // An owner marks a source as held some time after its timeout.
    long completeMs = scan.startMs() - settings.staleAfterMs();
    long weight = 0;
    long sourceCount = 0;
    for (Interval interval : scan.reply().frozen().getIntervals()) {
      if (interval.heldAgeMs != FrozenValues.LIVE
          && scan.startMs() - interval.heldAgeMs >= completeMs - toleranceMs) {
        weight = FrozenValues.addWeights(weight, interval.weight);
        sourceCount += interval.sourceCount;
      }
    }
    return new SubtractedSources(
        completeMs, scan.startMs() + toleranceMs, weight, sourceCount, settings.silentAfterMs());
  }

  /** Returns the held intervals of a scan that started at {@code scanMs}, without these sources. */
  FrozenValues removeFrom(FrozenValues values, long scanMs) {
    FrozenValues remainder = new FrozenValues();
    long remainingWeight = weight;
    long remainingCount = sourceCount;
    for (Interval interval :
        values.getIntervals().stream()
            .filter(other ->
                other.heldAgeMs != FrozenValues.LIVE && scanMs - other.heldAgeMs >= completeMs)
            .sorted(Comparator.comparingInt(other -> -other.heldAgeMs))
            .toList()) {
      boolean mayBeSubtracted = scanMs - interval.heldAgeMs <= endMs;
      long removedWeight = mayBeSubtracted ? Math.min(remainingWeight, interval.weight) : 0;
      long removedCount = mayBeSubtracted ? Math.min(remainingCount, interval.sourceCount) : 0;
      remainingWeight -= removedWeight;
      remainingCount -= removedCount;
      Interval rest =
          remainder.addSources(
              interval.frozenAgeMs,
              interval.heldAgeMs,
              interval.weight - removedWeight,
              interval.sourceCount - removedCount);
      rest.addRestoredSources(
          interval.restoredAgeMs,
          Math.min(rest.weight, interval.restoredWeight),
          Math.min(rest.sourceCount, interval.restoredCount));
    }
    return remainder;
  }

  /** Writes the times relative to {@code baseMs}. */
  void write(WireWriter output, long baseMs) {
    output.writeSignedVarLong(baseMs - completeMs).writeSignedVarLong(baseMs - endMs);
    output.writeVarLong(weight).writeVarLong(sourceCount).writeVarLong(silentAfterMs);
  }

  static SubtractedSources read(WireReader input, long baseMs) {
    return new SubtractedSources(
        baseMs - input.readSignedVarLong(),
        baseMs - input.readSignedVarLong(),
        input.readVarLong(),
        input.readVarLong(),
        input.readVarLong());
  }
}
