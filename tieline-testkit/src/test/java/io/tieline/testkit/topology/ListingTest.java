package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.engine.catalog.operation.PartitionCreator;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.planning.TopologyPlan;
import io.tieline.engine.topology.planning.TopologyPlanner;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.Directory;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Every node lists the meters while some of them move. A page is complete, or it is refused. */
final class ListingTest {
  private static final List<String> METER_IDS =
      IntStream.range(0, 24).mapToObj(number -> "M" + number).sorted().toList();

  private final TopologyFixture fixture = new TopologyFixture(1, Map.of(), false);
  private final SimulatedCluster cluster = fixture.cluster;

  @Test
  void skipsNoMeterThatMovesBetweenSites() {
    fixture.draft.sites[0] = "b";
    fixture.draft.sites[4] = "c";
    fixture.draft.sites[6] = "a";
    TopologyEditor editor = fixture.createEditor("a");

    checkPagesDuringChange(editor, fixture.planDraft(editor));
  }

  @Test
  void skipsNoMeterDuringASplit() {
    ClusterMap map = cluster.getNewestMap("b");
    PartitionCreator creator = new PartitionCreator(cluster.createAdminClient("b"), map);
    int partitionId =
        cluster
            .waitForResult(creator.createPartitions(map.getSites().get(1), 1, 1))
            .partitionIds()
            .getFirst();
    TopologyEditor editor = fixture.createEditor("b");

    checkPagesDuringChange(
        editor,
        TopologyPlanner.planMove(
            cluster.waitForResult(editor.readTopology()),
            Map.of(ActorAddress.parse("transformer/T4"), partitionId)));
  }

  private void checkPagesDuringChange(TopologyEditor editor, TopologyPlan plan) {
    List<CompletableFuture<List<String>>> pages = new ArrayList<>();
    CompletableFuture<Boolean> result = editor.applyPlan(plan);
    for (int step = 0; step < 2_000 && !result.isDone(); step++) {
      pages.addAll(requestPages());
      fixture.world.runFor(10 * MS);
    }
    cluster.waitForResult(result);
    assertThat(pages.stream().map(cluster::waitForResult).filter(Objects::nonNull).distinct())
        .containsExactly(METER_IDS);

    fixture.world.runFor(200 * MS);
    assertThat(requestPages()).map(cluster::waitForResult).containsOnly(METER_IDS);
  }

  private List<CompletableFuture<List<String>>> requestPages() {
    int typeIndex = cluster.getNewestMap("a").getSettings().findTypeIndex("meter");
    return cluster.listNodes().stream()
        .map(node -> {
          Directory directory = node.getNode().getDirectory();
          CompletableFuture<List<String>> page = new CompletableFuture<>();
          directory.listIds(typeIndex, "", 100, page::complete);
          return page;
        })
        .toList();
  }
}
