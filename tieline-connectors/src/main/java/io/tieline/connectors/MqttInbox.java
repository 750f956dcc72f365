package io.tieline.connectors;

import java.io.DataInputStream;
import java.io.IOException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Passes what a session receives to the source's thread, in order. It limits the bytes of the
 * messages whose events lack a result.
 */
final class MqttInbox {
  /** The objects of a message, so that empty ones are limited too. */
  private static final int MESSAGE_OVERHEAD_BYTES = 64;

  private static final int OTHER_ENTRY_BYTES = 1_024;

  sealed interface Entry {}

  /** The start of a connection, which is not subscribed yet. */
  record Connected(MqttConnection connection, MqttCodec.ConnAck reply) implements Entry {}

  record Replied(MqttCodec.Reply reply) implements Entry {}

  /** A message. The payload of one that does not fit into the heap is empty. */
  @SuppressWarnings("ArrayRecordComponent") // Messages are never compared.
  record Message(
      MqttCodec.PublishHeader header,
      byte[] payload,
      long discardedEventCount,
      Runnable completionTask)
      implements Entry {}

  private final int maxBytes;
  private final long maxPayloadBytes;
  private final Semaphore freeBytes;
  private final BlockingQueue<Entry> entries = new LinkedBlockingQueue<>();

  MqttInbox(int maxBytes, long maxPayloadBytes) {
    this.maxBytes = maxBytes;
    this.maxPayloadBytes = maxPayloadBytes;
    freeBytes = new Semaphore(maxBytes);
  }

  void addEntry(Entry entry) throws InterruptedException {
    freeBytes.acquire(OTHER_ENTRY_BYTES);
    entries.add(entry);
  }

  /**
   * Waits until the payload fits, and reads it. A message above the limit takes all of it, and so
   * is processed alone.
   */
  void readMessage(MqttCodec.PublishHeader header, DataInputStream input, Runnable acknowledgement)
      throws IOException, InterruptedException {
    boolean fits = header.payloadBytes() <= maxPayloadBytes;
    int payloadBytes = fits ? header.payloadBytes() : 0;
    int byteCount =
        Math.min(maxBytes, MESSAGE_OVERHEAD_BYTES + header.topic().length() + payloadBytes);
    freeBytes.acquire(byteCount);
    try {
      byte[] payload = new byte[payloadBytes];
      input.readFully(payload);
      entries.add(
          new Message(
              header,
              payload,
              fits ? 0 : skipEvents(input, header.payloadBytes()),
              () -> {
                acknowledgement.run();
                freeBytes.release(byteCount);
              }));
    } catch (IOException exception) {
      freeBytes.release(byteCount);
      throw exception;
    }
  }

  /** Returns the number of JSON objects in the skipped bytes, or else of lines after the first. */
  private static long skipEvents(DataInputStream input, int byteCount) throws IOException {
    long objectCount = 0;
    long lineCount = 0;
    for (int remaining = byteCount; remaining > 0; remaining--) {
      byte next = input.readByte();
      objectCount += next == '{' ? 1 : 0;
      lineCount += next == '\n' && remaining > 1 ? 1 : 0;
    }
    return objectCount > 0 ? objectCount : Math.max(1, lineCount);
  }

  /** Returns the next entry, or null after {@code timeoutMs}. */
  @Nullable Entry pollEntry(long timeoutMs) throws InterruptedException {
    Entry entry = entries.poll(timeoutMs, TimeUnit.MILLISECONDS);
    if (entry != null && !(entry instanceof Message)) {
      freeBytes.release(OTHER_ENTRY_BYTES);
    }
    return entry;
  }
}
