package io.tieline.testkit.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.engine.recording.EventIndex;
import io.tieline.engine.recording.EventRows;
import io.tieline.runtime.Peer;
import io.tieline.runtime.Role;
import io.tieline.runtime.disk.FileOperations;
import io.tieline.store.CorruptSegmentException;
import io.tieline.store.RowMerger;
import io.tieline.store.RowSelector;
import io.tieline.store.RowSorter;
import io.tieline.store.RowSource;
import io.tieline.store.Rows;
import io.tieline.store.Segment;
import io.tieline.store.SegmentReader;
import io.tieline.store.SegmentWriter;
import io.tieline.store.TimeRanges;
import io.tieline.testkit.runtime.SimulatedDisk;
import io.tieline.testkit.runtime.SimulatedWorld;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SegmentTest {
  private final SimulatedWorld world = new SimulatedWorld(1);
  private final FileOperations files =
      new SimulatedDisk(world)
          .attach(world.startProcess("node", new Peer("node", "site", Role.NODE)))
          .getBlockingOperations();
  private int fileCount;

  private String writeSegment(RowSource source) {
    String name = "segment-" + ++fileCount;
    SegmentWriter.writeSegment(
        Segment.Origin.createUnnumbered(1, Segment.Kind.ROWS),
        0,
        source,
        (position, bytes, length) -> files.writeFile(name, position, bytes, 0, length));
    return name;
  }

  /** Returns each row's series and seven columns. */
  private static List<long[]> listRows(RowSource source) {
    List<long[]> result = new ArrayList<>();
    for (Rows rows = new Rows(); source.readRows(rows.clear()); ) {
      result.addAll(listRows(rows));
    }
    return result;
  }

  private static List<long[]> listRows(Rows rows) {
    return IntStream.range(0, rows.getCount())
        .mapToObj(row ->
            IntStream.range(-1, 7)
                .mapToLong(column -> column < 0 ? rows.getSeries(row) : rows.get(row, column))
                .toArray())
        .toList();
  }

  private static void assertEqualRows(RowSource actual, Stream<long[]> expected) {
    assertThat(
            Arrays.mismatch(
                listRows(actual).toArray(long[][]::new),
                expected.toArray(long[][]::new),
                Arrays::compare))
        .as("the first differing row")
        .isEqualTo(-1);
  }

  /** Each column has its own width, scale, slope and share of absent values. */
  private static Rows createRandomRows(SplittableRandom random) {
    long[] series =
        random
            .longs(random.nextInt(1, 1 << random.nextInt(1, 10)), 0, 1L << random.nextInt(1, 63))
            .toArray();
    int[][] shapes = new int[7][];
    Arrays.setAll(
        shapes,
        column ->
            new int[] {
              random.nextInt(3) == 0 ? 0 : random.nextInt(64),
              random.nextInt(-2, 3) * 50 + random.nextInt(2),
              random.nextInt(3),
              random.nextInt(5)
            });
    Rows rows = new Rows();
    for (int row = random.nextInt(4_000); row > 0; row--) {
      long[] columns = new long[random.nextInt(20) == 0 ? random.nextInt(2, 8) : 7];
      for (int column = 0; column < columns.length; column++) {
        int[] shape = shapes[column];
        long value =
            (random.nextLong() >> (random.nextInt(80) == 0 ? random.nextInt(64) : shape[0]))
                    * shape[1]
                + 1_000L * row * shape[2];
        columns[column] =
            column > Rows.TIMESTAMP && random.nextInt(2, 4) < shape[3]
                ? Rows.ABSENT
                : Math.max(value, Long.MIN_VALUE + 1);
      }
      rows.addRow(series[random.nextInt(series.length)], columns);
    }
    return rows;
  }

  /** Each series counts up, and rarely skips a sequence or restarts. */
  private static Rows createCounterRows(SplittableRandom random) {
    Rows rows = new Rows();
    for (long series = 0; series < 20; series++) {
      long sequence = random.nextLong(1_000_000);
      for (int row = 0, count = 1 << random.nextInt(11); row < count; row++) {
        sequence = random.nextInt(500) == 0 ? random.nextLong(1_000_000) : sequence + 1;
        rows.addRow(series, row, random.nextLong(100_000), 0, sequence);
      }
    }
    return rows;
  }

  static IntStream listSeeds() {
    return IntStream.range(0, 60);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void aSelectorGetsTheBoundsOfTheSequencesThatItMaySkip(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Rows rows = seed % 2 == 0 ? createRandomRows(random) : createCounterRows(random);
    SegmentReader reader = new SegmentReader(files, writeSegment(new RowSorter(rows)));
    List<List<Long>> bounds = new ArrayList<>();
    RowSelector selector =
        new RowSelector() {
          @Override
          public boolean selectRow(long timestampMs, long sequence) {
            return true;
          }

          @Override
          public boolean usesSequenceBounds() {
            return true;
          }

          @Override
          public boolean skipRows(int rowCount, long minSequence, long maxSequence) {
            bounds.add(List.of((long) rowCount, minSequence, maxSequence));
            return false;
          }
        };
    Rows block = new Rows();
    for (int row = 0; row < rows.getCount(); row += 97) {
      RowSource source = reader.openSeries(rows.getSeries(row), selector);
      for (; source.readRows(block.clear()); bounds.clear()) {
        LongSummaryStatistics sequences =
            IntStream.range(0, block.getCount())
                .mapToLong(index -> block.get(index, Rows.SEQUENCE))
                .summaryStatistics();
        assertThat(bounds)
            .isSubsetOf(
                List.of(List.of(sequences.getCount(), sequences.getMin(), sequences.getMax())));
      }
    }
  }

  @Test
  void theIndexOfEventsExcludesNoneThatWereSealedWithoutIt() {
    List<RowSource> parts = new ArrayList<>();
    for (int part = 0; part < 3; part++) {
      Rows events = new Rows();
      for (long number = 1_500L * part + 1; number <= 1_500L * (part + 1); number++) {
        // The event's time is its number.
        events.addRow(number >> EventRows.SERIES_SHIFT, number, number, number, 0, 0);
      }
      RowSource source = new RowSorter(events);
      String name = writeSegment(part == 1 ? source : EventIndex.appendIndex(source));
      parts.add(new SegmentReader(files, name).openAllRows());
    }
    SegmentReader merged = new SegmentReader(files, writeSegment(new RowMerger(parts)));
    Segment descriptor =
        new Segment(1, 0, Segment.Kind.EVENTS, 1, 1, 4_500, 0, 0, 0, 0, 0, TimeRanges.EMPTY, false);

    BitSet expected = new BitSet();
    expected.set(0, 1_500);
    expected.set(3_000, 4_095);
    assertThat(EventIndex.findExcludedEvents(merged, descriptor, 4_096, 4_096)).isEqualTo(expected);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void storesAnyRowsOnceAndWithBytesThatDoNotDependOnMerges(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Rows rows = createRandomRows(random);
    TreeSet<long[]> expected = new TreeSet<>(Arrays::compare);
    expected.addAll(listRows(rows));
    String name = writeSegment(new RowSorter(rows));
    SegmentReader reader = new SegmentReader(files, name);

    assertEqualRows(reader.openAllRows(), expected.stream());
    for (int row = 0; row < rows.getCount(); row += 97) {
      long series = rows.getSeries(row) + random.nextInt(2);
      assertEqualRows(
          reader.openSeries(series), expected.stream().filter(values -> values[0] == series));
    }

    List<Rows> parts = Stream.generate(Rows::new).limit(random.nextInt(2, 9)).toList();
    for (int index = 0; index < rows.getCount() * 3 / 2; index++) {
      parts
          .get(random.nextInt(parts.size()))
          .addRows(rows, index % rows.getCount(), index % rows.getCount() + 1);
    }
    String mergedName =
        writeSegment(
            new RowMerger(
                parts.stream()
                    .map(part ->
                        new SegmentReader(files, writeSegment(new RowSorter(part))).openAllRows())
                    .toList()));
    assertThat(files.readFile(mergedName)).isEqualTo(files.readFile(name));
  }

  @Test
  void extractsSeriesUnderNewNumbers() {
    Rows rows = new Rows();
    LongStream.range(0, 5_000).forEach(index -> rows.addRow(index % 4, index, index));

    RowSource extracted =
        new SegmentReader(files, writeSegment(new RowSorter(rows)))
            .extractSeries(new long[] {3, 9, 1}, new long[] {10, 11, 12});

    assertEqualRows(
        extracted,
        listRows(rows).stream()
            .filter(row -> row[0] % 2 == 1)
            .peek(row -> row[0] = 13 - row[0])
            .sorted(Arrays::compare));
  }

  @Test
  void detectsEveryFlippedBitAndEveryTruncation() {
    byte[] intact =
        Objects.requireNonNull(
            files.readFile(
                writeSegment(new RowSorter(MeterProfile.USUAL.generateRows(11, 0, 100)))));
    for (int offset = 0; offset < intact.length; offset++) {
      byte[] flipped = intact.clone();
      flipped[offset] ^= (byte) (1 << (offset % 8));
      files.writeFile("flipped", 0, flipped, 0, flipped.length);
      files.writeFile("truncated", 0, intact, 0, offset);
      for (String name : List.of("flipped", "truncated")) {
        assertThatThrownBy(
                () -> new SegmentReader(files, name).verifyPages(), "%s at offset %d", name, offset)
            .isInstanceOf(CorruptSegmentException.class);
      }
    }
  }

  @Test
  void keepsOutliersFromWideningTheirBlocks() {
    Rows rows = MeterProfile.USUAL.generateRows(500, 0, 64);
    long plainBytes = files.getFileLength(writeSegment(new RowSorter(rows)));
    for (int row = 0; row < rows.getCount(); row += 100) {
      rows.set(row, Rows.TIMESTAMP, rows.get(row, Rows.TIMESTAMP) - 600_000);
      rows.set(row, rows.getColumnCount() - 1, 0);
    }

    assertThat(files.getFileLength(writeSegment(new RowSorter(rows))))
        .isLessThan(plainBytes * 115 / 100);
  }

  @Test
  void storesAUsualReadingInUnderFiveBytes() {
    Rows rows = MeterProfile.USUAL.generateRows(1_000, 0, 32);
    String name = writeSegment(new RowSorter(rows));

    assertThat(files.getFileLength(name)).isLessThan(5L * rows.getCount());
    assertEqualRows(
        new SegmentReader(files, name).openAllRows(),
        listRows(rows).stream().sorted(Arrays::compare));
  }
}
