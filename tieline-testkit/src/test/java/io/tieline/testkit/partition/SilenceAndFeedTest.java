package io.tieline.testkit.partition;

import static io.tieline.protocol.link.ViewStatus.DEGRADED;
import static io.tieline.protocol.link.ViewStatus.FRESH;
import static io.tieline.protocol.link.ViewStatus.STALE;
import static io.tieline.testkit.partition.ScriptedCluster.NULL;
import static io.tieline.testkit.partition.ScriptedCluster.createReading;
import static io.tieline.testkit.partition.ScriptedCluster.createTransformer;
import static io.tieline.testkit.partition.ScriptedCluster.createView;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.FeedToken;
import io.tieline.protocol.link.Proof;
import io.tieline.protocol.link.StaleReason;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SilenceAndFeedTest {
  private final ScriptedCluster cluster =
      new ScriptedCluster(
          List.of(
              List.of(
                  createTransformer("T1", 0, "M1"),
                  createTransformer("T2", 0, "M2"),
                  createView("substation/S", "transformer/T1", "transformer/T2"))));
  private final ScriptedPartition partition = cluster.getPartition(0);
  private long sequence;

  @Test
  void meterIsSilentUntilItReportsAndAfterTheTimeout() {
    assertThat(cluster.read("transformer/T1").status()).isEqualTo(DEGRADED);
    cluster.save(createReading("M1", 5, 100));
    cluster.runForMs(5_900);
    assertThat(cluster.read("transformer/T1").status()).isEqualTo(FRESH);
    cluster.save(createReading("M1", 4, 1), createReading("M1", 5, 100));
    cluster.runForMs(500);
    assertThat(cluster.read("meter/M1").status()).isEqualTo(DEGRADED);
    assertThat(cluster.read("transformer/T1").value())
        .containsEntry("power_w", 100L)
        .containsEntry("silent_power_w", 100L)
        .containsEntry("min_voltage_mv", NULL);
  }

  @Test
  void feedProofWaitsForDeferredPublishing() {
    cluster.save("gateway", List.of(createReading("M1", 1, 100)));
    cluster.confirmFeed(0, "gateway");
    cluster.runForMs(200);
    // The gateway has the second reading when this token arrives.
    long tokenNs = cluster.loop.getNowNs();
    long token = cluster.getTarget(0).createFeedToken("");
    cluster.runForMs(200);

    // Copying the rows to a mirror would publish them.
    cluster.cutPartitionIds.add(0);
    partition.stalled = true;
    cluster.submit(0, "gateway", false, List.of(createReading("M1", 2, 200)));
    int proposalCount = partition.getReplica().proposals.size();
    submitBacklog();
    partition.commitProposals(proposalCount);
    cluster.getTarget(0).confirmFeedAfterBatch("gateway", token);
    cluster.runForMs(1);
    ScriptedCluster.Read deferred = cluster.read("substation/S");
    assertThat(deferred.value()).containsEntry("power_w", 100L);
    assertThat(deferred.proof().feedTimeNs()).isLessThan(tokenNs - 2 * FeedToken.IMPORT_MASK);

    cluster.runForMs(150);
    ScriptedCluster.Read published = cluster.read("substation/S");
    assertThat(published.value()).containsEntry("power_w", 200L);
    assertThat(published.proof().feedTimeNs())
        .isBetween(tokenNs - 2 * FeedToken.IMPORT_MASK, tokenNs);
  }

  /** The feed may confirm a reading that only this owner's successor has saved. */
  @Test
  void aConfirmationCountsOnlyAfterALaterQuorumProof() {
    cluster.save("gateway", List.of(createReading("M1", 1, 100)));
    cluster.confirmFeed(0, "gateway");
    cluster.runForMs(200);
    long tokenNs = cluster.loop.getNowNs();
    long token = cluster.getTarget(0).createFeedToken("gateway");
    cluster.runForMs(200);

    partition.stalled = true;
    cluster.getTarget(0).confirmFeed("gateway", token);
    cluster.confirmFeed(0, "other");
    cluster.runForMs(200);
    assertThat(cluster.read("transformer/T1").proof().timeNs()).isGreaterThan(tokenNs);
    assertThat(cluster.read("transformer/T1").proof().feedTimeNs())
        .isLessThan(tokenNs - 2 * FeedToken.IMPORT_MASK);

    partition.commitProposals();
    assertThat(cluster.read("transformer/T1").proof().feedTimeNs())
        .isBetween(tokenNs - 2 * FeedToken.IMPORT_MASK, tokenNs);
  }

  @Test
  void rowThatASnapshotPublishesDependsOnItsNewFeed() {
    cluster.save(createReading("M1", 1, 100));
    partition.stalled = true;
    cluster.submit(0, "gateway", false, List.of(createReading("M1", 2, 200)));
    int proposalCount = partition.getReplica().proposals.size();
    submitBacklog();
    partition.commitProposals(proposalCount);
    assertThat(cluster.read("transformer/T1").value()).containsEntry("power_w", 100L);
    partition.writeLeaderSnapshot();

    ScriptedCluster.Read read = cluster.read("transformer/T1");
    assertThat(read.value()).containsEntry("power_w", 200L);
    assertThat(read.proof().hasFeeds()).isTrue();
    assertThat(read.proof().hasFeedTime()).isFalse();
  }

  @Test
  void failoversMarkNoMeterSilent() {
    for (int restart = 0; restart < 10; restart++) {
      cluster.save(createReading("M1", ++sequence, 100));
      partition.restartFollowerFromSnapshot();
      partition.deposeLeader();
      cluster.runForMs(1_500);
      partition.electLeader();
      cluster.runForMs(500);
      assertThat(cluster.read("transformer/T1").status()).isEqualTo(FRESH);
    }
  }

  @Test
  void timeWithoutAnOwnerCountsTowardSilence() {
    cluster.save(createReading("M1", 1, 100));
    partition.deposeLeader();
    cluster.runForMs(7_000);
    electLeaderAndWait();
    assertThat(cluster.read("transformer/T1").status()).isEqualTo(DEGRADED);
  }

  @ParameterizedTest
  @ValueSource(longs = {1_000, 5_000})
  void entryThatWaitedDuringAPauseDoesNotDelaySilence(long pauseMs) {
    cluster.runForMs(10_000);
    partition.defersFollower = true;
    cluster.save(createReading("M1", 1, 100));
    partition.stalled = true;
    cluster.runForMs(pauseMs);
    while (partition.applyNextEntryAtFollower()) {
      partition.defersFollower = false;
    }
    partition.deposeLeader();
    partition.getReplica().confirmRound();
    partition.stalled = false;
    partition.electLeader();
    cluster.runForMs(5_800 - pauseMs);
    assertThat(cluster.read("transformer/T1").status()).isEqualTo(FRESH);
    cluster.runForMs(600);
    assertThat(cluster.read("transformer/T1").status()).isEqualTo(DEGRADED);
  }

  @Test
  void newOwnerAcceptsBatchesAtOnceAndPublishesItsFirstTickDespiteThem() {
    cluster.save(createReading("M1", 1, 100));
    partition.deposeLeader();
    cluster.runForMs(7_000);
    partition.electLeader();
    List<EventResult> results = cluster.submit(0, "", false, List.of(createReading("M2", 1, 5)));
    submitBacklog();
    assertThat(partition.getHost().findOwnedTable(0)).isNull();
    partition.commitProposals(2);
    assertThat(results).containsExactly(EventResult.SAVED);
    assertThat(cluster.read("transformer/T1").value()).containsEntry("silent_power_w", 100L);
  }

  @Test
  void leaderThatLoggedNoTimeDoesNotHideAnOutage() {
    cluster.save(createReading("M1", 1, 100));
    partition.deposeLeader();
    cluster.runForMs(600_000);
    partition.restartReplicas();
    partition.getReplica().confirmRound();
    electLeaderAndWait();
    assertThat(cluster.read("transformer/T1").status()).isEqualTo(DEGRADED);
  }

  @Test
  void restartOfAllReplicasMarksEveryMeterSilentAndUnreachable() {
    runFeed("gateway", "M1", 200);
    partition.deposeLeader();
    partition.restartReplicas();
    electLeaderAndWait();
    assertThat(cluster.read("transformer/T1").value())
        .containsEntry("silent_power_w", 100L)
        .containsEntry("unreachable_meter_count", 1L);
  }

  @Test
  void lostFeedMakesOnlyItsViewsStaleUntilItReturns() {
    runFeed("lost", "M1", 200);
    runFeed("healthy", "M2", 1_200);
    assertThat(cluster.read("transformer/T2").status()).isEqualTo(FRESH);
    assertThat(cluster.read("meter/M1").status()).isEqualTo(STALE);
    assertThat(cluster.read("substation/S").freshness().reason())
        .isEqualTo(StaleReason.FEED_BEHIND);
    assertThat(cluster.read("substation/S").value())
        .containsEntry("stale_input_count", 1L)
        .containsEntry("stale_power_w", 100L);
    runFeed("healthy", "M2", 5_200);
    assertThat(cluster.read("substation/S").status()).isEqualTo(STALE);
    assertThat(cluster.read("substation/S").value())
        .containsEntry("stale_input_count", 1L)
        .containsEntry("silent_meter_count", 1L)
        .containsEntry("unreachable_meter_count", 1L);
    runFeed("lost", "M1", 100);
    assertThat(cluster.read("substation/S").status()).isEqualTo(FRESH);
  }

  @Test
  void meterThatIsSilentBehindAHealthyFeedIsNotUnreachable() {
    runFeed("gateway", "M1", 100);
    runFeed("gateway", "M2", 30_000);
    assertThat(cluster.read("transformer/T1").status()).isEqualTo(DEGRADED);
    assertThat(cluster.read("transformer/T1").value()).containsEntry("unreachable_meter_count", 0L);
  }

  @Test
  void newOwnerHasNoFeedProofUntilTheFeedEchoesItsOwnToken() {
    runFeed("gateway", "M1", 200);
    long oldToken = cluster.getTarget(0).createFeedToken("");
    long version = cluster.read("transformer/T1").version();
    partition.failOver();
    cluster.runForMs(300);
    cluster.getTarget(0).confirmFeed("gateway", oldToken);
    cluster.runForMs(20);
    assertThat(cluster.read("transformer/T1").proof().hasTime()).isFalse();
    cluster.confirmFeed(0, "gateway");
    cluster.runForMs(20);
    assertThat(cluster.read("transformer/T1").status()).isEqualTo(FRESH);
    assertThat(cluster.read("transformer/T1").version()).isEqualTo(version);
  }

  @ParameterizedTest
  @ValueSource(strings = {"new", "existing"})
  void feedThatTookAMeterBeforeAFailoverInheritsNoFeedTime(String feed) {
    runFeed("existing", "M2", 300);
    runFeed("former", "M1", 400);
    Proof earlier = cluster.read("transformer/T1").proof();
    cluster.save(feed, List.of(cluster.createCurrentReading("M1", ++sequence, 200)));
    partition.deposeLeader();
    electLeaderAndWait();

    assertThat(cluster.read("transformer/T1").proof().retainTimes(earlier).hasFeedTime()).isFalse();
    cluster.runForMs(1_000);
    assertThat(cluster.read("transformer/T1").proof().retainTimes(earlier).hasFeedTime()).isFalse();
  }

  @Test
  void feedThatConfirmedItsMetersKeepsItsFeedTimeAcrossAFailover() {
    runFeed("gateway", "M1", 400);
    Proof earlier = cluster.read("transformer/T1").proof();
    partition.restartFollowerFromSnapshot();
    partition.deposeLeader();
    electLeaderAndWait();

    assertThat(cluster.read("transformer/T1").proof().retainTimes(earlier).feedTimeNs())
        .isEqualTo(earlier.feedTimeNs());
  }

  @Test
  void restoredFeedIsFreshOnlyWithTheRowThatSaysSo() {
    runFeed("gateway", "M1", 100);
    cluster.runForMs(2_000);
    partition.stalled = true;
    cluster.confirmFeed(0, "gateway");
    cluster.runForMs(20);
    assertThat(cluster.read("transformer/T1").status()).isEqualTo(STALE);
    partition.commitProposals();
    assertThat(cluster.read("transformer/T1").status()).isEqualTo(FRESH);
    assertThat(cluster.read("transformer/T1").value()).containsEntry("stale_input_count", 0L);
  }

  @Test
  void restoredFeedHasItsNewProofWhenASnapshotPublishesTheViews() {
    runFeed("gateway", "M1", 100);
    cluster.runForMs(3_000);
    partition.stalled = true;
    submitBacklog();
    cluster.confirmFeed(0, "gateway");
    cluster.runForMs(1);
    int proposalCount = partition.getReplica().proposals.size();
    submitBacklog();
    partition.commitProposals(proposalCount);
    partition.writeLeaderSnapshot();

    assertThat(cluster.read("transformer/T1").status()).isEqualTo(FRESH);
  }

  @Test
  void feedNearTheTimeoutIsRestoredOnlyOnceItsProofsStopExpiring() {
    runFeed("gateway", "M1", 100);
    cluster.runForMs(1_200);
    for (int round = 0; round < 5; round++) {
      confirmWithLag(600);
      assertThat(cluster.read("transformer/T1").status()).isEqualTo(STALE);
      cluster.runForMs(500);
    }
    for (int round = 0; round < 22; round++) {
      confirmWithLag(600);
    }
    assertThat(cluster.read("transformer/T1").freshness().reason()).isNull();
  }

  private void confirmWithLag(long lagMs) {
    long token = cluster.getTarget(0).createFeedToken("") - lagMs * ScriptedCluster.NS_PER_MS;
    cluster.getTarget(0).confirmFeed("gateway", token);
    cluster.runForMs(100);
  }

  @Test
  void meterFollowsItsLastWriter() {
    runFeed("old", "M1", 100);
    runFeed("new", "M1", 2_000);
    assertThat(cluster.read("transformer/T1").status()).isEqualTo(FRESH);
    assertThat(cluster.getTarget(0).hasFeed("old")).isFalse();
    assertThat(cluster.getTarget(0).hasFeed("new")).isTrue();
  }

  @Test
  void feedThatRegainsAMeterIsNotLostByItsFormerProof() {
    runFeed("gateway", "M1", 300);
    cluster.save(cluster.createCurrentReading("M1", ++sequence, 100));
    cluster.runForMs(800);
    cluster.save("gateway", List.of(cluster.createCurrentReading("M1", ++sequence, 100)));
    cluster.runForMs(400);
    assertThat(cluster.read("transformer/T1").value()).containsEntry("unreachable_meter_count", 0L);
  }

  private void runFeed(String feed, String meterId, long durationMs) {
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 100) {
      cluster.save(feed, List.of(cluster.createCurrentReading(meterId, ++sequence, 100)));
      cluster.confirmFeed(0, feed);
      cluster.runForMs(100);
    }
  }

  /** Returns at the first moment at which the new owner serves rows. */
  private void electLeaderAndWait() {
    partition.electLeader();
    assertThat(
            cluster.world.runUntil(
                () -> partition.getHost().findOwnedTable(0) != null, 1_000_000_000))
        .isTrue();
  }

  /** Submits a batch that is large enough to defer publishing. */
  private void submitBacklog() {
    cluster.submit(
        0,
        "",
        false,
        LongStream.range(0, 20_000)
            .mapToObj(index -> createReading("M2", index << 20, 1))
            .toList());
  }
}
