package io.tieline.devtools.load;

import static io.tieline.devtools.load.ReadingTag.TICK_NS;

import io.tieline.api.ActorSchema;
import io.tieline.devtools.load.MarkerPlan.MarkerMeter;
import io.tieline.formats.EventFormat;
import io.tieline.grid.topology.Transformer;
import io.tieline.protocol.ingest.EventValidator;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.HdrHistogram.Recorder;

/**
 * A named feed that sends the readings of some of one site's transformers when they are due. If the
 * client blocks, readings and markers queue up in the order of their schedule, and the wait counts
 * toward their latency. Readings that the client refuses are resent as backfill. One thread at a
 * time may use it.
 */
final class Gateway implements AutoCloseable {
  private static final Duration RESTART_FLUSH_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_LATENCY_SAMPLES_PER_TICK = 4;

  /** The most resent readings per current one. */
  private static final int MAX_BACKFILL_FACTOR = 8;

  private interface SinkFactory {
    ReadingSink openSink() throws IOException, InterruptedException;
  }

  /** A marker meter and its next marker. */
  private static final class PendingMarker {
    final int meter;
    final MarkerMeter role;
    long markerIndex;
    long dueNs;

    PendingMarker(int meter, MarkerMeter role) {
      this.meter = meter;
      this.role = role;
      markerIndex = role.slot();
    }
  }

  private final MeterStates states;
  private final ResultCounters counters;
  private final MarkerPlan markerPlan;
  private final List<PendingMarker> markers = new ArrayList<>();
  private final BitSet markerMeters = new BitSet();
  private final ReadingGenerator generator;
  private final SequenceBounds sequenceBounds;
  private final SinkFactory sinkFactory;
  private final long lifetimeNs;
  private final SplittableRandom random;
  private final boolean numbered;
  private final long wallClockOffsetMs = System.currentTimeMillis() - System.nanoTime() / 1_000_000;
  private volatile ReadingSink sink;
  private long nextSampleBits;
  private long tick;
  private final ReplayBuffer replayBuffer = new ReplayBuffer();

  Gateway(
      ClusterAccess cluster,
      LoadOptions options,
      List<Transformer> transformers,
      MarkerPlan markerPlan,
      Recorder latenciesUs)
      throws IOException, InterruptedException {
    this.markerPlan = markerPlan;
    String firstId = transformers.getFirst().id();
    random = new SplittableRandom(options.seed() * 31 + firstId.hashCode());
    states = new MeterStates(transformers, random);
    if (states.count > ReadingTag.MAX_METER_COUNT) {
      throw new IllegalArgumentException(
          "a gateway has "
              + states.count
              + " meters; the limit is "
              + ReadingTag.MAX_METER_COUNT
              + ", so raise --gateways-per-site");
    }
    counters = new ResultCounters(latenciesUs);
    List<String> meterIds = states.listIds();
    for (int meter = 0; meter < states.count; meter++) {
      MarkerMeter role = markerPlan.findMeter(meterIds.get(meter));
      if (role != null) {
        markers.add(new PendingMarker(meter, role));
        markerMeters.set(meter);
      }
    }
    String site = transformers.getFirst().site();
    String feed = "load-" + Integer.toHexString(firstId.hashCode());
    EventFormat httpFormat = options.httpFormat();
    sinkFactory =
        () ->
            httpFormat == null
                ? new BinarySink(
                    cluster, site, feed, options.gatewayOptions().feedCount(), meterIds, counters)
                : new HttpSink(cluster, httpFormat, site, feed, meterIds, counters);
    sink = sinkFactory.openSink();
    lifetimeNs = Duration.ofSeconds(options.gatewayOptions().lifetimeSeconds()).toNanos();
    numbered =
        options.sequenceMode() == SequenceMode.MIXED
            ? random.nextBoolean()
            : options.sequenceMode() == SequenceMode.COUNTER;
    // Microseconds are above the counters of earlier runs.
    long firstSequence = System.currentTimeMillis() * (numbered ? 1_000 : 1);
    generator =
        new ReadingGenerator(
            states,
            markerMeters,
            numbered ? SequenceMode.COUNTER : SequenceMode.TIMESTAMP,
            firstSequence,
            random,
            this::writeReading);
    sequenceBounds = new SequenceBounds(generator.getHotMeterLimit());
  }

