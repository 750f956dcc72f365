package io.tieline.testkit.simulation.closedloop;

import io.tieline.engine.rule.ActionCaller;
import io.tieline.engine.rule.ActionFailure;
import io.tieline.engine.rule.OperatorRequest;
import io.tieline.engine.rule.RuleAdministration.RuleList;
import io.tieline.engine.rule.RuleOperations;
import io.tieline.engine.rule.book.Action;
import io.tieline.engine.rule.book.Decision;
import io.tieline.engine.rule.book.Inhibit;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.oracle.Violation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * Restores and inhibits through a process that pauses during the action, and whose caller has a
 * short timeout. It checks that a refused action has no effect, and that none takes effect after
 * its reply or its timeout.
 */
final class AbandonedActions {
  private static final String OPERATOR = "abandoning";
  private static final long NS_PER_MS = 1_000_000;

  /** Covers the clocks' drift. */
  private static final long TOLERANCE_NS = 1_000 * NS_PER_MS;

  private static final class Attempt {
    /** The time after which the action must not take effect. */
    long endNs;

    boolean refused;
    boolean listed;

    /** Whether a complete listing that started after {@link #endNs} lacked its inhibit. */
    boolean absent;
  }

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final RuleOperator operator;
  private final AdminClient admin;

  /** By reason. */
  private final Map<String, Attempt> attempts = new HashMap<>();

  private boolean stopped;
  private CompletableFuture<?> running = CompletableFuture.completedFuture(true);

  AbandonedActions(SimulatedCluster cluster, RuleOperator operator) {
    this.cluster = cluster;
    this.operator = operator;
    world = cluster.getWorld();
    random = world.getRandom().split();
    String site = cluster.listSites().get(random.nextInt(cluster.listSites().size()));
    admin = cluster.createAdminClient(site, 2_000 * NS_PER_MS);
    scheduleAction();
  }

  /** Returns the action that is still running. */
  CompletableFuture<?> stopActions() {
    stopped = true;
    return running;
  }

  private void scheduleAction() {
    world.schedule(random.nextLong(15_000) * NS_PER_MS, this::startAction);
  }

  private void startAction() {
    if (stopped) {
      return;
    }
    long timeoutNs = random.nextLong(20 * NS_PER_MS, 2_000 * NS_PER_MS);
    Attempt attempt = new Attempt();
    attempt.endNs = world.getTimeNs() + timeoutNs;
    OperatorRequest request =
        new OperatorRequest(
            operator.getRuleName(), operator.getView(), OPERATOR, "action " + attempts.size());
    attempts.put(request.reason(), attempt);
    RuleOperations client =
        new RuleOperations(admin, cluster.getMergedMap(), new ActionCaller(timeoutNs, () -> false));
    SimulatedLoop process = (SimulatedLoop) admin.getLoop();
    CompletableFuture<Boolean> resumed = new CompletableFuture<>();
    long pauseStartNs = random.nextLong(random.nextBoolean() ? NS_PER_MS : 300 * NS_PER_MS);
    world.schedule(pauseStartNs, process::pause);
    world.schedule(
        pauseStartNs + random.nextLong(1, 6_000) * NS_PER_MS,
        () -> {
          process.resume();
          resumed.complete(true);
        });
    boolean inhibits = random.nextInt(3) == 0;
    CompletableFuture<?> result =
        inhibits
            ? client.inhibitRules(request)
            : client.decideAction(request, Action.RESTORE, true);
    running =
        result
            .handle((value, failure) -> recordResult(request, attempt, failure))
            .thenCompose(ignored -> resumed)
            .thenCompose(ignored -> admin.waitForDuration(1_000 * NS_PER_MS))
            .thenCompose(ignored ->
                inhibits && attempt.listed
                    ? new RuleOperations(admin, cluster.getMergedMap()).releaseRules(request)
                    : CompletableFuture.completedFuture(List.<String>of()))
            .whenComplete((sites, failure) -> scheduleAction())
            .exceptionally(failure -> List.of());
  }

  private boolean recordResult(OperatorRequest request, Attempt attempt, Throwable failure) {
    world.writeLog(
        "dispatcher", request.reason() + (failure == null ? " is done" : ": " + failure));
    attempt.endNs = Math.min(attempt.endNs, world.getTimeNs());
    attempt.refused =
        failure != null
            && !(AdminClient.unwrapFailure(failure) instanceof ActionFailure action
                && action.isResultUnknown());
    return true;
  }

  /** Returns whether {@code command} is one of this dispatcher's, which are checked here. */
  boolean checkCommand(Decision command) {
    Attempt attempt = attempts.get(command.justification().reason());
    if (attempt != null
        && (attempt.refused
            || SimulatedWorld.convertToTrueTimeNs(command.decidedUnixMs())
                > attempt.endNs + TOLERANCE_NS)) {
      throw new Violation("ABANDONED_ACTION", "its caller had given up " + command);
    }
    return attempt != null;
  }

  /** Call this for each listing, with the time of its request. */
  void checkInhibits(RuleList list, long startNs) {
    List<String> reasons = list.inhibits().stream().map(Inhibit::reason).toList();
    attempts.forEach((reason, attempt) -> {
      if (reasons.contains(reason) && (attempt.refused || attempt.absent)) {
        throw new Violation(
            "ABANDONED_ACTION",
            "the inhibit '" + reason + "' took effect after its caller gave up");
      }
      attempt.listed |= reasons.contains(reason);
      attempt.absent |=
          !attempt.listed
              && startNs > attempt.endNs + TOLERANCE_NS
              && list.unreachableSites().isEmpty();
    });
  }
}
