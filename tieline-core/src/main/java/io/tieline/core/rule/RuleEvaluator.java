package io.tieline.core.rule;

import io.tieline.api.ActorSchema;
import io.tieline.core.partition.state.ActorGraph;
import io.tieline.core.replication.Replica;
import io.tieline.core.rule.Decision.Evidence;
import io.tieline.core.rule.RuleBook.RuleState;
import io.tieline.protocol.link.ClockDrift;
import io.tieline.protocol.link.Proof;
import io.tieline.protocol.link.RowLayout;
import io.tieline.protocol.link.RowTable;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.protocol.runtime.EventLoop;
import io.tieline.protocol.runtime.Timer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Evaluates a partition's rules for one term of ownership. Hold timers are not replicated: a new
 * owner starts them again.
 *
 * <p>A hold ends when the view's proof, not the clock, has passed its end. A view that is cut off
 * in the last second of a hold is still fresh at the end, but has not shown that the value held.
 */
public final class RuleEvaluator implements RowTable.Listener {
  private static final long NS_PER_MS = 1_000_000;
  private static final long CHECK_PERIOD_NS = 100 * NS_PER_MS;

  /** Bounds the audit records of a view whose status flaps. */
  private static final long MIN_BLOCKED_INTERVAL_NS = 5_000 * NS_PER_MS;

  private final EventLoop loop;
  private final Replica replica;
  private final ActorGraph graph;
  private final RowTable table;
  private final RuleBook book;
  private final CommandDispatcher dispatcher;
  private final Timer timer;
  private final List<Watch> watches = new ArrayList<>();
  private final long[] row = new long[RowLayout.MAX_LENGTH];

  public RuleEvaluator(
      EventLoop loop,
      Replica replica,
      ActorGraph graph,
      RowTable table,
      RuleBook book,
      Supplier<WebhookSender> sender) {
    this.loop = loop;
    this.replica = replica;
    this.graph = graph;
    this.table = table;
    this.book = book;
    dispatcher = new CommandDispatcher(loop, replica, graph, book, sender);
    timer = loop.createTimer(this::evaluateRules);
    table.addListener(this);
    onRulesChanged();
  }

  /** Call this after an entry changed the {@link RuleBook}. */
  public void onRulesChanged() {
    Map<String, Watch> previous = new HashMap<>();
    watches.forEach(watch -> previous.put(watch.state.rule().name(), watch));
    List<Watch> unused = new ArrayList<>(watches);
    watches.clear();
    for (RuleState state : book.getRules()) {
      Watch watch = previous.get(state.rule().name());
      if (watch != null && watch.state.revision() == state.revision()) {
        unused.remove(watch);
        watches.add(watch);
      } else {
        watches.add(new Watch(state));
      }
    }
    unused.forEach(watch -> table.release(watch.slot));
    dispatcher.requestDispatch();
    timer.scheduleBy(loop.getNowNs());
  }

  /** Call this after each other entry: a single version that leaves the threshold ends a hold. */
  public void onEntryApplied() {
    if (!watches.isEmpty()) {
      graph.publishViews();
      watches.forEach(Watch::observeRow);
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
    table.removeListener(this);
  }

  private void evaluateRules() {
    if (!watches.isEmpty()) {
      watches.forEach(Watch::evaluate);
      timer.scheduleBy((loop.getNowNs() / CHECK_PERIOD_NS + 1) * CHECK_PERIOD_NS);
    }
  }

  /** One revision of one rule. */
  private final class Watch {
    final RuleState state;
    final int slot;
    private final int fieldIndex;
    private Action action = Action.NONE;
    private long value;
    private boolean degraded;
    private boolean mixedTopology;
    private boolean holding;
    private long holdStartNs;
    private long lastProofNs;
    private boolean decided;
    private boolean blockRecorded;
    private long nextBlockRecordNs;

    Watch(RuleState state) {
      this.state = state;
      Rule rule = state.rule();
      slot = table.acquire(rule.view());
      fieldIndex =
          RowLayout.FIRST_FIELD
              + graph
                  .getSettings()
                  .schemas()
                  .get(graph.getSettings().findTypeIndex(rule.view().type()))
                  .fields()
                  .indexOf(rule.field());
    }

    void observeRow() {
      Action previousAction = action;
      action = Action.NONE;
      if (table.getState(slot) == RowTable.State.PRESENT) {
        table.readRow(slot, row);
        value = row[fieldIndex];
        degraded = (row[RowLayout.FLAGS] & RowLayout.FLAG_DEGRADED) != 0;
        mixedTopology = RowLayout.hasMixedTopology(row);
        Action selected =
            value == ActorSchema.NULL ? Action.NONE : state.rule().selectAction(value);
        action = selected == state.lastAction() ? Action.NONE : selected;
      }
      holding &= action == previousAction && !degraded && !mixedTopology;
      blockRecorded &= action == previousAction;
    }

    void evaluate() {
      observeRow();
      if (decided || action == Action.NONE) {
        return;
      }
      long nowNs = loop.getNowNs();
      Proof proof = table.getProof(table.getProofGroup(slot));
      ViewStatus status =
          mixedTopology || !proof.hasTime() || isExpired(proof.timeNs())
              ? ViewStatus.STALE
              : degraded ? ViewStatus.DEGRADED : ViewStatus.FRESH;
      if (status != ViewStatus.FRESH) {
        holding = false;
        if (!blockRecorded && nowNs >= nextBlockRecordNs) {
          blockRecorded = proposeDecision(status, proof);
          nextBlockRecordNs = nowNs + MIN_BLOCKED_INTERVAL_NS;
        }
        return;
      }
      // The previous proof may have expired unobserved, while this process was paused.
      if (!holding || isExpired(lastProofNs)) {
        holdStartNs = nowNs;
      }
      holding = true;
      blockRecorded = false;
      lastProofNs = proof.timeNs();
      long holdNs = state.rule().holdMs() * NS_PER_MS;
      if (holdNs == 0 || ClockDrift.getLowerBound(proof.timeNs() - holdStartNs) >= holdNs) {
        decided = proposeDecision(status, proof);
      }
    }

    private boolean isExpired(long proofNs) {
      return computeAgeMs(proofNs) > graph.getSettings().staleAfterMs();
    }

    private long computeAgeMs(long proofNs) {
      return Math.ceilDiv(ClockDrift.getUpperBound(loop.getNowNs() - proofNs), NS_PER_MS);
    }

    private boolean proposeDecision(ViewStatus status, Proof proof) {
      Evidence evidence =
          new Evidence(
              state.rule().view(),
              table.getVersion(slot),
              status,
              proof.hasTime() ? computeAgeMs(proof.timeNs()) : -1,
              state.rule().field(),
              value);
      return replica.propose(
              RuleBook.encodeDecision(
                  replica.getGroupId(), state, action, evidence, loop.getWallClockMs()))
          >= 0;
    }
  }
}
