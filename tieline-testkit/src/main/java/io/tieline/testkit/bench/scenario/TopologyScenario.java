package io.tieline.testkit.bench.scenario;

import io.tieline.admin.AdminSession;
import io.tieline.api.ActorAddress;
import io.tieline.api.Graph;
import io.tieline.api.TopologyChanges;
import io.tieline.devtools.local.LocalNetwork;
import io.tieline.engine.rule.RuleAdministration;
import io.tieline.engine.rule.book.Rule;
import io.tieline.engine.rule.book.RuleStatus;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.planning.TopologyPlan;
import io.tieline.engine.topology.planning.TopologyPlanner;
import io.tieline.grid.actors.GridTypes;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.MeterChanges;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.TopologyWriter;
import io.tieline.grid.topology.Transformer;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.link.ViewSubscription;
import io.tieline.testkit.bench.BenchOptions;
import io.tieline.testkit.bench.Harness;
import io.tieline.testkit.bench.Measurement;
import io.tieline.testkit.bench.Report;
import io.tieline.testkit.bench.SubscriberGroup;
import io.tieline.testkit.bench.Window;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * Changes the topology under load: a dry run, 10 moved meters, the same every second, 5% moved
 * meters, and 10 moved meters during a cut. The meters stay in their regions, and return before the
 * views are checked.
 */
final class TopologyScenario implements Scenario {
  private static final int SMALL_MOVE_COUNT = 10;
  private static final int REPEATED_CHANGE_COUNT = 20;
  private static final int LARGE_MOVE_PERCENT = 5;
  private static final Duration STEP_TIMEOUT = Duration.ofSeconds(60);

  /** Covers the time in which readers and writers find the moved actors. */
  private static final Duration SETTLING_TIME = Duration.ofSeconds(3);

  @Override
  public Report run(BenchOptions options) throws IOException, InterruptedException {
    Map<String, String> settings = options.requireLocal("topology").settings();
    if (options.shape().listSites().size() < 2) {
      throw new IllegalArgumentException("topology needs at least 2 sites");
    }
    try (Harness harness = Harness.start(options);
        AdminSession session = new AdminSession(harness.getAccess().credentials(), STEP_TIMEOUT)) {
      return new Run(options, settings, harness, session).measureChanges();
    }
  }

  private interface Planner {
    TopologyPlan createPlan() throws IOException, InterruptedException;
  }

  private static final class Run {
    private final BenchOptions options;
    private final Map<String, String> settings;
    private final Harness harness;
    private final AdminSession session;
    private final ClusterMap map;
    private final TopologyEditor editor;
    private final List<String> sites;
    private final List<SubscriberGroup> groups;
    private final List<ViewSubscription> subscriptions = new ArrayList<>();
    private final Map<String, Double> figures = new LinkedHashMap<>();
    private final RandomGenerator random;
    private Topology topology;

    Run(BenchOptions options, Map<String, String> settings, Harness harness, AdminSession session)
        throws IOException, InterruptedException {
      this.options = options;
      this.settings = settings;
      this.harness = harness;
      this.session = session;
      topology = harness.getTopology();
      sites = options.shape().listSites();
      random = new SplittableRandom(options.shape().seed());
      map = session.fetchMap(List.of(harness.getNodes().getFirst().httpUrl()));
      editor =
          session.runOperation(
              admin -> CompletableFuture.completedFuture(new TopologyEditor(admin, map)));
      List<ActorAddress> areas =
          PartitionScenario.listAreas(GridGraph.build(topology, settings).views());
      groups = sites.stream().map(harness::createSubscriberGroup).toList();
      groups.forEach(group -> subscriptions.addAll(group.addSubscriber(areas, subscription -> {})));
    }

