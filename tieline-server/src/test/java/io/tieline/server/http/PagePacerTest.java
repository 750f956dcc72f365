package io.tieline.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class PagePacerTest {
  @Test
  void spacesPagesByTheirSizeAndBoundsTheQueue() {
    PagePacer pacer = new PagePacer();
    for (long index = 0; index <= 90; index++) {
      assertThat(pacer.reserveStart(-5, 1_000)).isEqualTo(index * 110_000_000);
    }
    assertThatThrownBy(() -> pacer.reserveStart(-5, 1)).isInstanceOf(HttpProblem.class);
    assertThat(pacer.reserveStart(11_000_000_000L, 1)).isZero();
  }
}
