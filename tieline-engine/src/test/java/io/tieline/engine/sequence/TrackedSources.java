package io.tieline.engine.sequence;

import static io.tieline.engine.sequence.SequenceTracker.ROW_LENGTH;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;
import java.util.stream.IntStream;

/** A tracker with the rows of its sources and a wall clock, as a partition holds them. */
final class TrackedSources implements EventEvidence {
  static final long START_MS = 1_800_000_000_000L;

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

  TrackedSources(int sourceCount, long sharedBytes) {
    this.sharedBytes = sharedBytes;
    rows = new long[sourceCount * ROW_LENGTH];
    tracker = new SequenceTracker(sharedBytes);
  }

  SequenceOutcome recordEvent(int handle, long generation, long sequence, long timestampMs) {
    tracker.startBatch(wallClockMs, backfill, version1 ? 1 : version2 ? 2 : 3);
    if (incomplete) {
      tracker.keepExactSteps();
    }
    return tracker.recordEvent(
        rows, handle * ROW_LENGTH, handle, generation, sequence, timestampMs, this);
  }

  @Override
  public long hashValues() {
    return value;
  }

  @Override
  public boolean matchesRow() {
    return true;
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
    return writeSnapshot().length
        - IntStream.range(0, rows.length / ROW_LENGTH).map(this::countRecentBytes).sum();
  }

  int countRecentBytes(int handle) {
    WireReader input = new WireReader(exportSource(handle));
    if (input.readByte() != 0 || input.readByte() != 3) {
      return 0;
    }
    int startPosition = input.getPosition();
    new RecentEvents().readSource(0, input);
    return input.getPosition() - startPosition;
  }

  /** Returns a copy that was restored from a snapshot. */
  TrackedSources restoreCopy() {
    TrackedSources copy = new TrackedSources(rows.length / ROW_LENGTH, sharedBytes);
    System.arraycopy(rows, 0, copy.rows, 0, rows.length);
    copy.tracker.restoreSnapshot(new WireReader(writeSnapshot()));
    copy.wallClockMs = wallClockMs;
    copy.backfill = backfill;
    copy.version1 = version1;
    copy.version2 = version2;
    return copy;
  }
}
