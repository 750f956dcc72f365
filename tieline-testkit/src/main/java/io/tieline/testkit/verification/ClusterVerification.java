package io.tieline.testkit.verification;

import io.tieline.admin.AdminSession;
import io.tieline.api.ActorAddress;
import io.tieline.client.TielineClient;
import io.tieline.devtools.load.ClusterAccess;
import io.tieline.devtools.local.LocalCluster;
import io.tieline.devtools.local.LocalClusterOptions;
import io.tieline.devtools.local.LocalNode;
import io.tieline.devtools.process.JsonFiles;
import io.tieline.devtools.process.Polling;
import io.tieline.engine.rule.RuleAdministration;
import io.tieline.engine.rule.book.Rule;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.Topology;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.server.rule.RuleFile;
import io.tieline.testkit.verification.client.Clients;
import io.tieline.testkit.verification.client.InhibitScenario;
import io.tieline.testkit.verification.fault.FaultInjector;
import io.tieline.testkit.verification.fault.FaultKind;
import io.tieline.testkit.verification.fault.TopologyFaults;
import io.tieline.testkit.verification.history.History;
import io.tieline.testkit.verification.history.Recorder;
import io.tieline.testkit.verification.history.ScenarioRegion;
import io.tieline.testkit.verification.history.Violation.Check;
import io.tieline.testkit.verification.history.Workload;
import io.tieline.testkit.verification.history.Workload.WatchedView;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Records one run: adds the scenario regions, starts the clients, waits until every copy is fresh,
 * lets faults happen for {@code seconds}, stops the load, waits until every copy claims that all
 * meters have been idle for the silence timeout, and checks each meter's row.
 */
public record ClusterVerification(Topology topology, int seconds, long seed, Consumer<String> log) {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** Room for the start and for the last fault, which ends after {@code seconds}. */
  private static final int EXTRA_SECONDS = 180;

  private interface FaultPhase {
    void run(Recorder recorder, Clients clients, SplittableRandom random)
        throws IOException, InterruptedException;
  }

  /** Starts a local cluster in {@code directory}, or a temporary one, and injects {@code kinds}. */
  public History recordLocalRun(
      LocalClusterOptions options, List<FaultKind> kinds, @Nullable Path directory)
      throws IOException, InterruptedException {
    try (LocalCluster cluster =
        directory == null
            ? LocalCluster.startTemporary(options, GridGraph.build(topology))
            : LocalCluster.start(directory, options, GridGraph.build(topology))) {
      List<String> urls = cluster.getNodes().stream().map(LocalNode::httpUrl).toList();
      return recordRun(
          new ClusterAccess(urls, cluster.getCredentials()),
          "127.0.0.1",
          (recorder, clients, random) -> {
            try (FaultInjector injector =
                new FaultInjector(cluster, recorder, clients, random, log)) {
              injector.runFaults(kinds, seconds);
            } catch (IOException exception) {
              recorder.recordViolation(Check.NO_RECOVERY, exception.toString());
            }
          });
    }
  }

  /**
   * Loads a running cluster, whose faults come from outside.
   *
   * @param webhookHost the name by which nodes reach this machine
   */
  public History recordExternalRun(ClusterAccess access, String webhookHost)
      throws IOException, InterruptedException {
    return recordRun(
        access, webhookHost, (recorder, clients, random) -> Thread.sleep(seconds * 1_000L));
  }

