package io.tieline.connectors;

import static org.assertj.core.api.Assertions.assertThat;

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
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;

class KafkaSourceTest extends SourceTestBase {
  private static final String TOPIC = "readings";

  private String address = "";
  private int securePort;
  private @Nullable JavaProcess broker;
  private @Nullable KafkaProducer<String, String> producer;
  private int messageCount;

  @Override
  void startBroker() throws Exception {
    PortAllocator ports = new PortAllocator();
    address = "127.0.0.1:" + ports.allocatePort();
    securePort = ports.allocatePort();
    Files.writeString(
        directory.resolve("keystore.pem"),
        Files.readString(directory.resolve("broker.key"))
            + Files.readString(directory.resolve("broker.pem")));
    Path configuration = directory.resolve("server.properties");
    Files.writeString(
        configuration,
        """
        process.roles=broker,controller
        node.id=1
        listeners=PLAINTEXT://%s,CONTROLLER://127.0.0.1:%d,SASL_SSL://127.0.0.1:%4$d
        controller.listener.names=CONTROLLER
        controller.quorum.voters=1@127.0.0.1:%2$d
        log.dirs=%s
        log.cleaner.dedupe.buffer.size=2000000
        offsets.topic.num.partitions=1
        offsets.topic.replication.factor=1
        listener.security.protocol.map=PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,SASL_SSL:SASL_SSL
        sasl.enabled.mechanisms=PLAIN
        listener.name.sasl_ssl.plain.sasl.jaas.config=%5$s required user_tieline="secret";
        ssl.keystore.type=PEM
        ssl.keystore.location=%3$s/../keystore.pem
        """
            .formatted(
                address,
                ports.allocatePort(),
                directory.resolve("kafka"),
                securePort,
                PlainLoginModule.class.getName()));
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
    return createSource(sink, "127.0.0.1", "ca.pem", "secret");
  }

  private Source createSource(MessageSink sink, String host, String caFile, String password) {
    Map<String, String> properties =
        Map.of(
            "security.protocol", "SASL_SSL",
            "ssl.truststore.type", "PEM",
            "ssl.truststore.location", directory.resolve(caFile).toString(),
            "sasl.mechanism", "PLAIN",
            "sasl.jaas.config",
                "%s required username=\"tieline\" password=\"%s\";"
                    .formatted(PlainLoginModule.class.getName(), password));
    return new KafkaSource(
        new KafkaSource.Options(host + ":" + securePort, TOPIC, List.of(), "test", properties),
        sink);
  }

  @Override
  void checkRefusals() throws Exception {
    assertRefused(
        sink -> createSource(sink, "127.0.0.1", "ca.pem", "wrong"), "Invalid username or password");
    assertRefused(sink -> createSource(sink, "127.0.0.1", "other/ca.pem", "secret"), "certifi");
    assertRefused(
        sink -> createSource(sink, "localhost", "ca.pem", "secret"), "matching localhost");
    assertRefused(sink -> createSource(sink, "127.0.0.1", "missing.pem", "secret"), "missing.pem");
  }

  /** Offsets have their leader epoch, and a source continues after retention has passed them. */
  @Override
  void checkBrokerState() throws Exception {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", address))) {
      Map<TopicPartition, OffsetAndMetadata> offsets =
          admin.listConsumerGroupOffsets("test").partitionsToOffsetAndMetadata().get();
      assertThat(offsets.values()).hasSize(2).allMatch(offset -> offset.leaderEpoch().isPresent());
      assertThat(offsets.values().stream().mapToLong(OffsetAndMetadata::offset).sum())
          .isEqualTo(messageCount);
      publishMessage("[]");
      publishMessage("[]");
      for (var entry : offsets.entrySet()) {
        RecordsToDelete records = RecordsToDelete.beforeOffset(entry.getValue().offset() + 1);
        admin.deleteRecords(Map.of(entry.getKey(), records)).all().get();
      }
    }
    publishReadings();
    RunningSource source = new RunningSource(this::createSource);
    waitForReadings();
    source.stop();
  }
}
