package io.tieline.testkit.bench.kafka;

import io.tieline.devtools.process.JavaProcess;
import io.tieline.devtools.process.KafkaProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;

/** One local broker process, from the jars in {@code KAFKA_CLASSPATH}. */
final class KafkaBroker implements AutoCloseable {
  static final int PARTITION_COUNT = 8;

  final String address;
  private final JavaProcess process;
  private final Admin admin;

  KafkaBroker(String classPath, Path directory) throws IOException, InterruptedException {
    KafkaProcess broker = KafkaProcess.start(classPath, directory);
    address = broker.address();
    process = broker.process();
    admin = Admin.create(Map.of("bootstrap.servers", address));
  }

  static String getClassPath() {
    String classPath = System.getenv("KAFKA_CLASSPATH");
    if (classPath == null) {
      throw new IllegalArgumentException(
          "bench kafka starts a broker; set KAFKA_CLASSPATH to its jars, such as '/opt/kafka/libs/*'");
    }
    return classPath;
  }

  void createTopic(String topic) throws IOException, InterruptedException {
    getResult(admin.createTopics(List.of(new NewTopic(topic, PARTITION_COUNT, (short) 1))).all());
  }

  Map<TopicPartition, Long> readEndOffsets(List<String> topics)
      throws IOException, InterruptedException {
    Map<TopicPartition, OffsetSpec> request =
        topics.stream()
            .flatMap(topic ->
                IntStream.range(0, PARTITION_COUNT)
                    .mapToObj(index -> new TopicPartition(topic, index)))
            .collect(Collectors.toMap(partition -> partition, partition -> OffsetSpec.latest()));
    return getResult(admin.listOffsets(request).all()).entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().offset()));
  }

  /** Returns how many records below {@code endOffsets} are above the offsets of {@code group}. */
  long countUncommittedRecords(String group, Map<TopicPartition, Long> endOffsets)
      throws IOException, InterruptedException {
    Map<TopicPartition, OffsetAndMetadata> committed =
        getResult(admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata());
    return endOffsets.entrySet().stream()
        .mapToLong(end ->
            Math.max(
                0,
                end.getValue()
                    - committed.getOrDefault(end.getKey(), new OffsetAndMetadata(0)).offset()))
        .sum();
  }

  private <T> T getResult(KafkaFuture<T> future) throws IOException, InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException exception) {
      throw new IOException("the broker failed:\n" + process.readLogTail(), exception);
    }
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
    try {
      process.kill();
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }
}
