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
 * @param recoveryId see {@link ForcedRecovery}
 * @param lostCommits whether the node has discarded committed entries, and no leader has logged
 *     that
 * @param ledWallClockMs see {@link ActivityRecorder}
 * @param committedEntry the latest entry that was committed at that time
 */
record GroupMetadata(
    long term,
    long votedIncarnation,
    Configuration initial,
    Configuration tombstone,
    long recoveryId,
    RecoveryLineage lineage,
    boolean lostCommits,
    long ledWallClockMs,
    LogPosition committedEntry) {
  static final GroupMetadata EMPTY =
      new GroupMetadata(
          0,
          Configuration.NO_INCARNATION,
          Configuration.NONE,
          Configuration.NONE,
          0,
          RecoveryLineage.NONE,
          false,
          0,
          LogPosition.START);

  private static final int FORMAT_VERSION = 2;

  GroupMetadata withVote(long newTerm, long incarnation) {
    return new GroupMetadata(
        newTerm,
        incarnation,
        initial,
        tombstone,
        recoveryId,
        lineage,
        lostCommits,
        ledWallClockMs,
        committedEntry);
  }

  GroupMetadata withInitial(Configuration configuration) {
    return new GroupMetadata(
        term,
        votedIncarnation,
        configuration,
        tombstone,
        recoveryId,
        lineage,
        lostCommits,
        ledWallClockMs,
        committedEntry);
  }

  GroupMetadata withTombstone(Configuration configuration) {
    return new GroupMetadata(
        term,
        votedIncarnation,
        Configuration.NONE,
        configuration,
        recoveryId,
        lineage,
        false,
        ledWallClockMs,
        committedEntry);
  }

  GroupMetadata withRecoveryId(long newRecoveryId, RecoveryLineage newLineage) {
    return new GroupMetadata(
        term,
        votedIncarnation,
        initial,
        tombstone,
        newRecoveryId,
        newLineage,
        lostCommits,
        ledWallClockMs,
        LogPosition.START);
  }

  GroupMetadata withRestartedLineage() {
    return withRecoveryId(recoveryId, new RecoveryLineage(lineage.ancestors(), true))
        .withCommit(committedEntry, ledWallClockMs);
  }

  GroupMetadata withCommit(LogPosition entry, long wallClockMs) {
    return new GroupMetadata(
        term,
        votedIncarnation,
        initial,
        tombstone,
        recoveryId,
        lineage,
        lostCommits,
        wallClockMs,
        entry);
  }

  /** Returns whether the clocks say that this log went on after the sender's recovery. */
  boolean hasContinuedAfter(Message.Header header) {
    return precedesRecovery(header) && ledWallClockMs > header.recoveryId();
  }

  /** Returns whether the sender's recovery lacks a part of this log up to {@code position}. */
  boolean isOmittedFromRecovery(Message.Header header, LogPosition position) {
    return precedesRecovery(header) && !header.lineage().includesLog(recoveryId, position);
  }

  private boolean precedesRecovery(Message.Header header) {
    return GroupEpoch.getEpoch(header.term()) == GroupEpoch.getEpoch(term)
        && header.recoveryId() > recoveryId;
  }

  /** The new id follows this log's last commit even if {@code wallClockMs} is behind. */
  GroupMetadata withNextRecoveryId(long wallClockMs, RecoveryLineage newLineage) {
    long earliestMs = ledWallClockMs + ForcedRecovery.MIN_LEADERLESS_NS / 1_000_000;
    return withRecoveryId(Math.max(recoveryId + 1, Math.max(earliestMs, wallClockMs)), newLineage);
  }

  GroupMetadata withLostCommits(boolean lost) {
    return new GroupMetadata(
        term,
        votedIncarnation,
        initial,
        tombstone,
        recoveryId,
        lineage,
        lost,
        ledWallClockMs,
        committedEntry);
  }

  /** Returns the metadata of an empty replica in the sender's recovery, if that is a later one. */
  GroupMetadata followRecovery(Message.Header header) {
    long epochDifference = GroupEpoch.getEpoch(header.term()) - GroupEpoch.getEpoch(term);
    if (epochDifference == 0 && header.recoveryId() > recoveryId) {
      // The terms and tombstones of two recoveries are not comparable.
      return EMPTY
          .withVote(header.term(), Configuration.NO_INCARNATION)
          .withRecoveryId(header.recoveryId(), header.lineage())
          .withLostCommits(lostCommits);
    }
    return epochDifference > 0 ? withRecoveryId(header.recoveryId(), header.lineage()) : this;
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
    lineage.write(output.writeVarLong(recoveryId));
    committedEntry.write(output.writeBoolean(lostCommits).writeVarLong(ledWallClockMs));
    return output.toByteArray();
  }

  static GroupMetadata decode(byte[] bytes) {
    if (bytes.length == 0) {
      return EMPTY;
    }
    WireReader input = new WireReader(bytes);
    int version = input.readByte();
    if (version != 1) {
      requireVersion("group metadata", version, FORMAT_VERSION);
    }
    return new GroupMetadata(
        input.readVarLong(),
        input.readLong(),
        Configuration.read(input),
        Configuration.read(input),
        version > 1 ? input.readVarLong() : 0,
        version > 1 ? RecoveryLineage.read(input) : RecoveryLineage.NONE,
        version > 1 && input.readBoolean(),
        version > 1 ? input.readVarLong() : 0,
        version > 1 ? LogPosition.read(input) : LogPosition.START);
  }

  static void requireVersion(String format, int actual, int expected) {
    if (actual != expected) {
      throw new MalformedDataException(
          format + " has format version " + actual + "; this build reads version " + expected);
    }
  }
}
