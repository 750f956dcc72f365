package io.tieline.engine.identity;

import static io.tieline.api.ActorSchema.NULL;

import io.tieline.engine.history.ReadingLookup;
import io.tieline.protocol.ingest.EventStage;
import java.util.Arrays;

/**
 * What one leader has proposed: {@link Marks} that are ahead of the applied ones, and the events
 * that are not yet applied, and so not stored.
 *
 * <p>Each event has a <i>position</i>, which counts the events of all batches. A ring holds their
 * columns, and links the saved events of each source.
 */
public final class ProposedEvents {
  // A source, after its marks.
  private static final int LAST_POSITION = Marks.LENGTH;

  /** The highest position at which a saved event first arrived. */
  private static final int LAST_ARRIVAL = LAST_POSITION + 1;

  /** The source's type index plus 1; 0 while its marks are not loaded. */
  private static final int LOADED_TYPE = LAST_ARRIVAL + 1;

  private static final int GAPS = LOADED_TYPE + 1;
  private static final int SOURCE_LENGTH = GAPS + KeyGaps.LENGTH;

  // The columns of the ring.
  private static final int PREVIOUS_POSITION = 0;
  private static final int GENERATION = 1;
  private static final int SEQUENCE = 2;
  private static final int TIMESTAMP_MS = 3;
  private static final int FIRST_FIELD = 4;

  private final SourceIdentities identities;
  private final int columnCount;
  private long[] sources = new long[0];
  private long[] ring;

  /** A power of two. */
  private int capacity = EventStage.CAPACITY;

  private long firstPosition = 1;
  private long endPosition = 1;

  /** Keeps the compiler from removing the loads of {@link #prefetchSources}. */
  @SuppressWarnings("UnusedVariable")
  private long loadedSum;

  public ProposedEvents(SourceIdentities identities, int maxFieldCount) {
    this.identities = identities;
    columnCount = FIRST_FIELD + maxFieldCount;
    ring = new long[columnCount * capacity];
  }

  public long getEndPosition() {
    return endPosition;
  }

  /** Drops the events below {@code position}, which are applied. */
  public void releaseEvents(long position) {
    firstPosition = position;
  }

  /** Keeps the events from {@code startPosition} on, which were not logged, out of look-ups. */
  public void withdrawEvents(long startPosition) {
    for (long position = startPosition; position < endPosition; position++) {
      ring[GENERATION * capacity + getSlot(position)] = Marks.NONE;
    }
    firstPosition = firstPosition == startPosition ? endPosition : firstPosition;
  }

  /** Loads the marks of {@code handles}, which may be invalid, so that the cache misses overlap. */
  public void prefetchSources(long[] handles, int count) {
    long sum = 0;
    for (int index = 0; index < count; index++) {
      if (hasHandle(handles[index])) {
        int offset = (int) handles[index] * SOURCE_LENGTH;
        sum +=
            sources[offset] + sources[offset + LOADED_TYPE] + sources[offset + SOURCE_LENGTH - 1];
      }
    }
    loadedSum = sum;
  }

  private boolean hasHandle(long handle) {
    return handle >= 0 && handle < sources.length / SOURCE_LENGTH;
  }

  /** Returns whether {@link #loadSource} has loaded {@code handle}, which may be invalid. */
  public boolean isLoaded(long handle, int typeIndex) {
    return hasHandle(handle)
        && sources[(int) handle * SOURCE_LENGTH + LOADED_TYPE] == typeIndex + 1;
  }

  /** Copies a source's applied marks. Returns false while those may lack a proposed event. */
  public boolean loadSource(int handle, int typeIndex, int sourceCount) {
    if (!hasHandle(handle)) {
      int length = Math.multiplyExact(sourceCount, SOURCE_LENGTH);
      sources = Arrays.copyOf(sources, Math.max(length, sources.length + sources.length / 8));
    }
    int offset = handle * SOURCE_LENGTH;
    if (sources[offset + LAST_POSITION] >= firstPosition) {
      return false;
    }
    identities.copyMarks(handle, sources, offset);
    KeyGaps.clearGaps(sources, offset + GAPS);
    sources[offset + LOADED_TYPE] = typeIndex + 1;
    return true;
  }

  /** Call this when a source is removed, because its handle can return with other marks. */
  public void unloadSource(int handle) {
    if (hasHandle(handle)) {
      sources[handle * SOURCE_LENGTH + LOADED_TYPE] = 0;
    }
  }

  /** Returns whether an event of a loaded source gets {@link Verdict#NEW} without a look-up. */
  public boolean isCertainlyNew(
      int handle, long generation, long sequence, long timestampMs, boolean allowsRestarts) {
    int offset = handle * SOURCE_LENGTH;
    // Until the restart is shown, the display needs the look-up's evidence of it.
    return Marks.isAboveMarks(sources, offset, generation, sequence, timestampMs)
        || (allowsRestarts
            && Marks.isAboveCycle(sources, offset, generation, sequence, timestampMs)
            && sequence > identities.getShownSequence(handle));
  }

