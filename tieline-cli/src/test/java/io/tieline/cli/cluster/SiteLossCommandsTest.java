package io.tieline.cli.cluster;

import static io.tieline.cli.http.TestCluster.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tieline.cli.http.TestCluster.CommandResult;
import io.tieline.devtools.local.LocalCluster;
import io.tieline.devtools.local.LocalClusterOptions;
import io.tieline.devtools.local.LocalNode;
import io.tieline.devtools.process.FileTrees;
import io.tieline.devtools.process.JavaProcess;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.Transformer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator's session with two sites of one real process each. */
@Tag("slow")
final class SiteLossCommandsTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir Path directory;

  @Test
  void takesOverASiteMovesItBackAndRestoresABackup() throws Exception {
    Topology topology =
        new Topology(
            List.of(
                new Transformer("T1", "S1", "R1", "a", 400_000, List.of("M1")),
                new Transformer("T2", "S2", "R1", "b", 400_000, List.of("M2"))));
    LocalClusterOptions options =
        LocalClusterOptions.create("grid", List.of("a", "b")).withNodesPerSite(1);
    try (LocalCluster cluster =
        LocalCluster.start(directory.resolve("cluster"), options, GridGraph.build(topology))) {
      String firstUrl = cluster.getNode("a-1").httpUrl();
      String url = cluster.getNode("b-1").httpUrl();
      String backup = directory.resolve("backup").toString();
      String rules =
          Files.writeString(
                  directory.resolve("rules.yaml"),
                  "rules: [{name: t1-overload, view: transformer/T1, shed_above: 9000, restore_below: 8000, hold_ms: 0}]")
              .toString();
      runSuccessfully("rules", "apply", rules, "--url", url);
      ingestReadings(url, 1, 3);
      // These are the files of a killed backup.
      Files.createFile(Files.createDirectory(Path.of(backup)).resolve("incomplete"));
      Path leftover = Files.createFile(Path.of(backup, "checkpoint-0123456789abcdef-1"));
      runSuccessfully("cluster", "backup", "--output", backup, "--url", url);
      assertThat(leftover).doesNotExist();
      assertThat(runCommand("cluster", "backup", "--output", backup, "--url", url).errors())
          .contains("not an empty directory");
      assertThat(runCommand("cluster", "take-over-site", "a", "--confirm", "--url", url).errors())
          .contains("site a is not lost");
      await()
          .atMost(TIMEOUT)
          .until(() ->
              runSuccessfully("cluster", "status", "--url", url)
                  .contains("standby in site b: lag"));

      takeOverSite(cluster, url);
      ingestReadings(url, 1, 3, 4);
      waitForReadingCount(url, 6);
      runSuccessfully("cluster", "add-node", firstUrl, "--url", url);
      assertThat(runSuccessfully("cluster", "move-site", "a", "--to", "a", "--url", url))
          .doesNotContain("hosted");
      waitForReadingCount(firstUrl, 6);

      restartEmpty(cluster, cluster.getNodes());
      assertThat(runCommand("cluster", "restore", "--input", backup, "--url", url).errors())
          .contains("the backup has [a, b]");
      for (int repetition = 0; repetition < 2; repetition++) {
        runSuccessfully("cluster", "restore", "--input", backup, "--url", firstUrl, "--url", url);
      }
      waitForReadingCount(url, 4);
      assertThat(runSuccessfully("rules", "list", "--url", url)).contains("t1-overload");
      ingestReadings(url, 1, 2, 3);
      waitForReadingCount(url, 6);
    }
  }

  private static void takeOverSite(LocalCluster cluster, String url) throws Exception {
    cluster.getNode("a-1").toProcess().kill();
    assertThat(runSuccessfully("cluster", "take-over-site", "a", "--url", url))
        .contains("complete through", "Nothing was changed");
    runSuccessfully("cluster", "take-over-site", "a", "--confirm", "--url", url);
    assertThat(runSuccessfully("cluster", "status", "--url", url)).contains("hosted by site b");

    JavaProcess oldProcess = cluster.startNode("a-1").toProcess();
    await().atMost(TIMEOUT).until(() -> !oldProcess.isRunning());
    assertThat(oldProcess.readLogTail()).contains("has been taken over");
    restartEmpty(cluster, List.of(cluster.getNode("a-1")));
  }

  private static void restartEmpty(LocalCluster cluster, List<LocalNode> nodes) throws Exception {
    JavaProcess.killAll(nodes.stream().map(LocalNode::toProcess).toList());
    for (LocalNode node : nodes) {
      FileTrees.deleteTree(Path.of(node.dataDirectory()));
    }
    cluster.startProcesses();
  }

  /** Sends one reading of both meters for each of {@code sequences}. */
  private void ingestReadings(String url, int... sequences) throws IOException {
    String rows =
        Arrays.stream(sequences)
            .mapToObj("M1,%1$d,%1$d,100%nM2,%1$d,%1$d,100%n"::formatted)
            .collect(Collectors.joining());
    runSuccessfully(
        "ingest",
        Files.writeString(
                directory.resolve("readings.csv"),
                "meter_id,sequence,timestamp_ms,power_w\n" + rows)
            .toString(),
        "--url",
        url);
  }

  private static void waitForReadingCount(String url, long expectedCount) {
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(() ->
            assertThat(
                    runCommand("get", "region/R1", "--json", "--url", url)
                        .parseLastLine()
                        .get("value")
                        .get("reading_count")
                        .asLong())
                .isEqualTo(expectedCount));
  }

  private static String runSuccessfully(String... arguments) {
    CommandResult result = runCommand(arguments);
    assertThat(result.exitCode()).as(result.errors()).isZero();
    return result.output();
  }
}
