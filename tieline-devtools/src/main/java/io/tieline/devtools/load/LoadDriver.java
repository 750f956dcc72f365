package io.tieline.devtools.load;

import io.tieline.grid.topology.Transformer;
import io.tieline.protocol.ingest.EventResult;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Drives a cluster with the traffic of {@link LoadOptions}, one thread per gateway. Call {@link
 * #connect}, {@link #start}, and later {@link #stop} or {@link #close}, all from one thread.
 */
public final class LoadDriver implements AutoCloseable {
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(120);

  private interface GatewayTask {
    void run(Gateway gateway) throws IOException, InterruptedException;
  }

  private final List<Gateway> gateways = new CopyOnWriteArrayList<>();
  private final Recorder latenciesUs = new Recorder(3);
  private final List<Future<?>> tasks = new ArrayList<>();
  private final ExecutorService executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("gateway-", 0).daemon().factory());
  private LoadOptions options;
  private long startNs;
  private volatile boolean stopped;

  private LoadDriver(LoadOptions options) {
    this.options = options;
  }

  /** Connects the gateways, and returns once every meter has one new saved reading. */
  public static LoadDriver connect(ClusterAccess cluster, LoadOptions options, MarkerPlan markers)
      throws IOException, InterruptedException {
    LoadDriver driver = new LoadDriver(options);
    try {
      for (List<Transformer> transformers :
          options.shard().selectGateways(options.topology(), options.gatewaysPerSite())) {
        driver.tasks.add(
            driver.executor.submit(() -> {
              Gateway gateway =
                  new Gateway(cluster, options, transformers, markers, driver.latenciesUs);
              driver.gateways.add(gateway);
              gateway.sendFirstReadings();
              return null;
            }));
      }
      driver.stop();
      if (!driver.countFailures().isEmpty()) {
        throw new IOException(
            "the cluster did not save the first readings: "
                + driver.countFailures()
                + "; the load needs the topology that the cluster was created with");
      }
      return driver;
    } catch (IOException | InterruptedException | RuntimeException exception) {
      driver.close();
      throw exception;
    }
  }

  /**
   * Starts the traffic and the markers at {@code newStartNs}, a time of {@link System#nanoTime}.
   */
  public void start(long newStartNs) {
    startNs = newStartNs;
    startTraffic(newStartNs);
  }

  /** Continues at another rate over the whole grid. Readings that are overdue are never sent. */
  public void changeRate(double readingsPerSecond) throws IOException, InterruptedException {
    joinTasks();
    options = options.withRate(readingsPerSecond);
    startTraffic(System.nanoTime());
  }

  /** Like {@link #changeRate}, with only {@code reportingShare} of the meters from now on. */
  public void changeRate(double readingsPerSecond, double reportingShare)
      throws IOException, InterruptedException {
    joinTasks();
    gateways.forEach(gateway -> gateway.setReportingShare(reportingShare));
    changeRate(readingsPerSecond);
  }

  /** Every meter draws about {@code powerW} from the Unix time {@code fromMs} on. */
  public void scheduleSurge(long fromMs, int powerW) throws IOException, InterruptedException {
    joinTasks();
    gateways.forEach(gateway -> gateway.scheduleSurge(fromMs, powerW));
    startTraffic(System.nanoTime());
  }

  private void startTraffic(long scheduleStartNs) {
    long cycleNs = options.getCycleNs();
    long spreadNs = options.burst() ? Math.min(cycleNs, LoadOptions.BURST_SPREAD_NS) : cycleNs;
    startTasks(gateway ->
        gateway.sendTraffic(
            new Schedule(scheduleStartNs, cycleNs, spreadNs, gateway.getStates().count),
            startNs,
            () -> stopped));
  }

  /** After {@link #stop}, sends each meter's last values again once per {@code cycleNs}. */
  void repeatReadings(long cycleNs) {
    startTasks(gateway ->
        gateway.repeatReadings(
            new Schedule(System.nanoTime(), cycleNs, cycleNs, gateway.getStates().count),
            () -> stopped));
  }

  /** Ends the traffic, and waits until every reading that was sent has its result. */
  public void stop() throws IOException, InterruptedException {
    joinTasks();
    for (Gateway gateway : gateways) {
      if (!gateway.flush(DRAIN_TIMEOUT)) {
        throw new IOException(
            "readings were still unacknowledged after " + DRAIN_TIMEOUT.toSeconds() + " s");
      }
    }
  }

  private void startTasks(GatewayTask task) {
    stopped = false;
    for (Gateway gateway : gateways) {
      tasks.add(
          executor.submit(() -> {
            task.run(gateway);
            return null;
          }));
    }
  }

  private void joinTasks() throws IOException, InterruptedException {
    stopped = true;
    try {
      for (Future<?> task : tasks) {
        task.get(DRAIN_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      }
    } catch (ExecutionException exception) {
      throw new IOException(exception.getCause());
    } catch (TimeoutException exception) {
      throw new IOException(
          "a gateway was still blocked after " + DRAIN_TIMEOUT.toSeconds() + " s", exception);
    }
    tasks.clear();
  }

  /** Makes the gateways of {@code site} keep their readings from now on. Call it at most once. */
  public void recordReadings(String site) {
    setReplayMode(site, ReplayBuffer.Mode.RECORDING);
  }

  /** Makes those gateways send the kept readings again, as backfill. */
  public void replayReadings(String site) {
    setReplayMode(site, ReplayBuffer.Mode.REPLAYING);
  }

  private void setReplayMode(String site, ReplayBuffer.Mode mode) {
    gateways.stream()
        .filter(gateway -> gateway.getStates().transformers.getFirst().site().equals(site))
        .forEach(gateway -> gateway.getReplayBuffer().mode = mode);
  }

  /**
   * Returns how many readings may have been saved a second time, after a loss. Call it after {@link
   * #stop}.
   */
  long countReplayedReadings() {
    return gateways.stream()
        .mapToLong(gateway -> gateway.getReplayBuffer().getReplayedCount())
        .sum();
  }

  public LoadOptions getOptions() {
    return options;
  }

  /** Returns the number of readings that have had {@code result} so far. */
  public long countResults(EventResult result) {
    return gateways.stream().mapToLong(gateway -> gateway.getCounters().getCount(result)).sum();
  }

  /** Returns how often a reading has had a result that asks for a retry. */
  public long countRefusals() {
    return Arrays.stream(EventResult.values())
        .filter(EventResult::isRetryable)
        .mapToLong(this::countResults)
        .sum();
  }

  /** Returns the numbers of rejected readings, by result. */
  public Map<String, Long> countFailures() {
    Map<String, Long> counts = new TreeMap<>();
    for (EventResult result : EventResult.values()) {
      if (!result.isAcknowledged() && !result.isRetryable() && countResults(result) > 0) {
        counts.put(result.name().toLowerCase(Locale.ROOT), countResults(result));
      }
    }
    return counts;
  }

  /** Returns sampled microseconds from scheduled send to result, since the previous call. */
  public Histogram takeLatencies() {
    return latenciesUs.getIntervalHistogram();
  }

  /** Returns what each gateway has sent. Call it after {@link #stop}. */
  List<MeterStates> listStates() {
    return gateways.stream().map(Gateway::getStates).toList();
  }

  @Override
  public void close() {
    stopped = true;
    executor.shutdownNow();
    gateways.forEach(Gateway::close);
  }
}
