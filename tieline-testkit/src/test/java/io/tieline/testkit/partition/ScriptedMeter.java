package io.tieline.testkit.partition;

import static io.tieline.testkit.partition.ScriptedCluster.NULL;
import static io.tieline.testkit.partition.ScriptedCluster.createTransformer;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.ingest.EventResult;
import io.tieline.testkit.partition.ScriptedCluster.Reading;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** One meter under one transformer of a {@link ScriptedCluster}, with a clock that a test sets. */
final class ScriptedMeter {
  static final long INTERVAL_MS = 2_000;
  static final long HOUR_MS = 3_600_000;

  final ScriptedCluster cluster =
      new ScriptedCluster(List.of(List.of(createTransformer("T", 10_000, "M1"))));
  final long startMs = cluster.loop.getWallClockMs();
  long clockErrorMs;
  boolean sendsMeasuredTimes;

  /** {@code offsetMs} is the timestamp, relative to {@link #startMs}. */
  Reading createReading(long generation, long sequence, long offsetMs, long powerW) {
    return new Reading("M1", generation, sequence, startMs + offsetMs, List.of(powerW, NULL, NULL));
  }

  /** Waits for the end of the interval, and measures without sending. */
  Reading measureReading(long sequence, long powerW) {
    cluster.runForMs(INTERVAL_MS - (cluster.loop.getWallClockMs() - startMs) % INTERVAL_MS);
    long nowMs = cluster.loop.getWallClockMs();
    return new Reading(
        "M1",
        0,
        sequence,
        nowMs + clockErrorMs,
        sendsMeasuredTimes ? nowMs : NULL,
        List.of(powerW, NULL, NULL));
  }

  /** The power of each reading is its number. */
  List<Reading> measureReadings(long first, long last, boolean numbered) {
    return LongStream.rangeClosed(first, last)
        .mapToObj(number -> measureReading(numbered ? number : NULL, number))
        .toList();
  }

  /** Also checks that a follower which starts from a snapshot reaches the same state. */
  List<EventResult> sendReadings(boolean backfill, List<Reading> readings) {
    ScriptedPartition partition = cluster.getPartition(0);
    partition.restartFollowerFromSnapshot();
    List<EventResult> results = cluster.submit(0, "", backfill, readings);
    cluster.commitBatch(0, results);
    assertThat(partition.writeFollowerSnapshot()).isEqualTo(partition.writeLeaderSnapshot());
    return results;
  }

  EventResult sendReading(Reading reading) {
    return sendReadings(false, List.of(reading)).getFirst();
  }

  /**
   * Sends each of {@link #measureReadings} at once, checks that it is saved, and returns how many
   * are not shown.
   */
  int reportReadings(long first, long last, boolean numbered) {
    int notShownCount = 0;
    for (long number = first; number <= last; number++) {
      EventResult result = sendReading(measureReading(numbered ? number : NULL, number));
      assertThat(result)
          .as("reading %d", number)
          .isIn(EventResult.SAVED, EventResult.SAVED_NOT_SHOWN);
      notShownCount += result == EventResult.SAVED_NOT_SHOWN ? 1 : 0;
    }
    return notShownCount;
  }

  Map<String, Long> readTransformer() {
    return cluster.read("transformer/T").value();
  }

  void assertShown(long powerW, long readingCount) {
    assertThat(readTransformer())
        .extractingByKeys("power_w", "reading_count")
        .containsExactly(powerW, readingCount);
  }

  void assertLive(long powerW, long readingCount) {
    assertShown(powerW, readingCount);
    assertThat(readTransformer().get("held_meter_count")).as("held_meter_count").isZero();
  }

  void assertHeld(long powerW, long readingCount) {
    assertShown(powerW, readingCount);
    assertThat(readTransformer().get("held_meter_count")).as("held_meter_count").isOne();
  }
}
