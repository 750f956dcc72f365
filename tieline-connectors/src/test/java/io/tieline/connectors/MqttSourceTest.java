package io.tieline.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.hivemq.client.mqtt.datatypes.MqttQos;
import com.hivemq.client.mqtt.mqtt5.Mqtt5BlockingClient;
import com.hivemq.client.mqtt.mqtt5.Mqtt5Client;
import io.tieline.devtools.process.PortAllocator;
import io.tieline.formats.EventMapping;
import io.tieline.protocol.link.ViewStatus;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class MqttSourceTest extends SourceTestBase {
  private int securePort;
  private @Nullable Process broker;
  private @Nullable Mqtt5BlockingClient publisher;

  static Optional<Path> findMosquitto() {
    return Stream.of(
            (System.getenv("PATH") + File.pathSeparator + "/usr/sbin").split(File.pathSeparator))
        .map(searchDirectory -> Path.of(searchDirectory, "mosquitto"))
        .filter(Files::isExecutable)
        .findFirst();
  }

  @BeforeAll
  static void requireMosquitto() {
    assumeTrue(findMosquitto().isPresent(), "mosquitto is not installed");
  }

  @Override
  void startBroker() throws Exception {
    startBroker(true);
  }

  private void startBroker(boolean retainAvailable) throws Exception {
    PortAllocator ports = new PortAllocator();
    int port = ports.allocatePort();
    securePort = ports.allocatePort();
    Path passwords = Files.writeString(directory.resolve("passwords"), "tieline:secret\n");
    assertThat(new ProcessBuilder("mosquitto_passwd", "-U", passwords.toString()).start().waitFor())
        .isZero();
    Path configuration = directory.resolve("mosquitto.conf");
    Files.writeString(
        configuration,
        """
        user %s
        per_listener_settings true
        retain_available %5$b
        listener %d 127.0.0.1
        allow_anonymous true
        listener %d 127.0.0.1
        password_file %4$s/passwords
        cafile %4$s/ca.pem
        certfile %4$s/broker.pem
        keyfile %4$s/broker.key
        require_certificate true
        """
            .formatted(
                System.getProperty("user.name"), port, securePort, directory, retainAvailable));
    broker =
        new ProcessBuilder(findMosquitto().orElseThrow().toString(), "-c", configuration.toString())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("mosquitto.log").toFile())
            .start();
    publisher = Mqtt5Client.builder().serverHost("127.0.0.1").serverPort(port).buildBlocking();
    waitUntil(publisher::connect);
  }

  @Override
  void stopBroker() throws InterruptedException {
    if (broker != null) {
      broker.destroyForcibly().waitFor();
    }
  }

  @Override
  void signalBroker(String signal) throws Exception {
    new ProcessBuilder("sh", "-c", "kill -s " + signal + " " + Objects.requireNonNull(broker).pid())
        .start()
        .waitFor();
  }

  @Override
  void publishMessage(String text) {
    Objects.requireNonNull(publisher)
        .publishWith()
        .topic("meters/M1")
        .qos(MqttQos.AT_LEAST_ONCE)
        .payload(text.getBytes(StandardCharsets.UTF_8))
        .send();
  }

  @Override
  void mapIdFromMessageKey() throws IOException {
    setMapping("fields: {meter_id: {topic_level: 2}}", EventMapping.Input.MQTT);
  }

  @Override
  Source createSource(MessageSink sink) {
    return createSource(sink, "127.0.0.1", createTls("ca.pem"), "secret");
  }

  @Override
  void checkRefusals() throws Exception {
    assertRefused(
        sink -> createSource(sink, "127.0.0.1", createTls("ca.pem"), "wrong"),
        "password: NOT_AUTHORIZED");
    assertRefused(
        sink -> createSource(sink, "127.0.0.1", createTls("other/ca.pem"), "secret"), "certifi");
    assertRefused(
        sink -> createSource(sink, "localhost", createTls("ca.pem"), "secret"),
        "matching localhost");
    assertRefused(
        sink -> createSource(sink, "127.0.0.1", createTls("missing.pem"), "secret"), "missing.pem");
    assertThatThrownBy(() ->
            new MqttSource.Options(
                URI.create("mqtt://127.0.0.1"),
                List.of("$share/g/m"),
                "t",
                "",
                "",
                MqttTls.DEFAULT))
        .hasMessageContaining("is shared");
    MqttTls anonymous = new MqttTls(directory.resolve("ca.pem"), null, null);
    assertRefused(
        sink -> createSource(sink, "127.0.0.1", anonymous, "secret"),
        "cannot subscribe at mqtts://");
  }

  @Override
  void checkBrokerState() throws Exception {
    // mosquitto queues 1,000 messages for the stopped source, and drops the others.
    for (int count = 0; count < 3_000; count++) {
      publishReadings();
    }
    RunningSource first = new RunningSource(this::createSource);
    waitUntil(() -> assertThat(first.sink.getCounts().savedCount()).isGreaterThan(1_900));
    await()
        .during(Duration.ofSeconds(2))
        .pollInterval(Duration.ofMillis(10))
        .until(() -> getTransformer().getStatus() != ViewStatus.FRESH);
    waitUntilFresh();
    assertThat(first.sink.getCounts().missingCount()).isBetween(3_900L, 4_100L);

    RunningSource second = new RunningSource("second", this::createSource);
    assertThatThrownBy(first::waitForExit).hasMessageContaining("taken over the MQTT client id");
    waitUntil(() -> {
      publishReadings();
      assertThat(second.sink.getCounts().savedCount()).isPositive();
    });
    waitUntilFresh();
    second.stop();
  }

  @Test
  @Tag("slow")
  void aDisplacedSourceExitsWithoutRetainedMessages() throws Exception {
    stopBroker();
    startBroker(false);
    RunningSource first = new RunningSource(this::createSource);
    waitUntilFresh();
    RunningSource second = new RunningSource("second", this::createSource);
    assertThatThrownBy(first::waitForExit).hasMessageContaining("taken over the MQTT client id");
    second.stop();
  }

  @Test
  @Tag("slow")
  void aRestartDoesNotWriteARetainedMessageIntoAReaddedMeter() throws Exception {
    publishRetainedReadings();
    RunningSource first = new RunningSource(this::createSource);
    waitForReadings();
    waitUntil(() -> assertThat(first.sink.getCounts().savedCount()).isEqualTo(2));
    applyMeters("M3");
    applyMeters("M1", "M2", "M3");
    first.stop();

    RunningSource second = new RunningSource(this::createSource);
    publishMessage("{\"meter_id\":\"M3\",\"timestamp_ms\":1,\"sequence\":1,\"power_w\":1}");
    await()
        .atMost(TIMEOUT)
        .during(Duration.ofSeconds(2))
        .until(() -> getTransformer().getField("reading_count") == 1);
    second.stop();
  }

  private void publishRetainedReadings() {
    Objects.requireNonNull(publisher)
        .publishWith()
        .topic("meters/1")
        .qos(MqttQos.AT_LEAST_ONCE)
        .retain(true)
        .payload(createReadings().getBytes(StandardCharsets.UTF_8))
        .send();
  }

  @Test
  @Tag("slow")
  void savesARetainedMessageAsBackfillAndReadsAMessageWithAnInvalidProperty() throws Exception {
    publishRetainedReadings();
    RunningSource source = new RunningSource(this::createSource);
    waitForReadings();
    assertThat(getTransformer().getField("silent_meter_count")).isEqualTo(2);

    long expectedCount = publishWildcardResponseTopic() ? 3 : 2;
    publishReadings();
    waitForReadings();
    source.stop();
    assertThat(source.sink.getCounts().messageCount()).isEqualTo(expectedCount);
  }

  /**
   * Writes the packets itself, because the library refuses to. Returns false if the broker does.
   */
  private boolean publishWildcardResponseTopic() throws IOException {
    try (Socket socket =
        new Socket("127.0.0.1", Objects.requireNonNull(publisher).getConfig().getServerPort())) {
      String connect = "100e00044d5154540502000000000170";
      String publish = "321100086d65746572732f3100010408000123";
      socket.getOutputStream().write(HexFormat.of().parseHex(connect + publish));
      InputStream input = socket.getInputStream();
      input.skipNBytes(input.readNBytes(2)[1]);
      return input.read() == 0x40;
    }
  }

  private MqttTls createTls(String caFile) {
    return new MqttTls(
        directory.resolve(caFile),
        directory.resolve("broker.pem"),
        directory.resolve("broker.key"));
  }

  private Source createSource(MessageSink sink, String host, MqttTls tls, String password) {
    URI uri = URI.create("mqtts://" + host + ":" + securePort);
    return new MqttSource(
        new MqttSource.Options(uri, List.of("meters/#"), "test", "tieline", password, tls), sink);
  }
}
