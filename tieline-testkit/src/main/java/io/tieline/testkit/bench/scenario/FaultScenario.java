package io.tieline.testkit.bench.scenario;

import io.tieline.admin.AdminSession;
import io.tieline.api.ActorAddress;
import io.tieline.devtools.local.LocalCluster;
import io.tieline.devtools.process.Polling;
import io.tieline.grid.actors.GridTypes;
import io.tieline.protocol.admin.ClusterStatus;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.testkit.bench.BenchOptions;
import io.tieline.testkit.bench.Harness;
import io.tieline.testkit.bench.RegionObservers;
import io.tieline.testkit.bench.Report;
import io.tieline.testkit.bench.Window;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Injects each {@link EverydayFault} in turn under load, and lets the cluster recover between them.
 */
public final class FaultScenario implements Scenario {
  /** The time after a fault's last step from which its lag is measured. */
  private static final Duration SETTLING_DURATION = Duration.ofSeconds(3);

  private static final Duration MARKER_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(60);
  private static final int MIN_NODES_PER_SITE = 3;

  /** A fault and its node; {@code nodeName} is empty for the owner of a region. */
  private record Step(EverydayFault fault, String nodeName) {}

  private record Result(
      EverydayFault fault,
      String nodeName,
      double staleMaxMs,
      double staleFraction,
      double lagP99Ms,
      double healthyLagP99Ms) {
    Map<String, @Nullable Object> toMap() {
      Map<String, @Nullable Object> figures = new LinkedHashMap<>();
      figures.put("fault", fault.getName());
      figures.put("node", nodeName);
      figures.put("stale_max_ms", Report.roundFigure(staleMaxMs));
      figures.put("stale_fraction", Report.roundFigure(staleFraction));
      figures.put("lag_p99_ms", Report.roundFigure(lagP99Ms));
      figures.put("healthy_lag_p99_ms", Report.roundFigure(healthyLagP99Ms));
      return figures;
    }
  }

  private final List<Step> steps;

  /** Each of {@code faults} is {@code FAULT} or {@code FAULT@NODE}; an empty list selects all. */
  public FaultScenario(List<String> faults) {
    steps =
        faults.isEmpty()
            ? Arrays.stream(EverydayFault.values()).map(fault -> new Step(fault, "")).toList()
            : faults.stream().map(FaultScenario::parseStep).toList();
  }

  @Override
  public int getDefaultNodesPerSite() {
    return 6;
  }

  @Override
  public Report run(BenchOptions options) throws IOException, InterruptedException {
    Duration lagDuration = options.duration().dividedBy(6);
    try (Harness harness = Harness.start(options.withTarget(createTarget(options)));
        AdminSession session =
            new AdminSession(harness.getAccess().credentials(), RECOVERY_TIMEOUT)) {
      RegionObservers observers = harness.createObservers(1, line -> {});
      List<Result> results = new ArrayList<>();
      List<String> errors = new ArrayList<>();
      Window window = harness.openWindow();
      for (Step step : steps) {
        Thread.sleep(SETTLING_DURATION);
        double healthyLagMs = observers.measureLagP99Ms(lagDuration, MARKER_TIMEOUT);
        String nodeName =
            step.nodeName().isEmpty()
                ? findRegionOwner(harness, session, results.size())
                : step.nodeName();
        options.progress().accept("injecting " + step.fault().getName() + " at " + nodeName);
        window.readUsage();
        results.add(
            measureFault(
                harness.getLocalCluster(),
                observers,
                new Step(step.fault(), nodeName),
                lagDuration,
                healthyLagMs));
        options.progress().accept(results.getLast().toMap().toString());

        long repairNs = System.nanoTime();
        if (!Polling.waitUntil(() -> observers.hasSeenMarkers(repairNs), RECOVERY_TIMEOUT)
            || !waitUntilHealthy(harness, session)) {
          errors.add(
              "the cluster did not recover within "
                  + RECOVERY_TIMEOUT.toSeconds()
                  + " s after the fault "
                  + step.fault().getName());
          break;
        }
      }
      // During a power loss no path to the site's data exists, so its regions must be stale.
      double staleMaxMs =
          results.stream()
              .filter(result -> result.fault() != EverydayFault.POWER_LOSS)
              .mapToDouble(Result::staleMaxMs)
              .max()
              .orElse(Double.NaN);
      return harness
          .finish(window.close(Harness.MARKER_TIMEOUT))
          .putNumber("stale_max_ms", staleMaxMs)
          .putValue("faults", results.stream().map(Result::toMap).toList())
          .addErrors(errors);
    }
  }

