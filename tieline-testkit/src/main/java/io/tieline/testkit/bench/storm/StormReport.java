package io.tieline.testkit.bench.storm;

import io.tieline.devtools.load.ClusterAccess;
import io.tieline.grid.topology.Transformer;
import io.tieline.testkit.bench.Report;
import io.tieline.testkit.bench.ShardResult;
import io.tieline.testkit.bench.storm.StormPlan.Role;
import io.tieline.testkit.bench.storm.StormResult.Control;
import io.tieline.testkit.bench.storm.Timeline.Series;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Combines the results of all shards of a storm, and checks the cluster's reading counts. */
public final class StormReport {
  private static final String ROW_FORMAT = "%4s %8s %8s %8s %6s %6s %6s %7s %7s %5s %6s  %s";

  private final List<StormResult> results;
  private final Control control;
  private final StormPlan plan;
  private final TransformerMoves moves;
  private final List<Transformer> finalTransformers;
  private final Timeline timeline;
  private final LagHistograms lags = new LagHistograms();
  private final StaleReads staleReads = new StaleReads();
  private final List<Long> killTimesMs = new ArrayList<>();
  private final int windowSeconds;
  private final Report report = new Report();

  /** {@code killTimesUnixMs} are those of faults from outside. */
  StormReport(List<StormResult> results, List<Long> killTimesUnixMs) {
    this.results = results;
    StormResult first = results.getFirst();
    ShardResult.checkShards(
        results.stream().map(StormResult::shard).toList(),
        results.stream()
            .map(result -> List.of(result.shape(), result.options(), result.windowMs()))
            .toList());
    control =
        results.stream().map(StormResult::control).filter(Objects::nonNull).findAny().orElseThrow();
    plan = new StormPlan(first.shape(), first.options(), new StormSchedule(first.windowMs()));
    moves = new TransformerMoves(plan);
    finalTransformers = moves.listTransformers(control.changeDurationsMs().size());
    windowSeconds = (int) (first.windowMs() / 1_000);
    timeline = new Timeline(plan.schedule);
    for (StormResult result : results) {
      timeline.importValues(result.timeline());
      lags.importHistograms(result.lags());
      staleReads.importCounts(result.staleReads());
      report.addErrors(result.errors());
    }
    control.killSeconds().forEach(second -> killTimesMs.add(1_000L * second));
    for (long unixMs : killTimesUnixMs) {
      killTimesMs.add(unixMs - control.windowStartUnixMs());
      if (killTimesMs.getLast() < 0 || killTimesMs.getLast() >= first.windowMs()) {
        throw new IllegalArgumentException(
            "the kill at Unix time "
                + unixMs
                + " ms is outside the window, which started at "
                + control.windowStartUnixMs());
      }
    }
  }

  /** Returns whether {@code file} is the output of a shard of a storm. */
  public static boolean isStormFile(Path file) throws IOException {
    return Files.readString(file).contains('"' + StormResult.KEY + '"');
  }

  /** Merges the JSON outputs of all shards. {@code progress} gets the lines of the timeline. */
  public static Report mergeFiles(
      List<Path> files,
      ClusterAccess cluster,
      List<Long> killTimesUnixMs,
      Consumer<String> progress)
      throws IOException, InterruptedException {
    List<StormResult> results = new ArrayList<>();
    for (Path file : files) {
      results.add(ShardResult.readFile(file, StormResult.KEY, StormResult.class));
    }
    return new StormReport(results, killTimesUnixMs).createReport(cluster, progress);
  }

