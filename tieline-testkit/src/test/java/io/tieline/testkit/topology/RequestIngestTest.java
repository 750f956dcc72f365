package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.engine.partition.change.ChangeStatus.Phase;
import io.tieline.engine.partition.replica.PartitionState;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.planning.TopologyPlanner;
import io.tieline.formats.RejectionNotice;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.FeedToken;
import io.tieline.protocol.ingest.IngestReply;
import io.tieline.protocol.ingest.IngestRequest;
import io.tieline.protocol.ingest.IngestStream;
import io.tieline.protocol.link.Freshness;
import io.tieline.protocol.link.StaleReason;
import io.tieline.protocol.link.ViewSnapshot;
import io.tieline.protocol.link.ViewSubscription;
import io.tieline.testkit.issue.KnownIssue;
import io.tieline.testkit.runtime.PathConditions;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** HTTP-style requests across changes of the topology. */
final class RequestIngestTest {
  private static final long START_MS = 1_700_000_000_000L;

  private final GridDraft draft = new GridDraft();
  private final SimulatedCluster cluster = SimulatedCluster.start(1, draft.buildGraph(Map.of()));
  private final SimulatedClient client = cluster.addClient("a");
  private @Nullable FeedToken token;

  private static EventBuffer createEvents(List<String> ids, long sequence) {
    EventBuffer events = new EventBuffer(3);
    long[] fields = {1, ActorSchema.NULL, ActorSchema.NULL};
    ids.forEach(id -> events.addEvent(id, 0, sequence, START_MS + sequence, fields, 0));
    return events;
  }

  private IngestReply postEvents(EventBuffer events, String feed, boolean backfill) {
    CompletableFuture<IngestReply> reply = new CompletableFuture<>();
    cluster
        .listNodes("a")
        .getFirst()
        .getNode()
        .getIngestRouter()
        .submit(new IngestRequest(0, events, feed, backfill, token, 1_100 * MS), reply::complete);
    return cluster.waitForResult(reply);
  }

