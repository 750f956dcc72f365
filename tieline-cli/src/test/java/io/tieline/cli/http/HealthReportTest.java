package io.tieline.cli.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tieline.cli.http.TestCluster.CommandResult;
import io.tieline.devtools.emulator.NetworkState.Conditions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The metrics and the status of real nodes whose views are stale. */
@Tag("slow")
final class HealthReportTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @Test
  void theMetricCountsViewsBehindALostFeed(@TempDir Path directory) throws Exception {
    String body =
        IntStream.range(0, TestCluster.METERS_PER_SITE / 2)
            .mapToObj(index -> "B" + index + "," + System.currentTimeMillis() + ",1\n")
            .collect(Collectors.joining("", "meter_id,timestamp_ms,power_w\n", ""));
    try (TestCluster nodes = new TestCluster(directory, false)) {
      await()
          .atMost(TIMEOUT)
          .until(() -> nodes.post("/v1/readings?feed=gateway", "text/csv", body).status() == 200);
      await()
          .during(Duration.ofSeconds(3))
          .atMost(TIMEOUT)
          .untilAsserted(() ->
              assertThat(nodes.get("/metrics").response().body())
                  .containsPattern(
                      "tieline_pinned_stale_views\\{[^}]*owner_site=\"b\"[^}]*} [1-9]"));
    }
  }

  @Test
  void aSlowLinkWithTlsIsNoCut(@TempDir Path directory) throws Exception {
    try (TestCluster nodes = new TestCluster(directory, true)) {
      nodes.cluster.getNetwork().changeConditions(conditions -> new Conditions(300, 0, 0));
      await()
          .atMost(TIMEOUT)
          .until(
              () -> nodes.get("/v1/sites").parseJson().at("/sites/0/round_trip_ms/b").isNumber());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theStatusIsUnhealthyDuringASplit(boolean isHosted, @TempDir Path directory)
      throws Exception {
    try (TestCluster nodes = new TestCluster(directory, false)) {
      if (isHosted) {
        CommandResult move =
            TestCluster.runCommand("cluster", "move-site", "b", "--to", "a", "--url", nodes.url);
        assertThat(move.exitCode()).as(move.errors()).isZero();
      }
      String[] command = {"cluster", "status", "--check", "--url", nodes.url};
      await().atMost(TIMEOUT).until(() -> TestCluster.runCommand(command).exitCode() == 0);
      nodes.cluster.getNetwork().split(List.of("a"), List.of("b"));
      CommandResult result =
          await()
              .atMost(TIMEOUT)
              .until(() -> TestCluster.runCommand(command), status -> status.exitCode() == 1);
      assertThat(result.output()).containsPattern("site . gets no reply from site .");
      nodes.cluster.getNetwork().heal();
      await().atMost(TIMEOUT).until(() -> TestCluster.runCommand(command).exitCode() == 0);
    }
  }
}
