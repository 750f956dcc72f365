package io.tieline.engine.rule.book;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.protocol.link.HeldVersion;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What a {@link RuleBook} may lack because committed entries may have been lost. Each such loss
 * starts a lineage of version histories, so a confirmation holds for the lineage that it is in.
 */
public final class PossibleLosses {
  private final RuleBook book;

  /** The version history in which the inhibits were last known to be complete. */
  private long confirmedHistoryId;

  /** That in which the states were. */
  private long attestedHistoryId;

  /** Whether {@link #mayLackInhibits} was true for a partition of {@link RuleBook#arrivals}. */
  boolean arrivalsMayLackInhibits;

  PossibleLosses(RuleBook book) {
    this.book = book;
  }

  public boolean mayLackInhibits(ActorGraph graph) {
    return !HeldVersion.sharesLineage(confirmedHistoryId, graph.getHistory().getId());
  }

  /**
   * Returns whether a lost history can have had commands of a state that the book lacks. Only an
   * operator can exclude that.
   */
  boolean mayLackStates(ActorGraph graph) {
    return book.format5
        && !HeldVersion.sharesLineage(attestedHistoryId, graph.getHistory().getId());
  }

  /** The state may have come from another partition, and a new rule can take its view. */
  void onUnknownStateDeleted(ActorGraph graph) {
    attestedHistoryId = ~graph.getHistory().getId();
  }

  /** Restarts before the first rule of this format count only with evidence of a loss. */
  void startFormat5(ActorGraph graph, boolean revealsLoss) {
    if (!book.format5 && !revealsLoss && !graph.getHistory().hasLostEntries()) {
      attestedHistoryId = graph.getHistory().getId();
    }
    book.format5 = true;
  }

  /**
   * Call this when a majority of the voters has restarted. Their disks may be old copies, which
   * lack the last commands, and nothing shows whether they are.
   */
  public void applyRestart(long index, ActorGraph graph) {
    book.markAllChanged();
    for (RuleState state : book.format5 ? book.getRules() : List.<RuleState>of()) {
      if (state.getCommandRule().armed()) {
        state.mayLackCommands = true;
        cancelRequest(index, state, graph, "a restart");
      }
    }
  }

  /**
   * Lets either action follow after committed entries were lost, since they may have had commands.
   * A rule that has decided in the current history keeps its state.
   */
  public void forgetActions(long index, ActorGraph graph, long wallClockMs) {
    forgetActions(index, graph, wallClockMs, Set.of());
  }

  /** The states of {@code keptViews} are known to be current. */
  public void forgetActions(
      long index, ActorGraph graph, long wallClockMs, Set<ActorAddress> keptViews) {
    book.markAllChanged();
    for (RuleState state : book.getRules()) {
      if (state.historyId != graph.getHistory().getId() && !keptViews.contains(state.rule.view())) {
        cancelRequest(index, state, graph, "a loss of history");
        state.forgetHistory(index, wallClockMs, book.format5);
      }
    }
  }

  /**
   * Cancels a requested restore, because lost entries may have had an inhibit, or that restore and
   * a later shed. Its operator was told that it would be sent, so the event log gets {@code cause}.
   */
  void cancelRequest(long index, RuleState state, ActorGraph graph, String cause) {
    RestoreRequest request = state.requestedRestore;
    if (book.format5 && request != null) {
      state.cancelRequest(index);
      RuleEvents.logAction(
          graph,
          "cancel_restore",
          state.rule.name(),
          state.rule.view(),
          request.justification().operator(),
          cause + " has cancelled the restore of all views; check the view and repeat the request");
    }
  }

  /**
   * A backup may have rules that were since removed or changed. Wildcard rules need no suspension:
   * they wait for the policies of the other partitions, which have any later change. A disarmed
   * rule sends only what an operator requests.
   */
  void suspendRules(long runningClusterId) {
    book.markAllChanged();
    Stream.concat(
            book.getRules().stream(),
            book.arrivals.values().stream().map(arrival -> arrival.state()))
        .filter(
            state -> !state.wildcard && !state.isDisarmed() && !state.isSuspended(runningClusterId))
        .forEach(state -> state.clusterId = ~runningClusterId);
  }

  /** A moving state has been exported, and stays unknown in its new partition. */
  void applyConfirmation(long index, boolean byOperator, ActorGraph graph) {
    book.markAllChanged();
    confirmedHistoryId = graph.getHistory().getId();
    if (!byOperator) {
      return;
    }
    attestedHistoryId = confirmedHistoryId;
    for (RuleState state : List.copyOf(book.getRules())) {
      if (state.shedUnknown && !state.moving) {
        state.shedUnknown = false;
        state.lastAction = Action.RESTORE;
        state.cancelRequest(index);
        book.completeRestore(state);
      }
      if (state.mayLackCommands && !state.moving) {
        state.mayLackCommands = false;
        state.startRevision(index);
      }
    }
  }

  /** A new partition has lost nothing itself, so arriving rules bring their wait along. */
  void completeMoves(ActorGraph graph) {
    confirmedHistoryId = arrivalsMayLackInhibits ? ~graph.getHistory().getId() : confirmedHistoryId;
    arrivalsMayLackInhibits = false;
  }

  void writeSnapshot(WireWriter output) {
    output
        .writeLong(confirmedHistoryId)
        .writeBoolean(arrivalsMayLackInhibits)
        .writeLong(attestedHistoryId);
  }

  void restoreSnapshot(WireReader input, int formatVersion) {
    confirmedHistoryId = formatVersion >= 5 ? input.readLong() : 0;
    arrivalsMayLackInhibits = formatVersion >= 5 && input.readBoolean();
    attestedHistoryId = formatVersion >= 5 ? input.readLong() : 0;
  }
}
