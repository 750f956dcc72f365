package io.tieline.testkit.bench.storm;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.devtools.load.ClusterAccess;
import io.tieline.devtools.local.LocalCluster;
import io.tieline.devtools.local.LocalClusterOptions;
import io.tieline.grid.GridApplication;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.GridShape;
import io.tieline.testkit.bench.storm.MeterModel.Reading;
import io.tieline.testkit.bench.storm.StormPlan.Role;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Gives a real cluster readings that differ from the model, and expects the check to say so. */
@Tag("slow")
class StormCheckTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final StormPlan PLAN =
      new StormPlan(GridShape.create(1_000, 1, 1), StormOptions.DEFAULT, new StormSchedule(12_000));
  private static final MeterModel MODEL = new MeterModel(PLAN, new StormClock(0, 0, 0));
  private static final int TRANSFORMER =
      IntStream.range(0, PLAN.getTransformerCount())
          .filter(index -> PLAN.getRole(index) == Role.STEADY)
          .findFirst()
          .orElseThrow();

  @Test
  void tellsPlantedErrorsFromHeldValues(@TempDir Path directory) throws Exception {
    LocalClusterOptions options =
        LocalClusterOptions.create(GridApplication.NAME, PLAN.topology.listSites())
            .withNodesPerSite(1)
            .withJvmOptions(List.of("-XX:TieredStopAtLevel=1"));
    try (LocalCluster cluster =
        LocalCluster.start(directory, options, GridGraph.build(PLAN.topology, Map.of()))) {
      ClusterAccess access =
          new ClusterAccess(
              List.of(cluster.getNodes().getFirst().httpUrl()), cluster.getCredentials());

      postReadings(access, 1, 0, false);
      assertThat(checkLiveViews(access)).isEmpty();
      assertThat(checkFinalViews(access, 1)).isEmpty();

      postReadings(access, 2, 1, false);
      assertThat(checkLiveViews(access))
          .anyMatch(error -> error.startsWith("a fresh meter was wrong (count 1)"))
          .anyMatch(error -> error.startsWith("a view without held meters was wrong"));

      postReadings(access, 3, 1, true);
      assertThat(checkLiveViews(access))
          .anyMatch(error -> error.startsWith("a view was not live and exact"))
          .noneMatch(
              error -> error.startsWith("a fresh meter") || error.startsWith("a view without"));
      assertThat(checkFinalViews(access, 3))
          .singleElement()
          .asString()
          .contains("(count 1): " + PLAN.getAddress(TRANSFORMER), "power_w is");

      postReadings(access, 4, 0, false);
      assertThat(checkFinalViews(access, 3))
          .singleElement()
          .asString()
          .contains("reading_count is");
    }
  }

  private static List<String> checkLiveViews(ClusterAccess access)
      throws IOException, InterruptedException {
    ErrorLog errors = new ErrorLog(_ -> {});
    new StormCheck(PLAN, access, errors, TIMEOUT, TIMEOUT)
        .checkLiveViews(MODEL, PLAN.topology.transformers());
    return errors.listErrors();
  }

  private static List<String> checkFinalViews(ClusterAccess access, long countPerMeter)
      throws IOException, InterruptedException {
    ErrorLog errors = new ErrorLog(_ -> {});
    new StormCheck(PLAN, access, errors, TIMEOUT, TIMEOUT)
        .checkFinalViews(
            MODEL, PLAN.topology.transformers(), index -> countPerMeter * PLAN.countMeters(index));
    return errors.listErrors();
  }

  /** Posts every meter's final values, with {@code errorW} added to one meter's power. */
  private static void postReadings(ClusterAccess access, int sequence, int errorW, boolean backfill)
      throws IOException, InterruptedException {
    StringBuilder body =
        new StringBuilder("meter_id,sequence,timestamp_ms,power_w,voltage_mv,energy_wh\n");
    Reading reading = new Reading();
    for (int meter = 0; meter < PLAN.shape.meterCount(); meter++) {
      MODEL.computeReading(meter, PLAN.schedule.getFinalCycle(), reading);
      long powerW = reading.fields[0] + (meter == PLAN.getFirstMeter(TRANSFORMER) ? errorW : 0);
      body.append(
          "%s,%d,%d,%d,230000,%d\n"
              .formatted(
                  PLAN.getMeterId(meter),
                  sequence,
                  System.currentTimeMillis(),
                  powerW,
                  reading.fields[2]));
    }
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create(access.urls().getFirst() + "/v1/readings?backfill=" + backfill))
            .header("Content-Type", "text/csv")
            .POST(HttpRequest.BodyPublishers.ofString(body.toString()))
            .build();
    try (HttpClient http = HttpClient.newHttpClient()) {
      HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
      assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    }
  }
}
