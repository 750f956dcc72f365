package io.tieline.testkit.bench;

import io.tieline.client.transport.Credentials;
import io.tieline.devtools.local.LocalCluster;
import io.tieline.devtools.local.LocalNode;
import io.tieline.protocol.cluster.NodeInfo;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads the operating system's accounting of each server process that can be reached. */
interface ServerProbe {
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
  static ServerProbe forMetrics(List<NodeInfo> nodes, Credentials credentials) {
    HttpClient http = credentials.createHttpClient();
    return () -> {
      Map<String, Sample> samples = new ConcurrentHashMap<>();
      List<CompletableFuture<Void>> requests =
          nodes.stream()
              .map(node ->
                  http.sendAsync(
                          credentials
                              .createRequest(URI.create(node.httpUrl() + "/metrics"))
                              .timeout(Duration.ofSeconds(5))
                              .build(),
                          HttpResponse.BodyHandlers.ofString())
                      .thenAccept(response -> {
                        String text = response.body();
                        double cpuSeconds = findNumber(text, "process_cpu_seconds_total");
                        if (!Double.isNaN(cpuSeconds)) {
                          samples.put(
                              node.name() + findNumber(text, "process_start_time_seconds"),
                              new Sample(
                                  node.name(),
                                  cpuSeconds,
                                  Double.NaN,
                                  findNumber(text, "process_resident_memory_bytes"),
                                  System.nanoTime()));
                        }
                      })
                      // A node that is down has no sample, and the result says how many had one.
                      .exceptionally(failure -> null))
              .toList();
      requests.forEach(CompletableFuture::join);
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

  /** Returns the first value of {@code name}, after any labels in braces, or NaN. */
  private static double findNumber(String text, String name) {
    Matcher matcher =
        Pattern.compile("(?m)^" + name + "(?:\\{.*\\})?\\s+([0-9][0-9.eE+-]*)").matcher(text);
    return matcher.find() ? Double.parseDouble(matcher.group(1)) : Double.NaN;
  }
}
