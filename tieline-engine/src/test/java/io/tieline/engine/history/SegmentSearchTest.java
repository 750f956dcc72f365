package io.tieline.engine.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.history.ReadingLookup.Fact;
import io.tieline.runtime.disk.FileOperations;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.CatalogEdit;
import io.tieline.store.RowSorter;
import io.tieline.store.Rows;
import io.tieline.store.Segment;
import io.tieline.store.SegmentCatalog;
import io.tieline.store.SegmentReader;
import io.tieline.store.SegmentWriter;
import io.tieline.store.file.SegmentOpener;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SegmentSearchTest {
  private static final long NOW_MS = 1_800_000_000_000L;
  private static final long DAY_MS = 86_400_000;
  private static final int ROWS_PER_SEGMENT = 20;

  /** Sources whose every new reading overlaps every segment. */
  enum Traffic {
    SHUFFLED_TIMESTAMPS(false, -DAY_MS, 2_000),
    SHUFFLED_SEQUENCES(true, -DAY_MS, 2_000),
    STOPPED_CLOCK(false, -DAY_MS, 0),
    STOPPED_CLOCK_WITH_SEQUENCES(true, -DAY_MS, 0),
    FAST_CLOCK(true, DAY_MS, 2_000);

    private final boolean numbered;
    private final long leadMs;
    private final long stepMs;

    Traffic(boolean numbered, long leadMs, long stepMs) {
      this.numbered = numbered;
      this.leadMs = leadMs;
      this.stepMs = stepMs;
    }

    Reading createReading(int index) {
      return new Reading(
          0, numbered ? index : Rows.ABSENT, NOW_MS + leadMs + index * stepMs, index);
    }
  }

  record Reading(long generation, long sequence, long timestampMs, long value) {}

  private final Map<String, byte[]> contents = new HashMap<>();
  private final FileOperations files =
      (FileOperations)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {FileOperations.class},
              (proxy, method, arguments) -> {
                byte[] bytes = Objects.requireNonNull(contents.get((String) arguments[0]));
                if (method.getName().equals("getFileLength")) {
                  return (long) bytes.length;
                }
                System.arraycopy(
                    bytes, (int) (long) arguments[1], arguments[2], 0, (int) arguments[3]);
                return true;
              });
  private final SegmentOpener opener = segment -> new SegmentReader(files, segment.getFileName());
  private final Rows unsealedRows = new Rows();
  private SegmentCatalog catalog = SegmentCatalog.EMPTY;
  private int rowsPerSegment = ROWS_PER_SEGMENT;

  private void saveReading(Reading reading) {
    long batch = catalog.lastSealedBatch() + 1;
    unsealedRows.addRow(
        0,
        NOW_MS + batch,
        reading.timestampMs,
        reading.generation,
        reading.sequence,
        Rows.ABSENT,
        reading.value);
    if (unsealedRows.getCount() == rowsPerSegment) {
      WireWriter output = new WireWriter();
      Segment segment =
          SegmentWriter.writeSegment(
              new Segment.Origin(1, Segment.Kind.ROWS, 0, batch, batch),
              batch,
              new RowSorter(unsealedRows),
              (position, bytes, length) -> output.writeRaw(bytes, 0, length));
      contents.put(segment.getFileName(), output.toByteArray());
      catalog = Objects.requireNonNull(catalog.applyEdit(CatalogEdit.createAddition(segment)));
      unsealedRows.clear();
    }
  }

  private static ReadingLookup createLookup(List<Reading> probes) {
    ReadingLookup lookup = new ReadingLookup(1);
    for (Reading probe : probes) {
      lookup.addProbe(
          0, probe.generation, probe.sequence, probe.timestampMs, new long[] {probe.value}, 0, 1);
    }
    return lookup;
  }

  private ReadingLookup searchSegments(List<Reading> probes, KeyCache cache) {
    ReadingLookup lookup = createLookup(probes);
    new SegmentSearch(lookup, catalog, cache.new View(0, 0)).runStep(opener, Integer.MAX_VALUE);
    return lookup;
  }

  @ParameterizedTest
  @EnumSource
  void workPerNewReadingDoesNotGrowWithTheStoredReadings(Traffic traffic) {
    List<Reading> readings =
        new ArrayList<>(IntStream.range(0, 4_000).mapToObj(traffic::createReading).toList());
    Collections.shuffle(readings, new SplittableRandom(1));
    KeyCache cache = new KeyCache(1 << 20);
    for (int start = 0; start < readings.size(); start += 500) {
      long cost = 0;
      for (Reading reading : readings.subList(start, start + 500)) {
        ReadingLookup lookup = searchSegments(List.of(reading), cache);
        assertThat(lookup.hasFact(0, Fact.EQUAL)).isFalse();
        cost += lookup.listSeries().getFirst().searchCost;
        saveReading(reading);
      }
      // Reading one segment costs 84.
      assertThat(cost / 500).as("the cost per reading from index %d", start).isLessThan(100);
    }
    assertThat(searchSegments(readings.subList(0, 1), cache).hasFact(0, Fact.EQUAL)).isTrue();
  }

  @ParameterizedTest
  @EnumSource(names = {"SHUFFLED_TIMESTAMPS", "SHUFFLED_SEQUENCES"})
  void aGapEndsAtTheNextStoredKeyOfAnySegment(Traffic traffic) {
    // The bound is in the oldest of 30 segments, and far from the probe's timestamp.
    IntStream.range(500, 500 + 30 * ROWS_PER_SEGMENT)
        .mapToObj(traffic::createReading)
        .forEach(this::saveReading);
    Reading next = traffic.createReading(500);

    assertThat(findGap(traffic.createReading(1)).getEndKey())
        .isEqualTo(traffic.numbered ? next.sequence : next.timestampMs);

    ReadingLookup lookup = createLookup(List.of(traffic.createReading(499)));
    lookup.seekGap(0);
    SegmentSearch search = new SegmentSearch(lookup, catalog, new KeyCache(0).new View(0, 0));
    while (!search.isComplete()) {
      try {
        search.runStep(
            _ -> {
              throw new IllegalStateException("the segment is missing");
            },
            Integer.MAX_VALUE);
      } catch (IllegalStateException exception) {
        search.skipUnreadableSegment();
      }
    }
    assertThat(Objects.requireNonNull(lookup.findGap(0)).isEmpty()).isTrue();

    Segment oldest = catalog.segments().getFirst();
    catalog =
        Objects.requireNonNull(
            catalog.applyEdit(
                CatalogEdit.createReplacement(List.of(oldest), oldest.withLost(true))));
    assertThat(findGap(traffic.createReading(1)).isEmpty()).isTrue();
  }

  @Test
  void usedKeysAreSoughtInTheSegmentsOfTheNewest36000Readings() {
    rowsPerSegment = 10_000;
    IntStream.range(0, 100_000)
        .forEach(index -> saveReading(new Reading(0, index, NOW_MS - DAY_MS + index, index)));
    KeyCache cache = new KeyCache(0);

    ReadingLookup recent = searchSegments(List.of(new Reading(0, 60_000, NOW_MS, 0)), cache);
    ReadingLookup restart = searchSegments(List.of(new Reading(0, 1, NOW_MS, 0)), cache);
    Reading resend = new Reading(0, 1, NOW_MS - DAY_MS + 1, 1);

    assertThat(recent.hasFact(0, Fact.SAME_KEY)).isTrue();
    assertThat(restart.listSeries().getFirst().readRowCount).isEqualTo(40_000);
    assertThat(searchSegments(List.of(resend), cache).hasFact(0, Fact.EQUAL)).isTrue();
  }

  private SeriesGap findGap(Reading probe) {
    ReadingLookup lookup = createLookup(List.of(probe));
    lookup.seekGap(0);
    new SegmentSearch(lookup, catalog, new KeyCache(0).new View(0, 0))
        .runStep(opener, Integer.MAX_VALUE);
    return Objects.requireNonNull(lookup.findGap(0));
  }

  private static Reading createRandomReading(SplittableRandom random, int keyCount) {
    return new Reading(
        random.nextInt(2),
        random.nextBoolean() ? Rows.ABSENT : random.nextInt(keyCount),
        NOW_MS - 25_000L * random.nextInt(keyCount),
        random.nextInt(8) == 0 ? Rows.ABSENT : random.nextInt(8));
  }

  @Test
  void interleavedSearchesWithACacheFindTheFactsOfASearchWithoutOne() {
    for (int seed = 0; seed < 40; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      int keyCount = 1 << random.nextInt(10);
      KeyCache cache = new KeyCache(random.nextInt(1_000, 8_000));
      Map<SegmentSearch, Runnable> checks = new LinkedHashMap<>();
      catalog = SegmentCatalog.EMPTY;
      for (int step = 0; step < 100 || !checks.isEmpty(); step++) {
        if (step < 100) {
          List<Reading> probes =
              Stream.generate(() -> createRandomReading(random, keyCount))
                  .limit(random.nextInt(1, 4))
                  .toList();
          ReadingLookup expected = searchSegments(probes, new KeyCache(0));
          ReadingLookup actual = createLookup(probes);
          String description = "seed " + seed + ", step " + step;
          checks.put(
              new SegmentSearch(actual, catalog, cache.new View(0, step * 20_000_000_000L)),
              () ->
                  assertThat(listFacts(actual, probes))
                      .as(description)
                      .isEqualTo(listFacts(expected, probes)));
          probes.forEach(this::saveReading);
        }
        for (SegmentSearch search : List.copyOf(checks.keySet())) {
          search.runStep(opener, random.nextInt(1, 8));
          if (search.isComplete()) {
            Objects.requireNonNull(checks.remove(search)).run();
          }
        }
      }
    }
  }

  private static List<String> listFacts(ReadingLookup lookup, List<Reading> probes) {
    List<String> facts = new ArrayList<>();
    for (int probe = 0; probe < probes.size(); probe++) {
      for (Fact fact : Fact.values()) {
        if (lookup.hasFact(probe, fact)
            && (fact == Fact.EQUAL || !lookup.hasFact(probe, Fact.EQUAL))) {
          facts.add(probe + " " + fact);
        }
      }
      if (probes.get(probe).sequence == Rows.ABSENT && !lookup.hasFact(probe, Fact.SAME_KEY)) {
        facts.add(probe + " precedes " + lookup.getNextTimestampMs(probe));
      }
    }
    return facts;
  }
}
