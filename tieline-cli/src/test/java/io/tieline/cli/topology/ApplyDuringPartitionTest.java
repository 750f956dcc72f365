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
import io.tieline.client.View;
import io.tieline.client.WriterOptions;
import io.tieline.devtools.local.LocalCluster;
import io.tieline.devtools.local.LocalClusterOptions;
import io.tieline.protocol.link.ViewStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Four sites of one real process each, split two against two, with an operator on each side. */
@Tag("slow")
final class ApplyDuringPartitionTest {
  private static final List<String> SITES = List.of("a", "b", "c", "d");
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir Path directory;

  @Test
  void eachSideAppliesItsChangesAndTheRegionConvergesAfterTheHeal() throws Exception {
    // Meter Mn reports 2^n W. The region and the substation are owned in site a.
    Graph graph =
        Application.find("grid")
            .readTopology(Path.of(writeTopology("a0 a1 b2 b3 c4 c5 d6 d7")), List.of(), Map.of());
    try (LocalCluster cluster =
            LocalCluster.start(
                directory.resolve("cluster"),
                LocalClusterOptions.create("grid", SITES).withNodesPerSite(1),
                graph);
        TielineClient client =
            TielineClient.connect(
                ClientOptions.forUrls(List.of(cluster.getNode("a-1").httpUrl())));
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      String firstUrl = cluster.getNode("a-1").httpUrl();
      String secondUrl = cluster.getNode("c-1").httpUrl();
      writeReadings(client, 1, IntStream.range(0, 8));
      cluster.getNetwork().split(SITES.subList(0, 2), SITES.subList(2, 4));

      // One side moves M1 and adds M8. The other moves M4 and removes M7.
      String firstFile = writeTopology("a0 b1 b2 b3 c4 c5 d6 d7 a8");
      Future<CommandResult> first =
          executor.submit(() -> runCommand("topology", "apply", firstFile, "--url", firstUrl));
      CommandResult second =
          runCommand(
              "topology",
              "apply",
              writeTopology("a0 a1 b2 b3 d4 c5 d6"),
              "--url",
              secondUrl,
              "--yes");
      assertThat(first.get().output())
          .contains("1 meter added", "1 meter moved", "unreachable sites [c, d]");
      assertThat(second.output())
          .contains("1 meter removed", "1 meter moved", "unreachable sites [a, b]");
      assertThat(List.of(first.get().exitCode(), second.exitCode())).containsOnly(0);
      writeReadings(client, 2, IntStream.of(1, 4, 8));
      waitForView(client, "region_local/R1@b", 0b1110, 4);
      waitForView(client, "region_local/R1@d", 0b101_0000, 3);

      String crossingFile = writeTopology("a0 b1 b2 c3 d4 c5 d6 a8");
      CommandResult crossing =
          runCommand(
              "topology", "apply", crossingFile, "--url", firstUrl, "--timeout-seconds", "1");
      assertThat(crossing.exitCode()).isNotZero();
      assertThat(crossing.errors())
          .contains(
              "not applied",
              "waiting for the unreachable sites [c, d]: meter/M3 moves from site b to c");

      cluster.getNetwork().heal();
      waitForView(client, "region/R1", 0b1_0111_1111, 10);
      assertThat(runCommand("topology", "apply", crossingFile, "--url", secondUrl).output())
          .contains("1 meter moved", "is in force");
      waitForView(client, "region_local/R1@c", 0b10_1000, 2);
    }
  }

  private static void waitForView(
      TielineClient client, String view, long powerW, long readingCount) {
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(() -> {
          View snapshot = client.get(ActorAddress.parse(view));
          assertThat(snapshot.getStatus()).isNotEqualTo(ViewStatus.STALE);
          assertThat(snapshot.getField("power_w")).isEqualTo(powerW);
          assertThat(snapshot.getField("reading_count")).isEqualTo(readingCount);
        });
  }

  private static void writeReadings(TielineClient client, long sequence, IntStream meters)
      throws InterruptedException {
    try (EventWriter writer = client.openWriter(WriterOptions.forType("meter"))) {
      for (int meter : meters.toArray()) {
        long[] fields = {1L << meter, ActorSchema.NULL, ActorSchema.NULL};
        writer.write("M" + meter, 0, sequence, System.currentTimeMillis(), fields, 0);
      }
      assertThat(writer.flush(TIMEOUT)).isTrue();
    }
  }

  /** Each word of {@code meters} is a site, which has one transformer, and a meter's number. */
  private String writeTopology(String meters) throws IOException {
    return Files.writeString(
            directory.resolve(meters + ".csv"),
            "meter_id,transformer_id,substation_id,region_id,site\n"
                + meters.replaceAll("(\\w)(\\d) ?", "M$2,T$1,S1,R1,$1\n"))
        .toString();
  }
}
