package io.tieline.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PageScheduleTest {
  @Test
  void spacesPagesByTheirSizeAndBoundsTheQueue() {
    PageSchedule schedule = new PageSchedule();
    for (long index = 0; index <= 38; index++) {
      assertThat(schedule.reserveStart(-5, 1_000)).isEqualTo(index * 210);
    }
    assertThat(schedule.reserveStart(-5, 1)).isEqualTo(PageSchedule.FULL);
    assertThat(schedule.reserveStart(9_000, 1)).isZero();
  }
}
