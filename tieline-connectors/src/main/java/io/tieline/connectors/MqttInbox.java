package io.tieline.connectors;

import com.hivemq.client.mqtt.datatypes.MqttQos;
import com.hivemq.client.mqtt.mqtt5.datatypes.Mqtt5UserProperty;
import com.hivemq.client.mqtt.mqtt5.message.connect.Mqtt5ConnectRestrictions;
import com.hivemq.client.mqtt.mqtt5.message.publish.Mqtt5Publish;
import java.nio.ByteBuffer;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes messages from the MQTT library's thread to the source's, and counts the unacknowledged
 * ones. It holds at most one window of QoS 1 messages, which the library enforces, one of QoS 0,
 * and a fixed number of bytes.
 */
final class MqttInbox {
  private static final Logger LOGGER = LoggerFactory.getLogger(MqttInbox.class);

  private final int maxBytes;
  private final Semaphore freeBytes;
  private final BlockingQueue<Mqtt5Publish> messages = new LinkedBlockingQueue<>();
  private final AtomicInteger unacknowledgedCount = new AtomicInteger();
  private volatile CompletableFuture<Boolean> drained = new CompletableFuture<>();
  private volatile boolean droppedMessage;
  private volatile boolean closed;

  MqttInbox(int maxBytes) {
    this.maxBytes = maxBytes;
    freeBytes = new Semaphore(maxBytes);
  }

  /**
   * Blocks only at the limit on bytes, which stops the library from reading its socket. It then
   * answers no ping either, so after a long wait the source reconnects.
   */
  void addMessage(Mqtt5Publish message) {
    if (message.getQos() != MqttQos.AT_MOST_ONCE
        || messages.size() < Mqtt5ConnectRestrictions.DEFAULT_RECEIVE_MAXIMUM) {
      if (!reserveBytes(message)) {
        return;
      }
      unacknowledgedCount.incrementAndGet();
      messages.add(message);
    } else if (!droppedMessage) {
      droppedMessage = true;
      LOGGER.warn("dropping QoS 0 messages, because the cluster is behind; publish with QoS 1");
    }
  }

  private boolean reserveBytes(Mqtt5Publish message) {
    if (!closed) {
      freeBytes.acquireUninterruptibly(countBytes(message));
    }
    return !closed;
  }

  /** A message above the limit takes all of it, and so is processed alone. */
  private int countBytes(Mqtt5Publish message) {
    long byteCount =
        message.getPayload().map(ByteBuffer::remaining).orElse(0)
            + message.getCorrelationData().map(ByteBuffer::remaining).orElse(0)
            + message.getTopic().toByteBuffer().remaining();
    for (Mqtt5UserProperty property : message.getUserProperties().asList()) {
      byteCount +=
          property.getName().toByteBuffer().remaining()
              + property.getValue().toByteBuffer().remaining();
    }
    return (int) Math.min(byteCount, maxBytes);
  }

  /** Unblocks the library's thread. Later messages are left unacknowledged. */
  void close() {
    closed = true;
    freeBytes.release(maxBytes);
  }

  /** Returns the next message, or null after {@code timeoutMs}. */
  @Nullable Mqtt5Publish pollMessage(long timeoutMs) throws InterruptedException {
    Mqtt5Publish message = messages.poll(timeoutMs, TimeUnit.MILLISECONDS);
    if (message == null && isDrained()) {
      drained.complete(true);
    }
    return message;
  }

  void acknowledgeMessage(Mqtt5Publish message) {
    message.acknowledge();
    freeBytes.release(countBytes(message));
    unacknowledgedCount.decrementAndGet();
  }

  /** Returns whether every received message is acknowledged. */
  boolean isDrained() {
    return unacknowledgedCount.get() == 0;
  }

  /** Returns a future that the first poll after {@link #isDrained} completes. */
  CompletableFuture<Boolean> createDrainFuture() {
    drained = new CompletableFuture<>();
    return drained;
  }
}
