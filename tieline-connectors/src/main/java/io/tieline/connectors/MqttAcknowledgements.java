package io.tieline.connectors;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Sends the acknowledgements of one connection in the order of arrival, as section 4.6 of MQTT 5
 * requires. Not thread-safe.
 *
 * <p>One message that waits for an unreachable site would thus fill the broker's window. So a copy
 * of it is published to the end of the session's queue. The original is acknowledged only once that
 * copy has arrived, because a broker may drop a message that it has accepted.
 */
final class MqttAcknowledgements {
  static final long MAX_BLOCKING_NS = 2_000_000_000L;

  /** Leaves most of a small send quota to the marks. */
  private static final int MAX_PENDING_COPY_COUNT = 8;

  /** Copies must release one acknowledgement each, and one more for this many of their bytes. */
  private static final int COPIED_BYTES_PER_ACKNOWLEDGEMENT = 4_096;

  interface CopyPublisher {
    void publishCopy(long messageNumber, byte[] payload);
  }

  /** A received message. It has its payload only until it is complete. */
  static final class Receipt {
    private final long number;
    private byte @Nullable [] payload;
    private long receivedNs;
    private boolean complete;

    /** The unacknowledged packets with this message: the original and its copies. */
    private int packetCount = 1;

    private Receipt(long number, byte @Nullable [] payload, long receivedNs) {
      this.number = number;
      this.payload = payload;
      this.receivedNs = receivedNs;
    }

    private boolean isBlocking() {
      return !complete && packetCount == 1;
    }
  }

  private record Packet(Receipt receipt, Runnable acknowledgement) {}

  private final CopyPublisher publisher;
  private final ArrayDeque<Packet> packets = new ArrayDeque<>();
  private final ArrayDeque<Receipt> dueCopies = new ArrayDeque<>();

  /** By message number: the copies that are published and have not arrived. */
  private final Map<Long, Receipt> pendingCopies = new HashMap<>();

  private long nextMessageNumber;

  MqttAcknowledgements(CopyPublisher publisher) {
    this.publisher = publisher;
  }

  /** {@code payload} is null for a message that must not be copied. */
  Receipt addMessage(byte @Nullable [] payload, Runnable acknowledgement, long nowNs) {
    Receipt receipt = new Receipt(nextMessageNumber++, payload, nowNs);
    packets.add(new Packet(receipt, acknowledgement));
    return receipt;
  }

  /** Records the arrival of a copy that this instance has published. */
  void addCopy(long messageNumber, Runnable acknowledgement, long nowNs) {
    Receipt receipt = pendingCopies.remove(messageNumber);
    if (receipt == null) {
      completeMessage(addMessage(null, acknowledgement, nowNs));
      return;
    }
    receipt.packetCount++;
    receipt.receivedNs = nowNs;
    packets.add(new Packet(receipt, acknowledgement));
    sendDuePackets();
  }

  /** Records that a copy was not sent, so that {@link #copyStalledMessages} tries again. */
  void cancelCopy(long messageNumber) {
    pendingCopies.remove(messageNumber);
    dueCopies.clear();
  }

  /** Records that every event of the message has its result. */
  void completeMessage(Receipt receipt) {
    receipt.complete = true;
    receipt.payload = null;
    pendingCopies.remove(receipt.number);
    sendDuePackets();
  }

  /**
   * Copies the messages that have waited for {@link #MAX_BLOCKING_NS}, if they block enough others.
   */
  void copyStalledMessages(long nowNs) {
    if (packets.isEmpty()
        || !pendingCopies.isEmpty()
        || !isStalled(packets.element().receipt(), nowNs)) {
      return;
    }
    List<Receipt> stalled =
        packets.stream().map(Packet::receipt).filter(receipt -> isStalled(receipt, nowNs)).toList();
    long byteCount =
        stalled.stream()
            .mapToLong(receipt -> receipt.payload == null ? 0 : receipt.payload.length)
            .sum();
    if (packets.stream().filter(packet -> packet.receipt().complete).count()
        >= stalled.size() + byteCount / COPIED_BYTES_PER_ACKNOWLEDGEMENT) {
      dueCopies.addAll(stalled);
      sendDuePackets();
    }
  }

  private static boolean isStalled(Receipt receipt, long nowNs) {
    return receipt.isBlocking() && nowNs - receipt.receivedNs > MAX_BLOCKING_NS;
  }

  private void sendDuePackets() {
    while (!packets.isEmpty() && !packets.element().receipt().isBlocking()) {
      Packet packet = packets.remove();
      packet.receipt().packetCount--;
      packet.acknowledgement().run();
    }
    while (!dueCopies.isEmpty() && pendingCopies.size() < MAX_PENDING_COPY_COUNT) {
      Receipt receipt = dueCopies.remove();
      byte[] payload = receipt.payload;
      if (payload != null) {
        pendingCopies.put(receipt.number, receipt);
        publisher.publishCopy(receipt.number, payload);
      }
    }
  }
}
