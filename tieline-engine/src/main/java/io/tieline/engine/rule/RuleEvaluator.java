package io.tieline.engine.rule;

import io.tieline.api.ActorSchema;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.rule.Decision.Justification;
import io.tieline.engine.rule.Decision.Outcome;
import io.tieline.engine.rule.RuleStatus.Phase;
import io.tieline.engine.rule.RuleStatus.Reason;
import io.tieline.protocol.link.RowTable;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import io.tieline.runtime.wire.WireReader;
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

  /** Bounds the size of a node's status. */
  private static final int MAX_NAMED_RULE_COUNT = 100;

  private final RuleContext context;
  private final EventLoop loop;
  private final RuleBook book;
  private final CommandDispatcher dispatcher;
  private final Timer timer;
  private Map<RuleKey, RuleWatch> watches = new LinkedHashMap<>();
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
      RuleKey key = state.getKey();
      watches.put(
          key,
          new RuleWatch(context, state, predecessor == null ? null : predecessor.watches.get(key)));
    }
    onRulesChanged();
  }

  /** Call this after an entry changed a rule or a command in the {@link RuleBook}. */
  public void onRulesChanged() {
    Map<RuleKey, RuleWatch> unused = watches;
    watches = new LinkedHashMap<>();
    for (RuleState state : book.getRules()) {
      RuleWatch watch = unused.get(state.getKey());
      if (watch != null && watch.revision == state.revision) {
        unused.remove(state.getKey());
      } else {
        watch = new RuleWatch(context, state, watch);
      }
      watches.put(state.getKey(), watch);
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
        if (watch.getHold() == null && watch.state.hold != null) {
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
    return book.audit.getLastExpiryUnixMs();
  }

  /** Returns the lines of {@code cluster status} about armed rules that cannot act. */
  public List<String> listProblems() {
    List<String> problems = new ArrayList<>();
    long suspendedCount =
        book.getRules().stream()
            .filter(state -> !state.isDisarmed() && state.isSuspended(context.getClusterId()))
            .count();
    if (suspendedCount > 0) {
      problems.add(
          "armed rules from a backup (%d) send no commands until 'tieline rules apply'"
              .formatted(suspendedCount));
    }
    List<Rule> blockedRules =
        watches.values().stream()
            .filter(watch -> watch.state.rule.armed() && watch.getReason() == Reason.CLOCK_LAG)
            .map(watch -> watch.state.rule)
            .toList();
    blockedRules.stream()
        .limit(MAX_NAMED_RULE_COUNT)
        .forEach(rule ->
            problems.add(
                "armed rule %s on %s is blocked by unproven readings, whose times are not within max_clock_lag_ms=%d of cluster time. Correct the clocks, send measured_ms, or set accept_unproven"
                    .formatted(rule.name(), rule.view(), rule.maxClockLagMs())));
    if (blockedRules.size() > MAX_NAMED_RULE_COUNT) {
      problems.add(
          "unproven readings block %d more armed rules; see 'tieline rules list'"
              .formatted(blockedRules.size() - MAX_NAMED_RULE_COUNT));
    }
    return problems;
  }

  /**
   * Answers {@link RuleRestorer#PREPARE_METHOD} with a refusal, or with an empty string and a
   * {@link DecisionProposal}. It changes no replicated state.
   */
  public WireWriter prepareRestore(WireReader request) {
    RuleKey key = RuleKey.read(request);
    Justification justification = Justification.read(request);
    Outcome outcome = request.readEnum(Outcome.values());
    String description = "rule " + key.name() + " on " + key.view();
    RuleWatch watch = watches.get(key);
    WireWriter reply = new WireWriter();
    if (watch == null || watch.state.moving) {
      return reply.writeString(
          description
              + " "
              + RuleBook.MOVING_MESSAGE
              + "; repeat the command after the topology change");
    }
    if (watch.state.lastAction == Action.RESTORE && !watch.state.isUnrestored()) {
      return reply.writeString(description + " is restored already");
    }
    if (outcome == Outcome.PENDING && watch.state.isSuspended(context.getClusterId())) {
      return reply.writeString(
          description
              + " comes from a backup, and sends no commands until 'tieline rules apply' arms it");
    }
    loop.getLog()
        .logWarning(
            "%s: operator '%s' requests a restore, with the reason: %s"
                .formatted(description, justification.operator(), justification.reason()));
    return watch.createRestore(justification, outcome).write(reply.writeString(""));
  }

  /** Writes {@link #listStatuses}. */
  public WireWriter writeStatuses(WireWriter output) {
    return output.writeList(listStatuses(), (writer, status) -> status.write(writer));
  }

  /** Returns the status of each rule, including the arriving ones. */
  public List<RuleStatus> listStatuses() {
    List<RuleStatus> statuses = new ArrayList<>();
    for (RuleWatch watch : watches.values()) {
      statuses.add(watch.getStatus(describeCommand(watch.state)));
    }
    for (RuleState state : book.listArrivingRules()) {
      statuses.add(
          new RuleStatus(
              state.rule.withoutWebhook(),
              context.replica().getGroupId(),
              describeCommand(state),
              Phase.BLOCKED,
              Reason.VIEW_MOVING,
              context.replica().getMedianWallClockMs(),
              0,
              ActorSchema.NULL,
              0,
              0,
              -1));
    }
    return statuses;
  }

  private CommandStatus describeCommand(RuleState state) {
    boolean pending = state.pendingSequence != 0;
    Delivery delivery = pending ? dispatcher.getDelivery(state) : state.delivery;
    return new CommandStatus(
        pending ? Action.SHED : state.lastAction,
        state.lastActionUnixMs,
        pending ? state.lastAction : state.unconfirmedAction,
        // Formats 1 to 3 store no delivery.
        delivery == Delivery.NONE && state.unconfirmedAction != Action.NONE
            ? Delivery.NOT_CONFIRMED
            : delivery,
        state.removed,
        state.isDisarmed(),
        state.isAwaitingRestore(),
        state.isAwaitingRestore() && !state.isDisarmed()
            ? context.convertToUnixMs(state.awaitingSinceMs + state.rule.restoreAfterMs())
            : 0);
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
      Hold hold = watch.getHold();
      if (hold != null) {
        holds.put(watch.state, hold);
      }
    }
    if (hasLoggedHold || !holds.isEmpty()) {
      context.replica().propose(RuleEntries.encodeHolds(holds, context.owner().getTimeMs()));
    }
  }
}