    Report measureChanges() throws IOException, InterruptedException {
      waitUntilCurrent(new Stopwatch());
      Graph unchanged = GridGraph.build(topology, settings);
      measureChange("dry_run", () -> planChange(unchanged));
      TopologyChanges small = createSmallChange();
      measureChange("small", () -> session.runOperation(admin -> editor.planChangesOnce(small)));
      measureRepeatedChanges();
      moveMeters(options.shape().meterCount() / 100 * LARGE_MOVE_PERCENT, sites);
      Graph large = GridGraph.build(topology, settings);
      Measurement measurement = measureChange("large", () -> planChange(large));
      measureRepair();
      topology = harness.getTopology();
      applyPlan(planChange(GridGraph.build(topology, settings)));
      Thread.sleep(SETTLING_TIME);
      Report report = harness.finish(measurement);
      figures.forEach(report::putNumber);
      return report.addErrors(
          Stopwatch.describeTimeout(
              Collections.max(figures.values()), "the copies did not all recover"));
    }

    private Measurement measureChange(String name, Planner planner)
        throws IOException, InterruptedException {
      options.progress().accept("measuring the change '" + name + "'");
      Window window = harness.openWindow();
      try (StaleTimeSampler sampler = new StaleTimeSampler(subscriptions)) {
        long startNs = System.nanoTime();
        TopologyPlan plan = planner.createPlan();
        long plannedNs = System.nanoTime();
        figures.put(name + "_plan_ms", (plannedNs - startNs) / 1e6);
        if (!plan.isEmpty()) {
          applyPlan(plan);
          figures.put(name + "_apply_ms", (System.nanoTime() - plannedNs) / 1e6);
        }
        Thread.sleep(SETTLING_TIME);
        waitUntilCurrent(new Stopwatch());
        sampler
            .getLongestMs()
            .forEach((type, ms) -> figures.put(name + "_" + type + "_stale_ms", ms));
      }
      Measurement measurement = window.close(Harness.MARKER_TIMEOUT);
      figures.put(name + "_ack_max_ms", measurement.getAckLatencyMs(100));
      return measurement;
    }

    /** Moves meters every second, while a disarmed rule holds on each region. */
    private void measureRepeatedChanges() throws IOException, InterruptedException {
      options.progress().accept("measuring a change every second");
      List<TopologyChanges> changes = new ArrayList<>();
      while (changes.size() < REPEATED_CHANGE_COUNT) {
        changes.add(createSmallChange());
      }
      replaceRules(
          topology.listRegionIds().stream()
              .map(id ->
                  new Rule(
                      "hold-" + id,
                      new ActorAddress(GridTypes.REGION, id),
                      "power_w",
                      1,
                      0,
                      600_000,
                      false,
                      "",
                      60_000))
              .toList());
      Thread.sleep(SETTLING_TIME);
      Window window = harness.openWindow();
      long startNs = System.nanoTime();
      List<Double> durationsMs = new ArrayList<>();
      for (TopologyChanges change : changes) {
        long changeNs = System.nanoTime();
        applyPlan(session.runOperation(admin -> editor.planChangesOnce(change)));
        durationsMs.add((System.nanoTime() - changeNs) / 1e6);
        Thread.sleep(
            Duration.ofSeconds(durationsMs.size()).minusNanos(System.nanoTime() - startNs));
      }
      long elapsedMs = (System.nanoTime() - startNs) / 1_000_000;
      List<RuleStatus> rules =
          session.runOperation(admin -> new RuleAdministration(admin, map).listRules()).rules();
      Measurement measurement = window.close(Harness.MARKER_TIMEOUT);
      replaceRules(List.of());
      Collections.sort(durationsMs);
      figures.put("repeated_median_ms", durationsMs.get(durationsMs.size() / 2));
      figures.put("repeated_max_ms", durationsMs.getLast());
      figures.put("repeated_lag_p99_ms", measurement.getLagMs(99));
      figures.put(
          "repeated_stale_read_percent",
          100.0 * measurement.staleReadCount() / measurement.readCount());
      // Each hold started SETTLING_TIME earlier, which is more than its pauses may total.
      figures.put(
          "repeated_reset_hold_count",
          (double) topology.listRegionIds().size()
              - rules.stream().filter(rule -> rule.holdElapsedMs() >= elapsedMs).count());
    }

