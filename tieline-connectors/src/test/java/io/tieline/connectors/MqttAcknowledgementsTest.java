package io.tieline.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class MqttAcknowledgementsTest {
  private static final long LATER_NS = MqttAcknowledgements.MAX_BLOCKING_NS + 1;

  private final List<Integer> sentIds = new ArrayList<>();
  private final MqttAcknowledgements acknowledgements =
      new MqttAcknowledgements(receipt -> sentIds.add(receipt.packetId));
  private final MqttAcknowledgements.Receipt first = acknowledgements.addMessage(1, 1, 0);

  private void completeNewMessage(int packetId, long nowNs) {
    acknowledgements.completeMessage(acknowledgements.addMessage(packetId, 1, nowNs), nowNs);
  }

  @Test
  void followsTheOrderOfArrival() {
    completeNewMessage(2, 0);
    acknowledgements.completeMessage(first, 0);
    assertThat(sentIds).containsExactly(1, 2);
  }

  @Test
  void passesAStalledMessageExceptWithItsOwnPacketId() {
    completeNewMessage(2, 0);
    completeNewMessage(1, LATER_NS);
    completeNewMessage(3, LATER_NS);
    assertThat(sentIds).containsExactly(2, 3);
    acknowledgements.completeMessage(first, LATER_NS);
    assertThat(sentIds).containsExactly(2, 3, 1, 1);
  }
}
