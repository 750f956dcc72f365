package io.tieline.testkit.simulation.outages;

import static java.util.Objects.requireNonNull;

import io.tieline.api.ActorAddress;
import io.tieline.api.Graph;
import io.tieline.api.Input;
import io.tieline.api.Query;
import io.tieline.api.ViewType;
import io.tieline.engine.partition.explain.FeedAdministration;
import io.tieline.engine.partition.owner.PartitionOwner;
import io.tieline.engine.query.Match.Rank;
import io.tieline.engine.query.QueryPage;
import io.tieline.engine.query.QueryRequest;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.planning.TopologyPlanner;
import io.tieline.grid.actors.GridTypes;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.Transformer;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.testkit.runtime.PathConditions;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.simulation.outages.SuppliedMeter.Reading;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Runs one fault at a time, and compares the outage list and shown readings with the meters. */
public final class OutageWorkload {
  public static final int METER_COUNT = 10;

  private static final long NS_PER_MS = 1_000_000;
  private static final long NEVER_MS = Long.MAX_VALUE;
  private static final int STEP_COUNT = 8;
  private static final long CROSS_SITE_DELAY_MS = 15;
  private static final long FREEZE_POLL_INTERVAL_MS = 50;

  /** A move then outlasts the proof of its transit feed. */
  private static final long SLOW_CROSS_SITE_DELAY_MS = 110;

  /** A running gateway has restored its feed after this time. */
  private static final long CONFIRMATION_MS = 3_000;

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final long silentAfterMs;
  private final List<SuppliedMeter> meters = new ArrayList<>();
  private final SimulatedNode node;
  private final QueryRequest request;
  private @Nullable BufferingGateway gateway;
  private long confirmedSinceMs;

  /** Like {@link #confirmedSinceMs}, for the meters of other sites than the gateway's. */
  private long remotelyConfirmedSinceMs;

  private long stopMs = NEVER_MS;
  private int faultCount;
  private long operationCount;

  /** Call this before the cluster is initialized with {@link #buildGraph}. */
  public OutageWorkload(SimulatedCluster cluster, long silentAfterMs) {
    this.cluster = cluster;
    this.silentAfterMs = silentAfterMs;
    world = cluster.getWorld();
    random = world.getRandom().split();
    node = cluster.listNodes().getFirst();
    List<String> sites = cluster.listSites();
    for (int index = 0; index < METER_COUNT; index++) {
      meters.add(
          new SuppliedMeter(world, "M" + index, sites.get(index % sites.size()), silentAfterMs));
    }
    Query query = ((ViewType) GridTypes.create(Map.of()).get(1)).getQueries().getFirst();
    request = new QueryRequest(query.name(), query.listColumnNames(), "", Rank.START, METER_COUNT);
    setCrossSiteDelayMs(CROSS_SITE_DELAY_MS);
  }

  /** Each transformer has the id of its meter. */
  public Graph buildGraph() {
    List<Transformer> transformers = new ArrayList<>();
    for (SuppliedMeter meter : meters) {
      transformers.add(
          new Transformer(
              meter.id,
              "S" + meter.id,
              "R",
              meter.site,
              0,
              List.of(meter.id),
              false,
              meter.reportIntervalS == 0 ? Map.of() : Map.of(meter.id, meter.reportIntervalS)));
    }
    return GridGraph.build(new Topology(transformers), cluster.listSites(), Map.of());
  }

  public int getFaultCount() {
    return faultCount;
  }

  public long getOperationCount() {
    return operationCount;
  }

  public void runSteps() {
    world.runFor(2_000 * NS_PER_MS);
    gateway = new BufferingGateway(world, node);
    measureReadings();
    world.runFor(CONFIRMATION_MS * NS_PER_MS);
    for (int step = 0; step < STEP_COUNT; step++) {
      for (SuppliedMeter meter : meters) {
        switchSupply(meter, 4);
      }
      checkForMs(random.nextLong(1_500, 9_000));
      faultCount++;
      switch (random.nextInt(4)) {
        case 0, 1 -> interruptGateway();
        case 2 -> moveTransformers();
        default -> restartMeter(meters.get(random.nextInt(METER_COUNT)));
      }
    }
    checkForMs(CONFIRMATION_MS);
  }

