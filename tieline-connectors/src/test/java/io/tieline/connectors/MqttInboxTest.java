package io.tieline.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.handler.codec.mqtt.MqttQoS;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.mqtt.MqttClient;
import io.vertx.mqtt.messages.MqttPublishMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class MqttInboxTest {
  private final MqttInbox inbox = new MqttInbox(2_500, 10_000);

  private boolean addMessage(String text) {
    inbox.addMessage("m", MqttQoS.AT_LEAST_ONCE, false, Buffer.buffer(text), () -> () -> {});
    return true;
  }

  private MqttInbox.Message takeMessage() throws InterruptedException {
    return (MqttInbox.Message) Objects.requireNonNull(inbox.pollEntry(0));
  }

  @Test
  void blocksAtItsByteLimitUntilAMessageHasItsResults() throws Exception {
    String text = " ".repeat(1_000);
    addMessage(text);
    addMessage(text);
    takeMessage();
    MqttInbox.Message second = takeMessage();
    FutureTask<Boolean> third = new FutureTask<>(() -> addMessage(text));
    Thread reader = Thread.ofPlatform().start(third);
    await().until(() -> reader.getState() == Thread.State.WAITING);
    assertThat(inbox.pollEntry(0)).isNull();

    second.completionTask().run();
    third.get();
    assertThat(takeMessage().payload()).hasSize(1_000);
  }

  @Test
  void blocksAtItsByteLimitUntilClosed() throws Exception {
    String text = " ".repeat(1_000);
    addMessage(text);
    addMessage(text);
    Thread reader = Thread.ofPlatform().daemon().start(() -> addMessage(text));
    await().until(() -> reader.getState() == Thread.State.WAITING);

    inbox.close();
    reader.join();
    assertThat(inbox.pollEntry(0)).isNotNull();
    assertThat(inbox.pollEntry(0)).isNotNull();
    assertThat(inbox.pollEntry(0)).isNull();
  }

  /** Nothing polls while the messages are added, so an inbox that blocks reaches the timeout. */
  @Test
  void takesAFullWindowBehindQos0MessagesWithoutBlockingOrDropping() throws Exception {
    int windowSize = MqttSource.RECEIVE_MAXIMUM + 1;
    MqttInbox largeInbox = new MqttInbox(64 << 20, 1);
    Vertx vertx = Vertx.vertx();
    try {
      MqttConnection connection =
          new MqttConnection(
              vertx.getOrCreateContext(), MqttClient.create(vertx), largeInbox, "marks");
      for (MqttQoS qos :
          List.of(MqttQoS.AT_MOST_ONCE, MqttQoS.AT_MOST_ONCE, MqttQoS.AT_LEAST_ONCE)) {
        for (int packetId = 1; packetId <= windowSize; packetId++) {
          connection.receiveMessage(
              MqttPublishMessage.create(
                  packetId, qos, false, false, "meters/" + qos.value(), Buffer.buffer(0)));
        }
      }
    } finally {
      vertx.close().await();
    }

    List<String> topics = new ArrayList<>();
    while (largeInbox.pollEntry(0) instanceof MqttInbox.Message message) {
      topics.add(message.topic());
    }
    assertThat(topics.indexOf("meters/1")).isEqualTo(2 * windowSize);
    assertThat(topics.size()).isEqualTo(3 * windowSize);
  }

  @Test
  void acceptsAMessageAboveItsByteLimit() throws Exception {
    addMessage(" ".repeat(5_000));
    assertThat(takeMessage().payload()).hasSize(5_000);
  }

  @Test
  void countsTheEventsOfAMessageThatDoesNotFitIntoTheHeap() throws Exception {
    addMessage("{},".repeat(4_000));
    assertThat(takeMessage().discardedEventCount()).isEqualTo(4_000);
  }
}
