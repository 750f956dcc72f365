package io.tieline.testkit.simulation;

import io.tieline.engine.catalog.placement.PlacementLimits;
import io.tieline.engine.standby.operation.Backup;
import io.tieline.engine.standby.operation.BackupWriter;
import io.tieline.grid.GridApplication;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.Transformer;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.store.file.SegmentInventory;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.simulation.oracle.Violation;
import io.tieline.testkit.simulation.storage.BackupChecker;
import io.tieline.testkit.simulation.storage.DeletionChecker;
import io.tieline.testkit.simulation.storage.OutageGateway;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * One or two sites with uneven loads and disks, a restart, a fast clock, and a backup that stalls.
 */
final class DiskLimitSimulation implements SeedRun {
  private static final long SECOND_NS = 1_000_000_000L;
  private static final int[] NODE_COUNTS = {1, 2, 3, 3, 3, 4};
  private static final int SEAL_INTERVAL_MS = 8_000;
  private static final int GRACE_PERIOD_MS = 10_000;
  private static final int MAX_UNSEALED_EVENT_BYTES = 256 << 10;

  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final SimulatedCluster cluster;
  private final List<OutageGateway> gateways = new ArrayList<>();
  private final Map<String, Long> limitsBytes = new HashMap<>();
  private final DeletionChecker deletions;
  private int faultCount;

  DiskLimitSimulation(SimulatedWorld world, Scenario scenario) {
    this.world = world;
    random = world.getRandom().split();
    // Segments are sealed, merged and deleted within the stall of a backup.
    world.replaceConstant(SEAL_INTERVAL_MS, random.nextInt(500, 2_000));
    world.replaceConstant(GRACE_PERIOD_MS, random.nextInt(1_000, 3_000));
    world.replaceConstant(MAX_UNSEALED_EVENT_BYTES, random.nextInt(500, 3_000));
    cluster =
        new SimulatedCluster(
            world, new GridApplication(), scenario.segmentBytes(), scenario.replicationLimits());
    List<Transformer> transformers = new ArrayList<>();
    for (String site : List.of("site-a", "site-b").subList(0, random.nextInt(1, 3))) {
      cluster.addNodes(site, NODE_COUNTS[random.nextInt(NODE_COUNTS.length)]);
      List<String> meterIds =
          IntStream.range(0, random.nextBoolean() ? 2 : 20)
              .mapToObj(number -> site + "-M" + number)
              .toList();
      transformers.add(new Transformer("T-" + site, "S-" + site, "R", site, 0, meterIds));
    }
    cluster.initialize(
        GridGraph.build(new Topology(transformers), Map.of()),
        Map.of(),
        definition -> definition.withLimits(PlacementLimits.DEFAULT));
    transformers.forEach(transformer ->
        gateways.add(new OutageGateway(cluster, transformer.site(), transformer.meterIds())));
    cluster.addNodeStartListener(this::applyLimit);
    deletions = new DeletionChecker(cluster);
  }

  @Override
  public long runFaults() {
    world.runFor(random.nextLong(5 * SECOND_NS, 12 * SECOND_NS));
    boolean limitsDisks = random.nextInt(4) > 0;
    for (int count = limitsDisks ? random.nextInt(1, 5) : 0; count > 0; count--) {
      world.schedule(random.nextLong(20 * SECOND_NS), this::limitDisks);
    }
    world.schedule(random.nextLong(20 * SECOND_NS), this::restartNode);
    if (random.nextInt(3) == 0) {
      world.schedule(random.nextLong(20 * SECOND_NS), this::advanceClock);
    }
    MemoryStorage storage = new MemoryStorage(new HashMap<>());
    CompletableFuture<Backup> backup = startStalledBackup(storage);
    world.runFor(25 * SECOND_NS);
    if (!world.runUntil(backup::isDone, 120 * SECOND_NS) || backup.isCompletedExceptionally()) {
      throw new Violation("operation", "the backup did not succeed: " + backup);
    }
    BackupChecker.checkBackup(storage, gateways, !limitsDisks);
    return 0;
  }

  /** Lowers the limit of one node, or of a whole site at once, to around its present use. */
  private void limitDisks() {
    faultCount++;
    SimulatedNode first = pickNode();
    boolean fillsDisk = random.nextInt(3) == 0;
    double factor = random.nextDouble(0.2, 2);
    for (SimulatedNode node :
        random.nextInt(3) == 0 ? cluster.listNodes(first.getSite()) : List.of(first)) {
      if (fillsDisk) {
        world.writeLog("fault", "other files fill the disk of " + node);
        node.getDisk().setCapacityBytes(0);
        world.schedule(
            (long) (factor * 3 * SECOND_NS), () -> node.getDisk().setCapacityBytes(1L << 40));
      } else {
        long limitBytes = 1_000 + (long) (factor * getInventory(node).getTotalBytes());
        world.writeLog("fault", node + " gets max_history_bytes " + limitBytes);
        limitsBytes.put(node.getName(), limitBytes);
        applyLimit(node);
      }
    }
  }

  private void applyLimit(SimulatedNode node) {
    getInventory(node).setMaxBytes(limitsBytes.getOrDefault(node.getName(), 0L));
  }

  private static SegmentInventory getInventory(SimulatedNode node) {
    return node.getNode().getHistoryService().getFiles().getInventory();
  }

  /** Changes an owner, so that a small disk may get the role. */
  private void restartNode() {
    SimulatedNode node = pickNode();
    if (cluster.listNodes(node.getSite()).size() >= 3) {
      faultCount++;
      world.writeLog("fault", node + " loses power");
      node.losePower();
      world.schedule(random.nextLong(SECOND_NS, 5 * SECOND_NS), node::start);
    }
  }

  /** Sets a minority's clock beyond the retention period. */
  private void advanceClock() {
    SimulatedNode node = pickNode();
    if (cluster.listNodes(node.getSite()).size() >= 2) {
      faultCount++;
      world.writeLog("fault", "the clock of " + node + " steps 8 days ahead");
      node.getLoop().stepWallClock(TimeUnit.DAYS.toMillis(8));
    }
  }

  private SimulatedNode pickNode() {
    return cluster.listNodes().get(random.nextInt(cluster.listNodes().size()));
  }

  /** The command pauses after a drawn number of files, in half of the runs beyond its lease. */
  private CompletableFuture<Backup> startStalledBackup(MemoryStorage storage) {
    String site = cluster.listSites().getFirst();
    AdminClient admin = cluster.createAdminClient(site);
    CompletableFuture<Backup> backup =
        new BackupWriter(admin, cluster.getNewestMap(site), storage).writeBackup();
    int fileCount = random.nextInt(1, 8);
    world.runUntil(() -> backup.isDone() || storage.files().size() >= fileCount, 5 * SECOND_NS);
    long stallNs = random.nextLong(5 * SECOND_NS) + (random.nextBoolean() ? 33 * SECOND_NS : 0);
    world.writeLog("fault", "the backup stalls for " + stallNs / 1_000_000 + " ms");
    faultCount++;
    SimulatedLoop loop = (SimulatedLoop) admin.getLoop();
    loop.pause();
    world.schedule(stallNs, loop::resume);
    return backup;
  }

  @Override
  public int getFaultCount() {
    return faultCount;
  }

  @Override
  public long getOperationCount() {
    return deletions.getCheckCount();
  }
}
