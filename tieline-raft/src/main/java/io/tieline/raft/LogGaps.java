package io.tieline.raft;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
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
    return gaps.stream()
        .anyMatch(gap -> position.isAfter(gap.lastEntry()) && position.term() < gap.nextTerm());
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
