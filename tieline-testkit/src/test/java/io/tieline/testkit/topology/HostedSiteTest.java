package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.link.ViewSource;
import io.tieline.server.site.SiteLinkProbe;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Site a runs on the nodes of site b. */
final class HostedSiteTest {
  private final SiteLossFixture fixture = new SiteLossFixture(1);
  private final SimulatedCluster cluster = fixture.cluster;

  @Test
  void idleNodesGiveANewReaderTheLastVersionsDuringACut() {
    cluster.waitForResult(fixture.startMove("a", "b"));
    fixture.world.runFor(5_000 * MS);
    // The restart discards the copies of the fixture's readers.
    for (SimulatedNode node : cluster.listNodes("a")) {
      node.kill();
      node.start();
    }
    fixture.world.runFor(3_000 * MS);
    cluster.getNetwork().isolate("a");
    fixture.world.runFor(3_000 * MS);
    for (SimulatedNode node : cluster.listNodes("a")) {
      for (String view :
          List.of("region/R0", "substation/S0", "transformer/T0", "transformer/T7")) {
        CompletableFuture<ViewSource.ReadResult> result = new CompletableFuture<>();
        node.getNode().getLinkService().read(ActorAddress.parse(view), 0, result::complete);
        assertThat(cluster.waitForResult(result).snapshot()).as("%s at %s", view, node).isNotNull();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDrainedNodeStaysDrainedAcrossAMoveAndItsReturn(boolean drainsWhileHosted) {
    NodeInfo node = cluster.addNodes("a", 1).getFirst().getInfo();
    cluster.waitForResult(fixture.createMembershipEditor().addNode(node));
    if (drainsWhileHosted) {
      cluster.waitForResult(fixture.startMove("a", "b"));
    }
    fixture.world.runFor(1_000 * MS);
    cluster.waitForResult(fixture.createMembershipEditor().drainNode(node.name()));
    cluster.waitForResult(fixture.startMove("a", "b"));
    fixture.world.runFor(2_000 * MS);
    SiteMap site = cluster.waitForResult(fixture.startMove("a", "a")).getSites().getFirst();
    assertThat(site.drainingNodes()).containsExactly(node.name());
    assertThat(site.listGroups()).noneMatch(group -> group.replicas().contains(node.name()));
  }

  @Test
  void everySiteHasARoundTripToEveryOther() {
    ClusterMap map = cluster.waitForResult(fixture.startMove("a", "b"));
    List<SiteLinkProbe> probes = new ArrayList<>();
    for (SimulatedNode node : cluster.listNodes()) {
      probes.add(
          new SiteLinkProbe(
              node.getLoop(),
              node.getSite(),
              node.getNode().getDirectory(),
              node.getNode().getControlClient()));
      probes.getLast().registerControlMethod(node.getNode().getControlServer());
    }
    assertThat(cluster.waitForResult(probes.getLast().collectLinks(map)).getFirst().links())
        .extracting(SiteLinkProbe.Link::site)
        .containsExactlyInAnyOrder("b", "c");
  }
}
