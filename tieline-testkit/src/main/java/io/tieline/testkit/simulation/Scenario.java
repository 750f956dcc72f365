package io.tieline.testkit.simulation;

import io.tieline.api.Graph;
import io.tieline.engine.catalog.operation.ClusterDefinition;
import io.tieline.engine.catalog.placement.PlacementLimits;
import io.tieline.grid.GridApplication;
import io.tieline.grid.topology.RegionInputs;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.raft.ReplicationLimits;
import io.tieline.testkit.runtime.PathConditions;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.simulation.fault.FaultKind;
import io.tieline.testkit.simulation.fault.InitializationFaults;
import io.tieline.testkit.simulation.oracle.MeterHistory;
import io.tieline.testkit.simulation.retention.RetentionWorkload;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The shape of a cluster and of its faults. A seed enables only some kinds of fault, so that rare
 * combinations of those kinds occur often and are not hidden by the others.
 */
public record Scenario(
    List<Integer> nodeCounts,
    int regionCount,
    boolean regionsLinkSubstations,
    int maxPartitionSourceCount,
    int segmentBytes,
    ReplicationLimits replicationLimits,
    int frameLimitBytes,
    long maxSyncUs,
    long maxSearchUs,
    long inSiteDelayUs,
    long crossSiteDelayMs,
    long silentAfterMs,
    long replaceAfterMs,
    boolean interruptsInitialization,
    List<FaultKind> faultKinds,
    long meanFaultGapMs,
    long faultPhaseMs) {
  private static final int[] SITE_COUNTS = {1, 1, 1, 2, 2, 2, 3, 4};
  private static final int[] NODE_COUNTS = {3, 3, 3, 6, 4, 5};
  private static final int RACK_COUNT = 3;

  /** A step of a search that reads several cold pages can take this long. */
  private static final long MAX_SEARCH_US = 40_000;

  private static final Set<FaultKind> CROSS_SITE_KINDS =
      EnumSet.range(FaultKind.SITE_SPLIT, FaultKind.DEGRADED_SITE_LINK);

  /** Returns sites of three nodes with the product's default thresholds, and no faults. */
  public static Scenario createDefault(int siteCount) {
    return new Scenario(
        Collections.nCopies(siteCount, 3),
        1,
        false,
        3,
        4096,
        ReplicationLimits.DEFAULT,
        4096,
        1_500,
        0,
        200,
        20,
        ClusterSettings.DEFAULT_SILENT_AFTER_MS,
        ClusterSettings.DEFAULT_REPLACE_AFTER_MS,
        false,
        List.of(),
        0,
        0);
  }

  public static Scenario pick(RandomGenerator random) {
    int siteCount = SITE_COUNTS[random.nextInt(SITE_COUNTS.length)];
    List<FaultKind> kinds = new ArrayList<>(List.of(FaultKind.values()));
    if (siteCount == 1) {
      kinds.removeAll(CROSS_SITE_KINDS);
    } else if (random.nextInt(5) == 0) {
      kinds.retainAll(CROSS_SITE_KINDS);
    }
    Collections.shuffle(kinds, random);
    // A few runs are long enough for TCP's backoff and the product's slowest timers.
    boolean isLong = random.nextInt(60) == 0;
    List<FaultKind> enabledKinds =
        kinds.stream().limit(drawLogUniform(random, 2, 20)).sorted().toList();
    // A generator of its own keeps the other draws of the seeds that tests name.
    RandomGenerator searchRandom = new SplittableRandom(kinds.toString().hashCode());
    // Only a rack of three nodes can hold a majority of five voters.
    boolean hasLargeRacks = enabledKinds.contains(FaultKind.RACK_CRASH) && random.nextInt(3) == 0;
    return new Scenario(
        IntStream.range(0, siteCount)
            .mapToObj(site ->
                site == 0 && hasLargeRacks
                    ? random.nextInt(7, 10)
                    : NODE_COUNTS[random.nextInt(NODE_COUNTS.length)])
            .toList(),
        random.nextInt(1, 3),
        random.nextInt(4) == 0,
        random.nextInt(3, 9),
        (int) drawLogUniform(random, 1024, 16_384),
        new ReplicationLimits(
            (int) drawLogUniform(random, 2_000, 100_000),
            (int) drawLogUniform(random, 2_000, 100_000),
            (int) drawLogUniform(random, 8_000, 100_000),
            (int) drawLogUniform(random, 500, 8_000),
            // In a third of the runs, one or two pending batches make an owner defer publishing.
            random.nextInt(3) == 0
                ? (int) drawLogUniform(random, 8, 128)
                : ReplicationLimits.DEFAULT.backlogBytes()),
        (int) drawLogUniform(random, 16, 1024),
        drawLogUniform(random, 300, 30_000),
        drawLogUniform(searchRandom, 500, MAX_SEARCH_US),
        drawLogUniform(random, 100, 3_000),
        random.nextLong(15, 41),
        random.nextLong(2_500, 6_001),
        random.nextBoolean() ? 30_000 : random.nextLong(1_500, 5_000),
        random.nextInt(8) == 0,
        enabledKinds,
        drawLogUniform(random, 150, 5_000) * (isLong ? 8 : 1),
        isLong ? random.nextLong(20_000, 150_000) : random.nextLong(4_000, 14_000));
  }

  /** Returns a smaller cluster and a longer run, with few faults of the cluster or none. */
  Scenario adaptToGroundTruth(RandomGenerator random) {
    List<Integer> counts = nodeCounts.stream().limit(random.nextInt(8) == 0 ? 3 : 2).toList();
    Set<FaultKind> kinds = EnumSet.range(FaultKind.KILL, FaultKind.CONNECTION_RESET);
    kinds.addAll(List.of(FaultKind.GRACEFUL_RESTART, FaultKind.LEADERSHIP_TRANSFER));
    kinds.removeAll(List.of(FaultKind.CLOCK_STEP, FaultKind.SITE_SPLIT_WITH_CHANGES));
    // Together with a site rollback, a damaged disk would exceed what P1 assumes.
    kinds.removeAll(EnumSet.range(FaultKind.EMPTY_DISK, FaultKind.MISSING_FILE));
    return new Scenario(
        counts,
        1,
        regionsLinkSubstations,
        random.nextInt(12, 40),
        segmentBytes,
        replicationLimits,
        frameLimitBytes,
        maxSyncUs,
        maxSearchUs,
        inSiteDelayUs,
        crossSiteDelayMs,
        random.nextBoolean()
            ? ClusterSettings.DEFAULT_SILENT_AFTER_MS
            : random.nextLong(4_000, 6_000),
        replaceAfterMs,
        false,
        random.nextBoolean() ? List.of() : faultKinds.stream().filter(kinds::contains).toList(),
        drawLogUniform(random, 2_000, 20_000),
        random.nextLong(12_000, 35_000));
  }

  /**
   * Returns two sites or more, with faults that need neither a certain node nor a true wall clock.
   */
  Scenario adaptToSiteLoss(RandomGenerator random) {
    List<Integer> counts = new ArrayList<>(nodeCounts);
    for (int minSiteCount = random.nextInt(2, 4); counts.size() < minSiteCount; ) {
      counts.add(3);
    }
    Set<FaultKind> kinds = EnumSet.range(FaultKind.KILL, FaultKind.CONNECTION_RESET);
    kinds.addAll(EnumSet.range(FaultKind.TOPOLOGY_CHANGE, FaultKind.PARTITION_SPLIT));
    kinds.removeAll(
        List.of(
            FaultKind.CLOCK_STEP,
            FaultKind.SITE_SPLIT_WITH_CHANGES,
            FaultKind.SITE_POWER_LOSS_WITH_ABSENT_NODE));
    kinds.retainAll(faultKinds);
    kinds.add(random.nextBoolean() ? FaultKind.TOPOLOGY_CHANGE : FaultKind.POWER_LOSS);
    return new Scenario(
        counts,
        regionCount,
        regionsLinkSubstations,
        maxPartitionSourceCount,
        segmentBytes,
        replicationLimits,
        frameLimitBytes,
        maxSyncUs,
        maxSearchUs,
        inSiteDelayUs,
        crossSiteDelayMs,
        silentAfterMs,
        replaceAfterMs,
        false,
        List.copyOf(kinds),
        drawLogUniform(random, 300, 5_000),
        random.nextLong(4_000, 12_000));
  }

  /** Returns two or three sites of three nodes, whose only operation is a topology change. */
  Scenario adaptToTriggeredFaults(RandomGenerator random) {
    return new Scenario(
        Collections.nCopies(random.nextInt(2, 4), inSiteDelayUs % 8 == 0 ? 5 : 3),
        1,
        regionsLinkSubstations,
        maxPartitionSourceCount,
        segmentBytes,
        replicationLimits,
        frameLimitBytes,
        maxSyncUs,
        maxSearchUs,
        inSiteDelayUs,
        crossSiteDelayMs,
        random.nextLong(2_500, 3_300),
        30_000,
        false,
        List.of(FaultKind.TOPOLOGY_CHANGE, FaultKind.PARTITION_SPLIT),
        1_000,
        30_000);
  }

  /** Returns one or two sites of three nodes. The workload has its own faults. */
  Scenario adaptToRetention(RandomGenerator random) {
    return new Scenario(
        Collections.nCopies(random.nextInt(1, 3), 3),
        1,
        false,
        RetentionWorkload.METER_COUNT + 1,
        segmentBytes,
        replicationLimits,
        frameLimitBytes,
        maxSyncUs,
        maxSearchUs,
        inSiteDelayUs,
        crossSiteDelayMs,
        silentAfterMs,
        30_000,
        false,
        List.of(),
        0,
        0);
  }

  /** Returns {@code minSiteCount} or one more sites of three nodes, with the default timeouts. */
  Scenario adaptToEvents(RandomGenerator random, int minSiteCount) {
    return new Scenario(
        Collections.nCopies(random.nextInt(minSiteCount, minSiteCount + 2), 3),
        1,
        false,
        random.nextInt(5, 20),
        segmentBytes,
        replicationLimits,
        frameLimitBytes,
        maxSyncUs,
        maxSearchUs,
        inSiteDelayUs,
        crossSiteDelayMs,
        ClusterSettings.DEFAULT_SILENT_AFTER_MS,
        30_000,
        false,
        List.of(),
        0,
        0);
  }

  /** Starts the nodes, with empty disks. */
  SimulatedCluster startNodes(SimulatedWorld world) {
    world.setFrameLimitBytes(frameLimitBytes);
    SimulatedCluster cluster =
        new SimulatedCluster(world, new GridApplication(), segmentBytes, replicationLimits);
    long inSiteDelayNs = inSiteDelayUs * 1_000;
    cluster
        .getNetwork()
        .setBaseConditions(
            new PathConditions(inSiteDelayNs / 2, inSiteDelayNs, 0, 0),
            PathConditions.withDelay(crossSiteDelayMs * 1_000_000));
    List<String> sites = listSites();
    for (int index = 0; index < sites.size(); index++) {
      List<SimulatedNode> nodes = cluster.addNodes(sites.get(index), nodeCounts.get(index));
      for (SimulatedNode node : nodes) {
        node.getDisk().setSyncLatency(maxSyncUs * 100, maxSyncUs * 1_000);
        node.getDisk().setSearchLatency(0, maxSearchUs * 1_000);
        if (faultKinds.contains(FaultKind.RACK_CRASH)) {
          // Half of these scenarios have three hosts with consecutive nodes, and no racks.
          node.setInfo(
              inSiteDelayUs % 2 == 0
                  ? node.getInfo().withRack("rack-" + nodes.indexOf(node) % RACK_COUNT)
                  : node.getInfo()
                      .withHost("host-" + nodes.indexOf(node) * RACK_COUNT / nodes.size()));
          node.kill();
          node.start();
        }
      }
    }
    return cluster;
  }

  void initializeCluster(SimulatedCluster cluster, Graph graph, Map<String, String> settings) {
    cluster.initialize(
        graph,
        settings,
        defaults -> {
          ClusterDefinition definition =
              defaults
                  .withThresholds(
                      ClusterSettings.DEFAULT_STALE_AFTER_MS, silentAfterMs, replaceAfterMs)
                  .withLimits(
                      new PlacementLimits(
                          maxPartitionSourceCount,
                          maxPartitionSourceCount,
                          // Half of the scenarios start with one owner per site.
                          segmentBytes % 2 == 0 ? 1 : PlacementLimits.DEFAULT.ownerSourceCount()));
          if (interruptsInitialization) {
            new InitializationFaults(cluster).interruptInitialization(definition);
          }
          return definition;
        });
  }

  /** Returns the settings of the grid application. */
  Map<String, String> getSettings() {
    return regionsLinkSubstations ? Map.of(RegionInputs.SETTING, "substations") : Map.of();
  }

  /** Returns the shortest interval at which a meter's readings last for the whole run. */
  public long getMinReadingIntervalMs() {
    return Math.max(90, (faultPhaseMs + 10_000) / MeterHistory.RADIX);
  }

  public List<String> listSites() {
    return IntStream.range(0, nodeCounts.size())
        .mapToObj(index -> "site-" + (char) ('a' + index))
        .toList();
  }

  private static long drawLogUniform(RandomGenerator random, double minimum, double maximum) {
    return (long) (minimum * Math.pow(maximum / minimum, random.nextDouble()));
  }
}