  private void runIdleFeed(long durationMs) {
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 200) {
      token = postEvents(new EventBuffer(3), "gateway", false).feedToken();
      cluster.getWorld().runFor(200 * MS);
    }
  }

  private CompletableFuture<?> startChange() {
    TopologyEditor editor =
        new TopologyEditor(cluster.createAdminClient("a"), cluster.getNewestMap("a"));
    return editor
        .readTopology()
        .thenCompose(current ->
            editor.applyPlan(TopologyPlanner.planChange(current, draft.buildGraph(Map.of()))));
  }

  /** Moves M0, the feed's only meter, to a partition that has never had the feed. */
  private ViewSubscription moveMeterOfIdleFeed() {
    token = postEvents(createEvents(List.of("M0"), 1), "gateway", false).feedToken();
    draft.transformers[0] = 6;
    CompletableFuture<?> change = startChange();
    for (int round = 0; round < 50 && !change.isDone(); round++) {
      runIdleFeed(200);
    }
    assertThat(change).isCompleted();
    ViewSubscription view =
        client.getLinkClient().subscribe(ActorAddress.parse("transformer/T6"), updated -> {});
    runIdleFeed(600);
    return view;
  }

  private @Nullable StaleReason getStaleReason(ViewSubscription view) {
    return Objects.requireNonNull(view.getSnapshot())
        .getFreshness(client.getLoop().getNowNs(), client.getLoop().getWallClockMs())
        .reason();
  }

  @Test
  void backfillForAMovedMeterLeavesItsViewFresh() {
    ViewSubscription view = moveMeterOfIdleFeed();
    assertThat(postEvents(createEvents(List.of("M0"), 2), "gateway", true).getResult(0))
        .isEqualTo(EventResult.SAVED);
    for (int round = 0; round < 15; round++) {
      runIdleFeed(200);
      assertThat(getStaleReason(view)).isNull();
    }
  }

  @Test
  void aStoppedFeedMakesTheViewOfAMovedMeterStale() {
    ViewSubscription view = moveMeterOfIdleFeed();
    assertThat(getStaleReason(view)).isNull();
    cluster.getWorld().runFor(1_200 * MS);
    assertThat(getStaleReason(view)).isEqualTo(StaleReason.FEED_BEHIND);
  }

  @Test
  void aNewOwnerAcceptsTheTokenOfItsPredecessor() {
    ActorAddress address = ActorAddress.parse("transformer/T0");
    ViewSubscription view = client.getLinkClient().subscribe(address, updated -> {});
    token = postEvents(createEvents(List.of("M0"), 1), "gateway", false).feedToken();
    runIdleFeed(1_000);
    int partitionId = cluster.locatePartition(address);
    SimulatedNode owner = Objects.requireNonNull(cluster.findOwner(partitionId));
    SimulatedNode successor =
        cluster.listNodes("a").stream().filter(node -> node != owner).findFirst().orElseThrow();
    Objects.requireNonNull(owner.getNode().getReplicationHost().findReplica(partitionId))
        .transferLeadership(successor.getName());
    cluster.getWorld().runFor(100 * MS);
    assertThat(cluster.findOwner(partitionId)).isSameAs(successor);

    // The token is 300 ms old, and the one before it 500 ms.
    runIdleFeed(200);
    assertThat(
            Objects.requireNonNull(view.getSnapshot())
                .getFreshness(client.getLoop().getNowNs(), client.getLoop().getWallClockMs())
                .feedAgeMs())
        .isBetween(500L, 650L);
  }

  @Test
  void aFrozenMeterDoesNotDelayItsFeedsReply() {
    token = postEvents(createEvents(List.of("M0", "M3"), 1), "gateway", false).feedToken();
    int partitionId = cluster.locatePartition(ActorAddress.parse("meter/M0"));
    PartitionState state =
        Objects.requireNonNull(
            Objects.requireNonNull(cluster.findOwner(partitionId))
                .getNode()
                .getPartitionHost()
                .findOwnedState(partitionId));
    draft.transformers[0] = 6;
    startChange();
    cluster.waitUntil(
        "the freeze", 10_000 * MS, () -> state.getChange().getStatus().phase() == Phase.FROZEN);
    cluster.getNetwork().isolate("c");

    long startNs = cluster.getWorld().getTimeNs();
    IngestReply reply = postEvents(createEvents(List.of("M0", "M3"), 2), "gateway", false);
    assertThat(cluster.getWorld().getTimeNs() - startNs).isLessThan(300 * MS);
    assertThat(reply.getResult(0).isRetryable()).isTrue();
    assertThat(reply.getResult(1)).isEqualTo(EventResult.SAVED);
  }

  /** Returns a reading of M0 in site a, and the notice of an invalid reading of M12 in site b. */
  private static EventBuffer createEventsWithNotice() {
    EventBuffer events = createEvents(List.of("M0"), 2);
    events.addEvent("M12", RejectionNotice.GENERATION, 0, START_MS + 2, new long[3], 0);
    return events;
  }

  @Test
  void anInvalidReadingOfAnUnreachableMeterDoesNotDelayItsFeedsReply() {
    token = postEvents(createEvents(List.of("M0", "M12"), 1), "gateway", false).feedToken();
    cluster.getNetwork().isolate("b");
    runIdleFeed(2_000);

    long startNs = cluster.getWorld().getTimeNs();
    IngestReply reply = postEvents(createEventsWithNotice(), "gateway", false);
    long durationMs = (cluster.getWorld().getTimeNs() - startNs) / MS;
    assertThat(reply.getResult(0)).isEqualTo(EventResult.SAVED);
    KnownIssue.expectFailure(
        "durationMs", () -> assertThat(durationMs).as("durationMs").isLessThan(300));
  }

  @Test
  void backfillThatCannotBeLocatedDoesNotHoldBackTheProgressOfTheOwnSite() {
    cluster.getNetwork().isolate("b");
    IngestStream stream =
        cluster
            .listNodes("a")
            .getFirst()
            .getNode()
            .getIngestRouter()
            .openStream(0, "gateway", true, (tag, result) -> {});
    stream.offer(createEvents(List.of("M0", "M12"), 1), 0);
    assertThat(stream.computeProgress(0).oldestNs()).isLessThan(Long.MAX_VALUE);
    cluster.getWorld().runFor(3_000 * MS);
    assertThat(stream.computeProgress(0).oldestNs()).isEqualTo(Long.MAX_VALUE);
    assertThat(stream.computeProgress(1).oldestNs()).isLessThan(Long.MAX_VALUE);
  }

  @Test
  void aRejectionNoticeReachesAStalledOwnerThatReturnsWithinTheTimeout() {
    token = postEvents(createEvents(List.of("M0", "M12"), 1), "gateway", false).feedToken();
    cluster.getNetwork().isolate("b");
    runIdleFeed(2_000);

    cluster.getWorld().schedule(400 * MS, () -> cluster.getNetwork().heal());
    assertThat(postEvents(createEventsWithNotice(), "gateway", false).getResult(1))
        .isEqualTo(EventResult.INVALID_FIELD);
  }

  @Test
  void aMovedMeterIsSavedThroughAnOldRouteWhileItsFormerSiteIsCutOff() {
    assertThat(
            countResults(
                postEvents(createEvents(List.of("M12", "M13"), 1), "", false), EventResult.SAVED))
        .isEqualTo(2);
    draft.transformers[12] = 0;
    cluster.waitForResult(startChange());
    cluster.getWorld().runFor(70_000 * MS);
    cluster.getNetwork().isolate("b");
    for (int sequence = 2; sequence <= 3; sequence++) {
      IngestReply reply = postEvents(createEvents(List.of("M12", "M13"), sequence), "", false);
      assertThat(reply.getResult(0)).isEqualTo(EventResult.SAVED);
      assertThat(reply.getResult(1).isRetryable()).isTrue();
    }
  }

  /** M12 moves from site b to T0, and its next reading takes the route to the isolated site. */
  @Test
  void aReadingOnAnOutdatedRouteHoldsBackItsFeed() {
    cluster.waitUntil(
        "the client has a map", 5_000 * MS, () -> client.getDirectory().getMap() != null);
    IngestStream stream =
        client.getIngestRouter().openStream(0, "gateway", false, (tag, result) -> {});
    stream.offer(createEvents(List.of("M12", "M13"), 1), 0);
    cluster.waitUntil("both results", 5_000 * MS, () -> stream.getPendingCount() == 0);
    draft.transformers[12] = 0;
    cluster.waitForResult(startChange());
    ViewSubscription view =
        client.getLinkClient().subscribe(ActorAddress.parse("transformer/T0"), updated -> {});
    cluster.getWorld().runFor(5_000 * MS);
    cluster.getNetwork().isolate("b");

    stream.offer(createEvents(List.of("M12", "M13"), 2), 0);
    for (int elapsedMs = 0; elapsedMs < 3_000; elapsedMs += 10) {
      ViewSnapshot snapshot = Objects.requireNonNull(view.getSnapshot());
      Freshness freshness =
          snapshot.getFreshness(client.getLoop().getNowNs(), client.getLoop().getWallClockMs());
      boolean hasReading = snapshot.getField("reading_count") == 2;
      assertThat(freshness.feedAgeMs()).isBetween(hasReading ? 0L : elapsedMs, 1_000L);
      cluster.getWorld().runFor(10 * MS);
    }
  }

  @Test
  void aStreamRedirectsOnlyTheMovedMeterAndReportsEachEventOnce() {
    cluster.waitUntil(
        "the client has a map", 5_000 * MS, () -> client.getDirectory().getMap() != null);
    List<EventResult> results = new ArrayList<>();
    IngestStream stream =
        client.getIngestRouter().openStream(0, "", false, (tag, result) -> results.add(result));
    stream.offer(createEvents(List.of("M12", "M13"), 1), 0);
    cluster.waitUntil("both results", 5_000 * MS, () -> results.size() == 2);
    draft.transformers[12] = 0;
    cluster.waitForResult(startChange());
    cluster.getNetwork().isolate("b");
    stream.offer(createEvents(List.of("M12", "M13"), 2), 0);
    cluster.getWorld().runFor(2_000 * MS);
    assertThat(results).hasSize(3);
    cluster.getNetwork().heal();
    cluster.getWorld().runFor(3_000 * MS);
    assertThat(results).hasSize(4).containsOnly(EventResult.SAVED);
    assertThat(client.getIngestRouter().getBufferedCount()).isZero();
  }

  private static long countResults(IngestReply reply, EventResult result) {
    return IntStream.range(0, reply.results().length)
        .filter(index -> reply.getResult(index) == result)
        .count();
  }

  @Test
  void aBodyOfUnknownMetersFinishesWhenResentAndAnAddedMeterIsThenAccepted() {
    cluster
        .getNetwork()
        .setBaseConditions(PathConditions.withDelay(MS / 10), PathConditions.withDelay(50 * MS));
    int idCount = 300_000;
    int addedIndex = 20_000;
    EventBuffer events =
        createEvents(
            IntStream.range(0, idCount)
                .mapToObj(index -> index == addedIndex ? "M30" : "X" + index)
                .toList(),
            1);
    long rejectedCount = countResults(postEvents(events, "", false), EventResult.UNKNOWN_SOURCE);
    assertThat(rejectedCount).as("one attempt is too short").isLessThan(idCount);
    for (int attempt = 0; attempt < 5 && rejectedCount < idCount; attempt++) {
      rejectedCount = countResults(postEvents(events, "", false), EventResult.UNKNOWN_SOURCE);
    }
    assertThat(rejectedCount).isEqualTo(idCount);

    draft.transformers[30] = 6;
    cluster.waitForResult(startChange());
    EventResult result = EventResult.OVERLOADED;
    for (int attempt = 0; attempt < 5 && result.isRetryable(); attempt++) {
      result = postEvents(events, "", false).getResult(addedIndex);
    }
    assertThat(result.isAcknowledged()).as("result %s", result).isTrue();
  }
}
