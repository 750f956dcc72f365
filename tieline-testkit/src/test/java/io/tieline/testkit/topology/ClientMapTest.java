package io.tieline.testkit.topology;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.topology.PartitionSplitter;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import io.tieline.testkit.simulation.cluster.SimulatedNetwork;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class ClientMapTest {
  private static final long SECOND_NS = 1_000_000_000L;

  @Test
  void aClientLearnsOfASplitThatItsOwnSiteCannotHearOf() {
    TopologyFixture fixture = new TopologyFixture(1, Map.of(), false);
    SimulatedClient client = fixture.cluster.addClient("a");
    fixture.world.runFor(SECOND_NS);
    List<String> isolatedNodes = List.of("b-1", "b-2", "b-3");
    List<String> otherNodes = List.of("a-1", "a-2", "a-3", "c-1", "c-2", "c-3");
    fixture.cluster.getNetwork().block(SimulatedNetwork.selectPaths(isolatedNodes, otherNodes));
    fixture.cluster.getNetwork().block(SimulatedNetwork.selectPaths(otherNodes, isolatedNodes));
    int partitionId =
        fixture.cluster.getNewestMap("b").getSites().get(1).partitions().getFirst().id();
    fixture.cluster.waitForResult(
        new PartitionSplitter(
                fixture.cluster.createAdminClient("b"),
                fixture.cluster.getNewestMap("b"),
                line -> {})
            .splitPartition(partitionId, 2));

    fixture.world.runFor(4 * SECOND_NS);
    assertThat(requireNonNull(client.getDirectory().getMap()).getSites().get(1).partitions())
        .hasSameSizeAs(fixture.cluster.getNewestMap("b").getSites().get(1).partitions());
  }
}
