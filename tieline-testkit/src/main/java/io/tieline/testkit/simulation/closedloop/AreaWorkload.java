package io.tieline.testkit.simulation.closedloop;

import io.tieline.api.Graph;
import io.tieline.engine.rule.RuleAdministration.RuleList;
import io.tieline.engine.rule.book.Action;
import io.tieline.engine.rule.book.CommandStatus;
import io.tieline.engine.rule.book.Decision;
import io.tieline.engine.rule.book.Decision.Cause;
import io.tieline.engine.rule.book.Inhibit;
import io.tieline.engine.rule.book.RuleStatus;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.closedloop.Breaker.Behavior;
import io.tieline.testkit.simulation.closedloop.GateOracle.Interruption;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.oracle.Disruptions;
import io.tieline.testkit.simulation.oracle.Violation;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Runs an {@link AreaGrid} and its {@link AreaDispatcher}, and checks the commands. */
public final class AreaWorkload {
  private static final long NS_PER_MS = 1_000_000;
  private static final long SECOND_NS = 1_000 * NS_PER_MS;

  /** Covers a reading's request, the age of a copy and that of a scan. */
  private static final long MAX_DELAY_NS = 4 * SECOND_NS;

  /** A view is stale this long after its gateway has paused. */
  private static final long STALE_DELAY_NS = 2 * SECOND_NS;

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final long silentAfterNs;
  private final AreaGrid grid;
  private final AreaDispatcher dispatcher;
  private final Set<String> commandIds = new HashSet<>();
  private boolean settling;

  /** {@code initializer} initializes {@code cluster} with a graph. */
  public AreaWorkload(
      SimulatedCluster cluster,
      Map<String, String> settings,
      Consumer<Graph> initializer,
      long silentAfterMs) {
    this.cluster = cluster;
    world = cluster.getWorld();
    random = world.getRandom().split();
    silentAfterNs = silentAfterMs * NS_PER_MS;
    grid = new AreaGrid(world, cluster.listSites(), settings);
    initializer.accept(grid.buildGraph());
    dispatcher = new AreaDispatcher(cluster, grid);
    cluster.addNodeStartListener(node ->
        node.getNode()
            .getPartitionHost()
            .setWebhookSender((rule, command, callback) -> {
              AreaTransformer transformer = findTransformer(command);
              if (commandIds.add(command.id())) {
                checkDemand(command, transformer);
              }
              dispatcher.oracle.checkAttempt(command);
              if (transformer.breaker.handleAttempt(node.getLoop(), command, callback)) {
                dispatcher.oracle.recordExecution(command);
              }
            }));
    grid.startGateways(cluster);
    cluster.waitForResult(dispatcher.applyRules(false));
    dispatcher.scheduleOperation();
    changeDemand();
    if (random.nextBoolean()) {
      changeWebhooks();
    }
    if (random.nextBoolean()) {
      scheduleGatewayPause();
    }
  }

  public int getFaultCount() {
    return dispatcher.operationCount;
  }

  public long getOperationCount() {
    return commandIds.size();
  }

  private AreaTransformer findTransformer(Decision command) {
    return grid.transformers.stream()
        .filter(transformer -> transformer.view.equals(command.evidence().view()))
        .findFirst()
        .orElseThrow();
  }

  private void changeDemand() {
    if (!settling) {
      grid.setHighDemand(random.nextInt(3) > 0);
      world.schedule(random.nextLong(3, 40) * SECOND_NS, this::changeDemand);
    }
  }

  private void changeWebhooks() {
    if (!settling) {
      setWebhooks(
          random.nextBoolean()
              ? Behavior.ANSWERS
              : Behavior.values()[random.nextInt(Behavior.values().length)]);
      world.schedule(random.nextLong(500, 10_000) * NS_PER_MS, this::changeWebhooks);
    }
  }

  private void setWebhooks(Behavior behavior) {
    world.writeLog("workload", "webhook=" + behavior);
    grid.transformers.forEach(transformer -> transformer.breaker.behavior = behavior);
  }

  private void scheduleGatewayPause() {
    world.schedule(random.nextLong(5, 50) * SECOND_NS, this::pauseGateways);
  }

