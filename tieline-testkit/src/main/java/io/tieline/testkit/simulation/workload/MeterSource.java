package io.tieline.testkit.simulation.workload;

import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.oracle.MeterHistory;
import java.util.ArrayDeque;
import java.util.random.RandomGenerator;

/** A meter that reports at its own rate, with backfill, repeated readings and outages. */
final class MeterSource {
  private static final int MAX_WITHHELD_COUNT = 4;
  private static final long MAX_OUTAGE_NS = 9_000_000_000L;

  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final MeterHistory meter;
  private final ReadingWriter writer;
  private final long intervalNs;
  private final ArrayDeque<Integer> withheldNumbers = new ArrayDeque<>();
  private boolean stopped;

  MeterSource(SimulatedWorld world, MeterHistory meter, ReadingWriter writer, long minIntervalMs) {
    this.world = world;
    this.meter = meter;
    this.writer = writer;
    random = world.getRandom().split();
    intervalNs = (long) (minIntervalMs * 1e6 * Math.pow(8, random.nextDouble()));
    world.schedule(random.nextLong(intervalNs), this::reportReading);
  }

  /** Sends the withheld readings, and no new ones. */
  void stop() {
    stopped = true;
    while (!withheldNumbers.isEmpty()) {
      sendWithheldReading();
    }
  }

  /** Sends as backfill what was not acknowledged before {@code timeNs}. */
  void replayReadings(long timeNs) {
    for (int number : meter.listUnacknowledgedAt(timeNs).toArray()) {
      meter.markAsRepeated(number);
      writer.addReading(new Reading(meter, number, true));
    }
  }

  private void reportReading() {
    int number = stopped ? 0 : meter.createReading(world.getTimeNs());
    if (number == 0) {
      return;
    }
    int choice = random.nextInt(100);
    if (choice < 5 && number % 2 == 0 && withheldNumbers.size() < MAX_WITHHELD_COUNT) {
      withheldNumbers.add(number);
      meter.markAsWithheld(number);
    } else {
      writer.addReading(new Reading(meter, number, false));
      if (choice > 90 && !withheldNumbers.isEmpty()) {
        sendWithheldReading();
      } else if (choice > 85) {
        int repeatedNumber = random.nextInt(number) | 1;
        meter.markAsRepeated(repeatedNumber);
        writer.addReading(new Reading(meter, repeatedNumber, true));
      }
    }
    long outageNs = random.nextInt(150) == 0 ? random.nextLong(MAX_OUTAGE_NS) : 0;
    world.schedule(
        outageNs + random.nextLong(intervalNs / 2, intervalNs * 3 / 2), this::reportReading);
  }

  private void sendWithheldReading() {
    writer.addReading(new Reading(meter, withheldNumbers.remove(), true));
  }
}
