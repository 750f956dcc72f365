package io.tieline.core.catalog.balance;

import java.util.Arrays;

/**
 * The median of the means of the last five windows of six one-second samples. A burst or a pause of
 * up to one window leaves it unchanged, where a moving average would follow it and cause moves.
 */
final class SustainedRate {
  private static final int WINDOW_COUNT = 5;
  private static final int SAMPLES_PER_WINDOW = 6;

  /** The number of samples that fill a majority of the windows. Missing ones count as 0. */
  static final int MIN_SAMPLE_COUNT = (WINDOW_COUNT / 2 + 1) * SAMPLES_PER_WINDOW;

  /** Newest first. */
  private final double[] samples = new double[WINDOW_COUNT * SAMPLES_PER_WINDOW];

  private double rate;

  void addSample(double sample) {
    System.arraycopy(samples, 0, samples, 1, samples.length - 1);
    samples[0] = sample;
    double[] sums = new double[WINDOW_COUNT];
    for (int index = 0; index < samples.length; index++) {
      sums[index / SAMPLES_PER_WINDOW] += samples[index];
    }
    Arrays.sort(sums);
    rate = sums[WINDOW_COUNT / 2] / SAMPLES_PER_WINDOW;
  }

  double getRate() {
    return rate;
  }
}
