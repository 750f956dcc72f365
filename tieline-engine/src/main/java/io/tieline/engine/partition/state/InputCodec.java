package io.tieline.engine.partition.state;

import static io.tieline.engine.partition.state.ViewTable.ROW;

import io.tieline.protocol.link.Retention;
import io.tieline.protocol.link.RowLayout;
import io.tieline.protocol.link.RowTable;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/**
 * The body of an {@link EntryType#INPUTS} entry: blocks of records. A block lists its views first,
 * so that a reader can load all their rows before it changes one. A row is coded as differences
 * from the logged row, so the owner writes an input's next record only after the previous one is
 * applied.
 */
public final class InputCodec {
  /** The limit on the number of views in a block; each may have three records. */
  public static final int BLOCK_VIEW_COUNT = 32;

  /** {@link RowLayout#FIRST_FIELD} in the rows of format version 1. */
  static final int V1_FIRST_FIELD = 2;

  private static final int KIND_ROW = 0;
  private static final int KIND_FRESH = 1;
  private static final int KIND_STALE = 2;
  private static final int KIND_PROVEN = 3;
  private static final int KIND_RETENTION = 4;
  private static final int KIND_BITS = 3;
  private static final int V1_KIND_BITS = 2;

  private final ViewTable views;

  /** The view and the kind of each record of the present block. */
  private final int[] headers = new int[3 * BLOCK_VIEW_COUNT];

  private final WireWriter payloads = new WireWriter();
  private final long[] oldRow = new long[RowLayout.MAX_LENGTH];
  private int recordCount;

  public InputCodec(ViewTable views) {
    this.views = views;
  }

  /** Adds a row in {@code RowLayout}. */
  public void addRow(int view, long version, long[] row) {
    long[] rows = views.working;
    int offset = views.getOffset(view) + ROW;
    long changedMask = views.compareRow(view, row, 0);
    addHeader(view, KIND_ROW);
    payloads.writeVarLong(version - views.remoteVersions[view]).writeVarLong(changedMask);
    for (long mask = changedMask; mask != 0; mask &= mask - 1) {
      int index = Long.numberOfTrailingZeros(mask);
      payloads.writeSignedVarLong(row[index] - rows[offset + index]);
    }
  }

  /**
   * Adds the row in {@code slot} of {@code table} without reading it or the logged row. Returns
   * false if the table has no delta from {@code heldVersion}, whose row must be the logged one.
   */
  public boolean addDelta(int view, RowTable table, int slot, long heldVersion) {
    boolean written = table.writeDelta(slot, heldVersion, payloads);
    if (written) {
      addHeader(view, KIND_ROW);
    }
    return written;
  }

  public boolean isLoggedRow(int view, long[] row) {
    return views.compareRow(view, row, 0) == 0;
  }

  public void addFresh(int view) {
    addHeader(view, KIND_FRESH);
  }

  /** {@code proofWallClockMs} is the wall-clock time of the input's last proof; 0 if unknown. */
  public void addStale(int view, long proofWallClockMs) {
    addHeader(view, KIND_STALE);
    payloads.writeVarLong(proofWallClockMs);
  }

  /** Records what the readers of an input's parents may retain, for an owner without a link. */
  public void addRetention(int view, long historyId, Retention retention) {
    addHeader(view, KIND_RETENTION);
    payloads.writeLong(historyId).writeByte(retention.ordinal());
  }

  /** Records that an owned view has a proof that covers its new inputs. */
  public void addProven(int view) {
    addHeader(view, KIND_PROVEN);
  }

  private void addHeader(int view, int kind) {
    headers[recordCount++] = view << KIND_BITS | kind;
  }

  /** Writes the added records, if there are any, as one block. */
  public void writeBlock(WireWriter output) {
    if (recordCount > 0) {
      output.writeVarLong(recordCount);
      for (int index = 0; index < recordCount; index++) {
        output.writeSignedVarLong(headers[index] - (index == 0 ? 0 : headers[index - 1]));
      }
      output.writeRaw(payloads.getArray(), 0, payloads.getLength());
    }
    recordCount = 0;
    payloads.reset();
  }

  /** Applies every block that remains in {@code input}, the body of an entry of {@code type}. */
  void applyBlocks(EntryType type, WireReader input, ViewEvaluator evaluator, long version) {
    boolean topologyChanged = false;
    int kindBits = type == EntryType.INPUTS_V1 ? V1_KIND_BITS : KIND_BITS;
    while (input.hasRemaining()) {
      int count = input.readIndex(headers.length + 1);
      for (int index = 0, header = 0; index < count; index++) {
        header += (int) input.readSignedVarLong();
        headers[index] = header;
      }
      for (int index = 0; index < count; index++) {
        views.loadInput(headers[index] >>> kindBits);
      }
      for (int index = 0; index < count; index++) {
        int view = headers[index] >>> kindBits;
        int kind = headers[index] & ((1 << kindBits) - 1);
        if (kind == KIND_RETENTION) {
          views.historyIds[view] = input.readLong();
          views.retentions[view] = input.readByte();
          continue;
        }
        boolean retracted = evaluator.startInputChange(view, version);
        long topologyVersion = views.getRowTopologyVersion(view);
        long changedMask = applyRecord(type, input, view, kind);
        if (retracted) {
          evaluator.finishInputChange(view, changedMask, oldRow);
        }
        topologyChanged |=
            kind == KIND_PROVEN || topologyVersion != views.getRowTopologyVersion(view);
      }
    }
    if (topologyChanged) {
      TopologyAgreement.updateViews(views, evaluator, version);
    }
  }

  /** Returns the bit mask of the changed values of the row, and saves those in {@link #oldRow}. */
  private long applyRecord(EntryType type, WireReader input, int view, int kind) {
    long changedMask = 0;
    long[] rows = views.working;
    int offset = views.getOffset(view);
    if (kind == KIND_ROW) {
      int rowLength = views.getRowLength(view);
      views.remoteVersions[view] += input.readVarLong();
      changedMask = input.readVarLong();
      if (type == EntryType.INPUTS_V1) {
        changedMask =
            (changedMask & ((1L << V1_FIRST_FIELD) - 1))
                | ((changedMask >>> V1_FIRST_FIELD) << RowLayout.FIRST_FIELD);
      }
      for (long mask = changedMask; mask != 0; mask &= mask - 1) {
        int index = Long.numberOfTrailingZeros(mask);
        long difference = input.readSignedVarLong();
        // The input's owner can have a later version of the application, with more fields.
        if (index < rowLength) {
          oldRow[index] = rows[offset + ROW + index];
          rows[offset + ROW + index] += difference;
        }
      }
      changedMask &= (1L << rowLength) - 1;
    } else if (kind == KIND_PROVEN) {
      (views.unprovenViews.get(view) ? views.unprovenViews : views.arrivingViews).clear(view);
    } else {
      rows[offset + ViewTable.STALE_COUNT] = kind == KIND_STALE ? 1 : 0;
      views.proofWallClocksMs[view] = kind == KIND_STALE ? input.readVarLong() : 0;
    }
    return changedMask;
  }
}
