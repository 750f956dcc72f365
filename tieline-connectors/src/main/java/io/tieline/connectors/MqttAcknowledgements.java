package io.tieline.connectors;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Orders the acknowledgements of one connection. They follow the order of arrival, as MQTT
 * requires, except that they pass a message that has waited for seconds. One reading for an
 * unreachable site would otherwise fill the broker's window. Not thread-safe.
 */
final class MqttAcknowledgements {
  static final long MAX_BLOCKING_NS = 2_000_000_000L;

  /** A received message, without its payload. */
  static final class Receipt {
    final int packetId;
    final int qos;
    private final long receivedNs;
    private boolean complete;
    private boolean passed;

    private Receipt(int packetId, int qos, long receivedNs) {
      this.packetId = packetId;
      this.qos = qos;
      this.receivedNs = receivedNs;
    }
  }

  private final Consumer<Receipt> sender;
  private final ArrayDeque<Receipt> receipts = new ArrayDeque<>();

  /**
   * By packet id. A broker that reuses an id which is still in flight applies an acknowledgement to
   * the earlier message, so those with one id keep their order.
   */
  private final Map<Integer, ArrayDeque<Receipt>> passedReceipts = new HashMap<>();

  MqttAcknowledgements(Consumer<Receipt> sender) {
    this.sender = sender;
  }

  Receipt addMessage(int packetId, int qos, long nowNs) {
    Receipt receipt = new Receipt(packetId, qos, nowNs);
    receipts.add(receipt);
    return receipt;
  }

  /** Records that every event of the message has its result. */
  void completeMessage(Receipt receipt, long nowNs) {
    receipt.complete = true;
    if (receipt.passed) {
      ArrayDeque<Receipt> sameId = Objects.requireNonNull(passedReceipts.get(receipt.packetId));
      while (!sameId.isEmpty() && sameId.element().complete) {
        sender.accept(sameId.remove());
      }
      if (sameId.isEmpty()) {
        passedReceipts.remove(receipt.packetId);
      }
    }
    sendDueAcknowledgements(nowNs);
  }

  void sendDueAcknowledgements(long nowNs) {
    while (!receipts.isEmpty()
        && (receipts.element().complete
            || nowNs - receipts.element().receivedNs > MAX_BLOCKING_NS)) {
      Receipt receipt = receipts.remove();
      if (receipt.complete && !passedReceipts.containsKey(receipt.packetId)) {
        sender.accept(receipt);
      } else {
        receipt.passed = true;
        passedReceipts.computeIfAbsent(receipt.packetId, key -> new ArrayDeque<>(1)).add(receipt);
      }
    }
  }
}
