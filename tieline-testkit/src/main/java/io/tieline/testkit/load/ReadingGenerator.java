package io.tieline.testkit.load;

import io.tieline.grid.topology.TopologyGenerator;
import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Produces one gateway's readings, without I/O or allocation, and records them in {@link
 * MeterStates}.
 *
 * <p>Meters report in turn, except that 1% of the readings come from four hot meters. One meter in
 * ten exports. One reading in 10,000 is a last gasp. To each 1,000 readings it adds 10 duplicates,
 * and 5 readings that are about a cycle late.
 */
final class ReadingGenerator {
  /** Receives a reading. {@code fields} holds power, voltage and energy, and is reused. */
  interface Sink {
    void sendReading(int meter, long sequence, long timestampMs, long[] fields)
        throws InterruptedException;
  }

  private static final int HOT_METER_COUNT = 4;
  private static final int PROBABILITY_SCALE = 10_000;
  private static final int HOT_END = 100;
  private static final int LATE_END = HOT_END + 50;
  private static final int DUPLICATE_END = LATE_END + 50;
  private static final int LAST_GASP_END = DUPLICATE_END + 1;

  /** No current reading has this power, so a late reading that replaces one shows in every sum. */
  private static final int LATE_POWER_W = 99_999;

  private static final int MIN_VOLTAGE_MV = 222_000;
  private static final double DEMAND_PERIOD_MS = 120_000;

  private final MeterStates states;
  private final SplittableRandom random;
  private final Sink sink;
  private final long[] fields = new long[3];
  private final int[] basePowersW;

  /** The meters that report in turn: all but the marker meters. */
  private final int[] rotation;

  /** A ring of skipped sequences, each sent when its entry is reused. The meter is -1 if unused. */
  private final int[] lateMeters;

  private final long[] lateSequences;
  private final long[] lateTimestampsMs;
  private int lateIndex;
  private int rotationIndex;
  private int repeatedMeter;
  private long timestampMs;
  private float demandFactor = 1;

  /** {@code firstSequence} must be above every sequence that the cluster has for these meters. */
  ReadingGenerator(
      MeterStates states,
      BitSet markerMeters,
      long firstSequence,
      SplittableRandom random,
      Sink sink) {
    this.states = states;
    this.random = random;
    this.sink = sink;
    rotation = IntStream.range(0, states.count).filter(meter -> !markerMeters.get(meter)).toArray();
    lateMeters = new int[Math.max(1, states.count / (PROBABILITY_SCALE / (LATE_END - HOT_END)))];
    lateSequences = new long[lateMeters.length];
    lateTimestampsMs = new long[lateMeters.length];
    Arrays.fill(lateMeters, -1);
    Arrays.fill(states.sequences, firstSequence - 1);
    basePowersW = new int[states.count];
    for (int meter = 0; meter < states.count; meter++) {
      double demand =
          random.nextInt(10) == 0 ? -2 * random.nextDouble() : 1.2 * random.nextExponential();
      basePowersW[meter] = (int) (demand * TopologyGenerator.MEAN_METER_POWER_W);
      states.energiesWh[meter] = random.nextInt(50_000_000);
    }
  }

  /** Sets the timestamp of the following readings. Demand follows it in a slow wave. */
  void setTimestamp(long newTimestampMs) {
    timestampMs = newTimestampMs;
    demandFactor =
        (float)
            (1
                + 0.15
                    * Math.sin(
                        2 * Math.PI * (newTimestampMs % DEMAND_PERIOD_MS) / DEMAND_PERIOD_MS));
  }

  /** Sends the next current reading, and sometimes a duplicate or a late reading. */
  void sendNextReading() throws InterruptedException {
    if (rotation.length == 0) {
      return;
    }
    int choice = random.nextInt(PROBABILITY_SCALE);
    if (choice < HOT_END) {
      sendReading(rotation[choice % Math.min(HOT_METER_COUNT, rotation.length)]);
      return;
    }
    int meter = rotation[rotationIndex];
    if (choice < LATE_END && rotationIndex >= HOT_METER_COUNT) {
      exchangeLateReading(meter);
    }
    rotationIndex = rotationIndex + 1 == rotation.length ? 0 : rotationIndex + 1;
    if (choice == LAST_GASP_END - 1) {
      states.powersW[meter] = 0;
      states.voltagesMv[meter] = 0;
      sendState(meter);
      return;
    }
    sendReading(meter);
    if (choice >= LATE_END && choice < DUPLICATE_END) {
      sink.sendReading(meter, states.sequences[meter], timestampMs, fields);
    }
  }

  /** Skips a sequence of {@code meter}, and sends the oldest skipped one, twice. */
  private void exchangeLateReading(int meter) throws InterruptedException {
    int lateMeter = lateMeters[lateIndex];
    if (lateMeter >= 0) {
      states.readingCounts[lateMeter]++;
      fields[0] = LATE_POWER_W;
      fields[1] = MIN_VOLTAGE_MV - 1;
      fields[2] = 0;
      sink.sendReading(lateMeter, lateSequences[lateIndex], lateTimestampsMs[lateIndex], fields);
      sink.sendReading(lateMeter, lateSequences[lateIndex], lateTimestampsMs[lateIndex], fields);
    }
    lateMeters[lateIndex] = meter;
    lateSequences[lateIndex] = ++states.sequences[meter];
    lateTimestampsMs[lateIndex] = timestampMs;
    lateIndex = (lateIndex + 1) % lateMeters.length;
  }

  void sendReading(int meter) throws InterruptedException {
    sendReading(meter, MIN_VOLTAGE_MV + (random.nextInt() & 0x3fff));
  }

  void sendReading(int meter, int voltageMv) throws InterruptedException {
    int noise = random.nextInt();
    int powerW = (int) (basePowersW[meter] * demandFactor) + (noise >> 23);
    states.powersW[meter] = powerW;
    states.voltagesMv[meter] = voltageMv;
    // 1,800 W import 1 Wh in 2 s; the noise rounds the rest up or down.
    states.energiesWh[meter] += (Math.max(0, powerW) + (noise & 0xffff) % 1_800) / 1_800;
    sendState(meter);
  }

  /** Sends a new reading with unchanged values for the next meter, marker meters included. */
  void repeatNextReading() throws InterruptedException {
    sendState(repeatedMeter);
    repeatedMeter = (repeatedMeter + 1) % states.count;
  }

  private void sendState(int meter) throws InterruptedException {
    states.readingCounts[meter]++;
    sendState(meter, ++states.sequences[meter], timestampMs);
  }

  /**
   * Sends a sequence again, with the meter's latest values: those of any lower sequence do not
   * count. Its timestamp is 0, so that a duplicate is no conflict.
   */
  void resendReading(int meter, long sequence) throws InterruptedException {
    sendState(meter, sequence, 0);
  }

  private void sendState(int meter, long sequence, long readingTimestampMs)
      throws InterruptedException {
    fields[0] = states.powersW[meter];
    fields[1] = states.voltagesMv[meter];
    fields[2] = states.energiesWh[meter];
    sink.sendReading(meter, sequence, readingTimestampMs, fields);
  }
}
