package io.tieline.engine.migration;

import static io.tieline.api.ActorSchema.NULL;
import static io.tieline.engine.migration.tracker.SequenceTracker.ROW_LENGTH;

import io.tieline.api.Event;
import io.tieline.engine.identity.FormerEvents;
import io.tieline.engine.identity.KeyRange;
import io.tieline.engine.identity.SourceIdentities;
import io.tieline.engine.identity.Verdict;
import io.tieline.engine.migration.tracker.SequenceTracker;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the formats 1 to 3 knew of a partition's sources. Replicated state, which is empty in a
 * partition without such data.
 *
 * <p>The {@link SourceIdentities} follow each change of it. The first events of format 4 freeze it.
 * It then says which events it has saved, and becomes lost ranges once retention deletes those
 * first events.
 */
public final class LegacySources implements FormerEvents {
  // The first byte of an exported source.
  private static final int PLAIN_SOURCE = 0;
  private static final int TRACKED_SOURCE = 1;
  static final int UNCONVERTED_SOURCE = 2;

  /** One log entry converts at most this many sources to lost ranges. */
  private static final int MAX_EXPIRED_SOURCE_COUNT = 1_024;

  final SourceIdentities identities;
  SequenceTracker tracker = new SequenceTracker();
  SourceClocks clocks = new SourceClocks();

  /** The tracker's values of each source. */
  long[] rows = new long[0];

  /** False while only entries of format 1 have been applied, and once the state is frozen. */
  boolean tracksClocks;

  /** Above every handle that has state here. */
  private int handleLimit;

  /** The wall-clock time of the first events of format 4 since the last change; otherwise 0. */
  private long frozenUnixMs;

  /** The sources below this handle have become lost ranges. */
  private int expiredCount;

  /** The encoded sources, until they change. */
  private byte @Nullable [] encodedSources;

  public LegacySources(SourceIdentities identities) {
    this.identities = identities;
  }

  /** Precedes any addition to the state of {@code handle}. */
  void prepareChange(int handle) {
    encodedSources = null;
    frozenUnixMs = 0;
    expiredCount = 0;
    handleLimit = Math.max(handleLimit, handle + 1);
    if (handleLimit * ROW_LENGTH > rows.length) {
      int capacity = Math.max(handleLimit, rows.length / ROW_LENGTH * 5 / 4);
      rows = Arrays.copyOf(rows, Math.multiplyExact(capacity, ROW_LENGTH));
    }
    clocks.ensureCapacity(rows.length / ROW_LENGTH);
  }

  long getHeadTimestampMs(int handle) {
    return SequenceTracker.getHeadTimestampMs(rows, handle * ROW_LENGTH);
  }

  @Override
  public boolean hasSource(int handle) {
    return handle < handleLimit && SequenceTracker.hasEvents(rows, handle * ROW_LENGTH);
  }

  private List<KeyRange> listRanges(int handle) {
    return tracker.getSavedEvents().listRanges(rows, handle * ROW_LENGTH, handle);
  }

  /** Sets the identity of a source whose state was loaded. */
  void convertSource(int handle, long wallClockOffsetMs, boolean current) {
    if (!hasSource(handle)) {
      return;
    }
    long firstTimestampMs = Long.MAX_VALUE;
    for (KeyRange range : listRanges(handle)) {
      // Apart from its timestamp, a sequence starts no cycle.
      identities.raiseMarks(handle, range.maxGeneration(), range.maxSequence(), -1);
      identities.raiseMarks(handle, range.maxGeneration(), NULL, range.maxTimestampMs());
      firstTimestampMs = Math.min(firstTimestampMs, range.minTimestampMs());
    }
    long timestampMs = getHeadTimestampMs(handle);
    long sequence = SequenceTracker.getHeadSequence(rows, handle * ROW_LENGTH);
    identities.adoptEvent(
        handle,
        SequenceTracker.getHeadGeneration(rows, handle * ROW_LENGTH),
        sequence == timestampMs && SequenceTracker.isUnixTime(sequence) ? NULL : sequence,
        timestampMs,
        firstTimestampMs);
    identities.compactMarks(handle);
    convertClock(handle, wallClockOffsetMs, current);
  }

  void convertClock(int handle, long wallClockOffsetMs, boolean current) {
    long activityMs = clocks.getActivityMs(handle);
    long baselineMs = clocks.getBaselineMs(handle, getHeadTimestampMs(handle));
    long offsetMs = baselineMs == SourceClock.NO_BASELINE ? SourceIdentities.NO_OFFSET : baselineMs;
    identities.adoptClock(handle, activityMs, activityMs + wallClockOffsetMs, offsetMs, current);
  }

  /** Follows a change of the partition's {@code ArrivalClock} by {@code shiftMs}. */
  public void shiftClocks(long shiftMs) {
    for (int handle = 0; tracksClocks && shiftMs != 0 && handle < handleLimit; handle++) {
      encodedSources = null;
      clocks.shiftBaseline(handle, getHeadTimestampMs(handle), shiftMs);
    }
  }

  @Override
  public Verdict judgeEvent(int handle, Event event, int fieldCount, boolean backfill) {
    if (!hasSource(handle)) {
      return Verdict.NEW;
    }
    long valueHash = LegacyEvidence.computeValueHash(event, fieldCount);
    return tracker
        .getSavedEvents()
        .judgeEvent(rows, handle * ROW_LENGTH, handle, event, valueHash, backfill);
  }

