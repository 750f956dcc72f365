package io.tieline.engine.partition.state;

import io.tieline.api.ActorSchema;
import io.tieline.api.Event;
import io.tieline.protocol.ingest.EventColumns;

/** A flyweight that shows one decoded event to the application. */
final class EventCursor implements Event {
  int index;
  private long[] generations = new long[0];
  private long[] sequences = generations;
  private long[] timestampsMs = generations;
  private long[][] fields = new long[0][];

  /** Call this after {@code events} was filled. */
  @SuppressWarnings("ReferenceEquality")
  void bindColumns(EventColumns events) {
    if (sequences == events.getSequences() && fields.length == events.getFieldCount()) {
      return;
    }
    generations = events.getGenerations();
    sequences = events.getSequences();
    timestampsMs = events.getTimestampsMs();
    fields = new long[events.getFieldCount()][];
    for (int field = 0; field < fields.length; field++) {
      fields[field] = events.getField(field);
    }
  }

  @Override
  public long getGeneration() {
    return generations[index];
  }

  @Override
  public long getSequence() {
    return hasSequence() ? sequences[index] : timestampsMs[index];
  }

  /** Returns false if the timestamp serves as the sequence. */
  boolean hasSequence() {
    return sequences[index] != ActorSchema.NULL;
  }

  @Override
  public long getTimestampMs() {
    return timestampsMs[index];
  }

  @Override
  public long get(int field) {
    return fields[field][index];
  }
}
