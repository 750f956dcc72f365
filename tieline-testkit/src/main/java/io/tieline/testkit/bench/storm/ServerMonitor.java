package io.tieline.testkit.bench.storm;

import io.tieline.client.transport.Credentials;
import io.tieline.devtools.local.LocalCluster;
import io.tieline.devtools.process.JavaProcess;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.testkit.bench.LoopTaskProbe;
import io.tieline.testkit.bench.MetricsReader;
import io.tieline.testkit.bench.ServerProbe;
import io.tieline.testkit.bench.ServerUsage;
import io.tieline.testkit.bench.storm.Timeline.Series;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads every node's metrics each second, and stops the busiest owner of a local cluster. */
final class ServerMonitor {
  private final MetricsReader metrics;
  private final LoopTaskProbe loopTasks;
  private final ServerProbe probe;
  private final List<String> nodeNames;
  private final Map<String, Double> sourceCounts = new ConcurrentSkipListMap<>();
  private final Map<String, ServerProbe.Sample> lastSamples = new ConcurrentHashMap<>();

  ServerMonitor(List<NodeInfo> nodes, Credentials credentials, @Nullable LocalCluster cluster) {
    metrics = new MetricsReader(nodes, credentials);
    loopTasks = new LoopTaskProbe(metrics);
    probe = cluster == null ? ServerProbe.forMetrics(metrics) : ServerProbe.forProcesses(cluster);
    nodeNames = nodes.stream().map(NodeInfo::name).toList();
  }

  /** Returns at the end of the window. */
  @SuppressWarnings("FutureReturnValueIgnored")
  ServerUsage measureWindow(StormClock clock, StormSchedule schedule, Timeline timeline)
      throws IOException, InterruptedException {
    Map<String, ServerProbe.Sample> firstSamples = Map.of();
    for (long timeMs = clock.getLoadStartMs(); timeMs <= schedule.windowMs(); timeMs += 1_000) {
      clock.sleepUntil(timeMs);
      long sampledMs = timeMs - 1;
      metrics.requestTexts((node, text) -> {
        sourceCounts.put(node, MetricsReader.findNumber(text, "tieline_sources"));
        timeline.recordValue(
            Series.LOOP_TASK_US,
            sampledMs,
            Timeline.addLabel(
                (long) (loopTasks.addSample(node, text) * 1e6), nodeNames.indexOf(node)));
      });
      if (timeMs == 0) {
        firstSamples = probe.readSamples();
      }
    }
    long endNs = System.nanoTime();
    lastSamples.putAll(probe.readSamples());
    return ServerUsage.create(firstSamples, lastSamples, clock.windowStartNs(), endNs, Double.NaN);
  }

  /**
   * At each kill time, sends SIGSTOP to the node that owns the most meters, which leaves its
   * connections open. A new process replaces it later. Returns the seconds of the kills.
   */
  List<Integer> killOwners(
      LocalCluster cluster, StormClock clock, StormSchedule schedule, Consumer<String> progress)
      throws IOException, InterruptedException {
    List<Integer> killSeconds = new ArrayList<>();
    for (long killMs : schedule.listKillTimesMs()) {
      clock.sleepUntil(killMs);
      Map.Entry<String, Double> busiest =
          sourceCounts.entrySet().stream()
              .filter(entry -> !entry.getValue().isNaN())
              .max(Map.Entry.comparingByValue())
              .orElseThrow();
      JavaProcess process = cluster.getNode(busiest.getKey()).toProcess();
      process.sendSignal("STOP");
      killSeconds.add((int) (killMs / 1_000));
      progress.accept(
          "stopped "
              + busiest.getKey()
              + ", the owner of "
              + busiest.getValue().longValue()
              + " meters, at "
              + clock.getNowMs()
              + " ms");
      lastSamples.putAll(probe.readSamples());
      clock.sleepUntil(Math.min(killMs + StormSchedule.RESTART_DELAY_MS, schedule.windowMs()));
      process.kill();
      sourceCounts.remove(busiest.getKey());
      cluster.startNode(busiest.getKey());
    }
    return killSeconds;
  }
}