  private History recordRun(ClusterAccess access, String webhookHost, FaultPhase faults)
      throws IOException, InterruptedException {
    SplittableRandom random = new SplittableRandom(seed);
    try (AdminSession admin = new AdminSession(access.credentials(), TIMEOUT)) {
      ClusterMap map = admin.fetchMap(access.urls());
      checkNoReadings(access, new Workload(topology));
      Topology extended = ScenarioRegion.extendTopology(topology);
      TopologyFaults.applyTopology(admin, access.urls(), extended);
      Recorder recorder = new Recorder(extended, seconds + EXTRA_SECONDS);
      int readyMs;
      int loadEndMs;
      try (Clients clients =
          new Clients(recorder, access, map.listNodes(), new InetSocketAddress(webhookHost, 0))) {
        String webhook = "http://" + webhookHost + ":" + clients.getWebhookPort() + "/";
        List<Rule> rules = createRules(recorder.getWorkload(), webhook);
        admin.runOperation(client -> new RuleAdministration(client, map).replaceRules(rules));
        clients.start(random.split());
        int startMs = recorder.readClockMs();
        if (!Polling.waitUntil(() -> recorder.isFreshSince(startMs + 2_000), TIMEOUT)) {
          recorder.recordViolation(Check.FALSE_STALE, "the copies were never all fresh in 60 s");
        }
        readyMs = recorder.readClockMs();
        log.accept(
            "watching "
                + recorder.getWorkload().getViews().stream().map(WatchedView::address).toList());
        log.accept("all copies are fresh at " + readyMs + " ms");
        clients.startScenarios(new SplittableRandom(seed));
        faults.run(recorder, clients, random.split());
        clients.stopScenarios();
        log.accept(clients.getInhibitScenario().formatCounts());
        loadEndMs = recorder.readClockMs();
        clients.stopProducing();
        Thread.sleep(5L * Workload.TICK_MS);
        if (!Polling.waitUntil(recorder::isDrained, TIMEOUT)) {
          recorder.recordViolation(Check.NO_RECOVERY, "the copies did not converge in 60 s");
        }
        clients.checkFinalRows(random.split(), TIMEOUT);
      }
      Map<String, String> nodeSites =
          map.listNodes().stream().collect(Collectors.toMap(NodeInfo::name, NodeInfo::site));
      return recorder.createHistory(nodeSites, readyMs, loadEndMs);
    }
  }

  /** A run writes false readings and replaces all rules, so it refuses a cluster that is in use. */
  private void checkNoReadings(ClusterAccess access, Workload workload)
      throws IOException, InterruptedException {
    try (TielineClient client = access.connect("")) {
      for (WatchedView view : workload.getViews()) {
        ActorAddress address = ActorAddress.parse(view.address());
        Polling.waitUntil(() -> hasCopy(client, address), TIMEOUT);
        if (client.get(address).getField("reading_count") > 0) {
          throw new IOException("expected a new cluster, but " + address + " already has readings");
        }
      }
    }
  }

  private static boolean hasCopy(TielineClient client, ActorAddress address)
      throws InterruptedException {
    try {
      client.get(address);
      return true;
    } catch (IOException exception) {
      return false;
    }
  }

  private static Map<String, Object> createRule(
      WatchedView view,
      String field,
      long shedAbove,
      long restoreBelow,
      int holdMs,
      boolean acceptsUnproven,
      String webhook) {
    Map<String, Object> rule = new HashMap<>(Map.of("view", view.address(), "field", field));
    rule.putAll(Map.of("shed_above", shedAbove, "restore_below", restoreBelow, "hold_ms", holdMs));
    rule.putAll(Map.of("mode", "armed", "webhook", webhook));
    // The webhook changes no load.
    rule.put("shed_effect_ms", 0);
    rule.put("accept_unproven", acceptsUnproven);
    return rule;
  }

  private static List<Rule> createRules(Workload workload, String webhook) throws IOException {
    List<Map<String, Object>> rules = new ArrayList<>();
    for (WatchedView view : workload.listRuleViews()) {
      rules.add(
          createRule(
              view,
              "max_voltage_mv",
              Workload.HIGH_VOLTAGE_MV - 1,
              Workload.NORMAL_VOLTAGE_MV + 1,
              0,
              false,
              webhook));
    }
    for (ScenarioRegion region : workload.getScenarioRegions()) {
      rules.add(
          createRule(
              region.view(),
              "power_w",
              ScenarioRegion.SHED_ABOVE_W,
              ScenarioRegion.RESTORE_BELOW_W,
              region.getHoldMs(),
              region.acceptsUnproven(),
              webhook));
    }
    for (int index = 0; index < rules.size(); index++) {
      rules.get(index).put("name", "verify-" + index);
    }
    rules.add(InhibitScenario.createRule(workload, webhook));
    Path file = Files.createTempFile("tieline-rules-", ".yaml");
    try {
      JsonFiles.write(file, Map.of("rules", rules));
      return RuleFile.read(file);
    } finally {
      Files.delete(file);
    }
  }
}
