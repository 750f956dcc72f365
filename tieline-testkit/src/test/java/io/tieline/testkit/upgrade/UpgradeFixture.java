package io.tieline.testkit.upgrade;

import static io.tieline.testkit.upgrade.BlockingClient.SECOND_NS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.partition.VoterVersions;
import io.tieline.protocol.admin.ClusterStatus;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.link.ViewSnapshot;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.raft.ReplicationLimits;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.upgrade.SensorApplication.Defect;
import java.util.List;
import java.util.Map;

/** A simulated cluster of two sites that runs {@link SensorApplication}. */
abstract class UpgradeFixture {
  static final SensorApplication ORIGINAL = new SensorApplication(1, false, Defect.NONE);
  static final SensorApplication DOUBLING = new SensorApplication(2, false, Defect.NONE);
  static final SensorApplication EXTENDED = new SensorApplication(1, true, Defect.NONE);

  final SimulatedWorld world = new SimulatedWorld(1);
  final SimulatedCluster cluster =
      new SimulatedCluster(
          world,
          ORIGINAL,
          16 << 10,
          new ReplicationLimits(2 << 10, 1 << 10, 256 << 10, 32 << 10, 128 << 10));
  final BlockingClient client;
  long sequence;

  UpgradeFixture() {
    if (Boolean.getBoolean("tieline.log")) {
      world.setLogSink(System.out::println);
    }
    cluster.addNodes("a", 3);
    cluster.addNodes("b", 3);
    cluster.initialize(ORIGINAL.createGraph(), Map.of(), definition -> definition);
    client = new BlockingClient(cluster, "a");
  }

  void changeSettings(String site, Map<String, String> values) {
    ClusterMap map = cluster.getNewestMap(site);
    cluster.waitForResult(
        cluster
            .createAdminClient(site)
            .changeSettings(map, requireNonNull(map.findSite(site)), values));
  }

  void saveAmount(String sensor, long amount) {
    assertThat(
            client
                .writeEvent(sensor, 0, ++sequence, client.getWallClockMs(), amount)
                .isAcknowledged())
        .isTrue();
  }

  ViewSnapshot waitForAmount(String address, long amount) {
    return client.waitForView(
        address,
        view ->
            view.getField("amount") == amount
                && client.getFreshness(view).status() != ViewStatus.STALE);
  }

  void restartNodes(List<SimulatedNode> nodes, SensorApplication application) {
    nodes.forEach(SimulatedNode::kill);
    nodes.forEach(node -> node.setApplication(application));
    nodes.forEach(SimulatedNode::start);
    world.runFor(4 * SECOND_NS);
  }

  /** Checks that the partition of site b waits for an operator, and ends the wait. */
  void acceptReplay() {
    assertThat(getGroup(collectStatus()).owner()).isNull();
    assertThat(getGroup(collectStatus()).problems())
        .anyMatch(problem -> problem.contains("cluster accept-replay"));
    cluster.waitForResult(
        VoterVersions.acceptReplay(cluster.createAdminClient("a"), cluster.getNewestMap("b")));
  }

  void transferOwnership(SimulatedNode target) {
    SimulatedNode owner = requireNonNull(cluster.findOwner(getPartitionId()));
    requireNonNull(owner.getNode().getPartitionHost().findReplica(getPartitionId()))
        .transferLeadership(target.getName());
    world.runFor(SECOND_NS / 2);
  }

  /** Returns the only partition of site {@code b}. */
  int getPartitionId() {
    return cluster.getNewestMap("b").getSites().getLast().partitions().getFirst().id();
  }

  static ClusterStatus.Group getGroup(ClusterStatus status) {
    return status.sites().getLast().groups().getLast();
  }

  ClusterStatus collectStatus() {
    return cluster.waitForResult(
        ClusterStatus.collect(cluster.createAdminClient("a"), cluster.getNewestMap("b")));
  }
}
