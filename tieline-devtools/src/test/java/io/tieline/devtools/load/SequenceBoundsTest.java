package io.tieline.devtools.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SequenceBoundsTest {
  @Test
  void recoversTheSequenceOfAHotMetersTagAfterItsLowBitsHaveWrapped() {
    SequenceBounds bounds = new SequenceBounds(1);
    long lastTick = 200_000;
    for (long tick = 0; tick <= lastTick; tick++) {
      bounds.recordSequence(0, 5 * tick, tick);
    }
    long tag = ReadingTag.createTag(0, 35_000, 7_000);
    long bound = bounds.getBound(0, ReadingTag.extractTick(tag, lastTick), 5 * lastTick);
    assertThat(ReadingTag.extractSequence(tag, bound)).isEqualTo(35_000);
  }
}
