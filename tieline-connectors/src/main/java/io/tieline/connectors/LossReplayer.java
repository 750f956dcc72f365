package io.tieline.connectors;

import io.tieline.formats.EventReader;
import io.tieline.protocol.cluster.SiteEpoch;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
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
  private static final int MAX_PENDING_POLL_COUNT = 12;

  /** An older poll waits for an unreachable site, and must not stop the backlog of the others. */
  private static final long STALLED_POLL_NS = 2_000_000_000L;

  /** How long one call goes on polling, and so delays current records. */
  private static final long MAX_CALL_NS = 15_000_000;

  /** {@code partitions} are those with unanswered events. */
  private record PendingPoll(Set<TopicPartition> partitions, long startNs) {}

  private final MessageSink sink;
  private final BiConsumer<String, byte @Nullable []> keyListener;
  private final Supplier<KafkaConsumer<byte[], byte[]>> consumerFactory;
  private final Map<TopicPartition, PartitionReplay> replays = new HashMap<>();

  private final List<PendingPoll> pendingPolls = new ArrayList<>();

  /** Where {@code consumer} continues each of its partitions. */
  private final Map<TopicPartition, OffsetAndMetadata> nextOffsets = new HashMap<>();

  private @Nullable KafkaConsumer<byte[], byte[]> consumer;

  /** {@code keyListener} is that of {@link KafkaSource#writeRecord}. */
  LossReplayer(
      MessageSink sink,
      Supplier<KafkaConsumer<byte[], byte[]>> consumerFactory,
      BiConsumer<String, byte @Nullable []> keyListener) {
    this.keyListener = keyListener;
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
    for (PartitionReplay replay : replays.values()) {
      writeProbes(replay, topologyRevision);
    }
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
        if (exception.partitions().stream()
            .anyMatch(key -> getReplay(key).hasUnreadSkippedRecords())) {
          sink.restartFeed();
        }
      }
    }
    if (replays.values().stream().noneMatch(PartitionReplay::hasUnreadSkippedRecords)) {
      sink.finishSkippedBacklog();
    }
  }

  private void writeProbes(PartitionReplay replay, long topologyRevision)
      throws InterruptedException {
    UnknownRecords records = replay.unknownRecords;
    List<UnknownRecords.Probe> probes = records.listDueProbes(topologyRevision);
    OptionalLong startOffset = probes.stream().mapToLong(UnknownRecords.Probe::startOffset).min();
    if (startOffset.isEmpty() || !replay.removals.loadRemovals(startOffset.getAsLong())) {
      return;
    }
    for (UnknownRecords.Probe probe : probes) {
      String id = probe.event().id();
      records.startProbe(id, topologyRevision);
      if (replay.removals.precedesRemoval(id, probe.startOffset())) {
        // The event may be of a former device. A pass decides that for each record.
        records.finishProbe(id, false);
      } else {
        AtomicBoolean unknown = new AtomicBoolean();
        sink.retryEvent(
            probe.event(),
            Delivery.forRetry(
                () -> records.finishProbe(id, unknown.get()),
                event -> {
                  unknown.set(true);
                  event.finishDelivery();
                }));
      }
    }
  }

  /** Continues the running passes with a new consumer. */
  void replaceConsumer() {
    Map<TopicPartition, OffsetAndMetadata> offsets = Map.copyOf(nextOffsets);
    close();
    offsets.forEach(this::seekPartition);
  }

  /** {@code offset} needs no epoch: the source's own consumer detects a truncation, and rewinds. */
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
    pendingPolls.removeIf(poll -> poll.partitions().isEmpty());
    boolean complete = true;
    for (TopicPartition partition : running.assignment()) {
      ReplayRange range = getReplay(partition).getRunningRange();
      complete &= range == null;
      if (range != null
          && KafkaClients.findPosition(running, partition).orElse(-1) >= range.endOffset()) {
        running.pause(List.of(partition));
        getReplay(partition).finishReading();
        if (pendingPolls.stream().noneMatch(poll -> poll.partitions().contains(partition))) {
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
      return;
    }
    for (long startNs = System.nanoTime();
        System.nanoTime() - startNs < MAX_CALL_NS && mayPoll(); ) {
      ConsumerRecords<byte[], byte[]> records =
          KafkaPoller.pollRecords(running, Duration.ZERO, sink, this::recordCorruptOffset);
      writeRecords(records);
      if (records.isEmpty()) {
        return;
      }
    }
  }

  private void recordCorruptOffset(TopicPartition partition, long offset) {
    getReplay(partition).corruptRanges.addOffset(offset);
    if (getReplay(partition).isSkipped(offset)) {
      sink.restartFeed();
    }
  }

  private boolean mayPoll() {
    long maxAgeNs = hasSkippedRecords() ? STALLED_POLL_NS : Long.MAX_VALUE;
    long nowNs = System.nanoTime();
    return pendingPolls.stream()
            .filter(poll -> !poll.partitions().isEmpty() && nowNs - poll.startNs() < maxAgeNs)
            .count()
        < MAX_PENDING_POLL_COUNT;
  }

  private boolean hasSkippedRecords() {
    return replays.values().stream().anyMatch(PartitionReplay::hasSkippedRecords);
  }

  /** Returns where the running passes continue. */
  Map<TopicPartition, OffsetAndMetadata> getNextOffsets() {
    return Collections.unmodifiableMap(nextOffsets);
  }

  boolean isRunning() {
    return consumer != null;
  }

  private void writeRecords(ConsumerRecords<byte[], byte[]> records)
      throws IOException, InterruptedException {
    Set<TopicPartition> pendingPartitions = ConcurrentHashMap.newKeySet();
    pendingPartitions.addAll(records.partitions());
    pendingPolls.add(new PendingPoll(pendingPartitions, System.nanoTime()));
    Predicate<String> lossFilter = sink.createLossFilter();
    for (TopicPartition partition : records.partitions()) {
      PartitionReplay replay = getReplay(partition);
      ReplayRange range = replay.getRunningRange();
      List<ConsumerRecord<byte[], byte[]>> run = records.records(partition);
      long startOffset = run.getFirst().offset();
      long endOffset = run.getLast().offset() + 1;
      Consumer<PendingEvent> unknownListener =
          replay.createUnknownListener(startOffset, endOffset, sink.getTopologyRevision());
      Runnable completionTask = () -> pendingPartitions.remove(partition);
      Delivery delivery =
          replay.isRetrying()
              ? Delivery.forRetry(completionTask, unknownListener)
              : Delivery.forReplay(completionTask, unknownListener);
      delivery.addReference();
      Delivery firstDelivery =
          Delivery.forSkippedMessages(
              delivery::removeReference, id -> replay.deferEvent(id, startOffset, endOffset));
      firstDelivery.unknownListener = unknownListener;
      for (ConsumerRecord<byte[], byte[]> record : run) {
        long offset = record.offset();
        if (replay.isSkipped(offset)) {
          KafkaSource.writeRecord(
              sink, partition, record, MessageAge.SKIPPED, replay, firstDelivery, keyListener);
        } else if (range != null && offset < range.endOffset() && record.value() != null) {
          // A later record must arrive as a current one.
          sink.replayMessage(
              record.value(),
              Objects.requireNonNullElse(record.key(), EventReader.NO_KEY),
              replay.createIdFilter(offset, lossFilter),
              delivery,
              () -> partition + " offset " + offset);
        }
      }
      firstDelivery.removeReference();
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
