package io.tieline.protocol.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowStoreTest {

  private final WireWriter output = new WireWriter();
  private final RowDelta delta = new RowDelta();

  private static RowStore createStore() {
    RowStore rows = new RowStore();
    rows.setCapacity(1);
    rows.clearRow(0);
    return rows;
  }

  private static long[] readRow(RowStore rows) {
    long[] row = new long[PartialLayout.MAX_LENGTH];
    return Arrays.copyOf(row, rows.readRow(0, row));
  }

  /** Updates {@code target} as a link does, and returns whether that took a delta. */
  private boolean transferRow(RowStore source, RowStore target) {
    if (source.getVersion(0) == target.getVersion(0)) {
      return false;
    }
    boolean hasDelta = source.writeDelta(0, target.getVersion(0), output.reset());
    if (hasDelta) {
      delta.read(new WireReader(output.toByteArray()));
      target.applyDelta(0, delta, output.getArray(), 0, output.getLength());
    } else {
      target.setRow(0, source.getVersion(0), readRow(source), source.getRowLength(0));
    }
    assertThat(target.getVersion(0)).isEqualTo(source.getVersion(0));
    assertThat(readRow(target)).isEqualTo(readRow(source));
    return hasDelta;
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 64, 101})
  void relayedRowsEqualTheOriginalAtAnyPace(int rowLength) {
    SplittableRandom random = new SplittableRandom(1);
    RowStore owner = createStore();
    RowStore relay = createStore();
    RowStore[] readers = {createStore(), createStore()};
    long[] row = new long[rowLength];
    int deltaCount = 0;
    for (long version = 1; version < 40_000; version += random.nextInt(1, 4)) {
      row[random.nextInt(rowLength)] += random.nextLong() >> random.nextInt(Long.SIZE);
      owner.setRow(0, version, row, rowLength);
      assertThat(readRow(owner)).isEqualTo(row);
      if (random.nextInt(2) == 0) {
        transferRow(owner, relay);
      }
      if (random.nextInt(4) == 0) {
        deltaCount += transferRow(relay, readers[random.nextInt(2)]) ? 1 : 0;
      }
    }
    assertThat(deltaCount).isGreaterThan(500);
  }

  @Test
  void changesThatNobodyTookMergeIntoOneDelta() {
    RowStore owner = createStore();
    RowStore reader = createStore();
    owner.setRow(0, 1, new long[] {0, 0, 5, 7}, 4);
    assertThat(transferRow(owner, reader)).isFalse();
    owner.setRow(0, 2, new long[] {0, 0, 6, 7}, 4);
    owner.setRow(0, 3, new long[] {0, 0, 8, 1}, 4);
    assertThat(transferRow(owner, reader)).isTrue();
  }

  @Test
  void reusedSlotHasNoDeltaFromItsFormerActor() {
    RowStore rows = createStore();
    rows.setRow(0, 1, new long[] {0, 0, 5, 7}, 4);
    rows.writeDelta(0, Copy.NO_VERSION, output);
    rows.clearRow(0);
    rows.setRow(0, 2, new long[] {0, 0, 9}, 3);
    assertThat(rows.writeDelta(0, 1, output)).isFalse();
    assertThat(readRow(rows)).containsExactly(0, 0, 9);
  }
}
