package io.tieline.raft;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.random.RandomGenerator;

/**
 * A point in a log before which readers may have seen state that the log does not contain.
 *
 * @param historyId a random positive number that identifies the history from this point on
 * @param wallClockMs the voters' median wall clock
 */
public record Discontinuity(long historyId, long wallClockMs) {
  /** A log grows by fewer than 2^20 entries per second. */
  private static final int INDEXES_PER_SECOND_SHIFT = 20;

  private static final long MAX_WALL_CLOCK_SECONDS = 1L << 32;

  public static Discontinuity create(RandomGenerator random, Replica replica) {
    return new Discontinuity(random.nextLong(1, Long.MAX_VALUE), replica.getMedianWallClockMs());
  }

  public static Discontinuity read(WireReader input) {
    return new Discontinuity(input.readLong(), input.readVarLong());
  }

  public WireWriter write(WireWriter output) {
    return output.writeLong(historyId).writeVarLong(wallClockMs);
  }

  /**
   * Returns the Unix time in seconds, with its milliseconds, times 2^20, at most 2^52. With correct
   * clocks, this exceeds a counter of log entries that started at the floor of an earlier
   * discontinuity.
   */
  public long getClockFloor() {
    return (Math.clamp(wallClockMs, 0, 1000 * MAX_WALL_CLOCK_SECONDS) << INDEXES_PER_SECOND_SHIFT)
        / 1000;
  }

  long getWallClockSeconds() {
    return Math.clamp(wallClockMs / 1000, 0, MAX_WALL_CLOCK_SECONDS);
  }
}
