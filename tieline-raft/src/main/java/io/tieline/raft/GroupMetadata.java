package io.tieline.raft;

import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Map;

/**
 * What a replica keeps on disk besides its log.
 *
 * @param votedIncarnation the candidate that got the vote of {@code term}. A name would not do: a
 *     candidate that lost its disk could win the same term twice
 * @param initial the voters that {@link ReplicationHost#createGroup} gave, or none
 * @param tombstone the committed configuration that last removed this node, or none
 * @param lostCommits whether the node has discarded committed entries, and no leader has logged
 *     that
 * @param committedEntry see {@link ActivityRecorder}
 */
record GroupMetadata(
    long term,
    long votedIncarnation,
    Configuration initial,
    Configuration tombstone,
    boolean lostCommits,
    LogPosition committedEntry) {
  static final GroupMetadata EMPTY =
      new GroupMetadata(
          0,
          Configuration.NO_INCARNATION,
          Configuration.NONE,
          Configuration.NONE,
          false,
          LogPosition.START);

  private static final int FORMAT_VERSION = 3;

  GroupMetadata withVote(long newTerm, long incarnation) {
    return new GroupMetadata(newTerm, incarnation, initial, tombstone, lostCommits, committedEntry);
  }

  GroupMetadata withInitial(Configuration configuration) {
    return new GroupMetadata(
        term, votedIncarnation, configuration, tombstone, lostCommits, committedEntry);
  }

  GroupMetadata withTombstone(Configuration configuration) {
    return new GroupMetadata(
        term, votedIncarnation, Configuration.NONE, configuration, false, committedEntry);
  }

  GroupMetadata withLostCommits(boolean lost) {
    return new GroupMetadata(term, votedIncarnation, initial, tombstone, lost, committedEntry);
  }

  GroupMetadata withCommit(LogPosition entry) {
    return new GroupMetadata(term, votedIncarnation, initial, tombstone, lostCommits, entry);
  }

  /** Returns the metadata of an empty replica in another history, which is in {@code newTerm}. */
  GroupMetadata resetForHistory(long newTerm, boolean losesCommits) {
    return new GroupMetadata(
        newTerm,
        Configuration.NO_INCARNATION,
        Configuration.NONE,
        Configuration.NONE,
        lostCommits || losesCommits,
        LogPosition.START);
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
    committedEntry.write(output.writeBoolean(lostCommits));
    return output.toByteArray();
  }

  static GroupMetadata decode(byte[] bytes) {
    if (bytes.length == 0) {
      return EMPTY;
    }
    WireReader input = new WireReader(bytes);
    int version = input.readByte();
    if (version != 1 && version != 2) {
      requireVersion("group metadata", version, FORMAT_VERSION);
    }
    long term = input.readVarLong();
    long votedIncarnation = input.readLong();
    Configuration initial = Configuration.read(input);
    Configuration tombstone = Configuration.read(input);
    if (version == 2) {
      skipVersion2Recoveries(input);
    }
    boolean lostCommits = version > 1 && input.readBoolean();
    if (version == 2) {
      // The Unix time of the commit.
      input.readVarLong();
    }
    return new GroupMetadata(
        term,
        votedIncarnation,
        initial,
        tombstone,
        lostCommits,
        version > 1 ? LogPosition.read(input) : LogPosition.START);
  }

  private static void skipVersion2Recoveries(WireReader input) {
    input.readVarLong();
    if (!input
        .readList(reader -> Map.entry(reader.readVarLong(), LogPosition.read(reader)))
        .isEmpty()) {
      input.readBoolean();
    }
  }

  static void requireVersion(String format, int actual, int expected) {
    if (actual != expected) {
      throw new MalformedDataException(
          format + " has format version " + actual + "; this build reads version " + expected);
    }
  }
}
