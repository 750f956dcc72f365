package io.tieline.raft;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.stream.Stream;

/**
 * The logs from which a group's latest forced recoveries started, newest first. It shows without a
 * clock whether a recovery contains another replica's entries.
 */
record RecoveryLineage(List<Ancestor> ancestors) {
  static final RecoveryLineage NONE = new RecoveryLineage(List.of());

  /** Every message carries the lineage. The entries of an older ancestor count as missing. */
  private static final int MAX_ANCESTOR_COUNT = 8;

  record Ancestor(long recoveryId, LogPosition lastEntry) {}

  RecoveryLineage withAncestor(long recoveryId, LogPosition lastEntry) {
    return new RecoveryLineage(
        Stream.concat(Stream.of(new Ancestor(recoveryId, lastEntry)), ancestors.stream())
            .limit(MAX_ANCESTOR_COUNT)
            .toList());
  }

  /**
   * Returns whether the recovered log has all entries that can be committed in a log of {@code
   * recoveryId} that ends at {@code position}. This is the comparison of an ordinary vote.
   */
  boolean includesLog(long recoveryId, LogPosition position) {
    return position.index() == 0
        || ancestors.stream()
            .anyMatch(ancestor ->
                ancestor.recoveryId() == recoveryId && !position.isAfter(ancestor.lastEntry()));
  }

  void write(WireWriter output) {
    output.writeList(
        ancestors,
        (writer, ancestor) ->
            ancestor.lastEntry().write(writer.writeVarLong(ancestor.recoveryId())));
  }

  static RecoveryLineage read(WireReader input) {
    List<Ancestor> ancestors =
        input.readList(reader -> new Ancestor(reader.readVarLong(), LogPosition.read(reader)));
    return ancestors.isEmpty() ? NONE : new RecoveryLineage(ancestors);
  }
}
