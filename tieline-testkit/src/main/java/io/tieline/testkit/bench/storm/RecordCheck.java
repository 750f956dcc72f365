package io.tieline.testkit.bench.storm;

import io.tieline.devtools.load.ClusterAccess;
import io.tieline.devtools.process.JsonFiles;
import io.tieline.testkit.bench.Report;
import io.tieline.testkit.bench.storm.StormPlan.GatewayPlan;
import io.tieline.testkit.bench.storm.StormPlan.Role;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;
import tools.jackson.databind.JsonNode;

/**
 * Compares the recorded outages of a storm's window with the {@link MeterModel}, and times their
 * queries.
 */
final class RecordCheck {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
  private static final int TIMED_REQUEST_COUNT = 5;
  private static final double MAX_INDEX_ERROR = 0.01;
  private static final int MAX_DESCRIBED_TRANSFORMER_COUNT = 20;

  private final MeterModel model;
  private final StormPlan plan;
  private final ClusterAccess cluster;
  private final HttpClient http;
  private final ErrorLog errors;
  private final String range;
  private final Map<Integer, List<String>> wrongViewsByTransformer = new TreeMap<>();

  private RecordCheck(MeterModel model, ClusterAccess cluster, HttpClient http, ErrorLog errors) {
    this.model = model;
    this.cluster = cluster;
    this.http = http;
    this.errors = errors;
    plan = model.plan;
    long startMs = model.clock.windowStartUnixMs();
    range =
        "from_unix_ms="
            + (startMs - 2L * StormSchedule.CYCLE_MS)
            + "&to_unix_ms="
            + (startMs + plan.schedule.windowMs());
  }

  /** {@code progress} gets a line for each of the first transformers that have wrong meters. */
  static void checkRecord(
      MeterModel model,
      ClusterAccess cluster,
      ErrorLog errors,
      Report report,
      Consumer<String> progress)
      throws IOException, InterruptedException {
    try (HttpClient http = cluster.credentials().createHttpClient()) {
      RecordCheck check = new RecordCheck(model, cluster, http, errors);
      check.timeQueries(report);
      check.checkReport(check.checkEvents(report), report);
      check.describeWrongTransformers(progress);
    }
  }

  private void timeQueries(Report report) throws IOException, InterruptedException {
    String region = "view=region/" + plan.getTransformer(0).regionId();
    List<String> pagePaths =
        List.of(
            "",
            "&" + region,
            "&view=" + plan.getAddress(0),
            "&view_type=transformer&order=newest_first",
            "&type=decision");
    double pageMs = 0;
    for (String filter : pagePaths) {
      pageMs = Math.max(pageMs, measureMedianMs("/v1/events?limit=1000" + filter));
    }
    report
        .putNumber("event_page_ms", pageMs)
        .putNumber(
            "report_ms",
            Math.max(
                measureMedianMs("/v1/reports/reliability"),
                measureMedianMs("/v1/reports/reliability?" + region)));
  }

  private double measureMedianMs(String path) throws IOException, InterruptedException {
    Histogram durationsUs = new Histogram(3);
    for (int index = 0; index < TIMED_REQUEST_COUNT; index++) {
      long startNs = System.nanoTime();
      fetchJson(path);
      durationsUs.recordValue((System.nanoTime() - startNs) / 1_000);
    }
    return (double) durationsUs.getValueAtPercentile(50) / 1e3;
  }

  /** Returns the true length of all outages. The buffering meters' began before the window. */
  private long checkEvents(Report report) throws IOException, InterruptedException {
    Map<String, List<JsonNode>> endsByView = new HashMap<>();
    long startNs = System.nanoTime();
    JsonNode page;
    String cursor = "";
    do {
      page =
          fetchJson(
              "/v1/events?type=outage_end&view_type=meter&limit=10000&"
                  + range
                  + "&cursor="
                  + cursor);
      page.path("events")
          .forEach(event ->
              endsByView
                  .computeIfAbsent(event.path("view").asString(), _ -> new ArrayList<>())
                  .add(event.path("value")));
      cursor = page.path("next_cursor").asString();
    } while (page.path("has_more").asBoolean());
    report.putNumber(
        "events_per_s", endsByView.size() / ((double) (System.nanoTime() - startNs) / 1e9));
    Histogram errorsMs = new Histogram(3);
    long totalMs = 0;
    for (int meter = 0; meter < plan.shape.meterCount(); meter++) {
      Role role = plan.getRole(plan.findTransformer(meter));
      String view = "meter/" + plan.getMeterId(meter);
      List<JsonNode> ends = endsByView.getOrDefault(view, List.of());
      if (!role.hasBacklog() && ends.size() != (role == Role.DARK ? 1 : 0)) {
        errors.addError(
            "a meter's recorded outages were wrong",
            () -> view + " is " + role + ", and had " + ends);
        wrongViewsByTransformer
            .computeIfAbsent(plan.findTransformer(meter), _ -> new ArrayList<>())
            .add(view);
      }
      if (role == Role.DARK) {
        long startMs = model.getTimeMs(meter, model.hasCurrentReading(meter, 0) ? 0 : -1);
        long endMs = model.getTimeMs(meter, model.getRestorationCycle(meter));
        totalMs += endMs - startMs;
        for (JsonNode end : ends) {
          long recordedMs = end.path("start_unix_ms").asLong() - model.clock.windowStartUnixMs();
          errorsMs.recordValue(Math.abs(recordedMs - startMs));
          errorsMs.recordValue(Math.abs(recordedMs + end.path("duration_ms").asLong() - endMs));
        }
      }
    }
    report
        .putNumber("event_time_error_p50_ms", (double) errorsMs.getValueAtPercentile(50))
        .putNumber("event_time_error_p99_ms", (double) errorsMs.getValueAtPercentile(99))
        .putNumber("event_time_error_max_ms", (double) errorsMs.getMaxValue());
    return totalMs;
  }

