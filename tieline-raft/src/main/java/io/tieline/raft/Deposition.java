package io.tieline.raft;

import io.tieline.runtime.wire.WireReader;
import java.util.List;

/**
 * Keeps the invariant that no replica discards a committed command. Before a log is deleted,
 * truncated or replaced for another history, one of these methods sets it aside, unless the other
 * history is known to have all of its commands that can be committed.
 *
 * <p>A restarted replica does not know how much of its log is committed, so each test is about its
 * last command. Setting aside too much costs disk space, and repeating it does nothing.
 */
final class Deposition {
  private final RaftGroup group;
  private final GroupLog log;
  private LogPosition setAsideCommand = LogPosition.START;

  Deposition(RaftGroup group) {
    this.group = group;
    log = group.log;
  }

  /**
   * For a successor that continues a log which ended at {@code lastSharedEntry}, or {@link
   * LogPosition#START} if that is unknown.
   */
  void setAsideUnlessContinued(LogPosition lastSharedEntry, String reason) {
    LogPosition command = findLastCommand();
    if (command.index() > findSharedIndex(lastSharedEntry) && !command.equals(setAsideCommand)) {
      setAsideCommand = command;
      setAside(log.getLastIndex(), reason);
    }
  }

  /** For a committed command that {@linkplain StateMachine#discardsData discards data}. */
  void setAsideBefore(long index) {
    // An earlier process has handled the entries up to its recorded commit.
    if (log.getPosition(index).isAfter(group.committedEntryAtStart)) {
      setAside(index - 1, "a reconciliation");
    }
  }

  private void setAside(long lastIndex, String reason) {
    List<String> dataFileNames = group.applier.getStateMachine().listDataFiles();
    if (dataFileNames != null) {
      group.context.store.setAside(group.getGroupId(), lastIndex, dataFileNames, reason);
      group
          .context
          .loop
          .getLog()
          .logWarning(
              "group %d: setting the history up to index %d aside after %s; run 'tieline cluster salvage'"
                  .formatted(group.getGroupId(), lastIndex, reason));
    }
  }

  /** For a leader's or a committed log that has {@code lineage}. */
  void setAsideIfSkipped(Lineage lineage) {
    LogPosition command = findLastCommand();
    lineage
        .findFork(command, log.getConfigurationAt(command.index()).lineage())
        .ifPresent(fork ->
            setAsideUnlessContinued(
                fork,
                lineage.recoveryNumber() > log.getConfiguration().lineage().recoveryNumber()
                    ? "a forced recovery"
                    : "a restart of the group without it"));
  }

  /** For a later {@link GroupEpoch}. */
  void setAsideUnlessHandedOver() {
    long index = findLastCommand().index();
    WireReader unappliedCommand =
        index > Math.max(log.getBaseIndex(), group.applier.getAppliedIndex())
            ? log.getEntry(index).openPayload()
            : null;
    boolean isKnown = unappliedCommand != null || index <= group.applier.getAppliedIndex();
    if (!isKnown || !group.applier.getStateMachine().isHandedOver(unappliedCommand)) {
      setAsideUnlessContinued(LogPosition.START, "a takeover or move of its site");
    }
  }

  /** The base stands for the commands that are no longer in memory. */
  private LogPosition findLastCommand() {
    long index = log.getLastIndex();
    while (index > log.getBaseIndex() && log.getEntry(index).kind() != GroupLog.COMMAND) {
      index--;
    }
    return log.getPosition(index);
  }

  /** Two logs that have entries of one term are equal up to the earlier of those entries. */
  private long findSharedIndex(LogPosition otherEntry) {
    long index = Math.max(log.getBaseIndex(), log.findLastPossibleMatch(otherEntry));
    return log.findTerm(index) == otherEntry.term() ? Math.min(index, otherEntry.index()) : 0;
  }
}
