package io.tieline.testkit.bench.scenario;

import io.tieline.admin.AdminSession;
import io.tieline.api.ActorAddress;
import io.tieline.api.Graph;
import io.tieline.devtools.local.LocalNetwork;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.TopologyPlan;
import io.tieline.engine.topology.TopologyPlanner;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.Topology;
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
 * Changes the topology under load: a dry run, 10 moved meters, 5% moved meters, and 10 moved meters
 * during a cut. The meters stay in their regions, and return before the views are checked.
 */
final class TopologyScenario implements Scenario {
  private static final int SMALL_MOVE_COUNT = 10;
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

  private static final class Run {
    private final BenchOptions options;
    private final Map<String, String> settings;
    private final Harness harness;
    private final AdminSession session;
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
      ClusterMap map = session.fetchMap(List.of(harness.getNodes().getFirst().httpUrl()));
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
      measureChange("dry_run", false);
      moveMeters(SMALL_MOVE_COUNT, sites);
      measureChange("small", true);
      moveMeters(options.shape().meterCount() / 100 * LARGE_MOVE_PERCENT, sites);
      Measurement measurement = measureChange("large", true);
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

    private Measurement measureChange(String name, boolean applies)
        throws IOException, InterruptedException {
      options.progress().accept("measuring the change '" + name + "'");
      Graph target = GridGraph.build(topology, settings);
      Window window = harness.openWindow();
      try (StaleTimeSampler sampler = new StaleTimeSampler(subscriptions)) {
        long startNs = System.nanoTime();
        TopologyPlan plan = planChange(target);
        long plannedNs = System.nanoTime();
        figures.put(name + "_plan_ms", (plannedNs - startNs) / 1e6);
        if (applies) {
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
