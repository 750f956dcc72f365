package io.tieline.testkit.history;

import io.tieline.store.Rows;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Generates readings with the columns of {@link ReadingColumns}, every 2 s per meter. Half of the
 * meters have no sequences. A reading is saved up to {@code maxDelayMs} after its timestamp.
 */
record MeterProfile(
    double powerNoise, int voltageNoiseMv, int resolutionMv, int jitterMs, int maxDelayMs) {
  static final MeterProfile USUAL = new MeterProfile(0.02, 200, 100, 50, 100);
  static final MeterProfile NOISY = new MeterProfile(0.3, 1_500, 1, 400, 100);

  private static final long START_MS = 1_800_000_000_000L;

  /**
   * Returns the steps from {@code startStep} up to {@code endStep}, each with the meters in a
   * random order.
   */
  Rows generateRows(int meterCount, int startStep, int endStep) {
    SplittableRandom random = new SplittableRandom(startStep);
    List<Integer> meters = new ArrayList<>(IntStream.range(0, meterCount).boxed().toList());
    Rows rows = new Rows();
    for (int step = startStep; step < endStep; step++) {
      Collections.shuffle(meters, random);
      for (int meter : meters) {
        SplittableRandom constants = new SplittableRandom(meter);
        int baseW = constants.nextInt(50, 900);
        // An appliance may switch every 100 readings.
        int period = (step + constants.nextInt(100)) / 100;
        int applianceW =
            new int[] {0, 0, 100, 800, 2_000}
                [new SplittableRandom(meter * 1_000L + period).nextInt(5)];
        long timestampMs =
            START_MS + constants.nextInt(2_000) + 2_000L * step + random.nextInt(jitterMs);
        rows.addRow(
            (long) meter << Integer.SIZE,
            timestampMs + random.nextInt(maxDelayMs),
            timestampMs,
            0,
            constants.nextBoolean() ? Rows.ABSENT : constants.nextLong(1_000_000) + step,
            Rows.ABSENT,
            Math.round(random.nextGaussian(baseW + applianceW, 2 + baseW * powerNoise)),
            Math.round(random.nextGaussian(230_000, voltageNoiseMv) / resolutionMv) * resolutionMv,
            constants.nextLong(50_000_000) + (long) step * (baseW + 600) / 1_800);
      }
    }
    return rows;
  }
}
