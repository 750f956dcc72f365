package io.tieline.testkit.link;

import static io.tieline.testkit.link.LinkTestCluster.MS;
import static io.tieline.testkit.link.LinkTestCluster.SECOND;
import static io.tieline.testkit.link.LinkTestCluster.getPartitionId;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tieline.api.ActorAddress;
import io.tieline.protocol.link.StaleReason;
import io.tieline.protocol.link.ViewSnapshot;
import io.tieline.protocol.link.ViewSource.ReadResult;
import io.tieline.protocol.link.ViewSubscription;
import io.tieline.testkit.runtime.PathConditions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LinkFaultTest {
  private final LinkTestCluster cluster = new LinkTestCluster(1, 2, 3);
  private final ModelActor region = cluster.getRegion("a0");

  private CheckedReader subscribeFromOtherSite(ModelActor actor) {
    CheckedReader reader = cluster.subscribe(cluster.startClient("b", true), actor);
    cluster.waitUntilCurrent(SECOND);
    return reader;
  }

  private void assertStaysFresh(CheckedReader reader, long durationNs) {
    for (long elapsedNs = 0; elapsedNs < durationNs; elapsedNs += 20 * MS) {
      cluster.addEvent(reader.actor);
      cluster.runFor(20 * MS);
      assertThat(reader.isFresh()).as("fresh after %d ms", elapsedNs / MS).isTrue();
    }
  }

  @Test
  void idleViewStaysFresh() {
    CheckedReader reader = subscribeFromOtherSite(region);
    for (int step = 0; step < 500; step++) {
      cluster.runFor(20 * MS);
      assertThat(reader.getFreshness().ageMs()).isBetween(80L, 300L);
    }
  }

  @Test
  void copyTurnsStaleWithoutAMessageWhenPacketsAreDropped() {
    cluster.addEvent(region);
    CheckedReader reader = subscribeFromOtherSite(region);
    cluster.blocked = (from, to) -> true;
    cluster.runFor(SECOND);
    assertThat(reader.isFresh()).isFalse();
    cluster.runFor(9 * SECOND);
    assertThat(reader.getSnapshot().getVersion()).isEqualTo(1);
    assertThat(reader.getFreshness().ageMs()).isBetween(10_000L, 10_300L);
    assertThat(reader.getFreshness().reason()).isEqualTo(StaleReason.OWNER_UNREACHABLE);
  }

  @Test
  void proofOfAnOlderRowDoesNotCoverTheFeedsOfTheHeldOne() {
    cluster.connectClientsToFirstNode();
    cluster.getOwnerTable(region.partitionId).feedLagNs = MS;
    CheckedReader reader = subscribeFromOtherSite(region);
    cluster.runFor(SECOND);
    cluster.blocked =
        (from, to) -> from.getHost().matches("[ab]0") && to.getHost().matches("[ab][12]");
    cluster.getOwnerTable(region.partitionId).feedLagNs = 30 * SECOND;
    cluster.addEvent(region);
    cluster.runFor(100 * MS);
    cluster.getNode("a0").loop.crash(true);
    cluster.getNode("b0").loop.crash(true);
    cluster.runFor(3 * SECOND);

    assertThat(reader.getSnapshot().getVersion()).isEqualTo(1);
    assertThat(reader.getFreshness().feedAgeMs()).isGreaterThan(30_000);
  }

  @Test
  void staleCopyNamesTheLaggingInputWhileTheOwnerIsReachable() {
    CheckedReader reader = subscribeFromOtherSite(region);
    cluster.getOwnerTable(region.partitionId).stalledGroups[0] = true;
    cluster.runFor(3 * SECOND);
    assertThat(reader.getFreshness().reason()).isEqualTo(StaleReason.INPUT_UNREACHABLE);
  }

  @Test
  void linksDeliverAgainAfterEachOfFiftyCuts() {
    List<ModelActor> actors = cluster.addActors("transformer", "a1", 20);
    cluster.subscribeAll("b0", actors);
    for (int cut = 0; cut < 50; cut++) {
      String cutSite = List.of("a", "b", "").get(cut % 3);
      cluster.blocked =
          (from, to) -> LinkTestCluster.isCrossSite(from, to) && from.getHost().startsWith(cutSite);
      actors.forEach(cluster::addEvent);
      cluster.runFor(cluster.world.getRandom().nextLong(cut % 10 == 0 ? 40 * SECOND : 3 * SECOND));
      cluster.blocked = (from, to) -> false;
      actors.forEach(cluster::addEvent);
      cluster.waitUntilCurrent(1_500 * MS);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"kill", "power loss", "pause", "transfer"})
  void ownerFailureIsNotVisibleAsStaleness(String fault) {
    CheckedReader reader = subscribeFromOtherSite(region);
    switch (fault) {
      case "kill" -> cluster.getNode("a0").loop.crash(true);
      case "power loss" -> cluster.getNode("a0").loop.crash(false);
      case "pause" -> cluster.getNode("a0").loop.pause();
      default -> {}
    }
    cluster.world.schedule(400 * MS, () -> cluster.moveOwnership(region.partitionId, "a2", true));
    assertStaysFresh(reader, 3 * SECOND);
    assertThat(cluster.getNode("b0").links.getPath(region.partitionId)).containsExactly("b0", "a2");
  }

  /** Without open connections to the replicas and early probes, the ages reach 650 and 620 ms. */
  @ParameterizedTest
  @CsvSource({"a0, 460", "b0, 540"})
  void failoverOfOwnerOrRelayNeedsNoDialToAnotherSite(String nodeName, long maxAgeMs) {
    LinkTestCluster large = new LinkTestCluster(1, 2, 8);
    ModelActor actor = large.getRegion("a0");
    // No relay of this partition has another reason to connect to a4, or a later one to a0.
    large.setReplicas(actor.partitionId, List.of("a0", "a4", "a5"));
    CheckedReader reader = large.subscribe("b6", actor);
    large.runFor(7 * SECOND);
    large.getNode(nodeName).loop.crash(false);
    if (nodeName.equals("a0")) {
      large.world.schedule(260 * MS, () -> large.moveOwnership(actor.partitionId, "a4", true));
    }
    for (int step = 0; step < 200; step++) {
      large.runFor(5 * MS);
      assertThat(reader.getFreshness().ageMs()).isLessThan(maxAgeMs);
    }
  }

  @Test
  void slowDialDoesNotDelayTheDetectionOfASilentRelay() {
    cluster.runFor(10 * SECOND);
    LinkTestCluster.Client client = cluster.startClient("b", true);
    cluster.listNodes().forEach(node -> node.loop.pause());
    CheckedReader reader = cluster.subscribe(client, region);
    cluster.runFor(900 * MS);
    cluster.listNodes().forEach(node -> node.loop.resume());
    cluster.runFor(3 * SECOND);
    cluster.getNode("b0").loop.pause();
    cluster.addEvent(region);
    assertThat(cluster.waitUntil(reader::isCurrent, 2 * SECOND)).isLessThan(600 * MS);
  }

  @Test
  void relayKeepsItsChannelWhileAnotherRelayReportsAnOutdatedPath() {
    cluster.getNode("b0").loop.crash(true);
    cluster.subscribe("b1", region);
    cluster.waitUntilCurrent(2 * SECOND);
    cluster.startNode("b0");
    cluster.waitUntil(
        () -> !cluster.getNode("b0").links.getPath(region.partitionId).isEmpty(), SECOND);

    // b0 hears later than b1 that a0 has stepped down.
    cluster.blocked = (from, to) -> from.getHost().equals("a0") && to.getHost().equals("b0");
    cluster.getNode("a0").setTable(region.partitionId, null);
    cluster.runFor(100 * MS);
    assertThat(cluster.getNode("b1").links.getPath(region.partitionId)).isEmpty();
  }

  @Test
  void replicaFollowsAnOwnerThatTheMapListsOnlyAsARelay() {
    LinkTestCluster site = new LinkTestCluster(1, 1, 4);
    ModelActor actor = site.getRegion("a0");
    site.setReplicas(actor.partitionId, List.of("a0", "a2", "a3"));
    site.subscribe("a2", actor);
    site.waitUntilCurrent(SECOND);

    site.getNode("a2").ownerHints.put(actor.partitionId, "a1");
    site.moveOwnership(actor.partitionId, "a1", true);
    site.runFor(100 * MS);
    assertThat(site.getNode("a2").links.getPath(actor.partitionId)).containsExactly("a2", "a1");
  }

  @Test
  void failedRelayIsReplacedAndUsedAgainAfterItsRestart() {
    CheckedReader reader = cluster.subscribe("b2", region);
    cluster.waitUntilCurrent(SECOND);
    cluster.getNode("b0").loop.crash(false);
    assertStaysFresh(reader, 3 * SECOND);
    assertThat(cluster.getNode("b2").links.getPath(region.partitionId))
        .containsExactly("b2", "b1", "a0");
    cluster.startNode("b0");
    assertStaysFresh(reader, 3 * SECOND);
    assertThat(cluster.getNode("b2").links.getPath(region.partitionId))
        .containsExactly("b2", "b0", "a0");
  }

  @Test
  void relayThatIsCutOffReadsThroughAnother() {
    CheckedReader reader = cluster.subscribe("b0", region);
    cluster.waitUntilCurrent(SECOND);
    cluster.blocked =
        (from, to) -> LinkTestCluster.isCrossSite(from, to) && from.getHost().equals("b0");
    cluster.runFor(5 * SECOND);
    assertStaysFresh(reader, SECOND);
    assertThat(cluster.getNode("b0").links.getPath(region.partitionId))
        .containsExactly("b0", "b1", "a0");
  }

  @Test
  void relayWithAnOlderCopyDeliversNothingOlder() {
    cluster.runFor(SECOND);
    CheckedReader reader = cluster.subscribe(cluster.startClient("b", true), region);
    cluster.blocked = (from, to) -> to.getHost().equals("b1") && from.getHost().matches("a.|b[02]");
    cluster.addEvent(region);
    cluster.waitUntilCurrent(SECOND);
    // A pending view makes the client move to the only relay that is left.
    cluster.blocked = LinkTestCluster::isCrossSite;
    cluster.getNode("b0").loop.crash(true);
    cluster.runFor(5 * SECOND);
    assertThat(reader.getSnapshot().getVersion()).isEqualTo(1);
    cluster.blocked = (from, to) -> false;
    cluster.addEvent(region);
    cluster.waitUntilCurrent(2 * SECOND);
  }

  @Test
  void pinnedViewIsReadableOnEveryNodeDuringAPartitionWhileEachHolderRestarts() {
    cluster.addEvent(region);
    cluster.runFor(SECOND);
    cluster.blocked = LinkTestCluster::isCrossSite;
    for (String stopped : List.of("b0", "b1", "b2")) {
      cluster.getNode(stopped).loop.crash(false);
      cluster.runFor(2 * SECOND);
      CheckedReader reader = cluster.subscribe(cluster.startClient("b", true), region);
      List<ReadResult> results = new ArrayList<>();
      for (String name : List.of("b0", "b1", "b2")) {
        if (!name.equals(stopped)) {
          cluster.getNode(name).links.read(region.address, 0, results::add);
        }
      }
      cluster.runFor(SECOND);
      assertThat(results).hasSize(2).allMatch(result -> result.snapshot() != null);
      assertThat(reader.getSnapshot().getVersion()).isEqualTo(1);
      assertThat(reader.getFreshness().ageMs())
          .isCloseTo(cluster.world.getTimeNs() / MS - 1_000, within(400L));
      cluster.startNode(stopped);
      cluster.runFor(SECOND);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 700, 5_000})
  void restartedHolderGetsPinnedViewsFromItsOwnSubscriber(int downtimeMs) {
    cluster.subscribe("b1", region);
    cluster.subscribe("b2", region);
    cluster.runFor(SECOND);
    cluster.blocked = LinkTestCluster::isCrossSite;
    cluster.runFor(2 * SECOND);
    cluster.getNode("b0").loop.crash(true);
    cluster.runFor(downtimeMs * MS);
    cluster.startNode("b0");
    CheckedReader reader = cluster.subscribe("b0", region);
    cluster.runFor(2 * SECOND);
    assertThat(reader.hasCopy()).isTrue();
  }

  @Test
  void pinnedViewSurvivesTheLossOfTwoRelaysInASiteOfFive() {
    LinkTestCluster largeCluster = new LinkTestCluster(1, 2, 5);
    ModelActor view = largeCluster.getRegion("a0");
    largeCluster.addEvent(view);
    largeCluster.runFor(SECOND);
    largeCluster.blocked = LinkTestCluster::isCrossSite;
    largeCluster.getNode("b0").loop.crash(false);
    largeCluster.getNode("b1").loop.crash(false);
    CheckedReader reader = largeCluster.subscribe("b4", view);
    largeCluster.runFor(2 * SECOND);
    assertThat(reader.hasCopy()).isTrue();
    assertThat(reader.getSnapshot().getVersion()).isEqualTo(1);
  }

  @Test
  void viewsOfTheOwnSiteStayFreshDuringAPartition() {
    CheckedReader reader = cluster.subscribe("a2", region);
    cluster.blocked = LinkTestCluster::isCrossSite;
    cluster.waitUntilCurrent(SECOND);
    assertStaysFresh(reader, 3 * SECOND);
  }

  @Test
  void actorRemovedDuringAPartitionIsGoneAfterTheHeal() {
    ModelActor transformer = cluster.addActors("transformer", "a0", 1).getFirst();
    CheckedReader reader = subscribeFromOtherSite(transformer);
    cluster.blocked = LinkTestCluster::isCrossSite;
    transformer.partitionId = -1;
    cluster.runFor(8 * SECOND);
    assertThat(reader.hasCopy()).isTrue();
    cluster.blocked = (from, to) -> false;
    cluster.waitUntil(
        () -> reader.subscription.getState() == ViewSubscription.State.NOT_FOUND, SECOND);
  }

  @Test
  void subscriptionFollowsAMovedActor() {
    ModelActor transformer = cluster.addActors("transformer", "a0", 1).getFirst();
    CheckedReader reader = subscribeFromOtherSite(transformer);
    transformer.partitionId = getPartitionId("a1");
    assertStaysFresh(reader, 2 * SECOND);
    cluster.waitUntilCurrent(SECOND);
  }

  @Test
  void subscriptionFollowsAnActorIntoItsOwnSiteWhileTheFormerOwnerIsCutOff() {
    ModelActor transformer = cluster.addActors("transformer", "a0", 1).getFirst();
    subscribeFromOtherSite(transformer);
    cluster.blocked = LinkTestCluster::isCrossSite;
    cluster.runFor(2 * SECOND);
    transformer.partitionId = getPartitionId("b1");
    cluster.finishTopologyChange("b");
    cluster.waitUntilCurrent(SECOND);
  }

  @Test
  void linksOpenOverAPathWithALongRoundTrip() {
    cluster.crossSite = PathConditions.withDelay(200 * MS);
    CheckedReader reader = cluster.subscribe("b2", region);
    cluster.waitUntilCurrent(3 * SECOND);
    assertStaysFresh(reader, 5 * SECOND);
  }

  @Test
  void backwardStepAfterTheFirstReadDoesNotHideASleep() {
    CheckedReader reader = subscribeFromOtherSite(region);
    cluster.startTraffic(List.of(region), 1, () -> true);
    ViewSnapshot snapshot = reader.getSnapshot();
    reader.loop.sleep();
    cluster.runFor(20 * SECOND);
    reader.loop.resume();
    assertThat(reader.getFreshness().ageMs()).isGreaterThan(20_000);
    reader.loop.stepWallClock(-60_000);
    assertThat(reader.getFreshness().ageMs()).isGreaterThan(20_000);
    cluster.waitUntil(reader::isFresh, SECOND);
    assertThat(snapshot.getFreshness(reader.loop.getNowNs(), reader.loop.getWallClockMs()).ageMs())
        .isGreaterThan(20_000);
  }

  @Test
  void framesBufferedWhileTheClientSleptDoNotLookNew() {
    CheckedReader reader = subscribeFromOtherSite(region);
    cluster.startTraffic(List.of(region), 1, () -> true);
    reader.loop.pause();
    reader.loop.setClockRate(1e-6);
    cluster.runFor(20 * SECOND);
    reader.loop.setClockRate(1);
    assertThat(reader.getFreshness().ageMs()).isGreaterThan(20_000);
    reader.loop.resume();
    cluster.waitUntil(reader::isFresh, SECOND);
  }

  @Test
  void readsReportAbsenceAndTimeoutsAndTheirLinksCloseWhenIdle() {
    ModelActor meter = cluster.addActors("meter", "a0", 1).getFirst();
    cluster.runFor(SECOND);
    int pinnedReferenceCount = cluster.getOwnerTable(meter.partitionId).referenceCount;
    List<ReadResult> results = new ArrayList<>();
    ModelNode node = cluster.getNode("b2");
    node.links.read(new ActorAddress("unknown_type", "x"), 0, results::add);
    node.links.read(new ActorAddress("meter", "absent"), 0, results::add);
    node.links.read(meter.address, 0, results::add);
    node.links.read(meter.address, 1, results::add);
    node.links.read(meter.address, 2, results::add);
    cluster.runFor(500 * MS);
    cluster.addEvent(meter);
    cluster.runFor(520 * MS);
    assertThat(results)
        .map(result -> result.notFound() + " " + result.snapshot())
        .containsExactly(
            "true null",
            "true null",
            "false meter/a0-0 version 0",
            "false meter/a0-0 version 1",
            "false null");
    assertThat(node.links.findCached(meter.address)).isNotNull();
    cluster.runFor(45 * SECOND);
    assertThat(node.links.findCached(meter.address)).isNull();
    assertThat(cluster.getOwnerTable(meter.partitionId).referenceCount)
        .isEqualTo(pinnedReferenceCount);
  }
}
