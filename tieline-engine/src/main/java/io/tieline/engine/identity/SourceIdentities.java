package io.tieline.engine.identity;

import static io.tieline.api.ActorSchema.NULL;
import static io.tieline.engine.identity.IdentityRow.ACTIVITY_MS;
import static io.tieline.engine.identity.IdentityRow.FIRST_TIMESTAMP_MS;
import static io.tieline.engine.identity.IdentityRow.FLAGS;
import static io.tieline.engine.identity.IdentityRow.GENERATION;
import static io.tieline.engine.identity.IdentityRow.HAS_AMBIGUOUS_EVENT;
import static io.tieline.engine.identity.IdentityRow.HAS_COMPLETE_KEY;
import static io.tieline.engine.identity.IdentityRow.HAS_EARLIER_RUN;
import static io.tieline.engine.identity.IdentityRow.HAS_EVENT;
import static io.tieline.engine.identity.IdentityRow.HAS_GAP;
import static io.tieline.engine.identity.IdentityRow.HAS_LOST_RANGE;
import static io.tieline.engine.identity.IdentityRow.HAS_MARKS;
import static io.tieline.engine.identity.IdentityRow.HAS_OFFSET;
import static io.tieline.engine.identity.IdentityRow.HAS_PARTIAL_TIME;
import static io.tieline.engine.identity.IdentityRow.HAS_PROBATION;
import static io.tieline.engine.identity.IdentityRow.HAS_RESTART;
import static io.tieline.engine.identity.IdentityRow.HELD_WITHOUT_FEED;
import static io.tieline.engine.identity.IdentityRow.LAG_SHIFT;
import static io.tieline.engine.identity.IdentityRow.LIVE;
import static io.tieline.engine.identity.IdentityRow.MAX_LAG_MS;
import static io.tieline.engine.identity.IdentityRow.RECORD_MASK;
import static io.tieline.engine.identity.IdentityRow.REPORT_MS;
import static io.tieline.engine.identity.IdentityRow.SEQUENCE;
import static io.tieline.engine.identity.IdentityRow.SHOWN_UNIX_MS;
import static io.tieline.engine.identity.IdentityRow.TIMESTAMP_MS;
import static io.tieline.engine.identity.IdentityRow.USUAL_OFFSET_MS;

import io.tieline.engine.history.KeyBounds;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;
import java.util.List;

/**
 * The replicated identity state of a partition's sources, by handle. A source whose events are in
 * order and current has only an {@link IdentityRow}, whose shown event implies its {@link Marks}.
 */
public final class SourceIdentities {
  public static final int ROW_LENGTH = IdentityRow.LENGTH;

  /** The offset of a source that has sent only backfill. */
  public static final long NO_OFFSET = Long.MIN_VALUE;

  // A lost range.
  private static final int LOST_GENERATION = 0;
  private static final int LOST_SEQUENCE = 1;
  private static final int LOST_FROM_MS = 2;
  private static final int LOST_THROUGH_MS = 3;

  // A run of events whose timestamps precede the shown one.
  private static final int RUN_FIRST_TIMESTAMP_MS = 0;
  private static final int RUN_FIRST_ARRIVAL_MS = 1;
  private static final int RUN_LAST_ARRIVAL_MS = 2;

  long[] rows = new long[0];
  final RecordTable probations =
      new RecordTable(HAS_PROBATION, Probation.LENGTH, Probation.FIRST_ARRIVAL_MS);

  /** The owner time at which a lower key was last shown. */
  final RecordTable restarts = new RecordTable(HAS_RESTART, 1, 0);

  /**
   * A generation, sequence and timestamp. The generation is {@link Marks#NONE} without an event.
   */
  final RecordTable completeKeys = new RecordTable(HAS_COMPLETE_KEY, 3, 3);

  /** What {@link IdentityRow#SHOWN_UNIX_MS} and {@link IdentityRow#ATTESTED} would be. */
  final RecordTable partialTimes = new RecordTable(HAS_PARTIAL_TIME, 2, 2);

  private final RecordTable ambiguousEvents = new RecordTable(HAS_AMBIGUOUS_EVENT, 1, 0);
  private final RecordTable marks = new RecordTable(HAS_MARKS, Marks.LENGTH, Marks.LENGTH);
  private final RecordTable lostRanges = new RecordTable(HAS_LOST_RANGE, 4, 4);
  private final RecordTable earlierRuns = new RecordTable(HAS_EARLIER_RUN, 3, RUN_FIRST_ARRIVAL_MS);
  private final RecordTable gaps = new RecordTable(HAS_GAP, KeyGap.LENGTH, KeyGap.LENGTH);
  private final List<RecordTable> tables =
      List.of(
          probations,
          restarts,
          ambiguousEvents,
          marks,
          lostRanges,
          earlierRuns,
          completeKeys,
          partialTimes,
          gaps);
  private final ArrivalClock clock = new ArrivalClock();

