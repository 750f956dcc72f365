package io.tieline.testkit.bench.storm;

import io.tieline.api.ActorAddress;
import io.tieline.devtools.load.ClusterAccess;
import io.tieline.devtools.load.ExpectedViews;
import io.tieline.devtools.load.ViewChecker;
import io.tieline.devtools.process.JsonFiles;
import io.tieline.devtools.process.Polling;
import io.tieline.grid.actors.GridTypes;
import io.tieline.grid.topology.Transformer;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.link.ViewSnapshot;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.testkit.bench.storm.MeterModel.Reading;
import io.tieline.testkit.bench.storm.StormPlan.GatewayPlan;
import io.tieline.testkit.bench.storm.StormPlan.Role;
import io.tieline.transport.NettyLoop;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** Compares a cluster's views and outage list with a {@link MeterModel}. It uses no engine code. */
final class StormCheck {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

  /** Longer than the probation of a meter whose counter and clock have restarted. */
  private static final Duration LIVE_TIMEOUT = Duration.ofSeconds(50);

  private static final Duration COUNT_TIMEOUT = Duration.ofSeconds(30);

  private static final int MAX_CHECKED_METER_COUNT = 20_000;

  /** By then every meter without supply or radio link has been silent for the default timeout. */
  private static final long OUTAGE_DETECTION_MS =
      ClusterSettings.DEFAULT_SILENT_AFTER_MS + 2L * StormSchedule.CYCLE_MS;

  private static final List<String> ZERO_FIELDS =
      List.of(
          "silent_meter_count",
          "silent_power_w",
          "unreachable_meter_count",
          "deenergized_meter_count",
          "stale_input_count",
          "stale_power_w",
          "held_meter_count",
          "held_power_w",
          "dark_meter_count");

  private record Outage(long darkMeterCount, long deenergizedMeterCount, long powerW) {}

  private final StormPlan plan;
  private final ClusterAccess cluster;
  private final ErrorLog errors;
  private final Duration liveTimeout;
  private final Duration countTimeout;

  StormCheck(StormPlan plan, ClusterAccess cluster, ErrorLog errors) {
    this(plan, cluster, errors, LIVE_TIMEOUT, COUNT_TIMEOUT);
  }

  StormCheck(
      StormPlan plan,
      ClusterAccess cluster,
      ErrorLog errors,
      Duration liveTimeout,
      Duration countTimeout) {
    this.liveTimeout = liveTimeout;
    this.countTimeout = countTimeout;
    this.plan = plan;
    this.cluster = cluster;
    this.errors = errors;
  }

  /** Returns each transformer's {@code reading_count}. */
  List<Long> readReadingCounts() throws IOException, InterruptedException {
    List<ActorAddress> addresses =
        IntStream.range(0, plan.getTransformerCount()).mapToObj(plan::getAddress).toList();
    try (ViewChecker checker =
        ViewChecker.open(cluster, plan.shape.listSites().subList(0, 1), addresses)) {
      if (!Polling.waitUntil(
          () -> checker.readField(addresses, "reading_count").size() == addresses.size(),
          countTimeout)) {
        throw new IOException("the cluster lacks transformers of the generated grid " + plan.shape);
      }
      return addresses.stream().map(checker.readField(addresses, "reading_count")::get).toList();
    }
  }

  /**
   * Compares the first complete outage list between the detection of the outage and the backlog.
   * Returns its length, or 0 if the window is too short to have such a time.
   */
  int checkOutages(MeterModel model) throws InterruptedException {
    long endMs = plan.schedule.getBacklogStartMs();
    if (endMs < OUTAGE_DETECTION_MS + StormSchedule.CYCLE_MS) {
      return 0;
    }
    Map<String, Outage> expected = new HashMap<>();
    Set<String> ambiguousViews = new HashSet<>();
    for (GatewayPlan gateway : plan.gateways) {
      for (int index = gateway.firstTransformer(); index < gateway.endTransformer(); index++) {
        if (plan.getRole(index) != Role.STEADY && !gateway.isLost()) {
          expected.put(plan.getAddress(index).toString(), computeOutage(model, index));
        } else if (plan.getRole(index).hasBacklog()) {
          // The outage was detected before the gateway's loss, unless the warm-up was short.
          ambiguousViews.add(plan.getAddress(index).toString());
        }
      }
    }
    model.clock.sleepUntil(OUTAGE_DETECTION_MS);
    return compareOutages(expected, ambiguousViews, model.clock, endMs) ? expected.size() : 0;
  }

