package io.tieline.testkit.simulation.overload;

import io.tieline.api.ActorAddress;
import io.tieline.api.Graph;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.partition.change.ChangeStatus.Phase;
import io.tieline.engine.partition.replica.PartitionState;
import io.tieline.protocol.event.RecordedEvent;
import io.tieline.protocol.ingest.IngestRouter;
import io.tieline.protocol.ingest.RouterOptions;
import io.tieline.protocol.link.Freshness;
import io.tieline.protocol.link.ViewSnapshot;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.protocol.link.ViewSubscription;
import io.tieline.testkit.runtime.PathConditions;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNetwork;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.simulation.events.OutageGrid;
import io.tieline.testkit.simulation.oracle.Violation;
import io.tieline.testkit.simulation.overload.RequestGateway.NodeRouter;
import io.tieline.testkit.simulation.overload.SteadyMeter.Reading;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Transformers move while nodes, disks and paths are slow for tens of seconds. All meters keep
 * their supply, so none may have an outage, and no copy may claim a feed age that its readings
 * lack.
 */
public final class OverloadWorkload {
  private static final long NS_PER_MS = 1_000_000;
  private static final int GATEWAY_COUNT = 4;
  private static final int TRANSFORMERS_PER_GATEWAY = 2;
  private static final int METERS_PER_TRANSFORMER = 2;
  private static final long CHANGE_TIMEOUT_NS = 600_000 * NS_PER_MS;
  private static final long CHECK_INTERVAL_NS = 50 * NS_PER_MS;

  /** The rounding of ages, and the drift of clocks. */
  private static final long TOLERANCE_NS = 10 * NS_PER_MS;

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final OutageGrid grid;
  private final Map<String, List<NodeRouter>> routersBySite = new HashMap<>();
  private final List<SimulatedClient> gatewayHosts = new ArrayList<>();
  private final SimulatedClient reader;
  private int faultCount;

  /** The fresh copies whose reading count has been compared with their feed age. */
  private long checkedCopyCount;

