package io.tieline.runtime.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StateCaptureTest {
  @Test
  void encodesTheValuesAsTheyWereAtTheCapture() {
    Random random = new Random(1);
    StateCapture capture = new StateCapture();
    for (int round = 0; round < 200; round++) {
      List<long[]> arrays =
          Stream.generate(() -> random.longs(random.nextInt(300)).toArray())
              .limit(random.nextInt(6))
              .toList();
      WireWriter expected = new WireWriter();
      int expectedOffset = writeState(arrays, expected);

      int capturedOffset = writeState(arrays, capture.startCapture());
      arrays.forEach(values -> Arrays.fill(values, 0));
      capture.encodeSections();

      assertThat(capture.getBytes().toByteArray()).isEqualTo(expected.toByteArray());
      assertThat(capture.resolveOffset(capturedOffset)).isEqualTo(expectedOffset);
    }
  }

  /** Returns the offset of a byte between the arrays and a last section. */
  private static int writeState(List<long[]> arrays, WireWriter output) {
    for (long[] values : arrays) {
      long[] frozen = output.freezeValues(values, values.length);
      output
          .writeVarLong(values.length)
          .writeLater(section -> section.writeLongs(frozen, 0, values.length));
    }
    int offset = output.getLength();
    output.writeByte(7).writeLater(section -> section.writeString("end"));
    return offset;
  }
}