  /** The work area of {@link #updateGap}. */
  private final long[] marksAndGap = new long[Marks.LENGTH + KeyGap.LENGTH];

  public ArrivalClock getClock() {
    return clock;
  }

  /**
   * Returns the array of all rows, which the caller loads into the cache and stores in snapshots.
   */
  public long[] getRows() {
    return rows;
  }

  /**
   * Loads the records that a delayed event or a restarted counter needs, for each handle that is
   * not negative, so that their cache misses overlap. Returns a value that depends on them.
   */
  public long loadRecords(long[] handles, int count) {
    long sum = 0;
    for (int index = 0; index < count; index++) {
      int handle = (int) handles[index];
      long flags = handle < 0 ? 0 : rows[handle * ROW_LENGTH + FLAGS];
      if ((flags & (HAS_PROBATION | HAS_MARKS)) != 0) {
        sum += (flags & HAS_PROBATION) == 0 ? 0 : probations.loadRecord(handle);
        sum += (flags & HAS_MARKS) == 0 ? 0 : marks.loadRecord(handle);
      }
    }
    return sum;
  }

  /** Gives an empty instance the rows of {@code replaced}, which becomes invalid. */
  public void takeMemory(SourceIdentities replaced) {
    rows = replaced.rows;
  }

  public void setCapacity(int sourceCount) {
    rows = Arrays.copyOf(rows, Math.multiplyExact(sourceCount, ROW_LENGTH));
  }

  public void clearSource(int handle) {
    Arrays.fill(rows, handle * ROW_LENGTH, (handle + 1) * ROW_LENGTH, 0);
  }

  private long getValue(int handle, int index) {
    return rows[handle * ROW_LENGTH + index];
  }

  private boolean hasFlag(int handle, long flag) {
    return (getValue(handle, FLAGS) & flag) != 0;
  }

  /** Returns the timestamp of the shown event; 0 before the first. */
  public long getShownTimestampMs(int handle) {
    return getValue(handle, TIMESTAMP_MS);
  }

  long getShownSequence(int handle) {
    return getValue(handle, SEQUENCE);
  }

  long getFirstTimestampMs(int handle) {
    return getValue(handle, FIRST_TIMESTAMP_MS);
  }

  /**
   * Returns whether only a stored key, of any age, can show that an event follows a reset of both
   * counter and clock: it seems late by its sequence, but precedes the source's first timestamp.
   */
  public boolean mayRestartAtOldKey(int handle, long sequence, long timestampMs) {
    long shownSequence = getShownSequence(handle);
    // A far higher sequence seems to be from before an earlier restart.
    boolean seemsLate =
        sequence < shownSequence
            ? !Display.isFarBelow(sequence, shownSequence)
            : Display.isFarBelow(shownSequence, sequence);
    return sequence != NULL
        && seemsLate
        && timestampMs
            < Math.min(getFirstTimestampMs(handle), getShownTimestampMs(handle))
                - Timestamps.MAX_SKEW_MS;
  }

  /** Returns the owner time of the last current event; 0 before the first. */
  public long getActivityMs(int handle) {
    return getValue(handle, ACTIVITY_MS);
  }

  /** Returns the later of {@link #getActivityMs} and the time of the last {@link #recordReport}. */
  public long getReportMs(int handle) {
    long reportMs = getValue(handle, REPORT_MS);
    return reportMs == 0 ? getActivityMs(handle) : reportMs;
  }

  public void clearReport(int handle) {
    rows[handle * ROW_LENGTH + REPORT_MS] = 0;
  }

  /** Keeps a later report. {@code timeMs} can precede the partition's first owner time. */
  public void recordReport(int handle, long timeMs) {
    long reportMs = getReportMs(handle);
    if (reportMs == 0 || timeMs >= reportMs) {
      rows[handle * ROW_LENGTH + REPORT_MS] = timeMs == 0 ? -1 : timeMs;
    }
  }

  /**
   * Returns the distance between the cluster time at which the shown event arrived and its {@code
   * measured_ms}, or else its timestamp; {@link Long#MAX_VALUE} if that proves nothing.
   */
  public long getClockLagMs(int handle) {
    long lagMs = (getValue(handle, FLAGS) >>> LAG_SHIFT) & MAX_LAG_MS;
    return hasFlag(handle, HAS_EVENT) && lagMs < MAX_LAG_MS ? lagMs : Long.MAX_VALUE;
  }

