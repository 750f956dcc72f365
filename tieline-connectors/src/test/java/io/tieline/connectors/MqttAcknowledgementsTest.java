package io.tieline.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class MqttAcknowledgementsTest {
  private static final long LATER_NS = MqttAcknowledgements.MAX_BLOCKING_NS + 1;

  private final List<Integer> sentIds = new ArrayList<>();
  private final List<Long> copiedNumbers = new ArrayList<>();
  private final MqttAcknowledgements acknowledgements =
      new MqttAcknowledgements((number, payload) -> copiedNumbers.add(number));
  private final MqttAcknowledgements.Receipt first = addMessage(1, new byte[1]);

  private MqttAcknowledgements.Receipt addMessage(int packetId, byte[] payload) {
    return acknowledgements.addMessage(payload, () -> sentIds.add(packetId), 0);
  }

  private void addCopy(int packetId) {
    acknowledgements.addCopy(copiedNumbers.getLast(), () -> sentIds.add(packetId), LATER_NS);
  }

  @Test
  void followsTheOrderOfArrivalWhenACopyIsLost() {
    acknowledgements.completeMessage(addMessage(2, new byte[1]));
    acknowledgements.copyStalledMessages(LATER_NS);
    assertThat(copiedNumbers).hasSize(1);
    assertThat(sentIds).isEmpty();
    acknowledgements.completeMessage(first);
    assertThat(sentIds).containsExactly(1, 2);
  }

  @Test
  void keepsOnePacketOfAStalledMessageUnacknowledged() {
    acknowledgements.completeMessage(addMessage(2, new byte[1]));
    acknowledgements.copyStalledMessages(LATER_NS);
    addCopy(3);
    // Overlapping topic filters deliver a copy twice.
    addCopy(4);
    assertThat(sentIds).containsExactly(1, 2);

    acknowledgements.copyStalledMessages(2 * LATER_NS);
    addCopy(5);
    assertThat(sentIds).containsExactly(1, 2, 3, 4);
    acknowledgements.completeMessage(first);
    assertThat(sentIds).containsExactly(1, 2, 3, 4, 5);
  }

  @Test
  void releasesThePayloadOfACompleteMessageBehindAStalledOne() {
    WeakReference<byte[]> payload = completeLargeMessage();
    await()
        .until(() -> {
          System.gc();
          return payload.refersTo(null);
        });
    acknowledgements.completeMessage(first);
    assertThat(sentIds).containsExactly(1, 2);
  }

  private WeakReference<byte[]> completeLargeMessage() {
    byte[] payload = new byte[1 << 20];
    acknowledgements.completeMessage(addMessage(2, payload));
    return new WeakReference<>(payload);
  }
}
