package io.tieline.engine.sequence;

import static io.tieline.engine.sequence.SequenceTracker.ROW_LENGTH;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;
import java.util.stream.IntStream;

/** A tracker with the rows of its sources and a wall clock, as a partition holds them. */
final class TrackedSources implements EventEvidence {
  static final long START_MS = 1_800_000_000_000L;

  private static final int MAX_RECENT_BYTES = 5 * RecentEvents.MAX_SAVED_DIGEST_COUNT;
  private static final int SHARED_RECENT_BYTES = 2 << 20;
  private static final int RECENT_BYTES_PER_SOURCE = 40;

  final long[] rows;
  final SequenceTracker tracker;
  long wallClockMs = START_MS;
  boolean backfill;
  boolean incomplete;
  boolean version1;
  boolean version2;
  long value;

  private final long sharedBytes;
  private final SequenceTracker reference = new SequenceTracker();
  private final long[] shownValues;
  private boolean matchesRow;

  TrackedSources(int sourceCount, long sharedBytes) {
    this.sharedBytes = sharedBytes;
    rows = new long[sourceCount * ROW_LENGTH];
    shownValues = new long[sourceCount];
    tracker = new SequenceTracker(sharedBytes);
  }

  SequenceOutcome recordEvent(int handle, long generation, long sequence, long timestampMs) {
    tracker.startBatch(wallClockMs, backfill, version1 ? 1 : version2 ? 2 : 3);
    if (incomplete) {
      tracker.keepExactSteps();
    }
    matchesRow = shownValues[handle] == value;
    SequenceOutcome outcome =
        tracker.recordEvent(
            rows, handle * ROW_LENGTH, handle, generation, sequence, timestampMs, this);
    if (outcome == SequenceOutcome.NEWEST) {
      shownValues[handle] = value;
    }
    return outcome;
  }

  @Override
  public long hashValues() {
    return value;
  }

  @Override
  public boolean matchesRow() {
    return matchesRow;
  }

  @Override
  public long estimateClockMs() {
    return UNKNOWN_CLOCK;
  }

  @Override
  public boolean isClockSetBack() {
    return false;
  }

  boolean isNextEvent(int handle, long sequence, long timestampMs) {
    tracker.startBatch(wallClockMs, backfill, 3);
    return tracker.isNextEvent(rows, handle * ROW_LENGTH, handle, 0, sequence, timestampMs);
  }

  /** Returns the outcome that a copy of one source gives without {@link TailEditor}. */
  SequenceOutcome decideFromHistory(int handle, long generation, long sequence, long timestampMs) {
    reference.importSource(0, new WireReader(exportSource(handle)));
    reference.startBatch(wallClockMs, backfill, 3);
    reference.alwaysDecodesHistory = true;
    long[] row = Arrays.copyOfRange(rows, handle * ROW_LENGTH, (handle + 1) * ROW_LENGTH);
    matchesRow = shownValues[handle] == value;
    return reference.recordEvent(row, 0, 0, generation, sequence, timestampMs, this);
  }

  byte[] writeSnapshot() {
    WireWriter output = new WireWriter();
    tracker.writeSnapshot(output);
    return output.toByteArray();
  }

  byte[] exportSource(int handle) {
    WireWriter output = new WireWriter();
    tracker.exportSource(handle, output);
    return output.toByteArray();
  }

  /** Returns the length of a source's export without its {@link RecentEvents}. */
  int countHistoryBytes(int handle) {
    return exportSource(handle).length - countRecentBytes(handle);
  }

  /** Returns the length of the snapshot without the sources' {@link RecentEvents}. */
  int countSnapshotHistoryBytes() {
    int sourceCount = rows.length / ROW_LENGTH;
    int recentBytes = IntStream.range(0, sourceCount).map(this::countRecentBytes).sum();
    assertThat(recentBytes)
        .as("recentBytes of %d sources", sourceCount)
        .isLessThan(SHARED_RECENT_BYTES + RECENT_BYTES_PER_SOURCE * sourceCount);
    return writeSnapshot().length - recentBytes;
  }

  int countRecentBytes(int handle) {
    WireReader input = new WireReader(exportSource(handle));
    if (input.readByte() != 0 || input.readByte() != 3) {
      return 0;
    }
    int startPosition = input.getPosition();
    new RecentEvents().readSource(0, input);
    int recentBytes = input.getPosition() - startPosition;
    assertThat(recentBytes).as("recentBytes of handle %d", handle).isLessThan(MAX_RECENT_BYTES);
    return recentBytes;
  }

  /** Returns a copy that was restored from a snapshot. */
  TrackedSources restoreCopy() {
    TrackedSources copy = new TrackedSources(rows.length / ROW_LENGTH, sharedBytes);
    System.arraycopy(rows, 0, copy.rows, 0, rows.length);
    System.arraycopy(shownValues, 0, copy.shownValues, 0, shownValues.length);
    copy.tracker.restoreSnapshot(new WireReader(writeSnapshot()));
    copy.wallClockMs = wallClockMs;
    copy.backfill = backfill;
    copy.version1 = version1;
    copy.version2 = version2;
    return copy;
  }
}
