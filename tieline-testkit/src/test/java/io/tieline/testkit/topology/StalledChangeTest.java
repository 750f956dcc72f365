package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.api.ActorAddress;
import io.tieline.api.Graph;
import io.tieline.engine.partition.change.ChangeSchedule;
import io.tieline.engine.partition.change.ChangeStatus.Phase;
import io.tieline.engine.partition.change.PartitionEdit;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.planning.ClusterTopology;
import io.tieline.engine.topology.planning.TopologyPlan;
import io.tieline.engine.topology.planning.TopologyPlanner;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.Transformer;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.ClusterStatus;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.PinnedView;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.testkit.runtime.PathConditions;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * A change that cannot finish is refused, discarded or reported, and blocks no later one for good.
 */
final class StalledChangeTest {
  private final TopologyFixture fixture = new TopologyFixture(1, Map.of(), true);
  private final SimulatedCluster cluster = fixture.cluster;

  @Test
  void aTopologyWithTooManyPinnedViewsIsRefused() {
    List<Transformer> transformers =
        new ArrayList<>(GridGraph.extractTopology(fixture.buildDraft()).transformers());
    for (int index = 0; index < 2_000; index++) {
      String id = "x".repeat(100) + index;
      transformers.add(new Transformer(id, id, id, "a", 0, List.of(id)));
    }
    Graph target = GridGraph.build(new Topology(transformers), GridDraft.SITES, Map.of());
    ClusterTopology current = cluster.waitForResult(fixture.createEditor("a").readTopology());

    assertThatThrownBy(() -> TopologyPlanner.planChange(current, target))
        .hasMessageContaining("too many pinned views");
  }

  @Test
  void aCommittedChangeWhosePinnedViewsExceedACatalogCommandFinishes() {
    fixture.draft.transformers[0] = 1;
    TopologyEditor editor = fixture.createEditor("a");
    TopologyPlan plan = fixture.planDraft(editor);
    plan.edits()
        .computeIfPresent(
            plan.edits().keySet().iterator().next(),
            (id, edit) -> {
              ChangeSchedule schedule = edit.schedule();
              return new PartitionEdit(
                  id,
                  edit.views(),
                  edit.siteLinks(),
                  edit.linkChanges(),
                  edit.departures(),
                  edit.arrivals(),
                  edit.unprovenViews(),
                  edit.minimumVersion(),
                  new ChangeSchedule(
                      schedule.partitionIds(),
                      schedule.transfers(),
                      addPinnedViews(schedule.pinnedViews(), 20_000),
                      schedule.summary()),
                  edit.inPlace(),
                  edit.keepsLinks(),
                  edit.baseVersions(),
                  edit.versions(),
                  null);
            });

    cluster.waitForResult(editor.applyPlan(plan));

    fixture.checkConvergence();
  }

  @Test
  @Tag("slow")
  void aMapThatExceedsAFrameIsReducedUntilCommandsCanFetchIt() {
    AdminClient admin = cluster.createAdminClient("a");
    for (SiteMap known : cluster.getNewestMap("a").getSites()) {
      cluster.waitForResult(
          admin.updateSite(
              known,
              site ->
                  site.withPartitions(
                      site.partitions(), addPinnedViews(known.pinnedViews(), 12_000))));
    }

    fixture.world.runFor(3_000 * MS);

    ClusterMap map =
        cluster.waitForResult(admin.getMap(cluster.getNode("a-1").getInfo().endpoint()));
    assertThat(map.findPinnedView(ActorAddress.parse("region/R0"))).isNotNull();
    fixture.applyDraft();
    fixture.checkConvergence();
  }

  @Test
  void thePreparedEditOfAKilledCommandIsDiscarded() {
    fixture.draft.transformers[12] = 5;
    AdminClient admin = cluster.createAdminClient("b");
    TopologyEditor editor = fixture.createEditor(admin);
    TopologyPlan plan = fixture.planDraft(editor);
    var unused = editor.applyPlan(plan);
    fixture.waitForPhase(
        plan, cluster.locatePartition(ActorAddress.parse("transformer/T4")), Phase.PREPARED);
    ((SimulatedLoop) admin.getLoop()).pause();

    fixture.world.runFor(15_000 * MS);

    cluster.getNetwork().isolate("b");
    assertThat(fixture.applyDraftFrom("b").isEmpty()).isFalse();
    fixture.healAndWaitForRepair();
    fixture.checkConvergence();
  }

  @Test
  void thePreparedEditOfAWaitingCommandIsKept() {
    fixture.draft.transformers[12] = 5;
    AdminClient admin = cluster.createAdminClient("b");
    TopologyEditor editor = fixture.createEditor(admin);
    TopologyPlan plan = fixture.planDraft(editor);
    var pathsToSiteC =
        SimulatedNetwork.selectPaths(
            List.of(((SimulatedLoop) admin.getLoop()).getHost()), List.of("c-1", "c-2", "c-3"));
    // Site c must prepare last: it rightly discards a prepared edit that gets no heartbeats.
    cluster.getNetwork().addRule(pathsToSiteC, _ -> PathConditions.withDelay(800 * MS));
    CompletableFuture<Boolean> result = editor.applyPlan(plan);
    int firstIdOfSiteC = plan.base().map().getSites().get(2).partitions().getFirst().id();
    fixture.waitForPhase(plan, firstIdOfSiteC, Phase.LOCKED);
    cluster.getNetwork().block(pathsToSiteC);
    fixture.waitForPhase(
        plan, cluster.locatePartition(ActorAddress.parse("transformer/T4")), Phase.PREPARED);

    fixture.world.runFor(15_000 * MS);
    assertThat(result).isNotDone();
    cluster.getNetwork().heal();

    assertThat(cluster.waitForResult(result)).isTrue();
    fixture.checkConvergence();
  }

  @Test
  void aCommittedChangeThatMakesNoProgressIsInTheStatus() {
    fixture.draft.transformers[0] = 4;
    TopologyEditor editor = fixture.createEditor("a");
    TopologyPlan plan = fixture.planDraft(editor);
    fixture.isolateNodes("b");
    cluster.waitForResult(editor.commitPlan(plan));

    fixture.world.runFor(11_000 * MS);

    ClusterStatus status =
        cluster.waitForResult(
            ClusterStatus.collect(cluster.createAdminClient("a"), cluster.getNewestMap("a")));
    assertThat(status.sites().getFirst().groups())
        .flatMap(ClusterStatus.Group::problems)
        .anyMatch(problem -> problem.contains("has been in the phase COMMITTED"));
  }

  private static List<PinnedView> addPinnedViews(List<PinnedView> views, int count) {
    int partitionId = views.getFirst().partitionId();
    return Stream.concat(
            views.stream(),
            IntStream.range(0, count)
                .mapToObj(index ->
                    new PinnedView(
                        new ActorAddress("substation", partitionId + "x".repeat(110) + index),
                        partitionId,
                        Map.of())))
        .toList();
  }
}
