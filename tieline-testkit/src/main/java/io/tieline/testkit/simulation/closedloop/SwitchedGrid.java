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
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One region of three transformers with ten meters each. A transformer's first meter delivers old
 * readings with large random values, which justify no command. The demand of the others is high or
 * low together: high exceeds {@link #SHED_ABOVE_W}, and low is below {@link #RESTORE_BELOW_W}.
 */
final class SwitchedGrid {
  static final int TRANSFORMER_COUNT = 3;

  /** The thresholds for one transformer. */
  static final long SHED_ABOVE_W = 8_000;

  static final long RESTORE_BELOW_W = 7_000;

  private static final int METERS_PER_TRANSFORMER = 10;
  private static final long HIGH_DEMAND_W = 1_000;
  private static final long LOW_DEMAND_W = 100;
  private static final long MAX_DELAYED_POWER_W = 30_000;

  /** Unproven, but too little to hold a meter. */
  private static final long DELAY_MS = 30_000;

  private static final long REPORT_INTERVAL_NS = 300_000_000;
  private static final long REQUEST_TIMEOUT_NS = 1_000_000_000;

  /** Posts the readings of one transformer. */
  private final class Gateway {
    private final SimulatedClient client;
    private final List<SwitchedMeter> meters;
    private final String feed;
    private @Nullable FeedToken token;

    Gateway(SimulatedClient client, List<SwitchedMeter> meters, String feed) {
      this.client = client;
      this.meters = meters;
      this.feed = feed;
    }

    void postReadings(BooleanSupplier isBreakerOpen) {
      meters.getFirst().demandW = hasDelayedLoad ? random.nextLong(MAX_DELAYED_POWER_W) : 1;
      EventBuffer events = new EventBuffer(3);
      meters.forEach(meter ->
          meter.addReading(
              events, isBreakerOpen.getAsBoolean(), client.getLoop().getWallClockMs()));
      client
          .getIngestRouter()
          .submit(
              new IngestRequest(0, events, feed, false, token, REQUEST_TIMEOUT_NS),
              reply -> token = reply.feedToken());
      world.schedule(
          random.nextLong(REPORT_INTERVAL_NS / 2, REPORT_INTERVAL_NS),
          () -> postReadings(isBreakerOpen));
    }
  }

  /** Whether the delayed meters report large values. */
  boolean hasDelayedLoad;

  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final List<String> sites;
  private final Map<String, String> settings;
  private final List<String> transformerSites = new ArrayList<>();
  private final List<List<SwitchedMeter>> transformers = new ArrayList<>();
  private boolean hasHighDemand;
  private long demandChangeNs = Long.MIN_VALUE;

  SwitchedGrid(SimulatedWorld world, List<String> sites, Map<String, String> settings) {
    this.world = world;
    this.sites = sites;
    this.settings = settings;
    random = world.getRandom().split();
    int switchedCount = random.nextInt(1, METERS_PER_TRANSFORMER);
    Reaction commonReaction = random.nextBoolean() ? pickReaction() : null;
    for (int transformer = 0; transformer < TRANSFORMER_COUNT; transformer++) {
      List<SwitchedMeter> meters = new ArrayList<>();
      for (int index = 0; index < METERS_PER_TRANSFORMER; index++) {
        Reaction reaction = commonReaction == null ? pickReaction() : commonReaction;
        meters.add(
            new SwitchedMeter(
                "M" + transformer + "-" + index,
                index == 0 || index > switchedCount ? Reaction.NONE : reaction,
                index == 0 ? DELAY_MS : 0));
        meters.getLast().demandW = LOW_DEMAND_W;
      }
      transformers.add(meters);
      transformerSites.add(sites.get(transformer % sites.size()));
    }
  }

  private Reaction pickReaction() {
    return Reaction.values()[random.nextInt(1, Reaction.values().length)];
  }

  Graph buildGraph() {
    return GridGraph.build(
        new Topology(
            IntStream.range(0, TRANSFORMER_COUNT)
                .mapToObj(index ->
                    new Transformer(
                        "T" + index,
                        "S-" + transformerSites.get(index),
                        "R1",
                        transformerSites.get(index),
                        0,
                        transformers.get(index).stream().map(meter -> meter.id).toList(),
                        index > 0))
                .toList()),
        settings);
  }

  /** Gives a random transformer a random site in the next {@link #buildGraph}. */
  void moveTransformer() {
    transformerSites.set(
        random.nextInt(TRANSFORMER_COUNT), sites.get(random.nextInt(sites.size())));
  }

  void startGateways(SimulatedCluster cluster, BooleanSupplier isBreakerOpen) {
    boolean usesFeeds = random.nextInt(3) > 0;
    for (int index = 0; index < TRANSFORMER_COUNT; index++) {
      SimulatedClient client = cluster.addClient(transformerSites.get(index));
      cluster.waitUntil(
          "the map", 10 * REQUEST_TIMEOUT_NS, () -> client.getDirectory().getMap() != null);
      new Gateway(client, transformers.get(index), usesFeeds ? "feed-" + index : "")
          .postReadings(isBreakerOpen);
    }
  }

  void setHighDemand(boolean high) {
    if (high != hasHighDemand) {
      world.writeLog("grid", "the demand is " + (high ? "high" : "low"));
      hasHighDemand = high;
      demandChangeNs = world.getTimeNs();
      transformers.forEach(
          meters -> meters.forEach(meter -> meter.demandW = high ? HIGH_DEMAND_W : LOW_DEMAND_W));
    }
  }

  /** Returns whether the demand has been {@code high} at any time from {@code timeNs} on. */
  boolean hadDemandSince(boolean high, long timeNs) {
    return high == hasHighDemand || demandChangeNs >= timeNs;
  }
}
