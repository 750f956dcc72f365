package io.tieline.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Backlogs that fill the MQTT window. The cluster is paused, so that nothing is acknowledged. */
class MqttBacklogTest extends ClusterTestBase {
  private static final int WINDOW_SIZE = MqttSource.RECEIVE_MAXIMUM;
  private static final int MESSAGE_COUNT = WINDOW_SIZE + 1_000;

  @Test
  void reconnectsWithAFullWindowOnlyAfterItsAcknowledgement() throws Exception {
    try (ScriptedMqttBroker broker = new ScriptedMqttBroker(MESSAGE_COUNT, 0)) {
      RunningSource source = startSourceWithFullWindow(broker);

      // The broker resends its window on the second connection, which the library then closes.
      broker.closeConnection();
      waitUntil(() -> assertThat(broker.closedConnectionCount).hasValueGreaterThan(1));
      await()
          .during(Duration.ofMillis(4 * MqttSource.RECONNECT_DELAY_MS))
          .untilAsserted(() -> assertThat(broker.announcedWindowSizes).hasSize(2));

      drainBacklog(broker, source);
      assertThat(broker.announcedWindowSizes).containsOnly(WINDOW_SIZE);
    }
  }

  @Test
  void announcesNoWindowToABrokerThatHasExceededIt() throws Exception {
    try (ScriptedMqttBroker broker = new ScriptedMqttBroker(WINDOW_SIZE + 1, 1)) {
      RunningSource source = startSourceWithFullWindow(broker);
      waitUntil(() -> assertThat(broker.closedConnectionCount).hasValue(1));
      signalNodes("CONT");
      waitUntil(() ->
          assertThat(broker.announcedWindowSizes)
              .containsExactly(WINDOW_SIZE, ScriptedMqttBroker.NOT_ANNOUNCED));
      waitUntil(() -> assertThat(broker.acknowledgedCount).hasPositiveValue());
      source.stop();
    }
  }

  private RunningSource startSourceWithFullWindow(ScriptedMqttBroker broker) throws Exception {
    signalNodes("STOP");
    MqttSource.Options options =
        new MqttSource.Options(
            broker.getUri(), List.of("meters/#"), "test", "", "", MqttTls.DEFAULT);
    RunningSource source = new RunningSource(sink -> new MqttSource(options, sink));
    waitUntil(() -> assertThat(source.sink.getCounts().messageCount()).isEqualTo(WINDOW_SIZE));
    return source;
  }

  private void drainBacklog(ScriptedMqttBroker broker, RunningSource source) throws Exception {
    signalNodes("CONT");
    waitUntil(() -> assertThat(broker.acknowledgedCount).hasValue(MESSAGE_COUNT));
    source.stop();
    assertThat(source.sink.getCounts().rejectedCount()).isZero();
    waitUntil(
        () -> assertThat(getTransformer().getField("reading_count")).isEqualTo(MESSAGE_COUNT));
  }
}
