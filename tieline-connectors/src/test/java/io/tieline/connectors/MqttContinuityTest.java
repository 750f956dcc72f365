package io.tieline.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class MqttContinuityTest {
  private static final long SECOND_NS = 1_000_000_000L;
  private static final long RETAINED_MARK = 5 * SECOND_NS;
  private static final long LAST_MARK = RETAINED_MARK + SECOND_NS / 2;
  private static final long EXPIRY_MARK = LAST_MARK + MqttContinuity.MIN_MESSAGE_EXPIRY_NS;

  private final MqttContinuity continuity = new MqttContinuity();

  @BeforeEach
  void publishMarksAndReconnect() {
    for (long mark = 0; mark <= LAST_MARK; mark += SECOND_NS / 10) {
      assertThat(continuity.recordPublication(mark, mark == 0)).isEqualTo(mark % SECOND_NS == 0);
      continuity.recordReturn(mark);
    }
    continuity.startInterruption(LAST_MARK);
  }

  @Test
  void aShortInterruptionWithTheLastRetainedMarkIsContinuous() {
    assertThat(continuity.recordRetainedMark(RETAINED_MARK)).isFalse();
    assertThat(continuity.finishInterruption(EXPIRY_MARK - 1)).isTrue();
    assertThat(continuity.isInterrupted()).isFalse();
  }

  @Test
  void anInterruptionOfTheMinimumExpiryOverTwoConnectionsIsNotContinuous() {
    continuity.startInterruption(EXPIRY_MARK - 1);
    assertThat(continuity.recordRetainedMark(RETAINED_MARK)).isFalse();
    assertThat(continuity.finishInterruption(EXPIRY_MARK)).isFalse();
  }

  @Test
  void anOlderRetainedMarkShowsAnOlderDatabase() {
    assertThat(continuity.recordRetainedMark(RETAINED_MARK - SECOND_NS)).isTrue();
    assertThat(continuity.finishInterruption(LAST_MARK + 1)).isFalse();
  }

  @Test
  void anInterruptionWithoutARetainedMarkIsNotContinuous() {
    assertThat(continuity.finishInterruption(LAST_MARK + 1)).isFalse();
  }
}
