package io.tieline.connectors;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.InvalidOffsetException;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.SaslConfigs;
import org.apache.kafka.common.config.types.Password;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.security.JaasContext;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates the Kafka clients of a source. */
public final class KafkaClients {
  private static final Logger LOGGER = LoggerFactory.getLogger(KafkaClients.class);
  private static final int START_TIMEOUT_MS = 15_000;

  /** Covers a new client's sequential handshakes, for metadata and then with a leader. */
  private static final Duration FIRST_RESPONSE_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration RESPONSE_POLL_INTERVAL = Duration.ofMillis(5);

  private KafkaClients() {}

  /** The messages of Kafka's parser quote parts of the password, so none becomes a cause. */
  @SuppressWarnings("UnusedException")
  public static void checkLoginConfiguration(Map<String, String> properties) {
    String text = properties.get(SaslConfigs.SASL_JAAS_CONFIG);
    try {
      if (text != null) {
        JaasContext.loadClientContext(Map.of(SaslConfigs.SASL_JAAS_CONFIG, new Password(text)));
      }
    } catch (IllegalArgumentException | KafkaException exception) {
      throw new IllegalArgumentException(
          "sasl.jaas.config is invalid; expected one permitted login module, as in"
              + " 'CLASS required username=\"...\" password=\"...\";'. In the properties file, write"
              + " a quote inside a value as \\\\\" and a backslash as \\\\\\\\");
    }
  }

  static Map<String, Object> createCommonProperties(KafkaSource.Options options) {
    Map<String, Object> properties = new HashMap<>(options.properties());
    properties.put(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG, options.bootstrapServers());
    return properties;
  }

  /** The consumer throws {@code InvalidOffsetException} instead of skipping records. */
  static KafkaConsumer<byte[], byte[]> createConsumer(KafkaSource.Options options) {
    return new KafkaConsumer<>(
        createConsumerProperties(options),
        new ByteArrayDeserializer(),
        new ByteArrayDeserializer());
  }

