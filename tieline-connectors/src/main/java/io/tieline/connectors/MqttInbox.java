package io.tieline.connectors;

import io.netty.handler.codec.mqtt.MqttQoS;
import io.vertx.core.buffer.Buffer;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes what a session receives to the source's thread, in order. It limits the bytes of the
 * messages that are neither answered nor deferred, by blocking the session's thread.
 */
final class MqttInbox {
  /** The objects of a message, so that empty ones are limited too. */
  private static final int MESSAGE_OVERHEAD_BYTES = 64;

  private static final int OTHER_ENTRY_BYTES = 1_024;

  sealed interface Entry {}

  /** The start of a connection, which is not subscribed yet. */
  record Connected(MqttConnection connection, boolean sessionPresent, boolean retainAvailable)
      implements Entry {}

  record Subscribed() implements Entry {}

  /** A message. The payload of one that is too large to parse is empty. */
  @SuppressWarnings("ArrayRecordComponent") // Messages are never compared.
  record Message(
      String topic,
      MqttQoS qos,
      boolean retained,
      byte[] payload,
      int receivedBytes,
      long discardedEventCount,
      Runnable completionTask)
      implements Entry {}

  private final int maxBytes;
  private final long maxPayloadBytes;
  private final BlockingQueue<Entry> entries = new LinkedBlockingQueue<>();

  // Guarded by the monitor.
  private int usedBytes;
  private boolean closed;

  MqttInbox(int maxBytes, long maxPayloadBytes) {
    this.maxBytes = maxBytes;
    this.maxPayloadBytes = maxPayloadBytes;
  }

  void addEntry(Entry entry) {
    if (acquireBytes(OTHER_ENTRY_BYTES)) {
      entries.add(entry);
    }
  }

  /**
   * Waits until the message fits. One above the limit takes all of it, and so is processed alone.
   *
   * @param acknowledgementFactory returns the task that acknowledges the message
   */
  void addMessage(
      String topic,
      MqttQoS qos,
      boolean retained,
      Buffer received,
      Supplier<Runnable> acknowledgementFactory) {
    boolean fits = received.length() <= maxPayloadBytes;
    byte[] payload = fits ? received.getBytes() : new byte[0];
    int byteCount = Math.min(maxBytes, MESSAGE_OVERHEAD_BYTES + topic.length() + payload.length);
    // A message that a closed inbox drops must still hold back later acknowledgements.
    Runnable acknowledgement = acknowledgementFactory.get();
    if (acquireBytes(byteCount)) {
      entries.add(
          new Message(
              topic,
              qos,
              retained,
              payload,
              received.length(),
              fits ? 0 : countEvents(received),
              () -> {
                acknowledgement.run();
                releaseBytes(byteCount);
              }));
    }
  }

  /** Returns the number of JSON objects, or else of lines after the first. */
  private static long countEvents(Buffer payload) {
    long objectCount = 0;
    long lineCount = 0;
    for (int index = 0; index < payload.length(); index++) {
      byte next = payload.getByte(index);
      objectCount += next == '{' ? 1 : 0;
      lineCount += next == '\n' && index < payload.length() - 1 ? 1 : 0;
    }
    return objectCount > 0 ? objectCount : Math.max(1, lineCount);
  }

  /** Returns the next entry, or null after {@code timeoutMs}. */
  @Nullable Entry pollEntry(long timeoutMs) throws InterruptedException {
    Entry entry = entries.poll(timeoutMs, TimeUnit.MILLISECONDS);
    if (entry != null && !(entry instanceof Message)) {
      releaseBytes(OTHER_ENTRY_BYTES);
    }
    return entry;
  }

  /** Returns the used share of the byte limit, from 0 to 1. */
  synchronized double getUsage() {
    return (double) usedBytes / maxBytes;
  }

  /** Releases a blocked thread, and drops its entry and all later ones. */
  synchronized void close() {
    closed = true;
    notifyAll();
  }

  private synchronized boolean acquireBytes(int byteCount) {
    try {
      while (!closed && usedBytes + byteCount > maxBytes) {
        wait();
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      closed = true;
    }
    usedBytes += closed ? 0 : byteCount;
    return !closed;
  }

  private synchronized void releaseBytes(int byteCount) {
    usedBytes -= byteCount;
    notifyAll();
  }
}