  private void describeWrongTransformers(Consumer<String> progress)
      throws IOException, InterruptedException {
    for (int transformer :
        wrongViewsByTransformer.keySet().stream().limit(MAX_DESCRIBED_TRANSFORMER_COUNT).toList()) {
      List<String> views = wrongViewsByTransformer.getOrDefault(transformer, List.of());
      GatewayPlan gateway =
          plan.gateways.stream()
              .filter(candidate -> transformer < candidate.endTransformer())
              .findFirst()
              .orElseThrow();
      progress.accept(
          "wrong record: %d of %d meters of the %s %s behind the %s gateway %d in %s; %s has %s; feeds %s"
              .formatted(
                  views.size(),
                  plan.countMeters(transformer),
                  plan.getRole(transformer),
                  plan.getAddress(transformer),
                  gateway.usesHttp() ? "HTTP" : "binary",
                  gateway.index(),
                  gateway.site(),
                  views.getFirst(),
                  listEvents("view=" + views.getFirst()),
                  listEvents("type=feed_lost,feed_restored&view=" + plan.getAddress(transformer))));
    }
  }

  /** Returns the type, the time in the window and the partition of each event. */
  private List<String> listEvents(String filter) throws IOException, InterruptedException {
    return fetchJson("/v1/events?" + filter + "&" + range)
        .path("events")
        .valueStream()
        .map(event ->
            "%s %d ms %s/%s"
                .formatted(
                    event.path("type").asString(),
                    event.path("unix_ms").asLong() - model.clock.windowStartUnixMs(),
                    event.path("site").asString(),
                    event.path("id").asString().replaceFirst("-.*", "")))
        .toList();
  }

  private void checkReport(long expectedMs, Report report)
      throws IOException, InterruptedException {
    JsonNode indices = fetchJson("/v1/reports/reliability?sustained_after_ms=0&" + range);
    long expectedCount = plan.countMeters(role -> role == Role.DARK);
    double expectedMinutes = (double) expectedMs / 60_000;
    double minutes = indices.path("interruption_meter_minutes").asDouble();
    double unknownMinutes = indices.path("unknown_meter_minutes").asDouble();
    if (indices.path("sustained_count").asLong() != expectedCount
        || minutes > expectedMinutes * (1 + MAX_INDEX_ERROR)
        || minutes + unknownMinutes < expectedMinutes * (1 - MAX_INDEX_ERROR)) {
      errors.addError(
          "the reliability report was wrong",
          () ->
              indices
                  + "; expected "
                  + expectedCount
                  + " interruptions of "
                  + expectedMinutes
                  + " minutes");
    }
    report
        .putValue("recorded_outage_count", indices.path("sustained_count").asLong())
        .putNumber("saidi_error_fraction", minutes / expectedMinutes - 1)
        .putNumber("unknown_meter_minutes", unknownMinutes);
  }

  private JsonNode fetchJson(String path) throws IOException, InterruptedException {
    URI uri = URI.create(cluster.urls().getFirst() + path);
    HttpResponse<byte[]> response =
        http.send(
            cluster.credentials().createRequest(uri).timeout(REQUEST_TIMEOUT).build(),
            HttpResponse.BodyHandlers.ofByteArray());
    JsonNode reply = JsonFiles.MAPPER.readTree(response.body());
    if (response.statusCode() != 200 || !reply.path("unreachable_sites").isEmpty()) {
      errors.addError(
          "a request for the record failed",
          () -> uri + ": " + reply.path("detail") + reply.path("unreachable_sites"));
    }
    return reply;
  }
}
