package io.tieline.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.admin.security.CertificateAuthority;
import io.tieline.client.View;
import io.tieline.protocol.link.StaleReason;
import io.tieline.protocol.link.ViewStatus;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * What every source promises, checked between a real broker with TLS and passwords and a real
 * cluster.
 */
abstract class SourceTestBase extends ClusterTestBase {
  private long sequence;

  abstract void startBroker() throws Exception;

  abstract void stopBroker() throws Exception;

  abstract void signalBroker(String signal) throws Exception;

  abstract void publishMessage(String text) throws Exception;

  abstract Source createSource(MessageSink sink);

  /**
   * Sets a mapping that takes the id from the key or topic, which {@link #publishMessage} makes M1.
   */
  abstract void mapIdFromMessageKey() throws IOException;

  /** Checks that each wrong credential or TLS setting stops the source with its cause. */
  abstract void checkRefusals() throws Exception;

  /** Checks what the broker has stored, after the last source has stopped. */
  void checkBrokerState() throws Exception {}

  @BeforeEach
  void startSecureBroker() throws Exception {
    CertificateAuthority.open(directory.resolve("other"));
    CertificateAuthority.open(directory)
        .issueCertificate(
            "broker",
            List.of("127.0.0.1"),
            CertificateAuthority.DEFAULT_VALIDITY,
            directory.resolve("broker.pem"),
            directory.resolve("broker.key"));
    startBroker();
  }

  @AfterEach
  void stopSecureBroker() throws Exception {
    stopBroker();
  }

  @Test
  @Tag("slow")
  void savesEachEventOnceAndFlagsALostBroker() throws Exception {
    checkRefusals();
    RunningSource first = new RunningSource(this::createSource);
    waitUntil(() -> {
      publishMessage("{\"meter_id\": \"unknown\", \"timestamp_ms\": 1, \"power_w\": 1}");
      assertThat(first.sink.getCounts().rejectedCount()).isPositive();
    });
    publishMessage("{\"meter_id\": ");
    publishReadings();
    waitForReadings();

    // With the cluster paused nothing is saved, so the stopped source must not have acknowledged.
    signalNodes("STOP");
    long messageCount = first.sink.getCounts().messageCount();
    publishReadings();
    waitUntil(() -> assertThat(first.sink.getCounts().messageCount()).isGreaterThan(messageCount));
    first.stop();
    restartNodes();
    publishReadings();

    RunningSource second = new RunningSource(this::createSource);
    waitForReadings();
    waitUntilFresh();
    signalBroker("STOP");
    waitUntilBehind();
    signalBroker("CONT");
    waitUntilFresh();
    waitForReadings();
    second.stop();

    RunningSource third = new RunningSource(this::createSource);
    publishReadings();
    waitForReadings();
    third.stop();
    assertThat(third.sink.getCounts()).isEqualTo(new SourceCounts(1, 2, 0, 0, 0));
    checkBrokerState();
  }

  /**
   * The former device and a new one that was installed before the addition send the same message,
   * so the reading must be neither lost nor live.
   */
  @Test
  void savesAndHoldsAReadingThatWaitedAtTheBrokerWhileItsMeterWasAddedAgain() throws Exception {
    RunningSource first = new RunningSource(this::createSource);
    waitUntilFresh();
    first.stop();
    applyMeters("M1", "M2", "M3");
    publishMessage(
        "{\"meter_id\": \"M3\", \"timestamp_ms\": %d, \"sequence\": 5000, \"power_w\": 9000}"
            .formatted(System.currentTimeMillis()));
    applyMeters("M1");
    applyMeters("M3");

    RunningSource second = new RunningSource(this::createSource);
    waitUntil(() -> assertThat(getTransformer().getField("power_w")).isEqualTo(9_000));
    View view = getTransformer();
    assertThat(view.getField("reading_count")).isEqualTo(1);
    assertThat(view.getField("held_power_w")).isEqualTo(9_000);
    second.stop();
    checkMappedId();
  }

  @Test
  @Tag("slow")
  void savesTheReadingsOfUnknownMetersOnceTheyAreAdded() throws Exception {
    RunningSource first = new RunningSource(this::createSource);
    waitUntilFresh();
    for (int number = 1; number <= 3; number++) {
      for (String meterId : List.of("M3", "M4", "M5")) {
        publishMessage(
            "{\"meter_id\": \"%s\", \"timestamp_ms\": %d, \"sequence\": %d, \"power_w\": 1}"
                .formatted(meterId, System.currentTimeMillis(), number));
      }
    }
    waitUntil(() -> assertThat(first.sink.getCounts().rejectedCount()).isEqualTo(9));
    // The first messages can precede an MQTT subscription.
    waitUntil(() -> assertThat(getTransformer().getField("power_w")).isEqualTo(2 * sequence));
    long knownCount = getTransformer().getField("reading_count");

    applyMeters("M1", "M2", "M3");
    waitUntil(
        () -> assertThat(getTransformer().getField("reading_count")).isEqualTo(knownCount + 3));
    first.stop();
    assertThat(first.sink.getCounts().rejectedCount()).isEqualTo(9);

    applyMeters("M1", "M2", "M3", "M4");
    RunningSource second = new RunningSource(this::createSource);
    waitUntil(
        () -> assertThat(getTransformer().getField("reading_count")).isEqualTo(knownCount + 6));
    applyMeters("M1", "M2", "M3", "M4", "M5");
    waitUntil(
        () -> assertThat(getTransformer().getField("reading_count")).isEqualTo(knownCount + 9));
    second.stop();
  }

  private void checkMappedId() throws Exception {
    applyMeters("M1", "M3");
    mapIdFromMessageKey();
    RunningSource source = new RunningSource(this::createSource);
    publishMessage("{\"timestamp_ms\": \"%s\", \"power_w\": 20.4}".formatted(Instant.now()));
    waitUntil(() -> assertThat(getTransformer().getField("power_w")).isEqualTo(9_020));
    source.stop();
  }

  void assertRefused(Function<MessageSink, Source> factory, String cause) throws Exception {
    RunningSource refused = new RunningSource(factory);
    assertThatThrownBy(refused::stop)
        .cause()
        .isInstanceOf(IOException.class)
        .hasMessageContaining(cause);
  }

  void publishReadings() throws Exception {
    publishMessage(createReadings());
  }

  /** Returns a message with the next reading of both meters. */
  String createReadings() {
    String reading =
        "{\"meter_id\": \"%s\", \"timestamp_ms\": %3$d, \"sequence\": %2$d, \"power_w\": %2$d}";
    sequence++;
    long timestampMs = System.currentTimeMillis();
    return "["
        + reading.formatted("M1", sequence, timestampMs)
        + ","
        + reading.formatted("M2", sequence, timestampMs)
        + "]";
  }

  void waitForReadings() {
    waitUntil(() -> {
      View view = getTransformer();
      assertThat(view.getField("reading_count")).isEqualTo(2 * sequence);
      assertThat(view.getField("power_w")).isEqualTo(2 * sequence);
    });
  }

  void waitUntilBehind() {
    waitUntil(() ->
        assertThat(getTransformer().getFreshness().reason()).isEqualTo(StaleReason.FEED_BEHIND));
  }

  void waitUntilFresh() {
    waitUntil(() -> {
      publishReadings();
      assertThat(getTransformer().getStatus()).isEqualTo(ViewStatus.FRESH);
    });
  }
}
