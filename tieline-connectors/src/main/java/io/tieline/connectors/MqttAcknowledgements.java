package io.tieline.connectors;

import java.util.ArrayDeque;

/**
 * Sends the acknowledgements of one connection in the order of arrival, as section 4.6 of MQTT 5
 * requires. Not thread-safe.
 */
final class MqttAcknowledgements {
  /** A received message. */
  static final class Receipt {
    private final Runnable acknowledgement;
    private boolean complete;

    private Receipt(Runnable acknowledgement) {
      this.acknowledgement = acknowledgement;
    }
  }

  private final ArrayDeque<Receipt> receipts = new ArrayDeque<>();

  Receipt addMessage(Runnable acknowledgement) {
    receipts.add(new Receipt(acknowledgement));
    return receipts.getLast();
  }

  /** Records that the broker may discard the message. */
  void completeMessage(Receipt receipt) {
    receipt.complete = true;
    while (!receipts.isEmpty() && receipts.element().complete) {
      receipts.remove().acknowledgement.run();
    }
  }

  boolean isEmpty() {
    return receipts.isEmpty();
  }
}
