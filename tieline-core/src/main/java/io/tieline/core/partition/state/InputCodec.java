package io.tieline.core.partition.state;

import static io.tieline.core.partition.state.ViewTable.ROW;

import io.tieline.protocol.wire.WireReader;
import io.tieline.protocol.wire.WireWriter;

/**
 * The records of an {@link EntryType#INPUTS} entry. A row is coded as differences from the logged
 * row, so the owner writes an input's next record only after the previous one is applied.
 */
public final class InputCodec {
  private static final int KIND_ROW = 0;
  private static final int KIND_FRESH = 1;
  private static final int KIND_STALE = 2;
  private static final int KIND_BITS = 2;

  private InputCodec() {}

  /** Writes a row in {@code RowLayout}, whose {@code version} is above the logged one. */
  public static void writeRow(
      WireWriter output, ViewTable views, int view, long version, long[] row) {
    long[] rows = views.working;
    int offset = views.getOffset(view) + ROW;
    long changedMask = 0;
    for (int index = views.getRowLength(view) - 1; index >= 0; index--) {
      changedMask = changedMask << 1 | (row[index] == rows[offset + index] ? 0 : 1);
    }
    output.writeVarLong((long) view << KIND_BITS | KIND_ROW);
    output.writeVarLong(version - views.remoteVersions[view]).writeVarLong(changedMask);
    for (long mask = changedMask; mask != 0; mask &= mask - 1) {
      int index = Long.numberOfTrailingZeros(mask);
      output.writeSignedVarLong(row[index] - rows[offset + index]);
    }
  }

  public static void writeFresh(WireWriter output, int view) {
    output.writeVarLong((long) view << KIND_BITS | KIND_FRESH);
  }

  /** {@code proofWallClockMs} is the wall-clock time of the input's last proof; 0 if unknown. */
  public static void writeStale(WireWriter output, int view, long proofWallClockMs) {
    output.writeVarLong((long) view << KIND_BITS | KIND_STALE).writeVarLong(proofWallClockMs);
  }

  /** Applies every record that remains in {@code input}. */
  static void applyRecords(
      WireReader input, ViewTable views, ViewEvaluator evaluator, long version) {
    long[] rows = views.working;
    while (input.hasRemaining()) {
      int header = input.readIndex((long) views.getCount() << KIND_BITS);
      int view = header >>> KIND_BITS;
      int kind = header & ((1 << KIND_BITS) - 1);
      int offset = views.getOffset(view);
      evaluator.markDirty(view, version); if (kind == KIND_ROW) {
        views.remoteVersions[view] += input.readVarLong();
        for (long mask = input.readVarLong(); mask != 0; mask &= mask - 1) {
          rows[offset + ROW + Long.numberOfTrailingZeros(mask)] += input.readSignedVarLong();
        }
      } else {
        rows[offset + ViewTable.STALE_COUNT] = kind == KIND_STALE ? 1 : 0;
        views.proofWallClocksMs[view] = kind == KIND_STALE ? input.readVarLong() : 0;
      }
      
    }
  }
}
