package io.tieline.engine.timeline;

import io.tieline.api.ActorAddress;
import io.tieline.engine.recording.SampleRows;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.concurrent.TimeUnit;

/**
 * A request for the steps of one field that overlap a time range. Each step is read in full.
 *
 * @param field its index in the view's schema
 * @param stepMs is rounded up to a multiple of the view's interval
 */
public record SampleRequest(
    ActorAddress view, int field, long fromUnixMs, long toUnixMs, long stepMs) {
  /** A week of minutes. */
  public static final int MAX_SAMPLE_COUNT = 10_080;

  private static final long MAX_STEP_MS = TimeUnit.DAYS.toMillis(366);
  private static final int DEFAULT_SAMPLE_COUNT = 1_440;

  public SampleRequest {
    if (fromUnixMs > toUnixMs) {
      throw new IllegalArgumentException(
          "from_unix_ms must be at most to_unix_ms, " + toUnixMs + ", got " + fromUnixMs);
    }
    if (stepMs < 1 || stepMs > MAX_STEP_MS) {
      throw new IllegalArgumentException(
          "step_ms must be from 1 to " + MAX_STEP_MS + ", got " + stepMs);
    }
    long sampleCount = (toUnixMs - fromUnixMs) / roundStepMs(stepMs, SampleRows.INTERVAL_MS);
    if (sampleCount > MAX_SAMPLE_COUNT) {
      throw new IllegalArgumentException(
          "the range has "
              + sampleCount
              + " steps of step_ms "
              + stepMs
              + "; the limit is "
              + MAX_SAMPLE_COUNT
              + ". Raise step_ms, or shorten the range");
    }
  }

  /** Returns the step of a request that names none. */
  public static long selectStepMs(long fromUnixMs, long toUnixMs) {
    long stepMs = Math.clamp((toUnixMs - fromUnixMs) / DEFAULT_SAMPLE_COUNT, 1, MAX_STEP_MS);
    return roundStepMs(
        stepMs,
        stepMs > SampleRows.INTERVAL_MS ? SampleRows.LEAF_INTERVAL_MS : SampleRows.INTERVAL_MS);
  }

  static long roundStepMs(long stepMs, long intervalMs) {
    return Math.ceilDiv(stepMs, intervalMs) * intervalMs;
  }

  /** Returns whether the step that contains an interval overlaps the range. */
  boolean selectsInterval(long startMs, long intervalMs) {
    long roundedStepMs = roundStepMs(stepMs, intervalMs);
    long stepStartMs = startMs - startMs % roundedStepMs;
    return stepStartMs + roundedStepMs > fromUnixMs && stepStartMs <= toUnixMs;
  }

  WireWriter write(WireWriter output) {
    return MapCodec.writeAddress(output, view)
        .writeVarLong(field)
        .writeVarLong(fromUnixMs)
        .writeVarLong(toUnixMs)
        .writeVarLong(stepMs);
  }

  static SampleRequest read(WireReader input) {
    return new SampleRequest(
        MapCodec.readAddress(input),
        input.readVarInt(),
        input.readVarLong(),
        input.readVarLong(),
        input.readVarLong());
  }
}
