package io.tieline.engine.sequence;

import static io.tieline.engine.sequence.SequenceOutcome.DUPLICATE;
import static io.tieline.engine.sequence.SequenceOutcome.EXPIRED;
import static io.tieline.engine.sequence.SequenceOutcome.LATE;
import static io.tieline.engine.sequence.SequenceOutcome.NEWEST;
import static io.tieline.engine.sequence.SequenceTracker.ROW_LENGTH;
import static io.tieline.engine.sequence.TrackedSources.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.runtime.wire.WireReader;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Resends the unanswered end of an irregular history that exceeds its source's pages. */
class HistoryRetryTest {
  private static final int UNANSWERED_COUNT = 4_096;

  private record Event(long sequence, long timestampMs) {}

  private TrackedSources sources = new TrackedSources(200, GapRetention.DEFAULT_SHARED_BYTES);

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void recognizesEveryWindowAfterARestore(boolean descending, boolean numbered) {
    List<Event> history = createHistory(24 * UNANSWERED_COUNT, descending, numbered);
    for (int start = 0; start < history.size(); start += UNANSWERED_COUNT) {
      List<Event> window = history.subList(start, start + UNANSWERED_COUNT);
      assertThat(recordEvents(0, window)).isSubsetOf(NEWEST, LATE);
      sources = sources.restoreCopy();
      sources.wallClockMs += 20_000;
      assertThat(recordEvents(0, window)).as("start=%d", start).containsOnly(DUPLICATE);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recognizesShortHistoriesThatExceedThePartitionBudget(boolean descending) {
    sources = new TrackedSources(200, 256 << 10);
    List<Event> history = createHistory(2_000, descending, false);
    for (int handle = 0; handle < 200; handle++) {
      assertThat(recordEvents(handle, history)).isSubsetOf(NEWEST, LATE);
      assertThat(recordEvents(handle, history)).as("handle=%d", handle).containsOnly(DUPLICATE);
    }
  }

  @Test
  void acknowledgesNeitherOtherValuesNorAnUnsavedEvent() {
    List<Event> window = saveLongHistory(0);
    List<Event> unsaved =
        window.stream().map(event -> new Event(event.sequence + 1, event.sequence + 1)).toList();
    TrackedSources withoutDigests = sources.restoreCopy();
    withoutDigests.wallClockMs += 660_000;
    List<Event> compacted =
        window.stream()
            .filter(event ->
                withoutDigests.recordEvent(0, 0, event.sequence, event.timestampMs) == EXPIRED)
            .toList();
    assertThat(recordEvents(0, compacted)).containsOnly(DUPLICATE);
    sources.value = 1;
    assertThat(recordEvents(0, compacted)).containsOnly(EXPIRED);
    sources.value = 0;
    assertThat(recordEvents(0, unsaved)).contains(EXPIRED).doesNotContain(DUPLICATE);
  }

  @Test
  void movesTheDigestsWithTheirSource() {
    List<Event> window = saveLongHistory(0);
    sources.tracker.importSource(1, new WireReader(sources.exportSource(0)));
    System.arraycopy(sources.rows, 0, sources.rows, ROW_LENGTH, ROW_LENGTH);
    sources.tracker.removeSource(0);

    assertThat(recordEvents(1, window)).containsOnly(DUPLICATE);
    sources.tracker.removeSource(1);
    assertThat(sources.writeSnapshot().length).isLessThan(100);
  }

  @Test
  void limitsTheDigestsOfAPartitionAndFreesThemAfterTenMinutes() {
    List<Event> window = saveLongHistory(0);
    TrackedSources replica = sources.restoreCopy();
    for (TrackedSources copy : List.of(replica, sources)) {
      byte[] exported = copy.exportSource(0);
      for (int handle = 1; handle < 200; handle++) {
        copy.tracker.importSource(handle, new WireReader(exported));
        System.arraycopy(copy.rows, 0, copy.rows, handle * ROW_LENGTH, ROW_LENGTH);
      }
    }
    byte[] snapshot = sources.writeSnapshot();
    assertThat(replica.writeSnapshot()).isEqualTo(snapshot);

    sources.wallClockMs += 600_000;
    assertThat(recordEvents(199, window)).containsOnly(DUPLICATE);
    sources.wallClockMs += 60_000;
    assertThat(recordEvents(199, window)).containsOnly(DUPLICATE, EXPIRED);
    assertThat(snapshot.length - sources.writeSnapshot().length).isBetween(2 << 20, 4 << 20);
  }

  /** Returns the last {@link #UNANSWERED_COUNT} events. */
  private List<Event> saveLongHistory(int handle) {
    List<Event> history = createHistory(40_000, true, false);
    assertThat(recordEvents(handle, history)).isSubsetOf(NEWEST, LATE);
    return history.subList(history.size() - UNANSWERED_COUNT, history.size());
  }

  private Set<SequenceOutcome> recordEvents(int handle, List<Event> events) {
    Set<SequenceOutcome> outcomes = EnumSet.noneOf(SequenceOutcome.class);
    for (Event event : events) {
      outcomes.add(sources.recordEvent(handle, 0, event.sequence, event.timestampMs));
    }
    return outcomes;
  }

  private static List<Event> createHistory(int eventCount, boolean descending, boolean numbered) {
    SplittableRandom random = new SplittableRandom(1);
    List<Event> events = new ArrayList<>();
    long counter = 3L * eventCount;
    long timestampMs = START_MS;
    while (events.size() < eventCount) {
      counter -= random.nextInt(1, 3);
      timestampMs -= random.nextLong(1_000, 600_000);
      events.add(new Event(numbered ? counter : timestampMs, timestampMs));
    }
    return descending ? events : events.reversed();
  }
}
