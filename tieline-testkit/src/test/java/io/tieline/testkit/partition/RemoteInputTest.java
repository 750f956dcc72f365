package io.tieline.testkit.partition;

import static io.tieline.protocol.link.ViewStatus.FRESH;
import static io.tieline.protocol.link.ViewStatus.STALE;
import static io.tieline.testkit.partition.ScriptedCluster.createReading;
import static io.tieline.testkit.partition.ScriptedCluster.createTransformer;
import static io.tieline.testkit.partition.ScriptedCluster.createView;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.explain.Explanation;
import io.tieline.engine.partition.explain.Explanation.Kind;
import io.tieline.protocol.link.PartialAddress;
import io.tieline.protocol.link.PartialLayout;
import io.tieline.protocol.link.Proof;
import io.tieline.protocol.link.StaleReason;
import io.tieline.testkit.partition.ScriptedCluster.Read;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two partitions, each with a region that links the transformers of both. */
class RemoteInputTest {
  private final ScriptedCluster cluster =
      new ScriptedCluster(
          List.of(
              List.of(
                  createTransformer("A", 0, "MA"),
                  createView("region/RA", "transformer/A", "transformer/B")),
              List.of(
                  createTransformer("B", 0, "MB"),
                  createView("region/RB", "transformer/A", "transformer/B"))));

  @BeforeEach
  void saveReadings() {
    cluster.save(createReading("MA", 1, 1));
    cluster.save(createReading("MB", 1, 20));
    cluster.runForMs(100);
  }

  @Test
  void partitionsThatLinkEachOtherStayFreshWhileIdle() {
    long version = cluster.read("region/RA").version();
    for (int step = 0; step < 50; step++) {
      cluster.runForMs(100);
      assertThat(cluster.read("region/RA").status()).isEqualTo(FRESH);
      assertThat(cluster.read("region/RB").status()).isEqualTo(FRESH);
    }
    assertThat(cluster.read("region/RA").version()).isEqualTo(version);
    assertThat(cluster.read("region/RA").value()).containsEntry("power_w", 21L);
  }

  @Test
  void cutInputIsHeldAndFlaggedWhileTheOthersUpdate() {
    cluster.cutPartitionIds.add(1);
    cluster.save(createReading("MA", 2, 300));
    cluster.save(createReading("MB", 2, 4_000));
    cluster.runForMs(1_200);
    Read region = cluster.read("region/RA");
    assertThat(region.status()).isEqualTo(STALE);
    assertThat(region.proof().reason()).isEqualTo(StaleReason.INPUT_UNREACHABLE);
    assertThat(region.value())
        .containsEntry("power_w", 320L)
        .containsEntry("stale_input_count", 1L)
        .containsEntry("stale_power_w", 20L);
    assertThat(cluster.read("region/RB").status()).isEqualTo(FRESH);

    cluster.cutPartitionIds.clear();
    cluster.world.runUntil(() -> cluster.read("region/RA").status() == FRESH, 200_000_000);
    assertThat(cluster.read("region/RA").value())
        .containsEntry("power_w", 4_300L)
        .containsEntry("stale_input_count", 0L);
  }

  @Test
  void inputProofCountsOnlyOnceItsRowsAreApplied() {
    cluster.getPartition(0).stalled = true;
    long beforeSaveNs = cluster.loop.getNowNs();
    cluster.save(createReading("MB", 2, 4_000));
    cluster.runForMs(200);
    // The owner's own proof advances, as when a heartbeat overtakes a slow entry.
    cluster.getPartition(0).getReplica().confirmRound();
    cluster.confirmFeed(0, "unused");
    cluster.runForMs(1);
    assertThat(cluster.read("transformer/A").proof().timeNs()).isGreaterThan(beforeSaveNs);
    assertThat(cluster.read("region/RA").value()).containsEntry("power_w", 21L);
    assertThat(cluster.read("region/RA").proof().timeNs()).isLessThanOrEqualTo(beforeSaveNs);
  }

  @Test
  void failoverDuringACutKeepsTheRowsAndEstimatesTheAge() {
    long cutWallClockMs = cluster.loop.getWallClockMs();
    cluster.cutPartitionIds.add(1);
    cluster.runForMs(5_000);
    cluster.getPartition(0).failOver();
    cluster.runForMs(2_000);
    Read region = cluster.read("region/RA");
    assertThat(region.proof().hasTime()).isFalse();
    assertThat(region.proof().estimatedWallClockMs())
        .isBetween(cutWallClockMs - 100, cutWallClockMs + 2);
    assertThat(region.value()).containsEntry("power_w", 21L).containsEntry("stale_input_count", 1L);
  }

