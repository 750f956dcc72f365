package io.tieline.engine.identity;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/**
 * The clock by which a partition measures the delay of events: its owner time, less the artificial
 * part of that time's jumps over outages. Neither such a jump nor a step of the wall clock thus
 * looks like a delay of every source. Replicated state.
 */
public final class ArrivalClock {
  /** A jump of the owner time that exceeds the step of the wall clock by more is artificial. */
  private static final long MAX_TIME_ERROR_MS = 250;

  /** Apart from a jump, a larger difference between the two steps is a step of the wall clock. */
  private static final long MIN_WALL_CLOCK_STEP_MS = 3_000;

  /** How long after an outage a step back of the wall clock corrects its length. */
  private static final long MAX_CORRECTION_DELAY_MS = 60_000;

  private long shiftMs;

  /** The length of the last outage by the wall clock, less corrections, and its end. */
  private long outageMs;

  private long outageEndMs;

  /** How far the wall clock has stepped forward since that end. */
  private long wallClockLeadMs;

  private long shortOutageEndMs = -1;

  /** Returns the owner time minus this clock. */
  public long getShiftMs() {
    return shiftMs;
  }

  /** Returns the owner time after the last jump; 0 without one. */
  public long getOutageEndMs() {
    return outageEndMs;
  }

  /** Returns the owner time after the last artificial jump since the restore; -1 without one. */
  public long getShortOutageEndMs() {
    return shortOutageEndMs;
  }

  /**
   * Follows a step of the owner time to {@code timeMs}, and returns the change of {@link
   * #getShiftMs}.
   *
   * @param minJumpMs the least step over an outage of unknown length
   */
  public long advanceTime(long timeMs, long stepMs, long wallClockStepMs, long minJumpMs) {
    long excessMs = stepMs - wallClockStepMs;
    long changeMs = 0;
    if (stepMs >= minJumpMs) {
      outageMs = Math.clamp(wallClockStepMs, 0, stepMs);
      outageEndMs = timeMs;
      wallClockLeadMs = 0;
      if (excessMs > MAX_TIME_ERROR_MS && excessMs <= minJumpMs) {
        changeMs = excessMs;
        shortOutageEndMs = timeMs;
      }
    } else if (Math.abs(excessMs) > MIN_WALL_CLOCK_STEP_MS) {
      changeMs = correctOutage(excessMs, timeMs);
    }
    shiftMs += changeMs;
    return changeMs;
  }

  /**
   * Returns how far the owner time has jumped too far, given that the wall clock has stepped back
   * by {@code stepMs}, which may be negative. If an outage ended with only two voters, the median
   * was the later of their clocks.
   */
  private long correctOutage(long stepMs, long timeMs) {
    long excessMs = Math.min(stepMs - wallClockLeadMs, outageMs);
    wallClockLeadMs = outageMs == 0 ? 0 : Math.max(0, wallClockLeadMs - stepMs);
    if (excessMs <= 0 || timeMs - outageEndMs > MAX_CORRECTION_DELAY_MS) {
      return 0;
    }
    outageMs -= excessMs;
    return excessMs;
  }

  public void writeSnapshot(WireWriter output) {
    output.writeVarLong(shiftMs).writeVarLong(outageMs);
    output.writeVarLong(outageEndMs).writeVarLong(wallClockLeadMs);
  }

  public void restoreSnapshot(WireReader input) {
    shiftMs = input.readVarLong();
    outageMs = input.readVarLong();
    outageEndMs = input.readVarLong();
    wallClockLeadMs = input.readVarLong();
  }
}
