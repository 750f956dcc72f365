package io.tieline.engine.rule;

import io.tieline.api.ActorSchema;
import io.tieline.engine.rule.RuleFilter.Selection;
import io.tieline.engine.rule.book.Action;
import io.tieline.engine.rule.book.CommandStatus;
import io.tieline.engine.rule.book.Decision.Justification;
import io.tieline.engine.rule.book.Decision.Outcome;
import io.tieline.engine.rule.book.Delivery;
import io.tieline.engine.rule.book.Rule;
import io.tieline.engine.rule.book.RuleBook;
import io.tieline.engine.rule.book.RuleEntries;
import io.tieline.engine.rule.book.RuleKey;
import io.tieline.engine.rule.book.RuleState;
import io.tieline.engine.rule.book.RuleStatus;
import io.tieline.engine.rule.book.RuleStatus.Phase;
import io.tieline.engine.rule.book.RuleStatus.Reason;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SequencedSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps one {@link RuleWatch} for each of a partition's rule states, at one owner. */
public final class RuleEvaluator {
  /** The watches that one task replaces. */
  private static final int TASK_WATCH_COUNT = 128;

  private static final long UPGRADE_RETRY_NS = 100_000_000;

  /** Bounds the size of a node's status. */
  private static final int MAX_NAMED_RULE_COUNT = 100;

  final RuleContext context;
  final RuleBook book;
  private final EventLoop loop;
  private final CommandDispatcher dispatcher;
  private final RuleScheduler scheduler;
  private final PolicyReplicator replicator;
  private final InhibitRecovery recovery;
  private final CommandGate gate;
  private final Timer timer;
  private final boolean hasInheritedRules;
  private final Map<RuleKey, RuleWatch> watches = new LinkedHashMap<>();

  /** Those whose watch may be missing or outdated. An outdated one decides nothing. */
  private final SequencedSet<RuleKey> changedKeys = new LinkedHashSet<>();

  /** The predecessor's watches, until all have successors. */
  private Map<RuleKey, RuleWatch> formerWatches = Map.of();

  private boolean upgradeProposed;

  /** {@code predecessor} is the evaluator that this leader closed for a topology edit, or null. */
  public RuleEvaluator(RuleContext context, RuleBook book, @Nullable RuleEvaluator predecessor) {
    this.context = context;
    this.book = book;
    loop = context.loop();
    hasInheritedRules = predecessor == null ? book.rules.size() > 0 : predecessor.hasInheritedRules;
    replicator = new PolicyReplicator(context, book);
    recovery = new InhibitRecovery(context, book);
    gate = new CommandGate(context, book);
    scheduler = new RuleScheduler(context);
    timer = loop.createTimer(this::runTask);
    dispatcher =
        predecessor == null ? new CommandDispatcher(context, book, gate) : predecessor.dispatcher;
    if (predecessor != null) {
      dispatcher.reopen(context, gate);
      formerWatches = predecessor.watches;
      // A hold must not miss a version.
      formerWatches.values().stream()
          .filter(watch -> watch.holding)
          .forEach(watch -> updateWatch(watch.key));
    }
    book.markAllChanged();
    onRulesChanged();
  }

  /** Call this after an entry changed a rule or a command in the {@link RuleBook}. */
  public void onRulesChanged() {
    Collection<RuleKey> keys = book.takeChangedKeys();
    boolean anyChanged = keys == null;
    if (keys == null) {
      keys = new LinkedHashSet<>(book.rules.listKeys());
      keys.addAll(watches.keySet());
      keys.addAll(formerWatches.keySet());
      replicator.scheduleNextPeriod();
    }
    recovery.onRulesChanged();
    for (RuleKey key : keys) {
      dispatcher.onRuleChanged(key, anyChanged);
      changedKeys.add(key);
    }
    if (needsUpgrade()) {
      timer.scheduleBy(loop.getNowNs());
    }
    if (changedKeys.size() <= TASK_WATCH_COUNT) {
      updateWatches();
    } else {
      timer.scheduleBy(loop.getNowNs() + 1);
    }
  }

  private void updateWatches() {
    for (int count = 0; count < TASK_WATCH_COUNT && !changedKeys.isEmpty(); count++) {
      updateWatch(changedKeys.removeFirst());
    }
    if (changedKeys.isEmpty()) {
      formerWatches = Map.of();
    } else {
      timer.scheduleBy(loop.getNowNs() + 1);
    }
  }

