package io.tieline.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ActorSchemaTest {
  /** A pinned type is listed from the map, which names no source. */
  @Test
  void onlyAViewTypeIsPinned() {
    EventSchema events = new EventSchema("passages", "gate_id", List.of());
    assertThat(new ActorSchema("gate", List.of(), LinkPriority.LOW, true, events).pinned())
        .isFalse();
    assertThat(new ActorSchema("zone", List.of(), LinkPriority.LOW, true, null).pinned()).isTrue();
  }
}
