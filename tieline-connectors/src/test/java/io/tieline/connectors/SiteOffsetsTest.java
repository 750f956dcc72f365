package io.tieline.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.ingest.SiteProgress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

final class SiteOffsetsTest {
  private static final TopicPartition PARTITION = new TopicPartition("readings", 0);
  private static final long NO_EVENT = Long.MAX_VALUE;

  private CompletableFuture<List<SiteProgress>> request = new CompletableFuture<>();
  private final SiteOffsets offsets = new SiteOffsets(this::startRequest);
  private long revision = 7;
  private long position;
  private long refusalNs = Long.MIN_VALUE;

  private CompletableFuture<List<SiteProgress>> startRequest() {
    request = new CompletableFuture<>();
    return request;
  }

  /**
   * Answers the open request, and writes one record, which is accepted at the time of its end
   * offset. The second site is unreachable.
   */
  private void writeRecord(long oldestNs) {
    request.complete(
        List.of(
            new SiteProgress(position, oldestNs, refusalNs),
            new SiteProgress(position, 1, Long.MIN_VALUE)));
    offsets.updateOffsets(Map.of(PARTITION, ++position), revision);
  }

  private List<Long> commitOffset(long offset) {
    OffsetAndMetadata safe = new OffsetAndMetadata(offset);
    offsets.recordSafeOffsets(Map.of(PARTITION, safe), Map.of(PARTITION, position));
    return SiteOffsets.parseOffsets(offsets.appendMetadata(PARTITION, safe).metadata(), revision);
  }

  @Test
  void aSiteAdvancesOnlyToItsFirstUnansweredEvent() {
    writeRecord(NO_EVENT);
    writeRecord(NO_EVENT);
    assertThat(commitOffset(0)).containsExactly(1L, 0L);
    writeRecord(2);
    writeRecord(2);
    assertThat(commitOffset(0)).containsExactly(1L, 0L);
    writeRecord(3);
    assertThat(commitOffset(0)).containsExactly(2L, 0L);
  }

  @Test
  void aRefusalStopsItsSiteUntilTheCommittedOffsetHasPassedIt() {
    writeRecord(NO_EVENT);
    writeRecord(NO_EVENT);
    commitOffset(0);
    refusalNs = 2;
    writeRecord(NO_EVENT);
    assertThat(commitOffset(0)).containsExactly(1L, 0L);
    commitOffset(2);
    writeRecord(NO_EVENT);
    assertThat(commitOffset(2)).isEmpty();
    commitOffset(3);
    writeRecord(NO_EVENT);
    assertThat(commitOffset(3)).containsExactly(4L, 0L);
  }

  @Test
  void aTopologyChangeDiscardsTheOffsets() {
    writeRecord(NO_EVENT);
    writeRecord(NO_EVENT);
    revision++;
    writeRecord(NO_EVENT);
    assertThat(commitOffset(0)).isEmpty();
    revision = SiteOffsets.UNSTABLE_REVISION;
    writeRecord(NO_EVENT);
    writeRecord(NO_EVENT);
    assertThat(commitOffset(0)).isEmpty();
  }
}
