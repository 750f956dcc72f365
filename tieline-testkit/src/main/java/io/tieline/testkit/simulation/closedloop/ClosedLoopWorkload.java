package io.tieline.testkit.simulation.closedloop;

import io.tieline.api.Graph;
import io.tieline.engine.rule.OperatorRequest;
import io.tieline.engine.rule.RuleAdministration.RuleList;
import io.tieline.engine.rule.RuleFilter;
import io.tieline.engine.rule.RuleFilter.Selection;
import io.tieline.engine.rule.book.Action;
import io.tieline.engine.rule.book.CommandStatus;
import io.tieline.engine.rule.book.Decision;
import io.tieline.engine.rule.book.Delivery;
import io.tieline.engine.rule.book.RuleStatus;
import io.tieline.engine.rule.book.RuleStatus.Reason;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.closedloop.Breaker.Behavior;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.simulation.fault.SiteFaults;
import io.tieline.testkit.simulation.oracle.Disruptions;
import io.tieline.testkit.simulation.oracle.Violation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Runs a {@link SwitchedGrid}, its {@link Breaker} and a {@link RuleOperator}, and checks them. */
public final class ClosedLoopWorkload {
  private static final long NS_PER_MS = 1_000_000;
  private static final long POLL_INTERVAL_NS = 200 * NS_PER_MS;

  /** Covers a reading's request, the age of a copy and that of a scan. */
  private static final long MAX_DELAY_NS = 4_000 * NS_PER_MS;

  /**
   * Covers the clocks' drift, and the uncertainty of the owner time after each failover or move.
   */
  private static final long TIMER_TOLERANCE_NS = 1_000 * NS_PER_MS;

  private static final RuleFilter ALL_STATES = new RuleFilter("", null, Selection.ALL, null);

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final Disruptions disruptions;
  private final long silentAfterNs;
  private final SwitchedGrid grid;
  private final Breaker breaker;
  private final RuleOperator operator;
  private final Inhibitor inhibitor;
  private final AbandonedActions abandonedActions;
  private final RefusedFiles refusedFiles;
  private final Map<String, Decision> commandsById = new HashMap<>();

  /** The processes that have attempted the command with {@link #newestSequence}. */
  private final Set<SimulatedLoop> newestSenders = new HashSet<>();

  private long newestSequence;
  private long lastShedNs;
  private int lastRestoreNumber;
  private long checkCount;
  private boolean settling;

  /** Whether a rollback may have lost the standing shed, which only an operator then ends. */
  private boolean mayHaveUndetectedShed;

  /** {@code initializer} initializes {@code cluster} with a graph. */
  public ClosedLoopWorkload(
      SimulatedCluster cluster,
      Map<String, String> settings,
      Consumer<Graph> initializer,
      Disruptions disruptions,
      long silentAfterMs) {
    this.cluster = cluster;
    this.disruptions = disruptions;
    world = cluster.getWorld();
    random = world.getRandom().split();
    silentAfterNs = silentAfterMs * NS_PER_MS;
    grid = new SwitchedGrid(world, cluster.listSites(), settings);
    breaker = new Breaker(world);
    initializer.accept(grid.buildGraph());
    operator = new RuleOperator(cluster, grid);
    inhibitor = new Inhibitor(cluster, operator);
    abandonedActions = new AbandonedActions(cluster, operator);
    refusedFiles = new RefusedFiles(cluster);
    cluster.addNodeStartListener(node ->
        node.getNode()
            .getPartitionHost()
            .setWebhookSender((rule, command, callback) -> {
              inhibitor.checkAttempt(command);
              if (commandsById.putIfAbsent(command.id(), command) == null) {
                checkCommand(command);
              }
              recordSender(command, node.getLoop());
              breaker.handleAttempt(node.getLoop(), command, callback);
            }));
    grid.startGateways(cluster, breaker::isOpen);
    cluster.waitForResult(operator.applyRule(true));
    operator.scheduleOperation();
    changeDemand();
    changeConditions();
    pollStates();
  }

  public int getFaultCount() {
    return operator.operationCount;
  }

  public long getOperationCount() {
    return checkCount + commandsById.size();
  }

  private void changeDemand() {
    if (!settling) {
      grid.setHighDemand(random.nextInt(3) > 0);
      world.schedule(random.nextLong(3_000, 30_000) * NS_PER_MS, this::changeDemand);
    }
  }

  private void changeConditions() {
    if (!settling) {
      grid.hasDelayedLoad = random.nextInt(3) == 0;
      breaker.behavior =
          random.nextBoolean()
              ? Behavior.ANSWERS
              : Behavior.values()[random.nextInt(Behavior.values().length)];
      world.writeLog(
          "workload", "webhook=" + breaker.behavior + " hasDelayedLoad=" + grid.hasDelayedLoad);
      world.schedule(random.nextLong(500, 8_000) * NS_PER_MS, this::changeConditions);
    }
  }