  private BufferingGateway getGateway() {
    return requireNonNull(gateway);
  }

  private long getNowMs() {
    return SimulatedWorld.convertToWallClockMs(world.getTimeNs());
  }

  private void measureReadings() {
    world.schedule(50 * NS_PER_MS, this::measureReadings);
    for (SuppliedMeter meter : meters) {
      if (meter.hasSupply && getNowMs() >= meter.nextReportMs) {
        getGateway().addReading(meter.measureReading(false), false);
      }
    }
  }

  /** Switches the supply in one of {@code oddsCount} calls. */
  private void switchSupply(SuppliedMeter meter, int oddsCount) {
    if (random.nextInt(oddsCount) == 0) {
      meter.hasSupply = !meter.hasSupply;
      meter.nextReportMs = getNowMs() + 10;
      // Two readings never have the same timestamp.
      world.runFor(2 * NS_PER_MS);
      world.writeLog("fault", meter + " has supply: " + meter.hasSupply);
      if (!meter.hasSupply && random.nextInt(3) > 0) {
        getGateway().addReading(meter.measureReading(true), false);
      }
    }
  }

  private void interruptGateway() {
    world.writeLog("fault", "the gateway stops");
    getGateway().stop();
    stopMs = getNowMs();
    confirmedSinceMs = NEVER_MS;
    checkForMs(random.nextLong(2_000, 4_000));
    meters.forEach(meter -> switchSupply(meter, 6));
    checkForMs(random.nextBoolean() ? 0 : random.nextLong(20_000));
    stopMs = NEVER_MS;
    String feed = getGateway().getFeed();
    int choice = random.nextInt(3);
    world.writeLog("fault", "the gateway " + List.of("resumes", "restarts", "is new").get(choice));
    if (choice == 0) {
      getGateway().resume();
    } else if (choice == 1) {
      getGateway().restart(feed);
    } else {
      meters.forEach(meter -> meter.hasFeed = false);
      CompletableFuture<FeedAdministration.Report> report = new CompletableFuture<>();
      new FeedAdministration(node.getNode().getControlClient())
          .retireFeed(getMap(), feed, report::complete);
      checkUntil(report::isDone);
      checkForMs(1_000);
      getGateway().restart(feed + "-new");
    }
    confirmedSinceMs = getNowMs() + CONFIRMATION_MS + (choice == 1 ? silentAfterMs : 0);
    checkUntil(() -> getNowMs() > confirmedSinceMs && !getGateway().hasBacklog());
  }

  private void setCrossSiteDelayMs(long delayMs) {
    cluster
        .getNetwork()
        .setBaseConditions(
            PathConditions.withDelay(NS_PER_MS / 5), PathConditions.withDelay(delayMs * NS_PER_MS));
  }

  private void moveTransformers() {
    List<String> sites = cluster.listSites();
    // The first meters stay, so that no site is empty.
    for (SuppliedMeter meter : meters.subList(sites.size(), METER_COUNT)) {
      meter.site = sites.get(random.nextInt(sites.size()));
    }
    world.writeLog("fault", "moves to " + meters.stream().map(meter -> meter.site).toList());
    remotelyConfirmedSinceMs = NEVER_MS;
    setCrossSiteDelayMs(SLOW_CROSS_SITE_DELAY_MS);
    Graph graph = buildGraph();
    CompletableFuture<?> change =
        new TopologyEditor(cluster.createAdminClient(node.getSite()), getMap(), node.getSite())
            .applyChange(_ -> true, current -> TopologyPlanner.planChange(current, graph));
    measureFreezes(change);
    checkUntil(change::isDone);
    cluster.waitForResult(change);
    setCrossSiteDelayMs(CROSS_SITE_DELAY_MS);
    remotelyConfirmedSinceMs = getNowMs() + CONFIRMATION_MS;
    checkForMs(CONFIRMATION_MS);
  }

