package io.tieline.testkit.simulation.closedloop;

import io.tieline.api.ActorAddress;
import io.tieline.engine.rule.RuleAdministration;
import io.tieline.engine.rule.RuleAdministration.RuleList;
import io.tieline.engine.rule.book.Rule;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.oracle.Violation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Applies files with one rule that only its own partition can refuse, while the {@link
 * RuleOperator} applies valid ones. It checks that their other rules never appear.
 */
final class RefusedFiles {
  private static final String NAME_PREFIX = "refused-";
  private static final long SECOND_NS = 1_000_000_000;

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final AdminClient admin;
  private boolean stopped;
  private CompletableFuture<?> running = CompletableFuture.completedFuture(true);

  RefusedFiles(SimulatedCluster cluster) {
    this.cluster = cluster;
    world = cluster.getWorld();
    random = world.getRandom().split();
    String site = cluster.listSites().get(random.nextInt(cluster.listSites().size()));
    admin = cluster.createAdminClient(site, 5 * SECOND_NS);
    scheduleFile();
  }

  /** Returns the command that is still running. */
  CompletableFuture<?> stopFiles() {
    stopped = true;
    return running;
  }

  private void scheduleFile() {
    world.schedule(random.nextLong(30 * SECOND_NS), this::applyFile);
  }

  private static Rule createRule(String suffix, String view, String field) {
    return new Rule(
        NAME_PREFIX + suffix, ActorAddress.parse(view), field, 2, 1, 0, false, "", 5_000);
  }

  private void applyFile() {
    if (stopped) {
      return;
    }
    String id = random.nextBoolean() ? "*" : "T" + random.nextInt(SwitchedGrid.TRANSFORMER_COUNT);
    running =
        new RuleAdministration(admin, cluster.getMergedMap())
            .replaceRules(
                List.of(
                    createRule("valid", "transformer/" + id, "power_w"),
                    createRule("invalid", "region/R1", "load_percent")))
            .handle((result, failure) -> {
              world.writeLog("operator", "an invalid file: " + failure);
              scheduleFile();
              return true;
            });
  }

  void checkRules(RuleList list) {
    if (Stream.concat(
            list.rules().stream().map(status -> status.rule().name()),
            list.wildcards().stream().map(status -> status.rule().name()))
        .anyMatch(name -> name.startsWith(NAME_PREFIX))) {
      throw new Violation("REFUSED_FILE", "a refused file has changed the rules to " + list);
    }
  }
}
