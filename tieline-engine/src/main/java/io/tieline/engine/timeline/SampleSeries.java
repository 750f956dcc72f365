package io.tieline.engine.timeline;

import io.tieline.api.ActorSchema;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Combines the recorded intervals of one field, from any number of partitions, into steps. */
public final class SampleSeries {
  /**
   * One step. Its values are {@link ActorSchema#NULL} if it is stale, or the field had no value.
   */
  public record Sample(long unixMs, long min, long mean, long max, ViewStatus status) {}

  /**
   * Some intervals. {@code valueMs} is the part of {@code recordedMs} in which the field had a
   * value.
   */
  record Summary(
      long recordedMs, ViewStatus status, long valueMs, long min, double mean, long max) {
    static Summary createEmpty(long recordedMs, ViewStatus status) {
      return new Summary(recordedMs, status, 0, Long.MAX_VALUE, 0, Long.MIN_VALUE);
    }

    Summary combineWith(Summary other) {
      long totalMs = valueMs + other.valueMs;
      return new Summary(
          recordedMs + other.recordedMs,
          status.compareTo(other.status) > 0 ? status : other.status,
          totalMs,
          Math.min(min, other.min),
          totalMs == 0 ? 0 : mean + (other.mean - mean) * (double) other.valueMs / (double) totalMs,
          Math.max(max, other.max));
    }
  }

  /** An owner logs an interval at most about a second after its end. */
  private static final long MAX_RECORDING_DELAY_MS = 3_000;

  private final TreeMap<Long, Summary> summaries = new TreeMap<>();
  private long stepMs;
  private long firstMs = Long.MAX_VALUE;
  private long endMs;
  long retainedFromUnixMs;

  /** The latest time among the owners that replied. */
  long ownerUnixMs;

  List<String> unreachableSites = List.of();

  SampleSeries(long stepMs) {
    this.stepMs = stepMs;
  }

  public long getStepMs() {
    return stepMs;
  }

  /** Returns the time before which samples may have expired or been lost; 0 if none has. */
  public long getRetainedFromUnixMs() {
    return retainedFromUnixMs;
  }

  public List<String> getUnreachableSites() {
    return unreachableSites;
  }

  boolean isEmpty() {
    return summaries.isEmpty();
  }

  /**
   * Returns each step from the first recorded one to the last, unless that is still being recorded.
   * One with unrecorded time is stale.
   */
  public List<Sample> listSamples() {
    TreeMap<Long, Summary> steps = new TreeMap<>();
    summaries.forEach((startMs, summary) ->
        steps.merge(startMs - startMs % stepMs, summary, Summary::combineWith));
    List<Sample> samples = new ArrayList<>();
    for (long unixMs = firstMs - firstMs % stepMs; unixMs < endMs; unixMs += stepMs) {
      Summary step = steps.getOrDefault(unixMs, Summary.createEmpty(0, ViewStatus.STALE));
      if (endMs < unixMs + stepMs && ownerUnixMs < unixMs + stepMs + MAX_RECORDING_DELAY_MS) {
        break;
      }
      ViewStatus status = step.recordedMs() < stepMs ? ViewStatus.STALE : step.status();
      samples.add(
          status == ViewStatus.STALE || step.valueMs() == 0
              ? new Sample(unixMs, ActorSchema.NULL, ActorSchema.NULL, ActorSchema.NULL, status)
              : new Sample(
                  unixMs,
                  step.min(),
                  Math.clamp(Math.round(step.mean()), step.min(), step.max()),
                  step.max(),
                  status));
    }
    return samples;
  }

  void addInterval(long startMs, Summary interval) {
    stepMs = SampleRequest.roundStepMs(stepMs, interval.recordedMs());
    firstMs = Math.min(firstMs, startMs);
    endMs = Math.max(endMs, startMs + interval.recordedMs());
    summaries.merge(startMs - startMs % stepMs, interval, Summary::combineWith);
  }

  WireWriter write(WireWriter output) {
    output
        .writeVarLong(stepMs)
        .writeVarLong(firstMs)
        .writeVarLong(endMs)
        .writeVarLong(ownerUnixMs)
        .writeVarLong(retainedFromUnixMs);
    for (Map.Entry<Long, Summary> entry : summaries.entrySet()) {
      Summary summary = entry.getValue();
      output
          .writeVarLong(entry.getKey())
          .writeVarLong(summary.recordedMs())
          .writeVarLong(summary.status().ordinal());
      output.writeVarLong(summary.valueMs()).writeSignedVarLong(summary.min());
      output.writeLong(Double.doubleToLongBits(summary.mean())).writeSignedVarLong(summary.max());
    }
    return output;
  }

  /** Adds a series that {@link #write} has encoded. */
  void addReply(WireReader input) {
    stepMs = Math.max(stepMs, input.readVarLong());
    firstMs = Math.min(firstMs, input.readVarLong());
    endMs = Math.max(endMs, input.readVarLong());
    ownerUnixMs = Math.max(ownerUnixMs, input.readVarLong());
    retainedFromUnixMs = Math.max(retainedFromUnixMs, input.readVarLong());
    ViewStatus[] statuses = ViewStatus.values();
    while (input.hasRemaining()) {
      summaries.merge(
          input.readVarLong(),
          new Summary(
              input.readVarLong(),
              input.readEnum(statuses),
              input.readVarLong(),
              input.readSignedVarLong(),
              Double.longBitsToDouble(input.readLong()),
              input.readSignedVarLong()),
          Summary::combineWith);
    }
  }
}
