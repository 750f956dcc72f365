package io.tieline.devtools.load;

import io.tieline.grid.topology.TopologyGenerator;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Produces one gateway's readings, without I/O or allocation, and records them in {@link
 * MeterStates}.
 *
 * <p>Meters report in turn, except that 1% of the readings come from four hot meters. One meter in
 * ten exports. One reading in 10,000 is a last gasp. To each 1,000 readings it adds 10 duplicates,
 * and 5 readings that are about a cycle late.
 *
 * <p>With {@link SequenceMode#TIMESTAMP}, a reading's sequence is its timestamp, which has jitter.
 * A meter skips 1% of its turns, and half of the skipped readings are the late ones.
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
  private static final int SKIP_END = DUPLICATE_END + 100;

  /** A timestamp that serves as the sequence precedes the send time by less than this. */
  private static final int JITTER_MS = 128;

  /** No current reading has this power, so a late reading that replaces one shows in every sum. */
  private static final int LATE_POWER_W = 99_999;

  private static final int MIN_VOLTAGE_MV = 222_000;
  private static final long MS_PER_HOUR = 3_600_000;
  private static final int MAX_KEPT_MARKER_COUNT = 1 << 18;

  /** Demand follows a slow wave, by the second of the timestamp. */
  private static final double[] DEMAND_FACTORS =
      IntStream.range(0, 120)
          .mapToDouble(second -> 1 + 0.15 * Math.sin(Math.PI * second / 60))
          .toArray();

  private record MarkerKey(int meter, long sequence) {}

  private final MeterStates states;
  private final SplittableRandom random;
  private final Sink sink;
  private final long[] fields = new long[3];
  private final int[] basePowersW;
  private final long[] initialEnergiesWh;

  /** The sequence of the first reading with each meter's latest values. */
  private final long[] valueSequences;

  private final BitSet markerMeters;
  private final SequencedMap<MarkerKey, Integer> markerVoltagesMv = new LinkedHashMap<>();
  private final long noiseSeed;
  private final long firstSequence;
  private final boolean numbered;

  /**
   * The meters that skipped their last turn. They do not skip the next, and so never fall silent.
   */
  private final boolean[] skippedTurns;

  /** The meters that report in turn: all but the marker meters. */
  private final int[] rotation;

  /** A ring of skipped sequences, each sent when its entry is reused. The meter is -1 if unused. */
  private final int[] lateMeters;

  private final long[] lateSequences;
  private final long[] lateTimestampsMs;
  private int lateIndex;
  private int rotationIndex;

  /** The rotation ends after this many meters. */
  private int reportingCount;

  private int repeatedMeter;
  private long timestampMs;
  private long startMs;
  private long surgeStartMs = Long.MAX_VALUE;
  private int surgePowerW;

  /** {@code firstSequence} must be above every sequence that the cluster has for these meters. */
  ReadingGenerator(
      MeterStates states,
      BitSet markerMeters,
      SequenceMode sequenceMode,
      long firstSequence,
      SplittableRandom random,
      Sink sink) {
    this.states = states;
    this.random = random;
    this.sink = sink;
    this.markerMeters = markerMeters;
    this.firstSequence = firstSequence;
    numbered = sequenceMode == SequenceMode.COUNTER;
    skippedTurns = new boolean[states.count];
    rotation = IntStream.range(0, states.count).filter(meter -> !markerMeters.get(meter)).toArray();
    reportingCount = rotation.length;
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
    initialEnergiesWh = states.energiesWh.clone();
    valueSequences = new long[states.count];
    noiseSeed = random.nextLong();
  }

  /** Lets only {@code share} of the meters report, from 0 to 1. The others fall silent. */
  void setReportingShare(double share) {
    reportingCount = (int) Math.ceil(share * rotation.length);
  }

  /**
   * Gives the readings with timestamps from {@code fromMs} on about {@code powerW}. From now on,
   * the meters report in a random order.
   */
  void scheduleSurge(long fromMs, int powerW) {
    surgeStartMs = fromMs;
    surgePowerW = powerW;
    for (int index = rotation.length - 1; index > HOT_METER_COUNT; index--) {
      int otherIndex = random.nextInt(HOT_METER_COUNT, index + 1);
      int meter = rotation[index];
      rotation[index] = rotation[otherIndex];
      rotation[otherIndex] = meter;
    }
  }

  /** Returns an index above every hot meter. */
  int getHotMeterLimit() {
    return rotation.length == 0 ? 0 : rotation[Math.min(HOT_METER_COUNT, rotation.length) - 1] + 1;
  }

  /** Sets the timestamp of the following readings. */
  void setTimestamp(long newTimestampMs) {
    startMs = timestampMs == 0 ? newTimestampMs - JITTER_MS : startMs;
    timestampMs = newTimestampMs;
  }

  /** Sends the next current reading, and sometimes a duplicate or a late reading. */
  void sendNextReading() throws InterruptedException {
    if (rotation.length == 0) {
      return;
    }
    int choice = random.nextInt(PROBABILITY_SCALE);
    if (choice < HOT_END) {
      int hotMeter = rotation[choice % Math.min(HOT_METER_COUNT, rotation.length)];
      // Without sequences, a meter has at most one reading per millisecond.
      if (numbered || states.sequences[hotMeter] < timestampMs) {
        sendReading(hotMeter);
        return;
      }
    }
    if (!numbered && choice >= DUPLICATE_END && choice < SKIP_END) {
      skipTurn();
    }
    int meter = rotation[rotationIndex];
    long previousSequence = states.sequences[meter];
    if (numbered && choice < LATE_END && rotationIndex >= HOT_METER_COUNT) {
      exchangeLateReading(meter, ++states.sequences[meter], timestampMs);
    }
    advanceRotation();
    sendReading(meter);
    if (choice >= LATE_END && choice < DUPLICATE_END) {
      sendLatestReading(meter);
    }
    if (skippedTurns[meter]) {
      skippedTurns[meter] = false;
      long skippedMs = (previousSequence + states.sequences[meter]) / 2;
      if (skippedMs > previousSequence && random.nextBoolean()) {
        exchangeLateReading(meter, skippedMs, skippedMs);
      }
    }
  }

  private void skipTurn() {
    if (rotationIndex >= HOT_METER_COUNT && !skippedTurns[rotation[rotationIndex]]) {
      skippedTurns[rotation[rotationIndex]] = true;
      advanceRotation();
    }
  }

  private void advanceRotation() {
    rotationIndex = rotationIndex + 1 >= reportingCount ? 0 : rotationIndex + 1;
  }

  /** Queues a skipped reading of {@code meter}, and sends the oldest queued one, twice. */
  private void exchangeLateReading(int meter, long sequence, long readingTimestampMs)
      throws InterruptedException {
    int lateMeter = lateMeters[lateIndex];
    if (lateMeter >= 0) {
      states.readingCounts[lateMeter]++;
      loadLateFields();
      sink.sendReading(lateMeter, lateSequences[lateIndex], lateTimestampsMs[lateIndex], fields);
      sink.sendReading(lateMeter, lateSequences[lateIndex], lateTimestampsMs[lateIndex], fields);
    }
    lateMeters[lateIndex] = meter;
    lateSequences[lateIndex] = sequence;
    lateTimestampsMs[lateIndex] = readingTimestampMs;
    lateIndex = (lateIndex + 1) % lateMeters.length;
  }

  void sendReading(int meter) throws InterruptedException {
    advanceSequence(meter);
    sendNewValues(meter);
  }

  /** Sends a reading of a marker meter. */
  void sendReading(int meter, int voltageMv) throws InterruptedException {
    advanceSequence(meter);
    markerVoltagesMv.put(new MarkerKey(meter, states.sequences[meter]), voltageMv);
    if (markerVoltagesMv.size() > MAX_KEPT_MARKER_COUNT) {
      markerVoltagesMv.pollFirstEntry();
    }
    sendNewValues(meter);
  }

  private void sendNewValues(int meter) throws InterruptedException {
    long sequence = states.sequences[meter];
    computeFields(meter, sequence, numbered ? timestampMs : sequence);
    valueSequences[meter] = sequence;
    states.powersW[meter] = (int) fields[0];
    states.voltagesMv[meter] = (int) fields[1];
    states.energiesWh[meter] = fields[2];
    sendLatestReading(meter);
  }

  /** The values depend only on the arguments, so that a resend can compute them again. */
  private void computeFields(int meter, long sequence, long readingTimestampMs) {
    long noise =
        new SplittableRandom(noiseSeed + ((long) meter << 40) + sequence - firstSequence)
            .nextLong();
    boolean marker = markerMeters.get(meter);
    int second = (int) (readingTimestampMs / 1_000 % DEMAND_FACTORS.length);
    boolean surges = readingTimestampMs >= surgeStartMs;
    fields[0] =
        (surges ? surgePowerW : (int) (basePowersW[meter] * DEMAND_FACTORS[second]))
            + ((int) noise >> 23);
    fields[1] = MIN_VOLTAGE_MV + (noise & 0x3fff);
    fields[2] =
        initialEnergiesWh[meter]
            + Math.max(0, basePowersW[meter])
                * Math.max(0, readingTimestampMs - startMs)
                / MS_PER_HOUR;
    if (marker) {
      fields[1] =
          markerVoltagesMv.getOrDefault(new MarkerKey(meter, sequence), states.voltagesMv[meter]);
    } else if (!surges && (noise >>> Integer.SIZE) % PROBABILITY_SCALE == 0) {
      fields[0] = 0;
      fields[1] = 0;
    }
  }

  static boolean isLateReading(long[] readingFields) {
    return readingFields[0] == LATE_POWER_W;
  }

  /**
   * Returns the values with which a reading was sent, in an array that is reused. A reading of
   * {@link #repeatNextReading} must not be followed by new values.
   */
  long[] restoreFields(int meter, long sequence, long readingTimestampMs, boolean late) {
    if (late) {
      loadLateFields();
    } else if (sequence >= valueSequences[meter]) {
      loadFields(meter);
    } else {
      computeFields(meter, sequence, readingTimestampMs);
    }
    return fields;
  }

  private void loadLateFields() {
    fields[0] = LATE_POWER_W;
    fields[1] = MIN_VOLTAGE_MV - 1;
    fields[2] = 0;
  }

  /** Sends a new reading with unchanged values for the next meter, marker meters included. */
  void repeatNextReading() throws InterruptedException {
    advanceSequence(repeatedMeter);
    sendLatestReading(repeatedMeter);
    repeatedMeter = (repeatedMeter + 1) % states.count;
  }

  private void advanceSequence(int meter) {
    states.readingCounts[meter]++;
    states.sequences[meter]++;
    if (!numbered) {
      states.sequences[meter] =
          Math.max(states.sequences[meter], timestampMs - random.nextInt(JITTER_MS));
    }
  }

  private void sendLatestReading(int meter) throws InterruptedException {
    long sequence = states.sequences[meter];
    sink.sendReading(meter, sequence, numbered ? timestampMs : sequence, loadFields(meter));
  }

  /** Returns the latest values of {@code meter}, in an array that is reused. */
  private long[] loadFields(int meter) {
    fields[0] = states.powersW[meter];
    fields[1] = states.voltagesMv[meter];
    fields[2] = states.energiesWh[meter];
    return fields;
  }
}