  private void pauseGateways() {
    if (settling) {
      return;
    }
    world.writeLog("workload", "the gateways pause");
    grid.paused = true;
    Interruption pause =
        dispatcher.oracle.startInterruption(world.getTimeNs() + STALE_DELAY_NS, null);
    pause.endNs = pause.startNs + random.nextLong(40 * SECOND_NS);
    world.schedule(
        pause.endNs - world.getTimeNs(),
        () -> {
          world.writeLog("workload", "the gateways resume");
          grid.paused = false;
          scheduleGatewayPause();
        });
  }

  /** Neither a value nor the timer restores what is known to be overloaded. */
  private void checkDemand(Decision command, AreaTransformer transformer) {
    world.writeLog("webhook", command.toString());
    Cause cause = command.justification().cause();
    boolean sheds = command.action() == Action.SHED;
    long maxAgeNs =
        transformer.reportIntervalS == 0
            ? silentAfterNs
            : AreaDispatcher.MAX_CLOCK_LAG_MS * NS_PER_MS;
    long decidedNs = SimulatedWorld.convertToTrueTimeNs(command.decidedUnixMs());
    if ((cause == Cause.CONDITION || (cause == Cause.RESTORE_AFTER && transformer.ignoresShed()))
        && !grid.hadDemandSince(sheds, decidedNs - maxAgeNs - MAX_DELAY_NS)) {
      throw new Violation(
          sheds ? "UNPROVEN_COMMAND" : "OWN_RESTORE", "the demand does not justify " + command);
    }
  }

  /**
   * Ends all interruptions. Each breaker must then close at low demand, and open at high demand.
   */
  public void checkProgress() {
    settling = true;
    grid.setHighDemand(false);
    setWebhooks(Behavior.ANSWERS);
    cluster.waitForResult(dispatcher.stopOperations());
    cluster.waitUntil("the gateways", 60 * SECOND_NS, () -> !grid.paused);
    long timeoutMs =
        dispatcher.restoreAfterMs
            + dispatcher.restoration.minShedMs()
            + dispatcher.restoration.spreadMs()
            + 2 * AreaDispatcher.MAX_CLOCK_LAG_MS;
    long timeoutNs = 2 * Disruptions.RECOVERY_NS + silentAfterNs + timeoutMs * NS_PER_MS;
    cluster.waitForResult(dispatcher.applyRules(true));
    waitForBreakers(false, timeoutNs);
    grid.setHighDemand(true);
    waitForBreakers(true, timeoutNs);
  }

  private void waitForBreakers(boolean open, long timeoutNs) {
    long deadlineNs = world.getTimeNs() + timeoutNs;
    while (true) {
      RuleList list = cluster.waitForResult(dispatcher.listStates(null));
      if (grid.transformers.stream().allMatch(each -> each.breaker.isOpen() == open)
          && list.unreachableSites().isEmpty()
          && list.inhibits().isEmpty()
          && list.rules().stream().allMatch(status -> open || isRestored(status))) {
        return;
      }
      if (world.getTimeNs() > deadlineNs) {
        throw new Violation(
            "MISSING_COMMAND",
            "expected %s breakers, got %s".formatted(open ? "open" : "closed", list));
      }
      if (!open) {
        endManualStates(list);
      }
      world.runFor(SECOND_NS);
    }
  }

  private static boolean isRestored(RuleStatus status) {
    return status.command().state() == Action.RESTORE;
  }

  /** Releases each inhibit, and restores the sheds that no rule ends by itself. */
  private void endManualStates(RuleList list) {
    for (Inhibit inhibit : list.inhibits()) {
      waitForEnd(
          dispatcher
              .createOperations()
              .releaseRules(AreaDispatcher.createRequest(inhibit.rule(), inhibit.view())));
    }
    Stream.concat(list.removedRules().stream(), list.rules().stream().filter(this::needsOperator))
        .forEach(status ->
            waitForEnd(
                dispatcher
                    .createOperations()
                    .decideAction(
                        AreaDispatcher.createRequest(status.rule().name(), status.rule().view()),
                        Action.RESTORE,
                        true)));
  }

  /** An unknown state without an unconfirmed command may never have been shed. */
  private boolean needsOperator(RuleStatus status) {
    CommandStatus command = status.command();
    return (dispatcher.manualViews.contains(status.rule().view())
            && command.awaitingRestore()
            && command.restoreDueUnixMs() == 0)
        || (command.state() == Action.NONE && command.unconfirmedAction() == Action.NONE);
  }

  private void waitForEnd(CompletableFuture<?> action) {
    cluster.waitForResult(action.handle((result, failure) -> true));
  }
}
