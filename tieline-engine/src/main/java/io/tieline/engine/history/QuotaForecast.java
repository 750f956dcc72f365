package io.tieline.engine.history;

import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.admin.StandbyLayout;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.store.Segment;
import io.tieline.store.SegmentCatalog;
import io.tieline.store.SegmentQuota;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Computes the quotas that nodes have once they hold the replicas and standby copies of a map. The
 * files cannot show that: a node keeps an arriving file for a while even if it has no room for it.
 */
public final class QuotaForecast {
  /**
   * A node whose limit already ends its history is always nearly full. It may gain this share, or
   * no node of such a cluster could be replaced and no meter could move.
   */
  public static final double TOLERATED_GROWTH = 1.0 / 16;

  /** Ends the message of a refusal. */
  public static final String REMEDY =
      "\nRaise their max_history_bytes, free disk space, or add nodes. Or lower retention_ms, which deletes the oldest readings";

  private static final int LANE_COUNT = 16;

  /** The wait for the remaining nodes, once a majority of each required partition has answered. */
  private static final long MINORITY_TIMEOUT_NS = 250_000_000;

  private final ClusterMap map;
  private final Map<String, HistoryCapacity> capacitiesByNode = new TreeMap<>();
  private final Map<Integer, Long> bytesByPartition = new HashMap<>();

  QuotaForecast(ClusterMap map, List<HistoryCapacity> capacities) {
    this.map = map;
    Map<Integer, Long> copiedBytes = new HashMap<>();
    for (HistoryCapacity capacity : capacities) {
      capacitiesByNode.put(capacity.node().name(), capacity);
      for (HistoryCapacity.Usage usage : capacity.usages()) {
        (usage.standby() ? copiedBytes : bytesByPartition)
            .merge(usage.partitionId(), usage.byteCount(), Math::max);
      }
    }
    copiedBytes.forEach(bytesByPartition::putIfAbsent);
  }

  /** Omits those of {@code nodes} that do not answer. */
  public static CompletableFuture<QuotaForecast> collectForecast(
      AdminClient admin, ClusterMap map, List<NodeInfo> nodes) {
    return AdminClient.collectResults(nodes, node -> HistoryCapacity.readCapacity(admin, node))
        .thenApply(capacities -> new QuotaForecast(map, capacities));
  }

  /**
   * Like {@link #collectForecast}, but omits the nodes that answer much later than a majority of
   * each of {@code partitions}, so that a node which is down costs little time.
   */
  public static CompletableFuture<QuotaForecast> collectMajorityForecast(
      AdminClient admin, ClusterMap map, List<NodeInfo> nodes, List<PartitionInfo> partitions) {
    Map<String, HistoryCapacity> capacities = new TreeMap<>();
    CompletableFuture<Boolean> majorityAnswered = new CompletableFuture<>();
    Predicate<PartitionInfo> hasMajority =
        partition ->
            isMajority(
                partition, partition.replicas().stream().filter(capacities::containsKey).count());
    CompletableFuture<?> allCallsEnded =
        AdminClient.collectResults(
            nodes,
            node ->
                HistoryCapacity.readCapacity(admin, node)
                    .thenAccept(capacity -> {
                      capacities.put(node.name(), capacity);
                      if (partitions.stream().allMatch(hasMajority)) {
                        majorityAnswered.complete(true);
                      }
                    }));
    return CompletableFuture.anyOf(
            allCallsEnded,
            majorityAnswered.thenCompose(_ -> admin.waitForDuration(MINORITY_TIMEOUT_NS)))
        .thenApply(_ -> new QuotaForecast(map, List.copyOf(capacities.values())));
  }

  /** Throws {@link AdminException} unless the sizes and limits of {@code site} are all known. */
  public void checkComplete(SiteMap site) {
    for (PartitionInfo partition : site.partitions()) {
      if (!bytesByPartition.containsKey(partition.id())
          || !capacitiesByNode.keySet().containsAll(partition.replicas())) {
        throw new AdminException(
            "a node has not reported the history size or limit for partition " + partition.id());
      }
    }
  }

  /** Returns whether {@code nodeName} has answered. */
  public boolean hasNode(String nodeName) {
    return capacitiesByNode.containsKey(nodeName);
  }

  /** Returns the limit of a node; 0 unless it has answered. */
  public long getLimitBytes(String nodeName) {
    return hasNode(nodeName) ? getCapacity(nodeName).limitBytes() : 0;
  }

  /** Returns the size of a partition's history; 0 if no node has reported it. */
  public long getPartitionBytes(int partitionId) {
    return bytesByPartition.getOrDefault(partitionId, 0L);
  }

