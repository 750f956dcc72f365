package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.engine.relay.LinkService;
import io.tieline.protocol.cluster.Directory;
import io.tieline.protocol.link.ViewSource;
import io.tieline.protocol.link.ViewSubscription;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNetwork;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** "Not found" needs a current denial from every site. */
final class AbsenceTest {
  private static final ActorAddress ADDED_METER = ActorAddress.parse("meter/M30");

  private final SiteLossFixture fixture = new SiteLossFixture(1);
  private final TopologyFixture topology = fixture.topology;
  private final SimulatedCluster cluster = fixture.cluster;

  @Test
  void aNewReadDoesNotInheritTheDenialOfAnEarlierSubscription() {
    LinkService links = cluster.getNode("b-1").getNode().getLinkService();
    ViewSubscription subscription = links.subscribe(ADDED_METER, updated -> {});
    cluster.waitUntil(
        "M30 is not found",
        5_000 * MS,
        () -> subscription.getState() == ViewSubscription.State.NOT_FOUND);
    assertThat(readMeter(links).notFound()).isTrue();
    cluster.getNetwork().isolate("b");

    topology.draft.transformers[30] = 0;
    topology.applyDraftFrom("a");

    assertThat(readMeter(links).notFound()).isFalse();
  }

  @Test
  void formerNodesDoNotDenyAMeterThatTheirSiteHasGainedSince() {
    SimulatedClient client = cluster.addClient("a");
    cluster.waitUntil(
        "the client has a map", 5_000 * MS, () -> client.getDirectory().getMap() != null);
    client.getLoop().pause();
    List<SimulatedNode> formerNodes = fixture.destroySite("a");
    cluster.waitForResult(fixture.startTakeover("a"));
    topology.draft.transformers[30] = 0;
    topology.applyDraftFrom("c");
    List<String> formerNames = formerNodes.stream().map(SimulatedNode::getName).toList();
    List<String> otherNames = cluster.listNodes().stream().map(SimulatedNode::getName).toList();
    cluster
        .getNetwork()
        .block(
            SimulatedNetwork.selectPaths(formerNames, otherNames)
                .or(SimulatedNetwork.selectPaths(otherNames, formerNames)));
    formerNodes.forEach(SimulatedNode::start);
    cluster.confirmSite(formerNodes.getFirst());
    fixture.world.runFor(5_000 * MS);
    int typeIndex = fixture.getMap().getSettings().findTypeIndex(ADDED_METER.type());

    client.getLoop().resume();
    CompletableFuture<Long> location = new CompletableFuture<>();
    CompletableFuture<List<String>> page = new CompletableFuture<>();
    client
        .getDirectory()
        .locate(typeIndex, List.of(ADDED_METER.id()), (index, result) -> location.complete(result));
    client.getDirectory().listIds(typeIndex, "", 100, page::complete);

    assertThat(cluster.waitForResult(location)).isNotEqualTo(Directory.UNKNOWN);
    assertThat(
            Optional.ofNullable(cluster.waitForResult(page))
                .filter(ids -> !ids.contains(ADDED_METER.id())))
        .isEmpty();
  }

  private ViewSource.ReadResult readMeter(LinkService links) {
    CompletableFuture<ViewSource.ReadResult> result = new CompletableFuture<>();
    links.read(ADDED_METER, 0, result::complete);
    return cluster.waitForResult(result);
  }
}
