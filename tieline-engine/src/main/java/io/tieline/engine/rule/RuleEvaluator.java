package io.tieline.engine.rule;

import io.tieline.api.ActorSchema;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.rule.RuleStatus.Phase;
import io.tieline.engine.rule.RuleStatus.Reason;
import io.tieline.protocol.link.RowTable;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a partition's rules for one owner, and logs their holds so that the next owner can
 * resume them.
 */
public final class RuleEvaluator implements RowTable.Listener {
  private static final long CHECK_PERIOD_NS = 100_000_000;

  /** A change of owner adds up to this much to a hold's pause. */
  private static final long HOLD_LOG_PERIOD_NS = 200_000_000;

  private final RuleContext context;
  private final EventLoop loop;
  private final RuleBook book;
  private final CommandDispatcher dispatcher;
  private final Timer timer;
  private Map<String, RuleWatch> watches = new LinkedHashMap<>();
  private long nextHoldLogNs = Long.MIN_VALUE;

  /** {@code predecessor} is the evaluator that this leader closed for a topology edit, or null. */
  public RuleEvaluator(RuleContext context, RuleBook book, @Nullable RuleEvaluator predecessor) {
    this.context = context;
    this.book = book;
    loop = context.loop();
    dispatcher =
        new CommandDispatcher(context, book, predecessor == null ? null : predecessor.dispatcher);
    timer = loop.createTimer(this::evaluateRules);
    context.owner().getTable().addListener(this);
    for (RuleState state : book.getRules()) {
      String name = state.rule.name();
      watches.put(
          name,
          new RuleWatch(
              context, state, predecessor == null ? null : predecessor.watches.get(name)));
    }
    onRulesChanged();
  }

  /** Call this after an entry changed a rule or a command in the {@link RuleBook}. */
  public void onRulesChanged() {
    Map<String, RuleWatch> unused = watches;
    watches = new LinkedHashMap<>();
    for (RuleState state : book.getRules()) {
      RuleWatch watch = unused.get(state.rule.name());
      if (watch != null && watch.revision == state.revision) {
        unused.remove(state.rule.name());
      } else {
        watch = new RuleWatch(context, state, null);
      }
      watches.put(state.rule.name(), watch);
    }
    unused.values().forEach(RuleWatch::close);
    dispatcher.requestDispatch();
    timer.scheduleBy(loop.getNowNs());
  }

  /** Call this after each other entry: a single version that leaves the threshold ends a hold. */
  public void onEntryApplied() {
    boolean published = false;
    for (RuleWatch watch : watches.values()) {
      if (watch.getHold() != null) {
        if (!published) {
          ActorGraph graph = context.owner().getGraph();
          if (!graph.runGuarded(graph::publishViews)) {
            return;
          }
          published = true;
        }
        watch.observeRow();
        if (watch.getResumableHold() == null && watch.state.hold != null) {
          // The next owner must not resume the logged hold.
          nextHoldLogNs = Long.MIN_VALUE;
        }
      }
    }
  }

  @Override
  public void onSlotChanged(int slot) {}

  @Override
  public void onUpdate() {
    if (!watches.isEmpty()) {
      timer.scheduleBy(loop.getNowNs());
    }
  }

  public void close() {
    timer.cancel();
    dispatcher.close();
    watches.values().forEach(RuleWatch::close);
    context.owner().getTable().removeListener(this);
  }

  /** Returns when the newest undelivered command in the audit log expired; 0 if there is none. */
  public long getLastExpiryUnixMs() {
    return book.getLastExpiryUnixMs();
  }

  /** Returns the number of armed rules that were not applied since a restore from a backup. */
  public long countSuspendedRules() {
    return book.getRules().stream()
        .filter(state -> state.isSuspended(context.getClusterId()))
        .count();
  }

  /** Writes {@link #listStatuses}. */
  public WireWriter writeStatuses(WireWriter output) {
    return output.writeList(listStatuses(), (writer, status) -> status.write(writer));
  }

  /** Returns the status of each rule, including the arriving ones. */
  public List<RuleStatus> listStatuses() {
    List<RuleStatus> statuses = new ArrayList<>();
    Map<String, Action> undelivered = book.listUndeliveredActions();
    watches.forEach((name, watch) ->
        statuses.add(watch.getStatus(undelivered.getOrDefault(name, Action.NONE))));
    for (RuleState state : book.listArrivingRules()) {
      statuses.add(
          new RuleStatus(
              state.rule.withoutWebhook(),
              state.lastAction,
              state.lastActionUnixMs,
              Phase.BLOCKED,
              Reason.VIEW_MOVING,
              context.replica().getMedianWallClockMs(),
              0,
              ActorSchema.NULL,
              0,
              0,
              Action.NONE));
    }
    return statuses;
  }

  private void evaluateRules() {
    if (!watches.isEmpty()) {
      watches.values().forEach(RuleWatch::evaluateRule);
      if (loop.getNowNs() >= nextHoldLogNs) {
        proposeHolds();
      }
      timer.scheduleBy((loop.getNowNs() / CHECK_PERIOD_NS + 1) * CHECK_PERIOD_NS);
    }
  }

  private void proposeHolds() {
    nextHoldLogNs = loop.getNowNs() + HOLD_LOG_PERIOD_NS;
    Map<RuleState, Hold> holds = new LinkedHashMap<>();
    boolean hasLoggedHold = false;
    for (RuleWatch watch : watches.values()) {
      hasLoggedHold |= watch.state.hold != null;
      Hold hold = watch.getResumableHold();
      if (hold != null) {
        holds.put(watch.state, hold);
      }
    }
    if (hasLoggedHold || !holds.isEmpty()) {
      context.replica().propose(RuleEntries.encodeHolds(holds, context.owner().getTimeMs()));
    }
  }
}
