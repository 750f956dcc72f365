package io.tieline.connectors;

import io.tieline.client.EventWriter;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns consumer lag into feed marks. It takes a mark and then asks the brokers for the topic's
 * partitions and end offsets; once those are read, all that Kafka had at the mark is written. The
 * consumer's own lag figure would not do: it stays at zero when the brokers are cut off.
 */
final class KafkaLagMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(KafkaLagMonitor.class);
  private static final long QUERY_INTERVAL_NS = 50_000_000L;
  private static final int QUERY_TIMEOUT_MS = 1000;
  private static final int MAX_QUERY_COUNT = 32;

  /** {@code groupOffsets} is empty unless other processes have to read some of the partitions. */
  private record Answer(
      KafkaTopic topic,
      Map<TopicPartition, ListOffsetsResultInfo> endOffsets,
      Map<TopicPartition, OffsetAndMetadata> groupOffsets) {
    long getEndOffset(TopicPartition partition) {
      return Objects.requireNonNull(endOffsets.get(partition)).offset();
    }
  }

  private record Query(long mark, CompletableFuture<Answer> answer) {}

  private final Admin admin;
  private final KafkaSource.Options options;
  private final MessageSink sink;
  private final ArrayDeque<Query> queries = new ArrayDeque<>();
  private final Set<TopicPartition> reportedPartitions = new HashSet<>();
  private long nextQueryMark = Long.MIN_VALUE;
  private volatile @Nullable KafkaTopic newestTopic;

  KafkaLagMonitor(Admin admin, KafkaSource.Options options, MessageSink sink) {
    this.admin = admin;
    this.options = options;
    this.sink = sink;
  }

  /** Returns the topic as the brokers last described it; null before their first answer. */
  @Nullable KafkaTopic getTopic() {
    return newestTopic;
  }

  /** Asks the brokers again if that is due. */
  void sendQuery() {
    long mark = EventWriter.createFeedMark();
    if (mark >= nextQueryMark) {
      nextQueryMark = mark + QUERY_INTERVAL_NS;
      // The description is needed even if the queue is full: a recreated topic never drains it.
      CompletableFuture<KafkaTopic> topic = describeTopic();
      queries.removeIf(query -> query.answer().isCompletedExceptionally());
      if (queries.size() < MAX_QUERY_COUNT) {
        queries.add(new Query(mark, topic.thenCompose(this::listOffsets)));
      }
    }
  }

  /** {@code positions} has, for each assigned partition, the offset below which all is written. */
  void advanceFeed(KafkaTopic topic, Map<TopicPartition, Long> positions) {
    while (!queries.isEmpty() && queries.element().answer().state() == Future.State.SUCCESS) {
      Answer answer = queries.element().answer().resultNow();
      List<TopicPartition> partitions = answer.topic().partitions();
      if (!answer.topic().isSameLog(topic)
          || !partitions.stream().allMatch(partition -> hasReader(partition, answer))) {
        queries.remove();
      } else if (partitions.stream()
          .filter(options::selectsPartition)
          .allMatch(partition ->
              positions.getOrDefault(partition, -1L) >= answer.getEndOffset(partition))) {
        sink.advanceFeed(queries.remove().mark());
      } else {
        return;
      }
    }
  }

  /** Once another process has read a partition, that process's feed covers its sources. */
  private boolean hasReader(TopicPartition partition, Answer answer) {
    if (options.selectsPartition(partition)
        || answer.getEndOffset(partition) == 0
        || answer.topic().acceptsOffset(answer.groupOffsets().get(partition))) {
      return true;
    }
    if (reportedPartitions.add(partition)) {
      LOGGER.warn(
          "{} has records that no source of the group {} has read; this feed is behind until one does",
          partition,
          options.group());
    }
    return false;
  }

  private CompletableFuture<KafkaTopic> describeTopic() {
    return convertFuture(
            admin
                .describeTopics(
                    List.of(options.topic()),
                    new DescribeTopicsOptions().timeoutMs(QUERY_TIMEOUT_MS))
                .allTopicNames())
        .thenApply(descriptions -> {
          KafkaTopic topic =
              KafkaTopic.create(
                  Objects.requireNonNull(descriptions.get(options.topic())),
                  sink.getSettings().clusterId());
          newestTopic = topic;
          return topic;
        });
  }

  private CompletableFuture<Answer> listOffsets(KafkaTopic topic) {
    Map<TopicPartition, OffsetSpec> request =
        topic.partitions().stream()
            .collect(Collectors.toMap(Function.identity(), key -> OffsetSpec.latest()));
    // The last stable offset would omit the committed records behind an open transaction.
    ListOffsetsOptions highWatermark =
        new ListOffsetsOptions(IsolationLevel.READ_UNCOMMITTED).timeoutMs(QUERY_TIMEOUT_MS);
    CompletableFuture<Map<TopicPartition, OffsetAndMetadata>> groupOffsets =
        topic.partitions().stream().allMatch(options::selectsPartition)
            ? CompletableFuture.completedFuture(Map.of())
            : convertFuture(
                admin
                    .listConsumerGroupOffsets(
                        options.group(),
                        new ListConsumerGroupOffsetsOptions().timeoutMs(QUERY_TIMEOUT_MS))
                    .partitionsToOffsetAndMetadata());
    return convertFuture(admin.listOffsets(request, highWatermark).all())
        .thenCombine(groupOffsets, (ends, offsets) -> new Answer(topic, ends, offsets));
  }

  private static <T> CompletableFuture<T> convertFuture(KafkaFuture<T> future) {
    return future.toCompletionStage().toCompletableFuture();
  }
}