  @Test
  void healthyFailoverChangesNoValue() {
    long version = cluster.read("region/RA").version();
    cluster.getPartition(0).failOver();
    cluster.runForMs(2_000);
    assertThat(cluster.read("region/RA").status()).isEqualTo(FRESH);
    assertThat(cluster.read("region/RA").version()).isEqualTo(version);
  }

  @Test
  void rowsThatArriveDuringAnAbortedTransferAreLoggedAfterIt() {
    cluster.getPartition(0).getReplica().transferring = true;
    cluster.save(createReading("MB", 2, 4_000));
    cluster.runForMs(200);
    cluster.getPartition(0).getReplica().transferring = false;
    cluster.runForMs(50);
    assertThat(cluster.read("region/RA").value()).containsEntry("power_w", 4_001L);
  }

  @Test
  void ownersNameTheLinkAndTheFeedThatMakeAViewStale() {
    cluster.save("gateway", List.of(createReading("MB", 2, 20)));
    cluster.runForMs(1_500);
    Explanation link = explain(0, "region/RA").causes().getFirst();
    assertThat(link)
        .extracting(Explanation::kind, Explanation::subject, Explanation::partitionId)
        .containsExactly(
            Kind.LINK,
            new PartialAddress("region", "transformer", List.of("B")).encode().toString(),
            1);
    assertThat(explain(1, link.subject()).causes())
        .singleElement()
        .extracting(Explanation::kind, Explanation::subject)
        .containsExactly(Kind.FEED, "gateway");
    cluster.runForMs(6_000);
    assertThat(explain(1, "transformer/B").causes().getLast().message())
        .contains("lost feed gateway", "MB");
    assertThat(explain(1, "transformer/A").kind()).isEqualTo(Kind.NOT_FOUND);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rolledBackInputEndsEveryEarlierProof(boolean parentFailsOver) {
    MirrorTable mirror = cluster.getMirror(1);
    long[] oldRow = new long[PartialLayout.MAX_LENGTH];
    oldRow = Arrays.copyOf(oldRow, mirror.readRow(0, oldRow));
    cluster.save(createReading("MB", 2, 4_000));
    cluster.runForMs(100);
    Proof earlier = cluster.read("region/RA").proof();

    cluster.cutPartitionIds.add(1);
    mirror.historyId = 1L << 40;
    mirror.setRow(0, mirror.getVersion(0) + 1, oldRow, 0);
    mirror.setProofs(Map.of(0, new Proof(Proof.NO_TIME, 1, StaleReason.INPUT_UNREACHABLE)));
    cluster.runForMs(20);
    if (parentFailsOver) {
      cluster.getPartition(0).failOver();
      cluster.runForMs(20);
    }

    Read region = cluster.read("region/RA");
    assertThat(region.value()).containsEntry("power_w", 21L);
    assertThat(region.proof().retainTimes(earlier).hasTime()).isFalse();

    cluster.cutPartitionIds.clear();
    cluster.runForMs(200);
    assertThat(cluster.read("region/RA").status()).isEqualTo(FRESH);
    earlier = cluster.read("region/RA").proof();
    cluster.getPartition(0).failOver();
    cluster.runForMs(10);
    assertThat(cluster.read("region/RA").proof().retainTimes(earlier).hasTime()).isTrue();
  }

  @Test
  void newFeedOfAnInputEndsTheEarlierFeedTimeAcrossAFailover() {
    Proof earlier = cluster.read("region/RA").proof();
    cluster.save("gateway", List.of(cluster.createCurrentReading("MB", 2, 4_000)));
    cluster.runForMs(40);
    cluster.cutPartitionIds.add(1);
    cluster.getPartition(0).failOver();
    cluster.runForMs(20);

    Read region = cluster.read("region/RA");
    assertThat(region.value()).containsEntry("power_w", 4_001L);
    assertThat(region.proof().retainTimes(earlier).timeNs()).isEqualTo(earlier.timeNs());
    assertThat(region.proof().retainTimes(earlier).hasFeedTime()).isFalse();
  }

  private Explanation explain(int partitionId, String view) {
    return requireNonNull(
        cluster.getPartition(partitionId).getHost().explain(partitionId, ActorAddress.parse(view)));
  }
}
