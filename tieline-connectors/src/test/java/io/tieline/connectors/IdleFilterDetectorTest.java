package io.tieline.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class IdleFilterDetectorTest {
  @Test
  void reportsEachFilterWithoutAMessageOnceAfterTheDeadline() {
    IdleFilterDetector detector =
        new IdleFilterDetector(List.of("#", "a/#", "a/b/#", "a/+", "a/b", "a", "a/b/+", "b/#"), 10);
    detector.recordTopic("a/b");
    assertThat(detector.pollIdleFilters(9)).isEmpty();
    assertThat(detector.pollIdleFilters(10)).containsExactly("a", "a/b/+", "b/#");
    assertThat(detector.pollIdleFilters(11)).isEmpty();
  }
}
