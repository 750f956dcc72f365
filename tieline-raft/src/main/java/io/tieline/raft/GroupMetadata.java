package io.tieline.raft;

import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/**
 * What a replica keeps on disk besides its log.
 *
 * @param votedIncarnation the candidate that got the vote of {@code term}. A name would not do: a
 *     candidate that lost its disk could win the same term twice
 * @param initial the voters that {@link ReplicationHost#createGroup} gave, or none
 * @param tombstone the committed configuration that last removed this node, or none
 */
record GroupMetadata(
    long term, long votedIncarnation, Configuration initial, Configuration tombstone) {
  static final GroupMetadata EMPTY =
      new GroupMetadata(0, Configuration.NO_INCARNATION, Configuration.NONE, Configuration.NONE);

  private static final int FORMAT_VERSION = 1;

  GroupMetadata withVote(long newTerm, long incarnation) {
    return new GroupMetadata(newTerm, incarnation, initial, tombstone);
  }

  GroupMetadata withInitial(Configuration configuration) {
    return new GroupMetadata(term, votedIncarnation, configuration, tombstone);
  }

  GroupMetadata withTombstone(Configuration configuration) {
    return new GroupMetadata(term, votedIncarnation, Configuration.NONE, configuration);
  }

  /** Returns whether this node was removed by the configuration at {@code position} or later. */
  boolean isRemovedSince(LogPosition position) {
    return !tombstone.isEmpty() && !position.isAfter(tombstone.position());
  }

  byte[] encode() {
    WireWriter output =
        new WireWriter().writeByte(FORMAT_VERSION).writeVarLong(term).writeLong(votedIncarnation);
    initial.write(output);
    tombstone.write(output);
    return output.toByteArray();
  }

  static GroupMetadata decode(byte[] bytes) {
    if (bytes.length == 0) {
      return EMPTY;
    }
    WireReader input = new WireReader(bytes);
    requireVersion("group metadata", input.readByte(), FORMAT_VERSION);
    return new GroupMetadata(
        input.readVarLong(),
        input.readLong(),
        Configuration.read(input),
        Configuration.read(input));
  }

  static void requireVersion(String format, int actual, int expected) {
    if (actual != expected) {
      throw new MalformedDataException(
          format + " has format version " + actual + "; this build reads version " + expected);
    }
  }
}
