package io.tieline.testkit.simulation.moves;

import io.tieline.api.Graph;
import io.tieline.engine.standby.operation.SiteTakeover;
import io.tieline.engine.topology.PartitionSplitter;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNetwork;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.simulation.retention.SegmentFaults;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Moves a few meters again and again, often back, while their imports advance step by step. The
 * gateway and the operator are in the first site.
 */
public final class MoveWorkload {
  private static final long NS_PER_MS = 1_000_000;
  private static final int METER_COUNT = 4;
  private static final long MAX_CLOCK_OFFSET_MS = 9_000;

  /** Lets an owner be elected, and a client find it. */
  private static final long RECOVERY_MS = 3_000;

  private enum Ending {
    PLAIN,
    TAKEOVER,
    RETURN_OF_LOST_SEGMENTS
  }

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final List<String> sites;
  private final MovingGrid grid;
  private final ReadingLedger ledger;
  private final SegmentFaults segmentFaults;
  private final Map<String, Integer> formerTransformers = new HashMap<>();
  private final long retentionMs;
  private final Ending ending;
  private boolean sending = true;
  private int faultCount;

  /** {@code initializer} initializes {@code cluster} with a graph. */
  public MoveWorkload(SimulatedCluster cluster, Consumer<Graph> initializer) {
    this.cluster = cluster;
    world = cluster.getWorld();
    random = world.getRandom().split();
    sites = cluster.listSites();
    grid = new MovingGrid(cluster, METER_COUNT);
    segmentFaults = new SegmentFaults(cluster);
    ending = Ending.values()[random.nextInt(Ending.values().length)];
    if (random.nextBoolean()) {
      sites.forEach(site ->
          grid.stepSiteClock(site, random.nextLong(-MAX_CLOCK_OFFSET_MS, MAX_CLOCK_OFFSET_MS)));
    }
    initializer.accept(grid.buildGraph());
    // A step of an import covers 1/32 of the retention period, so both kinds have several steps.
    retentionMs = random.nextBoolean() ? random.nextLong(25_000, 70_000) : 250_000;
    grid.setRetentionMs(retentionMs);
    ledger = new ReadingLedger(cluster, sites.getFirst());
    grid.listFixedMeterIds().forEach(id -> sendReadings(id, 2_000));
    grid.listMovingMeterIds()
        .forEach(id -> sendReadings(id, random.nextBoolean() ? 1_500 : 60_000));
    sendOldReadings();
  }

  public int getFaultCount() {
    return faultCount;
  }

  public long getOperationCount() {
    return ledger.getSentCount();
  }

  /** Throws a violation unless each acknowledged reading ends up in exactly one state. */
  public void runAndCheck() {
    runForMs(random.nextLong(5_000, 50_000));
    for (int remaining = random.nextInt(3, 7); remaining > 0; remaining--) {
      moveMeters();
      if (random.nextInt(5) == 0) {
        delayImports();
        continue;
      }
      for (int count = random.nextInt(4); count > 0; count--) {
        injectFault();
      }
    }
    if (ending == Ending.TAKEOVER) {
      takeOverFormerSite();
    } else if (ending == Ending.RETURN_OF_LOST_SEGMENTS) {
      moveWithLostSegments();
    }
    sending = false;
    grid.resumeImports();
    ledger.checkMeters(retentionMs - 2 * MAX_CLOCK_OFFSET_MS);
  }

  private void sendReadings(String meterId, long meanIntervalMs) {
    if (sending) {
      ledger.sendCurrentReading(meterId);
      world.schedule(
          random.nextLong(1, 2 * meanIntervalMs) * NS_PER_MS,
          () -> sendReadings(meterId, meanIntervalMs));
    }
  }

  private void sendOldReadings() {
    if (sending) {
      String meterId = pickElement(grid.listMovingMeterIds());
      // The other meters can be silent for longer than the period whose readings a move includes.
      if (random.nextInt(12) == 0 && grid.listMovingMeterIds().indexOf(meterId) < METER_COUNT / 2) {
        ledger.sendBacklog(meterId, random.nextInt(1, 20));
      } else {
        ledger.resendRandomReadings(meterId, 0.5);
      }
      world.schedule(random.nextLong(600) * NS_PER_MS, this::sendOldReadings);
    }
  }

