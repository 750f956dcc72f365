package io.tieline.raft;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.Set;

/**
 * A group's entry in a {@link HistoryRegister}, or a leader's claim to that entry.
 *
 * @param number orders the group's entries. A claim has the highest number that its leader knows
 * @param configuration a committed one, which identifies the history and its voters
 */
public record RegisteredHistory(int groupId, long number, Configuration configuration) {
  /**
   * Returns whether a log includes this entry, or has replaced it in an election, a forced recovery
   * or a later epoch. The log has {@code lineage} at {@code position}.
   */
  boolean isContinuedBy(Lineage lineage, LogPosition position) {
    long epochDifference =
        GroupEpoch.getEpoch(position.term()) - GroupEpoch.getEpoch(configuration.position().term());
    return epochDifference > 0
        || (epochDifference == 0
            && (lineage.registerNumber() >= number || isIncludedIn(lineage, position)));
  }

  boolean isContinuedBy(Configuration other) {
    return isContinuedBy(other.lineage(), other.position());
  }

  private boolean isIncludedIn(Lineage lineage, LogPosition position) {
    return !configuration.position().isAfter(position)
        && !lineage.skipsPosition(configuration.position());
  }

  /** Returns whether {@code other} has the same history and the same voters. */
  boolean isEquivalentTo(Configuration other) {
    return configuration.lineage().equals(other.lineage())
        && GroupEpoch.getEpoch(configuration.position().term())
            == GroupEpoch.getEpoch(other.position().term())
        && Set.copyOf(configuration.getVoters()).equals(Set.copyOf(other.getVoters()));
  }

  public static WireWriter writeList(WireWriter output, List<RegisteredHistory> entries) {
    return output.writeList(
        entries,
        (writer, entry) ->
            entry.configuration.write(
                writer.writeVarLong(entry.groupId).writeVarLong(entry.number)));
  }

  public static List<RegisteredHistory> readList(WireReader input) {
    return input.readList(reader ->
        new RegisteredHistory(
            reader.readVarInt(), reader.readVarLong(), Configuration.read(reader)));
  }
}
