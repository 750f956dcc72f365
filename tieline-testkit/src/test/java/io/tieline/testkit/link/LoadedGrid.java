package io.tieline.testkit.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.engine.catalog.placement.PlacementLimits;
import io.tieline.grid.GridApplication;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.GridShape;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.TopologyGenerator;
import io.tieline.grid.topology.Transformer;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.IngestRouter;
import io.tieline.protocol.ingest.IngestStream;
import io.tieline.protocol.link.Freshness;
import io.tieline.protocol.link.LinkClient;
import io.tieline.protocol.link.ViewSnapshot;
import io.tieline.protocol.link.ViewSource;
import io.tieline.protocol.link.ViewSubscription;
import io.tieline.raft.ReplicationLimits;
import io.tieline.testkit.runtime.PathConditions;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;

/**
 * Production nodes under the gateways and subscribers of {@code bench storm}, with one meter per
 * transformer. Three quarters of each site's nodes hold replicas. It records the lag of regions up
 * to each step of their path.
 */
final class LoadedGrid {
  static final long MS = 1_000_000;

  private static final int METERS_PER_GATEWAY = 4;
  private static final long SEND_INTERVAL_NS = 100 * MS;

  /** A region's marker N alternates between 0 W and 2^N W. All other meters report 0 W. */
  private static final int MARKER_COUNT = 16;

  private static final int SENDS_PER_MARKER_CHANGE = 5;
  private static final int LINKED_METER_COUNT = 20;

  /** The one-way delays between sites. */
  private static final int[][] DELAYS_MS = {
    {0, 15, 30, 40}, {15, 0, 20, 35}, {30, 20, 0, 25}, {40, 35, 25, 0}
  };

  /** Where a marker is seen. */
  enum Step {
    ACKNOWLEDGEMENT,
    REGION_OWNER,
    SUBSCRIBER
  }

  private static final class Marker {
    final String site;
    long changeTimeNs;
    boolean isSet;

    Marker(String site) {
      this.site = site;
    }
  }

  final SimulatedWorld world = new SimulatedWorld(1);
  final SimulatedCluster cluster =
      new SimulatedCluster(world, new GridApplication(), 1 << 20, ReplicationLimits.DEFAULT);
  final List<String> regionIds;

  /** From each marker to a subscriber, in microseconds. */
  final Histogram lags = new Histogram(3);

  /** From each marker to a step, without the delays between sites, in microseconds. */
  final Map<Step, Histogram> waits = new TreeMap<>();

  private final Random random = new Random(1);
  private final List<String> sites;
  private final List<Transformer> transformers;
  private final Map<String, List<Marker>> markersByRegion = new HashMap<>();
  private final Map<String, String> homeSitesByRegion = new HashMap<>();
  private final Map<String, SimulatedClient> clientsBySite = new LinkedHashMap<>();
  private final Map<ViewSubscription, SimulatedClient> subscriptions = new LinkedHashMap<>();

  LoadedGrid(int siteCount, int nodesPerSite, int gatewayCount) {
    int meterCount = gatewayCount * METERS_PER_GATEWAY;
    GridShape shape =
        new GridShape(meterCount, meterCount, gatewayCount * 9 / 20, 6, siteCount, 77);
    Topology topology = TopologyGenerator.generate(shape);
    sites = shape.listSites();
    transformers = topology.transformers();
    regionIds = transformers.stream().map(Transformer::regionId).distinct().toList();
    world.disableSlowTasks();
    sites.forEach(site -> cluster.addNodes(site, nodesPerSite));
    int ownerSourceCount = meterCount * 77 / 10 / (siteCount * nodesPerSite);
    world.setConditions((from, to) -> {
      long delayNs = getDelayNs(from.getPeer().site(), to.getPeer().site());
      // Without delays, the operator's process loads the partitions sooner.
      boolean hasOperator = from.getHost().startsWith("admin") || to.getHost().startsWith("admin");
      return delayNs == 0 || hasOperator
          ? PathConditions.LOCAL
          : new PathConditions(delayNs, MS / 5, 0, 0);
    });
    cluster.initialize(
        GridGraph.build(topology, sites, Map.of()),
        Map.of(),
        definition -> definition.withLimits(new PlacementLimits(4, meterCount, ownerSourceCount)));
    for (Step step : Step.values()) {
      waits.put(step, new Histogram(3));
    }
    for (String site : sites) {
      SimulatedClient client = cluster.addClient(site);
      cluster.waitUntil(
          "a client has a map", 5_000 * MS, () -> client.getDirectory().getMap() != null);
      clientsBySite.put(site, client);
    }
    List<SimulatedNode> owners = regionIds.stream().map(this::findRegionOwner).toList();
    startGateways();
    for (int index = 0; index < owners.size(); index++) {
      SimulatedNode owner = owners.get(index);
      String regionId = regionIds.get(index);
      homeSitesByRegion.put(regionId, owner.getSite());
      followMarkers(owner.getNode().getLinkService(), regionId, owner.getSite(), Step.REGION_OWNER);
    }
  }

