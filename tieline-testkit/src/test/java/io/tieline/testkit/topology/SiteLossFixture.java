package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.engine.catalog.operation.MembershipEditor;
import io.tieline.engine.standby.operation.Backup;
import io.tieline.engine.standby.operation.BackupWriter;
import io.tieline.engine.standby.operation.SiteMove;
import io.tieline.engine.standby.operation.SiteTakeover;
import io.tieline.protocol.admin.ClusterStatus;
import io.tieline.protocol.admin.StandbyReport;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.raft.GroupStatus;
import io.tieline.raft.ReplicationHost;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.MemoryStorage;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Destroys, takes over and moves the sites of a {@link TopologyFixture}, as an operator in site c.
 */
final class SiteLossFixture {
  final TopologyFixture topology;
  final SimulatedCluster cluster;
  final SimulatedWorld world;

  SiteLossFixture(long seed) {
    this(seed, 0);
  }

  /** {@code constantSeed} is that of {@link SimulatedWorld#setConstantSeed}. */
  SiteLossFixture(long seed, long constantSeed) {
    world = new SimulatedWorld(seed);
    world.setConstantSeed(constantSeed);
    topology = new TopologyFixture(world, Map.of(), true, new GridDraft(), true);
    cluster = topology.cluster;

    world.runFor(2_000 * MS);
  }

  /** Returns whether one of {@code nodes} accepts the events of the first partition of site a. */
  static boolean acceptsEvents(List<SimulatedNode> nodes) {
    return nodes.stream()
        .anyMatch(node ->
            node.isRunning() && node.getNode().getPartitionHost().findIngestTarget(1) != null);
  }

  /** Makes {@code node} the only voter of each of its groups. */
  static void forceRecovery(SimulatedNode node) {
    ReplicationHost replication = node.getNode().getReplicationHost();
    for (GroupStatus status : replication.getStatuses()) {
      replication.forceRecovery(
          status,
          ControlCallback.of(
              reply -> {},
              message -> {
                throw new AssertionError(message);
              }));
    }
  }

  ClusterMap getMap() {
    return Objects.requireNonNull(
        cluster.listNodes("c").getFirst().getNode().getDirectory().getMap());
  }

  ClusterStatus getStatus() {
    return cluster.waitForResult(ClusterStatus.collect(cluster.createAdminClient("c"), getMap()));
  }

  List<SimulatedNode> destroySite(String site) {
    topology.checksCounts = false;
    topology.stopRepeatedReadings();
    List<SimulatedNode> nodes = cluster.listNodes(site);
    nodes.forEach(SimulatedNode::losePower);
    nodes.forEach(SimulatedNode::markRemoved);
    return nodes;
  }

  /** Destroys every replica of a partition of site a. */
  void discardReplicas(int partitionId) {
    cluster
        .listNodes("a")
        .forEach(node -> node.getNode().getReplicationHost().discardReplica(partitionId));
  }

  void waitUntilExportsAreReleased() {
    cluster.waitUntil(
        "no partition retains an export",
        30_000 * MS,
        () ->
            getMap().getSites().stream()
                .flatMap(site -> site.partitions().stream())
                .map(partition -> topology.findState(partition.id()))
                .allMatch(state ->
                    state != null && state.getChange().getRetainedExports().listKeys().isEmpty()));
  }

  /** Returns the report of {@code node} about site a. */
  StandbyReport getStandbyReport(SimulatedNode node) {
    return cluster
        .waitForResult(
            StandbyReport.collectReports(
                cluster.createAdminClient("b"),
                List.of(node.getInfo()),
                getMap().getSites().getFirst()))
        .getFirst();
  }

  /** Returns how many acknowledged readings of gateway a the view of {@code meter} lacks. */
  long countLostReadings(int meter) {
    return topology.getGateway("a").countAcknowledged(meter, world.getTimeNs())
        - topology.getSnapshot("b", "meter/M" + meter).getField("reading_count");
  }

  CompletableFuture<SiteTakeover.Result> startTakeover(String site) {
    return new SiteTakeover(cluster.createAdminClient("c"), getMap(), site, null).takeOverSite();
  }

  CompletableFuture<ClusterMap> startMove(String site, String destination) {
    return new SiteMove(cluster.createAdminClient("c"), getMap(), site, destination).moveSite();
  }

  MembershipEditor createMembershipEditor() {
    return new MembershipEditor(cluster.createAdminClient("c"), getMap(), message -> {});
  }

  Backup writeBackup(Map<String, byte[]> files) {
    return cluster.waitForResult(
        new BackupWriter(cluster.createAdminClient("c"), getMap(), new MemoryStorage(files))
            .writeBackup());
  }

  /** Waits until every view of the draft is fresh in every site. */
  void waitUntilFresh(long timeoutMs) {
    Map<ActorAddress, Long> masks = GridDraft.computeMasks(topology.buildDraft());
    List<String> problems = listProblems(masks);
    for (int elapsedMs = 0; elapsedMs < timeoutMs && !problems.isEmpty(); elapsedMs += 100) {
      world.runFor(100 * MS);
      problems = listProblems(masks);
    }
    assertThat(problems).isEmpty();
  }

  private List<String> listProblems(Map<ActorAddress, Long> masks) {
    List<String> problems = new ArrayList<>();
    masks.forEach((address, mask) -> {
      String view = address.toString();
      for (String site : GridDraft.SITES) {
        if (topology.getSubscription(site, view).getSnapshot() == null) {
          problems.add(view + " is missing in " + site);
        } else if (topology.getFreshness(site, view).status() != ViewStatus.FRESH
            || topology.getSnapshot(site, view).getField("power_w") != mask) {
          problems.add(view + " in " + site + ": " + topology.getFreshness(site, view));
        }
      }
    });
    return problems;
  }

  /**
   * Replays the lost interval, and checks that each reading counts once and no topology edit is
   * left.
   */
  void checkExactAfterReplay(long completeUnixMs) {
    GridDraft.SITES.forEach(site -> topology.getGateway(site).replayReadings(completeUnixMs));
    topology.checkConvergence();
    assertThat(topology.planDraft(topology.createEditor("c")).edits()).isEmpty();
  }
}