  /**
   * Returns the verdict of an event in one of its source's {@link KeyGaps}; otherwise {@link
   * Verdict#UNDECIDED}.
   */
  public Verdict judgeByGaps(
      int handle, long generation, long sequence, long timestampMs, long silentAfterMs) {
    int offset = handle * SOURCE_LENGTH;
    long distance =
        KeyGaps.findDistanceToEnd(sources, offset + GAPS, KeyGaps.encodeKey(sequence, timestampMs));
    // See Marks.isAboveMarks for a sequence that equals its timestamp.
    if (distance == 0
        || generation != sources[offset + Marks.GENERATION]
        || sequence == timestampMs) {
      return Verdict.UNDECIDED;
    }
    return sequence != NULL
            || VerdictRules.fillsGap(identities, handle, timestampMs, distance, silentAfterMs)
        ? Verdict.NEW
        : Verdict.POSSIBLE_RESTART;
  }

  /** Gives positions to the decoded events of a stage, and returns the first one. */
  public long appendStage(long[] values, int count, int fieldCount) {
    while (endPosition + count - firstPosition > capacity) {
      growRing();
    }
    copyColumn(values, EventStage.GENERATIONS, GENERATION, count);
    copyColumn(values, EventStage.SEQUENCES, SEQUENCE, count);
    copyColumn(values, EventStage.TIMESTAMPS, TIMESTAMP_MS, count);
    for (int field = 0; field < fieldCount; field++) {
      copyColumn(
          values, EventStage.FIELDS + field * EventStage.CAPACITY, FIRST_FIELD + field, count);
    }
    endPosition += count;
    return endPosition - count;
  }

  private void copyColumn(long[] values, int offset, int column, int count) {
    int slot = getSlot(endPosition);
    int headCount = Math.min(count, capacity - slot);
    System.arraycopy(values, offset, ring, column * capacity + slot, headCount);
    System.arraycopy(values, offset + headCount, ring, column * capacity, count - headCount);
  }

  private void growRing() {
    long[] grown = new long[Math.multiplyExact(2, ring.length)];
    // Either half of a column can have a position's new slot.
    for (int half = 0; half < 2 * columnCount; half++) {
      System.arraycopy(ring, half / 2 * capacity, grown, half * capacity, capacity);
    }
    ring = grown;
    capacity *= 2;
  }

  private int getSlot(long position) {
    return (int) position & (capacity - 1);
  }

  /**
   * Records that the event at {@code position}, which first had {@code arrivalPosition}, is saved.
   */
  public void saveEvent(int handle, long position, long arrivalPosition) {
    int offset = handle * SOURCE_LENGTH;
    int slot = getSlot(position);
    long generation = ring[GENERATION * capacity + slot];
    long sequence = ring[SEQUENCE * capacity + slot];
    long timestampMs = ring[TIMESTAMP_MS * capacity + slot];
    updateGaps(offset, generation, sequence, timestampMs);
    Marks.addEvent(sources, offset, generation, sequence, timestampMs);
    ring[PREVIOUS_POSITION * capacity + slot] = sources[offset + LAST_POSITION];
    sources[offset + LAST_POSITION] = position;
    sources[offset + LAST_ARRIVAL] = Math.max(sources[offset + LAST_ARRIVAL], arrivalPosition);
  }

  private void updateGaps(int offset, long generation, long sequence, long timestampMs) {
    long mark = sources[offset + (sequence == NULL ? Marks.TIMESTAMP_MS : Marks.SEQUENCE)];
    if (generation != sources[offset + Marks.GENERATION]) {
      if (generation > sources[offset + Marks.GENERATION]) {
        KeyGaps.clearGaps(sources, offset + GAPS);
      }
      return;
    }
    long key = KeyGaps.encodeKey(sequence, timestampMs);
    long skippedCount = (sequence == NULL ? timestampMs : sequence) - 1 - mark;
    if (skippedCount > 0) {
      KeyGaps.openGap(sources, offset + GAPS, key, skippedCount);
    } else if (skippedCount < 0) {
      KeyGaps.splitGap(sources, offset + GAPS, key);
    }
  }

  /** Returns whether an event that arrived after {@code arrivalPosition} is already saved. */
  public boolean isOvertaken(int handle, long arrivalPosition) {
    return sources[handle * SOURCE_LENGTH + LAST_ARRIVAL] > arrivalPosition;
  }

  /** Adds the source's saved events that are not yet applied to {@code lookup}. */
  public void addToLookup(int handle, long series, ReadingLookup lookup) {
    for (long position = sources[handle * SOURCE_LENGTH + LAST_POSITION];
        position >= firstPosition; ) {
      int slot = getSlot(position);
      lookup.addStoredReading(
          series,
          ring[GENERATION * capacity + slot],
          ring[SEQUENCE * capacity + slot],
          ring[TIMESTAMP_MS * capacity + slot],
          ring,
          FIRST_FIELD * capacity + slot,
          capacity);
      position = ring[PREVIOUS_POSITION * capacity + slot];
    }
  }
}
