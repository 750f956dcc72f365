package io.tieline.engine.identity;

import static io.tieline.api.ActorSchema.NULL;

import io.tieline.engine.history.ReadingColumns;
import io.tieline.engine.history.ReadingLookup;
import io.tieline.engine.history.SeriesGap;
import io.tieline.protocol.ingest.EventStage;
import io.tieline.store.Rows;
import java.util.Arrays;

/**
 * What one leader knows about each source without a look-up: {@link Marks} that are ahead of the
 * applied ones, a {@link KeyGap}, and its last event in the {@link EventChain}.
 *
 * <p>A source whose events arrive in order needs only a row of four values. Any other has an
 * extension as well. {@link #openSource} copies either form to one work area.
 */
public final class ProposedEvents {
  // A row starts with the first three marks.
  private static final int HEADER = 3;
  private static final int ROW_LENGTH = 4;

  // A header has the last position, the type index plus 1 while the row is loaded, and a flag.
  private static final long EXTENDED = 1;
  private static final int TYPE_SHIFT = 1;
  private static final int POSITION_SHIFT = 14;
  private static final long STATUS_MASK = (1L << POSITION_SHIFT) - 1;

  // An extension starts with all marks.
  /** The highest position at which a saved event first arrived. */
  private static final int LAST_ARRIVAL = Marks.LENGTH;

  /** The wall-clock time before which no look-up seeks a gap. */
  private static final int NEXT_SEARCH_MS = LAST_ARRIVAL + 1;

  private static final int GAP = NEXT_SEARCH_MS + 1;
  private static final int EXTENSION_LENGTH = GAP + KeyGap.LENGTH;

  /** Shuffled backfill has no gap that repays a search. */
  private static final long GAP_SEARCH_INTERVAL_MS = 30_000;

  /** The loop visits at most this many recent events to spare a look-up. */
  private static final int MAX_CHAIN_STEP_COUNT = 8;

  /** An event that precedes the marks by more is hardly among them. */
  private static final long MAX_CHAIN_AGE_MS = 16_000;

  private final SourceIdentities identities;
  private final EventChain chain;
  private final RecordTable extensions = new RecordTable(0, EXTENSION_LENGTH, EXTENSION_LENGTH);
  private final RecentEventIndex recentEvents = new RecentEventIndex();
  private long[] rows = new long[0];

  // The open source.
  private final long[] state = new long[EXTENSION_LENGTH];
  private int handle;

  /** Keeps the compiler from removing the loads of {@link #prefetchSources}. */
  @SuppressWarnings("UnusedVariable")
  private long loadedSum;

  public ProposedEvents(SourceIdentities identities, EventChain chain) {
    this.identities = identities;
    this.chain = chain;
  }

  /** Loads the rows of {@code handles}, which may be invalid, so that the cache misses overlap. */
  public void prefetchSources(long[] handles, int count) {
    long sum = 0;
    for (int index = 0; index < count; index++) {
      if (hasHandle(handles[index])) {
        int offset = (int) handles[index] * ROW_LENGTH;
        sum += rows[offset] + rows[offset + HEADER];
      }
    }
    loadedSum = sum;
  }

  /**
   * Saves the stage's events from {@code start} on that continue their sources in order, and
   * returns the index of the first other one. {@code position} is that of the stage's first event.
   */
  public int saveCommonEvents(long[] values, int start, int end, int typeIndex, long position) {
    long[] table = rows;
    long status = (typeIndex + 1L) << TYPE_SHIFT;
    for (int index = start; index < end; index++) {
      long source = values[EventStage.HANDLES + index];
      if (source < 0 || source >= table.length / ROW_LENGTH) {
        return index;
      }
      int offset = (int) source * ROW_LENGTH;
      long header = table[offset + HEADER];
      long sequence = values[EventStage.SEQUENCES + index];
      long timestampMs = values[EventStage.TIMESTAMPS + index];
      long sequenceMark = table[offset + Marks.SEQUENCE];
      long timestampMarkMs = table[offset + Marks.TIMESTAMP_MS];
      // Without a branch, because one batch can have sources of both kinds.
      long unnumbered = sequence >> (Long.SIZE - 1);
      long skippedCount =
          ((timestampMs - timestampMarkMs) & unnumbered | (sequence - sequenceMark) & ~unnumbered)
              - 1;
      long maxSkippedCount =
          KeyGap.MAX_USUAL_STEP_MS & unnumbered | KeyGap.MAX_USUAL_SEQUENCE_STEP & ~unnumbered;
      if ((header & STATUS_MASK) != status
          || values[EventStage.GENERATIONS + index] != table[offset + Marks.GENERATION]
          || Long.compareUnsigned(skippedCount, maxSkippedCount) > 0
          || sequence == timestampMs) {
        return index;
      }
      table[offset + Marks.SEQUENCE] = Math.max(sequenceMark, sequence);
      table[offset + Marks.TIMESTAMP_MS] = Math.max(timestampMarkMs, timestampMs);
      table[offset + HEADER] = (position + index) << POSITION_SHIFT | status;
      chain.linkEvent(
          position + index,
          header >>> POSITION_SHIFT,
          (int) ((skippedCount + 1 ^ unnumbered) - unnumbered));
    }
    return end;
  }