  private Outage computeOutage(MeterModel model, int transformer) {
    Reading reading = new Reading();
    long lastGaspCount = 0;
    long powerW = 0;
    for (int meter : plan.streamMeters(transformer).toArray()) {
      boolean hasLastGasp = model.hasCurrentReading(meter, 0);
      model.computeReading(
          meter,
          plan.getRole(transformer).hasBacklog()
              ? model.getFirstBufferedCycle() - 1
              : hasLastGasp ? 0 : -1,
          reading);
      lastGaspCount += hasLastGasp ? 1 : 0;
      powerW += reading.fields[0];
    }
    return new Outage(plan.countMeters(transformer), lastGaspCount, powerW);
  }

  /** Returns whether the cluster gave every page before {@code endMs}. */
  private boolean compareOutages(
      Map<String, Outage> expected, Set<String> ignoredViews, StormClock clock, long endMs)
      throws InterruptedException {
    Map<String, Outage> listed = new HashMap<>();
    try (HttpClient http = cluster.credentials().createHttpClient()) {
      String cursor = "";
      for (int failureCount = 0; cursor != null; ) {
        JsonNode page =
            readOutagePage(http, cluster.urls().get(failureCount % cluster.urls().size()), cursor);
        if (clock.getNowMs() >= endMs) {
          errors.addError(
              "the outage list was incomplete",
              () ->
                  listed.size()
                      + " of "
                      + expected.size()
                      + " matches had arrived at "
                      + endMs
                      + " ms");
          return false;
        }
        if (!page.has("matches")
            || page.path("topology_changing").asBoolean()
            || !page.path("unreachable_sites").isEmpty()) {
          failureCount++;
          Thread.sleep(100);
          continue;
        }
        for (JsonNode match : page.path("matches")) {
          JsonNode value = match.path("value");
          listed.put(
              match.path("view").asString(),
              new Outage(
                  value.path("dark_meter_count").asLong(),
                  value.path("deenergized_meter_count").asLong(),
                  value.path("power_w").asLong()));
        }
        cursor = page.path("next_cursor").stringValue(null);
      }
    }
    Set<String> views = new TreeSet<>(expected.keySet());
    views.addAll(listed.keySet());
    views.removeAll(ignoredViews);
    for (String view : views) {
      if (!Objects.equals(listed.get(view), expected.get(view))) {
        errors.addError(
            "the outage list was wrong",
            () ->
                view
                    + " had "
                    + listed.get(view)
                    + " at "
                    + clock.getNowMs()
                    + " ms, expected "
                    + expected.get(view));
      }
    }
    return true;
  }

  private JsonNode readOutagePage(HttpClient http, String url, String cursor)
      throws InterruptedException {
    URI uri =
        URI.create(
            url + "/v1/queries/outages?limit=1000" + (cursor.isEmpty() ? "" : "&cursor=" + cursor));
    try {
      return JsonFiles.MAPPER.readTree(
          http.send(
                  cluster.credentials().createRequest(uri).timeout(REQUEST_TIMEOUT).build(),
                  HttpResponse.BodyHandlers.ofByteArray())
              .body());
    } catch (IOException exception) {
      return MissingNode.getInstance();
    }
  }

  /** Checks every view while the meters repeat their final values, and that no outage is listed. */
  void checkLiveViews(MeterModel model, List<Transformer> transformers)
      throws IOException, InterruptedException {
    for (var site :
        expectViews(transformers, index -> computeFinalFields(model, index)).entrySet()) {
      try (ViewChecker checker = openChecker(site.getKey(), site.getValue())) {
        List<String> mismatches = checker.findMismatches(site.getValue(), _ -> true, liveTimeout);
        if (!mismatches.isEmpty()) {
          addErrors("a view was not live and exact after the window", mismatches);
          addErrors(
              "a view without held meters was wrong",
              checker.findWrongCopies(
                  site.getValue(),
                  snapshot -> isFresh(snapshot) && snapshot.getField("held_meter_count") == 0));
          checkFreshMeters(model, site.getKey(), checker, site.getValue());
          break;
        }
      }
    }
    compareOutages(
        Map.of(), Set.of(), model.clock, model.clock.getNowMs() + countTimeout.toMillis());
  }

