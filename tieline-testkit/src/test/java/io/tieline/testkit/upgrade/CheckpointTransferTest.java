package io.tieline.testkit.upgrade;

import static io.tieline.testkit.upgrade.BlockingClient.SECOND_NS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.api.ActorAddress;
import io.tieline.api.Graph;
import io.tieline.api.ViewDefinition;
import io.tieline.engine.standby.operation.Backup;
import io.tieline.engine.standby.operation.BackupWriter;
import io.tieline.engine.standby.operation.ClusterRestorer;
import io.tieline.engine.standby.operation.SiteTakeover;
import io.tieline.protocol.admin.StandbyReport;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.raft.ReplicationLimits;
import io.tieline.testkit.runtime.PathConditions;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.MemoryStorage;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.upgrade.SensorApplication.Defect;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Standby copies and backups that are large, or that a node's application version cannot load. */
final class CheckpointTransferTest {
  private static final SensorApplication ORIGINAL = new SensorApplication(1, false, Defect.NONE);
  private static final SensorApplication EXTENDED = new SensorApplication(1, true, Defect.NONE);
  private static final String SCHEMA_ERROR = "the fields of sensor must start with [amount, level]";

  private final SimulatedCluster cluster = createEmptyCluster();

  @Test
  void restoreOnAnEarlierVersionNamesTheCauseAndLosesNothing() {
    initializeWithAmount();
    Backup backup =
        cluster.waitForResult(
            new BackupWriter(
                    cluster.createAdminClient("a"),
                    cluster.getNewestMap("a"),
                    new MemoryStorage(new HashMap<>()))
                .writeBackup());
    SimulatedCluster restored = createEmptyCluster();
    ClusterRestorer restorer =
        new ClusterRestorer(
            restored.createAdminClient("a", 10 * SECOND_NS), backup, listNodeInfos(restored));
    assertThatThrownBy(() -> restored.waitForResult(restorer.restoreCluster()))
        .hasMessageContaining(SCHEMA_ERROR);

    upgradeNodes(restored.listNodes());
    restored.setInitialMap(restored.waitForResult(restorer.restoreCluster()));
    checkAmount(restored);
  }

  @Test
  void takeoverOnAnEarlierVersionNamesTheCauseAndLosesNothing() {
    initializeWithAmount();
    cluster.getWorld().runFor(15 * SECOND_NS);
    cluster.listNodes("b").forEach(SimulatedNode::losePower);
    cluster.listNodes("b").forEach(SimulatedNode::markRemoved);
    SiteTakeover takeover =
        new SiteTakeover(
            cluster.createAdminClient("a", 10 * SECOND_NS), cluster.getNewestMap("a"), "b", null);
    assertThatThrownBy(() -> cluster.waitForResult(takeover.takeOverSite()))
        .hasMessageContaining(SCHEMA_ERROR);

    upgradeNodes(cluster.listNodes("a"));
    cluster.getWorld().runFor(4 * SECOND_NS);
    cluster.waitForResult(takeover.takeOverSite());
    checkAmount(cluster);
  }

  @Test
  @Tag("slow")
  void standbyOfOneLargePartitionLagsUnder15Seconds() {
    List<String> sensorIds =
        new Random(1)
            .longs(200_000)
            .mapToObj(value -> HexFormat.of().toHexDigits(value).repeat(8))
            .toList();
    cluster.initialize(
        new Graph(
            List.of(
                new ViewDefinition(
                    new ActorAddress("group", "a"),
                    "a",
                    List.of(),
                    List.of(),
                    "sensor",
                    sensorIds,
                    List.of(),
                    Map.of()))),
        Map.of(),
        definition -> definition);
    cluster
        .getNetwork()
        .setBaseConditions(PathConditions.LOCAL, PathConditions.withDelay(40_000_000));
    cluster.getWorld().runFor(20 * SECOND_NS);
    for (int second = 0; second < 20; second++) {
      cluster.getWorld().runFor(SECOND_NS);
      StandbyReport report =
          StandbyReport.findNewest(
                  cluster.waitForResult(
                      StandbyReport.collectReports(
                          cluster.createAdminClient("b"),
                          listNodeInfos(cluster),
                          cluster.getNewestMap("b").getSites().getFirst())))
              .orElseThrow();
      assertThat(requireNonNull(report.copy()).countBytes()).isGreaterThan(24_000_000);
      assertThat(report.lagMs()).isLessThan(15_000);
    }
  }

  private void initializeWithAmount() {
    cluster.initialize(ORIGINAL.createGraph(), Map.of(), definition -> definition);
    BlockingClient client = new BlockingClient(cluster, "b");
    assertThat(client.writeEvent("b", 0, 1, client.getWallClockMs(), 5).isAcknowledged()).isTrue();
    upgradeNodes(cluster.listNodes("b"));
    cluster.getWorld().runFor(4 * SECOND_NS);
  }

  private static void checkAmount(SimulatedCluster target) {
    target.getWorld().runFor(4 * SECOND_NS);
    assertThat(new BlockingClient(target, "a").readView("sensor/b").getField("amount"))
        .isEqualTo(5);
  }

  private static void upgradeNodes(List<SimulatedNode> nodes) {
    nodes.forEach(SimulatedNode::kill);
    nodes.forEach(node -> node.setApplication(EXTENDED));
    nodes.forEach(SimulatedNode::start);
  }

  private static List<NodeInfo> listNodeInfos(SimulatedCluster target) {
    return target.listNodes().stream().map(SimulatedNode::getInfo).toList();
  }

  private static SimulatedCluster createEmptyCluster() {
    SimulatedCluster empty =
        new SimulatedCluster(new SimulatedWorld(1), ORIGINAL, 1 << 20, ReplicationLimits.DEFAULT);
    List.of("a", "b").forEach(site -> empty.addNodes(site, 1));
    return empty;
  }
}
