package io.tieline.engine.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.store.RowSorter;
import io.tieline.store.RowSource;
import io.tieline.store.Rows;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeletedRangeBuilderTest {
  private static final long SERIES = 7;

  private Rows ranges = new Rows();

  private static Rows createReadings(boolean numbered, LongStream steps) {
    Rows readings = new Rows();
    steps.forEach(step ->
        readings.addRow(
            SERIES,
            step,
            1_000_000 + step * 2_000 + step * 37 % 300,
            0,
            numbered ? step : Rows.ABSENT));
    return readings;
  }

  private void expireReadings(Rows readings) {
    RowSource builder =
        new DeletedRangeBuilder(
            new RowSorter(ranges), new RowSorter(readings), 1L << 40, series -> series != SERIES);
    ranges = new Rows();
    while (builder.readRows(ranges)) {
      assertThat(ranges.getCount()).isLessThanOrEqualTo(DeletedRangeBuilder.MAX_RANGE_COUNT);
    }
  }

  private long countDeleted(Rows readings) {
    return IntStream.range(0, readings.getCount())
        .filter(row ->
            IntStream.range(0, ranges.getCount())
                .anyMatch(
                    range -> DeletedRange.decodeRow(ranges, range).containsReading(readings, row)))
        .count();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void splitsAtEveryMissingReadingUntilItsBackfillExpires(boolean numbered) {
    Set<Long> missingSteps = Set.of(10L, 31L, 32L, 96L);
    for (int start = 0; start < 640; start += 32) {
      expireReadings(
          createReadings(
              numbered,
              LongStream.range(start, start + 32).filter(step -> !missingSteps.contains(step))));
    }
    Rows backfill = createReadings(numbered, missingSteps.stream().mapToLong(Long::longValue));

    assertThat(ranges.getCount()).isEqualTo(4);
    assertThat(countDeleted(backfill)).isZero();
    assertThat(countDeleted(createReadings(numbered, LongStream.range(0, 700)))).isEqualTo(636);
    expireReadings(backfill);
    assertThat(ranges.getCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void closesTheShortestGapsAtTheLimit(boolean numbered) {
    expireReadings(
        createReadings(
            numbered,
            LongStream.range(0, 20_000)
                .filter(step -> step % 50 != 0 && (step < 300 || step >= 600))));

    assertThat(ranges.getCount()).isEqualTo(DeletedRangeBuilder.MAX_RANGE_COUNT);
    assertThat(countDeleted(createReadings(numbered, LongStream.range(300, 600)))).isZero();
  }

  @Test
  void coversEveryDeletedReadingOfAnyCounterAndClock() {
    for (int seed = 0; seed < 100; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Rows deleted = new Rows();
      ranges = new Rows();
      for (int round = 0; round < 6; round++) {
        Rows readings = new Rows();
        for (int remaining = random.nextInt(60); remaining > 0; remaining--) {
          readings.addRow(
              SERIES,
              random.nextInt(9),
              random.nextLong(1L << random.nextInt(1, 62)),
              random.nextInt(1 + seed % 30),
              random.nextBoolean() ? Rows.ABSENT : random.nextInt(40));
        }
        deleted.addRows(readings, 0, readings.getCount());
        readings.addRow(SERIES - 1, 0, 0, 0, 0);
        expireReadings(readings);
      }
      assertThat(countDeleted(deleted)).as("seed %d", seed).isEqualTo(deleted.getCount());
      assertThat(ranges.getSeries(0)).as("the ended series has no ranges").isEqualTo(SERIES);
    }
  }
}