  public OverloadWorkload(SimulatedCluster cluster, Consumer<Graph> initializer) {
    this.cluster = cluster;
    world = cluster.getWorld();
    random = world.getRandom();
    grid = new OutageGrid(cluster);
    List<String> sites = cluster.listSites();
    for (int index = 0; index < GATEWAY_COUNT * TRANSFORMERS_PER_GATEWAY; index++) {
      String site = sites.get(index / TRANSFORMERS_PER_GATEWAY % sites.size());
      grid.placeTransformer("T" + index, "S" + site, site);
      for (int meter = 0; meter < METERS_PER_TRANSFORMER; meter++) {
        grid.placeMeter("M" + index + meter, "T" + index);
      }
    }
    initializer.accept(grid.buildGraph());
    reader = addClient(pickElement(sites));
    for (int index = 0; index < GATEWAY_COUNT; index++) {
      Consumer<Reading> gateway = createGateway("G" + index, sites.get(index % sites.size()));
      for (int offset = 0; offset < TRANSFORMERS_PER_GATEWAY; offset++) {
        for (String id : grid.listMeters("T" + (index * TRANSFORMERS_PER_GATEWAY + offset))) {
          startMeter(new SteadyMeter(id), gateway);
        }
      }
    }
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private SimulatedClient addClient(String site) {
    SimulatedClient client = cluster.addClient(site);
    cluster.waitUntil("the map", 10_000 * NS_PER_MS, () -> client.getDirectory().getMap() != null);
    return client;
  }

  /** A small buffer stands for one that the backlogs of other meters have almost filled. */
  private RouterOptions pickRouterOptions() {
    RouterOptions defaults = RouterOptions.DEFAULT;
    return random.nextBoolean()
        ? defaults
        : new RouterOptions(
            random.nextInt(16, 64), defaults.minLingerNs(), defaults.framesPerSecond());
  }

  private Consumer<Reading> createGateway(String feed, String site) {
    if (random.nextBoolean()) {
      gatewayHosts.add(addClient(site));
      RouterOptions options = pickRouterOptions();
      logStep(feed + " is a stream of " + gatewayHosts.getLast() + " with " + options);
      return new StreamGateway(gatewayHosts.getLast(), options, feed);
    }
    long demotionAgeNs = random.nextBoolean() ? 2 * SteadyMeter.INTERVAL_NS : Long.MAX_VALUE;
    logStep(feed + " posts to " + site + ", and demotes readings after " + demotionAgeNs + " ns");
    return new RequestGateway(
        world, routersBySite.computeIfAbsent(site, this::createRouters), feed, demotionAgeNs);
  }

  private List<NodeRouter> createRouters(String site) {
    RouterOptions options = pickRouterOptions();
    logStep("the nodes of " + site + " have " + options);
    return cluster.listNodes(site).stream()
        .map(node ->
            new NodeRouter(
                node.getLoop(),
                new IngestRouter(node.getLoop(), node.getNode().getDirectory(), options)))
        .toList();
  }

  private void logStep(String message) {
    world.writeLog("workload", message);
  }

  private void startMeter(SteadyMeter meter, Consumer<Reading> gateway) {
    world.schedule(
        random.nextLong(SteadyMeter.INTERVAL_NS), () -> reportPeriodically(meter, gateway));
    checkPeriodically(
        meter, reader.getLinkClient().subscribe(new ActorAddress("meter", meter.id), _ -> {}));
  }

  private void reportPeriodically(SteadyMeter meter, Consumer<Reading> gateway) {
    gateway.accept(meter.createReading(world.getTimeNs()));
    world.schedule(SteadyMeter.INTERVAL_NS, () -> reportPeriodically(meter, gateway));
  }

  private void checkPeriodically(SteadyMeter meter, ViewSubscription subscription) {
    world.schedule(CHECK_INTERVAL_NS, () -> checkPeriodically(meter, subscription));
    ViewSnapshot copy = subscription.getSnapshot();
    if (copy == null) {
      return;
    }
    SimulatedLoop loop = reader.getLoop();
    Freshness freshness = copy.getFreshness(loop.getNowNs(), loop.getWallClockMs());
    if (freshness.status() != ViewStatus.FRESH || freshness.feedAgeMs() == Freshness.UNKNOWN) {
      return;
    }
    checkedCopyCount++;
    long expectedCount =
        meter.countCurrentReadings(
            world.getTimeNs() - freshness.feedAgeMs() * NS_PER_MS - TOLERANCE_NS);
    if (copy.getField("reading_count") < expectedCount) {
      throw new Violation(
          "UNDERSTATED_FEED_AGE",
          "%s has %d of the %d readings that precede its %s"
              .formatted(meter.id, copy.getField("reading_count"), expectedCount, freshness));
    }
  }

  public void runAndCheck() {
    grid.runForMs(2_000);
    long endNs = world.getTimeNs() + random.nextLong(8_000, 20_000) * NS_PER_MS;
    addFaultsUntil(endNs);
    while (world.getTimeNs() < endNs) {
      moveTransformers();
      grid.runForMs(random.nextLong(6_000));
    }
    // The last delayed frames block their connections for up to 4 s.
    grid.runForMs(5_000);
    for (RecordedEvent event : grid.listEvents("", "outage_start")) {
      throw new Violation("FALSE_OUTAGE", "every meter had supply, but the log has " + event);
    }
  }

  private void moveTransformers() {
    for (int remaining = random.nextInt(2, 7); remaining > 0; remaining--) {
      String transformer = pickElement(grid.listTransformers());
      String site = pickElement(cluster.listSites());
      logStep(transformer + " moves to " + site);
      grid.placeTransformer(transformer, "S" + site, site);
    }
    // The nodes finish a committed change whose command has timed out.
    CompletableFuture<?> change = grid.startTopologyChange();
    cluster.waitUntil("a freeze", CHANGE_TIMEOUT_NS, () -> change.isDone() || hasFrozenPartition());
    if (random.nextBoolean()) {
      grid.runForMs(random.nextLong(300));
      prolongChange();
    }
    cluster.waitUntil("the end of the change", CHANGE_TIMEOUT_NS, change::isDone);
    logStep("the change has " + (change.isCompletedExceptionally() ? "failed" : "finished"));
  }

  private boolean hasFrozenPartition() {
    return cluster.listNodes().stream()
        .flatMap(OverloadWorkload::streamOwnedStates)
        .anyMatch(state -> state.getChange().getStatus().phase() == Phase.FROZEN);
  }

  private static Stream<PartitionState> streamOwnedStates(SimulatedNode node) {
    PartitionHost host = node.getNode().getPartitionHost();
    return host.listPartitionIds().stream().map(host::findOwnedState).filter(Objects::nonNull);
  }

  /** Stalls one site, so that the other sites' arrivals may wait, and changes their owners. */
  private void prolongChange() {
    long durationNs = drawDurationNs(3_000, 10_000);
    String site = pickElement(cluster.listSites());
    logStep("stalling the syncs of " + site + " for " + durationNs / NS_PER_MS + " ms");
    cluster.listNodes(site).forEach(node -> node.getDisk().stallSyncs(durationNs));
    world.runFor(durationNs / 2);
    for (String otherSite : cluster.listSites()) {
      cluster.listNodes(otherSite).stream()
          .filter(node -> streamOwnedStates(node).findAny().isPresent() && random.nextInt(4) > 0)
          .findFirst()
          .ifPresent(owner -> pauseNode(owner, durationNs / 2));
    }
    world.runFor(durationNs / 2);
  }

  private void pauseNode(SimulatedNode node, long durationNs) {
    logStep("pausing " + node + " for " + durationNs / NS_PER_MS + " ms");
    node.getLoop().pause();
    world.schedule(durationNs, node.getLoop()::resume);
  }

  private void addFaultsUntil(long endNs) {
    long remainingNs = endNs - world.getTimeNs();
    if (remainingNs > 0) {
      addFault(Math.min(remainingNs, drawDurationNs(1_000, 30_000)));
      faultCount++;
      world.schedule(drawDurationNs(300, 6_000), () -> addFaultsUntil(endNs));
    }
  }

  private long drawDurationNs(double minMs, double maxMs) {
    return (long) (minMs * Math.pow(maxMs / minMs, random.nextDouble()) * NS_PER_MS);
  }

  private void addFault(long durationNs) {
    long delayNs = Math.min(durationNs, drawDurationNs(100, 4_000));
    String site = pickElement(cluster.listSites());
    List<SimulatedNode> nodes =
        random.nextInt(3) == 0
            ? cluster.listNodes(site)
            : List.of(pickElement(cluster.listNodes(site)));
    String suffix = " by " + delayNs / NS_PER_MS + " ms, for " + durationNs / NS_PER_MS + " ms";
    switch (random.nextInt(6)) {
      case 0 -> {
        logStep("delaying the tasks of " + nodes + suffix);
        for (SimulatedNode node : nodes) {
          node.getLoop().stallRepeatedly(delayNs, delayNs + 50 * NS_PER_MS, durationNs);
        }
      }
      case 1 -> {
        logStep("delaying the syncs of " + nodes + suffix);
        for (long offsetNs = 0; offsetNs + delayNs <= durationNs; offsetNs += delayNs) {
          world.schedule(offsetNs, () -> nodes.forEach(node -> node.getDisk().stallSyncs(delayNs)));
        }
      }
      case 2 -> pauseNode(pickElement(nodes), durationNs);
      default -> {
        List<String> peers =
            List.of(
                !gatewayHosts.isEmpty() && random.nextBoolean()
                    ? pickElement(gatewayHosts).getName()
                    : pickElement(cluster.listNodes()).getName());
        logStep("delaying the frames between " + peers + " and " + nodes + suffix);
        delayFrames(
            peers, nodes.stream().map(SimulatedNode::getName).toList(), delayNs, durationNs);
      }
    }
  }

  private void delayFrames(List<String> hosts, List<String> peers, long delayNs, long durationNs) {
    SimulatedNetwork.Rule rule =
        cluster
            .getNetwork()
            .addRule(
                SimulatedNetwork.selectPaths(hosts, peers)
                    .or(SimulatedNetwork.selectPaths(peers, hosts))
                    .and((from, to) -> from != to),
                _ -> PathConditions.withDelay(delayNs));
    world.schedule(durationNs, rule::remove);
  }

  public int getFaultCount() {
    return faultCount;
  }

  public long getOperationCount() {
    return checkedCopyCount;
  }
}
