package io.tieline.connectors;

import io.tieline.protocol.cluster.SiteEpoch;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes again, as backfill, the records whose events a takeover may have lost. It has a consumer
 * of its own, so current records do not wait behind the replay. The source's thread calls every
 * method.
 */
final class LossReplayer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LossReplayer.class);

  /** The polls whose events may be without a result, which keeps the writer from blocking. */
  private static final int MAX_PENDING_POLL_COUNT = 4;

  private final MessageSink sink;
  private final Supplier<KafkaConsumer<byte[], byte[]>> consumerFactory;
  private final Map<TopicPartition, OffsetHistory> histories = new HashMap<>();

  /** The first offset and the end of each running replay. */
  private final Map<TopicPartition, Range> ranges = new HashMap<>();

  private final AtomicInteger pendingPollCount = new AtomicInteger();
  private @Nullable KafkaConsumer<byte[], byte[]> consumer;

  private record Range(long startOffset, long endOffset) {}

  /**
   * A consumer from {@code consumerFactory} must continue at the earliest record if an offset is
   * deleted.
   */
  LossReplayer(MessageSink sink, Supplier<KafkaConsumer<byte[], byte[]>> consumerFactory) {
    this.sink = sink;
    this.consumerFactory = consumerFactory;
  }

  /**
   * Starts the history of a partition that the source reads from {@code committed}, or else from
   * its start.
   */
  void addPartition(TopicPartition partition, @Nullable OffsetAndMetadata committed) {
    ranges.remove(partition);
    histories.put(
        partition,
        new OffsetHistory(committed == null ? "" : committed.metadata(), sink.listLosses()));
  }

  /**
   * Records that every record below {@code offset} has its result, and adds the history to its
   * metadata.
   */
  OffsetAndMetadata markOffset(TopicPartition partition, OffsetAndMetadata offset) {
    OffsetHistory history = Objects.requireNonNull(histories.get(partition));
    long nowUnixMs = System.currentTimeMillis();
    history.addMark(nowUnixMs, offset.offset());
    return new OffsetAndMetadata(
        offset.offset(),
        offset.leaderEpoch(),
        offset.metadata() + history.formatMetadata(nowUnixMs));
  }

  /**
   * Starts the replay of each new loss, up to the source's {@code positions}, and continues running
   * ones.
   */
  void replayRecords(Map<TopicPartition, Long> positions) throws IOException, InterruptedException {
    List<SiteEpoch.Loss> losses = sink.listLosses();
    positions.forEach((partition, position) ->
        Objects.requireNonNull(histories.get(partition))
            .startReplay(losses)
            .ifPresent(offset -> startRange(partition, offset, position)));
    KafkaConsumer<byte[], byte[]> running = consumer;
    if (running == null || pendingPollCount.get() >= MAX_PENDING_POLL_COUNT) {
      return;
    }
    if (!ranges.isEmpty()) {
      writeRecords(running.poll(Duration.ZERO));
      ranges
          .entrySet()
          .removeIf(entry -> hasReached(running, entry.getKey(), entry.getValue().endOffset()));
      running.pause(
          running.assignment().stream()
              .filter(partition -> !ranges.containsKey(partition))
              .toList());
    } else if (pendingPollCount.get() == 0) {
      LOGGER.info("the replay is complete");
      histories.values().forEach(OffsetHistory::finishReplay);
      close();
    }
  }

  private void startRange(TopicPartition partition, long startOffset, long endOffset) {
    if (consumer == null) {
      consumer = consumerFactory.get();
    }
    Range range =
        ranges.merge(
            partition,
            new Range(startOffset, endOffset),
            (running, added) -> new Range(Math.min(running.startOffset(), startOffset), endOffset));
    LOGGER.warn(
        "a site has been taken over, so {} is replayed from offset {} to {}",
        partition,
        range.startOffset(),
        endOffset);
    consumer.assign(ranges.keySet());
    consumer.seek(partition, range.startOffset());
    consumer.resume(List.of(partition));
  }

  private void writeRecords(ConsumerRecords<byte[], byte[]> records)
      throws IOException, InterruptedException {
    pendingPollCount.incrementAndGet();
    Delivery delivery = new Delivery(pendingPollCount::decrementAndGet);
    for (TopicPartition partition : records.partitions()) {
      Range range = ranges.get(partition);
      for (ConsumerRecord<byte[], byte[]> record : records.records(partition)) {
        long offset = record.offset();
        // A later record must arrive as a current one.
        if (range != null && offset < range.endOffset() && record.value() != null) {
          sink.replayMessage(record.value(), delivery, () -> partition + " offset " + offset);
        }
      }
    }
    delivery.removeReference();
  }

  private static boolean hasReached(
      KafkaConsumer<byte[], byte[]> consumer, TopicPartition partition, long offset) {
    try {
      return consumer.position(partition, Duration.ZERO) >= offset;
    } catch (TimeoutException exception) {
      LOGGER.debug("the position of {} is not known yet", partition, exception);
      return false;
    }
  }

  @Override
  public void close() {
    if (consumer != null) {
      consumer.close(CloseOptions.timeout(Duration.ZERO));
      consumer = null;
    }
  }
}
