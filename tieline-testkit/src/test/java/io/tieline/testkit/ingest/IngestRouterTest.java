package io.tieline.testkit.ingest;

import static io.tieline.protocol.ingest.EventResult.OVERLOADED;
import static io.tieline.protocol.ingest.EventResult.OWNER_UNREACHABLE;
import static io.tieline.protocol.ingest.EventResult.SAVED;
import static io.tieline.protocol.ingest.EventResult.UNKNOWN_SOURCE;
import static io.tieline.testkit.ingest.ScriptedCluster.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.FeedToken;
import io.tieline.protocol.ingest.IngestReply;
import io.tieline.protocol.ingest.IngestRequest;
import io.tieline.protocol.ingest.IngestRouter;
import io.tieline.protocol.ingest.RouterOptions;
import io.tieline.runtime.Role;
import io.tieline.testkit.ingest.ScriptedPartition.SavedEvent;
import io.tieline.testkit.runtime.PathConditions;
import io.tieline.testkit.runtime.SimulatedLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class IngestRouterTest {
  private final ScriptedCluster cluster = new ScriptedCluster(1);
  private final ScriptedPartition local = cluster.partitions.get(0);
  private final ScriptedPartition remote = cluster.partitions.get(1);
  private final SimulatedLoop client = cluster.startClient(Role.INGEST);
  private final IngestRouter router = cluster.createRouter(client, RouterOptions.DEFAULT);
  private final ScriptedGateway gateway = new ScriptedGateway(cluster, router, "", false);

  @Test
  void savesKnownSourcesAndRejectsUnknownOnes() {
    gateway.writeFor(200, "a1", "b2", "x3");
    gateway.writeFor(500);
    assertThat(gateway.writes)
        .allMatch(write -> write.result == (write.id.equals("x3") ? UNKNOWN_SOURCE : SAVED));
    assertThat(local.savedEvents).hasSize(20);
    assertThat(remote.savedEvents).hasSize(20);
    assertThat(router.getBufferedCount()).isZero();
  }

  @Test
  void coalescesEventsIntoOneFramePerLinger() {
    for (int index = 0; index < 10_000; index++) {
      gateway.writeEvent("a" + index % 50);
      cluster.world.runFor(MS / 10);
    }
    gateway.writeFor(50);
    assertThat(local.savedEvents).hasSize(10_000);
    assertThat(client.getSentFrameCount()).isLessThan(260);
  }

  @Test
  void backfillForASilentOwnerIsNoCongestion() {
    ScriptedGateway backlog = new ScriptedGateway(cluster, router, "", true);
    backlog.writeFor(200, "a1");
    cluster.getNode("a-1").pause();
    backlog.writeFor(3_000, "a1");
    assertThat(router.isBackfillCongested(null)).isFalse();
  }

  @Test
  void lateCurrentEventsAreCongestion() {
    local.commitDelayNs = 500 * MS;
    gateway.writeFor(1_000, "a1");
    assertThat(router.isBackfillCongested(null)).isTrue();
  }

  @Test
  void aCongestedPartitionDelaysNoBackfillOfAnother() {
    local.commitDelayNs = 500 * MS;
    gateway.writeFor(1_000, "a1", "b1");
    assertThat(router.isBackfillCongested(createToken(local))).isTrue();
    assertThat(router.isBackfillCongested(createToken(remote))).isFalse();
  }

  private static FeedToken createToken(ScriptedPartition partition) {
    return new FeedToken(new TreeMap<>(Map.of(partition.id, 4L)), 0);
  }

  @Test
  void backsOffFromAnOwnerThatRefusesCurrentEvents() {
    local.refusesCurrentEvents = true;
    gateway.writeFor(1_000, "a1");
    local.refusedBatchCount = 0;
    gateway.writeFor(2_000, "a1");
    assertThat(local.refusedBatchCount).isBetween(10, 25);

    local.refusesCurrentEvents = false;
    gateway.writeFor(300);
    assertThat(gateway.writes).allMatch(write -> write.result == SAVED);
  }

  @Test
  void verifiesNoRouteToAnOwnerThatIsOnlySlow() {
    local.commitDelayNs = 2_000 * MS;
    gateway.writeFor(1_000, "a1");
    cluster.locatedIdCount = 0;

    for (int number = 2; number < 102; number++) {
      gateway.writeEvent("a" + number);
    }
    gateway.writeFor(900);

    assertThat(cluster.locatedIdCount).isEqualTo(100);
  }

  @Test
  void findsASuccessorWithoutPollingTheReplicas() {
    gateway.writeFor(200, "a1");
    cluster.getNode("a-1").pause();
    gateway.writeEvent("a1");
    gateway.writeFor(300);
    long frameCount = client.getSentFrameCount();
    gateway.writeFor(1_000);
    assertThat(client.getSentFrameCount() - frameCount).isLessThan(12);

    local.owner = "a-3";
    gateway.writeFor(20);

    assertThat(gateway.writes).allMatch(write -> write.result == SAVED);
  }

  @Test
  void backsOffFromAnOwnerThatRefusesBackfill() {
    ScriptedGateway backlog = new ScriptedGateway(cluster, router, "", true);
    local.refusesBackfill = true;
    backlog.writeFor(1_000, "a1");
    long frameCount = client.getSentFrameCount();
    backlog.writeFor(2_000, "a1");
    assertThat(client.getSentFrameCount() - frameCount).isLessThan(50);
    assertThat(router.isBackfillCongested(null)).isTrue();

    local.refusesBackfill = false;
    backlog.writeFor(400);
    assertThat(router.isBackfillCongested(null)).isFalse();

    assertThat(backlog.writes).allMatch(write -> write.result == SAVED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"kill", "power loss", "pause"})
  void followsAFailoverInOrder(String fault) {
    gateway.writeFor(500, "a1");
    SimulatedLoop owner = cluster.getNode("a-1");
    if (fault.equals("pause")) {
      owner.pause();
    } else {
      owner.crash(fault.equals("kill"));
    }
    gateway.writeFor(250, "a1");
    local.owner = "a-3";
    gateway.writeFor(500, "a1");
    owner.resume();
    gateway.writeFor(100);
    assertThat(gateway.findMaxLatencyMs("a")).isLessThan(250 + 80);
    assertThat(local.savedEvents.stream().map(SavedEvent::sequence).toList())
        .hasSize(125)
        .isSorted();
  }

  @Test
  void sendsTheBacklogOfAFailoverInOneRound() {
    local.commitDelayNs = 100 * MS;
    for (int index = 0; index < 6_000; index++) {
      gateway.writeEvent("a" + index % 50);
      if (index == 50) {
        gateway.writeFor(300);
        cluster.getNode("a-1").pause();
      }
    }
    gateway.writeFor(250);

    local.owner = "a-3";
    gateway.writeFor(150);

    assertThat(gateway.writes.stream().filter(write -> write.result == SAVED)).hasSize(6_000);
  }

  @Test
  void resendsNothingToASlowOwner() {
    local.commitDelayNs = 4000 * MS;
    gateway.writeFor(100, "a1");
    gateway.writeFor(4100);
    assertThat(gateway.writes).allMatch(write -> write.result == SAVED);
  }

  @Test
  void keepsWritingToTheOwnSiteDuringACut() {
    IngestRouter small = cluster.createRouter(client, new RouterOptions(1000, 4 * MS, 1500));
    ScriptedGateway limited = new ScriptedGateway(cluster, small, "", false);
    limited.writeFor(500, "a1", "b1");
    PathConditions healthy = cluster.crossSiteConditions;
    cluster.crossSiteConditions = PathConditions.BLOCKED;
    limited.writeFor(60_000, "a1", "b1", "b2");
    limited.writeFor(100, "a2");
    assertThat(small.getBufferedCount()).isLessThan(900);
    cluster.crossSiteConditions = healthy;
    limited.writeFor(1500);
    assertThat(limited.findMaxLatencyMs("a")).isLessThan(20);
    assertThat(limited.streamWrites("b"))
        .allMatch(write -> write.result != null)
        .anyMatch(write -> write.result == OVERLOADED);
    assertThat(limited.streamWrites("b").filter(write -> write.result != OVERLOADED))
        .hasSameSizeAs(remote.savedEvents);
    assertThat(small.getBufferedCount()).isZero();
  }

  @Test
  void splitsLargeBatchesWhenTheLinkBecomesSlow() {
    for (int count = 4_000; count <= 64_000; count *= 2) {
      IntStream.range(0, count).forEach(index -> gateway.writeEvent("b" + index % 1000));
      gateway.writeFor(1_000);
    }
    cluster.crossSiteConditions = new PathConditions(40 * MS, 0, 0, 500_000);
    IntStream.range(0, 100_000).forEach(index -> gateway.writeEvent("b" + index % 1000));
    gateway.writeFor(30_000);
    assertThat(gateway.writes.stream().filter(write -> write.result == null).count()).isZero();
    assertThat(remote.savedEvents.size()).isEqualTo(gateway.writes.size());
  }

  @Test
  void completesOverASlowLink() {
    cluster.crossSiteConditions = new PathConditions(200 * MS, 0, 0.01, 500_000);
    IntStream.range(0, 100_000).forEach(index -> gateway.writeEvent("b" + index % 1000));
    gateway.writeFor(15_000);
    assertThat(remote.savedEvents).hasSize(100_000);
  }

  @Test
  void sendsCurrentEventsPastRefusedBackfill() {
    ScriptedGateway backfill = new ScriptedGateway(cluster, router, "", true);
    local.refusesBackfill = true;
    IntStream.range(0, 100_000).forEach(index -> backfill.writeEvent("a" + (2 + index % 100)));
    gateway.writeFor(3000, "a1");
    assertThat(gateway.findMaxLatencyMs("a")).isLessThan(20);
    local.refusesBackfill = false;
    backfill.writeFor(1000);
    assertThat(backfill.writes).allMatch(write -> write.result == SAVED);
  }

  @ParameterizedTest
  @CsvSource({
    "0, 2000, 180000, 270000",
    "25, 1000, 160000, 240000",
    "70, 1000, 100000, 130000",
    "90, 1000, 40000, 55000"
  })
  void pacesBackfillByTheOwnersIdleTime(
      int otherLoadPercent, long nsPerEvent, int minEventsPerS, int maxEventsPerS) {
    ScriptedGateway backfill = new ScriptedGateway(cluster, router, "", true);
    int startCount = 0;
    for (int elapsedMs = 0; elapsedMs < 1500; elapsedMs++) {
      while (router.getBufferedCount() < 10_000) {
        backfill.writeEvent("a" + backfill.writes.size() % 100);
      }
      int savedCount = local.savedEvents.size();
      startCount = elapsedMs == 500 ? savedCount : startCount;
      cluster.world.runFor(MS);
      cluster
          .getNode("a-1")
          .addBusyTime(
              MS * otherLoadPercent / 100 + (local.savedEvents.size() - savedCount) * nsPerEvent);
    }
    assertThat(local.savedEvents.size() - startCount).isBetween(minEventsPerS, maxEventsPerS);
  }

  @Test
  void followsAMovedSource() {
    gateway.writeFor(100, "a1", "a2");
    local.movedHandles.add(1L);
    gateway.writeFor(300, "a1", "a2");
    cluster.movedSiteIndexes.put("a1", 1);
    gateway.writeFor(100, "a1", "a2");
    gateway.writeFor(600);
    assertThat(gateway.writes).allMatch(write -> write.result == SAVED);
    assertThat(remote.savedEvents).hasSize(40);
  }

  @Test
  void closingReportsNoEventThatAnotherPartitionHasSaved() {
    gateway.writeFor(500, "b1", "b2");
    gateway.writeFor(500);
    cluster.crossSiteConditions = PathConditions.BLOCKED;
    cluster.movedSiteIndexes.put("b1", 0);
    cluster.updateSite("a", site -> site.withTopology(site.topologyVersion() + 1, true));
    gateway.writeFor(10, "b1", "b2");
    gateway.writeFor(3000);
    assertThat(gateway.streamWrites("b1")).allMatch(write -> write.result == SAVED);

    List<String> pendingIds = new ArrayList<>();
    gateway.stream.close(tag -> pendingIds.add(gateway.writes.get((int) tag).id));
    assertThat(pendingIds).containsExactly("b2");
  }

  @Test
  void repliesToARequestByItsDeadline() {
    gateway.writeFor(200, "b1");
    cluster.crossSiteConditions = PathConditions.BLOCKED;
    EventBuffer events = new EventBuffer(1);
    List.of("b1", "a1", "b2").forEach(id -> events.addEvent(id, 0, 99, 0, new long[] {1}, 0));
    List<IngestReply> replies = new ArrayList<>();
    gateway.stream.close();
    router.submit(new IngestRequest(0, events, "", false, null, 1400 * MS), replies::add);
    cluster.world.runFor(1401 * MS);
    assertThat(IntStream.range(0, 3).mapToObj(replies.getFirst()::getResult))
        .containsExactly(OWNER_UNREACHABLE, SAVED, OWNER_UNREACHABLE);
    cluster.world.runFor(5000 * MS);
    assertThat(replies).hasSize(1);
    assertThat(router.getBufferedCount()).isZero();
  }

  @Test
  void savesTheOwnSiteBehindManyUnreachableNewSources() {
    cluster.crossSiteConditions = PathConditions.BLOCKED;
    EventBuffer events = new EventBuffer(1);
    IntStream.range(0, 140_000)
        .forEach(index -> events.addEvent("b" + index, 0, 1, 0, new long[] {1}, 0));
    events.addEvent("a1", 0, 1, 0, new long[] {1}, 0);
    assertThat(submitRequest(events, 850).getResult(140_000)).isEqualTo(SAVED);
  }

  @Test
  void aResendUsesLookupsThatFinishedAfterTheDeadline() {
    gateway.writeFor(500, "b1");
    EventBuffer events = new EventBuffer(1);
    events.addEvent("b2", 0, 1, 0, new long[] {1}, 0);
    assertThat(submitRequest(events, 70).getResult(0)).isEqualTo(OWNER_UNREACHABLE);
    cluster.world.runFor(100 * MS);
    // Enough for one round trip of 80 ms, but not for a look-up before it.
    assertThat(submitRequest(events, 120).getResult(0)).isEqualTo(SAVED);
  }

  private IngestReply submitRequest(EventBuffer events, long timeoutMs) {
    List<IngestReply> replies = new ArrayList<>();
    router.submit(new IngestRequest(0, events, "", false, null, timeoutMs * MS), replies::add);
    cluster.world.runFor((timeoutMs + 1) * MS);
    return replies.getFirst();
  }

  @Test
  void refusesAViewer() {
    IngestRouter viewer =
        cluster.createRouter(cluster.startClient(Role.VIEWER), RouterOptions.DEFAULT);
    new ScriptedGateway(cluster, viewer, "", false).writeFor(500, "a1");
    assertThat(local.savedEvents).isEmpty();
  }

  @Test
  void sourceNumbersHoldForAStreamThatOpensAboveTheCacheLimit() {
    cluster.world.setMaxHeapBytes(100);
    gateway.writeFor(100, "a1", "a2");
    ScriptedGateway second = new ScriptedGateway(cluster, router, "", false);
    assertThat(second.stream.registerSources(List.of("a3")))
        .isEqualTo(gateway.stream.registerSources(List.of("a3")));
  }
}
