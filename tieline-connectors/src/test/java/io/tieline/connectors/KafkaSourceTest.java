package io.tieline.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.devtools.process.JavaProcess;
import io.tieline.devtools.process.PortAllocator;
import io.tieline.formats.EventMapping;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import kafka.tools.StorageTool;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerInterceptor;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class KafkaSourceTest extends SourceTestBase {
  private static final String TOPIC = "readings";

  private String address = "";
  private int securePort;
  private int controllerPort;
  private final Uuid kafkaClusterId = Uuid.randomUuid();
  private @Nullable JavaProcess broker;
  private @Nullable KafkaProducer<String, String> producer;
  private int messageCount;

  @Override
  void startBroker() throws Exception {
    PortAllocator ports = new PortAllocator();
    address = "127.0.0.1:" + ports.allocatePort();
    securePort = ports.allocatePort();
    controllerPort = ports.allocatePort();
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
        transaction.state.log.num.partitions=1
        transaction.state.log.replication.factor=1
        transaction.state.log.min.isr=1
        listener.security.protocol.map=PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,SASL_SSL:SASL_SSL
        sasl.enabled.mechanisms=PLAIN
        listener.name.sasl_ssl.plain.sasl.jaas.config=%5$s required user_tieline="secret";
        ssl.keystore.type=PEM
        ssl.keystore.location=%3$s/../keystore.pem
        """
            .formatted(
                address,
                controllerPort,
                directory.resolve("kafka"),
                securePort,
                PlainLoginModule.class.getName()));
    broker = startKafkaProcess(configuration);
    Map<String, Object> properties = Map.of("bootstrap.servers", address);
    try (Admin admin = Admin.create(properties)) {
      admin.createTopics(List.of(new NewTopic(TOPIC, 2, (short) 1))).all().get();
    }
    producer = createProducer();
  }

  private JavaProcess startKafkaProcess(Path configuration) throws Exception {
    StorageTool.execute(
        new String[] {"format", "--cluster-id=" + kafkaClusterId, "--config=" + configuration},
        System.out);
    return JavaProcess.start(
        Path.of(configuration + ".log"),
        List.of(),
        "kafka.Kafka",
        List.of(configuration.toString()));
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
        .send(new ProducerRecord<>(TOPIC, messageCount++ % 2, "M1", text))
        .get();
  }

  @Override
  void mapIdFromMessageKey() throws IOException {
    setMapping("fields: {meter_id: {kafka_key: true}}", EventMapping.Input.KAFKA);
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

  @Test
  @Tag("slow")
  void skipsALongBacklogAndSavesItOnce() throws Exception {
    applyMeters("M1", "M2", "M3", "M4");
    String reading =
        "{\"meter_id\":\"%s\",\"sequence\":%d,\"timestamp_ms\":%d,\"power_w\":%d,\"voltage_mv\":%d}";
    long nowMs = System.currentTimeMillis();
    long backlogCount = 3 * KafkaSource.MIN_SKIPPED_RECORD_COUNT;
    publishMessage(reading.formatted("M3", 1, nowMs - 2_000, 0, 0));
    for (int index = 0; index < backlogCount; index++) {
      String text = reading.formatted("M1", index, nowMs - backlogCount + index, 7, 230_000);
      var unused =
          Objects.requireNonNull(producer).send(new ProducerRecord<>(TOPIC, index % 2, "", text));
    }
    publishMessage("{\"meter_id\": \"M1\"}");
    publishMessage(reading.formatted("M2", 1, nowMs, 0, 0));
    publishMessage(reading.formatted("M3", 2, nowMs, 300, 230_000));
    Objects.requireNonNull(producer).flush();

    RunningSource source = new RunningSource(this::createSource);
    waitUntil(() -> assertThat(source.sink.getCounts().messageCount()).isPositive());
    publishMessage(reading.formatted("M4", 1, System.currentTimeMillis(), 4_000, 230_000));
    waitUntil(() -> {
      assertThat(getTransformer().getField("reading_count")).isEqualTo(backlogCount + 4);
      assertThat(getTransformer().getField("power_w")).isEqualTo(4_307);
    });
    source.stop();
    // Only M4 and the last gasp of M2 are behind the feed; that of M3 has a successor.
    waitUntil(() -> assertThat(getTransformer().getField("unreachable_meter_count")).isEqualTo(2));
    assertThat(source.sink.getCounts())
        .isEqualTo(new SourceCounts(backlogCount + 5, backlogCount + 4, 0, 1, 0));

    RunningSource next = new RunningSource(this::createSource);
    publishMessage(reading.formatted("M4", 2, System.currentTimeMillis(), 5_000, 230_000));
    waitUntil(() -> assertThat(getTransformer().getField("power_w")).isEqualTo(5_307));
    next.stop();
    assertThat(next.sink.getCounts()).isEqualTo(new SourceCounts(1, 1, 0, 0, 0));
  }

  /** Without an epoch, a later process skips the records that follow an unclean election. */
  @Test
  @Tag("slow")
  void commitsEveryOffsetWithItsLeaderEpoch() throws Exception {
    publishBacklog();
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", address))) {
      RunningSource first = new RunningSource(this::createSource);
      waitUntil(() ->
          assertThat(listOffsets(admin).values())
              .extracting(OffsetAndMetadata::offset)
              .containsExactlyInAnyOrder(KafkaSource.MIN_SKIPPED_RECORD_COUNT, 0L));
      first.stop();
      assertThat(listOffsets(admin).values()).allMatch(offset -> offset.leaderEpoch().isPresent());

      TopicPartition partition = new TopicPartition(TOPIC, 0);
      OffsetAndMetadata operatorOffset =
          new OffsetAndMetadata(KafkaSource.MIN_SKIPPED_RECORD_COUNT);
      admin.alterConsumerGroupOffsets("test", Map.of(partition, operatorOffset)).all().get();
      RunningSource second = new RunningSource(this::createSource);
      waitUntil(() ->
          assertThat(listOffsets(admin).values()).noneMatch(offset -> offset.metadata().isEmpty()));
      second.stop();
      assertThat(listOffsets(admin).values()).allMatch(offset -> offset.leaderEpoch().isPresent());
    }
  }

  @Test
  @Tag("slow")
  void savesALastGaspOfALongBacklogWhileAnotherSiteIsUnreachable() throws Exception {
    applyMeters("a", List.of("M1", "M2"), List.of("B1"));
    String reading = "{\"meter_id\":\"%s\",\"timestamp_ms\":%d,\"power_w\":0,\"voltage_mv\":%d}";
    publishMessage(reading.formatted("M1", System.currentTimeMillis(), 0));
    publishMessage(reading.formatted("B1", System.currentTimeMillis(), 230_000));
    publishBacklog();
    signalNode("b-1", "STOP");
    try {
      RunningSource source = new RunningSource(this::createSource);
      waitUntil(() -> assertThat(source.sink.getCounts().savedCount()).isEqualTo(1));
      signalNode("b-1", "CONT");
      waitUntil(() -> assertThat(source.sink.getCounts().savedCount()).isEqualTo(2));
      source.stop();
    } finally {
      signalNode("b-1", "CONT");
    }
  }

  @Test
  @Tag("slow")
  void sourcesOfSinglePartitionsDoNotWaitForAnUnreachableSite() throws Exception {
    applyMeters("a", List.of("M1", "M2"), List.of("B1"));
    signalNode("b-1", "STOP");
    try {
      String reading = "{\"meter_id\":\"B1\",\"timestamp_ms\":%d,\"power_w\":1}";
      publishMessage(reading.formatted(System.currentTimeMillis()));
      publishMessage(reading.formatted(System.currentTimeMillis() + 1));
      RunningSource first = startSource("first", List.of(0), Map.of());
      RunningSource second = startSource("second", List.of(1), Map.of());
      waitUntilFresh();
      signalNode("b-1", "CONT");
      first.stop();
      second.stop();
    } finally {
      signalNode("b-1", "CONT");
    }
  }

  @Test
  @Tag("slow")
  void confirmsNoValueFromBeforeAPartitionThatAnotherSourceReads() throws Exception {
    RunningSource first = startSource("first", List.of(0, 1), Map.of());
    changeSetting("silent_after_ms", "600000");
    waitUntilFresh();
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", address))) {
      admin.createPartitions(Map.of(TOPIC, NewPartitions.increaseTo(3))).all().get();
      TopicPartition partition = new TopicPartition(TOPIC, 2);
      Objects.requireNonNull(producer).send(new ProducerRecord<>(TOPIC, 2, "", "[]")).get();
      OffsetAndMetadata otherOffset =
          new OffsetAndMetadata(
              1,
              Objects.requireNonNull(listOffsets(admin).get(new TopicPartition(TOPIC, 0)))
                      .metadata()
                      .replaceAll(" feed=\\S+", "")
                  + " feed=other");
      admin.alterConsumerGroupOffsets("test", Map.of(partition, otherOffset)).all().get();
    }
    waitUntil(() -> {
      publishMessage(
          "{\"meter_id\":\"M2\",\"timestamp_ms\":%1$d,\"sequence\":%1$d,\"power_w\":1}"
              .formatted(System.currentTimeMillis()));
      assertThat(getTransformer().getField("unreachable_meter_count")).isEqualTo(1);
    });
    first.stop();
  }

  @Test
  @Tag("slow")
  void savesACorruptBatchAtTheFirstStartAfterItsRepair() throws Exception {
    sendReadings(0);
    Path segment = directory.resolve("kafka/" + TOPIC + "-0/00000000000000000000.log");
    long byteIndex = Files.size(segment) - 2;
    sendReadings(0);
    invertByte(segment, byteIndex);
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", address))) {
      TopicPartition partition = new TopicPartition(TOPIC, 0);
      for (int startCount = 1; startCount <= 2; startCount++) {
        long endOffset = sendReadings(0) + 1;
        RunningSource source = new RunningSource(this::createSource);
        waitUntil(() ->
            assertThat(Objects.requireNonNull(listOffsets(admin).get(partition)).offset())
                .isEqualTo(endOffset));
        source.stop();
      }
      invertByte(segment, byteIndex);
      RunningSource source = new RunningSource(this::createSource);
      waitForReadings();
      waitUntil(() ->
          assertThat(listOffsets(admin).values())
              .noneMatch(offset -> offset.metadata().contains(" corrupt=")));
      source.stop();
    }
  }

  private static void invertByte(Path path, long byteIndex) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(byteIndex);
      int value = file.read();
      file.seek(byteIndex);
      file.write(~value);
    }
  }

  private static Map<TopicPartition, OffsetAndMetadata> listOffsets(Admin admin) throws Exception {
    return admin.listConsumerGroupOffsets("test").partitionsToOffsetAndMetadata().get();
  }

  /** Appends so many empty messages to partition 0 that a starting source skips them. */
  private void publishBacklog() {
    for (int index = 0; index < KafkaSource.MIN_SKIPPED_RECORD_COUNT; index++) {
      var unused = Objects.requireNonNull(producer).send(new ProducerRecord<>(TOPIC, 0, "", "[]"));
    }
    Objects.requireNonNull(producer).flush();
  }

  @Test
  @Tag("slow")
  void startsWhileOnePartitionHasNoLeader() throws Exception {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", address))) {
      // This creates the topic of the offsets while only the first broker runs.
      assertThat(listOffsets(admin)).isEmpty();
    }
    JavaProcess secondBroker =
        startKafkaProcess(
            Files.writeString(
                directory.resolve("second.properties"),
                """
                process.roles=broker
                node.id=2
                listeners=PLAINTEXT://127.0.0.1:%d
                controller.listener.names=CONTROLLER
                controller.quorum.voters=1@127.0.0.1:%d
                log.dirs=%s
                log.cleaner.dedupe.buffer.size=2000000
                """
                    .formatted(
                        new PortAllocator().allocatePort(),
                        controllerPort,
                        directory.resolve("second"))));
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", address))) {
      NewPartitions addition = NewPartitions.increaseTo(3, List.of(List.of(2)));
      waitUntil(() -> admin.createPartitions(Map.of(TOPIC, addition)).all().get());
    } finally {
      secondBroker.kill();
    }
    publishReadings();
    RunningSource source = startSource("broker", List.of(), Map.of());
    waitForReadings();
    source.stop();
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
    checkClockSteps();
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
    checkOpenTransaction();
    checkReplayAfterTakeover(source);
    source.stop();
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", address))) {
      checkOffsetOfAnotherCluster(admin);
      checkAddedPartition(admin);
      checkEmptyPartition(admin);
      String feed = createOptions(List.of(0), Map.of()).createFeedName();
      assertThat(feed)
          .isEqualTo(createOptions(List.of(0), Map.of()).createFeedName())
          .isNotEqualTo(createOptions(List.of(0, 1), Map.of()).createFeedName());
      checkRecreatedTopic(admin);
      assertThat(createOptions(List.of(0), Map.of()).createFeedName()).isNotEqualTo(feed);
    }
  }

  @Override
  List<String> listSites() {
    return List.of("a", "b");
  }

  /** Each step back replaces the consumer, and the new one neither skips nor repeats a record. */
  private void checkClockSteps() throws Exception {
    int stepCount = 5;
    AtomicLong offsetMs = new AtomicLong();
    KafkaSource.Options options =
        createOptions(List.of(), Map.of("interceptor.classes", PauseInterceptor.class.getName()));
    RunningSource source =
        new RunningSource(sink ->
            new KafkaSource(
                options, sink, options.group(), () -> System.currentTimeMillis() + offsetMs.get()));
    publishReadings();
    waitForReadings();
    for (int index = 0; index < stepCount; index++) {
      int consumerCount = PauseInterceptor.CONSUMER_COUNT.get();
      offsetMs.addAndGet(-3_600_000);
      publishReadings();
      waitUntil(
          () -> assertThat(PauseInterceptor.CONSUMER_COUNT).hasValueGreaterThan(consumerCount));
      publishReadings();
    }
    waitForReadings();
    source.stop();
    int expectedCount = 2 * stepCount + 1;
    assertThat(source.sink.getCounts())
        .isEqualTo(new SourceCounts(expectedCount, 2L * expectedCount, 0, 0, 0));
  }

  private void checkReplayAfterTakeover(RunningSource source) throws Exception {
    freezeStandby();
    publishReadings();
    publishReadings();
    waitForReadings();
    long savedCount = source.sink.getCounts().savedCount();

    destroyAndTakeOverSite();
    publishReadings();
    waitForReadings();
    waitUntil(() ->
        assertThat(source.sink.getCounts().savedCount())
            .as("lost events are saved a second time")
            .isGreaterThanOrEqualTo(savedCount + 6));
  }

  private void checkOpenTransaction() throws Exception {
    waitUntilFresh();
    try (KafkaProducer<String, String> transactional =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", address, "transactional.id", "other"),
            new StringSerializer(),
            new StringSerializer())) {
      transactional.initTransactions();
      transactional.beginTransaction();
      transactional.send(new ProducerRecord<>(TOPIC, 0, "", "[]")).get();
      publishReadings();
      publishReadings();
      waitUntilBehind();
      transactional.abortTransaction();
    }
    waitUntilFresh();
    waitForReadings();
  }

  private void checkOffsetOfAnotherCluster(Admin admin) throws Exception {
    long offset = sendReadings(0);
    Uuid topicId =
        KafkaClients.describeTopic(createOptions(List.of(), Map.of()), System::currentTimeMillis)
            .topicId();
    admin
        .alterConsumerGroupOffsets(
            "test",
            Map.of(
                new TopicPartition(TOPIC, 0),
                new KafkaTopic(7, topicId, Set.of())
                    .tagOffset(new OffsetAndMetadata(offset + 1), "")))
        .all()
        .get();
    RunningSource source = new RunningSource(this::createSource);
    waitForReadings();
    source.stop();
  }

  private void checkAddedPartition(Admin admin) throws Exception {
    RunningSource first = startSource("broker", List.of(0, 1), Map.of());
    waitUntilFresh();
    admin.createPartitions(Map.of(TOPIC, NewPartitions.increaseTo(3))).all().get();
    sendReadings(2);
    waitUntilBehind();
    RunningSource second = startSource("second", List.of(2), Map.of());
    waitUntilFresh();
    waitForReadings();
    second.stop();
    first.stop();
  }

  /** Without an offset, nothing would reveal that retention has deleted unread records. */
  private void checkEmptyPartition(Admin admin) throws Exception {
    admin.createPartitions(Map.of(TOPIC, NewPartitions.increaseTo(4))).all().get();
    RunningSource source = startSource("broker", List.of(), Map.of());
    waitUntil(() ->
        assertThat(admin.listConsumerGroupOffsets("test").partitionsToOffsetAndMetadata().get())
            .containsKey(new TopicPartition(TOPIC, 3)));
    checkExpiredOffset(admin);
    source.stop();
  }

  /** Once every offset names the feed, an idle source has nothing new to commit. */
  private static void checkExpiredOffset(Admin admin) throws Exception {
    waitUntil(() ->
        assertThat(
                admin
                    .listConsumerGroupOffsets("test")
                    .partitionsToOffsetAndMetadata()
                    .get()
                    .values())
            .allMatch(offset -> offset.metadata().contains(" feed=")));
    TopicPartition partition = new TopicPartition(TOPIC, 3);
    admin.deleteConsumerGroupOffsets("test", Set.of(partition)).all().get();
    waitUntil(() ->
        assertThat(admin.listConsumerGroupOffsets("test").partitionsToOffsetAndMetadata().get())
            .as("an unchanged offset is committed again")
            .containsKey(partition));
  }

  /** The new log has grown past the source's position by the time that the source continues. */
  private void checkRecreatedTopic(Admin admin) throws Exception {
    RunningSource source =
        startSource(
            "broker", List.of(), Map.of("interceptor.classes", PauseInterceptor.class.getName()));
    waitUntilFresh();
    PauseInterceptor.LOCK.lock();
    try {
      long position = sendReadings(0) + 1;
      waitUntil(() -> assertThat(PauseInterceptor.LOCK.hasQueuedThreads()).isTrue());
      admin.deleteTopics(List.of(TOPIC)).all().get();
      waitUntil(() -> admin.createTopics(List.of(new NewTopic(TOPIC, 1, (short) 1))).all().get());
      Objects.requireNonNull(producer).close();
      producer = createProducer();
      for (long offset = 0; offset <= position; ) {
        offset = sendReadings(0);
      }
    } finally {
      PauseInterceptor.LOCK.unlock();
    }
    waitForReadings();
    source.stop();
  }

  private long sendReadings(int partition) throws Exception {
    return Objects.requireNonNull(producer)
        .send(new ProducerRecord<>(TOPIC, partition, "", createReadings()))
        .get()
        .offset();
  }

  private KafkaProducer<String, String> createProducer() {
    return new KafkaProducer<>(
        Map.of("bootstrap.servers", address), new StringSerializer(), new StringSerializer());
  }

  private RunningSource startSource(
      String feed, List<Integer> partitions, Map<String, String> properties) throws Exception {
    return new RunningSource(
        feed, sink -> new KafkaSource(createOptions(partitions, properties), sink));
  }

  private KafkaSource.Options createOptions(
      List<Integer> partitions, Map<String, String> properties) {
    return new KafkaSource.Options(address, TOPIC, partitions, "test", properties);
  }

  /** Blocks a consumer that has received records while a test holds the lock. */
  public static final class PauseInterceptor implements ConsumerInterceptor<byte[], byte[]> {
    static final ReentrantLock LOCK = new ReentrantLock();
    static final AtomicInteger CONSUMER_COUNT = new AtomicInteger();

    @Override
    public ConsumerRecords<byte[], byte[]> onConsume(ConsumerRecords<byte[], byte[]> records) {
      LOCK.lock();
      LOCK.unlock();
      return records;
    }

    @Override
    public void onCommit(Map<TopicPartition, OffsetAndMetadata> offsets) {}

    @Override
    public void configure(Map<String, ?> configuration) {
      CONSUMER_COUNT.incrementAndGet();
    }

    @Override
    public void close() {}
  }
}
