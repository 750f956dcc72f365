package io.tieline.engine.partition.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class SnapshotDeltaTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void anyPairOfSnapshotsGivesTheTarget() {
    for (int attempt = 0; attempt < 300; attempt++) {
      byte[] base = createRandomSnapshot();
      byte[] target = attempt % 10 == 0 ? base : createRandomSnapshot();

      assertThat(applyDelta(base, encodeDelta(base, target), target)).isEqualTo(target);
    }
  }

  @Test
  void unchangedBytesAndColumnsThatChangeTogetherCostAlmostNothing() {
    int rowCount = 10_000;
    int stride = 4;
    long[] rows = random.longs(rowCount * stride, 0, 1L << 40).toArray();
    byte[] ids = createRandomBytes(10 * rowCount);
    WireWriter base = new WireWriter().writeBytes(ids);
    RowCodec.writeRows(base, rows, rowCount, stride);
    for (int row = 0; row < rowCount; row++) {
      long elapsedMs = 8_000 + random.nextInt(100);
      for (int column = 1; column < stride; column++) {
        rows[row * stride + column] += elapsedMs;
      }
    }
    WireWriter target = new WireWriter().writeString("shifted").writeBytes(ids);
    RowCodec.writeRows(target, rows, rowCount, stride);

    byte[] delta = encodeDelta(base.toByteArray(), target.toByteArray());

    assertThat(delta.length).isLessThan(rowCount * 5 / 4);
    assertThat(applyDelta(base.toByteArray(), delta, target.toByteArray()))
        .isEqualTo(target.toByteArray());
  }

  @Test
  void aCorruptBaseOrDeltaThrowsOnlyMalformedData() {
    for (int attempt = 0; attempt < 300; attempt++) {
      byte[] base = createRandomSnapshot();
      byte[] target = createRandomSnapshot();
      byte[] delta = encodeDelta(base, target);
      byte[] corrupted = attempt % 2 == 0 ? base : delta;
      corrupted[random.nextInt(corrupted.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));

      Throwable failure = catchThrowable(() -> applyDelta(base, delta, target));

      assertThat(failure == null || failure instanceof MalformedDataException)
          .as("attempt %d: %s", attempt, failure)
          .isTrue();
    }
  }

  private static byte[] encodeDelta(byte[] base, byte[] target) {
    return SnapshotDelta.encodeDelta(new WireReader(base), new WireReader(target));
  }

  private static byte[] applyDelta(byte[] base, byte[] delta, byte[] target) {
    return SnapshotDelta.applyDelta(new WireReader(base), delta, target.length);
  }

  private byte[] createRandomSnapshot() {
    WireWriter output = new WireWriter().writeBytes(createRandomBytes(random.nextInt(100)));
    for (int remaining = random.nextInt(4); remaining > 0; remaining--) {
      int rowCount = random.nextInt(400);
      int stride = 1 + random.nextInt(6);
      long[] rows = new long[rowCount * stride];
      int shift = random.nextInt(Long.SIZE);
      Arrays.setAll(rows, index -> index % stride == 1 ? 7 : random.nextLong() >> shift);
      RowCodec.writeRows(output, rows, rowCount, stride);
      int length = random.nextInt(100);
      output.writeRaw(
          random.nextBoolean() ? new byte[length] : createRandomBytes(length), 0, length);
    }
    return output.toByteArray();
  }

  private byte[] createRandomBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}
