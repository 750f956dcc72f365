package io.tieline.connectors;

import io.netty.handler.codec.mqtt.MqttQoS;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.mqtt.MqttClient;
import io.vertx.mqtt.messages.MqttPublishMessage;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The messages and acknowledgements of one connection. It has a client of its own, so that a late
 * acknowledgement cannot reach a later connection. It belongs to the session's thread.
 */
final class MqttConnection {
  private final Context context;
  private final MqttClient client;
  private final MqttInbox inbox;
  private final String markTopic;
  private final MqttAcknowledgements acknowledgements = new MqttAcknowledgements();
  private final ArrayDeque<Promise<Void>> pendingPings = new ArrayDeque<>();
  private final AtomicLong acknowledgedCount = new AtomicLong();

  MqttConnection(Context context, MqttClient client, MqttInbox inbox, String markTopic) {
    this.context = context;
    this.client = client;
    this.inbox = inbox;
    this.markTopic = markTopic;
    client.publishHandler(this::receiveMessage);
    client.pingResponseHandler(ignored -> pendingPings.remove().complete());
  }

  void receiveMessage(MqttPublishMessage message) {
    inbox.addMessage(
        message.topicName(),
        message.qosLevel(),
        message.isRetain(),
        message.payload(),
        () -> {
          if (message.qosLevel() == MqttQoS.AT_MOST_ONCE) {
            acknowledgedCount.incrementAndGet();
            return () -> {};
          }
          Runnable acknowledgement = MqttClients.createAcknowledgement(client, message);
          MqttAcknowledgements.Receipt receipt =
              acknowledgements.addMessage(() -> {
                acknowledgement.run();
                acknowledgedCount.incrementAndGet();
              });
          return () -> runIfConnected(() -> acknowledgements.completeMessage(receipt));
        });
  }

  /** Returns the messages that are acknowledged or have QoS 0. Any thread may call this. */
  long getAcknowledgedCount() {
    return acknowledgedCount.get();
  }

  /** Any thread may call this. The mark is dropped while the broker's send quota is exhausted. */
  void publishMark(MqttMarks.Mark mark) {
    runIfConnected(() -> sendMark(mark));
  }

  void sendMark(MqttMarks.Mark mark) {
    client.publish(markTopic, mark.payload(), MqttQoS.AT_LEAST_ONCE, false, mark.retained());
  }

  void pingIfConnected() {
    if (client.isConnected()) {
      sendPing();
    }
  }

  private Future<Void> sendPing() {
    Promise<Void> response = Promise.promise();
    pendingPings.add(response);
    client.ping();
    return response.future();
  }

  /** Waits for a ping's response first, because a reset could discard the last acknowledgements. */
  Future<Void> disconnect() {
    return client.isConnected()
        ? sendPing().compose(ignored -> client.disconnect())
        : Future.succeededFuture();
  }

  private void runIfConnected(Runnable task) {
    MqttClients.runIfConnected(context, client, task);
  }
}