    private void replaceRules(List<Rule> rules) throws IOException, InterruptedException {
      session.runOperation(admin ->
          new RuleAdministration(admin, map).replaceRules(rules).thenApply(ignored -> true));
    }

    /** Moves some meters, and returns that as {@code topology apply --changes} reads it. */
    private TopologyChanges createSmallChange() throws IOException {
      List<Transformer> former = topology.transformers();
      moveMeters(SMALL_MOVE_COUNT, sites);
      List<Transformer> gains = new ArrayList<>();
      for (int index = 0; index < former.size(); index++) {
        Transformer transformer = topology.transformers().get(index);
        List<String> formerIds = former.get(index).meterIds();
        if (!transformer.meterIds().equals(formerIds)) {
          gains.add(
              transformer.withMeterIds(
                  transformer.meterIds().stream().filter(id -> !formerIds.contains(id)).toList()));
        }
      }
      Path file = Files.createTempFile("tieline-changes", ".csv");
      try {
        TopologyWriter.write(new Topology(gains), Files.newBufferedWriter(file));
        return MeterChanges.read(file, sites, settings);
      } finally {
        Files.delete(file);
      }
    }

    private void measureRepair() throws IOException, InterruptedException {
      options.progress().accept("measuring a change during a cut");
      List<String> side = sites.subList(0, sites.size() / 2);
      LocalNetwork network = harness.getLocalCluster().getNetwork();
      network.split(side, sites.subList(side.size(), sites.size()));
      moveMeters(SMALL_MOVE_COUNT, side);
      Graph target = GridGraph.build(topology, settings);
      long startNs = System.nanoTime();
      applyPlan(planChange(target));
      figures.put("cut_total_ms", (System.nanoTime() - startNs) / 1e6);
      Window window = harness.openWindow();
      Stopwatch heal = new Stopwatch();
      network.heal();
      figures.put("cut_heal_ms", waitUntilCurrent(heal));
      figures.put("cut_heal_ack_max_ms", window.close(Harness.MARKER_TIMEOUT).getAckLatencyMs(100));
    }

    private double waitUntilCurrent(Stopwatch stopwatch) throws InterruptedException {
      return stopwatch.measureUntil(
          () -> groups.stream().allMatch(group -> group.isCurrentSince(stopwatch.getStartNs())));
    }

    private TopologyPlan planChange(Graph target) throws IOException, InterruptedException {
      return TopologyPlanner.planChange(
          session.runOperation(admin -> editor.readTopology()), target);
    }

    private void applyPlan(TopologyPlan plan) throws IOException, InterruptedException {
      session.runOperation(admin -> editor.applyPlan(plan));
    }

    /** Exchanges random pairs of meters between transformers of one region in {@code side}. */
    private void moveMeters(long count, List<String> side) {
      List<Transformer> transformers =
          topology.transformers().stream()
              .map(member -> member.withMeterIds(new ArrayList<>(member.meterIds())))
              .toList();
      List<List<Transformer>> regions =
          List.copyOf(
              transformers.stream()
                  .filter(member -> side.contains(member.site()))
                  .collect(
                      Collectors.groupingBy(
                          Transformer::regionId, TreeMap::new, Collectors.toList()))
                  .values());
      for (long moved = 0; moved < count; moved += 2) {
        List<Transformer> region = regions.get(random.nextInt(regions.size()));
        List<String> first = region.get(random.nextInt(region.size())).meterIds();
        List<String> second = region.get(random.nextInt(region.size())).meterIds();
        int index = random.nextInt(first.size());
        first.set(index, second.set(random.nextInt(second.size()), first.get(index)));
      }
      topology = new Topology(transformers);
    }
  }
}