  private void writeReading(int meter, long sequence, long timestampMs, long[] fields)
      throws InterruptedException {
    long readingTick = numbered ? timestampMs - wallClockOffsetMs : tick;
    long tag = ReadingTag.createTag(meter, sequence, readingTick);
    tag |= ReadingGenerator.isLateReading(fields) ? ReadingTag.LATE : 0;
    sequenceBounds.recordSequence(meter, sequence, readingTick);
    replayBuffer.addTag(tag);
    if (readingTick == tick && !ReadingTag.isLate(tag)) {
      tag |= nextSampleBits;
      nextSampleBits = 0;
    }
    sink.writeReading(meter, numbered ? sequence : ActorSchema.NULL, timestampMs, fields, tag);
  }

  /**
   * Resends a reading with its own identity and values. The tag keeps the scheduled send time, so
   * the wait counts toward the latency.
   */
  private void resendReading(long tag) throws InterruptedException {
    int meter = ReadingTag.extractMeter(tag);
    long tickMs = wallClockOffsetMs + ReadingTag.extractTick(tag, tick);
    boolean late = ReadingTag.isLate(tag);
    if (numbered) {
      long bound =
          sequenceBounds.getBound(meter, tickMs - wallClockOffsetMs, states.sequences[meter]);
      long sequence = ReadingTag.extractSequence(tag, bound);
      long[] fields = generator.restoreFields(meter, sequence, tickMs, late);
      sink.writeBackfill(meter, sequence, tickMs, fields, tag);
    } else {
      long timestampMs = ReadingTag.extractSequence(tag, tickMs + EventValidator.MAX_FUTURE_MS);
      long[] fields = generator.restoreFields(meter, timestampMs, timestampMs, late);
      sink.writeBackfill(meter, ActorSchema.NULL, timestampMs, fields, tag);
    }
  }

  /** Resends up to {@code maxCount} refused readings, and returns whether there was any. */
  private boolean resendReadings(long maxCount) throws InterruptedException {
    long allowedCount = Math.min(maxCount, sink.getBackfillCapacity());
    for (long count = 0; count < allowedCount; count++) {
      long tag = counters.pollRefusedTag();
      if (tag == ResultCounters.NO_TAG) {
        tag = replayBuffer.pollTag();
      }
      if (tag == ResultCounters.NO_TAG) {
        return count > 0;
      }
      resendReading(tag);
    }
    return true;
  }

  /** Sends one reading for every meter, as fast as the cluster takes them. */
  void sendFirstReadings() throws InterruptedException {
    for (int meter = markerMeters.nextClearBit(0);
        meter < states.count;
        meter = markerMeters.nextClearBit(meter + 1)) {
      startTick(System.nanoTime());
      generator.sendReading(meter);
    }
    startTick(System.nanoTime());
    for (PendingMarker marker : markers) {
      String regionId = marker.role.regionId();
      generator.sendReading(
          marker.meter,
          markerPlan.getVoltageMv(
              regionId, marker.role.slot() - markerPlan.getMeterCount(regionId)));
    }
  }