  private long getDelayNs(String fromSite, String toSite) {
    return DELAYS_MS[sites.indexOf(fromSite)][sites.indexOf(toSite)] * MS;
  }

  SimulatedNode findRegionOwner(String regionId) {
    return Objects.requireNonNull(
        cluster.findOwner(cluster.locatePartition(new ActorAddress("region", regionId))));
  }

  private void startGateways() {
    List<List<Transformer>> groups = new ArrayList<>();
    for (Transformer transformer : transformers) {
      if (groups.isEmpty()
          || groups.getLast().size() == METERS_PER_GATEWAY
          || !groups.getLast().getFirst().site().equals(transformer.site())) {
        groups.add(new ArrayList<>());
      }
      groups.getLast().add(transformer);
    }
    Collections.shuffle(groups, random);
    for (int index = 0; index < groups.size(); index++) {
      Gateway gateway = new Gateway("gateway-" + index, groups.get(index));
      world.schedule(random.nextLong(SEND_INTERVAL_NS), gateway::sendReadings);
    }
  }

  /** Adds subscribers in each site in turn, with two regions and 18 other links each. */
  void addSubscribers(int count) {
    Supplier<Transformer> transformerSource =
        () -> transformers.get(random.nextInt(transformers.size()));
    for (int index = 0; index < count; index++) {
      String site = sites.get(index % sites.size());
      SimulatedClient client = Objects.requireNonNull(clientsBySite.get(site));
      LinkClient links = new LinkClient(client.getLoop(), client.getDirectory(), site);
      for (int link = 0; link < 2; link++) {
        String regionId = regionIds.get((index / sites.size() * 2 + link) % regionIds.size());
        subscriptions.put(followMarkers(links, regionId, site, Step.SUBSCRIBER), client);
      }
      Transformer member = transformerSource.get();
      List<ActorAddress> addresses = new ArrayList<>();
      addresses.add(
          random.nextBoolean()
              ? GridGraph.createLocalRegionAddress(member.regionId(), site)
              : GridGraph.createGlobalRegionAddress(member.regionId(), site));
      // The subscribers of a site share a directory, which would need seconds for more meters.
      int meterIndex =
          random.nextInt(LINKED_METER_COUNT) * transformers.size() / LINKED_METER_COUNT;
      addresses.add(new ActorAddress("meter", transformers.get(meterIndex).meterIds().getFirst()));
      for (int link = 0; link < 16; link++) {
        addresses.add(
            link < 4
                ? new ActorAddress("substation", transformerSource.get().substationId())
                : new ActorAddress("transformer", transformerSource.get().id()));
      }
      addresses.forEach(address -> subscriptions.put(links.subscribe(address, _ -> {}), client));
    }
  }