  private void recordSender(Decision command, SimulatedLoop sender) {
    if (command.sequence() > newestSequence) {
      newestSequence = command.sequence();
      newestSenders.clear();
    }
    if (command.sequence() == newestSequence) {
      newestSenders.add(sender);
    }
  }

  private void checkCommand(Decision command) {
    world.writeLog("webhook", command.toString());
    long decidedNs = SimulatedWorld.convertToTrueTimeNs(command.decidedUnixMs());
    boolean sheds = command.action() == Action.SHED;
    switch (command.justification().cause()) {
      case CONDITION -> {
        if (!grid.hadDemandSince(sheds, decidedNs - silentAfterNs - MAX_DELAY_NS)) {
          throw new Violation(
              sheds ? "UNPROVEN_COMMAND" : "OWN_RESTORE", "the demand does not justify " + command);
        }
      }
      case RESTORE_AFTER -> {
        // The owner time jumps ahead when all voters restart.
        boolean early =
            decidedNs - lastShedNs < operator.restoreAfterMs * NS_PER_MS - TIMER_TOLERANCE_NS
                && cluster.listSites().stream()
                    .noneMatch(site -> disruptions.mayHaveLostOwnerTime(site, lastShedNs));
        if (early || command.evidence().status() == ViewStatus.STALE) {
          throw new Violation(
              "OWN_RESTORE",
              "restore_after_ms=" + operator.restoreAfterMs + " does not justify " + command);
        }
      }
      case OPERATOR -> {
        if (abandonedActions.checkCommand(command)) {
          return;
        }
        int number = Integer.parseInt(command.justification().reason());
        if (number <= lastRestoreNumber || number > operator.restoreCount) {
          throw new Violation(
              "COMMAND_ORDER", "no new request of the operator justifies " + command);
        }
        lastRestoreNumber = number;
      }
    }
    lastShedNs = sheds ? decidedNs : lastShedNs;
  }

  private void pollStates() {
    waitForStates(operator.createAdministration().listRules(ALL_STATES, 100), world.getTimeNs());
  }

  /** A future would swallow a violation, so the check runs in a task of its own. */
  private void waitForStates(CompletableFuture<RuleList> reply, long startNs) {
    world.schedule(
        POLL_INTERVAL_NS,
        () -> {
          if (reply.isDone()) {
            checkStates(reply.join(), startNs);
            pollStates();
          } else {
            waitForStates(reply, startNs);
          }
        });
  }

  private void checkStates(RuleList list, long startNs) {
    checkCount++;
    abandonedActions.checkInhibits(list, startNs);
    refusedFiles.checkRules(list);
    // An owner answers for a moment after its successor has been elected.
    if (breaker.isOpenSince(startNs - TIMER_TOLERANCE_NS)
        && list.unreachableSites().isEmpty()
        && Stream.concat(list.rules().stream(), list.removedRules().stream())
            .allMatch(status -> status.command().state() == Action.RESTORE)) {
      throw new Violation("FALSE_RESTORED", "the breaker is open, but the rules are " + list);
    }
  }

  /**
   * Ends the operator's and the webhook's faults. The breaker must then close at low demand, and
   * open at high demand.
   */
  public void checkProgress() {
    settling = true;
    grid.hasDelayedLoad = false;
    grid.setHighDemand(false);
    breaker.behavior = random.nextBoolean() ? Behavior.ANSWERS : Behavior.ANSWERS_LATE;
    cluster.waitForResult(
        CompletableFuture.allOf(
            operator.stopOperations(), abandonedActions.stopActions(), refusedFiles.stopFiles()));
    inhibitor.releaseAll();
    cluster.waitForResult(operator.applyRule(true));
    switchBreaker(false);
    switchBreaker(true);
    checkDeliveries();
  }

  /**
   * Follows {@link #checkProgress}. A site returns to disks from before a change of the demand, and
   * so may lose the shed or the restore that the change caused.
   */
  public void checkRollback(SiteFaults faults) {
    boolean losesShed = random.nextBoolean();
    switchBreaker(!losesShed);
    long durationNs = random.nextLong(1_000, 12_000) * NS_PER_MS;
    List<String> sites = cluster.listSites();
    faults.rollBackSite(sites.get(random.nextInt(sites.size())), durationNs, () -> {});
    // A lost shed may have been a manual one, so its restore is left to the dispatcher.
    mayHaveUndetectedShed = losesShed;
    grid.setHighDemand(losesShed);
    world.runFor(durationNs + silentAfterNs + MAX_DELAY_NS + random.nextLong(10_000) * NS_PER_MS);
    switchBreaker(false);
    mayHaveUndetectedShed = false;
    switchBreaker(true);
    checkDeliveries();
  }

