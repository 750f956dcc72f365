package io.tieline.engine.partition.state;

import io.tieline.protocol.link.PartialLayout;
import io.tieline.protocol.link.Retention;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;

/**
 * The records of an {@code EntryType.INPUTS} entry. A row is coded as differences from the previous
 * one. The owner therefore passes a {@linkplain Partial#createCopy copy} of the partial, which each
 * record changes as it is written.
 */
public final class InputCodec {
  private static final int KIND_ROW = 0;
  private static final int KIND_STATUS = 1;
  private static final int KIND_RETENTION = 2;
  private static final int KIND_PROVEN = 3;
  private static final int KIND_BITS = 2;

  private InputCodec() {}

  public static void writeRow(
      WireWriter output, Partial partial, long version, long[] row, int length) {
    writeKey(output, partial.index, KIND_ROW)
        .writeSignedVarLong(version - partial.version)
        .writeByte(length);
    for (int index = 0; index < length; index++) {
      if (row[index] != partial.getRowValue(index)) {
        output.writeByte(index).writeSignedVarLong(row[index] - partial.getRowValue(index));
      }
    }
    output.writeByte(length);
    partial.version = version;
    partial.row = length == partial.row.length ? partial.row : new long[length];
    System.arraycopy(row, 0, partial.row, 0, length);
  }

  /** {@code proofWallClockMs} is the wall-clock time of the last proof; 0 if unknown or fresh. */
  public static void writeStatus(
      WireWriter output, Partial partial, Partial.Status status, long proofWallClockMs) {
    writeKey(output, partial.index, KIND_STATUS)
        .writeByte(status.ordinal())
        .writeVarLong(proofWallClockMs);
    partial.status = status;
    partial.proofWallClockMs = proofWallClockMs;
  }

  /** Records what the readers of the parent may retain, for an owner that has no link yet. */
  public static void writeRetention(
      WireWriter output, Partial partial, long historyId, Retention retention) {
    writeKey(output, partial.index, KIND_RETENTION)
        .writeLong(historyId)
        .writeByte(retention.ordinal());
    partial.historyId = historyId;
    partial.retention = retention;
  }

  /** Records that an owned view has a proof that covers its new inputs. */
  public static void writeProven(WireWriter output, int view) {
    writeKey(output, view, KIND_PROVEN);
  }

  private static WireWriter writeKey(WireWriter output, int index, int kind) {
    return output.writeVarLong((long) index << KIND_BITS | kind);
  }

  /** Applies every record that remains in {@code input}. */
  static void applyRecords(ActorGraph graph, WireReader input, long version) {
    boolean topologyChanged = false;
    while (input.hasRemaining()) {
      int key = input.readVarInt();
      int kind = key & ((1 << KIND_BITS) - 1);
      if (kind == KIND_PROVEN) {
        graph.getViews().markProven(key >>> KIND_BITS);
        topologyChanged = true;
        continue;
      }
      Partial partial = graph.getPartials().listPartials().get(key >>> KIND_BITS);
      if (kind == KIND_RETENTION) {
        partial.historyId = input.readLong();
        partial.retention = Retention.fromOrdinal(input.readByte());
        continue;
      }
      long digest = partial.row[PartialLayout.TOPOLOGY_DIGEST];
      graph.evaluator.addPartial(ViewAccumulator.RETRACT, partial, version);
      if (kind == KIND_ROW) {
        readRow(input, partial, graph.getViews());
      } else {
        partial.status = input.readEnum(Partial.Status.VALUES);
        partial.proofWallClockMs = input.readVarLong();
      }
      graph.evaluator.addPartial(ViewAccumulator.ADD, partial, version);
      topologyChanged |= digest != partial.row[PartialLayout.TOPOLOGY_DIGEST];
    }
    if (topologyChanged) {
      TopologyAgreement.updateViews(graph, version);
    }
  }

  private static void readRow(WireReader input, Partial partial, ViewTable views) {
    if (partial.version == 0) {
      partial.computedLocally = false;
      Arrays.stream(partial.members).forEach(views::clearRemoteRow);
    }
    partial.version += input.readSignedVarLong();
    int length = input.readByte();
    if (length != partial.row.length) {
      partial.row = Arrays.copyOf(partial.row, length);
    }
    for (int index = input.readByte(); index < length; index = input.readByte()) {
      partial.row[index] += input.readSignedVarLong();
    }
  }
}
