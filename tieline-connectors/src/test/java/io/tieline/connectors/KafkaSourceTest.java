package io.tieline.connectors;

import io.tieline.testkit.process.JavaProcess;
import io.tieline.testkit.process.PortAllocator;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import kafka.tools.StorageTool;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;

class KafkaSourceTest extends SourceTestBase {
  private static final String TOPIC = "readings";

  private String address = "";
  private @Nullable JavaProcess broker;
  private @Nullable KafkaProducer<String, String> producer;
  private int messageCount;

  @Override
  void startBroker() throws Exception {
    PortAllocator ports = new PortAllocator();
    address = "127.0.0.1:" + ports.allocatePort();
    Path configuration = directory.resolve("server.properties");
    Files.writeString(
        configuration,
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
            .formatted(address, ports.allocatePort(), directory.resolve("kafka")));
    StorageTool.execute(
        new String[] {"format", "--cluster-id=" + Uuid.randomUuid(), "--config=" + configuration},
        System.out);
    broker =
        JavaProcess.start(
            directory.resolve("kafka.log"),
            List.of(),
            "kafka.Kafka",
            List.of(configuration.toString()));
    Map<String, Object> properties = Map.of("bootstrap.servers", address);
    try (Admin admin = Admin.create(properties)) {
      admin.createTopics(List.of(new NewTopic(TOPIC, 2, (short) 1))).all().get();
    }
    producer = new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer());
  }

  @Override
  void stopBroker() throws InterruptedException {
    if (producer != null) {
      producer.close(Duration.ZERO);
    }
    if (broker != null) {
      broker.kill();
    }
  }

  @Override
  void signalBroker(String signal) throws Exception {
    Objects.requireNonNull(broker).sendSignal(signal);
  }

  @Override
  void publishMessage(String text) throws Exception {
    Objects.requireNonNull(producer)
        .send(new ProducerRecord<>(TOPIC, messageCount++ % 2, "", text))
        .get();
  }

  @Override
  Source createSource(MessageSink sink) {
    return new KafkaSource(
        new KafkaSource.Options(address, TOPIC, List.of(), "test", Map.of()), sink);
  }
}
