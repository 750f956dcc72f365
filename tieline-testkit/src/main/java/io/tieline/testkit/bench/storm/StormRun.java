package io.tieline.testkit.bench.storm;

import io.tieline.admin.AdminSession;
import io.tieline.api.Graph;
import io.tieline.devtools.load.ClusterAccess;
import io.tieline.devtools.load.Shard;
import io.tieline.devtools.local.LocalCluster;
import io.tieline.devtools.process.Polling;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.planning.TopologyPlanner;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.Topology;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.testkit.bench.BenchOptions;
import io.tieline.testkit.bench.ClientThread;
import io.tieline.testkit.bench.Harness;
import io.tieline.testkit.bench.LocalTestbed;
import io.tieline.testkit.bench.Report;
import io.tieline.testkit.bench.ServerUsage;
import io.tieline.testkit.bench.ShardClock;
import io.tieline.testkit.bench.ShardResult;
import io.tieline.testkit.bench.storm.StormOptions.Part;
import io.tieline.testkit.bench.storm.StormResult.Control;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One shard's part of a storm. Every shard runs its gateways and subscribers. Shard 0 also moves
 * the transformers, reads the servers' metrics and checks the views of the whole grid.
 */
final class StormRun {
  private static final int SUBSCRIBERS_PER_THREAD = 250;

  /** That many link each of six regions. */
  private static final int MIN_SUBSCRIBERS_PER_SITE = 3;

  /** Counts from the time at which every meter is live. */
  private static final Duration SHED_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration STEP_TIMEOUT = Duration.ofSeconds(120);