  /** Checks the meters of the transformers whose power is wrong: only a held one may be. */
  private void checkFreshMeters(
      MeterModel model,
      String site,
      ViewChecker views,
      Map<ActorAddress, Map<String, Long>> expectedViews)
      throws IOException, InterruptedException {
    Map<ActorAddress, Long> powersW = views.readField(expectedViews.keySet(), "power_w");
    Map<ActorAddress, Map<String, Long>> expected = new HashMap<>();
    Reading reading = new Reading();
    for (int index = 0;
        index < plan.getTransformerCount() && expected.size() < MAX_CHECKED_METER_COUNT;
        index++) {
      Map<String, Long> fields = expectedViews.get(plan.getAddress(index));
      if (fields != null
          && !Objects.equals(fields.get("power_w"), powersW.get(plan.getAddress(index)))) {
        for (int meter : plan.streamMeters(index).toArray()) {
          model.computeReading(meter, plan.schedule.getFinalCycle(), reading);
          expected.put(
              new ActorAddress(GridTypes.METER, plan.getMeterId(meter)),
              Map.of("power_w", reading.fields[0], "energy_wh", reading.fields[2]));
        }
      }
    }
    try (ViewChecker checker = openChecker(site, expected)) {
      Polling.waitUntil(
          () -> checker.readField(expected.keySet(), "power_w").size() == expected.size(),
          countTimeout);
      addErrors("a fresh meter was wrong", checker.findWrongCopies(expected, StormCheck::isFresh));
    }
  }

  private static boolean isFresh(ViewSnapshot snapshot) {
    return snapshot.getFreshness(NettyLoop.readClockNs(), System.currentTimeMillis()).status()
        == ViewStatus.FRESH;
  }

  private Map<String, Long> computeFinalFields(MeterModel model, int transformer) {
    Reading reading = new Reading();
    long powerW = 0;
    long energyWh = 0;
    for (int meter : plan.streamMeters(transformer).toArray()) {
      model.computeReading(meter, plan.schedule.getFinalCycle(), reading);
      powerW += reading.fields[0];
      energyWh += reading.fields[2];
    }
    Map<String, Long> fields = new HashMap<>();
    ZERO_FIELDS.forEach(name -> fields.put(name, 0L));
    fields.put("meter_count", (long) plan.countMeters(transformer));
    fields.put("power_w", powerW);
    fields.put("energy_wh", energyWh);
    fields.put(
        "overloaded_transformer_count",
        powerW > plan.getTransformer(transformer).ratingVa() ? 1L : 0L);
    return fields;
  }

  /**
   * Checks every view's {@code reading_count} after the load, and returns the number of views. A
   * transformer whose meters did not restart must also have its final sums, however late the
   * readings were.
   */
  int checkFinalViews(
      MeterModel model, List<Transformer> transformers, IntToLongFunction readingCounts)
      throws IOException, InterruptedException {
    var viewsBySite =
        expectViews(
            transformers, index -> Map.of("reading_count", readingCounts.applyAsLong(index)));
    for (int index = 0; index < transformers.size(); index++) {
      if (plan.getRole(index) != Role.DARK) {
        Map<String, Long> fields = computeFinalFields(model, index);
        fields.keySet().retainAll(List.of("power_w", "energy_wh"));
        fields.put("reading_count", readingCounts.applyAsLong(index));
        Objects.requireNonNull(viewsBySite.get(transformers.get(index).site()))
            .put(plan.getAddress(index), fields);
      }
    }
    for (var site : viewsBySite.entrySet()) {
      try (ViewChecker checker = openChecker(site.getKey(), site.getValue())) {
        checker.allowLostFeeds();
        List<String> mismatches = checker.findMismatches(site.getValue(), _ -> true, countTimeout);
        if (!mismatches.isEmpty()) {
          addErrors("a view was wrong after the load", mismatches);
          break;
        }
      }
    }
    return (int)
        viewsBySite.values().stream().flatMap(views -> views.keySet().stream()).distinct().count();
  }

  /** Returns by site its own transformers, and every view above any transformer. */
  private Map<String, Map<ActorAddress, Map<String, Long>>> expectViews(
      List<Transformer> transformers, IntFunction<Map<String, Long>> fieldsByTransformer) {
    List<String> sites = plan.shape.listSites();
    Map<ActorAddress, Map<String, Long>> areas = new HashMap<>();
    Map<String, Map<ActorAddress, Map<String, Long>>> viewsBySite = new TreeMap<>();
    for (int index = 0; index < transformers.size(); index++) {
      Map<String, Long> fields = fieldsByTransformer.apply(index);
      viewsBySite
          .computeIfAbsent(transformers.get(index).site(), _ -> new LinkedHashMap<>())
          .put(plan.getAddress(index), fields);
      ExpectedViews.listAncestors(transformers.get(index), sites)
          .forEach(address -> ExpectedViews.addPart(areas, address, fields));
    }
    viewsBySite.values().forEach(views -> views.putAll(areas));
    return viewsBySite;
  }

  private ViewChecker openChecker(String site, Map<ActorAddress, Map<String, Long>> expected)
      throws IOException, InterruptedException {
    return ViewChecker.open(cluster, List.of(site), expected.keySet());
  }

  private void addErrors(String kind, List<String> examples) {
    examples.forEach(example -> errors.addError(kind, () -> example));
  }
}