  /**
   * Follows {@link #checkProgress}, with several sites. One returns to disks from before an
   * inhibit, at high demand, while the others are paused for some time.
   */
  public void checkLostInhibit(SiteFaults faults) {
    switchBreaker(false);
    long durationNs = random.nextLong(6_000, 12_000) * NS_PER_MS;
    String site = cluster.listSites().get(random.nextInt(cluster.listSites().size()));
    faults.rollBackSite(site, durationNs, () -> {});
    long endNs = world.getTimeNs() + durationNs;
    inhibitor.inhibitAll();
    grid.setHighDemand(true);
    world.runFor(Math.max(0, endNs - world.getTimeNs()) + random.nextLong(600) * NS_PER_MS);
    List<SimulatedLoop> otherProcesses =
        cluster.listSites().stream()
            .filter(other -> !other.equals(site))
            .flatMap(other -> cluster.listNodes(other).stream())
            .map(SimulatedNode::getLoop)
            .toList();
    otherProcesses.forEach(SimulatedLoop::pause);
    world.runFor(random.nextLong(12_000) * NS_PER_MS);
    otherProcesses.forEach(SimulatedLoop::resume);
    world.runFor(silentAfterNs + MAX_DELAY_NS);
    inhibitor.releaseAll();
    switchBreaker(true);
  }

  /** A dispatcher compares a state that a restart has made unknown with the breaker. */
  private void resolveUnknownState(RuleList list, boolean open) {
    if (list.rules().stream()
        .map(RuleStatus::command)
        .noneMatch(
            each -> each.state() == Action.NONE && each.unconfirmedAction() == Action.NONE)) {
      return;
    }
    // All sites are reachable, so that wait must end without a confirmation.
    if (list.rules().stream().anyMatch(status -> status.reason() == Reason.INHIBITS_UNCONFIRMED)) {
      return;
    }
    CompletableFuture<?> result = CompletableFuture.completedFuture(true);
    if (breaker.isOpen() == open) {
      result = inhibitor.createClient().confirmRules(new OperatorRequest("", null, "", "checked"));
    } else if (mayHaveUndetectedShed && !open) {
      OperatorRequest request =
          new OperatorRequest(
              operator.getRuleName(),
              operator.getView(),
              "",
              Integer.toString(++operator.restoreCount));
      result = inhibitor.createClient().decideAction(request, Action.RESTORE, true);
    }
    cluster.waitForResult(result.handle((value, failure) -> true));
  }

  private void switchBreaker(boolean open) {
    long timeoutMs = operator.holdMs + (open ? 0 : operator.restoreAfterMs);
    grid.setHighDemand(open);
    waitForBreaker(
        open, Disruptions.RECOVERY_NS + silentAfterNs + MAX_DELAY_NS + timeoutMs * NS_PER_MS);
  }

  private void checkDeliveries() {
    cluster
        .waitForResult(operator.createAdministration().readAudit(1_000))
        .decisions()
        .forEach(this::checkDelivery);
  }

  /** Waits until the breaker is in the position {@code open}, and the rule knows it. */
  private void waitForBreaker(boolean open, long timeoutNs) {
    long deadlineNs = world.getTimeNs() + timeoutNs;
    while (true) {
      RuleList list =
          cluster.waitForResult(operator.createAdministration().listRules(ALL_STATES, 100));
      if (breaker.isOpen() == open
          && list.rules().stream().anyMatch(status -> hasFinalState(status.command(), open))) {
        return;
      }
      if (world.getTimeNs() > deadlineNs) {
        throw new Violation(
            "MISSING_COMMAND",
            "expected a confirmed " + (open ? "shed" : "restore") + ", got " + list);
      }
      resolveUnknownState(list, open);
      world.runFor(POLL_INTERVAL_NS);
    }
  }

  /**
   * If the owner changes during a command, each late answer can miss the owner that waits for it. A
   * shed then stays unconfirmed, because the reduced load justifies no second one.
   */
  private boolean hasFinalState(CommandStatus command, boolean open) {
    return command.unconfirmedAction() == Action.NONE
        ? command.state() == (open ? Action.SHED : Action.RESTORE)
        : open
            && command.unconfirmedAction() == Action.SHED
            && breaker.behavior == Behavior.ANSWERS_LATE
            && newestSenders.size() > 1;
  }

  private void checkDelivery(Decision decision) {
    checkCount++;
    if (decision.delivery() != Delivery.NOT_CONFIRMED
        && breaker.hasReceived(decision) != (decision.delivery() == Delivery.CONFIRMED)) {
      throw new Violation(
          "WRONG_DELIVERY", "hasReceived=" + breaker.hasReceived(decision) + " for " + decision);
    }
  }
}