  /** Call this after a writer without a feed has delivered a complete event that is held. */
  public void markHeldWithoutFeed(int handle) {
    rows[handle * ROW_LENGTH + FLAGS] |= HELD_WITHOUT_FEED;
  }

  /** Returns whether the last complete event has that mark, and a time after {@code unixMs}. */
  public boolean isHeldWithoutFeedSince(int handle, long unixMs) {
    return hasFlag(handle, HELD_WITHOUT_FEED) && getValue(handle, SHOWN_UNIX_MS) > unixMs;
  }

  /** Records {@code timeMs} for {@link #getAmbiguousEventMs}, until the next current event. */
  public void recordAmbiguousEvent(int handle, long timeMs) {
    rows[handle * ROW_LENGTH + FLAGS] |= HAS_AMBIGUOUS_EVENT;
    ambiguousEvents.setValue(handle, 0, timeMs);
  }

  /** Returns {@link Long#MIN_VALUE} without such an event. */
  public long getAmbiguousEventMs(int handle) {
    return hasFlag(handle, HAS_AMBIGUOUS_EVENT)
        ? ambiguousEvents.getValue(handle, 0)
        : Long.MIN_VALUE;
  }

  /**
   * Records an event that is not shown and has no later timestamp than the shown one. Returns
   * whether such events have arrived for {@code durationMs} without a pause of that length, and
   * with timestamps that changed no faster than a clock. Late events and a backlog do not.
   *
   * @param skipsOutliers whether a run that has lasted {@code durationMs} survives a late event
   */
  public boolean extendEarlierRun(
      int handle, long timestampMs, long timeMs, long durationMs, boolean skipsOutliers) {
    long[] page = earlierRuns.getPage(handle);
    int offset = earlierRuns.getOffset(handle);
    long elapsedMs = timeMs - page[offset + RUN_FIRST_ARRIVAL_MS];
    long pauseMs = timeMs - page[offset + RUN_LAST_ARRIVAL_MS];
    boolean running = hasFlag(handle, HAS_EARLIER_RUN) && pauseMs < durationMs;
    boolean outlier =
        Math.abs(timestampMs - page[offset + RUN_FIRST_TIMESTAMP_MS]) > elapsedMs + durationMs;
    if (running && outlier && skipsOutliers && elapsedMs - pauseMs >= durationMs) {
      return false;
    }
    if (!running || outlier) {
      rows[handle * ROW_LENGTH + FLAGS] |= HAS_EARLIER_RUN;
      page[offset + RUN_FIRST_TIMESTAMP_MS] = timestampMs;
      page[offset + RUN_FIRST_ARRIVAL_MS] = timeMs;
    }
    page[offset + RUN_LAST_ARRIVAL_MS] = timeMs;
    return timeMs - page[offset + RUN_FIRST_ARRIVAL_MS] >= durationMs;
  }

  /** Returns whether {@link #extendEarlierRun} has recorded an event after {@code timeMs}. */
  public boolean hasEarlierRunSince(int handle, long timeMs) {
    return hasFlag(handle, HAS_EARLIER_RUN)
        && earlierRuns.getValue(handle, RUN_LAST_ARRIVAL_MS) > timeMs;
  }

  void copyMarks(int handle, long[] target, int offset) {
    if (hasFlag(handle, HAS_MARKS)) {
      System.arraycopy(
          marks.getPage(handle), marks.getOffset(handle), target, offset, Marks.LENGTH);
    } else {
      long generation = hasFlag(handle, HAS_EVENT) ? getValue(handle, GENERATION) : Marks.NONE;
      Marks.resetMarks(
          target, offset, generation, getShownSequence(handle), getShownTimestampMs(handle));
    }
  }

  void copyGap(int handle, long[] target, int offset) {
    if (hasFlag(handle, HAS_GAP)) {
      System.arraycopy(gaps.getPage(handle), gaps.getOffset(handle), target, offset, KeyGap.LENGTH);
    } else {
      KeyGap.clearGap(target, offset);
    }
  }

