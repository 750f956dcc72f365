package io.tieline.connectors;

import io.tieline.formats.EventReader;
import io.tieline.protocol.cluster.SiteEpoch;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.InvalidOffsetException;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the passes of each {@link PartitionReplay} as backfill. It has a consumer of its own, so
 * current records do not wait behind them. The source's thread calls every method.
 */
final class LossReplayer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LossReplayer.class);

  /** The polls whose events may be without a result, which keeps the writer from blocking. */
  private static final int MAX_PENDING_POLL_COUNT = 4;

  private final MessageSink sink;
  private final Supplier<KafkaConsumer<byte[], byte[]>> consumerFactory;
  private final Map<TopicPartition, PartitionReplay> replays = new HashMap<>();

  /** For each poll with unanswered events: the partitions that they are from. */
  private final List<Set<TopicPartition>> pendingPolls = new ArrayList<>();

  /** Where {@code consumer} continues each of its partitions. */
  private final Map<TopicPartition, OffsetAndMetadata> nextOffsets = new HashMap<>();

  private @Nullable KafkaConsumer<byte[], byte[]> consumer;

  LossReplayer(MessageSink sink, Supplier<KafkaConsumer<byte[], byte[]>> consumerFactory) {
    this.sink = sink;
    this.consumerFactory = consumerFactory;
  }

  /**
   * Starts the history of a partition that the source reads from {@code committed}, or else from
   * its start.
   */
  void addPartition(TopicPartition partition, @Nullable OffsetAndMetadata committed) {
    replays.put(
        partition,
        new PartitionReplay(partition, committed, sink.listLosses(), sink::listRemovals));
  }

  PartitionReplay getReplay(TopicPartition partition) {
    return Objects.requireNonNull(replays.get(partition));
  }

  /** Starts the passes that are due, up to the source's {@code positions}, and continues others. */
  void replayRecords(Map<TopicPartition, Long> positions) throws IOException, InterruptedException {
    List<SiteEpoch.Loss> losses = sink.listLosses();
    long topologyRevision = sink.getTopologyRevision();
    long nowUnixMs = System.currentTimeMillis();
    positions.forEach((partition, position) -> {
      PartitionReplay replay = getReplay(partition);
      replay.addLosses(losses, position, nowUnixMs);
      ReplayRange range = replay.startPass(position, topologyRevision, nowUnixMs);
      if (range != null) {
        seekPartition(partition, new OffsetAndMetadata(range.startOffset()));
      }
    });
    KafkaConsumer<byte[], byte[]> running = consumer;
    if (running != null) {
      try {
        continuePasses(running);
      } catch (InvalidOffsetException exception) {
        KafkaClients.resetPositions(running, exception);
      }
    }
  }

  /** Continues the running passes with a new consumer. */
  void replaceConsumer() {
    Map<TopicPartition, OffsetAndMetadata> offsets = Map.copyOf(nextOffsets);
    close();
    offsets.forEach(this::seekPartition);
  }

  private void seekPartition(TopicPartition partition, OffsetAndMetadata offset) {
    if (consumer == null) {
      consumer = consumerFactory.get();
    }
    Set<TopicPartition> partitions = new HashSet<>(consumer.assignment());
    partitions.add(partition);
    consumer.assign(partitions);
    consumer.seek(partition, offset);
    nextOffsets.put(partition, offset);
  }

  private void continuePasses(KafkaConsumer<byte[], byte[]> running)
      throws IOException, InterruptedException {
    pendingPolls.removeIf(Set::isEmpty);
    boolean complete = true;
    for (TopicPartition partition : running.assignment()) {
      ReplayRange range = getReplay(partition).getRunningRange();
      complete &= range == null;
      if (range != null
          && KafkaClients.findPosition(running, partition).orElse(-1) >= range.endOffset()) {
        running.pause(List.of(partition));
        if (pendingPolls.stream().noneMatch(partitions -> partitions.contains(partition))) {
          getReplay(partition).finishPass();
        }
      } else if (range != null && getReplay(partition).removals.loadRemovals(range.startOffset())) {
        running.resume(List.of(partition));
      } else {
        running.pause(List.of(partition));
      }
    }
    if (complete) {
      LOGGER.info("the replay is complete");
      close();
    } else if (pendingPolls.size() < MAX_PENDING_POLL_COUNT) {
      writeRecords(KafkaPoller.pollRecords(running, Duration.ZERO, sink));
    }
  }

  private void writeRecords(ConsumerRecords<byte[], byte[]> records)
      throws IOException, InterruptedException {
    Set<TopicPartition> pendingPartitions = ConcurrentHashMap.newKeySet();
    pendingPartitions.addAll(records.partitions());
    pendingPolls.add(pendingPartitions);
    Predicate<String> lossFilter = sink.createLossFilter();
    for (TopicPartition partition : records.partitions()) {
      PartitionReplay replay = getReplay(partition);
      ReplayRange range = replay.getRunningRange();
      Delivery delivery =
          Delivery.forReplay(() -> pendingPartitions.remove(partition), replay.getUnknownIds());
      for (ConsumerRecord<byte[], byte[]> record : records.records(partition)) {
        long offset = record.offset();
        // A later record must arrive as a current one.
        if (range != null && offset < range.endOffset() && record.value() != null) {
          sink.replayMessage(
              record.value(),
              Objects.requireNonNullElse(record.key(), EventReader.NO_KEY),
              replay.createIdFilter(offset, lossFilter),
              delivery,
              () -> partition + " offset " + offset);
        }
      }
      delivery.removeReference();
    }
    KafkaClients.updateNextOffsets(nextOffsets, records);
  }

  @Override
  public void close() {
    if (consumer != null) {
      consumer.close(CloseOptions.timeout(Duration.ZERO));
      consumer = null;
      nextOffsets.clear();
    }
  }
}