  private boolean needsUpgrade() {
    return !book.format5 && !upgradeProposed && (book.rules.size() > 0 || !book.policy.isEmpty());
  }

  private void runTask() {
    if (needsUpgrade()) {
      upgradeProposed = context.replica().propose(RuleEntries.encodeUpgrade()) >= 0;
      timer.scheduleBy(loop.getNowNs() + UPGRADE_RETRY_NS);
    }
    updateWatches();
  }

  /** Returns null if the book has no such state. */
  private @Nullable RuleWatch updateWatch(RuleKey key) {
    RuleState state = book.rules.get(key);
    RuleWatch present = watches.get(key);
    if (present != null && present.state == state && present.revision == state.revision) {
      return present;
    }
    RuleWatch successor = null;
    if (state == null) {
      watches.remove(key);
    } else {
      successor =
          new RuleWatch(
              context, scheduler, gate, state, present == null ? formerWatches.get(key) : present);
      watches.put(key, successor);
      scheduler.addWatch(successor);
    }
    if (present != null) {
      scheduler.removeWatch(present);
    }
    return successor;
  }

  /** Call this after each other entry. */
  public void onEntryApplied() {
    scheduler.observeVersions();
  }

  public void close() {
    timer.cancel();
    dispatcher.close();
    scheduler.close();
    replicator.close();
    recovery.close();
    watches.values().forEach(RuleWatch::close);
  }

  /** Returns the number of rule states in each phase, by ordinal, as of their last evaluations. */
  public int[] countPhases() {
    int[] counts = new int[Phase.values().length];
    watches.values().forEach(watch -> counts[watch.getCountedPhase().ordinal()]++);
    counts[Phase.BLOCKED.ordinal()] += book.arrivals.size();
    return counts;
  }

  /** Returns the number of unrestored sheds that only an operator or a timeout will end. */
  public long countAwaitedRestores() {
    return Stream.concat(book.getRules().stream(), book.listArrivingRules().stream())
        .filter(state -> state.isAwaitingRestore() && state.getCommandRule().armed())
        .count();
  }

  /**
   * Returns whether all voters have just restarted. If their disks were old, other sites have yet
   * to report the versions and inhibits that the partition lacks.
   */
  boolean mayHaveUndetectedLoss() {
    long restartMs = context.owner().getGraph().getSources().getLastRestartMs();
    return hasInheritedRules
        && context.owner().getTimeMs() < restartMs + context.getSettings().staleAfterMs();
  }

