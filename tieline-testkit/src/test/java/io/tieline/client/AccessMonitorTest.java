package io.tieline.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.Transformer;
import io.tieline.protocol.cluster.RemoteDirectory;
import io.tieline.runtime.Peer;
import io.tieline.runtime.Role;
import io.tieline.runtime.control.ControlClient;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The simulator has no tokens, so a refusal is a blocked path and a call of the monitor. */
final class AccessMonitorTest {
  private static final long SECOND_NS = 1_000_000_000L;

  private final SimulatedCluster cluster =
      SimulatedCluster.start(
          1,
          GridGraph.build(
              new Topology(
                  List.of(
                      new Transformer("T1", "S1", "R1", "a", 0, List.of("A1")),
                      new Transformer("T2", "S2", "R1", "b", 0, List.of("B1"))))));
  private final SimulatedLoop loop =
      cluster.getWorld().startProcess("gateway", new Peer("", "a", Role.INGEST));
  private final ControlClient control = new ControlClient(loop);
  private final RemoteDirectory directory =
      new RemoteDirectory(
          loop, control, List.of(cluster.listNodes("a").getFirst().getInfo().endpoint()));
  private final AccessMonitor monitor = new AccessMonitor(loop, control, directory);
  private int changeCount;

  @BeforeEach
  void waitForMap() {
    cluster.waitUntil("a map", 5 * SECOND_NS, () -> directory.getMap() != null);
    cluster.getWorld().runFor(SECOND_NS / 2);
    monitor.addListener(() -> changeCount++);
  }

  @Test
  void aSilentSiteHasNotRefused() {
    cluster.listNodes("a").forEach(this::blockNode);
    cluster.listNodes("b").forEach(this::refuseToken);
    cluster.getWorld().runFor(20 * SECOND_NS);
    assertThat(changeCount).isZero();
  }

  @Test
  void aPauseOfTheClientAfterOneRefusalDeniesNothing() {
    refuseToken(cluster.listNodes("b").getFirst());
    loop.pause();
    cluster.getWorld().runFor(5 * SECOND_NS);
    loop.resume();
    cluster.getWorld().runFor(10 * SECOND_NS);
    assertThat(changeCount).isZero();
  }

  @Test
  void oneAcceptingNodePreventsTheDenial() {
    cluster.listNodes("a").forEach(this::refuseToken);
    cluster.listNodes("b").subList(0, 2).forEach(this::refuseToken);
    cluster.getWorld().runFor(20 * SECOND_NS);
    assertThat(changeCount).isZero();
  }

  @Test
  void aRevokedTokenIsDeniedDespiteADeadNodeUntilItIsAcceptedAgain() {
    cluster.listNodes("a").forEach(this::refuseToken);
    cluster.listNodes("b").subList(0, 2).forEach(this::refuseToken);
    blockNode(cluster.listNodes("b").getLast());
    cluster.getWorld().runFor(6 * SECOND_NS);
    assertThat(monitor.getError()).contains("unknown or revoked");

    cluster.getNetwork().heal();
    cluster.waitUntil("access", 10 * SECOND_NS, () -> monitor.getError() == null);
  }

  private void refuseToken(SimulatedNode node) {
    blockNode(node);
    monitor.recordRefusal(node.getName(), "the token is unknown or revoked");
  }

  private void blockNode(SimulatedNode node) {
    cluster.getNetwork().block((from, to) -> from == node.getLoop() && to == loop);
  }
}
