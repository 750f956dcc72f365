package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.api.ActorAddress;
import io.tieline.engine.catalog.placement.PlacementLimits;
import io.tieline.engine.partition.change.ChangeCommands;
import io.tieline.engine.partition.change.ChangeStatus;
import io.tieline.engine.partition.change.ChangeStatus.Phase;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.client.PartitionClient;
import io.tieline.engine.topology.planning.ClusterTopology;
import io.tieline.engine.topology.planning.TopologyPlan;
import io.tieline.engine.topology.planning.TopologyPlanner;
import io.tieline.grid.GridApplication;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.GridShape;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.TopologyGenerator;
import io.tieline.grid.topology.Transformer;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.raft.ReplicationLimits;
import io.tieline.testkit.runtime.PathConditions;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes that edit different partitions of one site still exclude each other. */
final class ChangeLockTest {
  private static final Topology GRID =
      TopologyGenerator.generate(new GridShape(48, 24, 6, 1, 1, 1));
  private static final String SITE = "site-a";

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(world, new GridApplication(), 1 << 20, ReplicationLimits.DEFAULT);
  private final PartitionClient partitions;
  private final List<Integer> partitionIds;

  ChangeLockTest() {
    cluster.addNodes(SITE, 3);
    cluster.initialize(
        GridGraph.build(GRID),
        Map.of(),
        definition -> definition.withLimits(new PlacementLimits(2, 12, 2_000)));
    partitions = new PartitionClient(cluster.createAdminClient(SITE), cluster::getMergedMap);
    partitionIds = List.copyOf(readTopology().partitions().keySet());
  }

  /** With {@code hidesLock}, a third command takes the first partition and stops. */
  @ParameterizedTest
  @CsvSource({
    "0, LOCKED, false",
    "0, LOCKED, true",
    "1, LOCKED, false",
    "1, LOCKED, true",
    "1, PREPARED, true"
  })
  void aPausedChangeCannotCommitAfterALaterOne(int partitionIndex, Phase phase, boolean hidesLock) {
    AdminClient pausedAdmin = cluster.createAdminClient(SITE);
    SimulatedLoop pausedLoop = (SimulatedLoop) pausedAdmin.getLoop();
    cluster
        .getNetwork()
        .addRule((_, to) -> to == pausedLoop, _ -> PathConditions.withDelay(20 * MS));
    TopologyPlan pausedPlan = planRating(partitionIds.get(1));
    CompletableFuture<ChangeStatus> commit = createEditor(pausedAdmin).commitPlan(pausedPlan);
    waitForStatus(partitionIds.get(partitionIndex), pausedPlan.version(), phase);
    pausedLoop.pause();
    if (hidesLock) {
      lockFirstPartition();
    }

    TopologyPlan laterPlan = planRating(partitionIds.get(2));
    cluster.waitForResult(createEditor(cluster.createAdminClient(SITE)).applyPlan(laterPlan));
    pausedLoop.resume();

    assertThat(laterPlan.edits()).containsOnlyKeys(partitionIds.get(2));
    assertThat(pausedPlan.edits()).containsOnlyKeys(partitionIds.get(1));
    assertThatThrownBy(() -> cluster.waitForResult(commit))
        .hasMessageContaining(ChangeCommands.CONFLICT_MESSAGE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aChangeThatHasConfirmedItsFirstLockCannotCommitAfterALaterOne(boolean hidesLock) {
    int editedId = partitionIds.get(1);
    AdminClient slowAdmin = cluster.createAdminClient(SITE);
    // The owner refuses the unknown method, so the command keeps repeating the stage of its edit.
    world.setFrameFilter((from, _, _, frame) ->
        from == slowAdmin.getLoop()
            ? new String(frame, ISO_8859_1).replace("submit-all", "submit-xxx").getBytes(ISO_8859_1)
            : frame);
    TopologyPlan slowPlan = planRating(editedId);
    CompletableFuture<ChangeStatus> commit = createEditor(slowAdmin).commitPlan(slowPlan);
    waitForStatus(editedId, slowPlan.version(), Phase.LOCKED);
    world.runFor(100 * MS);
    if (hidesLock) {
      lockFirstPartition();
    }

    cluster.waitForResult(
        createEditor(cluster.createAdminClient(SITE)).applyPlan(planRating(partitionIds.get(2))));
    world.setFrameFilter((_, _, _, frame) -> frame);

    assertThatThrownBy(() -> cluster.waitForResult(commit))
        .hasMessageContaining(ChangeCommands.CONFLICT_MESSAGE);
  }

  @Test
  void aChangeKeepsItsPlanWhileAPartitionOfAReachableSiteIsSlow() {
    TopologyPlan plan = planRating(partitionIds.get(1));
    cluster.listNodes().forEach(node -> node.getDisk().setSyncLatency(7_000 * MS, 7_000 * MS));
    CompletableFuture<ChangeStatus> commit =
        createEditor(cluster.createAdminClient(SITE)).commitPlanOnce(plan);
    world.runFor(1_000 * MS);
    cluster.listNodes().forEach(node -> node.getDisk().setSyncLatency(MS, MS));

    assertThat(cluster.waitForResult(commit).version()).isEqualTo(plan.version());
  }

  private void waitForStatus(int partitionId, long version, Phase phase) {
    cluster.waitUntil(
        "the phase " + phase,
        5_000 * MS,
        () -> {
          ChangeStatus status =
              Objects.requireNonNull(
                      Objects.requireNonNull(cluster.findOwner(partitionId))
                          .getNode()
                          .getPartitionHost()
                          .findOwnedState(partitionId))
                  .getChange()
                  .getStatus();
          return status.version() == version && status.phase() == phase;
        });
  }

  private void lockFirstPartition() {
    int firstId = partitionIds.getFirst();
    ChangeStatus present = cluster.waitForResult(partitions.readStatus(firstId));
    ChangeStatus lock =
        new ChangeStatus(
            present.version() + 2, 1, firstId, present.requiredVersions(), Phase.LOCKED);
    cluster.waitForResult(
        partitions.submitCommand(firstId, ChangeCommands.encodeLock(lock, present)));
  }

  /** Plans another rating for the transformers of one partition. */
  private TopologyPlan planRating(int partitionId) {
    ClusterTopology current = readTopology();
    Map<ActorAddress, Integer> locations = current.locateViews();
    List<Transformer> transformers =
        GRID.transformers().stream()
            .map(old ->
                Objects.equals(
                        locations.get(new ActorAddress("transformer", old.id())), partitionId)
                    ? new Transformer(
                        old.id(),
                        old.substationId(),
                        old.regionId(),
                        old.site(),
                        old.ratingVa() + 1_000,
                        old.meterIds())
                    : old)
            .toList();
    return TopologyPlanner.planChange(current, GridGraph.build(new Topology(transformers)));
  }

  private ClusterTopology readTopology() {
    return cluster.waitForResult(createEditor(cluster.createAdminClient(SITE)).readTopology());
  }

  private TopologyEditor createEditor(AdminClient admin) {
    return new TopologyEditor(admin, cluster.getMergedMap());
  }
}
