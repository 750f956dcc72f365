package io.tieline.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SiteHeaderTest {
  @Test
  void percentEncodesEachSite() {
    assertThat(TimelineHandler.encodeSites(List.of("site-a", "Łódź", "Ost, 2+3%")))
        .isEqualTo("site-a,%C5%81%C3%B3d%C5%BA,Ost%2C%202%2B3%25");
  }
}
