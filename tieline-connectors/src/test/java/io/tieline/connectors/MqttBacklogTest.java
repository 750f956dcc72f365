package io.tieline.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Backlogs that fill the MQTT window. The cluster is paused, so that nothing is acknowledged. */
@Tag("slow")
class MqttBacklogTest extends ClusterTestBase {
  private static final int WINDOW_SIZE = MqttSource.RECEIVE_MAXIMUM;
  private static final int MESSAGE_COUNT = WINDOW_SIZE + 1_000;

  @Test
  void reconnectsOnlyOnceWithAFullWindow() throws Exception {
    try (ScriptedMqttBroker broker = new ScriptedMqttBroker(MESSAGE_COUNT, 0)) {
      RunningSource source = startSourceWithFullWindow(broker, WINDOW_SIZE);

      broker.closeConnection();
      waitUntil(
          () -> assertThat(source.sink.getCounts().messageCount()).isEqualTo(2 * WINDOW_SIZE));

      drainBacklog(broker, source);
      assertThat(source.sink.getCounts().messageCount()).isEqualTo(WINDOW_SIZE + MESSAGE_COUNT);
      assertThat(broker.announcedWindowSizes).containsExactly(WINDOW_SIZE, WINDOW_SIZE);
      assertThat(broker.subscriptionCount).as("a present session is subscribed too").hasValue(2);
    }
  }

  @Test
  void keepsItsConnectionToABrokerThatExceedsTheWindow() throws Exception {
    try (ScriptedMqttBroker broker = new ScriptedMqttBroker(MESSAGE_COUNT, 1)) {
      RunningSource source = startSourceWithFullWindow(broker, WINDOW_SIZE + 1);
      drainBacklog(broker, source);
      assertThat(source.sink.getCounts().messageCount()).isEqualTo(MESSAGE_COUNT);
      assertThat(broker.announcedWindowSizes).containsExactly(WINDOW_SIZE);
    }
  }

  private RunningSource startSourceWithFullWindow(ScriptedMqttBroker broker, int expectedCount)
      throws Exception {
    signalNodes("STOP");
    MqttSource.Options options =
        new MqttSource.Options(
            broker.getUri(), List.of("meters/#"), "test", "", "", MqttTls.DEFAULT);
    RunningSource source = new RunningSource(sink -> new MqttSource(options, sink));
    waitUntil(() -> assertThat(source.sink.getCounts().messageCount()).isEqualTo(expectedCount));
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
