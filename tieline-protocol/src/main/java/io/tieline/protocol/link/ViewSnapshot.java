package io.tieline.protocol.link;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.runtime.SleepDetector;
import org.jspecify.annotations.Nullable;

/**
 * One version of an actor with its proof. Immutable, so any thread may read it. The value is fixed;
 * the status depends on the time of the read, and turns stale without any message.
 */
public final class ViewSnapshot {
  private static final long NS_PER_MS = 1_000_000;

  /**
   * A proof, and one simultaneous reading of both clocks from which its age is counted.
   *
   * @param includedSleepNs the part of {@code sleepDetector}'s total that {@code proof} is already
   *     aged by
   */
  record TimedProof(
      Proof proof,
      long observedNs,
      long observedWallClockMs,
      long staleAfterMs,
      @Nullable SleepDetector sleepDetector,
      long includedSleepNs) {
    /** Returns the current time on the clock of {@code proof}, including any sleep. */
    long getProofClockNs(long nowNs, long wallClockMs) {
      return getProofClockNs(
          nowNs,
          wallClockMs,
          sleepDetector == null ? includedSleepNs : sleepDetector.getSleptNs(nowNs, wallClockMs));
    }

    private long getProofClockNs(long nowNs, long wallClockMs, long totalSleepNs) {
      long sleptNs = totalSleepNs - includedSleepNs;
      return observedNs
          + Math.max(nowNs - observedNs + sleptNs, (wallClockMs - observedWallClockMs) * NS_PER_MS);
    }

    /**
     * Returns whether this proof renewed a time of {@code earlier} that had expired. This runs for
     * every row, so it must not ask the detector: {@code observedNs} is the start of a callback,
     * and a few milliseconds later each call would look like a clock step and poll the boot clock.
     */
    boolean endsStaleness(TimedProof earlier) {
      long earlierNowNs = earlier.getProofClockNs(observedNs, observedWallClockMs, includedSleepNs);
      return (isExpired(earlier.proof.timeNs(), earlierNowNs)
              && !isExpired(proof.timeNs(), observedNs))
          || (isExpired(earlier.proof.feedTimeNs(), earlierNowNs)
              && !isExpired(proof.feedTimeNs(), observedNs));
    }

    private boolean isExpired(long timeNs, long nowNs) {
      return Freshness.isExpired(Freshness.computeAgeMs(timeNs, nowNs), staleAfterMs);
    }
  }

  private final ActorAddress address;
  private final ActorSchema schema;
  private final long version;
  private final long[] row;
  private final TimedProof timedProof;

  ViewSnapshot(
      ActorAddress address, ActorSchema schema, long version, long[] row, TimedProof timedProof) {
    this.address = address;
    this.schema = schema;
    this.version = version;
    this.row = row;
    this.timedProof = timedProof;
  }

  public ActorAddress getAddress() {
    return address;
  }

  public ActorSchema getSchema() {
    return schema;
  }

  /** Returns the age above which this copy is stale. */
  public long getStaleAfterMs() {
    return timedProof.staleAfterMs();
  }

  public long getVersion() {
    return version;
  }

  /** Returns the field at {@code fieldIndex} of the schema, or {@link ActorSchema#NULL}. */
  public long getField(int fieldIndex) {
    int rowIndex = RowLayout.FIRST_FIELD + fieldIndex;
    return rowIndex < row.length ? row[rowIndex] : ActorSchema.NULL;
  }

  /** Returns the field {@code name}, or {@link ActorSchema#NULL} if it has no value. */
  public long getField(String name) {
    int fieldIndex = schema.fields().indexOf(name);
    if (fieldIndex < 0) {
      throw new IllegalArgumentException(
          "type " + schema.name() + " has no field '" + name + "'; it has " + schema.fields());
    }
    return getField(fieldIndex);
  }

  /** Returns a copy of the row, in {@link RowLayout}. */
  public long[] copyRow() {
    return row.clone();
  }

  /**
   * Computes the status and age of a read. The age includes the time that the machine slept.
   *
   * @param nowNs a new reading of the monotonic clock that the subscription's event loop uses
   * @param wallClockMs a new reading of the wall clock
   */
  public Freshness getFreshness(long nowNs, long wallClockMs) {
    return Freshness.compute(
        row,
        timedProof.proof(),
        timedProof.getProofClockNs(nowNs, wallClockMs),
        wallClockMs,
        timedProof.staleAfterMs());
  }

  TimedProof getTimedProof() {
    return timedProof;
  }

  ViewSnapshot withProof(TimedProof newProof) {
    return new ViewSnapshot(address, schema, version, row, newProof);
  }

  @Override
  public String toString() {
    return address + " version " + version;
  }
}