  Report createReport(ClusterAccess cluster, Consumer<String> progress)
      throws IOException, InterruptedException {
    progress.accept(
        ROW_FORMAT.formatted(
            "s",
            "current",
            "backlog",
            "refused",
            "ack",
            "http",
            "lag",
            "regions",
            "others",
            "late",
            "task",
            "node, slowest marker, stale reads by cause"));
    IntStream.rangeClosed(-1, windowSeconds).mapToObj(this::formatSecond).forEach(progress);
    addLags();
    addStaleReads();
    addBacklog();
    addResources();
    ErrorLog errors = new ErrorLog(progress);
    if (plan.options.variant() == StormOptions.Variant.RECORDED) {
      RecordCheck.checkRecord(
          new MeterModel(plan, new StormClock(0, control.windowStartUnixMs(), 0)),
          cluster,
          errors,
          report,
          progress);
    }
    int viewCount =
        !plan.options.includes(StormOptions.Part.CHECK)
            ? 0
            : new StormCheck(plan, cluster, errors)
                .checkFinalViews(
                    new MeterModel(plan, new StormClock(0, control.windowStartUnixMs(), 0)),
                    finalTransformers,
                    index ->
                        results.stream()
                            .mapToLong(result -> result.readingCounts().get(index))
                            .sum());
    return report
        .putNumber("kill_count", killTimesMs.size())
        .putNumber("topology_change_count", control.changeDurationsMs().size())
        .putNumber(
            "skipped_topology_change_count",
            moves.getChangeCount() - control.changeDurationsMs().size())
        .putNumber("topology_change_p50_ms", findPercentile(control.changeDurationsMs(), 50))
        .putNumber("topology_change_max_ms", findPercentile(control.changeDurationsMs(), 100))
        .putNumber("shed_count", control.shedCount())
        .putNumber("command_delay_p50_ms", findPercentile(control.commandDelaysMs(), 50))
        .putNumber("command_delay_p90_ms", findPercentile(control.commandDelaysMs(), 90))
        .putNumber("command_delay_p99_ms", findPercentile(control.commandDelaysMs(), 99))
        .putNumber("command_delay_max_ms", findPercentile(control.commandDelaysMs(), 100))
        .putNumber("cold_start_ms", timeline.getValue(Series.NOT_CURRENT_MS, -1))
        .putValue(
            "warm_up_stale_seconds",
            BitSet.valueOf(new long[] {timeline.getValue(Series.STALE_REGION_SECONDS, -1)}).stream()
                .boxed()
                .toList())
        .putNumber("gateway_count", plan.gateways.size())
        .putNumber("checked_view_count", viewCount)
        .putNumber("checked_outage_count", control.checkedOutageCount())
        .putNumber("window_s", windowSeconds)
        .putValue("window_start_unix_ms", control.windowStartUnixMs())
        .addErrors(errors.listErrors());
  }

  /** Returns NaN if {@code values} is empty. */
  private static double findPercentile(List<Long> values, int percentile) {
    return values.stream()
        .mapToDouble(Long::doubleValue)
        .sorted()
        .skip(Math.max(0, Math.ceilDiv(values.size() * percentile, 100) - 1))
        .findFirst()
        .orElse(Double.NaN);
  }

  private void addLags() {
    IntPredicate isFailover =
        second ->
            killTimesMs.stream()
                .anyMatch(killMs ->
                    1_000L * (second + 1) > killMs
                        && 1_000L * second < killMs + StormSchedule.FAILOVER_MS);
    double restorationMs =
        (double)
            Timeline.extractValue(
                timeline.combineRange(Series.RESTORATION_LAG_MS, 0, timeline.getEndSecond()));
    report
        .putNumber(
            "readings_per_s",
            (combineWindow(Series.CURRENT_READINGS) + combineWindow(Series.BACKLOG_READINGS))
                / windowSeconds)
        .putNumber("lag_p50_ms", lags.findWorstLagMs(_ -> true, 50))
        .putNumber("lag_p99_ms", lags.findWorstLagMs(_ -> true, 99))
        .putNumber("lag_max_ms", lags.findWorstLagMs(_ -> true, 100))
        .putNumber("healthy_lag_p99_ms", lags.findWorstLagMs(isFailover.negate(), 99))
        .putNumber("healthy_lag_max_ms", lags.findWorstLagMs(isFailover.negate(), 100))
        .putNumber("failover_lag_p99_ms", lags.findWorstLagMs(isFailover, 99))
        .putNumber("failover_lag_max_ms", lags.findWorstLagMs(isFailover, 100))
        .putNumber(
            "restoration_lag_max_ms",
            restorationMs >= LagHistograms.NEVER_SEEN_MS ? Double.POSITIVE_INFINITY : restorationMs)
        .putNumber("unflagged_lag_max_ms", combineWindow(Series.UNFLAGGED_LAG_MS))
        .putNumber(
            "lag_error_bound_ms",
            2 * results.stream().mapToDouble(StormResult::clockErrorMs).max().orElseThrow())
        .putNumber(
            "ack_max_ms",
            Math.max(combineWindow(Series.ACK_MS), combineWindow(Series.HTTP_ACK_MS)));
  }

