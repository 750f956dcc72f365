package io.tieline.testkit.work;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RetainedExportLimitTest {
  private static final int MAX_RETAINED_BYTES = 50_000_000;

  private static List<Long> listRetainedVersions(AgedPartition partition) {
    partition.world.runFor(6 * AgedPartition.SECOND_NS);
    return requireNonNull(
            partition.getOwner().getNode().getPartitionHost().findOwnedState(partition.partitionId))
        .getChange()
        .getRetainedExports()
        .listKeys()
        .stream()
        .map(key -> key.version())
        .distinct()
        .toList();
  }

  private static AgedPartition createPartitionWithoutSiteC() {
    SimulatedWorld world = new SimulatedWorld(1);
    world.replaceConstant(MAX_RETAINED_BYTES, 100);
    AgedPartition partition = new AgedPartition(world, 150, 1, List.of("b", "c"));
    partition.sendCurrentReadings();
    world.runFor(2 * AgedPartition.SECOND_NS);
    partition.cluster.listNodes("c").forEach(SimulatedNode::kill);
    return partition;
  }

  @Test
  void aMoveToAnotherSiteWaitsAboveTheLimitUntilTheStandbyHasTheEarlierOnes() {
    AgedPartition partition = createPartitionWithoutSiteC();
    partition.grid.placeTransformer("T1", "Sb", "b");
    partition.grid.applyTopology();
    List<Long> firstVersions = listRetainedVersions(partition);
    partition.grid.placeTransformer("T2", "Sb", "b");

    CompletableFuture<?> move = partition.grid.startTopologyChange();
    partition.world.runFor(6 * AgedPartition.SECOND_NS);

    assertThat(move).isNotDone();
    assertThat(listRetainedVersions(partition)).hasSize(1).isEqualTo(firstVersions);
    assertThat(partition.grid.locateTransformer("T2")).isEqualTo(partition.partitionId);
    partition.cluster.listNodes("c").forEach(SimulatedNode::start);
    partition.cluster.waitForResult(move);
    assertThat(partition.grid.locateTransformer("T2"))
        .isEqualTo(partition.grid.locateTransformer("Tb"));
  }
}