  /**
   * Sends the traffic mix on {@code schedule}, and the markers of a load that started at {@code
   * markerStartNs}.
   */
  void sendTraffic(Schedule schedule, long markerStartNs, BooleanSupplier stopped)
      throws IOException, InterruptedException {
    PriorityQueue<PendingMarker> queue =
        new PriorityQueue<>(Comparator.comparingLong(marker -> marker.dueNs));
    for (PendingMarker marker : markers) {
      marker.dueNs =
          markerPlan
              .createSchedule(marker.role.regionId(), markerStartNs)
              .getDueTimeNs(marker.markerIndex);
      queue.add(marker);
    }
    long sentCount = 0;
    long restartNs =
        lifetimeNs == 0 ? Long.MAX_VALUE : schedule.startNs() + random.nextLong(lifetimeNs);
    for (long tickNs = waitForTick(schedule.startNs());
        !stopped.getAsBoolean();
        tickNs = waitForTick(tickNs)) {
      if (tickNs >= restartNs) {
        restartNs += lifetimeNs;
        restartSink();
      }
      long dueCount = schedule.countDueEvents(tickNs);
      long sampleStride = 1 + (dueCount - sentCount) / MAX_LATENCY_SAMPLES_PER_TICK;
      resendReadings(MAX_BACKFILL_FACTOR * (dueCount - sentCount));
      for (long nextSample = sentCount; sentCount < dueCount; sentCount++) {
        if (sentCount == nextSample) {
          nextSampleBits = ReadingTag.createSampleBits(tickNs - schedule.getDueTimeNs(sentCount));
          nextSample += sampleStride;
        }
        generator.sendNextReading();
      }
      while (!queue.isEmpty() && queue.element().dueNs <= tickNs) {
        PendingMarker marker = queue.remove();
        Schedule markerSchedule = markerPlan.createSchedule(marker.role.regionId(), markerStartNs);
        generator.sendReading(
            marker.meter, markerPlan.getVoltageMv(marker.role.regionId(), marker.markerIndex));
        marker.markerIndex += markerSchedule.eventsPerCycle();
        marker.dueNs = markerSchedule.getDueTimeNs(marker.markerIndex);
        queue.add(marker);
      }
    }
  }

  /** Readings that fall due meanwhile wait for the new client, which locates every meter again. */
  private void restartSink() throws IOException, InterruptedException {
    if (sink.flush(RESTART_FLUSH_TIMEOUT)) {
      sink.close();
      sink = sinkFactory.openSink();
    }
  }

  /** Keeps every meter from falling silent, and changes no value. */
  void repeatReadings(Schedule schedule, BooleanSupplier stopped) throws InterruptedException {
    long sentCount = 0;
    for (long tickNs = waitForTick(schedule.startNs());
        !stopped.getAsBoolean();
        tickNs = waitForTick(tickNs)) {
      for (long dueCount = schedule.countDueEvents(tickNs); sentCount < dueCount; sentCount++) {
        generator.repeatNextReading();
      }
    }
  }

  /**
   * Waits for the tick after {@code tickNs}, and returns its time, which is in the past under
   * backlog.
   */
  private long waitForTick(long tickNs) throws InterruptedException {
    long nextTickNs = (Math.floorDiv(tickNs, TICK_NS) + 1) * TICK_NS;
    for (long waitNs; (waitNs = nextTickNs - System.nanoTime()) > 0; ) {
      LockSupport.parkNanos(waitNs);
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    }
    startTick(nextTickNs);
    return nextTickNs;
  }

  private void startTick(long timeNs) {
    tick = Math.floorDiv(timeNs, TICK_NS);
    generator.setTimestamp(wallClockOffsetMs + tick);
  }

  /** Returns whether every reading had its result within {@code timeout}. */
  boolean flush(Duration timeout) throws InterruptedException {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    while (System.nanoTime() < deadlineNs
        && sink.flush(Duration.ofNanos(deadlineNs - System.nanoTime()))) {
      if (!resendReadings(states.count)) {
        return true;
      }
    }
    return false;
  }

  void scheduleSurge(long fromMs, int powerW) {
    generator.scheduleSurge(fromMs, powerW);
  }

  void setReportingShare(double share) {
    generator.setReportingShare(share);
  }

  ReplayBuffer getReplayBuffer() {
    return replayBuffer;
  }

  MeterStates getStates() {
    return states;
  }

  ResultCounters getCounters() {
    return counters;
  }

  @Override
  public void close() {
    sink.close();
  }
}