  private void addStaleReads() {
    Map<String, Long> countsByPhase = new LinkedHashMap<>();
    for (int second = 0; second < windowSeconds; second++) {
      countsByPhase.merge(
          plan.schedule.getPhase(1_000L * second).name().toLowerCase(Locale.ROOT),
          timeline.getValue(Series.STALE_REGION_READS, second)
              + timeline.getValue(Series.STALE_OTHER_READS, second),
          Long::sum);
    }
    double staleCount =
        combineWindow(Series.STALE_REGION_READS) + combineWindow(Series.STALE_OTHER_READS);
    report
        .putNumber("stale_read_count", staleCount)
        .putNumber("stale_region_read_count", combineWindow(Series.STALE_REGION_READS))
        .putValue("stale_read_counts_by_phase", countsByPhase)
        .putValue("stale_read_counts_by_cause", staleReads.countByCause(0, windowSeconds))
        .putNumber("false_stale_fraction", staleCount / combineWindow(Series.READS))
        .putNumber("stale_max_ms", combineWindow(Series.STALE_DURATION_MS));
  }

  private void addBacklog() {
    long totalCount = plan.countMeters(Role::hasBacklog) * plan.schedule.getBufferedCycleCount();
    long savedCount = timeline.combineRange(Series.BACKLOG_READINGS, 0, windowSeconds);
    int lastSecond =
        IntStream.range(0, windowSeconds)
            .filter(second ->
                savedCount < totalCount || timeline.getValue(Series.BACKLOG_READINGS, second) > 0)
            .max()
            .orElse(windowSeconds);
    report
        .putValue("backlog_reading_count", totalCount)
        .putValue("unsaved_backlog_reading_count", totalCount - savedCount)
        .putNumber(
            "backlog_readings_per_s",
            savedCount / (lastSecond + 1 - plan.schedule.getBacklogStartMs() / 1e3))
        .putNumber("refused_reading_count", combineWindow(Series.REFUSED_READINGS));
    if (savedCount != totalCount) {
      report.addErrors(
          List.of(
              savedCount
                  + " of "
                  + totalCount
                  + " buffered readings were saved within the window"));
    }
  }

  private void addResources() {
    report
        .putNumber(
            "max_loop_task_ms",
            Timeline.extractValue(timeline.combineRange(Series.LOOP_TASK_US, 0, windowSeconds))
                / 1e3)
        .putNumber("server_cpu_cores", control.servers().sumCores())
        .putNumber(
            "max_node_cpu_cores",
            control.servers().coresByNode().values().stream()
                .max(Double::compare)
                .orElse(Double.NaN))
        .putNumber("compiler_cpu_cores", control.servers().compilerCores())
        .putNumber("server_rss_mib", control.servers().sumRssMib())
        .putNumber(
            "generator_cpu_cores", results.stream().mapToDouble(StormResult::generatorCores).sum())
        .putNumber("generator_delay_max_ms", combineWindow(Series.GENERATOR_DELAY_MS));
  }

  private double combineWindow(Series series) {
    return (double) timeline.combineRange(series, 0, windowSeconds);
  }

  private String formatSecond(int second) {
    long lag = timeline.getValue(Series.LAG_MS, second);
    long task = timeline.getValue(Series.LOOP_TASK_US, second);
    StringJoiner notes =
        new StringJoiner(" ").add(control.nodeNames().get(Timeline.extractLabel(task)));
    if (lag > 0) {
      int transformer = plan.findTransformer(Timeline.extractLabel(lag));
      String site = plan.getTransformer(transformer).site();
      String finalSite = finalTransformers.get(transformer).site();
      notes.add(
          plan.getMeterId(Timeline.extractLabel(lag))
              + "@"
              + site
              + (site.equals(finalSite) ? "" : ">" + finalSite));
    }
    staleReads
        .countByCause(second, second + 1)
        .forEach((cause, count) -> notes.add(cause + "=" + count));
    if (killTimesMs.stream().anyMatch(killMs -> killMs / 1_000 == second)) {
      notes.add("KILL");
    }
    return ROW_FORMAT.formatted(
        second < 0 ? "<0" : second,
        timeline.getValue(Series.CURRENT_READINGS, second),
        timeline.getValue(Series.BACKLOG_READINGS, second),
        timeline.getValue(Series.REFUSED_READINGS, second),
        timeline.getValue(Series.ACK_MS, second),
        timeline.getValue(Series.HTTP_ACK_MS, second),
        Timeline.extractValue(lag),
        timeline.getValue(Series.STALE_REGION_READS, second),
        timeline.getValue(Series.STALE_OTHER_READS, second),
        timeline.getValue(Series.GENERATOR_DELAY_MS, second),
        Timeline.extractValue(task) / 1_000,
        notes);
  }
}
