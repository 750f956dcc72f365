package io.tieline.server.http;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.csv.CsvException;
import io.tieline.engine.timeline.ActorLookupException;
import io.tieline.engine.timeline.ReportRequest;
import io.tieline.engine.timeline.SampleRequest;
import io.tieline.engine.timeline.SampleSeries;
import io.tieline.engine.timeline.TimelineService;
import io.tieline.formats.ViewJson;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.event.EventQuery;
import io.vertx.core.Future;
import io.vertx.core.http.HttpHeaders;
import io.vertx.ext.web.RoutingContext;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Serves the event log, the samples of a view, and the reliability report. */
record TimelineHandler(NodeBridge node, TimelineService service) {
  private static final long NODE_TIMEOUT_MS = 8_000;
  private static final long DEFAULT_HISTORY_RANGE_MS = TimeUnit.HOURS.toMillis(1);

  /** The limit of IEEE 1366. */
  private static final long SUSTAINED_AFTER_MS = TimeUnit.MINUTES.toMillis(5);

  private static final String OUTAGE_CONDITION = "outage";

  Future<?> listEvents(RoutingContext request) {
    Parameters.checkNames(
        request,
        "view",
        "type",
        "view_type",
        "from_unix_ms",
        "to_unix_ms",
        "order",
        "limit",
        "cursor",
        "wait_ms");
    long fromUnixMs = Parameters.getInteger(request, "from_unix_ms", 0, 0);
    EventQuery query =
        checkRequest(() ->
            new EventQuery(
                parseScope(request),
                parseList(request, "type"),
                parseList(request, "view_type"),
                fromUnixMs,
                Parameters.getInteger(request, "to_unix_ms", fromUnixMs, Long.MAX_VALUE),
                hasAlternative(request, "order", "oldest_first", "newest_first"),
                (int)
                    Math.min(
                        EventQuery.MAX_LIMIT,
                        Parameters.getInteger(request, "limit", 1, EventQuery.ALL.limit())),
                Parameters.getText(request, "cursor"),
                (int)
                    Math.min(Integer.MAX_VALUE, Parameters.getInteger(request, "wait_ms", 0, 0))));
    BooleanSupplier hasDisconnected = HalfClosure.createClosureCheck(request.request());
    return callService(
            NODE_TIMEOUT_MS + query.waitMs(), () -> service.readEvents(query, hasDisconnected))
        .compose(page ->
            Responses.sendObject(request.response(), json -> TimelineJson.writePage(json, page)));
  }

  Future<?> listSamples(RoutingContext request) {
    ClusterMap map = node.getMap();
    ActorAddress view = ViewHandler.parseAddress(request, map);
    Parameters.checkNames(request, "field", "from_unix_ms", "to_unix_ms", "step_ms", "format");
    List<String> fields = getViewSchema(map, view).fields();
    String field = Parameters.getText(request, "field");
    if (!fields.contains(field)) {
      throw HttpProblem.createInvalidParameter(
          "field must be one of "
              + String.join(", ", fields)
              + "; got "
              + CsvException.quoteText(field));
    }
    boolean csv =
        hasAlternative(request, "format", "json", "csv")
            || "text/csv".equals(request.request().getHeader(HttpHeaders.ACCEPT));
    long toUnixMs = Parameters.getInteger(request, "to_unix_ms", 0, System.currentTimeMillis());
    long fromUnixMs =
        Parameters.getInteger(
            request, "from_unix_ms", 0, Math.max(0, toUnixMs - DEFAULT_HISTORY_RANGE_MS));
    long stepMs =
        Parameters.getInteger(
            request, "step_ms", 1, SampleRequest.selectStepMs(fromUnixMs, toUnixMs));
    SampleRequest samples =
        checkRequest(
            () -> new SampleRequest(view, fields.indexOf(field), fromUnixMs, toUnixMs, stepMs));
    return callService(NODE_TIMEOUT_MS, () -> service.readSamples(samples))
        .compose(series ->
            csv
                ? sendCsv(request, series)
                : Responses.sendObject(
                    request.response(),
                    json -> TimelineJson.writeSeries(json, view, field, series)));
  }

  /** A header is ASCII, and a name may contain the separator, so each is percent-encoded. */
  static String encodeSites(Collection<String> sites) {
    return sites.stream()
        .map(site -> URLEncoder.encode(site, StandardCharsets.UTF_8).replace("+", "%20"))
        .collect(Collectors.joining(","));
  }