  private final BenchOptions options;
  private final StormPlan plan;
  private final Deque<Runnable> closeActions;
  private final @Nullable LocalTestbed testbed;
  private final ClusterAccess access;
  private final AdminSession session;
  private final ClusterMap map;
  private final ErrorLog errors;
  private final StormCheck check;
  private final ShardProcesses children = new ShardProcesses();
  private final Timeline timeline;
  private @Nullable StormRule rule;
  private final ExecutorService executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("storm-", 0).daemon().factory());

  /** Pushes what the caller must release onto {@code closeActions}. */
  StormRun(BenchOptions options, StormPlan plan, Deque<Runnable> closeActions)
      throws IOException, InterruptedException {
    this.plan = plan;
    errors = new ErrorLog(options.progress());
    this.closeActions = closeActions;
    switch (options.target()) {
      case BenchOptions.Local local -> {
        testbed = LocalTestbed.start(options, local, plan.topology);
        closeActions.push(testbed::close);
        access = testbed.createAccess();
        closeActions.push(children::close);
        this.options = children.startChildren(options, plan, testbed.getCluster());
      }
      case BenchOptions.Remote remote -> {
        testbed = null;
        access = remote.access();
        this.options = options;
      }
    }
    session = new AdminSession(access.credentials(), STEP_TIMEOUT);
    closeActions.push(session::close);
    closeActions.push(executor::shutdownNow);
    map = session.fetchMap(access.urls());
    check = new StormCheck(plan, access, errors);
    timeline = new Timeline(plan.schedule);
  }

  Report measureStorm() throws IOException, InterruptedException {
    Shard shard = options.getShard();
    ShardClock shardClock = ShardClock.open(options);
    closeActions.push(shardClock::close);
    List<Long> initialCounts =
        testbed == null && shard.index() == 0
            ? prepareCluster()
            : Collections.nCopies(plan.getTransformerCount(), 0L);
    if (shard.index() == 0 && plan.options.includes(Part.RULES)) {
      rule = new StormRule(URI.create(access.urls().getFirst()));
      closeActions.push(rule::close);
      rule.applyRule(session, map);
    }
    options.progress().accept("connecting " + plan.selectGateways(shard).size() + " gateways");
    GatewayFleet fleet = new GatewayFleet(plan, shard, map, access.credentials());
    closeActions.push(fleet::close);
    fleet.waitUntilLocated();
    // Later collections then copy little, so their pauses add little to the lag.
    System.gc();
    ShardClock.Start start = shardClock.waitForShards(ShardClock.Barrier.LOAD_START);
    StormClock clock = StormClock.create(start.timeNs(), options.warmUp());
    MeterModel model = new MeterModel(plan, clock);
    // On an existing cluster, a higher generation supersedes the readings of earlier runs.
    fleet.start(
        model,
        options.target() instanceof BenchOptions.Remote ? clock.windowStartUnixMs() / 10_000 : 0,
        timeline,
        errors);
    List<StormSubscribers> subscribers = startSubscribers(model);
    options
        .progress()
        .accept("warming up; the window starts at Unix time " + clock.windowStartUnixMs() + " ms");
    Future<Control> control =
        shard.index() == 0 ? executor.submit(() -> controlCluster(model)) : null;

    double generatorCores = measureGeneratorCores(clock);
    boolean isChecked = plan.options.includes(Part.CHECK);
    options.progress().accept("the window has ended");
    Polling.waitUntil(
        () -> subscribers.stream().allMatch(StormSubscribers::hasSeenMarkers),
        isChecked ? Harness.MARKER_TIMEOUT : Duration.ofSeconds(2));
    LagHistograms lags = new LagHistograms();
    subscribers.forEach(group -> lags.importHistograms(group.takeLags()));
    StaleReads staleReads = new StaleReads();
    subscribers.forEach(group -> staleReads.importCounts(group.exportStaleReads()));
    subscribers.forEach(StormSubscribers::close);
    Control controlResult = control == null ? null : waitForResult(control);
    shardClock.waitForShards(ShardClock.Barrier.LOAD_END);
    options.progress().accept("stopping the load");
    if (!isChecked) {
      errors.addError("the views were not checked", () -> "--without check");
    } else if (!fleet.stop(STEP_TIMEOUT)) {
      errors.addError(
          "readings had no result", () -> STEP_TIMEOUT.toSeconds() + " s after the load");
    }
    List<Long> sentCounts = fleet.listReadingCounts();
    return createReport(
        new StormResult(
            ShardResult.FORMAT_VERSION,
            shard,
            plan.shape,
            plan.options,
            plan.schedule.windowMs(),
            start.maxErrorNs() / 1e6,
            generatorCores,
            timeline.exportValues(),
            lags.exportHistograms(),
            staleReads.exportCounts(),
            IntStream.range(0, sentCounts.size())
                .mapToObj(index -> initialCounts.get(index) + sentCounts.get(index))
                .toList(),
            errors.listErrors(),
            controlResult));
  }

  /** Reverts the moves of an earlier run, and returns the transformers' reading counts. */
  private List<Long> prepareCluster() throws IOException, InterruptedException {
    List<Long> readingCounts = check.readReadingCounts();
    Graph graph = GridGraph.build(plan.topology, map.getSettings().applicationSettings());
    session.runOperation(admin ->
        new TopologyEditor(admin, map)
            .applyChange(
                _ -> true,
                current -> {
                  Topology present = GridGraph.extractTopology(current.toCompleteGraph());
                  if (present.countMeters() != plan.shape.meterCount()
                      || present.transformers().size() != plan.getTransformerCount()) {
                    throw new IllegalArgumentException(
                        "the cluster has "
                            + present.countMeters()
                            + " meters and "
                            + present.transformers().size()
                            + " transformers, expected the generated grid "
                            + plan.shape);
                  }
                  return TopologyPlanner.planChange(current, graph);
                }));
    return readingCounts;
  }

  private List<StormSubscribers> startSubscribers(MeterModel model) {
    List<String> sites = options.getShard().selectSites(plan.topology);
    int totalCount =
        options.subscriberCount() > 0
            ? options.subscriberCount()
            : plan.shape.meterCount() / StormPlan.METERS_PER_CLIENT;
    int count =
        Math.max(
            MIN_SUBSCRIBERS_PER_SITE,
            Math.ceilDiv(totalCount, sites.size() * options.getShard().count()));
    List<StormSubscribers> groups = new ArrayList<>();
    for (String site : sites) {
      for (int index = 0; index < count; index++) {
        if (index % SUBSCRIBERS_PER_THREAD == 0) {
          ClientThread thread = new ClientThread(site, map.listNodes(), access.credentials());
          closeActions.push(thread::close);
          groups.add(new StormSubscribers(thread, model, timeline, errors));
        }
        groups.getLast().addSubscriber(options.getShard().index() * count + index);
      }
      groups.getLast().addRestorationSubscriber();
    }
    return groups;
  }

  private double measureGeneratorCores(StormClock clock) throws InterruptedException {
    Supplier<Duration> cpuTime =
        () -> ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    clock.sleepUntil(0);
    Duration initial = cpuTime.get();
    clock.sleepUntil(plan.schedule.windowMs());
    return (double) cpuTime.get().minus(initial).toMillis() / plan.schedule.windowMs();
  }

  private Control controlCluster(MeterModel model) throws IOException, InterruptedException {
    StormClock clock = model.clock;
    LocalCluster cluster = testbed == null ? null : testbed.getCluster();
    ServerMonitor monitor = new ServerMonitor(map.listNodes(), access.credentials(), cluster);
    TransformerMoves moves = new TransformerMoves(plan);
    CommandCheck commands = new CommandCheck(model, errors);
    if (rule != null) {
      rule.startReceiver(commands, clock);
    }
    Future<List<Integer>> kills =
        executor.submit(() ->
            cluster != null && plan.options.includes(Part.KILLS)
                ? monitor.killOwners(cluster, clock, plan.schedule, options.progress())
                : List.of());
    Future<?> changes =
        executor.submit(() -> {
          moves.applyChanges(session, map, clock, errors, options.progress());
          return null;
        });
    Future<Integer> outageCount = executor.submit(() -> check.checkOutages(model));
    ServerUsage servers = monitor.measureWindow(clock, plan.schedule, timeline);
    if (plan.options.includes(Part.CHECK)) {
      waitForResult(changes);
      options.progress().accept("checking every view");
      check.checkLiveViews(model, moves.listTransformers(moves.listDurationsMs().size()));
      if (rule != null
          && !Polling.waitUntil(() -> commands.listMissingSheds().length == 0, SHED_TIMEOUT)) {
        for (int transformer : commands.listMissingSheds()) {
          errors.addError(
              "an overloaded transformer was not shed", plan.getAddress(transformer)::toString);
        }
      }
    }
    return new Control(
        clock.windowStartUnixMs(),
        map.listNodes().stream().map(NodeInfo::name).toList(),
        servers,
        waitForResult(kills),
        moves.listDurationsMs(),
        waitForResult(outageCount),
        commands.countSheds(),
        rule == null ? List.of() : commands.listDelaysMs());
  }

  private Report createReport(StormResult result) throws IOException, InterruptedException {
    if (testbed == null && result.shard().count() > 1) {
      return new Report()
          .putNumber("generator_cpu_cores", result.generatorCores())
          .putValue(StormResult.KEY, result)
          .addErrors(result.errors());
    }
    List<StormResult> results = new ArrayList<>(List.of(result));
    results.addAll(children.waitForResults());
    Report report = new StormReport(results, List.of()).createReport(access, options.progress());
    if (testbed != null) {
      testbed.completeReport(report);
    }
    return report;
  }

  private static <T> T waitForResult(Future<T> task) throws IOException, InterruptedException {
    try {
      return task.get();
    } catch (ExecutionException exception) {
      throw new IOException(exception.getCause());
    }
  }
}
