package io.tieline.connectors;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Fetches the offsets that the other processes of a group commit, one request at a time. */
final class GroupOffsetPoller implements AutoCloseable {
  private static final long INTERVAL_NS = 100_000_000L;
  private static final int TIMEOUT_MS = 5_000;

  private final KafkaSource.Options options;
  private @Nullable Admin admin;
  private Future<Map<TopicPartition, OffsetAndMetadata>> response =
      CompletableFuture.completedFuture(Map.of());
  private long nextRequestNs = System.nanoTime();

  GroupOffsetPoller(KafkaSource.Options options) {
    this.options = options;
  }

  /** Returns the offsets of a new response that {@code topic} accepts, if there is one. */
  Optional<Map<TopicPartition, OffsetAndMetadata>> pollOffsets(KafkaTopic topic) {
    if (!response.isDone()
        || System.nanoTime() - nextRequestNs < 0
        || topic.partitions().stream().allMatch(options::selectsPartition)) {
      return Optional.empty();
    }
    nextRequestNs = System.nanoTime() + INTERVAL_NS;
    Map<TopicPartition, OffsetAndMetadata> offsets = null;
    if (response.state() == Future.State.SUCCESS) {
      offsets = new HashMap<>(response.resultNow());
      offsets.values().removeIf(offset -> !topic.acceptsOffset(offset));
    }
    if (admin == null) {
      admin = Admin.create(KafkaClients.createCommonProperties(options));
    }
    response =
        admin
            .listConsumerGroupOffsets(
                options.group(), new ListConsumerGroupOffsetsOptions().timeoutMs(TIMEOUT_MS))
            .partitionsToOffsetAndMetadata()
            .toCompletionStage()
            .toCompletableFuture();
    return Optional.ofNullable(offsets);
  }

  /** Cancels the pending request. The next one creates a new client. */
  void resetClient() {
    response.cancel(false);
    if (admin != null) {
      admin.close(Duration.ZERO);
      admin = null;
    }
  }

  @Override
  public void close() {
    resetClient();
  }
}
