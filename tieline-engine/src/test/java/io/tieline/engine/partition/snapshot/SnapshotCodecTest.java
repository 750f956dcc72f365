package io.tieline.engine.partition.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorSchema;
import io.tieline.engine.partition.identifier.IdCodec;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** The packed rows and ids of a snapshot. */
class SnapshotCodecTest {
  @Test
  void rowsOfEveryWidthAreReadIntoAnyStride() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 2_000; round++) {
      int rowCount = random.nextInt(300);
      int storedStride = random.nextInt(1, 5);
      long base = random.nextLong();
      long mask = (-1L >>> random.nextInt(64)) ^ (random.nextLong(4) << random.nextInt(64));
      long[] stored = new long[rowCount * storedStride];
      Arrays.setAll(
          stored,
          _ -> random.nextInt(400) == 0 ? ActorSchema.NULL : base + (random.nextLong() & mask));
      WireReader input = new WireReader(packRows(stored, storedStride));

      int stride = random.nextInt(1, 5);
      long[] rows = new long[rowCount * stride];
      RowCodec.readRows(input, storedStride, rows, rowCount, stride);

      long[] expected = new long[rows.length];
      for (int row = 0; row < rowCount; row++) {
        System.arraycopy(
            stored, row * storedStride, expected, row * stride, Math.min(stride, storedStride));
      }
      assertThat(rows).as("round %d", round).isEqualTo(expected);
      assertThat(input.hasRemaining()).isFalse();
    }
  }

  @Test
  void nullsAddOneBitToAColumn() {
    long[] rows = new long[RowCodec.BLOCK_ROW_COUNT];
    Arrays.setAll(rows, row -> row % 50 == 0 ? ActorSchema.NULL : row);
    WireReader input = new WireReader(packRows(rows, 1));
    assertThat(RowCodec.Header.read(input)).isEqualTo(new RowCodec.Header(rows.length, 1));
    assertThat(input.getRemaining()).isLessThan(rows.length + 16);
  }

  @Test
  void idsWithAndWithoutSharedPrefixesAreDecoded() {
    String longId = "x".repeat(254);
    WireWriter keys = new WireWriter();
    for (int typeIndex : new int[] {0, 200}) {
      for (String id : List.of("M9", "M10", "M11", "N11", "é", longId + 1, longId + 2, "M8")) {
        byte[] bytes = id.getBytes(StandardCharsets.UTF_8);
        keys.writeByte(bytes.length).writeByte(typeIndex).writeRaw(bytes, 0, bytes.length);
      }
    }
    byte[] encoded = IdCodec.encodeKeys(keys.getArray(), keys.getLength());
    WireReader decoded = IdCodec.decodeKeys(encoded);
    assertThat(decoded.readRaw(decoded.getRemaining())).isEqualTo(keys.toByteArray());
    assertThat(encoded.length).isLessThan(keys.getLength() * 2 / 3);
  }

  private static byte[] packRows(long[] rows, int stride) {
    WireWriter output = new WireWriter();
    RowCodec.writeRows(output, rows, rows.length / stride, stride);
    return output.toByteArray();
  }
}
