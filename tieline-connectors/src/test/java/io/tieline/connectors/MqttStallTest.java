package io.tieline.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A first message that is slow to arrive, or to get its result. */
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
  void acknowledgesInOrderWhileALookUpWaitsForAnUnreachableSite() throws Exception {
    try (ScriptedMqttBroker broker = new ScriptedMqttBroker(10, 0)) {
      broker.firstMeterId = "unknown";
      signalNode("b-1", "STOP");
      RunningSource source = startSource(broker);
      waitUntil(
          () -> assertThat(broker.copyCount.get() + broker.acknowledgedCount.get()).isPositive());
      signalNode("b-1", "CONT");
      waitUntil(() -> assertThat(broker.acknowledgedCount).hasValue(10));
      source.stop();
      assertThat(broker.misorderedCount).hasValue(0);
      assertThat(broker.copyCount).hasPositiveValue();
    }
  }
}
