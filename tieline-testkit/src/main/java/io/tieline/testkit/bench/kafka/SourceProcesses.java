package io.tieline.testkit.bench.kafka;

import io.tieline.devtools.local.LocalCluster;
import io.tieline.devtools.local.LocalNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** One {@code tieline source kafka} process for each site, whose topic has the site's name. */
final class SourceProcesses implements AutoCloseable {
  static final String GROUP = "bench";

  private final List<Process> processes = new ArrayList<>();

  SourceProcesses(LocalCluster cluster, List<String> sites, String brokerAddress, Path directory)
      throws IOException {
    String launcher =
        Objects.requireNonNull(System.getProperty("tieline.launcher"), "run it with bin/tieline");
    for (String site : sites) {
      LocalNode node =
          cluster.getNodes().stream()
              .filter(other -> other.site().equals(site))
              .findFirst()
              .orElseThrow();
      Path logFile = directory.resolve("source-" + site + ".log");
      processes.add(
          new ProcessBuilder(
                  launcher,
                  "source",
                  "kafka",
                  "--url=" + node.httpUrl(),
                  "--bootstrap-servers=" + brokerAddress,
                  "--topic=" + site,
                  "--group=" + GROUP)
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
              .start());
    }
  }

  double sumCpuSeconds() {
    return processes.stream()
        .mapToDouble(
            process -> process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos() / 1e9)
        .sum();
  }

  /** Sends SIGKILL. */
  @Override
  public void close() {
    processes.forEach(Process::destroyForcibly);
  }
}
