package io.tieline.testkit.partition;

import static io.tieline.testkit.partition.ScriptedCluster.NULL;
import static io.tieline.testkit.partition.ScriptedCluster.createTransformer;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.ingest.EventResult;
import io.tieline.testkit.partition.ScriptedCluster.Reading;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Whichever of marks, gap, chain and look-up decides, each reading is saved exactly once. */
final class VerdictPropertyTest {
  private static final int READING_COUNT = 400;
  private static final int COUNTER_PERIOD = 150;
  private static final int ROUND_COUNT = 60;

  private record Batch(List<Reading> readings, List<EventResult> results) {}

  private final ScriptedCluster cluster =
      new ScriptedCluster(List.of(List.of(createTransformer("T", 10_000, "M0", "M1", "M2"))));
  private final long endMs = cluster.createCurrentReading("M0", 0, 0).timestampMs();

  static IntStream listSeeds() {
    return IntStream.range(0, 40);
  }

  /** M0 has no sequences, and the counter of M2 restarts twice. */
  private Reading createReading(int meter, int index) {
    long sequence = meter == 0 ? NULL : meter == 1 ? index : index % COUNTER_PERIOD;
    return new Reading(
        "M" + meter,
        0,
        sequence,
        endMs - 2_000L * (READING_COUNT - index),
        List.of((long) index, 230_000L, NULL));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void savesEachReadingOnce(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Set<Reading> saved = new HashSet<>();
    Set<Reading> sent = new HashSet<>();
    int index = 0;
    for (int round = 0; round < ROUND_COUNT; round++) {
      List<Batch> batches = new ArrayList<>();
      for (int remaining = random.nextInt(1, 4); remaining > 0; remaining--) {
        List<Reading> readings = new ArrayList<>();
        index = random.nextInt(8) == 0 ? random.nextInt(READING_COUNT) : index;
        for (int count = random.nextInt(1, 5); count > 0; count--) {
          index = Math.floorMod(index + random.nextInt(-3, 6), READING_COUNT);
          for (int meter = 0; meter < 3; meter++) {
            readings.add(createReading(meter, index));
          }
        }
        batches.add(new Batch(readings, cluster.submit(0, "", random.nextBoolean(), readings)));
      }
      for (Batch batch : batches) {
        cluster.commitBatch(0, batch.results());
        for (int position = 0; position < batch.readings().size(); position++) {
          Reading reading = batch.readings().get(position);
          EventResult result = batch.results().get(position);
          sent.add(reading);
          assertThat(result.isSaved() ? saved.add(reading) : result == EventResult.DUPLICATE)
              .as("seed %d: %s got %s", seed, reading, result)
              .isTrue();
        }
      }
      assertThat(saved).as("seed %d", seed).hasSameSizeAs(sent);
      if (random.nextInt(8) == 0) {
        cluster.runForMs(random.nextInt(12_000));
      }
      if (random.nextInt(8) == 0) {
        cluster.getPartition(0).failOver();
        cluster.runForMs(300);
      }
    }
  }
}