  private static Step parseStep(String text) {
    String[] parts = text.split("@", 2);
    return new Step(EverydayFault.parseName(parts[0]), parts.length == 2 ? parts[1] : "");
  }

  private static BenchOptions.Local createTarget(BenchOptions options) {
    BenchOptions.Local local = options.requireLocal("faults").withInSiteEmulation();
    if (local.nodesPerSite() < MIN_NODES_PER_SITE) {
      throw new IllegalArgumentException(
          "faults needs at least "
              + MIN_NODES_PER_SITE
              + " nodes per site, got "
              + local.nodesPerSite());
    }
    // As in the other scenarios, the optimizing compiler stays on up to two nodes per core.
    return options.shape().listSites().size() * local.nodesPerSite()
            <= 2 * Runtime.getRuntime().availableProcessors()
        ? local.withJvmOptions(List.of("-XX:TieredStopAtLevel=4"))
        : local;
  }

  private static Result measureFault(
      LocalCluster cluster,
      RegionObservers observers,
      Step step,
      Duration lagDuration,
      double healthyLagMs)
      throws IOException, InterruptedException {
    long firstReadCount = observers.getReadCount();
    long firstStaleCount = observers.getStaleReadCount();
    try (StaleTimeSampler sampler = new StaleTimeSampler(observers.listRegionSubscriptions())) {
      EverydayFault.Repair repair =
          step.fault().injectFault(cluster, cluster.getNode(step.nodeName()));
      Thread.sleep(SETTLING_DURATION);
      double lagMs =
          observers.measureLagP99Ms(
              lagDuration,
              step.fault() == EverydayFault.POWER_LOSS ? RECOVERY_TIMEOUT : MARKER_TIMEOUT);
      repair.run();
      cluster.startProcesses();
      // A node that returns can disturb the others as much as one that fails.
      Thread.sleep(SETTLING_DURATION);
      return new Result(
          step.fault(),
          step.nodeName(),
          Collections.max(sampler.getLongestMs().values()),
          (double) (observers.getStaleReadCount() - firstStaleCount)
              / (observers.getReadCount() - firstReadCount),
          lagMs,
          healthyLagMs);
    }
  }

  /** Returns the owner of the region with the index {@code stepIndex}, modulo their number. */
  private static String findRegionOwner(Harness harness, AdminSession session, int stepIndex)
      throws IOException, InterruptedException {
    List<String> regionIds = harness.getTopology().listRegionIds();
    ActorAddress region =
        new ActorAddress(GridTypes.REGION, regionIds.get(stepIndex % regionIds.size()));
    ClusterMap map = session.fetchMap(harness.getAccess().urls());
    int partitionId = Objects.requireNonNull(map.findPinnedView(region)).partitionId();
    return session
        .runOperation(admin -> ClusterStatus.collectSite(admin, map.getHomeSite(partitionId)))
        .groups()
        .stream()
        .filter(group -> group.id() == partitionId)
        .map(group -> Objects.requireNonNullElse(group.owner(), group.replicas().getFirst()))
        .findFirst()
        .orElseThrow();
  }

  private static boolean waitUntilHealthy(Harness harness, AdminSession session)
      throws IOException, InterruptedException {
    long startNs = System.nanoTime();
    ClusterMap map = session.fetchMap(harness.getAccess().urls());
    while (!session.runOperation(admin -> ClusterStatus.collect(admin, map)).healthy()) {
      if (System.nanoTime() - startNs > RECOVERY_TIMEOUT.toNanos()) {
        return false;
      }
      Thread.sleep(Duration.ofMillis(200));
    }
    return true;
  }
}
