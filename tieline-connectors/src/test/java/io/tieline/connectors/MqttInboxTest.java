package io.tieline.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.hivemq.client.mqtt.datatypes.MqttQos;
import com.hivemq.client.mqtt.mqtt5.message.connect.Mqtt5ConnectRestrictions;
import com.hivemq.client.mqtt.mqtt5.message.publish.Mqtt5Publish;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class MqttInboxTest {
  private static final int WINDOW_SIZE = Mqtt5ConnectRestrictions.DEFAULT_RECEIVE_MAXIMUM;

  @Test
  @Timeout(30)
  void blocksAtItsByteLimitUntilClosed() throws InterruptedException {
    MqttInbox inbox = new MqttInbox(2_500);
    Mqtt5Publish message = Mqtt5Publish.builder().topic("m").payload(new byte[1_000]).build();
    inbox.addMessage(message);
    inbox.addMessage(message);
    Thread receiver = Thread.ofPlatform().start(() -> inbox.addMessage(message));
    await().until(() -> receiver.getState() == Thread.State.WAITING);

    inbox.close();
    receiver.join();
    assertThat(inbox.pollMessage(0)).isNotNull();
    assertThat(inbox.pollMessage(0)).isNotNull();
    assertThat(inbox.pollMessage(0)).isNull();
  }

  /** Nothing polls while the messages are added, so an inbox that blocks reaches the timeout. */
  @Test
  @Timeout(30)
  void takesAFullWindowWithoutBlockingAndDropsOnlyExcessQos0() throws InterruptedException {
    MqttInbox inbox = new MqttInbox(64 << 20);
    for (MqttQos qos : List.of(MqttQos.AT_MOST_ONCE, MqttQos.AT_MOST_ONCE, MqttQos.AT_LEAST_ONCE)) {
      Mqtt5Publish message = Mqtt5Publish.builder().topic("meters/1").qos(qos).build();
      for (int index = 0; index < WINDOW_SIZE; index++) {
        inbox.addMessage(message);
      }
    }

    List<MqttQos> received = new ArrayList<>();
    for (Mqtt5Publish message; (message = inbox.pollMessage(0)) != null; ) {
      received.add(message.getQos());
    }
    assertThat(received.indexOf(MqttQos.AT_LEAST_ONCE)).isEqualTo(WINDOW_SIZE);
    assertThat(received.size()).isEqualTo(2 * WINDOW_SIZE);
    assertThat(inbox.isDrained()).isFalse();
  }
}
