package io.tieline.engine.partition.state;

import io.tieline.api.ActorSchema;
import io.tieline.api.Event;
import io.tieline.protocol.ingest.EventStage;
import java.util.Objects;

/** Shows one event of a stage to the application. Only its fields must be decoded already. */
final class EventCursor implements Event {
  int index;

  @SuppressWarnings("NullAway.Init") // Set by bindStage.
  private EventStage stage;

  private int fieldCount;

  void bindStage(EventStage newStage, int newFieldCount) {
    stage = newStage;
    fieldCount = newFieldCount;
  }

  long getHandle() {
    return stage.getValue(EventStage.HANDLES, index);
  }

  @Override
  public long getGeneration() {
    return stage.getValue(EventStage.GENERATIONS, index);
  }

  @Override
  public long getSequence() {
    return stage.getValue(hasSequence() ? EventStage.SEQUENCES : EventStage.TIMESTAMPS, index);
  }

  /** Returns false if the timestamp serves as the sequence. */
  private boolean hasSequence() {
    return stage.getValue(EventStage.SEQUENCES, index) != ActorSchema.NULL;
  }

  @Override
  public long getTimestampMs() {
    return stage.getValue(EventStage.TIMESTAMPS, index);
  }

  @Override
  public long get(int field) {
    return stage
        .values[
        EventStage.FIELDS + Objects.checkIndex(field, fieldCount) * EventStage.CAPACITY + index];
  }
}
