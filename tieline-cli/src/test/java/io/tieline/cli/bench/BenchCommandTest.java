package io.tieline.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.cli.Main;
import io.tieline.client.Event;
import io.tieline.client.EventWriter;
import io.tieline.client.TielineClient;
import io.tieline.client.WriterOptions;
import io.tieline.devtools.load.ClusterAccess;
import io.tieline.devtools.load.LoadCheck;
import io.tieline.devtools.load.LoadDriver;
import io.tieline.devtools.load.LoadOptions;
import io.tieline.devtools.load.MarkerPlan;
import io.tieline.devtools.local.LocalCluster;
import io.tieline.devtools.local.LocalClusterOptions;
import io.tieline.devtools.process.JsonFiles;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.GridShape;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.TopologyGenerator;
import io.tieline.protocol.ingest.EventResult;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The tests share one cluster, so all but the first also show that earlier readings do no harm. */
@SuppressWarnings("NullAway.Init")
class BenchCommandTest {
  private static final Topology TOPOLOGY =
      TopologyGenerator.generate(GridShape.create(1_000, 2, 1));

  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static String url;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        LocalCluster.start(
            directory.resolve("cluster"),
            LocalClusterOptions.create("grid", TOPOLOGY.listSites()).withNodesPerSite(1),
            GridGraph.build(TOPOLOGY));
    url = cluster.getNodes().getFirst().httpUrl();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  private static String runCommand(int expectedExitCode, String... arguments) {
    return runCommand(expectedExitCode, List.of("--url", url, "--json"), arguments);
  }

  private static String runCommand(
      int expectedExitCode, List<String> options, String... arguments) {
    StringWriter output = new StringWriter();
    StringWriter errors = new StringWriter();
    int exitCode =
        Main.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errors))
            .execute(Stream.concat(Stream.of(arguments), options.stream()).toArray(String[]::new));
    assertThat(exitCode).as("%s%s", errors, output).isEqualTo(expectedExitCode);
    return output.toString();
  }

  private static String runShard(String shard, String coordinator) {
    return runCommand(
        0,
        "bench",
        "steady",
        "--meters=1000",
        "--sites=2",
        "--seconds=1",
        "--warm-up-seconds=1",
        "--shard=" + shard,
        "--coordinator=" + coordinator);
  }

  @Test
  @Tag("slow")
  void mergesShardsAndChecksTheirSums() throws Exception {
    String coordinator;
    try (DatagramSocket probe = new DatagramSocket(0, InetAddress.getByName("127.0.0.1"))) {
      coordinator = "127.0.0.1:" + probe.getLocalPort();
    }
    FutureTask<String> firstShard = new FutureTask<>(() -> runShard("0/2", coordinator));
    Thread.ofPlatform().daemon().start(firstShard);
    Path second = Files.writeString(directory.resolve("1.json"), runShard("1/2", coordinator));
    Path first =
        Files.writeString(directory.resolve("0.json"), firstShard.get(2, TimeUnit.MINUTES));

    JsonNode result =
        JsonFiles.MAPPER.readTree(
            runCommand(0, "bench", "merge", first.toString(), second.toString()));
    assertThat(result.path("correct").asBoolean()).isTrue();
    // Most markers cross the 30 ms round trip between the sites at least one way.
    assertThat(result.path("lag_p99_ms").asDouble()).isFinite().isGreaterThan(15);
    assertThat(result.path("server_cpu_cores").asDouble()).isPositive();
    runCommand(1, "bench", "merge", first.toString());
  }

  @Test
  void raisesTheRateToCatchUp() {
    JsonNode result =
        JsonFiles.MAPPER.readTree(
            runCommand(
                0,
                "bench",
                "catch-up",
                "--meters=1000",
                "--sites=2",
                "--seconds=2",
                "--warm-up-seconds=0"));
    assertThat(result.path("correct").asBoolean()).isTrue();
    assertThat(result.path("offered_readings_per_s").asLong()).isEqualTo(1_250);
  }

  @Test
  @Tag("slow")
  void shedsEveryTransformer() {
    JsonNode result =
        JsonFiles.MAPPER.readTree(
            runCommand(
                0,
                List.of("--json", "--nodes-per-site=1"),
                "bench",
                "rules",
                "--meters=1000",
                "--sites=1",
                "--seconds=6",
                "--warm-up-seconds=0"));
    assertThat(result.path("correct").asBoolean()).isTrue();
    assertThat(result.path("shed_count").asLong()).isEqualTo(20);
  }

  @Test
  void measuresReadingsWithoutSequences() {
    JsonNode result =
        JsonFiles.MAPPER.readTree(
            runCommand(
                0,
                "bench",
                "steady",
                "--sequences=timestamp",
                "--meters=1000",
                "--sites=2",
                "--rate=20000",
                "--seconds=1",
                "--warm-up-seconds=0"));
    assertThat(result.path("correct").asBoolean()).isTrue();
    assertThat(result.path("lag_max_ms").asDouble()).isFinite().isPositive();
  }

  @Test
  void checksViewsAfterLoad() {
    JsonNode result =
        JsonFiles.MAPPER.readTree(
            runCommand(0, "load", "--meters=1000", "--sites=2", "--seconds=1", "--check"));
    assertThat(result.path("correct").asBoolean()).isTrue();
    assertThat(result.path("saved_count").asLong()).isGreaterThanOrEqualTo(1_000);
  }

  @Test
  void refusesAnotherTopology() {
    assertThat(runCommand(1, "load", "--meters=1001", "--sites=2", "--seconds=1")).isEmpty();
  }

  @Test
  @Tag("slow")
  void findsOnePlantedReading() throws Exception {
    ClusterAccess access = new ClusterAccess(List.of(url), cluster.getCredentials());
    LoadOptions options = LoadOptions.create(TOPOLOGY);
    LoadCheck check = new LoadCheck(access, options, Duration.ofSeconds(4));
    check.readInitialCounts();
    try (LoadDriver driver = LoadDriver.connect(access, options, MarkerPlan.NONE);
        TielineClient client = access.connect("site-a");
        EventWriter writer = client.openWriter(WriterOptions.forType("meter"))) {
      // A late reading changes nothing but reading_count, like a duplicate that was counted.
      Event planted = Event.of("M1", 1).withSequence(1).withField("power_w", 1);
      assertThat(writer.send(planted).get(30, TimeUnit.SECONDS)).isEqualTo(EventResult.SAVED);

      List<String> mismatches = check.checkViews(driver).mismatches();
      for (String view :
          List.of("transformer/T1", "substation/S1", "region_local/R1@site-a", "region/R1")) {
        assertThat(mismatches)
            .anyMatch(mismatch -> mismatch.startsWith(view + " in site-b: reading_count is"));
      }
      assertThat(mismatches).noneMatch(mismatch -> mismatch.startsWith("transformer/T2 "));
    }
  }
}