  private boolean hasHandle(long source) {
    return source >= 0 && source < rows.length / ROW_LENGTH;
  }

  /** Returns whether {@link #loadSource} has loaded {@code source}, which may be invalid. */
  public boolean isLoaded(long source, int typeIndex) {
    return hasHandle(source)
        && (rows[(int) source * ROW_LENGTH + HEADER] & STATUS_MASK) >>> TYPE_SHIFT == typeIndex + 1;
  }

  /**
   * Copies a source's applied marks and gap. Returns false while those may lack a proposed event.
   */
  public boolean loadSource(int source, int typeIndex, int sourceCount, long nowMs) {
    if (!hasHandle(source)) {
      int length = Math.multiplyExact(sourceCount, ROW_LENGTH);
      rows = Arrays.copyOf(rows, Math.max(length, rows.length + rows.length / 8));
    }
    handle = source;
    if (getLastPosition() >= chain.getAppliedPosition()) {
      return false;
    }
    Arrays.fill(state, 0);
    identities.copyMarks(source, state, 0);
    identities.copyGap(source, state, GAP);
    rows[source * ROW_LENGTH + HEADER] = (typeIndex + 1L) << TYPE_SHIFT;
    storeSource(0, nowMs);
    return true;
  }

  /** Call this when a source is removed, because its handle can return with other marks. */
  public void unloadSource(int source) {
    if (hasHandle(source)) {
      rows[source * ROW_LENGTH + HEADER] &= ~STATUS_MASK;
    }
  }

  /** Selects a loaded source for the methods below. */
  public ProposedEvents openSource(int source) {
    handle = source;
    int offset = source * ROW_LENGTH;
    if ((rows[offset + HEADER] & EXTENDED) != 0) {
      System.arraycopy(
          extensions.getPage(source), extensions.getOffset(source), state, 0, EXTENSION_LENGTH);
    } else {
      Marks.resetMarks(
          state,
          0,
          rows[offset + Marks.GENERATION],
          rows[offset + Marks.SEQUENCE],
          rows[offset + Marks.TIMESTAMP_MS]);
      state[LAST_ARRIVAL] = getLastPosition();
      state[NEXT_SEARCH_MS] = 0;
      KeyGap.clearGap(state, GAP);
    }
    return this;
  }

  private void storeSource(long lastPosition, long nowMs) {
    int offset = handle * ROW_LENGTH;
    boolean extended =
        state[LAST_ARRIVAL] != lastPosition
            || state[NEXT_SEARCH_MS] > nowMs
            || KeyGap.isWorthKeeping(state, GAP, nowMs)
            || !Marks.matchesEvent(
                state,
                0,
                state[Marks.GENERATION],
                state[Marks.SEQUENCE],
                state[Marks.TIMESTAMP_MS]);
    if (extended) {
      System.arraycopy(
          state, 0, extensions.getPage(handle), extensions.getOffset(handle), EXTENSION_LENGTH);
    } else {
      System.arraycopy(state, 0, rows, offset, HEADER);
    }
    rows[offset + HEADER] =
        lastPosition << POSITION_SHIFT
            | rows[offset + HEADER] & STATUS_MASK & ~EXTENDED
            | (extended ? EXTENDED : 0);
  }

  private long getLastPosition() {
    return rows[handle * ROW_LENGTH + HEADER] >>> POSITION_SHIFT;
  }

