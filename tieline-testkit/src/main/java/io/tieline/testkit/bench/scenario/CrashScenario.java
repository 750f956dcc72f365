package io.tieline.testkit.bench.scenario;

import io.tieline.devtools.local.LocalCluster;
import io.tieline.devtools.process.JavaProcess;
import io.tieline.testkit.bench.BenchOptions;
import io.tieline.testkit.bench.Harness;
import io.tieline.testkit.bench.Measurement;
import io.tieline.testkit.bench.Report;
import io.tieline.testkit.bench.Window;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/**
 * Kills the busiest node at full load and restarts it. Once it is ready again, the busiest of the
 * others is paused. The write pause is the longest time from a scheduled send to its
 * acknowledgement.
 */
final class CrashScenario implements Scenario {
  @Override
  public Report run(BenchOptions options) throws IOException, InterruptedException {
    if (options.requireLocal("crash").nodesPerSite() < 3) {
      throw new IllegalArgumentException("crash needs at least 3 nodes per site");
    }
    Duration phase = options.duration().dividedBy(6);
    try (Harness harness = Harness.start(options)) {
      LocalCluster cluster = harness.getLocalCluster();
      Window window = harness.openWindow();
      window.waitUntilElapsed(phase);
      String killedName = findBusiestNode(window, "");
      options.progress().accept("killing " + killedName);
      cluster.getNode(killedName).toProcess().kill();
      Thread.sleep(phase);
      long restartNs = System.nanoTime();
      cluster.startNode(killedName);
      cluster.waitUntilReady();
      double restartMs = (System.nanoTime() - restartNs) / 1e6;

      window.waitUntilElapsed(phase.multipliedBy(4));
      String pausedName = findBusiestNode(window, killedName);
      options.progress().accept("pausing " + pausedName);
      JavaProcess paused = cluster.getNode(pausedName).toProcess();
      paused.sendSignal("STOP");
      Thread.sleep(phase);
      paused.sendSignal("CONT");
      Thread.sleep(phase);

      Measurement measurement = window.close(Harness.MARKER_TIMEOUT);
      return harness
          .finish(measurement)
          .putNumber("write_pause_max_ms", measurement.getAckLatencyMs(100))
          .putNumber("restart_ms", restartMs)
          .putValue("killed_node", killedName)
          .putValue("paused_node", pausedName);
    }
  }

  private static String findBusiestNode(Window window, String excludedName) throws IOException {
    Map<String, Double> cores = new HashMap<>(window.readUsage().coresByNode());
    cores.remove(excludedName);
    return Collections.max(cores.entrySet(), Map.Entry.comparingByValue()).getKey();
  }
}