  public int countInhibits() {
    return book.policy.listInhibits().size();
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
    List<String> awaitedSites = recovery.isNeeded() ? recovery.listAwaitedSites() : List.of();
    if (!awaitedSites.isEmpty() && book.getRules().stream().anyMatch(state -> state.rule.armed())) {
      problems.add(
          "armed rules may have lost inhibits, and send no commands until the sites %s answer or 'tieline rules confirm'"
              .formatted(awaitedSites));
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
                "armed rule %s on %s is blocked by unproven readings, whose times are not within max_clock_lag_ms=%d of cluster time, or whose report interval is longer. Correct the clocks, send measured_ms, or set accept_unproven"
                    .formatted(rule.name(), rule.view(), rule.maxClockLagMs())));
    if (blockedRules.size() > MAX_NAMED_RULE_COUNT) {
      problems.add(
          "unproven readings block %d more armed rules; see 'tieline rules list'"
              .formatted(blockedRules.size() - MAX_NAMED_RULE_COUNT));
    }
    return problems;
  }

  /**
   * Answers {@link RuleOperations#PREPARE_METHOD} with a refusal, or with an empty string and a
   * {@code DecisionProposal}. It changes no replicated state.
   */
  WireWriter prepareDecision(WireReader request) {
    RuleKey key = RuleKey.read(request);
    Action action = request.readEnum(Action.values());
    Justification justification = Justification.read(request);
    Outcome outcome = request.readEnum(Outcome.values());
    String description = "rule " + key.name() + " on " + key.view();
    RuleWatch watch = updateWatch(key);
    WireWriter reply = new WireWriter();
    if (watch == null || watch.state.moving) {
      return reply.writeString(
          description
              + " "
              + RuleBook.MOVING_MESSAGE
              + "; repeat the command after the topology change");
    }
    if (action == Action.RESTORE
        && watch.state.lastAction == Action.RESTORE
        && !watch.state.isUnrestored()
        && !watch.state.mayLackCommands) {
      return reply.writeString(description + " is restored already");
    }
    Reason refusal = gate.findRefusal(watch.state, action, CommandGate.Origin.OPERATOR);
    if (action == Action.SHED && (!watch.state.rule.armed() || watch.state.isDisarmed())) {
      return reply.writeString(description + " is not armed, so it cannot shed");
    }
    if (outcome == Outcome.PENDING && refusal != Reason.NONE) {
      return reply.writeString(
          description
              + " comes from a backup, and sends no commands until 'tieline rules apply' arms it");
    }
    loop.getLog()
        .logWarning(
            "%s: operator '%s' requests a %s, with the reason: %s"
                .formatted(
                    description,
                    justification.operator(),
                    action.name().toLowerCase(Locale.ROOT),
                    justification.reason()));
    return watch
        .createOperatorDecision(action, justification, outcome)
        .write(reply.writeString(""));
  }

  /** Answers {@link RuleAdministration#LIST_METHOD}. The statuses include the arriving rules. */
  RulePage createPage(RuleFilter filter, int limit) {
    List<RuleStatus> statuses = listArrivingStatuses(filter);
    int ownCount = 0;
    for (RuleState state : book.rules.listStatesAfter(filter.after())) {
      RuleWatch watch = filter.includesState(state) ? updateWatch(state.getKey()) : null;
      if (watch != null
          && (filter.selection() == null || filter.selection().includesWatch(watch))) {
        statuses.add(watch.getStatus(restoreDueMs -> describeCommand(state, restoreDueMs)));
        if (++ownCount > limit) {
          break;
        }
      }
    }
    statuses.sort(Comparator.comparing(status -> status.rule().getKey()));
    return new RulePage(
        context.replica().getGroupId(),
        statuses.subList(0, Math.min(statuses.size(), limit)),
        statuses.size() > limit,
        book.policy.revision,
        book.staged.getRevision(),
        book.staged.getCompletedRevision(),
        summarizeWildcards(),
        book.policy.listInhibits());
  }

  private List<WildcardStatus> summarizeWildcards() {
    Selection[] selections = Selection.values();
    Map<String, int[]> counts = new HashMap<>();
    book.policy.wildcards.forEach(rule -> counts.put(rule.name(), new int[selections.length]));
    for (RuleWatch watch : watches.values()) {
      int[] ruleCounts =
          watch.state.wildcard && !watch.state.removed ? counts.get(watch.key.name()) : null;
      for (int index = 0; ruleCounts != null && index < selections.length; index++) {
        ruleCounts[index] += selections[index].includesWatch(watch) ? 1 : 0;
      }
    }
    return book.policy.wildcards.stream()
        .map(rule ->
            new WildcardStatus(
                rule.withoutWebhook(), Arrays.stream(counts.get(rule.name())).boxed().toList()))
        .toList();
  }

  private List<RuleStatus> listArrivingStatuses(RuleFilter filter) {
    List<RuleStatus> statuses = new ArrayList<>();
    for (RuleState state : book.listArrivingRules()) {
      if (!filter.includesState(state)
          || (filter.selection() != null && filter.selection() != Selection.ALL)) {
        continue;
      }
      statuses.add(
          new RuleStatus(
              state.rule.withoutWebhook(),
              context.replica().getGroupId(),
              describeCommand(state, RestoreSpread.NEVER),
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

  private CommandStatus describeCommand(RuleState state, long restoreDueMs) {
    boolean pending = state.pendingSequence != 0;
    Delivery delivery = pending ? dispatcher.getDelivery(state) : state.delivery;
    return new CommandStatus(
        state.getReceiverState(),
        state.lastActionUnixMs,
        pending ? state.lastAction : state.unconfirmedAction,
        // Formats 1 to 3 store no delivery.
        delivery == Delivery.NONE && state.unconfirmedAction != Action.NONE
            ? Delivery.NOT_CONFIRMED
            : delivery,
        state.removed,
        state.isDisarmed(),
        book.isInhibited(state),
        state.isAwaitingRestore(),
        restoreDueMs == RestoreSpread.NEVER ? 0 : context.convertToUnixMs(restoreDueMs));
  }
}