  private ViewSubscription followMarkers(
      ViewSource source, String regionId, String site, Step step) {
    List<Marker> markers = Objects.requireNonNull(markersByRegion.get(regionId));
    String homeSite = Objects.requireNonNull(homeSitesByRegion.get(regionId));
    long[] seenPower = {-1};
    return source.subscribe(
        new ActorAddress("region", regionId),
        subscription -> {
          ViewSnapshot view = subscription.getSnapshot();
          long power = view == null ? -1 : view.getField("power_w");
          for (int index = 0; index < markers.size() && seenPower[0] >= 0; index++) {
            Marker marker = markers.get(index);
            if (((power ^ seenPower[0]) >> index & 1) != 0
                && (power >> index & 1) == (marker.isSet ? 1 : 0)) {
              recordLag(
                  step, marker, getDelayNs(marker.site, homeSite) + getDelayNs(homeSite, site));
            }
          }
          seenPower[0] = power;
        });
  }

  private void recordLag(Step step, Marker marker, long networkDelayNs) {
    long lagNs = world.getTimeNs() - marker.changeTimeNs;
    Objects.requireNonNull(waits.get(step))
        .recordValue(Math.max(0, lagNs - networkDelayNs) / 1_000);
    if (step == Step.SUBSCRIBER) {
      lags.recordValue(lagNs / 1_000);
    }
  }

  long getMeanWaitNs(Step step) {
    Histogram histogram = Objects.requireNonNull(waits.get(step));
    assertThat(histogram.getTotalCount()).as("markers at %s", step).isPositive();
    return (long) (histogram.getMean() * 1_000);
  }

  void resetLags() {
    lags.reset();
    waits.values().forEach(Histogram::reset);
  }

  /** Returns the freshness of every subscriber's links. */
  List<Freshness> readLinks() {
    List<Freshness> results = new ArrayList<>();
    subscriptions.forEach((subscription, client) -> {
      ViewSnapshot view = subscription.getSnapshot();
      results.add(
          view == null
              ? Freshness.NO_COPY
              : view.getFreshness(client.getLoop().getNowNs(), client.getLoop().getWallClockMs()));
    });
    return results;
  }

  void waitUntilFresh() {
    for (int attempt = 0; readLinks().stream().anyMatch(read -> read.reason() != null); attempt++) {
      if (attempt == 100) {
        throw new IllegalStateException("a link is still stale after 10 s");
      }
      world.runFor(100 * MS);
    }
  }

  /** A feed with its own connections. Its first meter may be a marker. */
  private final class Gateway {
    private final List<Transformer> members;
    private final SimulatedClient client;
    private final IngestStream stream;
    private final Marker marker;
    private final long markerPowerW;
    private final int changePhase = random.nextInt(SENDS_PER_MARKER_CHANGE);
    private long sequence;

    Gateway(String feed, List<Transformer> members) {
      this.members = members;
      marker = new Marker(members.getFirst().site());
      client = Objects.requireNonNull(clientsBySite.get(marker.site));
      stream =
          new IngestRouter(client.getLoop(), client.getDirectory())
              .openStream(
                  0,
                  feed,
                  false,
                  (tag, _) -> {
                    if (tag != 0) {
                      recordLag(Step.ACKNOWLEDGEMENT, marker, 0);
                    }
                  });
      List<Marker> markers =
          markersByRegion.computeIfAbsent(members.getFirst().regionId(), _ -> new ArrayList<>());
      markerPowerW = markers.size() < MARKER_COUNT ? 1L << markers.size() : 0;
      if (markerPowerW != 0) {
        markers.add(marker);
      }
    }

    void sendReadings() {
      boolean changesMarker = ++sequence % SENDS_PER_MARKER_CHANGE == changePhase;
      if (changesMarker) {
        marker.isSet = !marker.isSet;
        marker.changeTimeNs = world.getTimeNs();
      }
      EventBuffer events = new EventBuffer(3);
      for (Transformer member : members) {
        boolean isFirst = events.getCount() == 0;
        long[] fields = {isFirst && marker.isSet ? markerPowerW : 0, 230_000, ActorSchema.NULL};
        events.addEvent(
            member.meterIds().getFirst(),
            0,
            sequence,
            client.getLoop().getWallClockMs(),
            fields,
            isFirst && changesMarker ? 1 : 0);
      }
      stream.offer(events, 0);
      // A fixed interval would keep each gateway in one phase of the rounds.
      world.schedule(SEND_INTERVAL_NS + random.nextLong(-MS, MS), this::sendReadings);
    }
  }
}
