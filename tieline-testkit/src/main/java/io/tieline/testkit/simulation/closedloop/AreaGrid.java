package io.tieline.testkit.simulation.closedloop;

import io.tieline.api.Graph;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.Transformer;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.FeedToken;
import io.tieline.protocol.ingest.IngestRequest;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.closedloop.SwitchedMeter.Reaction;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The transformers of two regions, whose demand is high or low together, and their gateways. */
final class AreaGrid {
  static final List<String> REGIONS = List.of("north", "south");
  static final int MAX_REPORT_INTERVAL_S = 12;

  private static final int TRANSFORMER_COUNT = 6;
  private static final long SECOND_NS = 1_000_000_000;
  private static final long REQUEST_INTERVAL_NS = 300_000_000;
  private static final long MAX_RESUME_DELAY_NS = 3 * SECOND_NS;

  /** Posts the readings of one transformer, and a heartbeat while none is due. */
  private final class Gateway {
    private final SimulatedClient client;
    private final AreaTransformer transformer;
    private final long intervalNs;
    private final long[] nextReadingNs;
    private @Nullable FeedToken token;

    Gateway(SimulatedClient client, AreaTransformer transformer) {
      this.client = client;
      this.transformer = transformer;
      intervalNs = transformer.reportIntervalS * SECOND_NS;
      nextReadingNs = new long[transformer.meters.size()];
    }

    /** A paused gateway drops its readings. After a failed request it reads its meters again. */
    void postReadings() {
      EventBuffer events = new EventBuffer(3);
      if (paused && intervalNs == 0) {
        // Its feed can return before its meters report.
        Arrays.fill(nextReadingNs, world.getTimeNs() + random.nextLong(MAX_RESUME_DELAY_NS));
      }
      for (int index = 0; index < nextReadingNs.length; index++) {
        boolean due = world.getTimeNs() >= nextReadingNs[index];
        if (due) {
          long periodNs = nextReadingNs[index] == 0 ? random.nextLong(intervalNs + 1) : intervalNs;
          nextReadingNs[index] = world.getTimeNs() + periodNs - REQUEST_INTERVAL_NS;
        }
        if ((due || (token == null && intervalNs > 0)) && !paused) {
          transformer
              .meters
              .get(index)
              .addReading(events, transformer.breaker.isOpen(), client.getLoop().getWallClockMs());
        }
      }
      if (!paused) {
        client
            .getIngestRouter()
            .submit(
                new IngestRequest(0, events, transformer.view.id(), false, token, SECOND_NS),
                reply -> token = reply.feedToken());
      }
      world.schedule(
          random.nextLong(REQUEST_INTERVAL_NS / 2, REQUEST_INTERVAL_NS), this::postReadings);
    }
  }

  final List<AreaTransformer> transformers = new ArrayList<>();

  /** Whether the gateways send nothing, so that every view is stale. */
  boolean paused;

  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final List<String> sites;
  private final Map<String, String> settings;
  private boolean hasHighDemand;
  private long demandChangeNs = Long.MIN_VALUE;

  AreaGrid(SimulatedWorld world, List<String> sites, Map<String, String> settings) {
    this.world = world;
    this.sites = sites;
    this.settings = settings;
    random = world.getRandom().split();
    for (int index = 0; index < TRANSFORMER_COUNT; index++) {
      transformers.add(
          new AreaTransformer(
              world,
              "T" + index + "-" + random.nextInt(1_000),
              sites.get(index / REGIONS.size() % sites.size()),
              REGIONS.get(index % REGIONS.size()),
              random.nextInt(5) == 0
                  ? Reaction.NONE
                  : Reaction.values()[random.nextInt(1, Reaction.values().length)],
              random.nextInt(1, 4),
              random.nextInt(3) == 0 ? random.nextInt(3, MAX_REPORT_INTERVAL_S + 1) : 0));
    }
    setHighDemand(true);
  }

  Graph buildGraph() {
    return GridGraph.build(
        new Topology(
            transformers.stream()
                .map(transformer ->
                    new Transformer(
                        transformer.view.id(),
                        transformer.region + "-" + transformer.site,
                        transformer.region,
                        transformer.site,
                        0,
                        transformer.meters.stream().map(meter -> meter.id).toList(),
                        false,
                        transformer.meters.stream()
                            .filter(_ -> transformer.reportIntervalS > 0)
                            .collect(
                                Collectors.toMap(
                                    meter -> meter.id, _ -> transformer.reportIntervalS))))
                .toList()),
        settings);
  }

  /** Gives a transformer a random region and site in the next {@link #buildGraph}. */
  void moveTransformer() {
    // The first ones stay, so that no region is removed.
    AreaTransformer transformer =
        transformers.get(random.nextInt(REGIONS.size(), TRANSFORMER_COUNT));
    transformer.site = sites.get(random.nextInt(sites.size()));
    transformer.region = REGIONS.get(random.nextInt(REGIONS.size()));
  }

  void startGateways(SimulatedCluster cluster) {
    for (AreaTransformer transformer : transformers) {
      SimulatedClient client = cluster.addClient(transformer.site);
      cluster.waitUntil("the map", 10 * SECOND_NS, () -> client.getDirectory().getMap() != null);
      new Gateway(client, transformer).postReadings();
    }
  }

  void setHighDemand(boolean high) {
    if (high != hasHighDemand) {
      world.writeLog("grid", "the demand is " + (high ? "high" : "low"));
      hasHighDemand = high;
      demandChangeNs = world.getTimeNs();
      long demandW = high ? AreaTransformer.HIGH_DEMAND_W : AreaTransformer.LOW_DEMAND_W;
      transformers.forEach(
          transformer -> transformer.meters.forEach(meter -> meter.demandW = demandW));
    }
  }

  /** Returns whether the demand has been {@code high} at any time from {@code timeNs} on. */
  boolean hadDemandSince(boolean high, long timeNs) {
    return high == hasHighDemand || demandChangeNs >= timeNs;
  }
}
