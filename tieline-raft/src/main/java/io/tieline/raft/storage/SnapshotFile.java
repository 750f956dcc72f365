package io.tieline.raft.storage;

import io.tieline.runtime.disk.FileOperations;
import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** The content of a group's snapshot file. */
record SnapshotFile(int groupId, GroupState state, Snapshot snapshot) {
  static final String NAME_PREFIX = "snapshot-";

  private static final int VERSION = 1;

  static String getName(int groupId) {
    return NAME_PREFIX + Integer.toUnsignedString(groupId);
  }

  /** Returns null if the file is missing or corrupt. */
  static @Nullable SnapshotFile decode(String name, byte @Nullable [] content) {
    WireReader input = content == null ? null : Envelope.unwrap(name, VERSION, content);
    if (input == null) {
      return null;
    }
    try {
      int groupId = input.readInt();
      GroupState state = GroupState.read(input);
      long index = input.readVarLong();
      long term = input.readVarLong();
      byte[] data = input.readRaw(input.getRemaining());
      return name.equals(getName(groupId))
          ? new SnapshotFile(groupId, state, new Snapshot(index, term, data, data.length))
          : null;
    } catch (MalformedDataException exception) {
      return null;
    }
  }

  void write(FileOperations files) {
    WireWriter prefix = state.write(new WireWriter().writeInt(groupId));
    prefix.writeVarLong(snapshot.index()).writeVarLong(snapshot.term());
    WireWriter header = Envelope.wrap(VERSION, prefix, snapshot.data(), snapshot.length());
    AtomicFile.replaceFile(
        files,
        getName(groupId),
        name -> {
          files.writeFile(name, 0, header.getArray(), 0, header.getLength());
          files.writeFile(name, header.getLength(), snapshot.data(), 0, snapshot.length());
        });
  }
}
