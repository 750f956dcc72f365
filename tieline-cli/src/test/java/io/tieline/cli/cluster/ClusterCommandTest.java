package io.tieline.cli.cluster;

import static io.tieline.cli.http.TestCluster.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.cli.http.TestCluster.CommandResult;
import io.tieline.client.ClientOptions;
import io.tieline.client.EventWriter;
import io.tieline.client.TielineClient;
import io.tieline.client.WriterOptions;
import io.tieline.devtools.local.LocalCluster;
import io.tieline.devtools.local.LocalClusterOptions;
import io.tieline.devtools.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator's session with four real processes, of which three form the cluster at first. */
final class ClusterCommandTest {
  private static final int METER_COUNT = 6_000;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir Path directory;

  @Test
  @Tag("slow")
  void initializesAndReplacesANodeUnderLoad() throws Exception {
    LocalClusterOptions options =
        LocalClusterOptions.create("grid", List.of("a"))
            .withNodesPerSite(4)
            .withEmulatedInSite(false);
    AtomicBoolean stopped = new AtomicBoolean();
    try (LocalCluster cluster = LocalCluster.create(directory.resolve("cluster"), options);
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      cluster.stopOnExit();
      cluster.startProcesses();
      List<String> urls = cluster.getNodes().stream().map(LocalNode::httpUrl).toList();
      initializeCluster(urls.subList(0, 3));
      String url = urls.get(1);
      try (TielineClient client =
          TielineClient.connect(ClientOptions.forUrls(urls.subList(0, 3)))) {
        Future<Long> sentCount = executor.submit(() -> writeReadings(client, stopped));
        try {
          replaceFirstNode(cluster, url, urls.get(3));
        } finally {
          stopped.set(true);
        }
        long expectedCount = sentCount.get();
        await()
            .atMost(TIMEOUT)
            .ignoreExceptions()
            .untilAsserted(() ->
                assertThat(client.get(ActorAddress.parse("region/R1")).getField("reading_count"))
                    .isEqualTo(expectedCount));
      }
    }
  }

  @Test
  void namesTheLineOfAnInvalidNodeList() throws IOException {
    Path nodes = Files.writeString(directory.resolve("nodes.txt"), "# site a\n\na1.example:7480\n");

    assertThat(
            runCommand("cluster", "init", "--nodes", nodes.toString(), "--topology", "unread.csv")
                .errors())
        .contains("nodes.txt line 3", "http://host:port");
  }

  private void initializeCluster(List<String> urls) throws IOException {
    String nodes =
        Files.writeString(
                directory.resolve("nodes.txt"), "\uFEFF# site a\r\n" + String.join("\r\n", urls))
            .toString();
    assertThat(runCommand("cluster", "status", "--url", urls.getFirst()).errors())
        .contains("run 'tieline cluster init'");
    assertThat(
            runCommand("cluster", "init", "--nodes", nodes, "--topology", writeTopology("b"))
                .errors())
        .contains("line 2");

    checkSuccess(runCommand("cluster", "init", "--nodes", nodes, "--topology", writeTopology("a")));
    checkSuccess(runCommand("cluster", "init", "--nodes", nodes, "--topology", writeTopology("a")));
    assertThat(
            runCommand(
                    "cluster",
                    "init",
                    "--nodes",
                    nodes,
                    "--topology",
                    writeTopology("a"),
                    "--silent-after-ms",
                    "9000")
                .errors())
        .contains("nothing was changed");
  }

  private static void replaceFirstNode(LocalCluster cluster, String url, String spareUrl)
      throws IOException, InterruptedException {
    assertThat(runCommand("cluster", "remove-node", "a-1", "--url", url).errors())
        .contains("run 'cluster add-node' first");
    checkSuccess(runCommand("cluster", "add-node", spareUrl, "--url", url));
    checkSuccess(
        runCommand("cluster", "set", "degraded_percent=5", "silent_after_ms=7000", "--url", url));
    assertThat(runCommand("cluster", "set", "color=red", "--url", url).errors())
        .contains("unknown setting 'color'");
    CommandResult split = runCommand("cluster", "split", "--site", "a", "--url", url);
    checkSuccess(split);
    assertThat(split.output()).contains("partition 4 ").doesNotContain(" 0 sources");
    checkSuccess(runCommand("cluster", "remove-node", "a-1", "--url", url));
    cluster.getNode("a-1").toProcess().kill();

    cluster.getNode("a-3").toProcess().sendSignal("TERM");
    cluster.getNode("a-3").toProcess().waitForExit();
    CommandResult status = runCommand("cluster", "status", "--check", "--url", url);
    assertThat(status.exitCode()).isEqualTo(1);
    assertThat(status.output())
        .contains("a-3: unreachable", "is not healthy")
        .doesNotContain("a-1");

    cluster.startNode("a-3");
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() ->
            assertThat(
                    runCommand("cluster", "status", "--json", "--url", url)
                        .parseLastLine()
                        .get("healthy")
                        .asBoolean())
                .isTrue());
  }

  private static long writeReadings(TielineClient client, AtomicBoolean stopped)
      throws InterruptedException {
    long sentCount = 0;
    try (EventWriter writer = client.openWriter(WriterOptions.forType("meter"))) {
      long[] fields = {100, ActorSchema.NULL, ActorSchema.NULL};
      while (!stopped.get()) {
        for (int meter = 0; meter < METER_COUNT; meter += 10) {
          writer.write("M" + meter, 0, ++sentCount, System.currentTimeMillis(), fields, 0);
        }
        assertThat(writer.flush(TIMEOUT)).isTrue();
      }
    }
    return sentCount;
  }

  private String writeTopology(String site) throws IOException {
    String rows =
        IntStream.range(0, METER_COUNT)
            .mapToObj(meter -> "M" + meter + ",T" + meter / 50 + ",S1,R1," + site)
            .collect(Collectors.joining("\n"));
    return Files.writeString(
            directory.resolve("topology.csv"),
            "meter_id,transformer_id,substation_id,region_id,site\n" + rows)
        .toString();
  }

  private static void checkSuccess(CommandResult result) {
    assertThat(result.exitCode()).as(result.errors()).isZero();
  }
}