  /**
   * Records a saved event in the source's {@link KeyGap}, before the marks cover it. An event above
   * the marks of its generation may omit this.
   */
  void updateGap(
      int handle,
      long generation,
      long sequence,
      long timestampMs,
      boolean mayOpen,
      long wallClockMs) {
    if (!mayOpen && !hasFlag(handle, HAS_GAP)) {
      return;
    }
    copyMarks(handle, marksAndGap, 0);
    copyGap(handle, marksAndGap, Marks.LENGTH);
    KeyGap.addEvent(
        marksAndGap, Marks.LENGTH, generation, sequence, timestampMs, mayOpen, wallClockMs);
    if (KeyGap.isEmpty(marksAndGap, Marks.LENGTH)) {
      rows[handle * ROW_LENGTH + FLAGS] &= ~HAS_GAP;
    } else {
      rows[handle * ROW_LENGTH + FLAGS] |= HAS_GAP;
      System.arraycopy(
          marksAndGap, Marks.LENGTH, gaps.getPage(handle), gaps.getOffset(handle), KeyGap.LENGTH);
    }
  }

  /** Like {@link #extendMarks}, for an event that {@link #updateGap} has not seen. */
  public void raiseMarks(int handle, long generation, long sequence, long timestampMs) {
    rows[handle * ROW_LENGTH + FLAGS] &= ~HAS_GAP;
    extendMarks(handle, generation, sequence, timestampMs);
  }

  /**
   * Makes the marks cover an event, and independent of the shown one until {@link #compactMarks}.
   */
  void extendMarks(int handle, long generation, long sequence, long timestampMs) {
    long[] page = marks.getPage(handle);
    if (!hasFlag(handle, HAS_MARKS)) {
      copyMarks(handle, page, marks.getOffset(handle));
      rows[handle * ROW_LENGTH + FLAGS] |= HAS_MARKS;
    }
    Marks.addEvent(page, marks.getOffset(handle), generation, sequence, timestampMs);
  }

  /** Drops the record of {@link #raiseMarks} if the shown event implies it. */
  public void compactMarks(int handle) {
    if (Marks.matchesEvent(
        marks.getPage(handle),
        marks.getOffset(handle),
        getValue(handle, GENERATION),
        getShownSequence(handle),
        getShownTimestampMs(handle))) {
      rows[handle * ROW_LENGTH + FLAGS] &= ~HAS_MARKS;
    }
  }

  public KeyBounds getKeyBounds(int handle) {
    long[] copy = new long[Marks.LENGTH];
    copyMarks(handle, copy, 0);
    return new KeyBounds(copy[Marks.GENERATION], copy[Marks.SEQUENCE], copy[Marks.TIMESTAMP_MS]);
  }

  /** Records that any event in {@code range} may be saved but not stored. */
  public void addLostRange(int handle, KeyRange range) {
    KeyRange merged =
        hasFlag(handle, HAS_LOST_RANGE) ? range.mergeWith(getLostRange(handle)) : range;
    rows[handle * ROW_LENGTH + FLAGS] |= HAS_LOST_RANGE;
    lostRanges.setValue(handle, LOST_GENERATION, merged.maxGeneration());
    lostRanges.setValue(handle, LOST_SEQUENCE, merged.maxSequence());
    lostRanges.setValue(handle, LOST_FROM_MS, merged.minTimestampMs());
    lostRanges.setValue(handle, LOST_THROUGH_MS, merged.maxTimestampMs());
  }

  private KeyRange getLostRange(int handle) {
    return new KeyRange(
        lostRanges.getValue(handle, LOST_GENERATION),
        lostRanges.getValue(handle, LOST_SEQUENCE),
        lostRanges.getValue(handle, LOST_FROM_MS),
        lostRanges.getValue(handle, LOST_THROUGH_MS));
  }

  boolean isInLostRange(int handle, long generation, long sequence, long timestampMs) {
    return hasFlag(handle, HAS_LOST_RANGE)
        && getLostRange(handle).containsEvent(generation, sequence, timestampMs);
  }

  /** Shows an event of an earlier disk format, which the marks already cover. */
  public void adoptEvent(
      int handle, long generation, long sequence, long timestampMs, long firstTimestampMs) {
    int offset = handle * ROW_LENGTH;
    if (!hasFlag(handle, HAS_EVENT)) {
      rows[offset + FIRST_TIMESTAMP_MS] = firstTimestampMs;
    }
    rows[offset + FLAGS] |= HAS_EVENT;
    rows[offset + GENERATION] = generation;
    rows[offset + SEQUENCE] = sequence;
    rows[offset + TIMESTAMP_MS] = timestampMs;
  }

