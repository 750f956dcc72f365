package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.admin.recovery.RecoveryPlan;
import io.tieline.admin.recovery.RecoveryPlanner;
import io.tieline.api.ActorAddress;
import io.tieline.engine.catalog.operation.PartitionCreator;
import io.tieline.engine.partition.change.ChangeStatus.Phase;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.planning.TopologyPlan;
import io.tieline.engine.topology.planning.TopologyPlanner;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Site b loses its quorum, or is cut off from the coordinator in site a, in each phase of a
 * committed change.
 */
@Tag("slow")
final class InterruptedChangeTest {
  private final TopologyFixture fixture = new TopologyFixture(1, Map.of(), true);
  private final SimulatedCluster cluster = fixture.cluster;

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"LOCKED", "COMMITTED", "FINISHED"})
  void aSubstationThatChangesItsSiteLeavesLocalViewsLive(Phase phase) {
    // S1 keeps only T4, so it moves to site b, where R0@b links it in place of T4.
    fixture.draft.substations[2] = 0;
    TopologyEditor editor = fixture.createEditor("c");

    checkCut(editor, fixture.planDraft(editor), locateView("transformer/T4"), phase);
  }

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"LOCKED", "COMMITTED", "RELEASED", "FINISHED"})
  void aSplitLeavesItsSiteSavingAndLive(Phase phase) {
    ClusterMap map = cluster.getNewestMap("b");
    int partitionId =
        cluster
            .waitForResult(
                new PartitionCreator(cluster.createAdminClient("b"), map)
                    .createPartitions(map.getSites().get(1), 1, 1))
            .partitionIds()
            .getFirst();
    TopologyEditor editor = fixture.createEditor("c");
    TopologyPlan plan =
        TopologyPlanner.planMove(
            cluster.waitForResult(editor.readTopology()),
            Map.of(
                ActorAddress.parse("transformer/T4"), partitionId,
                ActorAddress.parse("region_local/R1@b"), partitionId));

    checkCut(editor, plan, locateView("transformer/T4"), phase);
  }

  @ParameterizedTest
  @EnumSource(names = {"PREPARED", "FROZEN", "DELEGATED", "SEALED", "ACTIVATED"})
  void readersFollowAnActorWhoseFormerPartitionIsForciblyRecovered(Phase phase) {
    fixture.draft.sites[4] = "a";
    int partitionId = locateView("transformer/T4");
    TopologyEditor editor = fixture.createEditor("c");
    TopologyPlan plan = fixture.planDraft(editor);
    CompletableFuture<Boolean> result = editor.applyPlan(plan);
    fixture.waitForPhase(plan, partitionId, phase);
    List<SimulatedNode> nodes = cluster.listNodes("b");
    nodes.get(0).kill();
    nodes.get(1).kill();
    nodes.get(1).start();
    fixture.world.runFor(3_000 * MS);

    SiteMap site = cluster.getNewestMap("b").getSites().get(1);
    RecoveryPlanner planner = new RecoveryPlanner(cluster.createAdminClient("b"));
    List<RecoveryPlan> recoveries =
        cluster.waitForResult(planner.createPlans(site.nodes(), site.listGroups(), 0));
    assertThat(recoveries).hasSameSizeAs(site.listGroups());
    for (RecoveryPlan recovery : recoveries) {
      cluster.waitForResult(planner.forceRecovery(Objects.requireNonNull(recovery.source())));
    }
    nodes.get(0).start();
    cluster.waitForResult(result);
    fixture.checkConvergence();
  }

  private void checkCut(TopologyEditor editor, TopologyPlan plan, int partitionId, Phase phase) {
    CompletableFuture<Boolean> result = editor.applyPlan(plan);
    fixture.waitForPhase(plan, partitionId, phase);
    // Only the coordinator has RELEASED. The last replies of site b may then be in flight already.
    boolean siteFinished =
        cluster.getNewestMap("b").getSites().get(1).partitions().stream()
            .map(partition -> fixture.findStatus(partition.id()))
            .noneMatch(status -> status == null || status.isInProgress());
    cluster.getNetwork().isolate("b");
    fixture.world.runFor(1_500 * MS);

    fixture.checkSaving(0, 6, 9, 12, 15);
    fixture.runWhileLive(3_000, "a", "region_local/R0@a", "region_local/R1@a");
    fixture.runWhileLive(3_000, "b", "region_local/R0@b", "region_local/R1@b");
    assertThat(!result.isDone() || (phase == Phase.RELEASED && siteFinished))
        .as("the change waits for site b")
        .isTrue();
    cluster.getNetwork().heal();
    cluster.waitForResult(result);
    fixture.checkConvergence();
  }

  private int locateView(String view) {
    return cluster.locatePartition(ActorAddress.parse(view));
  }
}
