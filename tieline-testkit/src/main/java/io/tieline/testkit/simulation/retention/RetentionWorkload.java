package io.tieline.testkit.simulation.retention;

import io.tieline.api.ActorAddress;
import io.tieline.grid.actors.GridTypes;
import io.tieline.protocol.link.ViewSnapshot;
import io.tieline.protocol.link.ViewSubscription;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.simulation.moves.MovingGrid;
import io.tieline.testkit.simulation.oracle.ReadBackChecker;
import io.tieline.testkit.simulation.oracle.Violation;
import io.tieline.testkit.simulation.retention.RestartingMeter.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;

/** Runs the meters, the operator and the faults, and then checks every meter's ledger. */
public final class RetentionWorkload {
  /** One per kind of clock. */
  public static final int METER_COUNT = Clock.values().length;

  private static final long NS_PER_MS = 1_000_000;
  private static final long MEAN_STEP_NS = 1_500 * NS_PER_MS;
  private static final long LONG_RETENTION_MS = 86_400_000;

  /** Covers the detection of a deleted file, the loss timeout of 20 s, and the imports. */
  private static final long RECOVERY_TIMEOUT_NS = 90_000 * NS_PER_MS;

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final MovingGrid grid;
  private final OverlappingGateway gateway;
  private final SegmentFaults segments;
  private final List<RestartingMeter> meters = new ArrayList<>();

  // A seed enables only some kinds of step, so that the others do not hide them.
  private final boolean movesMeters;
  private final boolean expiresReadings;
  private final boolean losesSegments;
  private final boolean acknowledgesLosses;

  private int faultCount;

  /** {@code grid} has {@link #METER_COUNT} moving meters. */
  public RetentionWorkload(SimulatedCluster cluster, MovingGrid grid) {
    this.cluster = cluster;
    this.grid = grid;
    world = cluster.getWorld();
    random = world.getRandom().split();
    gateway = new OverlappingGateway(cluster);
    segments = new SegmentFaults(cluster);
    for (String id : grid.listMovingMeterIds()) {
      meters.add(new RestartingMeter(world, gateway, id, Clock.values()[meters.size()]));
    }
    losesSegments = random.nextBoolean();
    movesMeters = random.nextBoolean();
    expiresReadings = random.nextInt(3) > 0;
    acknowledgesLosses = random.nextInt(3) > 0;
  }

  public int getFaultCount() {
    return faultCount;
  }

  public long getOperationCount() {
    return gateway.getResultCount();
  }

  public void runSteps() {
    long durationMs = losesSegments ? random.nextLong(55_000, 80_000) : 30_000;
    long endNs = world.getTimeNs() + durationMs * NS_PER_MS;
    while (world.getTimeNs() < endNs) {
      world.runFor(random.nextLong(2 * MEAN_STEP_NS));
      faultCount += runStep() ? 1 : 0;
    }
  }

  private boolean runStep() {
    int choice = random.nextInt(16);
    if (choice < 7 && movesMeters) {
      List<String> ids =
          grid.listMovingMeterIds().stream().filter(_ -> random.nextInt(4) > 0).toList();
      logStep("moves " + ids);
      grid.moveMeters(ids, random.nextInt(grid.getTransformerCount()));
    } else if (choice == 7 && expiresReadings) {
      long retentionMs = MeterLedger.MIN_RETENTION_MS * random.nextInt(1, 8);
      logStep("sets retention_ms to " + retentionMs);
      grid.setRetentionMs(retentionMs);
    } else if ((choice == 8 || choice == 9) && losesSegments) {
      logStep("deletes segments");
      segments.deleteSegments();
    } else if (choice == 10) {
      restartNode(segments.hasLostSegment());
    } else if (choice > 12 && acknowledgesLosses && segments.hasLostSegment()) {
      logStep("acknowledges the losses");
      cluster.waitForResult(segments.acknowledgeLosses());
    } else {
      return false;
    }
    return true;
  }

