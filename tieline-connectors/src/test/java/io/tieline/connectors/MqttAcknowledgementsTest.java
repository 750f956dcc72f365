package io.tieline.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.handler.codec.mqtt.MqttQoS;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.mqtt.MqttClient;
import io.vertx.mqtt.messages.MqttPublishMessage;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

final class MqttAcknowledgementsTest {
  @Test
  void followsTheOrderOfArrival() {
    List<Integer> sentIds = new ArrayList<>();
    MqttAcknowledgements acknowledgements = new MqttAcknowledgements();
    MqttAcknowledgements.Receipt first = acknowledgements.addMessage(() -> sentIds.add(1));
    acknowledgements.completeMessage(acknowledgements.addMessage(() -> sentIds.add(2)));
    acknowledgements.addMessage(() -> sentIds.add(3));
    assertThat(sentIds).isEmpty();
    acknowledgements.completeMessage(first);
    assertThat(sentIds).containsExactly(1, 2);
  }

  @Test
  void releasesThePayloadOfACompleteMessageBehindAStalledOne() throws Exception {
    MqttInbox inbox = new MqttInbox(8 << 20, 8 << 20);
    Vertx vertx = Vertx.vertx();
    try {
      MqttConnection connection =
          new MqttConnection(vertx.getOrCreateContext(), MqttClient.create(vertx), inbox, "marks");
      connection.receiveMessage(createMessage(1));
      assertThat(inbox.pollEntry(0)).isNotNull();
      List<WeakReference<Object>> references = completeSecondMessage(connection, inbox);
      await()
          .until(() -> {
            System.gc();
            return references.stream().allMatch(reference -> reference.refersTo(null));
          });
      Reference.reachabilityFence(connection);
    } finally {
      vertx.close().await();
    }
  }

  private static MqttPublishMessage createMessage(int packetId) {
    return MqttPublishMessage.create(
        packetId,
        MqttQoS.AT_LEAST_ONCE,
        false,
        false,
        "meters/1",
        Buffer.buffer(new byte[1 << 20]));
  }

  private static List<WeakReference<Object>> completeSecondMessage(
      MqttConnection connection, MqttInbox inbox) throws InterruptedException {
    MqttPublishMessage packet = createMessage(2);
    connection.receiveMessage(packet);
    MqttInbox.Message message = (MqttInbox.Message) Objects.requireNonNull(inbox.pollEntry(0));
    message.completionTask().run();
    return List.of(new WeakReference<>(packet), new WeakReference<>(message.payload()));
  }
}
