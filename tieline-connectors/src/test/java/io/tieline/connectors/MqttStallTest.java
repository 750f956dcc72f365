package io.tieline.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.List;
import org.awaitility.core.ConditionTimeoutException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A first message that is slow to arrive, or to get its result. */
@Tag("slow")
class MqttStallTest extends ClusterTestBase {
  @Override
  List<String> listSites() {
    return List.of("a", "b", "c");
  }

  private RunningSource startSource(ScriptedMqttBroker broker) throws InterruptedException {
    MqttSource.Options options =
        new MqttSource.Options(
            broker.getUri(), List.of("meters/#"), "test", "", "", MqttTls.DEFAULT);
    return new RunningSource(sink -> new MqttSource(options, sink));
  }

  @Test
  void readsAMessageWhoseTransferExceedsTheSilenceTimeout() throws Exception {
    try (ScriptedMqttBroker broker = new ScriptedMqttBroker(2, 0)) {
      broker.firstTransferTime = Duration.ofSeconds(10);
      RunningSource source = startSource(broker);
      waitUntil(() -> assertThat(broker.acknowledgedCount).hasValue(2));
      source.stop();
      assertThat(broker.announcedWindowSizes).hasSize(1);
      assertThat(source.sink.getCounts().savedCount()).isEqualTo(2);
    }
  }

  @Test
  void readsATruncatedMessageAgain() throws Exception {
    try (ScriptedMqttBroker broker = new ScriptedMqttBroker(2, 0)) {
      broker.truncatesFirstMessage = true;
      RunningSource source = startSource(broker);
      waitUntil(() -> assertThat(broker.acknowledgedCount).hasValue(2));
      source.stop();
      assertThat(broker.announcedWindowSizes).hasSize(2);
      assertThat(source.sink.getCounts().messageCount()).isEqualTo(2);
      assertThat(source.sink.getCounts().savedCount()).isEqualTo(2);
    }
  }

  @Test
  void opensTheSecondSessionWhileABacklogPrecedesTheSubAck() throws Exception {
    try (ScriptedMqttBroker broker = new ScriptedMqttBroker(2, 0)) {
      broker.answersSubscription = false;
      RunningSource source = startSource(broker);
      waitUntil(() -> assertThat(broker.acknowledgedCount).hasValue(2));
      assertThat(broker.readSecondConnect(Duration.ofSeconds(30))).endsWith("test-deferred");
      source.stop();
    }
  }

  /** An expected failure: without a session for deferred events, a full window stops the source. */
  @Test
  void passesAStalledMessageWithoutASecondSession() throws Exception {
    int windowSize = 10;
    try (ScriptedMqttBroker broker =
        new ScriptedMqttBroker(2 * windowSize, windowSize - MqttSource.RECEIVE_MAXIMUM)) {
      broker.firstMeterId = "unknown";
      signalNode("b-1", "STOP");
      RunningSource source = startSource(broker);
      waitUntil(() ->
          assertThat(source.sink.getCounts().savedCount()).isGreaterThanOrEqualTo(windowSize - 1));
      assertThatThrownBy(() ->
              await("a message beyond the window is saved")
                  .atMost(Duration.ofNanos(2 * MqttDeferrer.STALL_TIMEOUT_NS))
                  .until(() -> source.sink.getCounts().savedCount() >= windowSize))
          .isInstanceOf(ConditionTimeoutException.class);
      signalNode("b-1", "CONT");
      waitUntil(() -> assertThat(broker.acknowledgedCount).hasValue(2 * windowSize));
      source.stop();
      assertThat(source.sink.getCounts().savedCount()).isEqualTo(2 * windowSize - 1);
    }
  }

  @Test
  void acknowledgesInOrderWhileALookUpWaitsForAnUnreachableSite() throws Exception {
    try (ScriptedMqttBroker broker = new ScriptedMqttBroker(10, 0)) {
      broker.firstMeterId = "unknown";
      signalNode("b-1", "STOP");
      RunningSource source = startSource(broker);
      waitUntil(() -> assertThat(source.sink.getCounts().savedCount()).isEqualTo(9));
      // This broker serves one connection, so nothing can be deferred.
      await()
          .during(Duration.ofNanos(2 * MqttDeferrer.STALL_TIMEOUT_NS))
          .until(() -> broker.acknowledgedCount.get() == 0);
      signalNode("b-1", "CONT");
      waitUntil(() -> assertThat(broker.acknowledgedCount).hasValue(10));
      source.stop();
      assertThat(broker.misorderedCount).hasValue(0);
    }
  }
}
