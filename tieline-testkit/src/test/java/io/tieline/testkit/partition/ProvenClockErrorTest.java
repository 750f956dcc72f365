package io.tieline.testkit.partition;

import static io.tieline.testkit.partition.ScriptedCluster.NULL;
import static io.tieline.testkit.partition.ScriptedCluster.createTransformer;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.rule.Rule;
import io.tieline.testkit.issue.KnownIssue;
import io.tieline.testkit.partition.ScriptedCluster.Reading;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** A clock's step back is its proven error, and must not count as a possible delay. */
class ProvenClockErrorTest {
  private final ScriptedCluster cluster =
      new ScriptedCluster(List.of(List.of(createTransformer("T", 10_000, "M1"))));

  /** The clock steps back after 5 of 30 readings. */
  private long measurePossibleDelayMs(int version2ReadingCount) {
    ScriptedPartition partition = cluster.getPartition(0);
    for (int sequence = 1; sequence <= 30; sequence++) {
      partition.logsVersion2Events = sequence <= version2ReadingCount;
      cluster.runForMs(1_000);
      long timestampMs = cluster.loop.getWallClockMs() - (sequence > 5 ? 600_000 : 0);
      cluster.save(new Reading("M1", 0, sequence, timestampMs, List.of(10L, NULL, NULL)));
    }
    int partitionId = partition.getReplica().getGroupId();
    ActorGraph graph =
        Objects.requireNonNull(partition.getHost().findOwner(partitionId)).getGraph();
    return graph.getSources().computePossibleDelayMs(0, graph.getWallClockMs() - graph.getTimeMs());
  }

  @Test
  void aStepBackIsNoPossibleDelay() {
    assertThat(measurePossibleDelayMs(0)).isLessThan(Rule.DEFAULT_MAX_CLOCK_LAG_MS);
  }

  @Test
  void aStepBackBeforeAnUpgradeIsNoPossibleDelay() {
    long delayMs = measurePossibleDelayMs(20);
    KnownIssue.expectFailure(
        "to be less than", () -> assertThat(delayMs).isLessThan(Rule.DEFAULT_MAX_CLOCK_LAG_MS));
  }
}
