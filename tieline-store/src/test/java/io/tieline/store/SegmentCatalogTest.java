package io.tieline.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentCatalogTest {
  private static final long DAY_MS = 86_400_000;

  private long nextId;

  private Segment createSegment(
      int level, long firstBatch, long lastBatch, long byteCount, long maxSavedMs) {
    return new Segment(
        1,
        ++nextId,
        Segment.Kind.ROWS,
        level,
        firstBatch,
        lastBatch,
        1,
        (int) byteCount,
        0,
        0,
        maxSavedMs,
        TimeRanges.EMPTY.withTime(maxSavedMs),
        false);
  }

  private static SegmentCatalog applyEdit(SegmentCatalog catalog, CatalogEdit edit) {
    return Objects.requireNonNull(catalog.applyEdit(edit));
  }

  @Test
  void refusesEditsThatWerePreparedForAnotherState() {
    Segment first = createSegment(0, 1, 5, 100, 1_000);
    SegmentCatalog catalog = applyEdit(SegmentCatalog.EMPTY, CatalogEdit.createAddition(first));
    Segment imported = createSegment(0, 0, 0, 100, 500);
    catalog = applyEdit(catalog, CatalogEdit.createAddition(imported));

    assertThat(catalog.segments()).containsExactly(imported, first);
    assertThat(catalog.lastSealedBatch()).isEqualTo(5);
    assertThat(catalog.applyEdit(CatalogEdit.createAddition(createSegment(0, 5, 9, 100, 2_000))))
        .isNull();
    assertThat(catalog.applyEdit(CatalogEdit.createAddition(createSegment(0, 7, 9, 100, 2_000))))
        .isNull();
    assertThat(catalog.applyEdit(CatalogEdit.createAddition(imported))).isNull();
    assertThat(catalog.applyEdit(new CatalogEdit(List.of(first.id(), 99L), List.of(), 0))).isNull();
    assertThat(SegmentCatalog.read(new WireReader(catalog.write(new WireWriter()).toByteArray())))
        .isEqualTo(catalog);
  }

  @Test
  void countsALostSegmentAsNotRetainedUntilItIsFound() {
    Segment segment = createSegment(0, 1, 5, 100, 1_000);
    SegmentCatalog catalog = applyEdit(SegmentCatalog.EMPTY, CatalogEdit.createAddition(segment));
    SegmentCatalog afterLoss =
        applyEdit(catalog, CatalogEdit.createReplacement(List.of(segment), segment.withLost(true)));

    assertThat(afterLoss.retainedFromMs()).isEqualTo(1_001);
    assertThat(applyEdit(afterLoss, CatalogEdit.createReplacement(List.of(segment), segment)))
        .isEqualTo(catalog);
  }

  /** Seals every 8 s for a day, with a retention of seven. */
  @ParameterizedTest
  @ValueSource(ints = {100, 20_000, 600_000})
  void boundsTheSegmentCountAndTheRewrites(int sealBytes) {
    MergePolicy policy = new MergePolicy(8, 32 << 20, 7 * DAY_MS / 32);
    SegmentCatalog catalog = SegmentCatalog.EMPTY;
    long sealCount = DAY_MS / 8_000;
    long rewrittenBytes = 0;
    for (long batch = 1; batch <= sealCount; batch++) {
      catalog =
          applyEdit(
              catalog,
              CatalogEdit.createAddition(createSegment(0, batch, batch, sealBytes, batch * 8_000)));
      List<Segment> inputs = policy.selectInputs(catalog, segment -> true);
      if (!inputs.isEmpty()) {
        Segment.Origin origin = Segment.Origin.createMerged(inputs);
        long byteCount = inputs.stream().mapToLong(Segment::byteCount).sum();
        rewrittenBytes += byteCount;
        catalog =
            applyEdit(
                catalog,
                CatalogEdit.createReplacement(
                    inputs,
                    createSegment(
                        origin.level(),
                        origin.firstBatch(),
                        origin.lastBatch(),
                        byteCount,
                        inputs.getLast().maxSavedMs())));
      }
    }

    long nextBatch = 1;
    for (Segment segment : catalog.segments()) {
      assertThat(segment.firstBatch()).isEqualTo(nextBatch);
      assertThat(segment.byteCount()).isLessThanOrEqualTo(32 << 20);
      assertThat((segment.lastBatch() - segment.firstBatch()) * 8_000)
          .isLessThan(2 * policy.maxSpanMs());
      nextBatch = segment.lastBatch() + 1;
    }
    assertThat(catalog.segments()).hasSizeLessThan((int) (32 + sealCount * sealBytes / (16 << 20)));
    assertThat(rewrittenBytes)
        .isLessThanOrEqualTo((sealBytes == 600_000 ? 2 : 5) * sealCount * sealBytes);
  }

  @Test
  void keepsAnUnsetClockFromCoveringTheTimeSince() {
    SplittableRandom random = new SplittableRandom(1);
    long nowMs = 1_800_000_000_000L;
    long[] timesMs =
        random
            .longs(5_000, 0, 60_000)
            .map(timeMs -> timeMs % 3 == 0 ? timeMs * 100 : nowMs + timeMs)
            .toArray();
    TimeRanges ranges = TimeRanges.EMPTY;
    for (long timeMs : timesMs) {
      ranges = ranges.withTime(timeMs);
    }

    for (long timeMs : timesMs) {
      assertThat(ranges.overlaps(timeMs, timeMs)).isTrue();
    }
    assertThat(ranges.ranges()).hasSizeLessThanOrEqualTo(4);
    assertThat(ranges.overlaps(DAY_MS, nowMs - 2_000)).isFalse();
  }
}