  static Map<String, Object> createConsumerProperties(KafkaSource.Options options) {
    Map<String, Object> properties = createCommonProperties(options);
    properties.putIfAbsent(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, 5000);
    properties.putIfAbsent(ConsumerConfig.METADATA_MAX_AGE_CONFIG, 1000);
    properties.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
    properties.put(ConsumerConfig.GROUP_ID_CONFIG, options.group());
    properties.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, false);
    properties.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
    properties.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
    return properties;
  }

  /** Returns the limit on one poll of a consumer, which has validated {@code options}. */
  static int getMaxPollRecordCount(KafkaSource.Options options) {
    return Integer.parseInt(
        String.valueOf(
                createConsumerProperties(options).get(ConsumerConfig.MAX_POLL_RECORDS_CONFIG))
            .trim());
  }

  /**
   * Returns the offsets of another group; none if the brokers deny access to it. Throws {@code
   * WakeupException} after a step back of {@code wallClock}, which would extend {@code timeout}.
   */
  static Map<TopicPartition, OffsetAndMetadata> readGroupOffsets(
      KafkaSource.Options options,
      String group,
      Set<TopicPartition> partitions,
      Duration timeout,
      LongSupplier wallClock) {
    KafkaConsumer<byte[], byte[]> consumer =
        createConsumer(
            new KafkaSource.Options(
                options.bootstrapServers(),
                options.topic(),
                options.partitions(),
                group,
                options.properties()));
    try (ClockStepDetector _ = new ClockStepDetector(wallClock, consumer::wakeup)) {
      return consumer.committed(partitions, timeout);
    } catch (GroupAuthorizationException exception) {
      LOGGER.warn(
          "the group {} is not readable, so a source that was added again gets its earlier records",
          group);
      return Map.of();
    } finally {
      consumer.close(CloseOptions.timeout(Duration.ZERO));
    }
  }

  /**
   * Returns where the committed records of {@code partitions} end, with the leader's epoch. It
   * omits each partition whose leader has not answered within {@code timeout} after the first
   * response, so that connection set-up does not count against {@code timeout}.
   */
  static Map<TopicPartition, OffsetAndMetadata> readEndOffsets(
      KafkaSource.Options options,
      Set<TopicPartition> partitions,
      Duration timeout,
      BooleanSupplier isStopped)
      throws InterruptedException {
    Admin admin = Admin.create(createCommonProperties(options));
    try {
      ListOffsetsResult result =
          admin.listOffsets(
              partitions.stream().collect(Collectors.toMap(key -> key, key -> OffsetSpec.latest())),
              new ListOffsetsOptions(IsolationLevel.READ_COMMITTED));
      waitForFirstResponse(partitions.stream().map(result::partitionResult).toList(), isStopped);
      long deadlineNs = System.nanoTime() + timeout.toNanos();
      Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
      for (TopicPartition partition : partitions) {
        try {
          ListOffsetsResultInfo end =
              result
                  .partitionResult(partition)
                  .get(deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS);
          offsets.put(partition, new OffsetAndMetadata(end.offset(), end.leaderEpoch(), ""));
        } catch (ExecutionException | java.util.concurrent.TimeoutException exception) {
          LOGGER.debug("the end of {} is unknown", partition, exception);
        }
      }
      return offsets;
    } finally {
      admin.close(Duration.ZERO);
    }
  }

  private static void waitForFirstResponse(
      List<KafkaFuture<ListOffsetsResultInfo>> responses, BooleanSupplier isStopped)
      throws InterruptedException {
    long deadlineNs = System.nanoTime() + FIRST_RESPONSE_TIMEOUT.toNanos();
    while (responses.stream().noneMatch(KafkaFuture::isDone)) {
      if (isStopped.getAsBoolean() || System.nanoTime() - deadlineNs >= 0) {
        throw new TimeoutException("no leader has responded to the request for end offsets");
      }
      Thread.sleep(RESPONSE_POLL_INTERVAL);
    }
  }

  /** Throws {@link IllegalArgumentException} if the topic or a selected partition is missing. */
  static TopicDescription describeTopic(KafkaSource.Options options, LongSupplier wallClock)
      throws IOException, InterruptedException {
    String subject = "the Kafka topic '" + options.topic() + "'";
    try {
      TopicDescription description = requestDescription(options, wallClock);
      int count = description.partitions().size();
      if (options.partitions().stream().anyMatch(number -> number < 0 || number >= count)) {
        throw new IllegalArgumentException(
            subject + " lacks one of the partitions " + options.partitions());
      }
      return description;
    } catch (ExecutionException | KafkaException exception) {
      if (exception.getCause() instanceof UnknownTopicOrPartitionException) {
        throw new IllegalArgumentException(subject + " does not exist", exception);
      }
      if (exception.getCause() instanceof TimeoutException) {
        throw createTimeoutFailure(options.bootstrapServers(), exception);
      }
      throw createFailure(options, exception);
    }
  }

  /** Repeats the request with a new client after each step back of {@code wallClock}. */
  private static TopicDescription requestDescription(
      KafkaSource.Options options, LongSupplier wallClock)
      throws ExecutionException, InterruptedException {
    try (ClockStepDetector stepDetector = new ClockStepDetector(wallClock, () -> {})) {
      while (true) {
        Admin admin = Admin.create(createCommonProperties(options));
        try {
          KafkaFuture<Map<String, TopicDescription>> response =
              admin
                  .describeTopics(
                      List.of(options.topic()),
                      new DescribeTopicsOptions().timeoutMs(START_TIMEOUT_MS))
                  .allTopicNames();
          while (!response.isDone() && !stepDetector.pollStep()) {
            Thread.sleep(RESPONSE_POLL_INTERVAL);
          }
          if (response.isDone()) {
            return Objects.requireNonNull(response.get().get(options.topic()));
          }
        } finally {
          admin.close(Duration.ZERO);
        }
      }
    }
  }

  public static IOException createTimeoutFailure(String bootstrapServers, Exception cause) {
    return new IOException(
        "no Kafka broker answered at "
            + bootstrapServers
            + "; check the address, and security.protocol if the broker needs TLS or SASL",
        cause);
  }

  static IOException createFailure(KafkaSource.Options options, Exception cause) {
    return SourceFailures.createFailure(
        "read the Kafka topic '" + options.topic() + "' at " + options.bootstrapServers(), cause);
  }

  /** An empty fetch reports the unchanged offset without its epoch, which must not be committed. */
  static void updateNextOffsets(
      Map<TopicPartition, OffsetAndMetadata> nextOffsets, ConsumerRecords<byte[], byte[]> records) {
    records
        .nextOffsets()
        .forEach((partition, offset) -> {
          if (offset.leaderEpoch().isPresent() || records.partitions().contains(partition)) {
            nextOffsets.put(partition, offset);
          }
        });
  }

  /** Returns nothing while the consumer waits for a broker to find or validate the position. */
  static OptionalLong findPosition(Consumer<?, ?> consumer, TopicPartition partition) {
    try {
      return OptionalLong.of(consumer.position(partition, Duration.ZERO));
    } catch (TimeoutException exception) {
      return OptionalLong.empty();
    }
  }

  /**
   * Moves {@code consumer} to the first records that may be unread, and returns a lower bound on
   * each new position. Kafka's own reset would skip deleted records without a warning.
   */
  static Map<TopicPartition, Long> resetPositions(
      Consumer<?, ?> consumer, InvalidOffsetException cause) {
    Map<TopicPartition, Long> positions = new HashMap<>();
    cause.partitions().forEach(partition -> positions.put(partition, 0L));
    consumer.seekToBeginning(cause.partitions());
    if (cause instanceof OffsetOutOfRangeException outOfRange) {
      LOGGER.warn(
          "Kafka no longer has the offsets {}, so records may be missing; continuing at the first record that may be unread",
          outOfRange.offsetOutOfRangePartitions());
    }
    if (cause instanceof LogTruncationException truncation) {
      truncation.divergentOffsets().forEach(consumer::seek);
      truncation
          .divergentOffsets()
          .forEach((partition, offset) -> positions.put(partition, offset.offset()));
    }
    return positions;
  }
}
