package io.tieline.connectors;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.codec.mqtt.MqttQoS;
import io.tieline.formats.EventFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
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
