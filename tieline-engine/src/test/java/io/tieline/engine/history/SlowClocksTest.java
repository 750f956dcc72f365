package io.tieline.engine.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.TimeRanges;
import io.tieline.store.TimeRanges.Range;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SlowClocksTest {
  private static final long HOUR_MS = 3_600_000;
  private static final long WEEK_MS = 168 * HOUR_MS;
  private static final long START_MS = 1_800_000_000_000L;

  private record Reading(int handle, long savedMs) {}

  private static SlowClocks copyThroughSnapshot(SlowClocks clocks) {
    WireWriter snapshot = new WireWriter();
    clocks.writeSnapshot(snapshot);
    SlowClocks copy = new SlowClocks();
    copy.restoreSnapshot(new WireReader(snapshot.toByteArray()));
    return copy;
  }

  @Test
  void periodsCoverEveryReadingAfterMergesSnapshotsAndMoves() {
    SplittableRandom random = new SplittableRandom(1);
    SlowClocks origin = new SlowClocks();
    List<Reading> readings = new ArrayList<>();
    for (int index = 0; index < 500; index++) {
      Reading reading = new Reading(random.nextInt(100), START_MS + random.nextLong(9 * WEEK_MS));
      readings.add(reading);
      origin.openPeriod(reading.savedMs(), START_MS + WEEK_MS).set(reading.handle());
    }
    origin = copyThroughSnapshot(origin);
    SlowClocks destination = new SlowClocks();
    for (int handle = 0; handle < 100; handle++) {
      for (Range period : origin.exportSource(handle).ranges()) {
        destination.openPeriod(period, 0).set(handle);
      }
    }

    for (Reading reading : readings) {
      for (SlowClocks clocks : List.of(origin, destination)) {
        assertThat(clocks.listPeriods(reading.handle()))
            .hasSizeLessThanOrEqualTo(32)
            .anyMatch(period ->
                period.fromMs() <= reading.savedMs() && reading.savedMs() <= period.toMs());
      }
    }
    assertThat(origin.listPeriods(100)).isEmpty();
  }

  @Test
  void aRebootAfterAYearCoversHoursOfTheRetainedWeek() {
    SlowClocks clocks = new SlowClocks();
    long endMs = START_MS + 52 * WEEK_MS;
    for (long savedMs = START_MS; savedMs < endMs; savedMs += HOUR_MS) {
      clocks.openPeriod(savedMs, savedMs - WEEK_MS).set(0);
      if (savedMs == START_MS || savedMs == endMs - 100 * HOUR_MS) {
        clocks.openPeriod(savedMs, savedMs - WEEK_MS).set(1);
      }
    }

    assertThat(
            clocks.listPeriods(1).stream()
                .mapToLong(period -> period.toMs() - Math.max(period.fromMs(), endMs - WEEK_MS))
                .filter(lengthMs -> lengthMs > 0)
                .sum())
        .isBetween(1L, 24 * HOUR_MS);
  }

  @Test
  void readingsOfDiskFormat4MayHaveAnyTimestamp() {
    SlowClocks clocks = new SlowClocks();
    clocks.setUnknownThroughMs(START_MS);
    assertThat(copyThroughSnapshot(clocks).exportSource(7).overlaps(START_MS, START_MS)).isTrue();

    WireWriter encoded = new WireWriter();
    new HistoryReference(List.of(), false, false, null)
        .withReadings(List.of(), START_MS, MovedBatch.EMPTY)
        .write(encoded);
    TimeRanges periods =
        HistoryReference.read(new WireReader(encoded.toByteArray())).getSlowPeriods();
    assertThat(periods.overlaps(START_MS, START_MS)).isTrue();
  }
}
