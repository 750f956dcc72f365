package io.tieline.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

final class KafkaLagMonitorTest {
  private static final long SECOND_NS = 1_000_000_000L;
  private static final TopicPartition FIRST = new TopicPartition("readings", 0);
  private static final TopicPartition SECOND = new TopicPartition("readings", 1);

  private final KafkaLagMonitor monitor = createMonitor("first", 0);

  private static KafkaLagMonitor createMonitor(String feed, Integer... partitions) {
    return new KafkaLagMonitor(
        new KafkaSource.Options("", "readings", List.of(partitions), "group", Map.of()),
        feed,
        6_000);
  }

  private static void addSample(
      KafkaLagMonitor monitor, long second, long firstEnd, long secondEnd) {
    monitor.addSample(
        new KafkaProbe.Sample(second * SECOND_NS, Map.of(FIRST, firstEnd, SECOND, secondEnd)));
  }

  /** Returns offset 10 of partition 1, as {@code reader} commits it after being current so long. */
  private static Map<TopicPartition, OffsetAndMetadata> createOffsets(
      KafkaLagMonitor reader, int durationSeconds) {
    String metadata = "";
    for (int second = 0; second <= durationSeconds; second++) {
      addSample(reader, second, 10, 10);
      metadata = reader.formatMetadata(SECOND, 10);
    }
    return Map.of(SECOND, new OffsetAndMetadata(10, metadata));
  }

  private Optional<Long> pollCommonMark(long position) {
    return monitor.pollFeedMarks(Map.of(FIRST, position), 0).map(FeedMarks::commonMark);
  }

  /** Returns the second of the mark, after a record at second 101 that no other source reads. */
  private long pollMarkAfterKeys(int... keys) {
    monitor.setGroupOffsets(createOffsets(createMonitor("second", 1), 6));
    for (int key : keys) {
      monitor.recordKey("M1", new byte[] {(byte) key});
      monitor.recordKey("M2", new byte[0]);
    }
    addSample(monitor, 100, 10, 10);
    addSample(monitor, 101, 10, 11);
    return pollCommonMark(10).orElseThrow() / SECOND_NS;
  }

  @Test
  void aRecordIsCurrentOnlyIfASampleShowsThat() {
    assertThat(monitor.findFirstCurrentOffset(FIRST, 100 * SECOND_NS)).isEqualTo(Long.MAX_VALUE);
    addSample(monitor, 100, 5, 0);
    assertThat(monitor.findFirstCurrentOffset(FIRST, 101 * SECOND_NS)).isEqualTo(5);
    assertThat(monitor.findFirstCurrentOffset(FIRST, 107 * SECOND_NS)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void waitsForAPartitionThatTheSameFeedReadBefore() {
    monitor.setGroupOffsets(createOffsets(createMonitor("first", 0, 1), 60));
    addSample(monitor, 100, 10, 10);
    addSample(monitor, 101, 10, 11);
    assertThat(pollCommonMark(10)).hasValue(100 * SECOND_NS);
  }

  @Test
  void waitsForAnotherFeedOnlyUntilTheMetersHaveJoinedIt() {
    addSample(monitor, 100, 10, 11);
    monitor.setGroupOffsets(createOffsets(createMonitor("second", 1), 5));
    assertThat(pollCommonMark(10)).isEmpty();
    monitor.setGroupOffsets(createOffsets(createMonitor("second", 1), 6));
    assertThat(pollCommonMark(10)).hasValue(100 * SECOND_NS);
  }

  @Test
  void waitsForEveryPartitionAfterARecordWithoutAKey() {
    monitor.setGroupOffsets(createOffsets(createMonitor("second", 1), 6));
    monitor.recordKey("M1", null);
    addSample(monitor, 100, 10, 10);
    addSample(monitor, 101, 10, 11);
    assertThat(pollCommonMark(10)).hasValue(100 * SECOND_NS);
  }

  @Test
  void waitsForEveryPartitionAfterAMetersKeyHasChanged() {
    assertThat(pollMarkAfterKeys(1, 2)).isEqualTo(100);
  }

  @Test
  void doesNotWaitForAnotherFeedWhileEachMeterKeepsItsKey() {
    assertThat(pollMarkAfterKeys(1, 1)).isEqualTo(101);
  }

  /** An expected failure: only a record that nobody reads shows that the meter's key varies. */
  @Test
  void waitsForTheFirstRecordWithAnotherKey() {
    long markSecond = pollMarkAfterKeys(1);
    assertThatThrownBy(() -> assertThat(markSecond).as("markSecond").isEqualTo(100))
        .hasMessageContaining("markSecond");
  }

  @Test
  void anUnreachableSiteOfAnotherSourceHoldsBackOnlyThatSite() {
    monitor.recordKey("M1", null);
    monitor.setGroupOffsets(Map.of(SECOND, new OffsetAndMetadata(10, " sites=7:12,10")));
    for (int index = 0; index < 4; index++) {
      addSample(monitor, 100 + index, 10, 10 + index);
    }
    Map<TopicPartition, Long> positions = Map.of(FIRST, 10L);
    assertThat(monitor.pollFeedMarks(positions, 8))
        .as("the marks in another topology")
        .hasValue(new FeedMarks(100 * SECOND_NS, List.of()));
    assertThat(monitor.pollFeedMarks(positions, 7))
        .hasValue(new FeedMarks(100 * SECOND_NS, List.of(102 * SECOND_NS, 100 * SECOND_NS)));
  }

  @Test
  void restartsTheFeedWhenItStopsWaitingForANewPartition() {
    addSample(monitor, 100, 10, 0);
    monitor.setGroupOffsets(createOffsets(createMonitor("second", 1), 6));
    assertThat(monitor.releaseNewPartitions()).isFalse();
    assertThat(monitor.dependsOnPartition(SECOND)).isTrue();

    addSample(monitor, 101, 10, 11);
    assertThat(monitor.releaseNewPartitions()).isTrue();
    assertThat(monitor.dependsOnPartition(SECOND)).isFalse();
    assertThat(monitor.releaseNewPartitions()).isFalse();
  }

  @Test
  void samplesOfADiscardedLogDoNotBlockLaterOnes() {
    for (int second = 0; second < 200; second++) {
      addSample(monitor, second, 3_000, 0);
    }
    addSample(monitor, 200, 20, 0);
    assertThat(pollCommonMark(20)).hasValue(200 * SECOND_NS);
  }
}
