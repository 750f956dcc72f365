package io.tieline.raft.storage;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/**
 * What is stored of a group besides entries and snapshot data. Each segment and snapshot has a
 * copy, and recovery takes the one with the highest revision.
 *
 * @param generation the number of {@link LogStore#deleteLog} calls; entries and snapshots of an
 *     earlier generation are deleted
 */
record GroupState(long revision, long generation, byte[] metadata) {
  static final GroupState INITIAL = new GroupState(0, 0, new byte[0]);

  static GroupState read(WireReader input) {
    return new GroupState(input.readVarLong(), input.readVarLong(), input.readBytes());
  }

  WireWriter write(WireWriter output) {
    return output.writeVarLong(revision).writeVarLong(generation).writeBytes(metadata);
  }
}
