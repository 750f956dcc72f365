package io.tieline.engine.migration;

import io.tieline.api.SourceType;
import io.tieline.engine.identity.Verdict;
import io.tieline.protocol.ingest.EventBatchReader;
import io.tieline.protocol.ingest.EventStage;
import io.tieline.protocol.ingest.EventValidator;
import java.util.BitSet;

/** A log entry with events in one of the formats 1 to 3, whose replicas judged the events. */
public record LegacyBatch(
    int formatVersion,
    long timeMs,
    long wallClockMs,
    boolean backfill,
    SourceType type,
    EventBatchReader events) {
  /**
   * Sets the code of each invalid or implausible event, and that of {@link Verdict#NEW} otherwise.
   */
  public void validateEvents(
      EventValidator validator, BitSet implausibleEvents, EventStage stage, byte[] codes) {
    byte[] results = new byte[EventStage.CAPACITY];
    long unprovenColumns = validator.findUnprovenColumns(events);
    stage.openBatch(events);
    for (int start = 0; start < events.getCount(); start += EventStage.CAPACITY) {
      stage.selectEvents(start, EventStage.CAPACITY);
      validator.validateStage(stage, unprovenColumns, wallClockMs, results);
      for (int index = 0; index < stage.getCount(); index++) {
        Verdict verdict =
            implausibleEvents.get(start + index)
                ? Verdict.IMPLAUSIBLE_VALUE
                : Verdict.fromValidation(results[index]);
        codes[start + index] = verdict.getCode();
      }
    }
  }
}
