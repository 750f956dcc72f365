package io.tieline.testkit.bench;

import static io.tieline.testkit.bench.MetricsReader.findNumber;

import io.tieline.devtools.local.LocalCluster;
import io.tieline.devtools.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Reads the operating system's accounting of each server process that can be reached. */
public interface ServerProbe {
  /**
   * The counters of one process at one time.
   *
   * @param cpuSeconds user and system time of all threads, the compiler and the collector included
   * @param compilerSeconds the compiler's part of that; NaN if unknown
   */
  record Sample(
      String nodeName, double cpuSeconds, double compilerSeconds, double rssBytes, long timeNs) {}

  /** Returns a sample per process, by a key that tells a restarted process from its predecessor. */
  Map<String, Sample> readSamples() throws IOException;

  static ServerProbe forProcesses(LocalCluster cluster) {
    return () -> {
      Map<String, Sample> samples = new ConcurrentHashMap<>();
      for (LocalNode node : cluster.getNodes()) {
        Duration cpuTime =
            ProcessHandle.of(node.pid())
                .flatMap(process -> process.info().totalCpuDuration())
                .orElse(null);
        if (cpuTime != null) {
          samples.put(
              Long.toString(node.pid()),
              new Sample(
                  node.name(),
                  cpuTime.toNanos() / 1e9,
                  readCompilerSeconds(node.pid()),
                  readRssBytes(node.pid()),
                  System.nanoTime()));
        }
      }
      return samples;
    };
  }

  /** Each node reports its own process through {@code /metrics}. */
  static ServerProbe forMetrics(MetricsReader reader) {
    return () -> {
      Map<String, Sample> samples = new ConcurrentHashMap<>();
      reader.readTexts((nodeName, text) -> {
        double cpuSeconds = findNumber(text, "process_cpu_seconds_total");
        if (!Double.isNaN(cpuSeconds)) {
          samples.put(
              nodeName + findNumber(text, "process_start_time_seconds"),
              new Sample(
                  nodeName,
                  cpuSeconds,
                  Double.NaN,
                  findNumber(text, "process_resident_memory_bytes"),
                  System.nanoTime()));
        }
      });
      return samples;
    };
  }

  /** Returns NaN where the system has no {@code /proc}, or if a thread ends during the call. */
  private static double readCompilerSeconds(long pid) {
    try (Stream<Path> threads = Files.list(Path.of("/proc", Long.toString(pid), "task"))) {
      long totalNs = 0;
      for (Path thread : threads.toList()) {
        if (Files.readString(thread.resolve("comm")).contains("CompilerThre")) {
          totalNs += Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ", 2)[0]);
        }
      }
      return totalNs / 1e9;
    } catch (IOException exception) {
      return Double.NaN;
    }
  }

  /** Returns NaN where the system has no {@code /proc}. */
  private static double readRssBytes(long pid) {
    try {
      return 1_024
          * findNumber(Files.readString(Path.of("/proc", Long.toString(pid), "status")), "VmRSS:");
    } catch (IOException exception) {
      return Double.NaN;
    }
  }
}
