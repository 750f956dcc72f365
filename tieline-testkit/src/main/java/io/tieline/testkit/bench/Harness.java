package io.tieline.testkit.bench;

import io.tieline.client.TielineClient;
import io.tieline.devtools.load.ClusterAccess;
import io.tieline.devtools.load.LoadCheck;
import io.tieline.devtools.load.LoadDriver;
import io.tieline.devtools.load.LoadOptions;
import io.tieline.devtools.load.MarkerPlan;
import io.tieline.devtools.local.LocalCluster;
import io.tieline.formats.EventFormat;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.TopologyGenerator;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.ingest.EventResult;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A cluster under load, with subscribers in every site. A scenario calls {@link #start}, measures
 * one or more {@link Window}s, and calls {@link #finish}, which checks every view.
 */
public final class Harness implements AutoCloseable {
  /** How long a marker may be outstanding after its window before it counts as never seen. */
  public static final Duration MARKER_TIMEOUT = Duration.ofSeconds(15);

  static final Duration CHECK_TIMEOUT = Duration.ofSeconds(60);

  private final BenchOptions options;
  private final Topology topology;

  /** What {@link #close} releases, newest first. */
  private final Deque<Runnable> closeActions;

  private final @Nullable LocalTestbed testbed;
  private final ClusterAccess access;
  private final List<NodeInfo> nodes;
  private final MetricsReader metrics;
  private final ServerProbe probe;
  private final LoadCheck check;
  private final MarkerPlan markers;
  private final LoadDriver driver;
  private final RegionObservers observers;
  private final ShardClock clock;
  private final ShardClock.Start start;

  private Harness(
      BenchOptions options,
      Topology topology,
      boolean burst,
      @Nullable EventFormat httpFormat,
      Deque<Runnable> closeActions)
      throws IOException, InterruptedException {
    this.options = options;
    this.topology = topology;
    this.closeActions = closeActions;
    LoadOptions load =
        new LoadOptions(
            topology,
            options.readingsPerSecond(),
            options.shape().seed(),
            options.getShard(),
            burst,
            options.gatewaysPerSite(),
            options.gatewayOptions(),
            options.sequenceMode(),
            httpFormat);
    List<String> sites = load.shard().selectSites(topology);
    clock = ShardClock.open(options);
    closeActions.push(clock::close);
    switch (options.target()) {
      case BenchOptions.Local local -> {
        testbed = LocalTestbed.start(options, local, topology);
        closeActions.push(testbed::close);
        access = testbed.createAccess();
      }
      case BenchOptions.Remote remote -> {
        testbed = null;
        access = remote.access();
      }
    }
    try (TielineClient client = access.connect(sites.getFirst())) {
      nodes = client.getMap().listNodes();
    }
    metrics =
        new MetricsReader(load.shard().index() == 0 ? nodes : List.of(), access.credentials());
    // A node's first scrape loads classes, which must not fall into a window.
    metrics.readTexts((nodeName, text) -> {});
    check = new LoadCheck(access, load, CHECK_TIMEOUT);
    if (testbed == null) {
      check.readInitialCounts();
      probe = load.shard().index() == 0 ? ServerProbe.forMetrics(metrics) : Map::of;
    } else {
      probe = ServerProbe.forProcesses(testbed.getCluster());
    }
    options.progress().accept("sending the first reading of each meter");
    markers = MarkerPlan.create(topology, burst ? load.getCycleNs() : 0);
    driver = LoadDriver.connect(access, load, markers);
    closeActions.push(driver::close);
    start = clock.waitForShards(ShardClock.Barrier.LOAD_START);
    driver.start(start.timeNs());
    int groupCount = sites.size() * load.shard().count();
    observers =
        createObservers(
            Math.max(1, Math.ceilDiv(options.subscriberCount(), groupCount)), options.progress());
    options.progress().accept("warming up for " + options.warmUp().toSeconds() + " s");
    TimeUnit.NANOSECONDS.sleep(start.timeNs() + options.warmUp().toNanos() - System.nanoTime());
  }

  /** Starts the cluster and a steady load on the generated grid, and returns after the warm-up. */
  public static Harness start(BenchOptions options) throws IOException, InterruptedException {
    return start(options, TopologyGenerator.generate(options.shape()), false);
  }

  public static Harness start(BenchOptions options, Topology topology, boolean burst)
      throws IOException, InterruptedException {
    return start(options, topology, burst, null);
  }

  /** With {@code httpFormat}, the gateways post over HTTP. */
  public static Harness start(
      BenchOptions options, Topology topology, boolean burst, @Nullable EventFormat httpFormat)
      throws IOException, InterruptedException {
    Deque<Runnable> closeActions = new ArrayDeque<>();
    try {
      return new Harness(options, topology, burst, httpFormat, closeActions);
    } catch (IOException | InterruptedException | RuntimeException exception) {
      closeActions.forEach(Runnable::run);
      throw exception;
    }
  }

  /** Subscribes to every region in each site of this shard, until the harness closes. */
  public RegionObservers createObservers(int subscribersPerSite, Consumer<String> progress) {
    RegionObservers created =
        new RegionObservers(topology.listRegionIds(), markers, start.timeNs(), progress);
    closeActions.push(created::close);
    for (String site : options.getShard().selectSites(topology)) {
      created.addSubscribers(createSubscriberGroup(site), subscribersPerSite);
    }
    return created;
  }

  /** Creates an empty group of subscribers, which closes with the harness. */
  public SubscriberGroup createSubscriberGroup(String site) {
    SubscriberGroup group = new SubscriberGroup(site, nodes, access.credentials());
    closeActions.push(group::close);
    return group;
  }

  public Window openWindow() throws IOException {
    LocalTestbed local = testbed;
    return new Window(
        driver,
        observers,
        probe,
        new LoopTaskProbe(metrics),
        () -> local == null ? Double.NaN : local.getCluster().getNetwork().getCrossSiteBytes());
  }

  /** Measures the next {@code duration}. */
  public Measurement measureWindow(Duration duration) throws IOException, InterruptedException {
    options.progress().accept("measuring for " + duration.toSeconds() + " s");
    Window window = openWindow();
    window.waitUntilElapsed(duration);
    return window.close(MARKER_TIMEOUT);
  }

  /** Stops the load, checks every view, and reports {@code measurement}. */
  public Report finish(Measurement measurement) throws IOException, InterruptedException {
    Report report = new Report(measurement);
    options
        .progress()
        .accept(
            String.format(
                Locale.ROOT,
                "%.0f readings/s, lag p99 %.1f ms; checking every view",
                measurement.readingsPerSecond(),
                measurement.getLagMs(99)));
    clock.waitForShards(ShardClock.Barrier.LOAD_END);
    LoadCheck.Outcome outcome = check.checkViews(driver);
    report
        .addErrors(outcome.mismatches())
        .putNumber("checked_view_count", outcome.checkedViewCount())
        .putNumber("refused_reading_count", driver.countRefusals())
        .putNumber("resent_reading_count", driver.countResults(EventResult.OVERLOADED));
    if (testbed != null) {
      testbed.completeReport(report);
    }
    if (options.getShard().count() > 1) {
      report.putValue(ShardResult.KEY, ShardResult.create(options, start, measurement, outcome));
    }
    return report;
  }

  /** Returns the cluster of a {@link BenchOptions.Local} target. */
  public LocalCluster getLocalCluster() {
    return Objects.requireNonNull(testbed).getCluster();
  }

  public double getClusterStartSeconds() {
    return Objects.requireNonNull(testbed).getStartSeconds();
  }

  public ClusterAccess getAccess() {
    return access;
  }

  public List<NodeInfo> getNodes() {
    return nodes;
  }

  public Topology getTopology() {
    return topology;
  }

  public LoadCheck getCheck() {
    return check;
  }

  public HistorySample readHistory() {
    return HistorySample.read(metrics);
  }

  public LoadDriver getDriver() {
    return driver;
  }

  public RegionObservers getObservers() {
    return observers;
  }

  @Override
  public void close() {
    closeActions.forEach(Runnable::run);
  }
}
