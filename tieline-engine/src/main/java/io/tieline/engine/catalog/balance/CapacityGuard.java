package io.tieline.engine.catalog.balance;

import io.tieline.engine.catalog.operation.HeapForecast;
import io.tieline.engine.history.HistoryCapacity;
import io.tieline.engine.history.ReplicaMoveForecast;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a move of a replica after which a majority of some partition's replicas would exceed
 * their quotas, or the receiver's sources would exceed its heap. An outage of a few seconds would
 * otherwise expire history for good, or stop one node after another.
 *
 * <p>The nodes' capacities are read only while a move is likely. A move without recent ones waits
 * for the next round.
 */
final class CapacityGuard implements ReplicaMoveGuard {
  private static final long REFRESH_INTERVAL_NS = 3_000_000_000L;
  private static final long MAX_REPORT_AGE_NS = 10_000_000_000L;
  private static final long WARNING_INTERVAL_NS = TimeUnit.MINUTES.toNanos(10);

  private record Report(HistoryCapacity capacity, long arrivalNs) {}

  private final AdminClient admin;
  private final Map<String, Report> reportsByNode = new HashMap<>();

  private List<NodeInfo> nodes = List.of();
  private @Nullable HeapForecast heapForecast;
  private @Nullable ClusterMap map;
  private @Nullable ReplicaMoveForecast forecast;
  private long nextRefreshNs = Long.MIN_VALUE;
  private long nextWarningNs = Long.MIN_VALUE;

  CapacityGuard(AdminClient admin) {
    this.admin = admin;
  }

  void startRound(ClusterMap newMap, SiteMap site, SiteObserver observer) {
    map = newMap.withSite(site);
    nodes = site.nodes();
    forecast = null;
    heapForecast =
        new HeapForecast(
            newMap.getSettings(), List.of(site), observer::findStatus, observer::getSourceCount);
    reportsByNode.keySet().removeIf(name -> site.findNodeIndex(name) < 0);
    // The replacement of a node that has just failed then waits for nothing.
    if (site.partitions().stream()
        .filter(partition -> partition.replicas().size() < nodes.size())
        .anyMatch(partition -> !partition.replicas().stream().allMatch(observer::isReady))) {
      refreshReports();
    }
  }

  @Override
  public boolean allowsMove(PartitionInfo moved, String target) {
    if (PartitionInfo.isCatalog(moved.id())) {
      return true;
    }
    refreshReports();
    if (!(reportsByNode.get(target) instanceof Report report && isRecent(report))) {
      return false;
    }
    if (getForecast().expiresHistory(moved, target)) {
      return refuseMove(
          moved, target, "expire stored history; raise max_history_bytes, free disk space");
    }
    return fitsHeap(moved, target);
  }

  @Override
  public boolean fitsHeap(PartitionInfo moved, String target) {
    return PartitionInfo.isCatalog(moved.id())
        || Objects.requireNonNull(heapForecast).fitsReplica(moved, target)
        || refuseMove(moved, target, "exceed its heap; raise -Xmx");
  }

  /** Returns false, and logs {@code problem} at a limited rate. */
  private boolean refuseMove(PartitionInfo moved, String target, String problem) {
    if (admin.getLoop().getNowNs() >= nextWarningNs) {
      nextWarningNs = admin.getLoop().getNowNs() + WARNING_INTERVAL_NS;
      admin
          .getLoop()
          .getLog()
          .logWarning(
              "node %s gets no replica of partition %d, because that would %s, or add nodes"
                  .formatted(target, moved.id(), problem));
    }
    return false;
  }

  @Override
  public void recordMove(PartitionInfo moved, String target) {
    getForecast().addMove(moved, target);
    Objects.requireNonNull(heapForecast).addReplica(moved, target);
  }

  private boolean isRecent(Report report) {
    return admin.getLoop().getNowNs() - report.arrivalNs() <= MAX_REPORT_AGE_NS;
  }

  /** A node that is down may return, so it counts with its last limit. */
  private ReplicaMoveForecast getForecast() {
    if (forecast == null) {
      List<HistoryCapacity> capacities = new ArrayList<>();
      for (Report report : reportsByNode.values()) {
        HistoryCapacity capacity = report.capacity();
        capacities.add(
            isRecent(report)
                ? capacity
                : new HistoryCapacity(capacity.node(), capacity.limitBytes(), List.of()));
      }
      forecast = new ReplicaMoveForecast(Objects.requireNonNull(map), capacities);
    }
    return forecast;
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void refreshReports() {
    if (admin.getLoop().getNowNs() < nextRefreshNs) {
      return;
    }
    nextRefreshNs = admin.getLoop().getNowNs() + REFRESH_INTERVAL_NS;
    for (NodeInfo node : nodes) {
      HistoryCapacity.readCapacity(admin, node)
          .thenAccept(capacity ->
              reportsByNode.put(node.name(), new Report(capacity, admin.getLoop().getNowNs())));
    }
  }
}
