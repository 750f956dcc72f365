package io.tieline.connectors;

import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import io.vertx.mqtt.MqttClient;
import io.vertx.mqtt.messages.MqttPublishMessage;
import io.vertx.mqtt.messages.codes.MqttPubAckReasonCode;
import java.util.ArrayDeque;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The messages and acknowledgements of one connection. It has a client of its own, so that a late
 * acknowledgement cannot reach a later connection. It belongs to the session's thread.
 */
final class MqttConnection {
  /** The topic in the inbox of a copy from an earlier connection. No MQTT topic has a wildcard. */
  static final String COPY_TOPIC = "# (requeued)";

  private static final Logger LOGGER = LoggerFactory.getLogger(MqttConnection.class);

  private final Context context;
  private final MqttClient client;
  private final MqttInbox inbox;
  private final String markTopic;
  private final MqttAcknowledgements acknowledgements = new MqttAcknowledgements(this::publishCopy);
  private final ArrayDeque<Promise<Void>> pendingPings = new ArrayDeque<>();

  /** A copy's correlation data is this id and the message's number. */
  private final long connectionId = ThreadLocalRandom.current().nextLong();

  MqttConnection(Context context, MqttClient client, MqttInbox inbox, String markTopic) {
    this.context = context;
    this.client = client;
    this.inbox = inbox;
    this.markTopic = markTopic;
    client.publishHandler(this::receiveMessage);
    client.pingResponseHandler(ignored -> pendingPings.remove().complete());
  }

  void receiveMessage(MqttPublishMessage message) {
    String topic = message.topicName();
    if (topic.equals(markTopic)
        && message.properties().getProperty(MqttProperties.CORRELATION_DATA)
            instanceof MqttProperties.BinaryProperty property
        && property.value().length == 2 * Long.BYTES) {
      Buffer copyId = Buffer.buffer(property.value());
      if (copyId.getLong(0) == connectionId) {
        if (message.qosLevel() != MqttQoS.AT_MOST_ONCE) {
          acknowledgements.addCopy(
              copyId.getLong(Long.BYTES), createAcknowledgement(message), System.nanoTime());
        }
        return;
      }
      topic = COPY_TOPIC;
    }
    boolean isMark = MqttMarks.isMarkTopic(topic);
    inbox.addMessage(
        topic,
        message.isRetain(),
        message.payload(),
        payload -> {
          if (message.qosLevel() == MqttQoS.AT_MOST_ONCE) {
            return () -> {};
          }
          MqttAcknowledgements.Receipt receipt =
              acknowledgements.addMessage(
                  isMark || payload.length == 0 ? null : payload,
                  createAcknowledgement(message),
                  System.nanoTime());
          return () -> runIfConnected(() -> acknowledgements.completeMessage(receipt));
        });
  }

  /** For QoS 1 the task does not refer to {@code message}, whose payload it would retain. */
  private Runnable createAcknowledgement(MqttPublishMessage message) {
    int packetId = message.messageId();
    return message.qosLevel() == MqttQoS.EXACTLY_ONCE
        ? message::ack
        : () ->
            client.publishAcknowledge(
                packetId, MqttPubAckReasonCode.SUCCESS, MqttProperties.NO_PROPERTIES);
  }

  private void publishCopy(long messageNumber, byte[] payload) {
    MqttProperties properties = new MqttProperties();
    properties.add(
        new MqttProperties.BinaryProperty(
            MqttProperties.CORRELATION_DATA,
            Buffer.buffer().appendLong(connectionId).appendLong(messageNumber).getBytes()));
    client
        .publish(markTopic, Buffer.buffer(payload), MqttQoS.AT_LEAST_ONCE, false, false, properties)
        .onFailure(cause -> acknowledgements.cancelCopy(messageNumber));
  }

  /** Any thread may call this. The mark is dropped while the broker's send quota is exhausted. */
  void publishMark(MqttMarks.Mark mark) {
    runIfConnected(() -> sendMark(mark));
  }

  void sendMark(MqttMarks.Mark mark) {
    client.publish(markTopic, mark.payload(), MqttQoS.AT_LEAST_ONCE, false, mark.retained());
  }

  void runPeriodicTasks() {
    if (client.isConnected()) {
      sendPing();
      acknowledgements.copyStalledMessages(System.nanoTime());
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
    try {
      context.runOnContext(ignored -> {
        if (client.isConnected()) {
          task.run();
        }
      });
    } catch (RejectedExecutionException exception) {
      LOGGER.debug("the session is closed", exception);
    }
  }
}
