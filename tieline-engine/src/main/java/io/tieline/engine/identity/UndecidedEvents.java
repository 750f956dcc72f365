package io.tieline.engine.identity;

import io.tieline.api.ActorSchema;
import io.tieline.api.Event;
import io.tieline.engine.history.ReadingLookup;
import io.tieline.protocol.ingest.EventColumns;
import io.tieline.protocol.ingest.EventStage;
import java.util.Arrays;

/** Events of one batch that wait for a look-up. Each is the probe with its own index. */
public final class UndecidedEvents {
  /** Bounds the task that judges them, and fits in a batch with any number of fields. */
  private static final int MAX_COUNT = 2_048;

  private static final int HANDLE = 0;
  private static final int SERIES = 1;
  private static final int BATCH_INDEX = 2;
  private static final int ARRIVAL_POSITION = 3;
  private static final int VERDICT_IF_NEW = 4;
  private static final int GENERATION = 5;
  private static final int SEQUENCE = 6;
  private static final int TIMESTAMP_MS = 7;
  private static final int MEASURED_MS = 8;
  private static final int FIRST_FIELD = 9;

  /** One of the events. */
  public final class Cursor implements Event {
    private final int index;
    private final int offset;

    private Cursor(int index) {
      this.index = index;
      offset = index * (FIRST_FIELD + fieldCount);
    }

    int getProbe() {
      return index;
    }

    public int getHandle() {
      return (int) rows[offset + HANDLE];
    }

    public long getSeries() {
      return rows[offset + SERIES];
    }

    public int getBatchIndex() {
      return (int) rows[offset + BATCH_INDEX];
    }

    /** Returns the event's first position in {@link EventChain}. */
    public long getArrivalPosition() {
      return rows[offset + ARRIVAL_POSITION];
    }

    /** Returns {@link Verdict#NEW}, or the rejection that only a duplicate escapes. */
    Verdict getVerdictIfNew() {
      return Verdict.fromCode((byte) rows[offset + VERDICT_IF_NEW]);
    }

    @Override
    public long getGeneration() {
      return rows[offset + GENERATION];
    }

    public long getOptionalSequence() {
      return rows[offset + SEQUENCE];
    }

    boolean hasSequence() {
      return getOptionalSequence() != ActorSchema.NULL;
    }

    @Override
    public long getSequence() {
      return hasSequence() ? getOptionalSequence() : getTimestampMs();
    }

    @Override
    public long getTimestampMs() {
      return rows[offset + TIMESTAMP_MS];
    }

    long getMeasuredMs() {
      return rows[offset + MEASURED_MS];
    }

    @Override
    public long get(int field) {
      return rows[offset + FIRST_FIELD + field];
    }

    /** Makes the event, which gets {@code position}, count as stored for the events after it. */
    public void addToLookup(long position) {
      lookup.addProposedProbe(index, position);
    }

    /** See {@link ReadingLookup#getOriginalPosition}. */
    public long getOriginalPosition() {
      return lookup.getOriginalPosition(index);
    }

    /** Returns whether the search of the applied state has found an equal event. */
    public boolean hasStoredOriginal() {
      return lookup.hasFact(index, ReadingLookup.Fact.EQUAL) && getOriginalPosition() == 0;
    }

    public void appendTo(EventColumns events) {
      events.addEvent(
          getHandle(),
          getGeneration(),
          getOptionalSequence(),
          getTimestampMs(),
          getMeasuredMs(),
          rows,
          offset + FIRST_FIELD);
    }
  }

  private final int typeIndex;
  private final int fieldCount;
  private final boolean backfill;
  private final ReadingLookup lookup;
  private long[] rows = new long[0];
  private int count;

  /** The look-up lacks the events from this position on. */
  private long firstUnsearchedPosition;

  public UndecidedEvents(int typeIndex, int fieldCount, boolean backfill, boolean allowsRestarts) {
    this.typeIndex = typeIndex;
    this.fieldCount = fieldCount;
    this.backfill = backfill;
    lookup = new ReadingLookup(fieldCount);
    if (!allowsRestarts) {
      lookup.searchAllKeys();
    }
  }

  /** Copies the event at {@code index} of {@code stage}. */
  public void addEvent(
      EventStage stage, int index, long series, long position, Verdict verdictIfNew) {
    stage.decodeColumns(EventStage.HANDLES, EventStage.FIELDS + fieldCount * EventStage.CAPACITY);
    int offset = count++ * (FIRST_FIELD + fieldCount);
    if (offset == rows.length) {
      rows = Arrays.copyOf(rows, 2 * count * (FIRST_FIELD + fieldCount));
    }
    rows[offset + HANDLE] = stage.values[EventStage.HANDLES + index];
    rows[offset + SERIES] = series;
    rows[offset + BATCH_INDEX] = stage.getBatchIndex(index);
    rows[offset + ARRIVAL_POSITION] = position;
    rows[offset + VERDICT_IF_NEW] = verdictIfNew.getCode();
    // These columns are in the order of the stage.
    for (int column = GENERATION; column < FIRST_FIELD + fieldCount; column++) {
      rows[offset + column] =
          stage
              .values[EventStage.GENERATIONS + (column - GENERATION) * EventStage.CAPACITY + index];
    }
    lookup.addProbe(
        series,
        rows[offset + GENERATION],
        rows[offset + SEQUENCE],
        rows[offset + TIMESTAMP_MS],
        rows,
        offset + FIRST_FIELD,
        1);
  }

  /** Returns whether further events need a look-up of their own. */
  public boolean isFull() {
    return count >= MAX_COUNT;
  }

  public Cursor getEvent(int index) {
    return new Cursor(index);
  }

  public int getCount() {
    return count;
  }

  public int getTypeIndex() {
    return typeIndex;
  }

  public int getFieldCount() {
    return fieldCount;
  }

  public boolean isBackfill() {
    return backfill;
  }

  public long getFirstUnsearchedPosition() {
    return firstUnsearchedPosition;
  }

  public void setFirstUnsearchedPosition(long position) {
    firstUnsearchedPosition = position;
  }

  public ReadingLookup getLookup() {
    return lookup;
  }
}
