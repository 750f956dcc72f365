package io.tieline.testkit.query;

import static java.util.Objects.requireNonNull;

import io.tieline.api.ActorAddress;
import io.tieline.api.Query;
import io.tieline.api.ViewType;
import io.tieline.engine.catalog.placement.PlacementLimits;
import io.tieline.engine.query.Match;
import io.tieline.engine.query.QueryRequest;
import io.tieline.engine.recording.Recording;
import io.tieline.grid.GridApplication;
import io.tieline.grid.actors.GridTypes;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.event.RecordedEvent;
import io.tieline.protocol.link.ViewSubscription;
import io.tieline.raft.ReplicationLimits;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.simulation.events.OutageGrid;
import io.tieline.testkit.simulation.events.QueuedGateway;
import io.tieline.testkit.simulation.events.QueuedGateway.Values;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The transformers T1 and T2 of the substation S1, and T3 of S2, in site a. Transformer Tn has the
 * meters Mn0 to Mn3, which report twice a second. M10 is behind the feed "other", and the rest
 * behind "main".
 */
final class OutageFixture {
  final SimulatedCluster cluster;
  final OutageGrid grid;
  final QueuedGateway gateway;
  final QueuedGateway otherGateway;

  /** What each meter reports. One without an entry is silent. */
  final Map<String, Values> valuesByMeter = new LinkedHashMap<>();

  /** The meters that are not behind {@link #gateway}. */
  final Map<String, QueuedGateway> gatewaysByMeter = new HashMap<>();

  OutageFixture() {
    this(List.of("a"), PlacementLimits.DEFAULT, _ -> {});
  }

  OutageFixture(List<String> sites, PlacementLimits limits, Consumer<OutageGrid> gridEdit) {
    cluster =
        new SimulatedCluster(
            new SimulatedWorld(1), new GridApplication(), 1 << 20, ReplicationLimits.DEFAULT);
    sites.forEach(site -> cluster.addNodes(site, 3));
    grid = new OutageGrid(cluster);
    for (int number = 1; number <= 3; number++) {
      grid.placeTransformer("T" + number, number < 3 ? "S1" : "S2", "a");
      for (String meter : listMeters(number)) {
        grid.placeMeter(meter, "T" + number);
        valuesByMeter.put(meter, Values.SUPPLY);
      }
    }
    gridEdit.accept(grid);
    cluster.initialize(grid.buildGraph(), Map.of(), definition -> definition.withLimits(limits));
    gateway = new QueuedGateway(cluster, sites.getFirst(), "main");
    otherGateway = new QueuedGateway(cluster, sites.getFirst(), "other");
    gatewaysByMeter.put("M10", otherGateway);
    reportPeriodically();
    grid.runForMs(3_000);
  }

  static List<String> listMeters(int transformer) {
    return IntStream.range(0, 4).mapToObj(index -> "M" + transformer + index).toList();
  }

  private void reportPeriodically() {
    valuesByMeter.forEach(this::sendReading);
    cluster.getWorld().schedule(500_000_000, this::reportPeriodically);
  }

  void sendReading(String meter, Values values) {
    gatewaysByMeter.getOrDefault(meter, gateway).addReading(meter, grid.getNowMs(), values);
  }

  void sendLastGasp(String meter) {
    valuesByMeter.remove(meter);
    sendReading(meter, Values.LAST_GASP);
  }

  void restoreSupply(String meter) {
    valuesByMeter.put(meter, Values.SUPPLY);
    sendReading(meter, Values.SUPPLY);
  }

  /** Returns the starts and ends of the actor's own outages. */
  List<RecordedEvent> listOutageEvents(String actor) {
    return grid.listEvents(actor, "outage_start", "outage_end").stream()
        .filter(event -> event.view().equals(actor))
        .toList();
  }

  /** Returns the first row of the query {@code outages}. */
  Match findFirstOutage() {
    Query query = ((ViewType) GridTypes.create(Map.of()).get(1)).getQueries().getFirst();
    QueryRequest request =
        new QueryRequest(query.name(), query.listColumnNames(), "", Match.Rank.START, 1);
    SimulatedNode node = cluster.listNodes().getFirst();
    ClusterMap map = cluster.getNewestMap(node.getSite());
    return cluster
        .waitForResult(node.getNode().getQueryService().queryCluster(map, request))
        .listMatches()
        .getFirst();
  }

  long readField(String transformer, String field) {
    ViewSubscription subscription =
        cluster
            .addClient(cluster.listSites().getFirst())
            .getLinkClient()
            .subscribe(new ActorAddress("transformer", transformer), _ -> {});
    cluster.waitUntil("a copy", 5_000_000_000L, () -> subscription.getSnapshot() != null);
    return requireNonNull(subscription.getSnapshot()).getField(field);
  }

  Recording getOwnerRecording(String transformer) {
    return requireNonNull(
            grid.getOwner(transformer)
                .getNode()
                .getPartitionHost()
                .findOwner(grid.locateTransformer(transformer)))
        .getGraph()
        .getRecording();
  }
}
