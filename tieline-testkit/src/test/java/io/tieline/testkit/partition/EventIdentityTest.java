package io.tieline.testkit.partition;

import static io.tieline.protocol.ingest.EventResult.DUPLICATE;
import static io.tieline.protocol.ingest.EventResult.SAVED;
import static io.tieline.protocol.ingest.EventResult.SEQUENCE_CONFLICT;
import static io.tieline.testkit.partition.ScriptedCluster.NULL;
import static io.tieline.testkit.partition.ScriptedCluster.createTransformer;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.testkit.partition.ScriptedCluster.Reading;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The effect of the sequence tracker's outcomes on a partition's views. */
class EventIdentityTest {
  private final ScriptedCluster cluster =
      new ScriptedCluster(List.of(List.of(createTransformer("T", 10_000, "M1"))));
  private final long startMs = cluster.loop.getWallClockMs();

  private Reading createReading(long generation, long sequence, long offsetMs, long powerW) {
    return new Reading("M1", generation, sequence, startMs + offsetMs, List.of(powerW, NULL, NULL));
  }

  private void assertTransformer(long powerW, long readingCount) {
    assertThat(cluster.read("transformer/T").value())
        .containsEntry("power_w", powerW)
        .containsEntry("reading_count", readingCount);
  }

  @Test
  void showsCountersAfterAReadingWithoutASequence() {
    assertThat(cluster.save(createReading(0, 1, 1, 10), createReading(0, NULL, 2, 20)))
        .containsOnly(SAVED);
    assertTransformer(20, 2);
    assertThat(cluster.save(createReading(0, 2, 3, 30), createReading(0, 3, 4, 40)))
        .containsOnly(SAVED);
    assertTransformer(40, 4);
  }

  @Test
  void rejectsAWrappedCounterUntilTheGenerationRises() {
    assertThat(
            cluster.save(
                createReading(0, 65_535, 1, 10),
                createReading(0, 0, 2, 20),
                createReading(1, 1, 3, 30)))
        .containsExactly(SAVED, SEQUENCE_CONFLICT, SAVED);
    assertTransformer(30, 2);
  }

  @Test
  void countsAFileOnceThatIsSentTwice() {
    Reading[] readings =
        LongStream.rangeClosed(-3999, 0)
            .mapToObj(index -> createReading(0, NULL, 2000 * index + index % 7, 5 - index))
            .toArray(Reading[]::new);
    assertThat(cluster.save(readings)).containsOnly(SAVED);
    assertThat(cluster.save(readings)).containsOnly(DUPLICATE);
    assertTransformer(5, 4000);
  }
}
