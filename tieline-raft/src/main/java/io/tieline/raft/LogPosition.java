package io.tieline.raft;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/** The identity of a log entry. Positions are ordered by term, then by index. */
record LogPosition(long term, long index) {
  static final LogPosition START = new LogPosition(0, 0);

  boolean isAfter(LogPosition other) {
    return term != other.term ? term > other.term : index > other.index;
  }

  void write(WireWriter output) {
    output.writeVarLong(term).writeVarLong(index);
  }

  static LogPosition read(WireReader input) {
    return new LogPosition(input.readVarLong(), input.readVarLong());
  }
}
