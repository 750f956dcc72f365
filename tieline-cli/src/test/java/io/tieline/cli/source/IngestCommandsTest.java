package io.tieline.cli.source;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tieline.cli.Main;
import io.tieline.cli.http.TestCluster;
import io.tieline.cli.http.TestCluster.CommandResult;
import io.tieline.devtools.local.LocalCluster;
import io.tieline.devtools.local.LocalClusterOptions;
import io.tieline.devtools.process.JavaProcess;
import io.tieline.grid.GridApplication;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.Transformer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerInterceptor;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Runs {@code source} and {@code ingest} with their default options. The brokers are mocks. */
class IngestCommandsTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final String CONNACK_WITH_EXPIRY_OF_60_SECONDS = "2008010005110000003c";
  private static final String CONNACK_NOT_AUTHORIZED = "2003008700";
  private static final List<LocalCluster> CLUSTERS = new ArrayList<>();

  @TempDir Path directory;
  private final List<JavaProcess> sources = new ArrayList<>();

  @BeforeAll
  static void startClusters(@TempDir Path parentDirectory) throws Exception {
    Topology topology =
        new Topology(
            List.of(new Transformer("T1", "S1", "R1", "a", 0, List.of("M1", "M2", "M3", "M4"))));
    for (String name : List.of("first", "second")) {
      CLUSTERS.add(
          LocalCluster.start(
              parentDirectory.resolve(name),
              LocalClusterOptions.create(GridApplication.NAME, List.of("a"))
                  .withNodesPerSite(1)
                  .withEmulatedInSite(false),
              GridGraph.build(topology)));
    }
  }

  @AfterAll
  static void stopClusters() {
    CLUSTERS.forEach(LocalCluster::close);
  }

  @AfterEach
  void stopSources() throws InterruptedException {
    JavaProcess.killAll(sources);
  }

  @Test
  @Tag("slow")
  void defaultMqttClientIdIsStableAndDiffersBetweenClusters() throws Exception {
    assertThat(readMqttClientId(0))
        .isEqualTo(readMqttClientId(0))
        .isNotEqualTo(readMqttClientId(1));
  }

  @Test
  @Tag("slow")
  void defaultKafkaGroupIsStableAndDiffersBetweenClusters() throws Exception {
    assertThat(readKafkaGroup(0)).isEqualTo(readKafkaGroup(0)).isNotEqualTo(readKafkaGroup(1));
  }

  @Test
  @Tag("slow")
  void mqttSourceLogsAShortenedSessionExpiryAndARefusedReconnect() throws Exception {
    try (ServerSocket broker = openBroker()) {
      JavaProcess source = startMqttSource(0, broker);
      try (Socket connection = broker.accept()) {
        answerConnect(connection, CONNACK_WITH_EXPIRY_OF_60_SECONDS);
        waitForLogLine(source, "keeps the session for only 60 s");
        byte[] subscribe = readPacketBody(connection);
        connection
            .getOutputStream()
            .write(new byte[] {(byte) 0x90, 5, subscribe[0], subscribe[1], 0, 1, 1});
        readPacketBody(connection);
      }
      for (boolean mainSession = false; !mainSession; ) {
        try (Socket connection = broker.accept()) {
          mainSession = !answerConnect(connection, CONNACK_NOT_AUTHORIZED).endsWith("-deferred");
          waitForLogLine(
              source,
              mainSession
                  ? "refuses the connection with NOT_AUTHORIZED"
                  : "-deferred' cannot use the topic");
        }
      }
    }
  }

  @Test
  void secondIngestOfAFileReportsOnlyDuplicates() throws Exception {
    StringBuilder text = new StringBuilder("meter_id,timestamp_ms,power_w\n");
    long startMs = System.currentTimeMillis() - 9_000_000;
    for (int index = 0; index < 4_000; index++) {
      text.append("M1,%1$d,1\nM2,%1$d,1\n".formatted(startMs + 2_000L * index));
    }
    Path file = Files.writeString(directory.resolve("readings.csv"), text);
    for (String countName : List.of("saved_count", "duplicate_count")) {
      CommandResult result =
          TestCluster.runCommand("ingest", file.toString(), formatUrlOption(0), "--json");
      assertThat(result.exitCode()).as(result.errors()).isZero();
      assertThat(result.parseLastLine().get(countName).asInt()).as(countName).isEqualTo(8_000);
    }
  }

  @Test
  void ingestPassesMeasuredTimesAndCountsReadingsThatAreNotShown() throws Exception {
    String header = "meter_id,sequence,timestamp_ms,Measured (ms),power_w\n";
    JsonNode result = ingestText(header + "M4,1,1,9000,5\nM4,2,2,1000,6\n").parseLastLine();
    assertThat(result.get("saved_count").asInt()).isEqualTo(2);
    assertThat(result.get("not_shown_count").asInt()).isOne();
  }

  private CommandResult ingestText(String text) throws Exception {
    Path file = Files.writeString(directory.resolve("readings"), text);
    return TestCluster.runCommand("ingest", file.toString(), formatUrlOption(0), "--json");
  }

  private String readMqttClientId(int clusterIndex) throws Exception {
    try (ServerSocket broker = openBroker()) {
      JavaProcess source = startMqttSource(clusterIndex, broker);
      try (Socket connection = broker.accept()) {
        // Without credentials, the client id is the last field of CONNECT.
        String connect = new String(readPacketBody(connection), ISO_8859_1);
        source.kill();
        return connect.substring(connect.indexOf("tieline"));
      }
    }
  }

  private String readKafkaGroup(int clusterIndex) throws Exception {
    Path configurationFile =
        Files.writeString(
            directory.resolve("kafka.properties"),
            "interceptor.classes=" + GroupPrinter.class.getName());
    try (ServerSocket broker = openBroker()) {
      JavaProcess source =
          startSource(
              "kafka",
              formatUrlOption(clusterIndex),
              "--bootstrap-servers=127.0.0.1:" + broker.getLocalPort(),
              "--feed=test",
              "--kafka-config=" + configurationFile);
      String line = waitForLogLine(source, "group.id=");
      source.kill();
      return line;
    }
  }

  private JavaProcess startMqttSource(int clusterIndex, ServerSocket broker) throws IOException {
    return startSource(
        "mqtt",
        formatUrlOption(clusterIndex),
        "--broker=mqtt://127.0.0.1:" + broker.getLocalPort());
  }

  private JavaProcess startSource(String subcommand, String... options) throws IOException {
    List<String> arguments = new ArrayList<>(List.of("source", subcommand, "--topic=readings"));
    arguments.addAll(List.of(options));
    Path logFile = directory.resolve("source-" + sources.size() + ".log");
    sources.add(JavaProcess.start(logFile, List.of(), Main.class.getName(), arguments));
    return sources.getLast();
  }

  private static String formatUrlOption(int clusterIndex) throws IOException {
    return "--url=" + CLUSTERS.get(clusterIndex).getNodes().getFirst().httpUrl();
  }

  private static ServerSocket openBroker() throws IOException {
    ServerSocket broker = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
    broker.setSoTimeout((int) TIMEOUT.toMillis());
    return broker;
  }

  /** Returns the body of CONNECT, which ends with the client id. */
  private static String answerConnect(Socket connection, String replyHex) throws IOException {
    byte[] body = readPacketBody(connection);
    connection.getOutputStream().write(HexFormat.of().parseHex(replyHex));
    return new String(body, ISO_8859_1);
  }

  /** Reads an MQTT packet of under 128 bytes, whose length takes one byte. */
  private static byte[] readPacketBody(Socket connection) throws IOException {
    connection.setSoTimeout((int) TIMEOUT.toMillis());
    InputStream input = connection.getInputStream();
    return input.readNBytes(input.readNBytes(2)[1]);
  }

  private static String waitForLogLine(JavaProcess source, String text) throws IOException {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> assertThat(source.logFile()).content().contains(text));
    return Files.readAllLines(source.logFile()).stream()
        .filter(line -> line.contains(text))
        .findFirst()
        .orElseThrow();
  }

  /** Prints the {@code group.id} of the consumer that loads it. */
  public static final class GroupPrinter implements ConsumerInterceptor<byte[], byte[]> {
    @Override
    public void configure(Map<String, ?> configuration) {
      System.out.println("group.id=" + configuration.get("group.id"));
    }

    @Override
    public ConsumerRecords<byte[], byte[]> onConsume(ConsumerRecords<byte[], byte[]> records) {
      return records;
    }

    @Override
    public void onCommit(Map<TopicPartition, OffsetAndMetadata> offsets) {}

    @Override
    public void close() {}
  }
}
