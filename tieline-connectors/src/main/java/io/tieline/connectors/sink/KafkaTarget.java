package io.tieline.connectors.sink;

import io.tieline.connectors.KafkaClients;
import io.tieline.connectors.SourceFailures;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** The brokers that a sink writes to. {@code properties} are settings of the Kafka clients. */
public record KafkaTarget(String bootstrapServers, Map<String, String> properties) {
  private static final int START_TIMEOUT_MS = 15_000;

  public KafkaTarget {
    KafkaClients.checkLoginConfiguration(properties);
  }

  /** Creates a missing topic with the brokers' default partition count and replication factor. */
  void createTopicIfMissing(String topic, Map<String, String> settings)
      throws IOException, InterruptedException {
    Map<String, Object> configuration = createConfiguration();
    configuration.putIfAbsent(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG, START_TIMEOUT_MS);
    configuration.putIfAbsent(AdminClientConfig.DEFAULT_API_TIMEOUT_MS_CONFIG, START_TIMEOUT_MS);
    try (Admin admin = Admin.create(configuration)) {
      if (!hasTopic(admin, topic)) {
        NewTopic definition = new NewTopic(topic, Optional.empty(), Optional.empty());
        admin.createTopics(List.of(definition.configs(settings))).all().get();
      }
    } catch (ExecutionException | KafkaException exception) {
      if (exception.getCause() instanceof TimeoutException) {
        throw KafkaClients.createTimeoutFailure(bootstrapServers, exception);
      }
      if (!(exception.getCause() instanceof TopicExistsException)) {
        throw createFailure("find or create", topic, exception);
      }
    }
  }

  private static boolean hasTopic(Admin admin, String topic)
      throws ExecutionException, InterruptedException {
    try {
      admin.describeTopics(List.of(topic)).allTopicNames().get();
      return true;
    } catch (ExecutionException exception) {
      if (exception.getCause() instanceof UnknownTopicOrPartitionException) {
        return false;
      }
      throw exception;
    }
  }

  /** The producer keeps each key's order, and retries through an outage of any length. */
  Producer<String, byte[]> createProducer() {
    Map<String, Object> configuration = createConfiguration();
    configuration.putIfAbsent(ProducerConfig.COMPRESSION_TYPE_CONFIG, "lz4");
    configuration.putIfAbsent(ProducerConfig.BATCH_SIZE_CONFIG, 256 << 10);
    configuration.put(ProducerConfig.ACKS_CONFIG, "all");
    configuration.put(ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG, true);
    configuration.put(ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG, Integer.MAX_VALUE);
    configuration.put(ProducerConfig.MAX_BLOCK_MS_CONFIG, Integer.MAX_VALUE);
    return new KafkaProducer<>(configuration, new StringSerializer(), new ByteArraySerializer());
  }

  /** Passes the records that {@code topic} has at the time of the call to {@code listener}. */
  void readTopic(String topic, Consumer<ConsumerRecord<String, byte[]>> listener) {
    Map<String, Object> configuration = createConfiguration();
    configuration.remove(ConsumerConfig.GROUP_ID_CONFIG);
    configuration.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, false);
    configuration.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "earliest");
    configuration.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
    configuration.put(ConsumerConfig.DEFAULT_API_TIMEOUT_MS_CONFIG, Integer.MAX_VALUE);
    try (KafkaConsumer<String, byte[]> consumer =
        new KafkaConsumer<>(configuration, new StringDeserializer(), new ByteArrayDeserializer())) {
      List<TopicPartition> partitions =
          consumer.partitionsFor(topic).stream()
              .map(partition -> new TopicPartition(topic, partition.partition()))
              .toList();
      consumer.assign(partitions);
      Map<TopicPartition, Long> endOffsets = consumer.endOffsets(partitions);
      while (partitions.stream()
          .anyMatch(partition ->
              consumer.position(partition) < Objects.requireNonNull(endOffsets.get(partition)))) {
        consumer.poll(Duration.ofMillis(200)).forEach(listener);
      }
    }
  }

  IOException createFailure(String verb, String topic, Throwable cause) {
    return SourceFailures.createFailure(
        verb + " the Kafka topic '" + topic + "' at " + bootstrapServers, cause);
  }

  private Map<String, Object> createConfiguration() {
    Map<String, Object> configuration = new HashMap<>(properties);
    configuration.put(ProducerConfig.BOOTSTRAP_SERVERS_CONFIG, bootstrapServers);
    return configuration;
  }
}
