package io.tieline.connectors;

import static io.tieline.connectors.UnknownRecords.MAX_PASS_RECORD_COUNT;
import static io.tieline.connectors.UnknownRecords.RETRY_PERIOD_MS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class UnknownRecordsTest {
  private final UnknownRecords records = new UnknownRecords("");

  static PendingEvent createEvent(String id) {
    return new PendingEvent(0, id, 0, 1, 2, 3, new long[2], true, new Delivery(() -> {}), () -> "");
  }

  private void addEvent(String id, long startOffset, long endOffset, long nowUnixMs) {
    records.startRetryPeriod(endOffset, nowUnixMs);
    records.addEvent(new UnknownRecords.Probe(createEvent(id), startOffset, endOffset), 0);
  }

  /** Returns the start and the end of each pass. */
  private static List<Long> runPasses(UnknownRecords passed, long revision, long nowUnixMs) {
    List<Long> offsets = new ArrayList<>();
    for (ReplayRange range; (range = passed.startPass(revision, nowUnixMs)) != null; ) {
      offsets.addAll(List.of(range.startOffset(), range.endOffset()));
      passed.finishPass();
    }
    return offsets;
  }

  @Test
  void readsOnlyTheRecordsOfTheSourcesThatWereAdded() {
    addEvent("never", 0, 900, 0);
    addEvent("added", 700, 800, 0);

    for (UnknownRecords.Probe probe : records.listDueProbes(1)) {
      records.startProbe(probe.event().id(), 1);
      records.finishProbe(probe.event().id(), probe.event().id().equals("never"));
    }

    assertThat(runPasses(records, 1, 0)).containsExactly(700L, 800L);
    assertThat(records.listDueProbes(1)).isEmpty();
  }

  @Test
  void aLaterProcessReadsALongRangeInBoundedPasses() {
    long limit = MAX_PASS_RECORD_COUNT;
    addEvent("M", 0, limit + 7, 0);

    assertThat(runPasses(new UnknownRecords(records.formatMetadata()), 0, 2 * RETRY_PERIOD_MS))
        .containsExactly(0L, limit, limit, limit + 7);
  }

  @Test
  void sourcesWithoutAProbeAreReadAgainAfterEachChange() {
    for (int number = 0; number <= UnknownRecords.MAX_PROBE_COUNT; number++) {
      addEvent("M" + number, number, number + 1, 0);
    }
    long lastOffset = UnknownRecords.MAX_PROBE_COUNT;

    assertThat(runPasses(records, 0, 0)).isEmpty();
    assertThat(runPasses(records, 1, 0)).containsExactly(lastOffset, lastOffset + 1);
  }

  @Test
  void givesUpTheRecordsOfASourceThatStaysUnknownAfterADay() {
    addEvent("M", 0, 100, 0);
    addEvent("M", 100, 200, RETRY_PERIOD_MS / 2);

    runPasses(records, 0, RETRY_PERIOD_MS + 1);
    assertThat(runPasses(new UnknownRecords(records.formatMetadata()), 0, 0))
        .containsExactly(100L, 200L);
    runPasses(records, 0, 2 * RETRY_PERIOD_MS);
    assertThat(records.formatMetadata()).isEmpty();
  }
}
