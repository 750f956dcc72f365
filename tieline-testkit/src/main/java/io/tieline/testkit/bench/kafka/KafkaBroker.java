package io.tieline.testkit.bench.kafka;

import io.tieline.devtools.process.JavaProcess;
import io.tieline.devtools.process.PortAllocator;
import java.io.IOException;
import java.nio.file.Files;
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
import org.apache.kafka.common.Uuid;

/** One local broker process, from the jars in {@code KAFKA_CLASSPATH}. */
final class KafkaBroker implements AutoCloseable {
  static final int PARTITION_COUNT = 8;

  final String address;
  private final JavaProcess process;
  private final Admin admin;

  KafkaBroker(String classPath, Path directory) throws IOException, InterruptedException {
    PortAllocator ports = new PortAllocator();
    address = "127.0.0.1:" + ports.allocatePort();
    Path configuration =
        Files.writeString(
            directory.resolve("server.properties"),
            """
            process.roles=broker,controller
            node.id=1
            listeners=PLAINTEXT://%s,CONTROLLER://127.0.0.1:%d
            controller.listener.names=CONTROLLER
            controller.quorum.voters=1@127.0.0.1:%2$d
            log.dirs=%s
            log.cleaner.dedupe.buffer.size=2000000
            offsets.topic.num.partitions=1
            offsets.topic.replication.factor=1
            """
                .formatted(address, ports.allocatePort(), directory.resolve("data")));
    Path logFile = directory.resolve("kafka.log");
    List<String> jvmOptions = List.of("-cp", classPath, "-Xmx2g");
    JavaProcess.start(
            logFile,
            jvmOptions,
            "kafka.tools.StorageTool",
            List.of("format", "--cluster-id=" + Uuid.randomUuid(), "--config=" + configuration))
        .waitForExit();
    process =
        JavaProcess.start(logFile, jvmOptions, "kafka.Kafka", List.of(configuration.toString()));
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
