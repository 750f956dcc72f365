package io.tieline.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RefusedEventsTest {
  private final RefusedEvents events = new RefusedEvents(3);
  private final List<String> deferredIds = new ArrayList<>();
  private final Delivery replayable = Delivery.forReplayableMessages(() -> {}, deferredIds::add);

  private void addEvent(long number, String id, boolean current, Delivery delivery) {
    delivery.addReference();
    events.addEvent(
        new PendingEvent(number, id, 0, 0, 0, 0, new long[0], current, delivery, () -> ""));
  }

  @Test
  void keepsTheNewestCurrentEventOfEachMeterWithoutPausing() {
    addEvent(2, "A", true, replayable);
    addEvent(3, "A", true, replayable);
    addEvent(1, "A", true, replayable);
    addEvent(4, "B", false, replayable);
    addEvent(5, "C", false, Delivery.forReplay(() -> {}, PendingEvent::finishDelivery));

    assertThat(events.isFull()).isFalse();
    assertThat(events.removeEvents())
        .extracting(PendingEvent::number)
        .containsExactlyInAnyOrder(3L, 5L);
    assertThat(deferredIds).containsExactly("A", "A", "B");
  }

  @Test
  void theZerosOfASkippedBacklogDoNotPauseTheSource() {
    SkippedZeros zeros = new SkippedZeros(() -> {});
    Delivery recordDelivery = Delivery.forSkippedMessages(() -> {}, deferredIds::add);
    addEvent(1, "A", false, zeros.createDelivery(recordDelivery));
    addEvent(2, "B", true, zeros.createDelivery(recordDelivery));

    assertThat(events.isFull()).isFalse();
    assertThat(deferredIds).containsExactly("A");
    assertThat(events.removeEvents()).extracting(PendingEvent::id).containsExactly("B");
  }

  @Test
  void pausesAtItsLimitAndForAnEventThatCannotBeReadAgain() {
    List.of("A", "B", "C").forEach(id -> addEvent(0, id, true, replayable));
    assertThat(events.isFull()).isTrue();
    assertThat(events.removeEvents()).hasSize(3);
    assertThat(events.isFull()).isFalse();

    addEvent(0, "A", true, new Delivery(() -> {}));
    assertThat(events.isFull()).isTrue();
  }
}
