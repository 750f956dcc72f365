package io.tieline.testkit.verification.client;

import io.tieline.testkit.verification.history.Recorder;
import io.tieline.testkit.verification.history.Workload;
import io.tieline.testkit.verification.history.Workload.Meter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Sends the readings of its meters. During an outage it keeps them in a backlog. */
abstract class Gateway {
  /** A reading; a valid one has no {@code defect}. */
  record Reading(Meter meter, int sequence, @Nullable Defect defect) {
    Reading(Meter meter, int sequence) {
      this(meter, sequence, null);
    }
  }

  private enum State {
    ONLINE,
    STOPPED,
    REPLAYING
  }

  private static final int INVALID_READING_PERIOD = 4;
  private static final List<Defect> RANDOM_DEFECTS =
      List.of(Defect.SEQUENCE_CONFLICT, Defect.NEGATIVE_VOLTAGE, Defect.UNKNOWN_METER);

  final Recorder recorder;
  final String site;
  final String name;
  final boolean isFeed;
  final List<Meter> meters;
  final SplittableRandom random;

  private final List<Reading> backlog = new ArrayList<>();
  private final List<Reading> backfill = new ArrayList<>();
  private State state = State.ONLINE;
  private boolean behind;
  private int nextTick;
  private int scheduledTickCount;
  private int scheduleStartMs = Integer.MAX_VALUE;

  Gateway(Recorder recorder, List<Meter> meters, SplittableRandom random) {
    this.recorder = recorder;
    this.meters = meters;
    this.random = random;
    site = meters.getFirst().site();
    name = meters.getFirst().gatewayName();
    isFeed = meters.getFirst().gateway().isFeed();
  }

  /**
   * Returns the readings since the last call of meters that are not scripted. Their clocks keep
   * running while the gateway's thread is delayed.
   */
  final synchronized List<Reading> listScheduledReadings() {
    int nowMs = recorder.readClockMs();
    scheduleStartMs = Math.min(scheduleStartMs, nowMs);
    int endTick =
        Math.min((nowMs - scheduleStartMs) / Workload.TICK_MS + 1, recorder.getMaxTickCount());
    List<Reading> readings = new ArrayList<>();
    for (; scheduledTickCount < endTick; scheduledTickCount++) {
      for (Meter meter : meters) {
        int period = meter.getTicksPerReading();
        if (scheduledTickCount % period == meter.index() % period) {
          readings.add(new Reading(meter, scheduledTickCount / period + 1));
        }
      }
    }
    return readings;
  }

  /** Runs once per {@link Workload#TICK_MS}, with the readings since the last call. */
  final synchronized void runTick(List<Reading> readings) throws InterruptedException {
    nextTick++;
    backlog.addAll(readings);
    if (state == State.STOPPED) {
      return;
    }
    int limit = state == State.REPLAYING ? Math.ceilDiv(meters.size(), 2) : backlog.size();
    List<Reading> current = backlog.subList(0, Math.min(limit, backlog.size()));
    if (meters.getFirst().isScripted()) {
      Collections.shuffle(backfill, random);
    }
    sendReadings(nextTick, current, backfill);
    current.clear();
    backfill.clear();
    if (behind && state == State.ONLINE) {
      behind = false;
      setBehind(false);
    }
  }

  final synchronized void stopSending() {
    state = State.STOPPED;
    behind = true;
    setBehind(true);
  }

  /** Sends the backlog in order, at about 2.5 times the meters' rate. A feed stays behind. */
  final synchronized void startSlowReplay() {
    state = State.REPLAYING;
  }

  /** Sends the whole backlog with the next tick. */
  final synchronized void resumeSending(boolean declaresBackfill) {
    state = State.ONLINE;
    if (declaresBackfill) {
      backfill.addAll(backlog);
      backlog.clear();
    }
  }

  final synchronized boolean hasBacklog() {
    return !backlog.isEmpty();
  }

  final synchronized void queueCurrent(List<Reading> readings) {
    backlog.addAll(readings);
  }

  /** Queues those of {@code sequences} that belong to this gateway's meters. */
  final synchronized void queueBackfill(Map<Meter, List<Integer>> sequences) {
    for (Meter meter : meters) {
      sequences
          .getOrDefault(meter, List.of())
          .forEach(sequence -> backfill.add(new Reading(meter, sequence)));
    }
  }

  /**
   * Returns {@code readings}, at times with an invalid one at a random index. A feed gets no
   * unknown meter, which is retried for as long as any site is cut off.
   */
  final List<Reading> addInvalidReading(List<Reading> readings) {
    if (readings.isEmpty()
        || meters.getFirst().isScripted()
        || random.nextInt(INVALID_READING_PERIOD) != 0) {
      return readings;
    }
    Reading model = readings.get(random.nextInt(readings.size()));
    Meter meter = model.meter();
    Defect defect = RANDOM_DEFECTS.get(random.nextInt(RANDOM_DEFECTS.size()));
    int sequence = 1 + random.nextInt(model.sequence());
    boolean isApplicable =
        switch (defect) {
          case SEQUENCE_CONFLICT ->
              !meter.changesGeneration() && recorder.isDurable(meter, sequence);
          case UNKNOWN_METER -> !isFeed;
          case NEGATIVE_VOLTAGE, NO_DATA -> true;
        };
    List<Reading> extended = new ArrayList<>(readings);
    if (isApplicable) {
      extended.add(random.nextInt(readings.size() + 1), new Reading(meter, sequence, defect));
    }
    return extended;
  }

  /** Returns what to send for {@code reading}, and records a valid one as sent. */
  final ReadingFields prepareReading(Reading reading, boolean isBackfill) {
    if (reading.defect() == null) {
      recorder.recordSent(reading.meter(), reading.sequence(), isBackfill);
    }
    return ReadingFields.create(recorder, reading);
  }

  /** While it is behind, a feed confirms nothing. */
  abstract void setBehind(boolean isBehind);

  /** Sends the readings, and resends each until it is acknowledged. */
  abstract void sendReadings(int tick, List<Reading> current, List<Reading> backfill)
      throws InterruptedException;
}
