package io.tieline.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class RowSorterTest {
  @Test
  void sortsAnySpreadOfSeriesAndKeepsEachInOneCall() {
    for (int seed = 0; seed < 60; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      long[] seriesPool = new long[1 << random.nextInt(13)];
      int shift = random.nextInt(1, Long.SIZE);
      Arrays.setAll(
          seriesPool, index -> random.nextLong() >>> (random.nextInt(50) == 0 ? 1 : shift));
      List<long[]> expected = new ArrayList<>();
      Rows rows = new Rows();
      for (int count = seed < 3 ? seed : random.nextInt(20_000); count > 0; count--) {
        long series = seriesPool[random.nextInt(1 + random.nextInt(seriesPool.length))];
        long[] row = {series, random.nextInt(4), random.nextInt(4), random.nextInt(-2, 2)};
        expected.add(row);
        rows.addRow(series, row[1], row[2], row[3]);
      }
      expected.sort(Arrays::compare);

      RowSource sorter = new RowSorter(rows);
      rows.clear();
      for (int start = 0; sorter.readRows(rows); start = rows.getCount()) {
        assertThat(rows.getCount()).isGreaterThan(start);
        assertThat(start == 0 || rows.getSeries(start - 1) < rows.getSeries(start)).isTrue();
      }
      long[][] actual = new long[rows.getCount()][];
      Arrays.setAll(
          actual,
          row ->
              new long[] {
                rows.getSeries(row), rows.get(row, 0), rows.get(row, 1), rows.get(row, 2)
              });
      assertThat(actual).as("seed %d", seed).isDeepEqualTo(expected.toArray(long[][]::new));
    }
  }
}
