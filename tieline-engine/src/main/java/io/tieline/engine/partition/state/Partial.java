package io.tieline.engine.partition.state;

import io.tieline.api.ActorAddress;
import io.tieline.protocol.link.PartialLayout;
import io.tieline.protocol.link.Retention;
import io.tieline.protocol.link.RowLayout;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;

/**
 * The logged copy of a partial aggregate: what a view's remote inputs of one type and partition
 * contribute to it. The view accumulates this row, and never the rows of those inputs.
 */
public final class Partial {
  /** Ordinals are stored. */
  public enum Status {
    FRESH,
    /** Some members are cut off from their own inputs, which the row accounts for. */
    INPUT_CUT,
    /** All members are stale. */
    LINK_CUT;

    static final Status[] VALUES = values();
  }

  /** The index in {@link PartialTable}, which an edit can change. */
  int index;

  final int parent;
  final int[] members;

  /** In {@link PartialLayout}. Another version of the application can have other lengths. */
  long[] row = new long[RowLayout.FIRST_FIELD];

  /** The version at the members' owner; 0 until a row has arrived. */
  long version;

  /** Whether {@link #row} is computed from the members' rows in the {@link ViewTable}. */
  boolean computedLocally = true;

  Status status = Status.LINK_CUT;
  long proofWallClockMs;
  long historyId;
  Retention retention = Retention.BOTH_TIMES;
  private final int partitionId;
  private final ActorAddress address;

  Partial(int index, int parent, int[] members, int partitionId, ActorAddress address) {
    this.index = index;
    this.parent = parent;
    this.members = members;
    this.partitionId = partitionId;
    this.address = address;
  }

  public int getIndex() {
    return index;
  }

  public int getParent() {
    return parent;
  }

  public int getPartitionId() {
    return partitionId;
  }

  /** Returns the encoded {@code PartialAddress}. */
  public ActorAddress getAddress() {
    return address;
  }

  public int getMemberCount() {
    return members.length;
  }

  public int getFirstMember() {
    return members[0];
  }

  public long getVersion() {
    return version;
  }

  public Status getStatus() {
    return status;
  }

  /** Returns the wall-clock time of the last proof unless the status is fresh; 0 if unknown. */
  public long getProofWallClockMs() {
    return proofWallClockMs;
  }

  /** Returns a history of the row's lineage. */
  public long getHistoryId() {
    return historyId;
  }

  public Retention getRetention() {
    return retention;
  }

  /** Returns the value at {@code rowIndex} in {@link PartialLayout}; 0 beyond the row. */
  public long getRowValue(int rowIndex) {
    return rowIndex < row.length ? row[rowIndex] : 0;
  }

  public boolean hasRow(long[] otherRow, int length) {
    return Arrays.equals(row, 0, row.length, otherRow, 0, length);
  }

  /** Returns a bit for each field of the parent that the row has. */
  long getFieldMask() {
    return (1L << ((row.length - RowLayout.FIRST_FIELD) / 2)) - 1;
  }

  long getContribution(int field) {
    int rowIndex = PartialLayout.getFieldIndex(field);
    return row[rowIndex] + (status == Status.LINK_CUT ? row[rowIndex + 1] : 0);
  }

  /** Returns an independent copy, for the state that proposed records will produce. */
  public Partial createCopy() {
    Partial copy = new Partial(index, parent, members, partitionId, address);
    copy.copyState(this);
    return copy;
  }

  void copyState(Partial other) {
    WireWriter state = new WireWriter();
    other.writeState(state);
    readState(new WireReader(state.toByteArray()));
  }

  void writeState(WireWriter output) {
    output.writeVarLong(version).writeBoolean(computedLocally).writeByte(status.ordinal());
    output.writeVarLong(proofWallClockMs).writeLong(historyId).writeByte(retention.ordinal());
    output.writeVarLong(row.length);
    for (long value : row) {
      output.writeSignedVarLong(value);
    }
  }

  void readState(WireReader input) {
    version = input.readVarLong();
    computedLocally = input.readBoolean();
    status = input.readEnum(Status.VALUES);
    proofWallClockMs = input.readVarLong();
    historyId = input.readLong();
    retention = Retention.fromOrdinal(input.readByte());
    row = new long[input.readIndex(PartialLayout.MAX_LENGTH + 1)];
    Arrays.setAll(row, rowIndex -> input.readSignedVarLong());
  }
}
