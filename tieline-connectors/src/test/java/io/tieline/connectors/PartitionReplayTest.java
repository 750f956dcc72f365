package io.tieline.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.cluster.SiteEpoch;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class PartitionReplayTest {
  private static final TopicPartition PARTITION = new TopicPartition("readings", 0);
  private static final List<SiteEpoch.Loss> LOSSES = List.of(new SiteEpoch.Loss(50_000, 60_000));
  private static final long NOW_UNIX_MS = 61_000;

  private final PartitionReplay replay = new PartitionReplay(PARTITION, null, List.of());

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
    replay.getUnknownIds().addId("N");
    replay.finishPass();
    assertThat(replay.startPass(700, 0, NOW_UNIX_MS)).isNull();

    ReplayRange repeated = startPass(replay, 700, 1);
    PartitionReplay successor =
        new PartitionReplay(
            PARTITION, new OffsetAndMetadata(700, replay.markOffset(NOW_UNIX_MS, 700)), LOSSES);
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
        new PartitionReplay(
            PARTITION, new OffsetAndMetadata(600, replay.markOffset(NOW_UNIX_MS, 600)), LOSSES);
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
        new PartitionReplay(
            PARTITION, new OffsetAndMetadata(550, replay.markOffset(55_000, 550)), List.of());
    successor.addLosses(LOSSES, 600, NOW_UNIX_MS);
    startPass(successor, 600, 0);
    assertThat(successor.createIdFilter(549, "A"::equals)).accepts("A", "B");
    assertThat(successor.createIdFilter(550, "A"::equals)).accepts("A").rejects("B");
  }
}
