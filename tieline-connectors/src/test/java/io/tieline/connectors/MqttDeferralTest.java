package io.tieline.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.hivemq.client.mqtt.datatypes.MqttQos;
import com.hivemq.client.mqtt.mqtt5.Mqtt5BlockingClient;
import com.hivemq.client.mqtt.mqtt5.Mqtt5Client;
import com.hivemq.client.mqtt.mqtt5.message.publish.Mqtt5Publish;
import io.tieline.devtools.process.PortAllocator;
import io.tieline.protocol.link.ViewStatus;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Messages of mosquitto that wait for an unreachable site. */
@Tag("slow")
class MqttDeferralTest extends ClusterTestBase {
  private @Nullable Process broker;
  private @Nullable Mqtt5BlockingClient publisher;
  private int port;
  private long sequence;

  @Override
  List<String> listSites() {
    return List.of("a", "b", "c");
  }

  @BeforeAll
  static void requireMosquitto() {
    assumeTrue(MqttSourceTest.findMosquitto().isPresent(), "mosquitto is not installed");
  }

  private void startBroker(String settings) throws Exception {
    port = new PortAllocator().allocatePort();
    Path configuration =
        Files.writeString(
            directory.resolve("mosquitto.conf"),
            """
            user %s
            listener %d 127.0.0.1
            allow_anonymous true
            set_tcp_nodelay true
            max_queued_messages 100000
            %s
            """
                .formatted(System.getProperty("user.name"), port, settings));
    broker =
        new ProcessBuilder(
                MqttSourceTest.findMosquitto().orElseThrow().toString(),
                "-c",
                configuration.toString())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("mosquitto.log").toFile())
            .start();
    publisher =
        Mqtt5Client.builder()
            .serverHost("127.0.0.1")
            .serverPort(port)
            .simpleAuth()
            .username("publisher")
            .applySimpleAuth()
            .buildBlocking();
    waitUntil(publisher::connect);
  }

  @AfterEach
  void stopBroker() throws InterruptedException {
    if (broker != null) {
      broker.destroyForcibly().waitFor();
    }
  }

  private String readBrokerLog() throws Exception {
    return Files.readString(directory.resolve("mosquitto.log"));
  }

  private RunningSource startSource() throws InterruptedException {
    MqttSource.Options options =
        new MqttSource.Options(
            URI.create("mqtt://127.0.0.1:" + port),
            List.of("meters/#"),
            "test",
            "source",
            "secret",
            MqttTls.DEFAULT);
    return new RunningSource(sink -> new MqttSource(options, sink));
  }

  private void publishReading(String meterId, long readingSequence) {
    String text =
        "{\"meter_id\":\"%s\",\"timestamp_ms\":%d,\"sequence\":%d,\"power_w\":1}"
            .formatted(meterId, System.currentTimeMillis(), readingSequence);
    Objects.requireNonNull(publisher)
        .publish(
            Mqtt5Publish.builder()
                .topic("meters/1")
                .qos(MqttQos.AT_LEAST_ONCE)
                .payload(text.getBytes(StandardCharsets.UTF_8))
                .build());
  }

  private void waitUntilFresh() {
    waitUntil(() -> {
      publishReading("M1", ++sequence);
      publishReading("M2", sequence);
      assertThat(getTransformer().getField("power_w")).isEqualTo(2);
      assertThat(getTransformer().getStatus()).isEqualTo(ViewStatus.FRESH);
    });
  }

  private RunningSource startSubscribedSource(String settings) throws Exception {
    startBroker("log_type subscribe\n" + settings);
    RunningSource source = startSource();
    waitUntil(() -> assertThat(readBrokerLog()).contains("meters/#"));
    return source;
  }

  private void waitForReadingCount(long expectedCount) {
    waitUntil(
        () -> assertThat(getTransformer().getField("reading_count")).isEqualTo(expectedCount));
  }

  @Test
  void savesABacklogThatFillsTheWindowBehindAStalledMessage() throws Exception {
    startSubscribedSource("").stop();
    publishReading("unknown", 1);
    while (sequence < MqttSource.RECEIVE_MAXIMUM + 1_000) {
      publishReading("M1", ++sequence);
    }
    signalNode("b-1", "STOP");
    RunningSource source = startSource();
    waitForReadingCount(sequence);
    waitUntilFresh();

    signalNode("b-1", "CONT");
    waitUntil(() -> assertThat(source.sink.getCounts().rejectedCount()).isEqualTo(1));
    source.stop();
  }

  @Test
  void aLaterSourceSavesTheDeferredReadings() throws Exception {
    checkRestartDuringOutage("max_packet_size 500", "Sending PUBLISH to test-deferred");
  }

  @Test
  void reducesItsBatchesToAnUnannouncedSizeLimit() throws Exception {
    checkRestartDuringOutage("message_size_limit 2000", "Sending PUBLISH to test-deferred");
  }

  @Test
  void aReaddedMeterGetsNoDeferredReadingOfItsFormerDevice() throws Exception {
    RunningSource first = startSubscribedSource("log_type debug");
    signalNode("a-1", "STOP");
    publishReading("M2", 500);
    publishReading("M1", 500);
    waitUntil(() -> assertThat(readBrokerLog()).contains("Sending PUBLISH to test-deferred"));
    first.stop();
    signalNode("a-1", "CONT");
    applyMeters("M1");
    applyMeters("M1", "M2");

    checkRejectsFormerReading(startSource(), 2);
  }

  @Test
  void aReaddedMeterGetsNoReadingThatHasWaitedForAnUnreachableSite() throws Exception {
    applyMeters("M1");
    RunningSource source = startSubscribedSource("log_type debug");
    signalNode("b-1", "STOP");
    publishReading("M2", 500);
    waitUntil(() -> assertThat(readBrokerLog()).contains("Sending PUBLISH to test-deferred"));
    applyMeters("M1", "M2");
    signalNode("b-1", "CONT");

    checkRejectsFormerReading(source, 1);
  }

  private void checkRejectsFormerReading(RunningSource source, long expectedCount)
      throws Exception {
    waitUntil(() -> assertThat(source.sink.getCounts().rejectedCount()).isPositive());
    publishReading("M2", 0);
    waitForReadingCount(expectedCount);
    source.stop();
  }

  @Test
  void losesNothingIfTheBrokerAcceptsBatchesAndDropsThem() throws Exception {
    Path rules =
        Files.writeString(
            directory.resolve("acl"),
            """
            pattern readwrite meters/#
            pattern readwrite tieline/marks/test
            pattern write tieline/marks/test/deferred
            """);
    checkRestartDuringOutage("acl_file " + rules, "Sending PUBACK to test-deferred");
  }

  private void checkRestartDuringOutage(String settings, String expectedLogText) throws Exception {
    RunningSource first = startSubscribedSource("log_type debug\n" + settings);
    signalNode("a-1", "STOP");
    while (sequence < 1_000) {
      publishReading("M1", ++sequence);
    }
    waitUntil(() -> assertThat(readBrokerLog()).contains(expectedLogText));
    first.stop();
    RunningSource second = startSource();
    signalNode("a-1", "CONT");
    waitForReadingCount(sequence);
    second.stop();
    assertThat(second.sink.getCounts().savedCount()).isEqualTo(sequence);
  }

  @Test
  void keepsItsConnectionIfTheBrokerHasOneSessionPerUser() throws Exception {
    RunningSource source = startSubscribedSource("log_type notice\nuse_username_as_clientid true");
    waitUntilFresh();
    // The publisher, the main session, the deferral session, and the main session again.
    await()
        .during(Duration.ofSeconds(3))
        .until(
            () -> readBrokerLog().lines().filter(line -> line.contains("New client")).count() == 4);
    waitForReadingCount(2 * sequence);
    source.stop();
  }
}
