package io.tieline.testkit.simulation.closedloop;

import io.tieline.engine.rule.OperatorRequest;
import io.tieline.engine.rule.RuleAdministration;
import io.tieline.engine.rule.RuleAdministration.RuleList;
import io.tieline.engine.rule.RuleOperations;
import io.tieline.engine.rule.book.Decision;
import io.tieline.engine.rule.book.Inhibit;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.oracle.Violation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A dispatcher who inhibits and releases rules from any site, while the {@link RuleOperator} edits
 * and moves them. It checks that no rule's command is sent between an inhibit's acknowledgement and
 * the start of the next release.
 */
final class Inhibitor {
  private static final long SECOND_NS = 1_000_000_000;

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final RuleOperator operator;
  private final List<RuleOperations> clients;
  private @Nullable OperatorRequest acknowledged;
  private boolean stopped;
  private CompletableFuture<?> running = CompletableFuture.completedFuture(true);

  Inhibitor(SimulatedCluster cluster, RuleOperator operator) {
    this.cluster = cluster;
    this.operator = operator;
    world = cluster.getWorld();
    random = world.getRandom().split();
    clients =
        cluster.listSites().stream()
            .map(site ->
                new RuleOperations(
                    cluster.createAdminClient(site).withRetryTimeout(2 * SECOND_NS),
                    cluster.getNewestMap(site)))
            .toList();
    world.schedule(random.nextLong(20 * SECOND_NS), this::startInhibit);
  }

  /** Call this for each attempt. */
  void checkAttempt(Decision command) {
    if (acknowledged != null
        && command.justification().cause() != Decision.Cause.OPERATOR
        && (acknowledged.name().isEmpty() || acknowledged.name().equals(command.rule()))) {
      throw new Violation(
          "INHIBITED_COMMAND",
          "%s was sent after the inhibit of %s".formatted(command, acknowledged.describeTarget()));
    }
  }

  private RuleOperations selectClient() {
    return clients.get(random.nextInt(clients.size()));
  }

  private void startInhibit() {
    if (stopped) {
      return;
    }
    boolean named = random.nextBoolean();
    OperatorRequest request =
        new OperatorRequest(
            named ? operator.getRuleName() : "",
            named && random.nextBoolean() ? operator.getView() : null,
            "",
            "test");
    running =
        selectClient()
            .inhibitRules(request)
            .handle((sites, failure) -> {
              world.writeLog(
                  "dispatcher",
                  "inhibited "
                      + request.describeTarget()
                      + ": "
                      + (failure == null ? sites : failure));
              acknowledged = failure == null && sites.isEmpty() ? request : null;
              world.schedule(random.nextLong(8 * SECOND_NS), () -> startRelease(request));
              return true;
            });
  }

  private void startRelease(OperatorRequest request) {
    if (stopped) {
      return;
    }
    acknowledged = null;
    running =
        selectClient()
            .releaseRules(request)
            .handle((sites, failure) -> {
              world.writeLog("dispatcher", "released: " + (failure == null ? sites : failure));
              world.schedule(random.nextLong(30 * SECOND_NS), this::startInhibit);
              return true;
            });
  }

  /**
   * Stops, and releases every inhibit. The last fault may still last, so it retries for as long as
   * any command.
   */
  void releaseAll() {
    stopped = true;
    cluster.waitForResult(running);
    acknowledged = null;
    long deadlineNs = world.getTimeNs() + AdminClient.DEFAULT_RETRY_TIMEOUT_NS;
    while (true) {
      // Replicas may have been replaced since the clients got their maps.
      ClusterMap map = cluster.getNewestMap(cluster.listSites().getFirst());
      AdminClient admin = clients.getFirst().admin();
      RuleList list = cluster.waitForResult(new RuleAdministration(admin, map).listRules());
      if (list.inhibits().isEmpty() && list.unreachableSites().isEmpty()) {
        return;
      }
      if (world.getTimeNs() > deadlineNs) {
        throw new Violation("MISSING_COMMAND", "the inhibits are not released: " + list);
      }
      for (Inhibit inhibit : list.inhibits()) {
        OperatorRequest request = new OperatorRequest(inhibit.rule(), inhibit.view(), "", "test");
        cluster.waitForResult(
            new RuleOperations(admin, map).releaseRules(request).handle((sites, failure) -> true));
      }
      world.runFor(SECOND_NS / 5);
    }
  }
}
