package io.tieline.testkit.simulation.outages;

import static io.tieline.api.ActorSchema.NULL;

import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.oracle.Violation;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A meter with a transformer of its own, and what its readings require the cluster to show. */
final class SuppliedMeter {
  /** A reading, whose {@code energy_wh} is {@code number}. */
  record Reading(
      SuppliedMeter meter,
      long number,
      long sequence,
      long timestampMs,
      long trueUnixMs,
      boolean isLastGasp) {
    long[] listFields() {
      if (isLastGasp) {
        return new long[] {0, 0, number};
      }
      return meter.sendsOnlyEnergy
          ? new long[] {NULL, NULL, number}
          : new long[] {100 + number, 230_000, number};
    }
  }

  /** The tolerance on a silence timeout, for the granularity of owner time. */
  static final long TOLERANCE_MS = 1_200;

  private static final int SLOW_INTERVAL_S = 6;
  private static final long FAST_INTERVAL_MS = 500;

  final String id;
  final boolean sendsOnlyEnergy;

  /** Such a meter has no counter, and its clock can step. */
  final boolean sendsMeasuredTimes;

  /** 0 for a meter with the cluster's silence timeout. */
  final int reportIntervalS;

  final long timeoutMs;
  String site;
  boolean hasSupply = true;

  /** Whether a current reading has made it a source of a feed that is not retired. */
  boolean hasFeed;

  long clockErrorMs;
  long counter;
  long nextReportMs;

  /** For how long moves have paused its silence timeout since its newest reading was saved. */
  long frozenMs;

  private final SimulatedWorld world;
  private long measuredCount;
  private @Nullable Reading newestSent;
  private @Nullable Reading newestSaved;
  private long savedUnixMs;
  private boolean isSavedAsCurrent;

  SuppliedMeter(SimulatedWorld world, String id, String site, long silentAfterMs) {
    this.world = world;
    this.id = id;
    this.site = site;
    RandomGenerator random = world.getRandom();
    sendsOnlyEnergy = random.nextInt(3) == 0;
    sendsMeasuredTimes = random.nextInt(3) == 0;
    reportIntervalS = random.nextBoolean() ? SLOW_INTERVAL_S : 0;
    timeoutMs = Math.max(silentAfterMs, 3_000L * reportIntervalS);
  }

  private long getNowMs() {
    return SimulatedWorld.convertToWallClockMs(world.getTimeNs());
  }

  Reading measureReading(boolean isLastGasp) {
    long nowMs = getNowMs();
    nextReportMs = nowMs + Math.max(FAST_INTERVAL_MS, 1_000L * reportIntervalS);
    counter++;
    return new Reading(
        this,
        ++measuredCount,
        sendsMeasuredTimes ? NULL : counter,
        nowMs + clockErrorMs,
        nowMs,
        isLastGasp);
  }

  void recordSend(Reading reading) {
    if (newestSent == null || reading.number > newestSent.number) {
      newestSent = reading;
    }
  }

  void recordAcknowledgement(Reading reading, boolean backfill) {
    if (newestSaved == null || reading.number > newestSaved.number) {
      newestSaved = reading;
      savedUnixMs = getNowMs();
      frozenMs = 0;
      isSavedAsCurrent = !backfill;
      hasFeed |= !backfill;
    }
  }

  /** Returns the newest acknowledged reading; null while a later one may be saved. */
  @Nullable Reading findSettledReading() {
    return newestSaved != null && newestSaved.equals(newestSent) ? newestSaved : null;
  }

  void checkShownNumber(long shownNumber) {
    if (newestSaved != null && shownNumber < newestSaved.number) {
      throw new Violation("HIDDEN_READING", this + " shows reading " + shownNumber);
    }
  }

  /**
   * Checks an answer that was computed since {@code startMs}, while {@link #findSettledReading} did
   * not change.
   *
   * @param confirmedSinceMs from when on its feed is confirmed; {@link Long#MAX_VALUE} if it may be
   *     lost
   * @param stopMs when its gateway stopped; {@link Long#MAX_VALUE} while that runs
   */
  void checkOutage(
      Reading reading, boolean isListed, long startMs, long confirmedSinceMs, long stopMs) {
    boolean mustBeDark;
    boolean mayBeDark;
    boolean isOverdue = startMs > savedUnixMs + timeoutMs + frozenMs + TOLERANCE_MS;
    if (reading.isLastGasp) {
      // A fast meter's backlog may still have later readings.
      boolean isCertain =
          reportIntervalS > 0
              || (isSavedAsCurrent && savedUnixMs < reading.trueUnixMs + TOLERANCE_MS);
      mustBeDark = isOverdue || (isCertain && startMs > savedUnixMs + TOLERANCE_MS / 4);
      mayBeDark = true;
    } else {
      mustBeDark = isOverdue && startMs > confirmedSinceMs;
      long observedUntilMs =
          hasFeed ? Math.min(getNowMs() - TOLERANCE_MS, stopMs) + TOLERANCE_MS : getNowMs();
      mayBeDark =
          observedUntilMs + TOLERANCE_MS / 2 > reading.trueUnixMs + timeoutMs
              || startMs < savedUnixMs + TOLERANCE_MS / 4;
    }
    if (isListed ? !mayBeDark : mustBeDark) {
      throw new Violation(
          isListed ? "FALSE_OUTAGE" : "MISSING_OUTAGE",
          this + ", " + (startMs - reading.trueUnixMs) + " ms after its last reading");
    }
  }

  @Override
  public String toString() {
    return id
        + " (report_interval_s="
        + reportIntervalS
        + (sendsOnlyEnergy ? ", only energy" : "")
        + (sendsMeasuredTimes ? ", with measured_ms" : "")
        + (newestSaved == null ? "" : ", newest reading " + newestSaved.number)
        + (newestSaved != null && newestSaved.isLastGasp ? ", a last gasp" : "")
        + (isSavedAsCurrent ? ")" : ", as backfill)");
  }
}
