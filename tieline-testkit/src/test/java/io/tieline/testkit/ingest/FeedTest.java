package io.tieline.testkit.ingest;

import static io.tieline.testkit.ingest.ScriptedCluster.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.cluster.EditVersions;
import io.tieline.protocol.cluster.PartitionVersions;
import io.tieline.protocol.cluster.SiteSummary;
import io.tieline.protocol.cluster.SiteVersions;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.FeedToken;
import io.tieline.protocol.ingest.IngestReply;
import io.tieline.protocol.ingest.IngestRequest;
import io.tieline.protocol.ingest.IngestRouter;
import io.tieline.protocol.ingest.RouterOptions;
import io.tieline.runtime.Role;
import io.tieline.testkit.issue.KnownIssue;
import io.tieline.testkit.runtime.PathConditions;
import io.tieline.testkit.runtime.SimulatedLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FeedTest {
  private ScriptedCluster cluster = new ScriptedCluster(1);
  private final ScriptedPartition local = cluster.partitions.get(0);
  private final ScriptedPartition remote = cluster.partitions.get(1);

  private IngestRouter createRouter() {
    return cluster.createRouter(cluster.startClient(Role.INGEST), RouterOptions.DEFAULT);
  }

  private ScriptedGateway startGateway() {
    return new ScriptedGateway(cluster, createRouter(), "gateway", false);
  }

  @Test
  void keepsTheAgeOfAHealthyFeedLow() {
    ScriptedGateway gateway = startGateway();
    gateway.writeFor(1000, "a1", "b1");
    for (int step = 0; step < 500; step++) {
      gateway.writeFor(10, "a1", "b1");
      assertThat(local.getFeedAgeMs()).isLessThan(170);
      assertThat(remote.getFeedAgeMs()).isLessThan(350);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30, 60, 90})
  void aFeedThatWritesEvery100MsNeedsNoFrameOfItsOwn(int phaseMs) {
    local.commitDelayNs = 15 * MS;
    cluster.world.runFor(phaseMs * MS);
    ScriptedGateway gateway = startGateway();
    int[] frameCount = {0};
    cluster.world.setFrameFilter((from, to, service, frame) -> {
      frameCount[0]++;
      return frame;
    });
    for (int step = -50; step < 50; step++) {
      frameCount[0] = step == 0 ? 0 : frameCount[0];
      gateway.writeFor(10, "a1");
      for (int elapsedMs = 10; elapsedMs < 100; elapsedMs += 10) {
        gateway.writeFor(10);
        assertThat(step < 0 ? 0 : local.getFeedAgeMs()).isLessThan(200);
      }
    }

    assertThat(frameCount[0]).isEqualTo(2 * 50);
  }

  @Test
  void confirmsPartitionsThatItWroteBeforeARestart() {
    remote.feeds.add("gateway");
    startGateway().writeFor(5000);
    assertThat(remote.getFeedAgeMs()).isLessThan(300);
    assertThat(local.getFeedAgeMs()).isGreaterThan(5000);
  }

  @Test
  void connectsToNoOtherSiteThatLacksItsSources() {
    SimulatedLoop client = cluster.startClient(Role.INGEST);
    new ScriptedGateway(
            cluster, cluster.createRouter(client, RouterOptions.DEFAULT), "gateway", false)
        .writeFor(15_000, "a1");
    assertThat(client.getConnectionCount()).isOne();
  }

  @Test
  void asksAPartitionAgainOnlyAfterItHasGainedSources() {
    ScriptedGateway gateway = startGateway();
    gateway.writeFor(3000, "a1");
    remote.feeds.add("gateway");

    cluster.updateSite("b", site -> site.withVersion(2));
    cluster.updateSite("b", site -> site.withTopology(site.topologyVersion(), false));
    publishGain("a", local);
    gateway.writeFor(1500, "a1");
    cluster.updateSite("b", site -> site.withTopology(site.topologyVersion() + 1, true));
    gateway.writeFor(1500, "a1");
    assertThat(remote.getFeedAgeMs()).isGreaterThan(3000);

    publishGain("b", remote);
    gateway.writeFor(1000, "a1");
    assertThat(remote.getFeedAgeMs()).isLessThan(300);
  }

  /** Publishes a topology change that has given {@code partition} a source. */
  private void publishGain(String siteName, ScriptedPartition partition) {
    cluster.updateSite(
        siteName,
        site ->
            site.withTopology(site.topologyVersion() + 1, true)
                .withSummary(
                    new SiteSummary(
                        0,
                        0,
                        SiteVersions.EMPTY,
                        List.of(),
                        PartitionVersions.EMPTY,
                        PartitionVersions.EMPTY,
                        PartitionVersions.create(List.of(partition.id), _ -> 100))));
  }

  /** The gateway has no source in the origin, and its router asks it only once after the change. */
  @Test
  void confirmsSoonAfterAnOriginHasFinishedAReconciliationLast() {
    IngestRouter router = createRouter();
    ScriptedGateway gateway = new ScriptedGateway(cluster, router, "gateway", false);
    gateway.writeFor(1000, "b1");
    recordMoveFromLocalPartition();
    gateway.writeFor(300, "b1");
    router.relayQuery(local.id, "gateway", presence -> {});
    gateway.writeFor(300, "b1");
    assertThat(remote.getFeedAgeMs()).isGreaterThan(350);

    local.editVersions = EditVersions.INITIAL.withTransferVersion(2);
    gateway.writeFor(500, "b1");

    assertThat(remote.getFeedAgeMs()).isLessThan(350);
  }

  @Test
  void confirmsNothingToTheDestinationWhileItWritesToAnObsoleteOrigin() {
    ScriptedGateway gateway = startGateway();
    gateway.writeFor(1000, "a1", "b1");
    recordMoveFromLocalPartition();

    gateway.writeFor(10_000, "a1", "b1");

    assertThat(remote.getFeedAgeMs()).isGreaterThan(9_500);
    assertThat(local.getFeedAgeMs()).isLessThan(170);
  }

  private void recordMoveFromLocalPartition() {
    remote.editVersions =
        new EditVersions(2, 2, 0, 0, PartitionVersions.create(List.of(local.id), id -> 2));
  }

  @Test
  void anOwnerThatAnswersButCommitsNothingDoesNotHoldBackAnotherSite() {
    ScriptedGateway gateway = startGateway();
    gateway.writeFor(1000, "a1", "b1");
    remote.commitDelayNs = 5_000 * MS;
    cluster.updateSite("b", site -> site.withTopology(site.topologyVersion() + 1, true));
    for (int step = 0; step < 300; step++) {
      gateway.writeFor(10, "a1", "b1");
      assertThat(local.getFeedAgeMs()).isLessThan(1000);
    }
  }

  @Test
  void replacesALookupAtASilentSiteAfterATopologyChange() {
    cluster.crossSiteConditions = PathConditions.BLOCKED;
    ScriptedGateway gateway = startGateway();
    gateway.writeFor(1200, "a1", "b1");
    cluster.updateSite("b", site -> site.withTopology(site.topologyVersion() + 1, true));
    for (int step = 0; step < 200; step++) {
      gateway.writeFor(10, "a1");
      assertThat(local.getFeedAgeMs()).isLessThan(300);
    }
    cluster.crossSiteConditions = PathConditions.LOCAL;
    gateway.writeFor(5000);
    assertThat(gateway.stream.getPendingCount()).isZero();
    assertThat(gateway.stream.isLocating()).isFalse();
  }

  @Test
  void stopsConfirmingWhileTheOwnerRefusesASingleEvent() {
    ScriptedGateway gateway = startGateway();
    gateway.writeFor(500, "a1");
    local.savedEvents.forEach(event -> local.overloadedHandles.add(event.handle()));
    gateway.writeFor(2000, "a1");
    assertThat(local.getFeedAgeMs()).isGreaterThan(1900);
    local.overloadedHandles.clear();
    gateway.writeFor(1000, "a1");
    assertThat(local.getFeedAgeMs()).isLessThan(300);
  }

  /** Each release is at another phase of the retries, while the lane has batches in flight. */
  @Test
  void confirmsNoTokenFromAfterAReleaseBeforeTheFrozenSourcesEvent() {
    local.commitDelayNs = 60 * MS;
    ScriptedGateway gateway = startGateway();
    for (int round = 0; round < 50; round++) {
      long handle = 10 + round;
      gateway.writeEvent("b" + handle);
      gateway.writeFor(300, "a1");
      remote.frozenHandles.add(handle);
      gateway.writeEvent("b" + handle);
      ScriptedGateway.Write write = gateway.writes.getLast();
      gateway.writeFor(300 + 10 * round, "a1");
      remote.movedHandles.add(handle);
      cluster.movedSiteIndexes.put("b" + handle, 0);
      local.importNumber = round % FeedToken.IMPORT_MASK + 1;
      long releaseNs = cluster.world.getTimeNs();
      local.confirmationListener =
          token -> assertThat(token < releaseNs || write.result != null).isTrue();
      gateway.writeFor(700, "a1");
      assertThat(local.feedProofNs).isGreaterThan(releaseNs);
    }
  }

  /** Moves b2 to site a, without an answer of its former owner. Returns the time of that. */
  private long moveSourceToLocalPartition() {
    cluster.movedSiteIndexes.put("b2", 0);
    cluster.updateSite("b", site -> site.withTopology(site.topologyVersion() + 1, true));
    return cluster.world.getTimeNs();
  }

  private void assertThatLocalPartitionWaitsForMovedSource(ScriptedGateway gateway, long moveNs) {
    for (int step = 0; step < 150; step++) {
      gateway.writeFor(10, "b2");
      if (local.savedEvents.stream().noneMatch(event -> event.handle() == 2)) {
        assertThat(local.feedProofNs).isLessThanOrEqualTo(moveNs);
      }
    }
  }

  @Test
  void aRefusedEventWithAnOutdatedRouteHoldsBackItsNewPartition() {
    RouterOptions options = new RouterOptions(32, 5 * MS, 600);
    ScriptedGateway gateway =
        new ScriptedGateway(
            cluster,
            cluster.createRouter(cluster.startClient(Role.INGEST), options),
            "gateway",
            false);
    Stream.of("a1", "b1", "b2").forEach(gateway::writeEvent);
    gateway.writeFor(1_000);
    cluster.crossSiteConditions = PathConditions.BLOCKED;
    gateway.writeFor(1_000, "b1");

    assertThatLocalPartitionWaitsForMovedSource(gateway, moveSourceToLocalPartition());
    assertThat(local.getFeedAgeMs()).isLessThan(300);
  }

  @Test
  void aLaggingReplicaDoesNotConfirmARouteWhileAnotherSiteIsSilent() {
    ScriptedGateway gateway = startGateway();
    gateway.writeFor(1_000, "a1", "b2");
    gateway.writeFor(200);
    cluster.crossSiteConditions = PathConditions.BLOCKED;
    cluster.hasOnlyLaggingReplica = true;

    assertThatLocalPartitionWaitsForMovedSource(gateway, moveSourceToLocalPartition());
  }

  /** The former owner's refusals take a round trip, in which later events reach the new owner. */
  @Test
  void anEventOnItsFormerRouteHoldsBackTheNewPartitionAfterALaterOneIsSaved() {
    cluster.crossSiteConditions = PathConditions.withDelay(150 * MS);
    ScriptedGateway gateway = startGateway();
    gateway.writeFor(2_000, "a1", "b2");
    remote.movedHandles.add(2L);
    long moveNs = moveSourceToLocalPartition();
    List<ScriptedGateway.Write> unansweredWrites = new ArrayList<>();
    local.confirmationListener =
        token ->
            gateway
                .streamWrites("b2")
                .filter(write ->
                    write.createdNs >= moveNs && write.createdNs < token && write.result == null)
                .forEach(unansweredWrites::add);
    gateway.writeFor(2_000, "a1", "b2");
    assertThat(local.getFeedAgeMs()).isLessThan(300);

    KnownIssue.expectFailure(
        "unanswered events",
        () ->
            assertThat(unansweredWrites.size())
                .as("unanswered events before a confirmed token")
                .isZero());
  }

  @Test
  void stopsConfirmingWhileBehind() {
    ScriptedGateway gateway = startGateway();
    gateway.writeFor(500, "a1");
    gateway.stream.setWatermark(() -> Long.MIN_VALUE);
    gateway.writeFor(5000, "a1");
    assertThat(local.getFeedAgeMs()).isGreaterThanOrEqualTo(5000);
    gateway.stream.setWatermark(() -> Long.MAX_VALUE);
    gateway.writeFor(100, "a1");
    assertThat(local.getFeedAgeMs()).isLessThan(200);
  }

  @Test
  void aSitesWatermarkHoldsBackOnlyThatSite() {
    ScriptedGateway gateway = startGateway();
    gateway.writeFor(1_000, "a1", "b1");
    long startNs = cluster.world.getTimeNs();
    gateway.stream.setSiteWatermarks(siteIndex -> siteIndex == 0 ? Long.MAX_VALUE : Long.MIN_VALUE);
    gateway.writeFor(2_000, "a1", "b1");
    assertThat(local.getFeedAgeMs()).isLessThan(200);
    assertThat(remote.feedProofNs).isLessThanOrEqualTo(startNs);
  }

  @Test
  void anEventHoldsBackTheProgressOfEachSiteThatMayHaveItsSource() {
    ScriptedGateway gateway = startGateway();
    gateway.writeFor(1_000, "a1", "b2");
    gateway.writeFor(200);
    cluster.crossSiteConditions = PathConditions.BLOCKED;
    gateway.writeFor(2_000, "b2");
    gateway.writeFor(200);
    assertThat(gateway.stream.computeProgress(0).oldestNs()).isEqualTo(Long.MAX_VALUE);
    long oldestNs = gateway.stream.computeProgress(1).oldestNs();
    assertThat(oldestNs).isLessThan(Long.MAX_VALUE);

    moveSourceToLocalPartition();
    assertThat(gateway.stream.computeProgress(0).oldestNs()).isEqualTo(oldestNs);
  }

  @Test
  void confirmsTheOwnSiteWhileSourcesCannotBeLocated() {
    cluster.crossSiteConditions = PathConditions.BLOCKED;
    ScriptedGateway gateway = startGateway();
    gateway.writeFor(300, "a1", "b1");
    for (int step = 0; step < 300; step++) {
      gateway.writeFor(10, "a1", "b1");
      assertThat(local.getFeedAgeMs()).isLessThan(200);
    }
  }

  @Test
  void routeThatNoOwnerHasConfirmedHoldsBackEveryPartition() {
    ScriptedGateway gateway = startGateway();
    gateway.stream.registerSources(List.of("b1"));
    gateway.writeFor(1000, "a1");
    cluster.crossSiteConditions = PathConditions.BLOCKED;
    long writeNs = cluster.world.getTimeNs();
    gateway.writeEvent("b1");
    gateway.writeFor(140, "a1");
    assertThat(local.feedProofNs).isLessThanOrEqualTo(writeNs);

    gateway.writeFor(200, "a1");
    assertThat(local.feedProofNs).as("after site a has denied having b1").isGreaterThan(writeNs);
  }

  @Test
  @Tag("slow")
  void neverConfirmsPastAnUnansweredEvent() {
    for (int seed = 0; seed < 60; seed++) {
      runRandomFaults(seed);
    }
  }

  private void runRandomFaults(int seed) {
    cluster = new ScriptedCluster(seed);
    SplittableRandom random = new SplittableRandom(seed);
    ScriptedGateway gateway = startGateway();
    for (String site : List.of("a", "b")) {
      ScriptedPartition partition = cluster.partitions.get(site.charAt(0) - 'a');
      partition.feeds.add("gateway");
      partition.confirmationListener =
          proofNs ->
              assertThat(
                      gateway
                          .streamWrites(site)
                          .filter(write -> write.createdNs <= proofNs && write.result == null))
                  .as("seed %d", seed)
                  .isEmpty();
    }
    for (int step = 0; step < 20; step++) {
      injectFault(random);
      gateway.writeFor(random.nextInt(1500), "a" + random.nextInt(20), "b" + random.nextInt(20));
    }
    cluster.crossSiteConditions = PathConditions.withDelay(40 * MS);
    cluster.nodes.values().forEach(SimulatedLoop::resume);
    gateway.writeFor(5000);
    assertThat(gateway.writes)
        .as("seed %d", seed)
        .allMatch(write -> write.result != null && write.result.isAcknowledged());
    assertThat(cluster.partitions)
        .as("seed %d", seed)
        .allMatch(partition -> partition.getFeedAgeMs() < 400);
    assertThat(
            cluster.partitions.stream().mapToInt(partition -> partition.savedEvents.size()).sum())
        .isEqualTo(gateway.writes.size());
  }

  private void injectFault(SplittableRandom random) {
    int siteIndex = random.nextInt(2);
    ScriptedPartition partition = cluster.partitions.get(siteIndex);
    String name = (char) ('a' + siteIndex) + "-" + random.nextInt(1, 4);
    switch (random.nextInt(7)) {
      case 0 -> cluster.crossSiteConditions = PathConditions.BLOCKED;
      case 1 -> cluster.crossSiteConditions = new PathConditions(40 * MS, 5 * MS, 0.02, 0);
      case 2 -> partition.owner = name;
      case 3 -> partition.commitDelayNs = random.nextInt(1, 400) * MS;
      case 4 -> cluster.getNode(name).pause();
      case 5 -> cluster.nodes.values().forEach(SimulatedLoop::resume);
      default -> {
        cluster.getNode(name).crash(random.nextBoolean());
        cluster.startNode(name);
      }
    }
  }

  private IngestRequest createRequest(@Nullable FeedToken token, String... ids) {
    EventBuffer events = new EventBuffer(1);
    for (String id : ids) {
      events.addEvent(id, 0, cluster.world.getTimeNs(), 0, new long[] {1}, 0);
    }
    return new IngestRequest(0, events, "gateway", false, token, 1400 * MS);
  }

  private FeedToken postEvents(IngestRouter router, @Nullable FeedToken token, String... ids) {
    List<IngestReply> replies = new ArrayList<>();
    router.submit(createRequest(token, ids), replies::add);
    assertThat(cluster.world.runUntil(() -> !replies.isEmpty(), 1401 * MS)).isTrue();
    cluster.world.runFor(100 * MS);
    return FeedToken.parse(Objects.requireNonNull(replies.getFirst().feedToken()).toString());
  }

  @Test
  void requestsAskEveryPartitionOnlyAfterTheCutOverOfATopologyChange() {
    IngestRouter router = createRouter();
    FeedToken token = postEvents(router, postEvents(router, null, "a1"), "a1");
    remote.feeds.add("gateway");
    publishGain("b", remote);
    long changeNs = cluster.world.getTimeNs();

    while (!token.ownerTokens().containsKey(remote.id)) {
      assertThat(cluster.world.getTimeNs() - changeNs).isLessThan(3_500 * MS);
      token = postEvents(router, token, "a1");
    }

    assertThat(cluster.world.getTimeNs() - changeNs).isGreaterThan(1_000 * MS);
  }

  @Test
  void aPartitionThatAnswersAfterTheReplyIsNotAskedByEveryRequest() {
    cluster.crossSiteConditions = PathConditions.withDelay(90 * MS);
    IngestRouter router = createRouter();
    FeedToken token = postEvents(router, null, "a1");
    assertThat(token.ownerTokens()).containsKey(remote.id);

    for (int index = 0; index < 6; index++) {
      token = postEvents(router, token, "a1");
    }

    assertThat(token.ownerTokens()).containsOnlyKeys(local.id);
  }

  @Test
  void aGatewayThatKeepsPassingAnOutdatedTokenCausesOneSearchIn2Seconds() {
    IngestRouter router = createRouter();
    FeedToken first = postEvents(router, null, "a1");
    FeedToken outdated = new FeedToken(first.ownerTokens(), 0, first.instanceId(), 0);
    cluster.world.runFor(3_000 * MS);
    long frameCount = cluster.getNode("b-1").getSentFrameCount();

    for (long endNs = cluster.world.getTimeNs() + 3_500 * MS; cluster.world.getTimeNs() < endNs; ) {
      postEvents(router, outdated, "a1");
    }

    assertThat(cluster.getNode("b-1").getSentFrameCount() - frameCount).isEqualTo(2);
  }

  @Test
  void confirmsRequestsThroughAnyNode() {
    List<IngestRouter> routers = List.of(createRouter(), createRouter());
    FeedToken token = postEvents(routers.get(0), null, "a1", "b1");
    for (int index = 0; index < 10; index++) {
      token = postEvents(routers.get(index % 2), token, "a1");
    }
    assertThat(local.getFeedAgeMs()).isLessThan(400);
    assertThat(remote.getFeedAgeMs()).isLessThan(400);

    cluster.crossSiteConditions = PathConditions.BLOCKED;
    for (int index = 0; index < 10; index++) {
      token = postEvents(routers.get(0), token, "a1");
    }
    assertThat(local.getFeedAgeMs()).isLessThan(300);
    assertThat(remote.getFeedAgeMs()).isGreaterThan(1000);

    cluster.crossSiteConditions = PathConditions.withDelay(40 * MS);
    for (int index = 0; index < 15; index++) {
      token = postEvents(routers.get(0), token);
    }
    assertThat(remote.getFeedAgeMs()).isLessThan(400);
  }

  /** The token lacks a partition of the feed, and is outdated or comes from another owner. */
  @ParameterizedTest
  @CsvSource({"5000, 0", "0, 3600000"})
  void voidOrOutdatedTokenCountsAsNoToken(long delayMs, long tokenShiftMs) {
    IngestRouter router = createRouter();
    FeedToken first = postEvents(router, null, "a1");
    postEvents(router, first, "b1");
    cluster.world.runFor(delayMs * MS);
    SortedMap<Integer, Long> ownerTokens = new TreeMap<>(first.ownerTokens());
    ownerTokens.replaceAll((partitionId, ownerToken) -> ownerToken + tokenShiftMs * MS);

    FeedToken token = new FeedToken(ownerTokens, first.topologySum());
    for (int index = 0; index < 4; index++) {
      token = postEvents(router, token);
    }
    assertThat(remote.getFeedAgeMs()).isLessThan(400);
  }

  /** A round trip between the sites takes 80 ms. */
  @ParameterizedTest
  @CsvSource({"b-1, 1", "b-2, 2"})
  void requestToAnotherSiteTakesOneRoundTripForEachOwner(String owner, int roundTripCount) {
    IngestRouter router = createRouter();
    FeedToken token = postEvents(router, postEvents(router, null, "b1"), "b1");
    cluster.world.runFor(200 * MS);
    remote.owner = owner;
    List<IngestReply> replies = new ArrayList<>();
    router.submit(createRequest(token, "b1"), replies::add);

    cluster.world.runFor((80 * roundTripCount - 20) * MS);
    assertThat(remote.feedProofNs).isEqualTo(token.ownerTokens().get(remote.id));
    cluster.world.runFor(40 * MS);
    assertThat(replies).hasSize(1);
    assertThat(Objects.requireNonNull(replies.getFirst().feedToken()).ownerTokens().get(remote.id))
        .isGreaterThan(cluster.world.getTimeNs() - 70 * MS);
  }

  /** The former owner has had later confirmations through other nodes, so this one shows no lag. */
  @Test
  void oldConfirmationIsNotResentToANewOwner() {
    IngestRouter router = createRouter();
    postEvents(router, postEvents(router, null, "b1"), "b1");
    cluster.world.runFor(800 * MS);
    List<Long> confirmedTokens = new ArrayList<>();
    remote.confirmationListener = confirmedTokens::add;
    remote.owner = "b-2";

    postEvents(router, null, "b1");

    assertThat(confirmedTokens).isEmpty();
  }

  @Test
  void batchCarriesNoTokenWhileAnotherSourceOfTheRequestIsBeingLocated() {
    IngestRouter router = createRouter();
    FeedToken token = postEvents(router, postEvents(router, null, "b1"), "b1");
    List<Integer> savedCounts = new ArrayList<>();
    remote.confirmationListener = proofNs -> savedCounts.add(remote.savedEvents.size());
    postEvents(router, token, "b1", "b2");
    assertThat(savedCounts).isNotEmpty().containsOnly(4);
  }

  @Test
  void keepsTheOwnSiteConfirmedWhileRequestsWaitForACutSite() {
    IngestRouter router = createRouter();
    List<FeedToken> tokens = new ArrayList<>(List.of(postEvents(router, null, "a1", "b1")));
    cluster.crossSiteConditions = PathConditions.BLOCKED;
    for (int step = 0; step < 50; step++) {
      router.submit(
          createRequest(tokens.getLast(), "a1", "b1", "b2"),
          reply -> tokens.add(Objects.requireNonNull(reply.feedToken())));
      cluster.world.runFor(200 * MS);
      if (step >= 8) {
        assertThat(local.getFeedAgeMs()).isLessThan(550);
      }
    }
  }

  @Test
  void confirmsNoPartitionWhoseEventsOfTheRequestAreUnanswered() {
    IngestRouter router = createRouter();
    FeedToken token = postEvents(router, postEvents(router, null, "a1", "b1"));
    long localProofNs = local.feedProofNs;
    long remoteProofNs = remote.feedProofNs;
    remote.commitDelayNs = 3000 * MS;
    postEvents(router, token, "a1", "b1");
    assertThat(local.feedProofNs).isGreaterThan(localProofNs);
    assertThat(remote.feedProofNs).isEqualTo(remoteProofNs);
  }
}