  private void measureFreezes(CompletableFuture<?> change) {
    if (!change.isDone()) {
      for (SuppliedMeter meter : meters) {
        meter.frozenMs += listShownNumbers(meter).isEmpty() ? FREEZE_POLL_INTERVAL_MS : 0;
      }
      world.schedule(FREEZE_POLL_INTERVAL_MS * NS_PER_MS, () -> measureFreezes(change));
    }
  }

  /** Restarts the counter or steps the clock, and then delivers readings from before and after. */
  private void restartMeter(SuppliedMeter meter) {
    if (!meter.hasSupply || meter.counter < 2) {
      return;
    }
    world.writeLog("fault", meter + " restarts");
    meter.hasSupply = false;
    world.runFor(100 * NS_PER_MS);
    List<Reading> lateReadings = new ArrayList<>(List.of(meter.measureReading(true)));
    world.runFor(1_500 * NS_PER_MS);
    meter.counter = 0;
    meter.clockErrorMs -= meter.sendsMeasuredTimes ? 3_600_000 : 0;
    for (int index = 0; index < 3; index++) {
      Reading reading = meter.measureReading(false);
      if (index == 1) {
        lateReadings.add(reading);
      } else {
        getGateway().addReading(reading, false);
      }
      world.runFor(index < 2 ? 1_100 * NS_PER_MS : 400 * NS_PER_MS);
    }
    getGateway().addReading(lateReadings.get(random.nextInt(2)), random.nextInt(4) == 0);
    checkForMs(400);
    meter.hasSupply = true;
  }

  private ClusterMap getMap() {
    return requireNonNull(node.getNode().getDirectory().getMap());
  }

  private void checkForMs(long durationMs) {
    long endMs = getNowMs() + durationMs;
    checkUntil(() -> getNowMs() >= endMs);
  }

  private void checkUntil(BooleanSupplier condition) {
    for (long endMs = getNowMs() + 60_000; !condition.getAsBoolean(); ) {
      if (getNowMs() > endMs) {
        throw new IllegalStateException("a step has not finished within 60 s");
      }
      checkMeters();
      world.runFor(random.nextLong(150) * NS_PER_MS);
    }
  }

  private void checkMeters() {
    long startMs = getNowMs();
    Map<String, @Nullable Reading> settledReadings = new HashMap<>();
    meters.forEach(meter -> settledReadings.put(meter.id, meter.findSettledReading()));
    ClusterMap map = getMap();
    QueryPage page =
        cluster.waitForResult(node.getNode().getQueryService().queryCluster(map, request));
    if (page.isTopologyChanging() || !page.listUnreachableSites(map).isEmpty()) {
      return;
    }
    List<String> listedIds = page.listMatches().stream().map(match -> match.rank().id()).toList();
    for (SuppliedMeter meter : meters) {
      operationCount++;
      checkShownReading(meter);
      Reading reading = meter.findSettledReading();
      if (reading != null && reading.equals(settledReadings.get(meter.id))) {
        long sinceMs =
            Math.max(
                confirmedSinceMs, meter.site.equals(node.getSite()) ? 0 : remotelyConfirmedSinceMs);
        meter.checkOutage(reading, listedIds.contains(meter.id), startMs, sinceMs, stopMs);
      }
    }
  }

  private void checkShownReading(SuppliedMeter meter) {
    for (long number : listShownNumbers(meter)) {
      meter.checkShownNumber(number);
    }
  }

  /** Returns the number of the reading that each owner shows, unless the meter is frozen there. */
  private List<Long> listShownNumbers(SuppliedMeter meter) {
    List<Long> numbers = new ArrayList<>();
    for (PartitionInfo partition :
        getMap().getSites().stream().flatMap(site -> site.partitions().stream()).toList()) {
      SimulatedNode host = cluster.findOwner(partition.id());
      PartitionOwner owner =
          host == null ? null : host.getNode().getPartitionHost().findOwner(partition.id());
      int handle =
          owner == null
              ? -1
              : owner.getGraph().findHandle(new ActorAddress(GridTypes.METER, meter.id));
      if (owner != null && handle >= 0 && !owner.getGraph().getSources().isFrozen(handle)) {
        Input row = owner.getGraph().readSource(handle);
        numbers.add(row.get(row.getSchema().fields().indexOf("energy_wh")));
      }
    }
    return numbers;
  }
}
