package io.tieline.protocol.link;

import io.tieline.runtime.Backoff;

/**
 * Measures the age that one connection adds to proofs, and decides whether its publisher is slow.
 *
 * <p>Each frame states, on the subscriber's clock, when the publisher last had nothing left to
 * send. The time since then covers delay, retransmissions and a backlog alike. A publisher is
 * suspected while the mean is high or stalls repeat, and slow if that lasts while another
 * connection's mean is under half of its own. A subscriber that is itself slow finds no such
 * connection.
 */
final class HopMonitor {
  static final long SUSPECT_ABOVE_DELAY_NS = 120_000_000L;
  private static final long CONGESTED_ABOVE_DELAY_NS = 300_000_000L;

  /**
   * A healthy connection's mean exceeds its round trip by up to a heartbeat interval and a wait.
   */
  private static final long MAX_HEALTHY_EXCESS_NS = 90_000_000L;

  /** With this cap, one long pause stays below {@link #SLOW_SCORE}. */
  private static final long MAX_SAMPLE_NS = 400_000_000L;

  /** The inverse weight of the newest sample in the mean. */
  private static final int SMOOTHING_TICK_COUNT = 6;

  /** A retransmission timeout raises the delay above this. */
  private static final long STALL_DELAY_NS = 190_000_000L;

  // What a tick with a high mean, and the start of a stall, add to the score. Other ticks take 1.
  private static final int HIGH_MEAN_SCORE = 4;
  private static final int STALL_SCORE = 20;

  /** Added per tick while frames arrive, but are {@link #MAX_SAMPLE_NS} late. */
  private static final int QUEUE_SCORE = 8;

  // The scores from which other routes are probed, and at which the comparison starts and ends.
  private static final int PROBE_SCORE = 24;
  private static final int SLOW_SCORE = 60;
  private static final int MAX_SCORE = 160;

  private static final long MIN_SLOW_PERIOD_NS = 10_000_000_000L;

  private final Backoff slowPeriod = createSlowPeriod();

  /** Follows a comparison that found nothing faster, so that an overload adds few probes. */
  private final Backoff retryPeriod = new Backoff(2_000_000_000L, 16_000_000_000L);

  private long drainTimeNs = Proof.NO_TIME;
  private long meanDelayNs;
  private int sampleCount;
  private int score;
  private boolean stalled;
  private boolean leftWhileSilent;

  /** Creates the period for which a relay is the last choice. */
  static Backoff createSlowPeriod() {
    return new Backoff(MIN_SLOW_PERIOD_NS, 600_000_000_000L);
  }

  void setDrainTimeNs(long timeNs) {
    drainTimeNs = timeNs;
  }

  /** Call it while no frames are expected. */
  void clearSamples() {
    drainTimeNs = Proof.NO_TIME;
    sampleCount = 0;
    score = 0;
  }

  /** Returns the mean, or {@link Long#MAX_VALUE} with too few samples. */
  long getMeanDelayNs() {
    return sampleCount < SMOOTHING_TICK_COUNT ? Long.MAX_VALUE : meanDelayNs;
  }

  /**
   * Call it once per tick. {@code minDelayNs} is the lowest mean of the process's connections. A
   * {@code silent} publisher is left anyway, and does not become slow by its silence alone.
   */
  void addSample(long nowNs, long minDelayNs, boolean silent) {
    if (silent && slowPeriod.isActive(nowNs)) {
      markSlow(nowNs);
    }
    if (drainTimeNs == Proof.NO_TIME) {
      return;
    }
    sampleCount = Math.min(sampleCount + 1, SMOOTHING_TICK_COUNT);
    long delayNs = Math.max(0, Math.min(nowNs - drainTimeNs, MAX_SAMPLE_NS));
    meanDelayNs += (delayNs - meanDelayNs) / sampleCount;
    int increase = delayNs > STALL_DELAY_NS && !stalled ? STALL_SCORE : 0;
    increase += meanDelayNs > SUSPECT_ABOVE_DELAY_NS && !silent ? HIGH_MEAN_SCORE : 0;
    increase += delayNs == MAX_SAMPLE_NS && !silent ? QUEUE_SCORE : 0;
    stalled = delayNs > STALL_DELAY_NS;
    if (increase == 0 || retryPeriod.isActive(nowNs)) {
      score = Math.max(0, score - 1);
      return;
    }
    score += increase;
    if (score >= SLOW_SCORE && minDelayNs < meanDelayNs / 2) {
      score = SLOW_SCORE;
      markSlow(nowNs);
    } else if (score >= MAX_SCORE) {
      score = 0;
      retryPeriod.startPeriod(nowNs);
    }
  }

  /** Starts or extends the period in which the publisher is the last choice as a relay. */
  void markSlow(long nowNs) {
    slowPeriod.startPeriod(nowNs);
    slowPeriod.extendPeriod(nowNs + MIN_SLOW_PERIOD_NS);
  }

  /** Call this when links leave the publisher because it is silent. */
  void markSilent() {
    leftWhileSilent = true;
  }

  /**
   * Call this when the publisher is heard. It is {@code delayed} if its old connection delivers, or
   * a new one opens slowly. Otherwise it has restarted, or a cut has ended.
   */
  void recordContact(long nowNs, boolean delayed) {
    if (leftWhileSilent && delayed) {
      markSlow(nowNs);
    }
    leftWhileSilent = false;
  }

  /** Returns whether other routes must be probed, for a comparison. */
  boolean isSuspected() {
    return score >= PROBE_SCORE;
  }

  /** Returns whether frames are so late that the publisher's last status may be outdated. */
  boolean isCongested(long roundTripNs) {
    return sampleCount > 0
        && (meanDelayNs > CONGESTED_ABOVE_DELAY_NS
            || (isSuspected() && meanDelayNs > roundTripNs + MAX_HEALTHY_EXCESS_NS));
  }

  boolean isSlow(long nowNs) {
    return slowPeriod.isActive(nowNs);
  }
}
