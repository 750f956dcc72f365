package io.tieline.protocol.ingest;

import io.tieline.api.ActorSchema;
import java.util.Arrays;

/**
 * Events of one source type, in reusable primitive columns. An absent value is {@link
 * ActorSchema#NULL}. The arrays are valid up to {@link #getCount}, until the next {@link #reset} or
 * {@link #addEvent}.
 */
public final class EventColumns {
  static final int HANDLE = 0;
  static final int GENERATION = 1;
  static final int SEQUENCE = 2;
  static final int TIMESTAMP = 3;
  static final int MEASURED_TIME = 4;
  static final int FIRST_FIELD = 5;

  private long[][] columns = new long[0][];
  private int capacity = 16;
  private int typeIndex;
  private int fieldCount;
  private int count;

  /** Sets the shape. The first {@code eventCount} values of each column are unspecified. */
  public EventColumns reset(int typeIndex, int fieldCount, int eventCount) {
    this.typeIndex = typeIndex;
    this.fieldCount = fieldCount;
    count = eventCount;
    if (eventCount > capacity || getColumnCount() > columns.length) {
      capacity = Math.max(capacity, Integer.highestOneBit(eventCount) * 2);
      columns = new long[Math.max(columns.length, getColumnCount())][capacity];
    }
    return this;
  }

  /** Appends an event without {@code measured_ms}. */
  public void addEvent(
      int handle,
      long generation,
      long sequence,
      long timestampMs,
      long[] fields,
      int fieldOffset) {
    addEvent(handle, generation, sequence, timestampMs, ActorSchema.NULL, fields, fieldOffset);
  }

  /** Appends an event whose application fields start at {@code fields[fieldOffset]}. */
  public void addEvent(
      int handle,
      long generation,
      long sequence,
      long timestampMs,
      long measuredMs,
      long[] fields,
      int fieldOffset) {
    if (count == capacity) {
      capacity *= 2;
      for (int column = 0; column < columns.length; column++) {
        columns[column] = Arrays.copyOf(columns[column], capacity);
      }
    }
    columns[HANDLE][count] = handle;
    columns[GENERATION][count] = generation;
    columns[SEQUENCE][count] = sequence;
    columns[TIMESTAMP][count] = timestampMs;
    columns[MEASURED_TIME][count] = measuredMs;
    for (int field = 0; field < fieldCount; field++) {
      columns[FIRST_FIELD + field][count] = fields[fieldOffset + field];
    }
    count++;
  }

  public int getTypeIndex() {
    return typeIndex;
  }

  public int getFieldCount() {
    return fieldCount;
  }

  public int getCount() {
    return count;
  }

  /** Returns the source handles. A decoded handle can be any value, negative ones included. */
  public long[] getHandles() {
    return columns[HANDLE];
  }

  public long[] getGenerations() {
    return columns[GENERATION];
  }

  /** Returns the sequences. Where one is absent, the timestamp serves as the sequence. */
  public long[] getSequences() {
    return columns[SEQUENCE];
  }

  public long[] getTimestampsMs() {
    return columns[TIMESTAMP];
  }

  /** Returns each event's {@code measured_ms}, which may be absent. */
  public long[] getMeasuredTimesMs() {
    return columns[MEASURED_TIME];
  }

  public long[] getField(int fieldIndex) {
    return columns[FIRST_FIELD + fieldIndex];
  }

  int getColumnCount() {
    return FIRST_FIELD + fieldCount;
  }

  long[] getColumn(int column) {
    return columns[column];
  }
}
