package io.tieline.connectors;

import io.tieline.client.EventWriter;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/**
 * Turns consumer lag into feed marks. It takes a mark and then asks the brokers for the end
 * offsets; once those are read, all that Kafka had at the mark is written. The consumer's own lag
 * figure would not do: it stays at zero when the brokers are cut off.
 */
final class KafkaLagMonitor {
  private static final long QUERY_INTERVAL_NS = 50_000_000L;
  private static final int QUERY_TIMEOUT_MS = 1000;
  private static final int MAX_QUERY_COUNT = 32;

  private record Query(
      long mark, CompletableFuture<Map<TopicPartition, ListOffsetsResultInfo>> endOffsets) {}

  private final Admin admin;
  private final MessageSink sink;
  private final ArrayDeque<Query> queries = new ArrayDeque<>();
  private long nextQueryMark = Long.MIN_VALUE;

  KafkaLagMonitor(Admin admin, MessageSink sink) {
    this.admin = admin;
    this.sink = sink;
  }

  /** {@code positions} has, for each assigned partition, the offset below which all is written. */
  void advanceFeed(Map<TopicPartition, Long> positions, Set<TopicPartition> partitions) {
    queries.removeIf(query -> query.endOffsets().isCompletedExceptionally());
    while (!queries.isEmpty() && isRead(queries.element(), positions)) {
      sink.advanceFeed(queries.remove().mark());
    }
    long mark = EventWriter.createFeedMark();
    if (mark >= nextQueryMark && queries.size() < MAX_QUERY_COUNT) {
      nextQueryMark = mark + QUERY_INTERVAL_NS;
      Map<TopicPartition, OffsetSpec> request =
          partitions.stream()
              .collect(Collectors.toMap(Function.identity(), key -> OffsetSpec.latest()));
      ListOffsetsOptions options =
          new ListOffsetsOptions(IsolationLevel.READ_COMMITTED).timeoutMs(QUERY_TIMEOUT_MS);
      queries.add(
          new Query(
              mark,
              admin.listOffsets(request, options).all().toCompletionStage().toCompletableFuture()));
    }
  }

  private static boolean isRead(Query query, Map<TopicPartition, Long> positions) {
    return query.endOffsets().state() == Future.State.SUCCESS
        && query.endOffsets().resultNow().entrySet().stream()
            .allMatch(end -> positions.getOrDefault(end.getKey(), -1L) >= end.getValue().offset());
  }
}