  /** Returns whether an event gets {@link Verdict#NEW} by the marks alone. */
  public boolean isCertainlyNew(
      long generation, long sequence, long timestampMs, boolean allowsRestarts) {
    // Until the restart is shown, the display needs the look-up's evidence of it.
    return Marks.isAboveMarks(state, 0, generation, sequence, timestampMs)
        || (allowsRestarts
            && Marks.isAboveCycle(state, 0, generation, sequence, timestampMs)
            && sequence > identities.getShownSequence(handle));
  }

  /**
   * Returns the verdict that the gap or the recent events give to the event at {@code index} of
   * {@code stage}, whose source has {@code series}; otherwise {@link Verdict#UNDECIDED}.
   */
  public Verdict judgeBelowMarks(
      EventStage stage, int index, long series, int fieldCount, long silentAfterMs) {
    long sequence = stage.values[EventStage.SEQUENCES + index];
    long timestampMs = stage.values[EventStage.TIMESTAMPS + index];
    long generation = stage.values[EventStage.GENERATIONS + index];
    // See Marks.isAboveMarks for a sequence that equals its timestamp.
    if (generation != state[Marks.GENERATION] || sequence == timestampMs) {
      return Verdict.UNDECIDED;
    }
    long distance = KeyGap.findDistanceToEnd(state, GAP, sequence, timestampMs);
    if (distance > 0 && !identities.isInLostRange(handle, generation, sequence, timestampMs)) {
      return judgeFreeKey(sequence, timestampMs, distance, silentAfterMs);
    }
    if (hasIndexedOriginal(stage, index, series, fieldCount)) {
      return Verdict.DUPLICATE;
    }
    return timestampMs < state[Marks.TIMESTAMP_MS] - MAX_CHAIN_AGE_MS
        ? Verdict.UNDECIDED
        : judgeByChain(stage, index, fieldCount, silentAfterMs);
  }

  private boolean hasIndexedOriginal(EventStage stage, int index, long series, int fieldCount) {
    long sequence = stage.values[EventStage.SEQUENCES + index];
    long key = KeyGap.encodeKey(sequence, stage.values[EventStage.TIMESTAMPS + index]);
    if (!chain.cursor.moveTo(recentEvents.findPosition(handle, key)).moveToNextEvent(1)) {
      return false;
    }
    Rows row = chain.cursor.readRow();
    return row.getCount() > 0
        && row.getSeries(0) == series
        && row.get(0, ReadingColumns.GENERATION) == stage.values[EventStage.GENERATIONS + index]
        && row.get(0, ReadingColumns.SEQUENCE) == sequence
        && isEqual(row, stage, index, fieldCount);
  }

  /** Returns the position of the original, right after the verdict {@link Verdict#DUPLICATE}. */
  public long getOriginalPosition() {
    return chain.cursor.getPosition();
  }

  /** Follows the mark back by its steps, and reads only the events that may have the key. */
  private Verdict judgeByChain(EventStage stage, int index, int fieldCount, long silentAfterMs) {
    long sequence = stage.values[EventStage.SEQUENCES + index];
    long timestampMs = stage.values[EventStage.TIMESTAMPS + index];
    long key = KeyGap.encodeKey(sequence, timestampMs);
    long mark =
        KeyGap.encodeKey(
            sequence == NULL ? NULL : state[Marks.SEQUENCE], state[Marks.TIMESTAMP_MS]);
    long distance = mark - key;
    EventChain.Cursor cursor = chain.cursor.moveTo(getLastPosition());
    for (int count = 0; count < MAX_CHAIN_STEP_COUNT && cursor.moveToNextEvent(1); count++) {
      int step = cursor.getStep();
      if (step == EventChain.BELOW_MARKS || key == mark) {
        Rows row = cursor.readRow();
        if (row.getCount() == 0
            || row.get(0, ReadingColumns.GENERATION) != state[Marks.GENERATION]
            || (row.get(0, ReadingColumns.SEQUENCE) == NULL) != (sequence == NULL)) {
          break;
        }
        long storedKey =
            KeyGap.encodeKey(
                row.get(0, ReadingColumns.SEQUENCE), row.get(0, ReadingColumns.TIMESTAMP));
        if (storedKey == key) {
          return isEqual(row, stage, index, fieldCount) ? Verdict.DUPLICATE : Verdict.UNDECIDED;
        }
        distance = storedKey > key ? Math.min(distance, storedKey - key) : distance;
      }
      if (step == EventChain.BELOW_MARKS) {
        continue;
      }
      if (step == EventChain.IRREGULAR || (step < 0) != (sequence == NULL) || key == mark) {
        break;
      }
      distance = Math.min(distance, mark - key);
      mark -= Math.abs(step);
      if (key > mark) {
        return judgeFreeKey(sequence, timestampMs, distance, silentAfterMs);
      }
    }
    return Verdict.UNDECIDED;
  }