  private void restartNode(boolean returnsSegments) {
    List<SimulatedNode> nodes = cluster.listNodes();
    SimulatedNode node = nodes.get(random.nextInt(nodes.size()));
    logStep("restarts " + node + (returnsSegments ? " with the deleted segments" : ""));
    node.losePower();
    if (returnsSegments) {
      segments.returnSegments(node);
    }
    world.runFor(random.nextLong(1_000 * NS_PER_MS));
    node.start();
    cluster.waitUntil(node + " is ready", RECOVERY_TIMEOUT_NS, node::isReady);
  }

  private void logStep(String description) {
    world.writeLog("retention", description);
  }

  /** Stops the meters, ends every wait for a segment, and checks the listings and the counts. */
  public void checkMeters() {
    meters.forEach(RestartingMeter::stop);
    if (expiresReadings) {
      // A listing of several pages must not race with an expiry.
      grid.setRetentionMs(LONG_RETENTION_MS);
    }
    if (losesSegments) {
      endLosses();
    }
    if (!world.runUntil(() -> gateway.findPendingReading().isEmpty(), RECOVERY_TIMEOUT_NS)) {
      throw new Violation("NO_RESULT", gateway.findPendingReading().get() + " has no result");
    }
    // An overlapping request can still acknowledge a reading that another one found expired.
    world.runFor(1_000 * NS_PER_MS);
    List<MeterLedger> ledgers = meters.stream().map(meter -> meter.ledger).toList();
    ReadBackChecker.readMeters(
        cluster, grid.listMovingMeterIds(), (index, page) -> ledgers.get(index).checkListing(page));
    checkCounts(ledgers);
  }

  /** Returns every deleted file to each node in turn, as a repeated restore would. */
  private void endLosses() {
    logStep("returns all segments");
    for (SimulatedNode node : cluster.listNodes()) {
      node.kill();
      segments.returnSegments(node);
      node.start();
      cluster.waitUntil(node + " is ready", RECOVERY_TIMEOUT_NS, node::isReady);
    }
    cluster.waitUntil(
        "no segment is lost",
        RECOVERY_TIMEOUT_NS,
        () -> hasAllOwners() && !segments.hasLostSegment());
  }

  /** {@link SegmentFaults#hasLostSegment} sees only the partitions that have an owner. */
  private boolean hasAllOwners() {
    return cluster.listSites().stream()
        .flatMap(site ->
            Objects.requireNonNull(cluster.getNewestMap(site).findSite(site)).partitions().stream())
        .allMatch(partition -> cluster.findOwner(partition.id()) != null);
  }

  private void checkCounts(List<MeterLedger> ledgers) {
    SimulatedClient client = cluster.addClient(cluster.listSites().getFirst());
    List<ViewSubscription> subscriptions =
        ledgers.stream()
            .map(ledger -> new ActorAddress(GridTypes.METER, ledger.id))
            .map(address -> client.getLinkClient().subscribe(address, _ -> {}))
            .toList();
    world.runFor(2_000 * NS_PER_MS);
    long missingCount = 0;
    for (int index = 0; index < ledgers.size(); index++) {
      ViewSnapshot snapshot = Objects.requireNonNull(subscriptions.get(index).getSnapshot());
      missingCount +=
          ledgers
              .get(index)
              .checkCount(
                  snapshot.getField("reading_count"),
                  segments.getFinalLossMs(),
                  segments.getLostThroughMs());
    }
    long reportedCount =
        cluster.listNodes().stream()
            .map(node -> node.getNode().getHistoryService().getStatistics())
            .mapToLong(statistics -> statistics.unappliedReadingCount())
            .sum();
    if (missingCount > reportedCount) {
      throw new Violation(
          "UNREPORTED_READING",
          "the meters lack %d acknowledged readings, but the metric of unapplied ones is %d"
              .formatted(missingCount, reportedCount));
    }
  }
}
