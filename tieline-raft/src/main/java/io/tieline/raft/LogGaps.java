package io.tieline.raft;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The positions that a log skipped at its group's latest restarts, newest first. An entry that was
 * committed at such a position belongs to another history, from which a rollback separates this
 * one. Configurations carry the gaps, so they outlast the compaction of the log.
 */
record LogGaps(List<Gap> gaps) {
  static final LogGaps NONE = new LogGaps(List.of());

  private static final int MAX_GAP_COUNT = 16;

  record Gap(LogPosition lastEntry, long nextTerm) {}

  LogGaps withGap(LogPosition lastEntry, long nextTerm) {
    return new LogGaps(
        Stream.concat(Stream.of(new Gap(lastEntry, nextTerm)), gaps.stream())
            .limit(MAX_GAP_COUNT)
            .toList());
  }

  boolean containsPosition(LogPosition position) {
    return findGap(position).isPresent();
  }

  private Optional<Gap> findGap(LogPosition position) {
    return gaps.stream()
        .filter(gap -> position.isAfter(gap.lastEntry()) && position.term() < gap.nextTerm())
        .findFirst();
  }

  /**
   * Compares this log with one that has {@code otherGaps} before {@code position}. Returns nothing
   * if only elections separate them, which keep every committed entry. Otherwise returns the entry
   * after which this log restarted, or {@link LogPosition#START} if that is unknown.
   */
  Optional<LogPosition> findFork(LogPosition position, LogGaps otherGaps) {
    boolean isComparable =
        otherGaps.gaps.isEmpty()
            ? gaps.size() < MAX_GAP_COUNT
            : gaps.contains(otherGaps.gaps.getFirst());
    return findGap(position)
        .map(Gap::lastEntry)
        .or(() -> isComparable ? Optional.empty() : Optional.of(LogPosition.START));
  }

  void write(WireWriter output) {
    output.writeList(
        gaps,
        (writer, gap) -> {
          gap.lastEntry().write(writer);
          writer.writeVarLong(gap.nextTerm());
        });
  }

  static LogGaps read(WireReader input) {
    return new LogGaps(
        input.readList(reader -> new Gap(LogPosition.read(reader), reader.readVarLong())));
  }
}
