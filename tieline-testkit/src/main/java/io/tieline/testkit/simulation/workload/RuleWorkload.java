package io.tieline.testkit.simulation.workload;

import io.tieline.api.ViewDefinition;
import io.tieline.engine.rule.RuleAdministration;
import io.tieline.engine.rule.book.Decision;
import io.tieline.engine.rule.book.Rule;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.oracle.CommandChecker;
import io.tieline.testkit.simulation.oracle.Disruptions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Armed rules that always want to shed, and a webhook that rarely acknowledges, so commands are
 * retried, expire and are decided again all the time. No node's wall clock may step.
 */
public final class RuleWorkload {
  /**
   * The receiver of commands. {@code callback} takes a failure, or an empty string to acknowledge.
   */
  public interface Webhook {
    void receiveCommand(SimulatedLoop sender, Decision command, Consumer<String> callback);
  }

  private static final long EXPIRY_MS = 1_000;
  private static final long MAX_REPLY_DELAY_NS = 100_000_000;

  private final Map<String, CommandChecker> checkersByRule = new HashMap<>();
  private final RandomGenerator random;

  private RuleWorkload(RandomGenerator random) {
    this.random = random;
  }

  /** Applies the rules, and checks their commands from then on. */
  public static void start(SimulatedCluster cluster, GridModel grid, Disruptions disruptions) {
    RuleWorkload workload = new RuleWorkload(cluster.getWorld().getRandom().split());
    List<Rule> rules = new ArrayList<>();
    for (ViewDefinition view : grid.getGraph().views()) {
      if (workload.random.nextInt(4) == 0) {
        String name = "rule-" + rules.size();
        rules.add(
            new Rule(
                name,
                view.address(),
                "reading_count",
                1,
                0,
                workload.random.nextInt(3) * 200L,
                true,
                "http://webhook",
                EXPIRY_MS));
        workload.checkersByRule.put(
            name, new CommandChecker(grid.getView(view.address()), view.site(), disruptions));
      }
    }
    applyRules(cluster, rules, workload::receiveCommand);
  }

  /** Replaces the cluster's rules, and sends their commands to {@code webhook}. */
  public static void applyRules(SimulatedCluster cluster, List<Rule> rules, Webhook webhook) {
    cluster.addNodeStartListener(node ->
        node.getNode()
            .getPartitionHost()
            .setWebhookSender((url, command, callback) ->
                webhook.receiveCommand(node.getLoop(), command, callback)));
    AdminClient admin = cluster.createAdminClient(cluster.listSites().getFirst());
    cluster.waitForResult(
        new RuleAdministration(admin, cluster.getNewestMap(cluster.listSites().getFirst()))
            .replaceRules(rules));
  }

  private void receiveCommand(SimulatedLoop sender, Decision command, Consumer<String> callback) {
    Objects.requireNonNull(checkersByRule.get(command.rule()))
        .checkCommand(command, SimulatedWorld.convertToTrueTimeNs(command.decidedUnixMs()));
    String failure = random.nextInt(40) == 0 ? "" : "status 503";
    sender
        .createTimer(() -> callback.accept(failure))
        .scheduleBy(sender.getNowNs() + random.nextLong(MAX_REPLY_DELAY_NS));
  }
}
