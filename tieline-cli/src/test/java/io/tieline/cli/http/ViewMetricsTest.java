package io.tieline.cli.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class ViewMetricsTest {
  private static final String PATH = "/v1/metrics/views";
  private static final String REGION = "{id=\"R1\",type=\"region\"}";
  private static final String NEAR_SUBSTATION = "{id=\"SA\",type=\"substation\"}";
  private static final String FAR_SUBSTATION = "{id=\"SB\",type=\"substation\"}";

  @Test
  void aStaleViewExportsItsAgeAndNoValue(@TempDir Path directory) throws Exception {
    try (TestCluster nodes = new TestCluster(directory, false)) {
      String dashboard = Files.readString(Path.of("../deploy/grafana/grid.json"));
      await()
          .atMost(Duration.ofSeconds(30))
          .untilAsserted(() -> {
            nodes.post(
                "/v1/readings",
                "text/csv",
                "meter_id,timestamp_ms,power_w,voltage_mv\nA1,%d,700,230000\nB1,%<d,50,229000\n"
                    .formatted(System.currentTimeMillis()));
            String text = nodes.get(PATH).response().body();
            assertThat(text)
                .contains(
                    "\ntieline_view_power_w" + REGION + " 750.0\n",
                    "\ntieline_view_power_w" + FAR_SUBSTATION + " 50.0\n",
                    "\ntieline_view_meters" + FAR_SUBSTATION + " 16000.0\n",
                    "\ntieline_view_status{id=\"R1\",status=\"degraded\",type=\"region\"} 1.0\n");
            assertThat(
                    Pattern.compile("tieline_view_(?!estimated)\\w+").matcher(dashboard).results())
                .isNotEmpty()
                .allSatisfy(name -> assertThat(text).contains("\n" + name.group() + "{"));
          });
      assertThat(nodes.get(PATH + "?type=region").response().body())
          .contains(REGION)
          .doesNotContain("substation");
      assertThat(nodes.get(PATH + "?type=meter").describeProblem())
          .isEqualTo("400 invalid_parameter");

      nodes.cluster.getNetwork().split(List.of("a"), List.of("b"));
      await()
          .atMost(Duration.ofSeconds(30))
          .untilAsserted(() -> {
            List<String> lines = nodes.get(PATH).response().body().lines().toList();
            assertThat(lines)
                .contains(
                    "tieline_view_power_w" + NEAR_SUBSTATION + " 700.0",
                    "tieline_view_status{id=\"SB\",status=\"stale\",type=\"substation\"} 1.0");
            for (String labels : List.of(REGION, FAR_SUBSTATION)) {
              assertThat(lines)
                  .filteredOn(line -> line.contains(labels))
                  .singleElement()
                  .asString()
                  .startsWith("tieline_view_age_seconds{");
            }
          });
    }
  }
}
