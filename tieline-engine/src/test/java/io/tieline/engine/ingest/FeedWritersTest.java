package io.tieline.engine.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FeedWritersTest {
  private static final long SECOND_NS = 1_000_000_000L;

  @Test
  void aDelayedQueryOfADeadWriterDoesNotAffectItsSuccessor() {
    FeedWriters writers = new FeedWriters();
    writers.recordQuery("feed", 2, 0, 20 * SECOND_NS);
    writers.recordQuery("feed", 1, 15 * SECOND_NS, 21 * SECOND_NS);
    assertThat(writers.acceptsConfirmation("feed", 2, 21 * SECOND_NS)).isTrue();
    assertThat(writers.recordQuery("feed", 2, 0, 30 * SECOND_NS)).isFalse();
  }
}
