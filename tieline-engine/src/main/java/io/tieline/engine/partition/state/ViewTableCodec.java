package io.tieline.engine.partition.state;

import io.tieline.engine.partition.snapshot.RowCodec;
import io.tieline.engine.partition.snapshot.SnapshotRows;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.BitSet;
import java.util.stream.IntStream;

/** The part of a snapshot that holds a {@link ViewTable}. */
record ViewTableCodec(ViewTable views, PartialTable partials, ActorTypes types) {
  /** {@link ViewTable#FIRST_FIELD} in a snapshot of format version 1. */
  private static final int VERSION_1_FIRST_FIELD = 6;

  /** Writes the table. Every view must be published. */
  void writeSnapshot(WireWriter output) {
    int count = views.getCount();
    output.writeVarLong(count).writeVarLong(views.stride).writeVarLong(views.extremeCapacity);

    if (views.encodedDefinitions.length == 0) {
      views.encodedDefinitions = encodeDefinitions();
    }
    output.writeRaw(views.encodedDefinitions, 0, views.encodedDefinitions.length);
    RowCodec.writeRows(output, views.working, count, views.stride);
    RowCodec.writeRows(output, views.silenceDeadlinesMs, count, 1);
    RowCodec.writeRows(output, views.topologyVersions, count, 1);
    output.writeBytes(views.unprovenViews.toByteArray());
    output.writeBytes(views.arrivingViews.toByteArray()).writeVarLong(views.relinkVersion);
    partials.listPartials().forEach(partial -> partial.writeState(output));
  }

  private byte[] encodeDefinitions() {
    WireWriter output = new WireWriter();
    for (int view = 0; view < views.getCount(); view++) {
      ViewNode node = views.getNode(view);
      ViewTable.writeDefinition(
          output,
          node.typeIndex(),
          node.address().id(),
          node.remotePartitionId(),
          views.listParameters(view),
          node.inputs());
    }
    return output.toByteArray();
  }

  /** Fills an empty table. The caller restores the lists of sources. */
  void restoreSnapshot(WireReader input, int formatVersion) {
    SnapshotRows stored = SnapshotRows.read(input, formatVersion, "view", VERSION_1_FIRST_FIELD);
    int count = stored.count();
    int storedExtremeCapacity =
        formatVersion == 1
            ? computeVersion1ExtremeCapacity(stored)
            : input.readIndex(stored.stride());
    views.ensureCapacity(count);
    views.addViews(input, count);
    restoreRows(
        input,
        stored,
        storedExtremeCapacity,
        formatVersion == 1 ? VERSION_1_FIRST_FIELD : ViewTable.FIRST_FIELD);

    stored.readColumn(input, views.silenceDeadlinesMs);
    long[] proofWallClocksMs = new long[formatVersion == 1 ? count : 0];
    if (formatVersion == 1) {
      stored.readColumn(input, new long[count]); // The versions of the remote inputs.
      stored.readColumn(input, proofWallClocksMs);
    }
    stored.readColumn(input, views.topologyVersions);
    views.unprovenViews.or(BitSet.valueOf(input.readBytes()));
    views.arrivingViews.or(BitSet.valueOf(input.readBytes()));
    views.relinkVersion = formatVersion >= 5 ? input.readVarLong() : 0;
    partials.indexLinks();
    for (Partial partial : partials.listPartials()) {
      if (formatVersion == 1) {
        partials.computeLocally(partial);
        Version1Inputs.setProofTime(partial, view -> proofWallClocksMs[view]);
      } else {
        partial.readState(input);
      }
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
    long[] rows = new long[Math.multiplyExact(stored.count(), stored.stride())];
    stored.readRows(input, rows, stored.stride());
    int extremeCount = Math.min(views.extremeCapacity, storedOffset);
    for (int view = 0; view < stored.count(); view++) {
      int offset = views.getOffset(view);
      int rowOffset = view * stored.stride() + storedOffset;
      System.arraycopy(
          rows,
          rowOffset - extremeCount,
          views.working,
          offset - extremeCount,
          extremeCount + storedFirstField);
      System.arraycopy(
          rows,
          rowOffset + storedFirstField,
          views.working,
          offset + ViewTable.FIRST_FIELD,
          types.getLoggedSchema(views.getNode(view).typeIndex()).fields().size());
    }
  }
}