  /**
   * Follows {@link #adoptEvent} with what that format knew of the source's clock.
   *
   * @param activityUnixMs the wall-clock time at the owner time {@code activityMs}
   * @param offsetMs the usual owner time minus timestamp, or {@link #NO_OFFSET}
   * @param current whether the shown event was current
   */
  public void adoptClock(
      int handle, long activityMs, long activityUnixMs, long offsetMs, boolean current) {
    int offset = handle * ROW_LENGTH;
    long lagMs = current ? Math.abs(activityUnixMs - getShownTimestampMs(handle)) : MAX_LAG_MS;
    rows[offset + FLAGS] &=
        HAS_EVENT | HAS_MARKS | HAS_LOST_RANGE | (current ? 0 : HAS_AMBIGUOUS_EVENT);
    rows[offset + FLAGS] |=
        Math.clamp(lagMs, 0, MAX_LAG_MS) << LAG_SHIFT
            | (current ? LIVE : 0)
            | (offsetMs == NO_OFFSET ? 0 : HAS_OFFSET);
    rows[offset + SHOWN_UNIX_MS] = activityUnixMs;
    rows[offset + USUAL_OFFSET_MS] = offsetMs == NO_OFFSET ? 0 : offsetMs - clock.getShiftMs();
    rows[offset + ACTIVITY_MS] = activityMs;
    rows[offset + REPORT_MS] = 0;
  }

  /** Writes a source's state, with its times relative to the present owner time {@code timeMs}. */
  public void exportSource(int handle, long timeMs, WireWriter output) {
    for (int index = 0; index < ROW_LENGTH; index++) {
      long value = getValue(handle, index);
      if (index == ACTIVITY_MS || index == REPORT_MS) {
        output.writeBoolean(value != 0);
      }
      output.writeSignedVarLong(value - getOrigin(index, timeMs, clock.getShiftMs()));
    }
    for (RecordTable table : tables) {
      if (hasFlag(handle, table.flag)) {
        table.writeRecord(handle, table.createBase(timeMs), output);
      }
    }
  }

  /**
   * Replaces a source's state by one that was exported when this partition had the owner time
   * {@code timeMs} and the {@link ArrivalClock#getShiftMs} {@code shiftMs}.
   */
  public void importSource(int handle, long timeMs, long shiftMs, WireReader input) {
    for (int index = 0; index < ROW_LENGTH; index++) {
      boolean absent = (index == ACTIVITY_MS || index == REPORT_MS) && !input.readBoolean();
      long value = input.readSignedVarLong() + getOrigin(index, timeMs, shiftMs);
      rows[handle * ROW_LENGTH + index] = absent ? 0 : value;
    }
    for (RecordTable table : tables) {
      if (hasFlag(handle, table.flag)) {
        table.readRecord(handle, table.createBase(timeMs), input);
      }
    }
  }

  private static long getOrigin(int index, long timeMs, long shiftMs) {
    return switch (index) {
      case ACTIVITY_MS, REPORT_MS -> timeMs;
      case USUAL_OFFSET_MS -> timeMs - shiftMs;
      default -> 0;
    };
  }

  /** Writes everything but the rows. */
  public void writeSnapshot(int sourceCount, WireWriter output) {
    clock.writeSnapshot(output);
    long[] frozenRows = output.freezeValues(rows, sourceCount * ROW_LENGTH);
    List<RecordTable> frozenTables =
        tables.stream().map(table -> table.freezePages(output)).toList();
    output.writeLater(section ->
        visitRecords(
            frozenRows,
            frozenTables,
            sourceCount,
            (table, handle, base) -> table.writeRecord(handle, base, section)));
  }

  /** Call this once the rows are restored. */
  public void restoreSnapshot(int sourceCount, WireReader input) {
    clock.restoreSnapshot(input);
    visitRecords(
        rows, tables, sourceCount, (table, handle, base) -> table.readRecord(handle, base, input));
  }

  private interface RecordVisitor {
    void visitRecord(RecordTable table, int handle, long[] base);
  }

  private static void visitRecords(
      long[] rows, List<RecordTable> tables, int sourceCount, RecordVisitor visitor) {
    List<long[]> bases = tables.stream().map(table -> table.createBase(0)).toList();
    for (int handle = 0; handle < sourceCount; handle++) {
      long flags = rows[handle * ROW_LENGTH + FLAGS];
      for (int index = 0; (flags & RECORD_MASK) != 0 && index < tables.size(); index++) {
        if ((flags & tables.get(index).flag) != 0) {
          visitor.visitRecord(tables.get(index), handle, bases.get(index));
        }
      }
    }
  }

  public long countMinHeapBytes() {
    return (long) Long.BYTES * rows.length
        + tables.stream().mapToLong(RecordTable::countMinHeapBytes).sum();
  }
}
