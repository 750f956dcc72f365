package io.tieline.raft;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The logs from which a group's latest forced recoveries started, newest first. It shows without a
 * clock whether a recovery contains another replica's entries.
 *
 * @param restarted whether the group has elected a leader without a joined majority since the
 *     latest recovery. It may have been stopped before that, and recovered on another node
 */
record RecoveryLineage(List<Ancestor> ancestors, boolean restarted) {
  static final RecoveryLineage NONE = new RecoveryLineage(List.of(), false);

  /** Every message carries the lineage. The entries of an older ancestor count as missing. */
  private static final int MAX_ANCESTOR_COUNT = 8;

  record Ancestor(long recoveryId, LogPosition lastEntry) {}

  RecoveryLineage withAncestor(long recoveryId, LogPosition lastEntry) {
    return new RecoveryLineage(
        Stream.concat(Stream.of(new Ancestor(recoveryId, lastEntry)), ancestors.stream())
            .limit(MAX_ANCESTOR_COUNT)
            .toList(),
        false);
  }

  boolean hasRecovery() {
    return !ancestors.isEmpty();
  }

  /** Returns the last entry of the log of {@code recoveryId} that this lineage continues. */
  Optional<LogPosition> findLastEntry(long recoveryId) {
    return ancestors.stream()
        .filter(ancestor -> ancestor.recoveryId() == recoveryId)
        .map(Ancestor::lastEntry)
        .findFirst();
  }

  /**
   * Returns whether the recovered log has all entries that can be committed in a log of {@code
   * recoveryId} that ends at {@code position}. This is the comparison of an ordinary vote.
   */
  boolean includesLog(long recoveryId, LogPosition position) {
    return position.index() == 0
        || findLastEntry(recoveryId).filter(entry -> !position.isAfter(entry)).isPresent();
  }

  void write(WireWriter output) {
    output.writeList(
        ancestors,
        (writer, ancestor) ->
            ancestor.lastEntry().write(writer.writeVarLong(ancestor.recoveryId())));
    if (hasRecovery()) {
      output.writeBoolean(restarted);
    }
  }

  static RecoveryLineage read(WireReader input) {
    List<Ancestor> ancestors =
        input.readList(reader -> new Ancestor(reader.readVarLong(), LogPosition.read(reader)));
    return ancestors.isEmpty() ? NONE : new RecoveryLineage(ancestors, input.readBoolean());
  }
}