  @Override
  public void expireEvents(long wallClockMs, long retainedFromMs) {
    if (handleLimit == 0) {
      return;
    }
    if (frozenUnixMs == 0) {
      frozenUnixMs = wallClockMs;
      tracksClocks = false;
      clocks = new SourceClocks();
    }
    if (retainedFromMs <= frozenUnixMs) {
      return;
    }
    int endHandle = Math.min(handleLimit, expiredCount + MAX_EXPIRED_SOURCE_COUNT);
    for (; expiredCount < endHandle; expiredCount++) {
      if (hasSource(expiredCount)) {
        listRanges(expiredCount).forEach(range -> identities.addLostRange(expiredCount, range));
      }
    }
    if (expiredCount == handleLimit) {
      tracker = new SequenceTracker();
      rows = new long[0];
      handleLimit = 0;
      encodedSources = null;
    }
  }

  public void removeSource(int handle) {
    if (hasSource(handle)) {
      encodedSources = null;
      tracker.removeSource(handle);
      Arrays.fill(rows, handle * ROW_LENGTH, (handle + 1) * ROW_LENGTH, 0);
      clocks.clearSource(handle);
    }
  }

  /**
   * Writes what the tracker holds of a source, and then its identity at the owner time {@code
   * timeMs}.
   */
  public void exportSource(int handle, long timeMs, WireWriter output) {
    output.writeByte(hasSource(handle) ? TRACKED_SOURCE : PLAIN_SOURCE);
    if (hasSource(handle)) {
      for (int index = 0; index < ROW_LENGTH; index++) {
        output.writeSignedVarLong(rows[handle * ROW_LENGTH + index]);
      }
      WireWriter trackerState = new WireWriter();
      tracker.exportSource(handle, trackerState);
      output.writeBytes(trackerState.toByteArray());
    }
    identities.exportSource(handle, timeMs, output);
  }

  /**
   * Reads what {@link #exportSource} or {@link LegacyExport} wrote. {@link
   * SourceIdentities#importSource} explains {@code timeMs} and {@code shiftMs}.
   */
  public void importSource(
      int handle, long timeMs, long shiftMs, long wallClockOffsetMs, WireReader input) {
    int kind = input.readIndex(UNCONVERTED_SOURCE + 1);
    if (kind != PLAIN_SOURCE) {
      prepareChange(handle);
      for (int index = 0; index < ROW_LENGTH; index++) {
        rows[handle * ROW_LENGTH + index] = input.readSignedVarLong();
      }
      tracker.importSource(handle, new WireReader(input.readBytes()));
    }
    if (kind != UNCONVERTED_SOURCE) {
      identities.importSource(handle, timeMs, shiftMs, input);
      return;
    }
    int flags = input.readByte();
    long activityMs = timeMs - input.readSignedVarLong();
    clocks.setSource(
        handle,
        flags,
        (flags & LegacyExport.NO_ACTIVITY) == 0 ? activityMs : 0,
        input.readSignedVarLong());
    if (clocks.hasRecord(handle)) {
      clocks.readRecord(handle, timeMs, input);
    }
    long missedShiftMs = identities.getClock().getShiftMs() - shiftMs;
    if (missedShiftMs > 0) {
      clocks.shiftBaseline(handle, getHeadTimestampMs(handle), missedShiftMs);
    }
    convertSource(handle, wallClockOffsetMs, (flags & LegacyExport.NOT_CURRENT) == 0);
  }

  /** Writes this state in format 4. */
  public void writeSnapshot(WireWriter output) {
    output.writeVarLong(handleLimit);
    if (handleLimit == 0) {
      return;
    }
    if (encodedSources == null) {
      WireWriter sources = new WireWriter();
      for (int index = 0; index < handleLimit * ROW_LENGTH; index++) {
        sources.writeSignedVarLong(
            rows[index] - (index < ROW_LENGTH ? 0 : rows[index - ROW_LENGTH]));
      }
      tracker.writeSnapshot(sources);
      encodedSources = sources.toByteArray();
    }
    output.writeVarLong(frozenUnixMs).writeVarLong(expiredCount).writeBoolean(tracksClocks);
    output.writeBytes(encodedSources);
    for (int handle = 0; frozenUnixMs == 0 && handle < handleLimit; handle++) {
      clocks.writeSource(handle, output);
    }
  }

  /** Fills an empty instance. */
  public void restoreSnapshot(WireReader input) {
    int count = input.readCount();
    if (count == 0) {
      return;
    }
    prepareChange(count - 1);
    frozenUnixMs = input.readVarLong();
    expiredCount = input.readIndex(count);
    tracksClocks = input.readBoolean();
    encodedSources = input.readBytes();
    WireReader sources = new WireReader(encodedSources);
    for (int index = 0; index < count * ROW_LENGTH; index++) {
      rows[index] =
          sources.readSignedVarLong() + (index < ROW_LENGTH ? 0 : rows[index - ROW_LENGTH]);
    }
    tracker.restoreSnapshot(sources);
    for (int handle = 0; frozenUnixMs == 0 && handle < count; handle++) {
      clocks.readSource(handle, input);
    }
  }

  public long countMinHeapBytes() {
    return (long) Long.BYTES * rows.length + tracker.countMinHeapBytes();
  }
}
