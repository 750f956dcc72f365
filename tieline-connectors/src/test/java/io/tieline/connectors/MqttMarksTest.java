package io.tieline.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.codec.mqtt.MqttQoS;
import io.tieline.formats.EventFormat;
import io.tieline.protocol.link.ViewStatus;
import io.vertx.core.Vertx;
import io.vertx.mqtt.MqttClient;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class MqttMarksTest extends ClusterTestBase {
  /** Reconnects, and delivers the retained {@code mark} of a process with a higher id. */
  private static void receiveRetainedMark(MqttMarks marks, long mark) throws IOException {
    byte[] payload =
        ByteBuffer.allocate(2 * Long.BYTES).putLong(Long.MAX_VALUE).putLong(mark).array();
    marks.onConnected(true, true);
    marks.receiveMark(
        new MqttInbox.Message(
            marks.getTopic(), MqttQoS.AT_LEAST_ONCE, true, payload, payload.length, 0, () -> {}));
  }

  private static void returnDueMark(MqttMarks marks, MqttConnection connection) throws IOException {
    MqttMarks.Mark mark = marks.createMark(connection);
    if (mark != null) {
      returnMark(marks, mark);
    }
  }

  private static void returnMark(MqttMarks marks, MqttMarks.Mark mark) throws IOException {
    byte[] payload = mark.payload().getBytes();
    marks.receiveMark(
        new MqttInbox.Message(
            marks.getTopic(), MqttQoS.AT_LEAST_ONCE, false, payload, payload.length, 0, () -> {}));
  }

  @Test
  void holdsAnEarlierValueAfterAReconnectionWithoutContinuity() throws Exception {
    Vertx vertx = MqttClients.createVertx();
    try (MessageSink sink = createSink(EventFormat.JSON, "broker")) {
      changeSetting("silent_after_ms", "600000");
      MqttMarks marks = new MqttMarks(sink, "test", MqttSource.DEFAULT_QUEUE_LIMIT);
      MqttConnection connection =
          new MqttConnection(
              vertx.getOrCreateContext(),
              MqttClient.create(vertx),
              new MqttInbox(1, 1),
              marks.getTopic());
      marks.setInheritedEventsPossible(false);
      marks.onConnected(false, true);
      String text =
          "[{\"meter_id\":\"M1\",\"timestamp_ms\":%1$d,\"power_w\":5},{\"meter_id\":\"M2\",\"timestamp_ms\":%1$d,\"power_w\":5}]"
              .formatted(System.currentTimeMillis());
      sink.writeMessage(
          text.getBytes(StandardCharsets.UTF_8),
          new byte[0],
          MessageAge.CURRENT,
          new Delivery(() -> {}),
          () -> "test");
      waitUntil(() -> {
        returnDueMark(marks, connection);
        assertThat(getTransformer().getStatus()).isEqualTo(ViewStatus.FRESH);
      });

      marks.onConnected(true, true);
      returnMark(marks, marks.createProbe());
      waitUntil(() -> {
        returnDueMark(marks, connection);
        assertThat(getTransformer().getField("held_power_w")).isEqualTo(10);
      });
    } finally {
      vertx.close();
    }
  }

  @Test
  void onlyAProcessThatPublishesNewMarksDisplacesTheSource() throws Exception {
    try (MessageSink sink = createSink(EventFormat.JSON, "broker")) {
      MqttMarks marks = new MqttMarks(sink, "test", MqttSource.DEFAULT_QUEUE_LIMIT);
      for (long restoredMark : new long[] {7, 7, 7, 5}) {
        assertThatCode(() -> receiveRetainedMark(marks, restoredMark)).doesNotThrowAnyException();
      }
      assertThatThrownBy(() -> receiveRetainedMark(marks, 8))
          .hasMessageContaining("taken over the MQTT client id");
    }
  }
}
