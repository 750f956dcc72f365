package io.tieline.connectors;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.InvalidOffsetException;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies one Kafka topic. It commits an offset only when every event below it has its result, so
 * after a crash it reads some records again, and the owners count them as duplicates.
 *
 * <p>Partitions are assigned, not balanced by the group: after a rebalance a feed would go on
 * confirming sources whose records another process now reads, however far behind that one is.
 */
public final class KafkaSource implements Source {
  /**
   * What to read.
   *
   * @param partitions the partition numbers; empty for all, including those added later
   * @param properties further settings of the Kafka clients, such as {@code security.protocol}
   */
  public record Options(
      String bootstrapServers,
      String topic,
      List<Integer> partitions,
      String group,
      Map<String, String> properties) {
    boolean selectsPartition(TopicPartition partition) {
      return partitions.isEmpty() || partitions.contains(partition.partition());
    }
  }

  private record RunStart(TopicPartition partition, OffsetAndMetadata offset) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(KafkaSource.class);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(20);
  private static final Duration START_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(3);
  private static final long COMMIT_INTERVAL_NS = 500_000_000L;

  private final Options options;
  private final MessageSink sink;
  private final LossReplayer replayer;
  private final Map<TopicPartition, Long> positions = new HashMap<>();

  /**
   * Where each partition continues. Offsets carry their leader epoch, so that a later process
   * notices when an unclean election has put other records below them.
   */
  private final Map<TopicPartition, OffsetAndMetadata> nextOffsets = new HashMap<>();

  /** By a serial number: the start of each run of records that has unanswered events. */
  private final NavigableMap<Long, RunStart> unansweredRuns = new ConcurrentSkipListMap<>();

  private @Nullable KafkaTopic topic;
  private long nextRunNumber;
  private Map<TopicPartition, OffsetAndMetadata> committedOffsets = Map.of();
  private boolean committing;
  private volatile boolean stopped;

  public KafkaSource(Options options, MessageSink sink) {
    this.options = options;
    this.sink = sink;
    replayer = new LossReplayer(sink, this::createReplayConsumer);
  }

  @Override
  public void run() throws IOException, InterruptedException {
    try {
      copyTopic();
    } catch (KafkaException exception) {
      throw SourceFailures.createFailure(
          "read the Kafka topic '" + options.topic() + "' at " + options.bootstrapServers(),
          exception);
    }
  }

  private void copyTopic() throws IOException, InterruptedException {
    Map<String, Object> properties = createCommonProperties();
    KafkaConsumer<byte[], byte[]> consumer = createConsumer(properties);
    Admin admin = Admin.create(properties);
    try {
      try {
        checkPartitions(consumer);
      } catch (TimeoutException exception) {
        throw new IOException(
            "no Kafka broker answered at "
                + options.bootstrapServers()
                + "; check the address, and security.protocol if the broker needs TLS or SASL",
            exception);
      }
      copyRecords(consumer, new KafkaLagMonitor(admin, options, sink));
      sink.flushEvents();
      consumer.commitSync(findSafeOffsets(), STOP_TIMEOUT);
    } catch (TimeoutException exception) {
      LOGGER.warn(
          "the last offsets are not committed, so the next start reads those records again");
    } finally {
      admin.close(Duration.ZERO);
      replayer.close();
      consumer.close(CloseOptions.timeout(STOP_TIMEOUT));
    }
  }

  @Override
  public void stop() {
    stopped = true;
  }

  private KafkaConsumer<byte[], byte[]> createConsumer(Map<String, Object> commonProperties) {
    Map<String, Object> properties = new HashMap<>(commonProperties);
    properties.putIfAbsent(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
    properties.putIfAbsent(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, 5000);
    properties.putIfAbsent(ConsumerConfig.METADATA_MAX_AGE_CONFIG, 1000);
    properties.put(ConsumerConfig.GROUP_ID_CONFIG, options.group());
    properties.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, false);
    properties.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
    properties.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
    return new KafkaConsumer<>(
        properties, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }

  private Map<String, Object> createCommonProperties() {
    Map<String, Object> properties = new HashMap<>(options.properties());
    properties.put(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG, options.bootstrapServers());
    return properties;
  }

  private KafkaConsumer<byte[], byte[]> createReplayConsumer() {
    Map<String, Object> properties = createCommonProperties();
    properties.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "earliest");
    return createConsumer(properties);
  }

  private void checkPartitions(KafkaConsumer<byte[], byte[]> consumer) {
    int count = consumer.partitionsFor(options.topic(), START_TIMEOUT).size();
    if (count == 0
        || options.partitions().stream().anyMatch(number -> number < 0 || number >= count)) {
      throw new IllegalArgumentException(
          "the Kafka topic '"
              + options.topic()
              + (count == 0
                  ? "' does not exist"
                  : "' lacks one of the partitions " + options.partitions()));
    }
  }