  /** Returns the transformer that the meters have left. */
  private int moveMeters() {
    String first = pickElement(grid.listMovingMeterIds());
    int origin = grid.getTransformer(first);
    List<String> meterIds =
        grid.listMovingMeterIds().stream()
            .filter(id -> id.equals(first) || random.nextInt(3) > 0)
            .toList();
    int destination =
        random.nextBoolean() && formerTransformers.containsKey(first)
            ? formerTransformers.get(first)
            : (origin + random.nextInt(1, grid.getTransformerCount())) % grid.getTransformerCount();
    meterIds.forEach(id -> formerTransformers.put(id, grid.getTransformer(id)));
    if (random.nextInt(3) > 0) {
      grid.limitImportSteps(random.nextInt(3));
    }
    logFault("move " + meterIds + " to T" + destination);
    grid.moveMeters(meterIds, destination);
    // The new partition saves a reading at once, before a clock that is ahead has been reached.
    meterIds.forEach(ledger::sendCurrentReading);
    return origin;
  }

  /** Lets the imports end when the arrival is older than the readings that a move includes. */
  private void delayImports() {
    logFault("delay the imports");
    runForMs(random.nextLong(35_000, 50_000));
    grid.resumeImports();
    runForMs(random.nextLong(5_000, 20_000));
  }

  private void injectFault() {
    switch (random.nextInt(8)) {
      case 0 -> restartNode(pickElement(cluster.listNodes()), _ -> {});
      case 1 -> isolateSite(pickElement(sites));
      case 2 -> splitSite(pickElement(sites));
      case 3, 4 -> {
        logFault("resume the imports");
        grid.resumeImports();
        runForMs(random.nextLong(25_000));
      }
      default -> {
        for (int count = random.nextInt(1, 6); count > 0; count--) {
          logFault("allow one step of an import");
          grid.limitImportSteps(1);
          runForMs(random.nextLong(1_000, 6_000));
        }
      }
    }
  }

  private void restartNode(SimulatedNode node, Consumer<SimulatedNode> diskEditor) {
    logFault("restart " + node);
    node.losePower();
    runForMs(random.nextLong(2_000));
    diskEditor.accept(node);
    node.start();
    runForMs(RECOVERY_MS);
  }

  private void isolateSite(String site) {
    logFault("isolate the nodes of " + site);
    List<String> insideNames = listNames(cluster.listNodes(site));
    List<String> outsideNames =
        listNames(cluster.listNodes()).stream()
            .filter(name -> !insideNames.contains(name))
            .toList();
    cluster.getNetwork().block(SimulatedNetwork.selectPaths(insideNames, outsideNames));
    cluster.getNetwork().block(SimulatedNetwork.selectPaths(outsideNames, insideNames));
    runForMs(random.nextLong(30_000));
    cluster.getNetwork().heal();
    runForMs(RECOVERY_MS);
  }

  private static List<String> listNames(List<SimulatedNode> nodes) {
    return nodes.stream().map(SimulatedNode::getName).toList();
  }

  private void splitSite(String site) {
    logFault("split the partitions of " + site);
    cluster.waitForResult(
        new PartitionSplitter(cluster.createAdminClient(site), cluster.getNewestMap(site), _ -> {})
            .splitSite(site));
  }

  /** Destroys the site that meters have just left, or the last one if that is the operator's. */
  private void takeOverFormerSite() {
    int siteIndex = moveMeters() / 2;
    String site = siteIndex == 0 ? sites.getLast() : sites.get(siteIndex);
    runForMs(random.nextLong(3_000));
    logFault("destroy " + site);
    sending = false;
    ledger.setResendsMayBeSaved(true);
    List<SimulatedNode> nodes = cluster.listNodes(site);
    nodes.forEach(SimulatedNode::losePower);
    nodes.forEach(SimulatedNode::markRemoved);
    String home = sites.getFirst();
    SiteTakeover.Result result =
        cluster.waitForResult(
            new SiteTakeover(
                    cluster.createAdminClient(home), cluster.getNewestMap(home), site, null)
                .takeOverSite());
    grid.resumeImports();
    ledger.waitForResults();
    ledger.replayReadings(result.completeUnixMs() - MAX_CLOCK_OFFSET_MS);
    ledger.waitForResults();
    ledger.setResendsMayBeSaved(false);
  }

  private void moveWithLostSegments() {
    logFault("delete segments");
    segmentFaults.deleteSegments();
    grid.resumeImports();
    for (int count = random.nextInt(1, 3); count > 0; count--) {
      runForMs(random.nextLong(30_000));
      moveMeters();
    }
    grid.resumeImports();
    runForMs(random.nextLong(30_000));
    for (String site : sites) {
      restartNode(cluster.listNodes(site).getFirst(), segmentFaults::returnSegments);
    }
    runForMs(20_000);
  }

  private void logFault(String description) {
    faultCount++;
    world.writeLog("fault", description);
  }

  private void runForMs(long durationMs) {
    world.runFor(durationMs * NS_PER_MS);
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
