package io.tieline.engine.partition.state;

import io.tieline.api.CarriedField;
import io.tieline.api.SourceType;
import io.tieline.engine.partition.state.Flyweights.StagedEvent;
import io.tieline.engine.sequence.EventEvidence;
import java.util.Arrays;

/** The evidence on an event of the stage, which is not yet applied to {@code source}. */
record StagedEvidence(
    StagedEvent event, SourceType type, SourceCursor source, long clockMs, boolean isClockSetBack)
    implements EventEvidence {
  @Override
  public long hashValues() {
    return event.hashValues();
  }

  /**
   * Both applications count the event, and only the first can replace a value or change its age.
   */
  @Override
  public boolean matchesRow() {
    RowCopy afterNewest = new RowCopy(source);
    RowCopy afterLate = new RowCopy(source);
    type.applyEvent(event, afterNewest);
    type.applyLateEvent(event, afterLate);
    for (CarriedField carried : type.getCarriedFields()) {
      afterNewest.set(carried.ageField(), afterLate.get(carried.ageField()));
    }
    return Arrays.equals(afterNewest.fields, afterLate.fields);
  }

  @Override
  public long estimateClockMs() {
    return clockMs;
  }
}
