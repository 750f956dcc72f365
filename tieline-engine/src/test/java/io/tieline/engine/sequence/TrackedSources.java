package io.tieline.engine.sequence;

import static io.tieline.engine.sequence.SequenceTracker.ROW_LENGTH;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;

/** A tracker with the rows of its sources and a wall clock, as a partition holds them. */
final class TrackedSources {
  static final long START_MS = 1_800_000_000_000L;

  final long[] rows;
  final SequenceTracker tracker;
  long wallClockMs = START_MS;
  boolean backfill;
  boolean incomplete;
  boolean version1;

  private final long sharedBytes;
  private final SequenceTracker reference = new SequenceTracker();

  TrackedSources(int sourceCount, long sharedBytes) {
    this.sharedBytes = sharedBytes;
    rows = new long[sourceCount * ROW_LENGTH];
    tracker = new SequenceTracker(sharedBytes);
  }

  SequenceOutcome recordEvent(int handle, long generation, long sequence, long timestampMs) {
    if (version1) {
      tracker.startVersion1Batch();
    } else {
      tracker.startBatch(wallClockMs, backfill);
    }
    if (incomplete) {
      tracker.keepExactSteps();
    }
    return tracker.recordEvent(
        rows, handle * ROW_LENGTH, handle, generation, sequence, timestampMs);
  }

  boolean isNextEvent(int handle, long sequence, long timestampMs) {
    tracker.startBatch(wallClockMs, backfill);
    return tracker.isNextEvent(rows, handle * ROW_LENGTH, handle, 0, sequence, timestampMs);
  }

  /** Returns the outcome that a copy of one source gives without {@link TailEditor}. */
  SequenceOutcome decideFromHistory(int handle, long generation, long sequence, long timestampMs) {
    reference.importSource(0, new WireReader(exportSource(handle)));
    reference.startBatch(wallClockMs, backfill);
    long[] row = Arrays.copyOfRange(rows, handle * ROW_LENGTH, (handle + 1) * ROW_LENGTH);
    return reference.recordInHistory(row, 0, 0, generation, sequence, timestampMs);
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

  /** Returns a copy that was restored from a snapshot. */
  TrackedSources restoreCopy() {
    TrackedSources copy = new TrackedSources(rows.length / ROW_LENGTH, sharedBytes);
    System.arraycopy(rows, 0, copy.rows, 0, rows.length);
    copy.tracker.restoreSnapshot(new WireReader(writeSnapshot()));
    copy.wallClockMs = wallClockMs;
    copy.backfill = backfill;
    copy.version1 = version1;
    return copy;
  }
}