  private static boolean isEqual(Rows row, EventStage stage, int index, int fieldCount) {
    boolean equal =
        row.get(0, ReadingColumns.TIMESTAMP) == stage.values[EventStage.TIMESTAMPS + index];
    for (int field = 0; equal && field < fieldCount; field++) {
      equal =
          row.get(0, ReadingColumns.FIRST_FIELD + field)
              == stage.getValue(EventStage.FIELDS + field * EventStage.CAPACITY, index);
    }
    return equal;
  }

  /** {@code distance} is that to the next saved key. */
  private Verdict judgeFreeKey(long sequence, long timestampMs, long distance, long silentAfterMs) {
    return sequence != NULL
            || VerdictRules.fillsGap(identities, handle, timestampMs, distance, silentAfterMs)
        ? Verdict.NEW
        : Verdict.POSSIBLE_RESTART;
  }

  /**
   * Records that the event at {@code position}, which first had {@code arrivalPosition}, is saved.
   */
  public void saveEvent(
      long generation,
      long sequence,
      long timestampMs,
      long position,
      long arrivalPosition,
      long nowMs) {
    KeyGap.addEvent(state, GAP, generation, sequence, timestampMs, true, nowMs);
    long skippedCount = KeyGap.countSkippedKeys(state, sequence, timestampMs);
    int step = EventChain.BELOW_MARKS;
    if (generation > state[Marks.GENERATION]
        || (generation == state[Marks.GENERATION] && skippedCount >= 0)) {
      boolean isRegular = generation == state[Marks.GENERATION] && skippedCount < Integer.MAX_VALUE;
      step =
          isRegular ? (int) (skippedCount + 1) * (sequence == NULL ? -1 : 1) : EventChain.IRREGULAR;
    }
    if (!KeyGap.isEmpty(state, GAP)) {
      recentEvents.addEvent(handle, KeyGap.encodeKey(sequence, timestampMs), position);
    }
    chain.linkEvent(position, getLastPosition(), step);
    Marks.addEvent(state, 0, generation, sequence, timestampMs);
    state[LAST_ARRIVAL] = Math.max(state[LAST_ARRIVAL], arrivalPosition);
    storeSource(position, nowMs);
  }

  /** Returns whether a look-up of the source should also seek a gap. */
  public boolean needsGapSearch(long nowMs) {
    return nowMs >= state[NEXT_SEARCH_MS];
  }

  /** Takes the result of such a search, which must cover every saved event of the source. */
  public void recordGapSearch(SeriesGap gap, long nowMs) {
    long mark = state[gap.isNumbered() ? Marks.SEQUENCE : Marks.TIMESTAMP_MS];
    long endKey = Math.min(gap.getEndKey(), mark);
    if (gap.getGeneration() == state[Marks.GENERATION] && endKey > gap.getStartKey()) {
      long shift = gap.isNumbered() ? 0 : Long.MIN_VALUE;
      KeyGap.openGap(
          state,
          GAP,
          gap.getStartKey() + shift,
          endKey + shift,
          KeyGap.encodeTimestamps(gap),
          nowMs);
    }
    state[NEXT_SEARCH_MS] = nowMs + GAP_SEARCH_INTERVAL_MS;
    storeSource(getLastPosition(), nowMs);
  }

  /** Returns whether an event that arrived after {@code arrivalPosition} is already saved. */
  public boolean isOvertaken(long arrivalPosition) {
    return state[LAST_ARRIVAL] > arrivalPosition;
  }

  /** Adds the source's saved events from {@code minPosition} on to {@code lookup}. */
  public void addToLookup(long minPosition, ReadingLookup lookup) {
    EventChain.Cursor cursor = chain.cursor.moveTo(getLastPosition());
    while (cursor.moveToNextEvent(minPosition)) {
      Rows row = cursor.readRow();
      if (row.getCount() > 0) {
        lookup.addProposedRow(row, 0, cursor.getPosition());
      }
    }
  }
}
