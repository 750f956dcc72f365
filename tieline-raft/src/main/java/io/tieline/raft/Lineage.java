package io.tieline.raft;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The histories that a log consists of. A history starts wherever committed entries may have been
 * left behind: at the group's creation, at an election without a joined majority, and at a forced
 * recovery. Its first term is random, so a position belongs to one history. Configurations carry
 * the lineage, which therefore outlasts the compaction of the log.
 *
 * @param registerNumber the log includes or replaces each {@link RegisteredHistory} up to this
 *     number
 * @param recoveryNumber exceeds that of every log to which an operator has preferred this one
 * @param recoveryTerm the first term of the latest forced recovery, which identifies it; or 0
 * @param forks the starts of the latest histories, newest first
 */
record Lineage(long registerNumber, long recoveryNumber, long recoveryTerm, List<Fork> forks) {
  static final Lineage NONE = new Lineage(0, 0, 0, List.of());

  private static final int MAX_FORK_COUNT = 16;

  /** The log has no position between {@code lastEntry} and {@code firstTerm}. */
  record Fork(LogPosition lastEntry, long firstTerm) {}

  Lineage withFork(LogPosition lastEntry, long firstTerm, long knownRegisterNumber) {
    return new Lineage(
        Math.max(registerNumber, knownRegisterNumber),
        recoveryNumber,
        recoveryTerm,
        Stream.concat(Stream.of(new Fork(lastEntry, firstTerm)), forks.stream())
            .limit(MAX_FORK_COUNT)
            .toList());
  }

  /** Marks the newest history as a forced recovery. */
  Lineage withRecoveryNumber(long number) {
    return new Lineage(registerNumber, number, forks.getFirst().firstTerm(), forks);
  }

  /** Returns this lineage without the histories that start after {@code position}. */
  Lineage truncateAfter(LogPosition position) {
    return new Lineage(
        registerNumber,
        recoveryNumber,
        recoveryTerm,
        forks.stream().filter(fork -> fork.firstTerm() <= position.term()).toList());
  }

  List<Long> listFirstTerms() {
    return forks.stream().map(Fork::firstTerm).toList();
  }

  boolean skipsPosition(LogPosition position) {
    return findSkippingFork(position).isPresent();
  }

  private Optional<Fork> findSkippingFork(LogPosition position) {
    for (Fork fork : forks) {
      if (position.isAfter(fork.lastEntry()) && position.term() < fork.firstTerm()) {
        return Optional.of(fork);
      }
    }
    return Optional.empty();
  }

  /**
   * Returns whether a forced recovery separates two logs, or each has committed entries that the
   * other lacks. The result is the same in both directions.
   */
  boolean conflictsWith(
      LogPosition committedEntry, Lineage other, LogPosition otherCommittedEntry) {
    return !equals(other)
        && (recoveryTerm != other.recoveryTerm
            || truncateAfter(committedEntry).skipsPosition(otherCommittedEntry)
            || other.truncateAfter(otherCommittedEntry).skipsPosition(committedEntry));
  }

  /**
   * Compares this log with one that has the lineage {@code other} and contains {@code position}.
   * Returns nothing if only elections separate them, which keep every committed entry. Otherwise
   * returns the entry after which this log restarted, or {@link LogPosition#START} if that is
   * unknown.
   */
  Optional<LogPosition> findFork(LogPosition position, Lineage other) {
    List<Fork> otherForks = other.truncateAfter(position).forks;
    boolean isComparable =
        otherForks.isEmpty()
            ? forks.size() < MAX_FORK_COUNT
            : forks.contains(otherForks.getFirst());
    return findSkippingFork(position)
        .map(Fork::lastEntry)
        .or(() -> isComparable ? Optional.empty() : Optional.of(LogPosition.START));
  }

  void write(WireWriter output) {
    output
        .writeVarLong(registerNumber)
        .writeVarLong(recoveryNumber)
        .writeVarLong(recoveryTerm)
        .writeList(
            forks,
            (writer, fork) -> {
              fork.lastEntry().write(writer);
              writer.writeVarLong(fork.firstTerm());
            });
  }

  static Lineage read(WireReader input) {
    return new Lineage(
        input.readVarLong(), input.readVarLong(), input.readVarLong(), readForks(input));
  }

  static List<Fork> readForks(WireReader input) {
    return input.readList(reader -> new Fork(LogPosition.read(reader), reader.readVarLong()));
  }
}
