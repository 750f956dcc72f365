package io.tieline.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.protocol.cluster.ActorRemoval;
import io.tieline.protocol.cluster.PublishedVersion;
import io.tieline.protocol.cluster.SiteEpoch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class PartitionReplayTest {
  private static final TopicPartition PARTITION = new TopicPartition("readings", 0);
  private static final List<SiteEpoch.Loss> LOSSES = List.of(new SiteEpoch.Loss(50_000, 60_000));
  private static final long NOW_UNIX_MS = 61_000;

  private final List<CompletableFuture<List<ActorRemoval>>> removalResponses = new ArrayList<>();
  private final PartitionReplay replay = createReplay(null, List.of());
  private List<Long> absentVersions = List.of();
  private List<Long> firstVersions = List.of();
  private List<PublishedVersion> observedVersions = List.of();
  private int actorHash = 1_000;

  @BeforeEach
  void addMark() {
    replay.markOffset(1_000, 500);
  }

  private static ReplayRange startPass(
      PartitionReplay replay, long position, long topologyRevision) {
    ReplayRange range = replay.startPass(position, topologyRevision, NOW_UNIX_MS);
    assertThat(range).isNotNull();
    return Objects.requireNonNull(range);
  }

  @Test
  void aReplayAfterATruncationStartsWhereTheLogsDiverged() {
    replay.rewindTo(1);
    replay.addLosses(LOSSES, 11, NOW_UNIX_MS);
    assertThat(startPass(replay, 11, 0).startOffset()).isEqualTo(1);
  }

  @Test
  void unknownMetersAreReplayedAgainAfterATopologyChangeOrARestart() {
    replay.addLosses(LOSSES, 600, NOW_UNIX_MS);
    startPass(replay, 600, 0);
    replay.createUnknownListener(500, 600, 0).accept(UnknownRecordsTest.createEvent("N"));
    replay.finishPass();
    assertThat(replay.unknownRecords.listDueProbes(0)).isEmpty();
    assertThat(replay.startPass(700, 0, NOW_UNIX_MS)).isNull();

    assertThat(replay.unknownRecords.listDueProbes(1)).hasSize(1);
    replay.unknownRecords.finishProbe("N", false);
    ReplayRange repeated = startPass(replay, 700, 1);
    PartitionReplay successor =
        createReplay(new OffsetAndMetadata(700, replay.markOffset(NOW_UNIX_MS, 700)), LOSSES);
    for (ReplayRange range : List.of(repeated, startPass(successor, 700, 1))) {
      assertThat(List.of(range.startOffset(), range.endOffset())).containsExactly(500L, 600L);
      assertThat(Stream.of("N", "M").filter(range.ids()::mayContain)).containsExactly("N");
    }
    replay.finishPass();
    assertThat(replay.startPass(700, 2, NOW_UNIX_MS)).isNull();
  }

  @Test
  void aLossDuringAPassStaysUnfinishedAfterThatPass() {
    replay.deferEvent("M", 550, 560);
    startPass(replay, 600, 0);
    replay.addLosses(LOSSES, 600, NOW_UNIX_MS);
    replay.finishPass();

    PartitionReplay successor =
        createReplay(new OffsetAndMetadata(600, replay.markOffset(NOW_UNIX_MS, 600)), LOSSES);
    successor.addLosses(LOSSES, 600, NOW_UNIX_MS);
    assertThat(startPass(successor, 600, 0).startOffset()).isEqualTo(500);
    assertThat(startPass(replay, 600, 0).startOffset()).isEqualTo(500);
  }

  @Test
  void aDeferredEventHoldsTheOffsetUntilItsPassHasFinished() {
    replay.deferEvent("M", 550, 560);
    startPass(replay, 600, 0);
    replay.deferEvent("M", 600, 610);
    assertThat(replay.getFirstRefusedOffset()).isEqualTo(550);
    replay.finishPass();
    assertThat(replay.getFirstRefusedOffset()).isEqualTo(600);
    startPass(replay, 610, 0);
    replay.finishPass();
    assertThat(replay.getFirstRefusedOffset()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void omitsTheMetersOfOtherSitesOnlyWhereThisProcessKnowsThem() {
    PartitionReplay successor =
        createReplay(new OffsetAndMetadata(550, replay.markOffset(55_000, 550)), List.of());
    successor.addLosses(LOSSES, 600, NOW_UNIX_MS);
    startPass(successor, 600, 0);
    assertThat(successor.createIdFilter(549, "A"::equals)).accepts("A", "B");
    assertThat(successor.createIdFilter(550, "A"::equals)).accepts("A").rejects("B");
  }

  private PartitionReplay createReplay(
      @Nullable OffsetAndMetadata committed, List<SiteEpoch.Loss> knownLosses) {
    return new PartitionReplay(
        PARTITION,
        committed,
        knownLosses,
        (versions, observed) -> {
          firstVersions = versions;
          observedVersions = observed;
          removalResponses.add(new CompletableFuture<>());
          return removalResponses.getLast();
        });
  }

  /** Completes the last request with the removal of meter B by version 2 of site 1. */
  private void completeRemovalRequest() {
    removalResponses
        .getLast()
        .complete(
            List.of(
                new ActorRemoval(
                    ActorAddress.parse("meter/B"),
                    1,
                    2,
                    absentVersions,
                    ActorRemoval.Addition.UNKNOWN)));
  }

  /** Reads up to {@code position}, and has one site confirm its entry of {@code versions}. */
  private void proveVersion(long position, List<Long> versions, int siteIndex) {
    replay.removals.recordVersions(position, versions);
    replay.removals.startProof(siteIndex);
    replay.removals.finishProof(
        new PublishedVersion(siteIndex, versions.get(siteIndex), actorHash));
  }

  /** Checks this process, and a successor that has only its metadata. */
  private void assertOmitsBelow(long expectedOffset) {
    PartitionReplay successor =
        createReplay(new OffsetAndMetadata(550, replay.markOffset(55_000, 550)), List.of());
    for (RemovalHistory history : List.of(replay.removals, successor.removals)) {
      assertThat(history.loadRemovals(500)).isFalse();
      completeRemovalRequest();
      assertThat(history.loadRemovals(500)).isTrue();
      assertThat(history.precedesRemoval("B", expectedOffset - 1)).isTrue();
      assertThat(history.precedesRemoval("B", expectedOffset)).isFalse();
    }
  }

  @Test
  void keepsTheRecordsThatWereReadWhileTheMapMayHaveLagged() {
    CompletableFuture<Long> version = new CompletableFuture<>();
    TopologyVersionPoller poller =
        new TopologyVersionPoller(siteIndex ->
            version.thenApply(number -> new PublishedVersion(siteIndex, number, actorHash)));
    replay.removals.recordVersions(510, List.of(1L, 1L));
    poller.pollVersions(2, List.of(replay.removals), 0);
    // The reply is delayed until both changes have finished, and the new device has reported.
    replay.removals.recordVersions(540, List.of(1L, 1L));
    version.complete(1L);
    poller.pollVersions(2, List.of(replay.removals), 1);
    replay.removals.recordVersions(540, List.of(3L, 3L));
    assertOmitsBelow(510);
  }

  @Test
  void keepsTheRecordsAfterARemovalIfAnotherSiteMayHaveAddedTheMeter() {
    proveVersion(510, List.of(1L, 1L), 1);
    proveVersion(520, List.of(2L, 2L), 1);
    assertOmitsBelow(510);
  }

  @Test
  void omitsTheRecordsUpToARemovalThatEverySiteConfirmsAsItsLastChange() {
    proveVersion(510, List.of(1L, 1L), 1);
    proveVersion(520, List.of(2L, 2L), 1);
    proveVersion(530, List.of(2L, 2L), 0);
    proveVersion(530, List.of(2L, 2L), 1);
    assertOmitsBelow(530);
  }

  @Test
  void keepsTheRecordsAboveTheLowestProofOfAnySite() {
    proveVersion(510, List.of(1L, 1L), 1);
    proveVersion(520, List.of(2L, 2L), 0);
    proveVersion(530, List.of(2L, 2L), 1);
    assertOmitsBelow(520);
  }

  private void proveAllVersions(long position, List<Long> versions) {
    for (int siteIndex = 0; siteIndex < versions.size(); siteIndex++) {
      proveVersion(position, versions, siteIndex);
    }
  }

  @Test
  void omitsTheRecordsBetweenARemovalAndTheAddition() {
    proveAllVersions(510, List.of(1L, 1L));
    proveAllVersions(510, List.of(2L, 2L));
    proveAllVersions(530, List.of(2L, 2L));
    proveAllVersions(540, List.of(3L, 3L));
    assertOmitsBelow(530);
  }

  @Test
  void omitsTheRecordsAfterARemovalThatPrecedesTheReplayRange() {
    proveAllVersions(100, List.of(1L, 1L));
    proveAllVersions(110, List.of(1L, 2L));
    proveAllVersions(120, List.of(2L, 2L));
    proveAllVersions(530, List.of(2L, 2L));
    assertOmitsBelow(530);
  }

  @Test
  void omitsTheRecordsOfAnAbsentMeterAfterFurtherChanges() {
    proveAllVersions(100, List.of(1L, 1L));
    proveAllVersions(110, List.of(2L, 2L));
    proveAllVersions(120, List.of(3L, 3L));
    proveAllVersions(530, List.of(4L, 4L));
    proveAllVersions(540, List.of(5L, 5L));
    absentVersions = List.of(4L, 4L);
    assertOmitsBelow(530);
    assertThat(firstVersions).containsExactly(1L, 1L);
  }

  @Test
  void keepsTheRecordsThatWereReadTwentyChangesAfterTheRemoval() {
    proveAllVersions(100, List.of(1L, 1L));
    proveAllVersions(510, List.of(2L, 2L));
    proveAllVersions(520, List.of(40L, 40L));
    proveAllVersions(530, List.of(42L, 42L));
    proveAllVersions(540, List.of(42L, 42L));
    proveAllVersions(540, List.of(44L, 44L));
    absentVersions = List.of(42L, 42L);
    assertOmitsBelow(530);
  }

  @Test
  void needsNoProofFromASiteThatTheAdditionHasSkipped() {
    proveAllVersions(510, List.of(1L, 1L));
    proveVersion(530, List.of(1L, 2L), 1);
    proveVersion(540, List.of(1L, 3L), 1);
    absentVersions = List.of(ActorRemoval.SKIPPED_SITE, 2L);
    assertOmitsBelow(530);
  }

  @Test
  void reportsTheHashOfALostChangeWhoseVersionIsUsedAgainAlsoAfterARestart() {
    proveAllVersions(510, List.of(1L, 1L));
    proveAllVersions(520, List.of(1L, 2L));
    actorHash = 2_000;
    proveAllVersions(530, List.of(1L, 3L));
    actorHash = 3_000;
    proveVersion(540, List.of(1L, 3L), 1);
    assertOmitsBelow(520);
    assertThat(observedVersions)
        .containsExactly(new PublishedVersion(1, 2, 1_000), new PublishedVersion(1, 3, 2_000));
  }

  @Test
  void appliesTheProofsThatFollowTheRemovalQuery() {
    proveAllVersions(510, List.of(1L, 1L));
    proveAllVersions(520, List.of(2L, 2L));
    assertOmitsBelow(520);
    proveAllVersions(530, List.of(2L, 2L));
    assertThat(replay.removals.precedesRemoval("B", 529)).isTrue();
    assertThat(replay.removals.precedesRemoval("B", 530)).isFalse();
  }

  @Test
  void keepsTheRecordsAfterAnAdditionThatATakeoverHasLost() {
    proveAllVersions(510, List.of(1L, 1L));
    proveAllVersions(520, List.of(2L, 2L));
    proveAllVersions(530, List.of(2L, 3L));
    proveAllVersions(540, List.of(2L, 2L));
    assertOmitsBelow(520);
  }

  /** Returns the history of cluster 9, which is restored from {@code origin}. */
  private RemovalHistory inheritHistory(OffsetAndMetadata offset, SiteEpoch.Origin origin) {
    RemovalHistory history = createReplay(null, List.of()).removals;
    history.inheritMetadata(
        offset.metadata(),
        new KafkaTopic(9, Uuid.ONE_UUID, Set.of()).findSharedVersion(offset, origin));
    history.recordVersions(0, List.of(3L, 3L));
    if (history.blocksReading(0)) {
      completeRemovalRequest();
    }
    assertThat(history.blocksReading(0)).isFalse();
    return history;
  }

  @Test
  void aRestoredClusterInheritsOnlyTheRemovalsOfItsOwnHistory() {
    proveVersion(510, List.of(1L, 1L), 1);
    proveVersion(520, List.of(2L, 2L), 0);
    proveVersion(520, List.of(2L, 2L), 1);
    String metadata = replay.markOffset(55_000, 520);
    SiteEpoch.Origin origin = new SiteEpoch.Origin(7, 3);
    OffsetAndMetadata end = new OffsetAndMetadata(520);
    for (OffsetAndMetadata offset :
        List.of(
            new KafkaTopic(7, Uuid.ONE_UUID, Set.of()).tagOffset(end, metadata),
            new KafkaTopic(8, Uuid.ONE_UUID, Set.of())
                .tagOffset(end, metadata + KafkaTopic.formatOrigin(origin)))) {
      assertThat(inheritHistory(offset, origin).precedesRemoval("B", 519)).isTrue();
      assertThat(inheritHistory(offset, origin).precedesRemoval("B", 520)).isFalse();
      assertThat(inheritHistory(offset, new SiteEpoch.Origin(7, 1)).precedesRemoval("B", 510))
          .isFalse();
      assertThat(inheritHistory(offset, new SiteEpoch.Origin(5, 3)).precedesRemoval("B", 0))
          .isFalse();
    }
  }

  @Test
  void omitsTheRecordsBeforeAMetersRemovalAlsoAfterARestart() {
    replay.removals.recordVersions(0, List.of(1L, 1L));
    proveVersion(520, List.of(1L, 1L), 1);
    replay.removals.recordVersions(520, List.of(1L, 2L));
    replay.removals.recordVersions(530, List.of(1L, 3L));
    PartitionReplay successor =
        createReplay(new OffsetAndMetadata(550, replay.markOffset(55_000, 550)), List.of());
    for (PartitionReplay process : List.of(replay, successor)) {
      process.addLosses(LOSSES, 600, NOW_UNIX_MS);
      startPass(process, 600, 0);
      assertThat(process.removals.loadRemovals(500)).isFalse();
      completeRemovalRequest();
      assertThat(process.removals.loadRemovals(500)).isTrue();
      assertThat(process.createIdFilter(519, id -> true)).accepts("A").rejects("B");
      assertThat(process.createIdFilter(520, id -> true)).accepts("A", "B");
    }
  }

  @Test
  void uncommittedRecordsWaitForTheRemovalsDuringARestart() {
    proveVersion(540, List.of(1L, 1L), 1);
    RemovalHistory successor =
        createReplay(new OffsetAndMetadata(500, replay.markOffset(55_000, 500)), List.of())
            .removals;
    successor.recordVersions(500, List.of(1L, 3L));
    assertThat(successor.blocksReading(500)).isTrue();
    removalResponses.getLast().completeExceptionally(new IOException("no answer"));
    assertThat(successor.blocksReading(500)).isTrue();
    completeRemovalRequest();
    assertThat(successor.blocksReading(500)).isFalse();
    assertThat(successor.precedesRemoval("B", 539)).isTrue();
    assertThat(successor.precedesRemoval("B", 540)).isFalse();

    successor.rewindTo(510);
    assertThat(successor.precedesRemoval("B", 510)).isFalse();
  }
}
