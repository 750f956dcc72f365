package io.tieline.engine.partition.state;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.BitSet;
import java.util.stream.IntStream;

/** The part of a snapshot that holds a {@link ViewTable}. */
record ViewTableCodec(ViewTable views, ActorTypes types) {
  /** {@link ViewTable#FIRST_FIELD} in a snapshot of format version 1. */
  private static final int VERSION_1_FIRST_FIELD = 6;

  /** Writes the table. Every view must be published. */
  void writeSnapshot(WireWriter output) {
    int count = views.getCount();
    output.writeVarLong(count).writeVarLong(views.stride).writeVarLong(views.extremeCapacity);

    for (int view = 0; view < count; view++) {
      ViewNode node = views.getNode(view);
      ViewTable.writeDefinition(
          output,
          node.typeIndex(),
          node.address().id(),
          node.remotePartitionId(),
          views.listParameters(view),
          node.inputs());
    }
    output
        .writeLongs(views.working, 0, count * views.stride)
        .writeLongs(views.silenceDeadlinesMs, 0, count);
    output.writeLongs(views.remoteVersions, 0, count).writeLongs(views.proofWallClocksMs, 0, count);
    output
        .writeLongs(views.topologyVersions, 0, count)
        .writeBytes(views.unprovenViews.toByteArray());
    output.writeBytes(views.arrivingViews.toByteArray());
    output.writeLongs(views.historyIds, 0, count).writeLongs(views.retentions, 0, count);
  }

  /** Fills an empty table. The caller restores the lists of sources. */
  void restoreSnapshot(WireReader input, int formatVersion) {
    SnapshotRows stored = SnapshotRows.read(input, "view", VERSION_1_FIRST_FIELD);
    int count = stored.count();
    int storedExtremeCapacity =
        formatVersion == 1
            ? computeVersion1ExtremeCapacity(stored)
            : input.readIndex(stored.stride());
    views.ensureCapacity(count);
    for (int view = 0; view < count; view++) {
      views.addView(input);
    }
    restoreRows(
        input,
        stored,
        storedExtremeCapacity,
        formatVersion == 1 ? VERSION_1_FIRST_FIELD : ViewTable.FIRST_FIELD);

    input.readLongs(views.silenceDeadlinesMs, 0, count);
    input.readLongs(views.remoteVersions, 0, count);
    input.readLongs(views.proofWallClocksMs, 0, count);
    input.readLongs(views.topologyVersions, 0, count);
    views.unprovenViews.or(BitSet.valueOf(input.readBytes()));
    views.arrivingViews.or(BitSet.valueOf(input.readBytes()));
    if (formatVersion > 1) {
      input.readLongs(views.historyIds, 0, count);
      input.readLongs(views.retentions, 0, count);
    }
  }

  private int computeVersion1ExtremeCapacity(SnapshotRows stored) {
    int fieldCapacity =
        IntStream.range(0, types.getCount())
            .filter(typeIndex -> !types.isSource(typeIndex))
            .map(typeIndex -> types.getLoggedSchema(typeIndex).fields().size())
            .max()
            .orElse(0);
    return stored.stride() - VERSION_1_FIRST_FIELD - fieldCapacity;
  }

  /** Copies the logged fields. Appended fields keep the values of a view without inputs. */
  private void restoreRows(
      WireReader input, SnapshotRows stored, int storedOffset, int storedFirstField) {
    long[] row = new long[stored.count() == 0 ? 0 : stored.stride()];
    int extremeCount = Math.min(views.extremeCapacity, storedOffset);
    for (int view = 0; view < stored.count(); view++) {
      int offset = views.getOffset(view);
      input.readLongs(row, 0, row.length);
      System.arraycopy(
          row,
          storedOffset - extremeCount,
          views.working,
          offset - extremeCount,
          extremeCount + storedFirstField);
      System.arraycopy(
          row,
          storedOffset + storedFirstField,
          views.working,
          offset + ViewTable.FIRST_FIELD,
          types.getLoggedSchema(views.getNode(view).typeIndex()).fields().size());
    }
  }
}
