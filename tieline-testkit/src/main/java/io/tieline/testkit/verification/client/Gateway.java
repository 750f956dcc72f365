package io.tieline.testkit.verification.client;

import io.tieline.testkit.verification.history.Recorder;
import io.tieline.testkit.verification.history.Workload;
import io.tieline.testkit.verification.history.Workload.GatewayKind;
import io.tieline.testkit.verification.history.Workload.Meter;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Produces the readings of one site's meters of one {@link GatewayKind} on schedule. During an
 * outage it keeps them, and sends them as backfill afterwards.
 */
abstract class Gateway {
  /** A reading; a valid one has no {@code defect}. */
  record Reading(Meter meter, int sequence, @Nullable Defect defect) {
    Reading(Meter meter, int sequence) {
      this(meter, sequence, null);
    }
  }

  private static final int INVALID_READING_PERIOD = 4;

  final Recorder recorder;
  final String site;
  final String name;
  final boolean isFeed;
  final List<Meter> meters;
  volatile boolean offline;
  volatile boolean producing = true;

  private final List<Reading> backlog = new ArrayList<>();
  private int nextTick;

  Gateway(Recorder recorder, String site, GatewayKind kind) {
    this.recorder = recorder;
    this.site = site;
    name = kind.formatName(site);
    isFeed = kind.isFeed();
    meters =
        recorder.getWorkload().getMeters().stream()
            .filter(meter -> meter.site().equals(site) && meter.gateway() == kind)
            .toList();
  }

  /** Runs once per {@link Workload#TICK_MS}. */
  final void runTick() throws InterruptedException {
    List<Reading> current = new ArrayList<>();
    if (producing && nextTick < recorder.getMaxTickCount()) {
      for (Meter meter : meters) {
        int period = meter.getTicksPerReading();
        if (nextTick % period == meter.index() % period) {
          current.add(new Reading(meter, nextTick / period + 1));
        }
      }
    }
    nextTick++;
    if (offline) {
      backlog.addAll(current);
    } else {
      sendReadings(nextTick, current, List.copyOf(backlog));
      backlog.clear();
    }
  }

  /**
   * Returns {@code readings}, at times with an invalid one at a random index. A feed gets no
   * unknown meter, which is retried for as long as any site is cut off.
   */
  final List<Reading> addInvalidReading(List<Reading> readings, SplittableRandom random) {
    if (readings.isEmpty() || random.nextInt(INVALID_READING_PERIOD) != 0) {
      return readings;
    }
    Reading model = readings.get(random.nextInt(readings.size()));
    Meter meter = model.meter();
    Defect defect = Defect.values()[random.nextInt(Defect.values().length)];
    int sequence = 1 + random.nextInt(model.sequence());
    boolean isApplicable =
        switch (defect) {
          case SEQUENCE_CONFLICT ->
              !meter.changesGeneration() && recorder.isAcknowledged(meter, sequence);
          case UNKNOWN_METER -> !isFeed;
          case NEGATIVE_VOLTAGE -> true;
        };
    List<Reading> extended = new ArrayList<>(readings);
    if (isApplicable) {
      extended.add(random.nextInt(readings.size() + 1), new Reading(meter, sequence, defect));
    }
    return extended;
  }

  /** Returns what to send for {@code reading}, and records a valid one as sent. */
  final ReadingFields prepareReading(Reading reading) {
    if (reading.defect() == null) {
      recorder.recordSent(reading.meter(), reading.sequence());
    }
    return ReadingFields.create(recorder, reading);
  }

  void setOffline(boolean newOffline) {
    offline = newOffline;
  }

  /** Sends the readings, and resends each until it is acknowledged. */
  abstract void sendReadings(int tick, List<Reading> current, List<Reading> backfill)
      throws InterruptedException;
}