  private static Future<Void> sendCsv(RoutingContext request, SampleSeries series) {
    StringBuilder text = new StringBuilder("unix_ms,min,mean,max,status\n");
    for (SampleSeries.Sample sample : series.listSamples()) {
      text.append(sample.unixMs()).append(',');
      for (long value : new long[] {sample.min(), sample.mean(), sample.max()}) {
        text.append(value == ActorSchema.NULL ? "" : Long.toString(value)).append(',');
      }
      text.append(ViewJson.formatName(sample.status())).append('\n');
    }
    return request
        .response()
        .putHeader(HttpHeaders.CONTENT_TYPE, "text/csv; charset=utf-8")
        .putHeader("Tieline-Unreachable-Sites", encodeSites(series.getUnreachableSites()))
        .end(text.toString());
  }

  Future<?> getReliability(RoutingContext request) {
    Parameters.checkNames(request, "view", "from_unix_ms", "to_unix_ms", "sustained_after_ms");
    String view = parseScope(request);
    if (!view.isEmpty()) {
      getViewSchema(node.getMap(), ActorAddress.parse(view));
    }
    ReportRequest report =
        checkRequest(() ->
            new ReportRequest(
                view,
                OUTAGE_CONDITION,
                Parameters.getInteger(request, "from_unix_ms", 0, 0),
                Parameters.getInteger(request, "to_unix_ms", 0, System.currentTimeMillis()),
                Parameters.getInteger(request, "sustained_after_ms", 0, SUSTAINED_AFTER_MS)));
    BooleanSupplier hasDisconnected = HalfClosure.createClosureCheck(request.request());
    return callService(
            TimelineService.REPORT_TIMEOUT_MS + NODE_TIMEOUT_MS,
            () -> service.computeReport(report, hasDisconnected))
        .compose(totals ->
            Responses.sendObject(
                request.response(), json -> TimelineJson.writeReliability(json, report, totals)));
  }

  private static ActorSchema getViewSchema(ClusterMap map, ActorAddress view) {
    ActorSchema schema =
        map.getSettings().schemas().get(map.getSettings().findTypeIndex(view.type()));
    if (schema.isSource()) {
      throw HttpProblem.createInvalidParameter(
          view.type()
              + " is a source type, and this request needs a view; /v1/readings and /v1/events have a source's history");
    }
    return schema;
  }

  private String parseScope(RoutingContext request) {
    String view = Parameters.getText(request, "view");
    return view.isEmpty() ? "" : ViewHandler.parseAddress(view, node.getMap()).toString();
  }

  private static List<String> parseList(RoutingContext request, String name) {
    String text = Parameters.getText(request, name);
    return text.isEmpty() ? List.of() : List.of(text.split(",", -1));
  }

  private static boolean hasAlternative(
      RoutingContext request, String name, String defaultValue, String alternative) {
    String text = Parameters.getText(request, name);
    if (!List.of("", defaultValue, alternative).contains(text)) {
      throw HttpProblem.createInvalidParameter(
          name
              + " must be "
              + defaultValue
              + " or "
              + alternative
              + ", got "
              + CsvException.quoteText(text));
    }
    return text.equals(alternative);
  }

  private static <T> T checkRequest(Supplier<T> constructor) {
    try {
      return constructor.get();
    } catch (IllegalArgumentException exception) {
      throw createProblem(exception);
    }
  }

  private <T> Future<T> callService(long timeoutMs, Supplier<CompletableFuture<T>> operation) {
    return node.<Future<T>>callNode(
            timeoutMs,
            reply ->
                operation
                    .get()
                    .whenComplete((result, failure) ->
                        reply.accept(
                            failure == null
                                ? Future.succeededFuture(result)
                                : Future.failedFuture(
                                    createProblem(AdminClient.unwrapFailure(failure))))))
        .compose(outcome -> outcome);
  }

  private static HttpProblem createProblem(Throwable failure) {
    String message = String.valueOf(failure.getMessage());
    return switch (failure) {
      case ActorLookupException lookup ->
          ExplainHandler.createProblem(lookup.getActor(), lookup.getExplanation());
      case IllegalArgumentException _ -> HttpProblem.createInvalidParameter(message);
      default -> new HttpProblem(503, "overloaded", message);
    };
  }
}