  /** Follows added partitions and a recreated topic. A timeout changes nothing. */
  private void assignPartitions(KafkaConsumer<byte[], byte[]> consumer, KafkaTopic described) {
    Set<TopicPartition> partitions =
        described.partitions().stream()
            .filter(options::selectsPartition)
            .collect(Collectors.toSet());
    if (partitions.isEmpty()) {
      throw new KafkaException("the topic no longer has the partitions " + options.partitions());
    }
    Map<TopicPartition, OffsetAndMetadata> offsets = consumer.committed(partitions, STOP_TIMEOUT);
    boolean recreated = topic != null && !topic.isSameLog(described);
    if (recreated) {
      // This also discards the fetched records and the positions of the former log.
      consumer.unsubscribe();
      positions.clear();
      nextOffsets.clear();
      unansweredRuns.clear();
    }
    Set<TopicPartition> formerPartitions = consumer.assignment();
    consumer.assign(partitions);
    topic = described;
    for (TopicPartition partition : partitions) {
      OffsetAndMetadata offset = offsets.get(partition);
      if (formerPartitions.contains(partition)) {
        continue;
      }
      boolean continues = offset != null && !recreated && described.acceptsOffset(offset);
      replayer.addPartition(partition, continues ? offset : null);
      if (continues) {
        consumer.seek(partition, offset);
      } else if (offset != null || recreated) {
        LOGGER.warn(
            "reading {} from its start: the offset of the group {} belongs to another cluster or to a deleted topic",
            partition,
            options.group());
        consumer.seekToBeginning(List.of(partition));
      }
    }
  }

  private void copyRecords(KafkaConsumer<byte[], byte[]> consumer, KafkaLagMonitor monitor)
      throws IOException, InterruptedException {
    long nextCommitNs = System.nanoTime();
    while (!stopped) {
      boolean accepting = sink.resendRefusedEvents();
      if (accepting) {
        consumer.resume(consumer.paused());
      } else {
        consumer.pause(consumer.assignment());
      }
      monitor.sendQuery();
      KafkaTopic described = monitor.getTopic();
      if (described == null) {
        Thread.sleep(POLL_TIMEOUT);
        continue;
      }
      try {
        if (!described.equals(topic)) {
          assignPartitions(consumer, described);
        }
        ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL_TIMEOUT);
        for (TopicPartition partition : records.partitions()) {
          writeRecords(partition, records.records(partition));
        }

        updateNextOffsets(records);
        // A position also passes transaction markers and aborted records, which a poll omits.
        for (TopicPartition partition : consumer.assignment()) {
          positions.put(partition, consumer.position(partition, Duration.ZERO));
        }
        if (System.nanoTime() - nextCommitNs >= 0) {
          nextCommitNs = System.nanoTime() + COMMIT_INTERVAL_NS;
          commitOffsets(consumer);
        }
      } catch (TimeoutException exception) {
        LOGGER.debug("the brokers have not answered yet", exception);
      } catch (InvalidOffsetException exception) {
        resetPositions(consumer, exception);
      }
      if (accepting && topic != null) {
        monitor.advanceFeed(topic, positions);
        replayer.replayRecords(positions);
      }
    }
  }

  /** An empty fetch reports the unchanged offset without its epoch, which must not be committed. */
  private void updateNextOffsets(ConsumerRecords<byte[], byte[]> records) {
    records
        .nextOffsets()
        .forEach((partition, offset) -> {
          if (offset.leaderEpoch().isPresent() || records.partitions().contains(partition)) {
            nextOffsets.put(partition, offset);
          }
        });
  }

  /** Kafka's own reset would skip the records that retention has deleted without a warning. */
  private void resetPositions(
      KafkaConsumer<byte[], byte[]> consumer, InvalidOffsetException cause) {
    positions.keySet().removeAll(cause.partitions());
    nextOffsets.keySet().removeAll(cause.partitions());
    consumer.seekToBeginning(cause.partitions());
    if (cause instanceof OffsetOutOfRangeException outOfRange) {
      LOGGER.warn(
          "Kafka no longer has the offsets {}, so records may be missing; continuing at the first record that may be unread",
          outOfRange.offsetOutOfRangePartitions());
    }
    if (cause instanceof LogTruncationException truncation) {
      truncation.divergentOffsets().forEach(consumer::seek);
    }
  }

  private void writeRecords(TopicPartition partition, List<ConsumerRecord<byte[], byte[]>> records)
      throws IOException, InterruptedException {
    long runNumber = nextRunNumber++;
    ConsumerRecord<byte[], byte[]> first = records.getFirst();
    unansweredRuns.put(
        runNumber,
        new RunStart(partition, new OffsetAndMetadata(first.offset(), first.leaderEpoch(), "")));
    Delivery delivery = new Delivery(() -> unansweredRuns.remove(runNumber));
    for (ConsumerRecord<byte[], byte[]> record : records) {
      long offset = record.offset();
      if (record.value() != null) {
        sink.writeMessage(record.value(), true, delivery, () -> partition + " offset " + offset);
      }
    }
    delivery.removeReference();
  }

  private Map<TopicPartition, OffsetAndMetadata> findSafeOffsets() {
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>(nextOffsets);
    unansweredRuns.reversed().values().forEach(run -> offsets.put(run.partition(), run.offset()));
    offsets.replaceAll((partition, offset) ->
        replayer.markOffset(partition, Objects.requireNonNull(topic).tagOffset(offset)));
    return offsets;
  }

  private void commitOffsets(KafkaConsumer<byte[], byte[]> consumer) {
    Map<TopicPartition, OffsetAndMetadata> offsets = findSafeOffsets();
    if (committing || offsets.equals(committedOffsets)) {
      return;
    }
    committing = true;
    consumer.commitAsync(
        offsets,
        (ignored, failure) -> {
          committing = false;
          if (failure == null) {
            committedOffsets = offsets;
          } else {
            LOGGER.warn(
                "committing offsets for the group {} failed and will be repeated: {}",
                options.group(),
                failure.getMessage());
          }
        });
  }
}
