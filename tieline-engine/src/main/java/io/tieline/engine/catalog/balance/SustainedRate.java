package io.tieline.engine.catalog.balance;

import java.util.Arrays;

/**
 * The rate of one partition's event counter: the median of the means of the last five windows of
 * six rounds. A burst or a pause of up to one window leaves it unchanged, where a moving average
 * would follow it and cause moves.
 *
 * <p>Every round adds one sample, also without a report, so the windows of all partitions cover the
 * same time.
 */
final class SustainedRate {
  private static final int WINDOW_COUNT = 5;
  private static final int SAMPLES_PER_WINDOW = 6;

  /** The number of samples that fill a majority of the windows. Earlier ones count as 0. */
  static final int MIN_SAMPLE_COUNT = (WINDOW_COUNT / 2 + 1) * SAMPLES_PER_WINDOW;

  /** Newest first. */
  private final double[] samples = new double[WINDOW_COUNT * SAMPLES_PER_WINDOW];

  private String lastNodeName = "";
  private long lastEventCount;
  private long lastReportNs;
  private int missedRoundCount;
  private double rate;
  private double latestRate;

  /** Records a round in which the owner {@code nodeName} reported its counter. */
  void addReport(String nodeName, long eventCount, long nowNs) {
    shiftSamples();
    if (nodeName.equals(lastNodeName) && eventCount >= lastEventCount && nowNs > lastReportNs) {
      double sample = (eventCount - lastEventCount) * 1e9 / (nowNs - lastReportNs);
      Arrays.fill(samples, 0, Math.min(samples.length, missedRoundCount + 1), sample);
    }
    lastNodeName = nodeName;
    lastEventCount = eventCount;
    lastReportNs = nowNs;
    missedRoundCount = 0;
    updateRates();
  }

  /** Records a round without a report. The next report of the same owner fills in its sample. */
  void addMissedRound() {
    shiftSamples();
    missedRoundCount++;
    updateRates();
  }

  /** Adds a sample that repeats the mean of the newest window. */
  private void shiftSamples() {
    System.arraycopy(samples, 0, samples, 1, samples.length - 1);
    samples[0] = latestRate;
  }

  private void updateRates() {
    double[] sums = new double[WINDOW_COUNT];
    for (int index = 0; index < samples.length; index++) {
      sums[index / SAMPLES_PER_WINDOW] += samples[index];
    }
    latestRate = sums[0] / SAMPLES_PER_WINDOW;
    Arrays.sort(sums);
    rate = sums[WINDOW_COUNT / 2] / SAMPLES_PER_WINDOW;
  }

  double getRate() {
    return rate;
  }

  /** Returns the mean of the newest window, which {@link #getRate} follows if it lasts. */
  double getLatestRate() {
    return latestRate;
  }
}
