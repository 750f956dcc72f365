package io.tieline.testkit.upgrade;

import static io.tieline.testkit.upgrade.BlockingClient.SECOND_NS;
import static io.tieline.testkit.upgrade.SensorApplication.FAILING_VALUE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.engine.partition.VoterVersions;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.upgrade.SensorApplication.Defect;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Application versions that throw for a logged event or setting. */
final class IncompatibleVersionTest extends UpgradeFixture {
  @Test
  void acceptReplayFailsIfAPartitionHasNotAnswered() {
    cluster.listNodes("b").forEach(SimulatedNode::losePower);

    assertThatThrownBy(() ->
            cluster.waitForResult(
                VoterVersions.acceptReplay(
                    cluster.createAdminClient("a"), cluster.getNewestMap("b"))))
        .hasMessageContaining("no majority of the partitions [" + getPartitionId() + "]");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1_000})
  void rollbackRevertsASettingWithoutADefault(int eventCount) {
    SensorApplication requiring = new SensorApplication(1, false, Defect.REQUIRED_SCALE);
    changeSettings("a", Map.of("scale", "3"));
    saveAmount("b", 5);
    waitForAmount("total/all", 15);
    restartNodes(cluster.listNodes(), requiring);
    restartNodes(cluster.listNodes(), DOUBLING);
    changeSettings("a", Map.of("scale", "20"));
    waitForAmount("total/all", 100);
    // The higher eventCount puts the setting into a snapshot.
    for (int count = 0; count < eventCount; count++) {
      saveAmount("b", 0);
    }

    restartNodes(cluster.listNodes(), requiring);
    assertThat(getGroup(collectStatus()).problems()).isEmpty();
    saveAmount("b", 1);
    waitForAmount("total/all", 18);
    changeSettings("a", Map.of("scale", "4"));
    waitForAmount("total/all", 24);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void versionThatThrowsForAnEventOfTheFormerVersionIsActivated(int canaryCount) {
    SensorApplication narrowed = new SensorApplication(2, false, Defect.APPLY_EVENT);
    List<SimulatedNode> nodes = cluster.listNodes("b");
    nodes.subList(0, canaryCount).forEach(node -> restartNodes(List.of(node), narrowed));
    saveAmount("b", FAILING_VALUE);
    restartNodes(nodes.subList(canaryCount, nodes.size()), narrowed);

    assertThat(getGroup(collectStatus()).problems()).isEmpty();
    saveAmount("b", 1);
    waitForAmount("total/all", FAILING_VALUE + 2);
    restartNodes(cluster.listNodes(), narrowed);
    saveAmount("b", 1);
    waitForAmount("total/all", FAILING_VALUE + 4);
  }

  @Test
  void exceptionOfACanaryStaysInTheStatusAfterItHasLed() {
    SimulatedNode canary = cluster.getNode("b-1");
    restartNodes(List.of(canary), new SensorApplication(2, false, Defect.APPLY_EVENT));
    saveAmount("b", FAILING_VALUE);
    transferOwnership(canary);
    saveAmount("b", 1);

    waitForAmount("total/all", FAILING_VALUE + 1);
    assertThat(getGroup(collectStatus()).problems())
        .singleElement()
        .asString()
        .contains("b-1", "defect in?APPLY_EVENT", "can still become active");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void replayByTheNewVersionIsLogged(boolean hasFormerCode) {
    restartNodes(cluster.listNodes(), new SensorApplication(1, false, Defect.APPLY_EVENT));
    CompletableFuture<EventResult> result =
        client.sendEvent("b", 0, ++sequence, client.getWallClockMs(), FAILING_VALUE);
    world.runFor(2 * SECOND_NS);
    if (!hasFormerCode) {
      cluster.listNodes("b").forEach(SimulatedNode::clearApplicationArchive);
    }
    List<String> lines = new ArrayList<>();
    world.setLogSink(lines::add);
    restartNodes(cluster.listNodes(), DOUBLING);
    if (!hasFormerCode) {
      acceptReplay();
    }

    assertThat(cluster.waitForResult(result).isAcknowledged()).isTrue();
    assertThat(lines)
        .filteredOn(
            line -> line.contains("archived application version 1-false-APPLY_EVENT failed"))
        .hasSize(hasFormerCode ? 3 : 0);
    assertThat(lines)
        .filteredOn(line -> line.contains("may get the effect of version " + DOUBLING.getVersion()))
        .singleElement()
        .asString()
        .contains("partition " + getPartitionId());
  }

  @Test
  void newVersionThatRequiresASettingWaitsForIt() {
    SensorApplication requiring = new SensorApplication(2, false, Defect.REQUIRED_SCALE);
    saveAmount("b", 5);
    restartNodes(cluster.listNodes(), requiring);
    changeSettings("a", Map.of("scale", "3"));
    world.runFor(10 * SECOND_NS);

    assertThat(getGroup(collectStatus()).problems()).isEmpty();
    waitForAmount("total/all", 15);
    restartNodes(cluster.listNodes(), requiring);
    saveAmount("b", 1);
    waitForAmount("total/all", 21);
  }
}
