package io.tieline.raft;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.random.RandomGenerator;

/**
 * A point in a log before which readers may have seen state that the log does not contain.
 *
 * @param historyId a random positive number that identifies the history from this point on
 * @param wallClockMs the voters' median wall clock
 * @param format2 whether disk format 2 logged it, whose rules then apply to the entry
 */
public record Discontinuity(long historyId, long wallClockMs, boolean format2) {
  /** The bit of the encoded {@code historyId} that is set from disk format 3 on. */
  private static final long FORMAT_3_FLAG = Long.MIN_VALUE;

  /** A log grows by fewer than 2^20 entries per second. */
  private static final int INDEXES_PER_SECOND_SHIFT = 20;

  private static final long MAX_WALL_CLOCK_SECONDS = 1L << 32;

  public static Discontinuity create(RandomGenerator random, Replica replica) {
    return new Discontinuity(
        random.nextLong(1, Long.MAX_VALUE), replica.getMedianWallClockMs(), false);
  }

  public static Discontinuity read(WireReader input) {
    long encodedId = input.readLong();
    return new Discontinuity(
        encodedId & ~FORMAT_3_FLAG, input.readVarLong(), (encodedId & FORMAT_3_FLAG) == 0);
  }

  public WireWriter write(WireWriter output) {
    return output
        .writeLong(format2 ? historyId : historyId | FORMAT_3_FLAG)
        .writeVarLong(wallClockMs);
  }

  /**
   * Returns the Unix time in seconds, with its milliseconds, times 2^20, at most 2^52. With correct
   * clocks, this exceeds a counter of log entries that started at the floor of an earlier
   * discontinuity.
   */
  public long getClockFloor() {
    return getClockFloor(wallClockMs);
  }

  /** Returns {@link #getClockFloor()} of a discontinuity at {@code wallClockMs}. */
  public static long getClockFloor(long wallClockMs) {
    return (Math.clamp(wallClockMs, 0, 1000 * MAX_WALL_CLOCK_SECONDS) << INDEXES_PER_SECOND_SHIFT)
        / 1000;
  }
}
