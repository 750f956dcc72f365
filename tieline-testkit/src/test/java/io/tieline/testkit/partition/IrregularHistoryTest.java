package io.tieline.testkit.partition;

import static io.tieline.protocol.ingest.EventResult.DUPLICATE;
import static io.tieline.testkit.partition.ScriptedCluster.NULL;
import static io.tieline.testkit.partition.ScriptedCluster.createTransformer;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.ingest.EventResult;
import io.tieline.testkit.partition.ScriptedCluster.Reading;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A meter that reports on change has no usual step between its timestamps. */
final class IrregularHistoryTest {
  @Test
  void recognizesAResendOfTheLastBatch() {
    ScriptedCluster cluster =
        new ScriptedCluster(List.of(List.of(createTransformer("T", 10_000, "M1"))));
    Random random = new Random(1);
    List<Reading> batch = new ArrayList<>();
    long timestampMs = cluster.loop.getWallClockMs();
    for (int batchIndex = 0; batchIndex < 20; batchIndex++) {
      batch.clear();
      while (batch.size() < 2_048) {
        timestampMs -= random.nextLong(1_000, 600_000);
        batch.add(new Reading("M1", 0, NULL, timestampMs, List.of(1L, NULL, NULL)));
      }
      assertThat(cluster.save(batch.toArray(Reading[]::new)))
          .hasSameSizeAs(batch)
          .allMatch(EventResult::isSaved);
    }

    List<EventResult> results = cluster.save(batch.toArray(Reading[]::new));

    assertThat(results).containsOnly(DUPLICATE);
  }
}
