package io.tieline.testkit.simulation.events;

import io.tieline.api.ActorAddress;
import io.tieline.api.Graph;
import io.tieline.engine.timeline.Report;
import io.tieline.engine.timeline.ReportRequest;
import io.tieline.engine.timeline.TimelineService;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.planning.TopologyPlanner;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.Transformer;
import io.tieline.protocol.event.EventPage;
import io.tieline.protocol.event.EventQuery;
import io.tieline.protocol.event.RecordedEvent;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.simulation.oracle.Violation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The editable topology of the region R and any others, and a reader of its events and reports. */
public final class OutageGrid {
  public static final long RATING_VA = 100_000;

  private record Placement(String substation, String site) {}

  private final SimulatedCluster cluster;
  private final Map<String, Placement> placements = new TreeMap<>();
  private final Map<String, String> transformersByMeter = new LinkedHashMap<>();
  private final Map<String, String> regionsBySubstation = new HashMap<>();
  private final Map<String, Integer> reportIntervalsS = new HashMap<>();

  public OutageGrid(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** A transformer exists only while it has meters. */
  public void placeTransformer(String transformer, String substation, String site) {
    placements.put(transformer, new Placement(substation, site));
  }

  public void placeSubstation(String substation, String region) {
    regionsBySubstation.put(substation, region);
  }

  private String getRegion(String transformer) {
    return regionsBySubstation.getOrDefault(getPlacement(transformer).substation(), "R");
  }

  public void placeMeter(String meter, String transformer) {
    transformersByMeter.put(meter, transformer);
  }

  public void removeMeter(String meter) {
    transformersByMeter.remove(meter);
  }

  public void setReportIntervalS(String meter, int intervalS) {
    reportIntervalsS.put(meter, intervalS);
  }

  public List<String> listTransformers() {
    return transformersByMeter.values().stream().distinct().sorted().toList();
  }

  public List<String> listMeters(String transformer) {
    return transformersByMeter.keySet().stream()
        .filter(meter -> getTransformer(meter).equals(transformer))
        .toList();
  }

  public String getTransformer(String meter) {
    return Objects.requireNonNull(transformersByMeter.get(meter));
  }

  /** Returns the addresses of the meter's transformer, substation and region. */
  List<String> listAncestors(String meter) {
    String transformer = getTransformer(meter);
    return List.of(
        "transformer/" + transformer,
        "substation/" + getPlacement(transformer).substation(),
        "region/" + getRegion(transformer));
  }

  private Placement getPlacement(String transformer) {
    return Objects.requireNonNull(placements.get(transformer));
  }

  public Graph buildGraph() {
    List<Transformer> transformers =
        listTransformers().stream()
            .map(id ->
                new Transformer(
                    id,
                    getPlacement(id).substation(),
                    getRegion(id),
                    getPlacement(id).site(),
                    RATING_VA,
                    listMeters(id),
                    false,
                    reportIntervalsS))
            .toList();
    return GridGraph.build(new Topology(transformers), cluster.listSites(), Map.of());
  }

  public void applyTopology() {
    cluster.waitForResult(startTopologyChange());
  }

  public CompletableFuture<?> startTopologyChange() {
    return startTopologyChange(cluster.listSites().getFirst());
  }

  public CompletableFuture<?> startTopologyChange(String site) {
    Graph graph = buildGraph();
    return new TopologyEditor(cluster.createAdminClient(site), cluster.getNewestMap(site), site)
        .applyChange(_ -> true, current -> TopologyPlanner.planChange(current, graph));
  }

  public SimulatedNode getOwner(String transformer) {
    return Objects.requireNonNull(cluster.findOwner(locateTransformer(transformer)));
  }

  public int locateTransformer(String transformer) {
    return cluster.locatePartition(new ActorAddress("transformer", transformer));
  }

  /** Returns the events below {@code view}, or all if that is empty. Every site must answer. */
  public List<RecordedEvent> listEvents(String view, String... types) {
    List<RecordedEvent> events = new ArrayList<>();
    EventQuery query = EventQuery.ALL.withView(view).withTypes(List.of(types)).withLimit(10_000);
    EventPage page;
    do {
      page = cluster.waitForResult(getService().readEvents(query));
      requireAllSites(page.unreachableSites());
      events.addAll(page.events());
      query = query.withCursor(page.nextCursor());
    } while (page.hasMore());
    return events;
  }

  /** Every interruption with known time counts as sustained. */
  public Report computeReport(String view) {
    Report report =
        cluster.waitForResult(
            getService().computeReport(new ReportRequest(view, "outage", 0, Long.MAX_VALUE, 0)));
    requireAllSites(report.unreachableSites);
    return report;
  }

  private static void requireAllSites(List<String> unreachableSites) {
    if (!unreachableSites.isEmpty()) {
      throw new Violation(
          "INCOMPLETE_ANSWER", "unreachable_sites is " + unreachableSites + " without a fault");
    }
  }

  private TimelineService getService() {
    return cluster.listNodes().stream()
        .filter(SimulatedNode::isRunning)
        .findFirst()
        .orElseThrow()
        .getNode()
        .getTimelineService();
  }

  public long getNowMs() {
    return SimulatedWorld.convertToWallClockMs(cluster.getWorld().getTimeNs());
  }

  public void runForMs(long durationMs) {
    cluster.getWorld().runFor(durationMs * 1_000_000);
  }
}