  /**
   * Returns a forecast for {@code newMap}, in which the partitions of {@code newBytes} have those.
   */
  public QuotaForecast withChanges(ClusterMap newMap, Map<Integer, Long> newBytes) {
    QuotaForecast changed = new QuotaForecast(newMap, List.copyOf(capacitiesByNode.values()));
    changed.bytesByPartition.putAll(bytesByPartition);
    changed.bytesByPartition.putAll(newBytes);
    return changed;
  }

  /**
   * Describes the nodes for whose quotas the step from {@code present} to this forecast expires
   * history, a line each. The result is empty if it expires none, or no more than {@link
   * #TOLERATED_GROWTH} allows.
   */
  public String describeGrowthDeficits(QuotaForecast present) {
    Map<String, Double> usages = computeUsages();
    return describeDeficits(usages, createGrowthCheck(usages, present));
  }

  private static Predicate<PartitionInfo> createGrowthCheck(
      Map<String, Double> usages, QuotaForecast present) {
    Map<String, Double> presentUsages = present.computeUsages();
    return partition ->
        findMajorityUsage(usages, partition)
            > (1 + TOLERATED_GROWTH)
                * findMajorityUsage(
                    presentUsages,
                    Objects.requireNonNull(present.map.findPartition(partition.id())));
  }

  /**
   * The same for the arrival of {@code site}, which tolerates no expiry on its nodes. Other nodes
   * can grow too, since the standbys change.
   */
  public String describeArrivalDeficits(SiteMap site, QuotaForecast present) {
    Map<String, Double> usages = computeUsages();
    Set<String> fullReceivers =
        site.partitions().stream()
            .filter(partition -> getPartitionBytes(partition.id()) > 0)
            .flatMap(partition -> partition.replicas().stream())
            .filter(name -> usages.getOrDefault(name, 0.0) > 1)
            .collect(Collectors.toSet());
    return describeDeficits(
        usages,
        createGrowthCheck(usages, present)
            .or(partition -> partition.replicas().stream().anyMatch(fullReceivers::contains)));
  }

  private String describeDeficits(Map<String, Double> usages, Predicate<PartitionInfo> isAffected) {
    return listPartitions(map.getSites()).stream()
        .filter(partition -> findMajorityUsage(usages, partition) > 1)
        .filter(isAffected)
        .flatMap(partition -> partition.replicas().stream())
        .filter(name -> usages.getOrDefault(name, 0.0) > 1)
        .distinct()
        .sorted()
        .map(this::formatDeficit)
        .collect(Collectors.joining());
  }

  /** Returns, by node, the size of its replicas divided by their quota. */
  Map<String, Double> computeUsages() {
    return capacitiesByNode.keySet().stream()
        .collect(
            Collectors.toMap(
                name -> name,
                name ->
                    (double) countBytes(listReplicaIds(name))
                        / Math.max(1, computeQuotaBytes(name))));
  }

  /** Returns the usage that a majority of the replicas reaches. A silent node counts as empty. */
  private static double findMajorityUsage(Map<String, Double> usages, PartitionInfo partition) {
    return findMajorityUsage(usages, partition, 0);
  }

  /** A node that {@code usages} lacks counts with {@code unknownUsage}. */
  static double findMajorityUsage(
      Map<String, Double> usages, PartitionInfo partition, double unknownUsage) {
    return partition.replicas().stream()
        .mapToDouble(name -> usages.getOrDefault(name, unknownUsage))
        .sorted()
        .skip(Math.max(0, partition.replicas().size() - 1) / 2)
        .findFirst()
        .orElse(0);
  }

  private String formatDeficit(String nodeName) {
    return "\n  node %s: its replicas need %d bytes, and %d bytes of its limit of %d are available to them"
        .formatted(
            nodeName,
            countBytes(listReplicaIds(nodeName)),
            computeQuotaBytes(nodeName),
            getCapacity(nodeName).limitBytes());
  }

  /**
   * Returns those of a backup's {@code segments} that {@code sites} expire, or have expired,
   * because a majority of a partition's replicas has no room for them.
   */
  public static CompletableFuture<List<Segment>> findExcessSegments(
      AdminClient admin, ClusterMap map, List<SiteMap> sites, List<Segment> segments) {
    Map<Integer, List<Segment>> segmentsByPartition =
        segments.stream().collect(Collectors.groupingBy(Segment::groupId));
    Map<Integer, SegmentCatalog> restored = new HashMap<>();
    for (PartitionInfo partition : listPartitions(sites)) {
      restored.put(
          partition.id(),
          new SegmentCatalog(segmentsByPartition.getOrDefault(partition.id(), List.of()), 0, 0, 0));
    }
    return admin.retryStep(
        "compare the backup with the nodes' max_history_bytes",
        attempt ->
            collectForecast(admin, map, map.listNodes())
                .thenCompose(forecast -> forecast.findExcessSegments(admin, sites, restored)));
  }

