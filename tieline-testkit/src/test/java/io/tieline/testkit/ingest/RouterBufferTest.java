package io.tieline.testkit.ingest;

import static io.tieline.protocol.ingest.EventResult.OVERLOADED;
import static io.tieline.protocol.ingest.EventResult.SAVED;
import static io.tieline.testkit.ingest.ScriptedCluster.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.ingest.IngestRouter;
import io.tieline.protocol.ingest.RouterOptions;
import io.tieline.runtime.Role;
import io.tieline.testkit.ingest.ScriptedPartition.SavedEvent;
import io.tieline.testkit.runtime.PathConditions;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Events that no owner can save at present leave buffer space for the others. */
final class RouterBufferTest {
  private final ScriptedCluster cluster = new ScriptedCluster(1);
  private final ScriptedPartition local = cluster.partitions.get(0);
  private final IngestRouter router =
      cluster.createRouter(cluster.startClient(Role.INGEST), new RouterOptions(2000, 4 * MS, 1500));
  private final ScriptedGateway gateway = new ScriptedGateway(cluster, router, "gateway", false);

  @Test
  void frozenSourcesDelayNoOtherSource() {
    gateway.writeFor(500, "a1", "a2", "a3", "a4");
    local.frozenHandles.add(2L);
    local.frozenHandles.add(3L);
    local.frozenHandles.add(4L);
    gateway.writeFor(20_000, "a1", "a2", "a3", "a4");
    gateway.writeFor(50);
    assertThat(gateway.findMaxLatencyMs("a1")).isLessThan(20);
    assertThat(local.getFeedAgeMs()).isLessThan(300);
    assertThat(gateway.streamWrites("a2")).anyMatch(write -> write.result == OVERLOADED);

    local.frozenHandles.clear();
    local.movedHandles.add(3L);
    cluster.movedSiteIndexes.put("a3", 1);
    gateway.writeFor(1000);
    gateway.writeFor(10, "a2");
    gateway.writeFor(100);
    checkResults(gateway);
    assertThat(
            local.savedEvents.stream()
                .filter(event -> event.handle() == 2)
                .map(SavedEvent::sequence))
        .hasSizeGreaterThan(200)
        .isSorted();
    assertThat(cluster.partitions.get(1).savedEvents.stream().map(SavedEvent::sequence))
        .hasSizeGreaterThan(150)
        .isSorted();
  }

  @Test
  void sendsTheHistoryOfOneSourceInSmallBatchesAndOtherEventsInLargeOnes() {
    IngestRouter largeRouter =
        cluster.createRouter(cluster.startClient(Role.INGEST), RouterOptions.DEFAULT);
    ScriptedGateway upload = new ScriptedGateway(cluster, largeRouter, "", false);
    IntStream.range(0, 50_000).forEach(index -> upload.writeEvent("a1"));
    upload.writeFor(2000);
    assertThat(local.savedEvents.stream().map(SavedEvent::sequence)).hasSize(50_000).isSorted();
    assertThat(local.maxBatchEventCount).isLessThanOrEqualTo(2048);

    for (int count = 4_000; count <= 64_000; count *= 2) {
      IntStream.range(0, count).forEach(index -> upload.writeEvent("a" + index % 1000));
      upload.writeFor(1000);
    }
    assertThat(upload.writes).allMatch(write -> write.result == SAVED);
    assertThat(local.maxBatchEventCount).isGreaterThan(8192);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void limitsTheUnansweredEventsOfASourceAmongOthers(boolean backfill) {
    IngestRouter largeRouter =
        cluster.createRouter(cluster.startClient(Role.INGEST), RouterOptions.DEFAULT);
    ScriptedGateway upload = new ScriptedGateway(cluster, largeRouter, "", backfill);
    local.commitDelayNs = 20 * MS;
    for (int count = 4_000; count <= (backfill ? 16_000 : 64_000); count *= 2) {
      IntStream.range(0, count)
          .forEach(index -> upload.writeEvent("a" + (index % 2 == 0 ? 1 : index % 1000)));
      upload.writeFor(1000);
    }
    assertThat(upload.writes).allMatch(write -> write.result == SAVED);
    assertThat(local.maxUnansweredCountPerSource).isBetween(2048, 4096);
  }

  @Test
  void backfillWaitsForFrozenSources() {
    ScriptedGateway backlog = new ScriptedGateway(cluster, router, "", true);
    backlog.writeFor(100, "a2");
    local.frozenHandles.add(2L);
    backlog.writeFor(20_000, "a2", "a2");
    gateway.writeFor(500, "a1");
    local.frozenHandles.clear();
    backlog.writeFor(2000);
    assertThat(gateway.findMaxLatencyMs("a1")).isLessThan(20);
    assertThat(backlog.writes).allMatch(write -> write.result == SAVED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unreachablePartitionsThatFillInTurnDelayNoOtherPartition(boolean backfill) {
    String[] remoteIds =
        IntStream.range(0, 30).mapToObj(index -> "b" + index).toArray(String[]::new);
    for (String id : remoteIds) {
      cluster.addRemotePartition(id);
    }
    ScriptedGateway backlog = new ScriptedGateway(cluster, router, "", backfill);
    backlog.writeFor(10, remoteIds);
    backlog.writeFor(1000);
    PathConditions healthy = cluster.crossSiteConditions;
    cluster.crossSiteConditions = PathConditions.BLOCKED;
    for (String id : remoteIds) {
      IntStream.range(0, 1000).forEach(index -> backlog.writeEvent(id));
      backlog.writeFor(1000);
    }

    gateway.writeFor(
        1000, IntStream.range(0, 50).mapToObj(index -> "a" + index).toArray(String[]::new));
    gateway.writeFor(50);
    assertThat(gateway.findMaxLatencyMs("a")).isLessThan(20);

    cluster.crossSiteConditions = healthy;
    backlog.writeFor(3000);
    checkResults(gateway, backlog);
  }

  private void checkResults(ScriptedGateway... gateways) {
    long savedCount = 0;
    for (ScriptedGateway checked : gateways) {
      assertThat(checked.writes)
          .allMatch(write -> write.result == SAVED || write.result == OVERLOADED);
      savedCount += checked.writes.stream().filter(write -> write.result == SAVED).count();
    }
    assertThat(savedCount)
        .isEqualTo(local.savedEvents.size() + cluster.partitions.get(1).savedEvents.size());
    assertThat(router.getBufferedCount()).isZero();
  }
}
