package io.tieline.testkit.partition;

import static io.tieline.testkit.partition.ScriptedCluster.NULL;
import static io.tieline.testkit.partition.ScriptedCluster.createTransformer;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.testkit.partition.ScriptedCluster.Reading;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** A clock's step back can hide a delay, so its readings are unproven, also after an upgrade. */
class ProvenClockErrorTest {
  private final ScriptedCluster cluster =
      new ScriptedCluster(List.of(List.of(createTransformer("T", 10_000, "M1"))));

  /** The clock steps back after 5 of 30 readings. */
  private long measureClockLagMs(int version2ReadingCount) {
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
    return graph.getSources().getClockLagMs(0);
  }

  @Test
  void aStepBackIsAClockLag() {
    assertThat(measureClockLagMs(0)).isBetween(599_000L, 601_000L);
  }

  @Test
  void aStepBackBeforeAnUpgradeIsAClockLag() {
    assertThat(measureClockLagMs(20)).isBetween(599_000L, 601_000L);
  }
}