  private CompletableFuture<List<Segment>> findExcessSegments(
      AdminClient admin, List<SiteMap> sites, Map<Integer, SegmentCatalog> restored) {
    restored.forEach(
        (id, catalog) -> bytesByPartition.put(id, SegmentQuota.countBytes(List.of(catalog))));
    List<PartitionInfo> partitions = listPartitions(sites);
    Set<String> fullNodes = new TreeSet<>();
    for (PartitionInfo partition : partitions) {
      List<String> answeringNodes =
          partition.replicas().stream().filter(capacitiesByNode::containsKey).toList();
      if (!isMajority(partition, answeringNodes.size())) {
        throw new AdminException("no majority of partition " + partition.id() + " answers");
      }
      fullNodes.addAll(answeringNodes);
    }
    fullNodes.removeIf(name -> countBytes(listReplicaIds(name)) <= computeQuotaBytes(name));
    Map<Integer, String> nodesByHostPartition = new TreeMap<>();
    fullNodes.forEach(
        name -> listReplicaIds(name).forEach(id -> nodesByHostPartition.put(id, name)));
    nodesByHostPartition.keySet().removeAll(restored.keySet());
    Map<Integer, SegmentCatalog> catalogs = new HashMap<>(restored);
    return AdminClient.runInLanes(
            nodesByHostPartition.entrySet().iterator(),
            LANE_COUNT,
            entry ->
                HistoryCapacity.readCatalog(
                        admin, getCapacity(entry.getValue()).node(), entry.getKey())
                    .thenAccept(catalog -> catalogs.put(entry.getKey(), catalog)))
        .thenApply(ignored -> listExcessSegments(partitions, fullNodes, catalogs));
  }

  private List<Segment> listExcessSegments(
      List<PartitionInfo> partitions,
      Set<String> fullNodes,
      Map<Integer, SegmentCatalog> catalogs) {
    Map<Segment, Integer> nodeCounts = new HashMap<>();
    for (String name : fullNodes) {
      new SegmentQuota(
              listReplicaIds(name).stream().map(catalogs::get).toList(), computeQuotaBytes(name))
          .listExcessSegments()
          .forEach(segment -> nodeCounts.merge(segment, 1, Integer::sum));
    }
    List<Segment> excessSegments = new ArrayList<>();
    for (PartitionInfo partition : partitions) {
      catalogs.getOrDefault(partition.id(), SegmentCatalog.EMPTY).segments().stream()
          .filter(segment -> isMajority(partition, nodeCounts.getOrDefault(segment, 0)))
          .forEach(excessSegments::add);
    }
    return excessSegments;
  }

  /** A present standby copy counts too, since the node keeps it until its site has another. */
  long computeQuotaBytes(String nodeName) {
    HistoryCapacity capacity = getCapacity(nodeName);
    Set<Integer> copiedIds = new HashSet<>();
    capacity.usages().stream()
        .filter(HistoryCapacity.Usage::standby)
        .forEach(usage -> copiedIds.add(usage.partitionId()));
    for (SiteMap site : map.getSites()) {
      if (StandbyLayout.listCandidates(map, site).stream()
          .filter(node -> capacitiesByNode.containsKey(node.name()))
          .limit(StandbyLayout.HOLDER_COUNT)
          .anyMatch(node -> node.name().equals(nodeName))) {
        site.partitions().forEach(partition -> copiedIds.add(partition.id()));
      }
    }
    copiedIds.removeAll(listReplicaIds(nodeName));
    return capacity.computeReplicaQuotaBytes(countBytes(copiedIds));
  }

  private HistoryCapacity getCapacity(String nodeName) {
    return Objects.requireNonNull(capacitiesByNode.get(nodeName));
  }

  private Set<Integer> listReplicaIds(String nodeName) {
    return listPartitions(map.getSites()).stream()
        .filter(partition -> partition.replicas().contains(nodeName))
        .map(PartitionInfo::id)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private long countBytes(Set<Integer> partitionIds) {
    return partitionIds.stream().mapToLong(this::getPartitionBytes).sum();
  }

  private static List<PartitionInfo> listPartitions(List<SiteMap> sites) {
    return sites.stream().flatMap(site -> site.partitions().stream()).toList();
  }

  private static boolean isMajority(PartitionInfo partition, long replicaCount) {
    return 2 * replicaCount > partition.replicas().size();
  }
}
