package io.tieline.cli.topology;

import static io.tieline.cli.http.TestCluster.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.api.Application;
import io.tieline.api.Graph;
import io.tieline.cli.http.TestCluster.CommandResult;
import io.tieline.client.ClientOptions;
import io.tieline.client.EventWriter;
import io.tieline.client.TielineClient;
import io.tieline.client.WriterOptions;
import io.tieline.devtools.local.LocalCluster;
import io.tieline.devtools.local.LocalClusterOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator changes the topology of two sites of one real process each, while meters report. */
@Tag("slow")
final class ApplyCommandTest {
  private static final int METER_COUNT = 40_000;
  private static final int REPORTING_STEP = 50;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir Path directory;

  @Test
  void movesAddsAndRemovesMetersUnderLoad() throws Exception {
    Graph graph =
        Application.find("grid")
            .readTopology(Path.of(writeTopology(0, METER_COUNT, 0)), List.of(), Map.of());
    AtomicBoolean stopped = new AtomicBoolean();
    try (LocalCluster cluster =
            LocalCluster.start(
                directory.resolve("cluster"),
                LocalClusterOptions.create("grid", List.of("a", "b")).withNodesPerSite(1),
                graph);
        TielineClient client =
            TielineClient.connect(
                ClientOptions.forUrls(List.of(cluster.getNode("a-1").httpUrl())));
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      String url = cluster.getNode("a-1").httpUrl();
      Future<Long> sentCount = executor.submit(() -> writeReadings(client, stopped));
      try {
        // Half of the meters change their site.
        checkApplication(url, writeTopology(0, METER_COUNT + 100, METER_COUNT / 4));
      } finally {
        stopped.set(true);
      }
      waitForField(client, "reading_count", sentCount.get());
      waitForField(client, "meter_count", METER_COUNT + 100);

      String truncated = writeTopology(0, METER_COUNT + 99, METER_COUNT / 4);
      assertThat(runCommand("topology", "apply", truncated, "--url", url).errors())
          .contains("removes 1 of 40100", "--yes");
      String smaller = writeTopology(3_000, METER_COUNT + 100, METER_COUNT / 4);
      assertThat(runCommand("topology", "apply", smaller, "--url", url).errors())
          .contains("removes 3000 of 40100", "--yes");
      assertThat(client.get(ActorAddress.parse("meter/M0")).getField("power_w")).isEqualTo(100);
      assertThat(runCommand("topology", "apply", smaller, "--url", url, "--yes").output())
          .contains("3000 meter removed", "30 transformer removed", "is in force");
      waitForField(client, "meter_count", METER_COUNT + 100 - 3_000);

      Path changes =
          Files.writeString(
              directory.resolve("changes.csv"),
              "meter_id,transformer_id\nM3000,T200\nM3001,\nN1,T40\nN2,T40");
      assertThat(
              runCommand("topology", "apply", "--changes", changes.toString(), "--url", url)
                  .output())
          .contains("1 meter moved", "1 meter removed", "2 meter added", "is in force");
      waitForField(client, "meter_count", METER_COUNT + 101 - 3_000);
      Path export = directory.resolve("export.csv");
      assertThat(
              runCommand("topology", "export", "--output", export.toString(), "--url", url)
                  .exitCode())
          .isZero();
      assertThat(Files.readAllLines(export)).contains("M3000,T200,S2,R1,a,");
      assertThat(runCommand("topology", "apply", export.toString(), "--url", url).output())
          .contains("already has this topology");
    }
  }

  private static void checkApplication(String url, String file) {
    assertThat(runCommand("topology", "apply", file, "--url", url, "--dry-run").output())
        .contains(
            "100 meter added", "20000 meter moved", "200 transformer moved", "nothing was changed");
    CommandResult result = runCommand("topology", "apply", file, "--url", url, "--json");
    assertThat(result.exitCode()).as(result.errors()).isZero();
    assertThat(result.parseLastLine().get("applied").asBoolean()).isTrue();
    assertThat(runCommand("topology", "apply", file, "--url", url).output())
        .contains("already has this topology");
  }

  private static void waitForField(TielineClient client, String field, long expected) {
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(() ->
            assertThat(client.get(ActorAddress.parse("region/R1")).getField(field))
                .isEqualTo(expected));
  }

  private static long writeReadings(TielineClient client, AtomicBoolean stopped)
      throws InterruptedException {
    long sequence = 0;
    try (EventWriter writer = client.openWriter(WriterOptions.forType("meter"))) {
      long[] fields = {100, ActorSchema.NULL, ActorSchema.NULL};
      do {
        sequence++;
        for (int meter = 0; meter < METER_COUNT; meter += REPORTING_STEP) {
          writer.write("M" + meter, 0, sequence, System.currentTimeMillis(), fields, 0);
        }
        assertThat(writer.flush(TIMEOUT)).isTrue();
      } while (!stopped.get());
    }
    return sequence * METER_COUNT / REPORTING_STEP;
  }

  /** Writes the meters in a range. Site a has half of them, starting at {@code firstInSiteA}. */
  private String writeTopology(int firstMeter, int endMeter, int firstInSiteA) throws IOException {
    String rows =
        IntStream.range(firstMeter, endMeter)
            .mapToObj(meter ->
                "M"
                    + meter
                    + ",T"
                    + meter / 100
                    + ",S"
                    + meter / 100 % 3
                    + ",R1,"
                    + (meter >= firstInSiteA && meter < firstInSiteA + METER_COUNT / 2 ? "a" : "b"))
            .collect(Collectors.joining("\n"));
    return Files.writeString(
            directory.resolve("topology.csv"),
            "meter_id,transformer_id,substation_id,region_id,site\n" + rows)
        .toString();
  }
}
