package io.tieline.engine.history;

import io.tieline.runtime.EventLoop;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.Segment;
import io.tieline.store.SegmentCatalog;
import io.tieline.store.SegmentQuota;
import io.tieline.store.file.SegmentFiles;
import io.tieline.store.file.SegmentInventory;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Divides a node's limit between its replicas and its copies of other partitions, and evicts what
 * exceeds their quotas.
 *
 * <p>An eviction never deletes data. A standby's copy is additional, and a replica evicts a file
 * only while another voter has pinned its own copy. What a majority has no room for is expired
 * through the log instead; see {@link VoterReports#getExpiryCutoffMs}.
 */
public final class HistoryQuotas {
  /**
   * The request is a list of segments. The reply is the ids of those that this node's replica
   * lists, has and has room for. It has pinned them.
   */
  static final String RETAIN_METHOD = "history.retain";

  /**
   * The rest of the limit holds the outputs of merges, leased files, and what is sealed until an
   * expiry is logged.
   */
  private static final int BUDGET_PERCENT = 80;

  private static final int[] ROLE_WEIGHTS = {1, 1};
  private static final int MAX_EVICTION_COUNT = 512;

  /** Much shorter than a pin, so that no confirmed copy can have been evicted. */
  private static final long CONFIRMATION_TIMEOUT_NS = 2_000_000_000L;

  private final HistoryService service;
  private final EventLoop loop;
  private final SegmentFiles files;
  private final SegmentInventory inventory;
  private final Map<Integer, PartitionHistory> histories;
  private final List<Supplier<Map<Integer, SegmentCatalog>>> standbyCatalogs = new ArrayList<>();
  private final Set<Request> pendingRequests = new HashSet<>();
  private final Map<String, Long> limitsByNode = new HashMap<>();
  private final Map<String, SegmentQuota> estimatedQuotas = new HashMap<>();
  private SegmentQuota replicaQuota = new SegmentQuota(List.of(), 0);
  private SegmentQuota standbyQuota = replicaQuota;

  private record Request(int partitionId, String voter) {}

  HistoryQuotas(HistoryService service, Map<Integer, PartitionHistory> histories) {
    this.service = service;
    this.histories = histories;
    loop = service.loop;
    files = service.getFiles();
    inventory = files.getInventory();
    inventory.setSweepListener(this::enforceQuotas);
  }

  /** {@code catalogs} gives those of one site's standby copy, by partition id. */
  public void addStandbyCatalogs(Supplier<Map<Integer, SegmentCatalog>> catalogs) {
    standbyCatalogs.add(catalogs);
  }

  SegmentQuota getReplicaQuota() {
    return replicaQuota;
  }

  public SegmentQuota getStandbyQuota() {
    return standbyQuota;
  }

  /** Applies the present catalogs and limit, which otherwise takes until the next sweep. */
  public void updateQuotas() {
    Collection<SegmentCatalog> replicated = getReplicaCatalogs().values();
    Map<Integer, SegmentCatalog> copied = getStandbyCatalogs();
    long offeredBytes =
        inventory.countNeededBytes(id -> !histories.containsKey(id) && !copied.containsKey(id));
    long[] sharesBytes =
        divideLimit(
            inventory.getLimitBytes(),
            SegmentQuota.countBytes(replicated),
            SegmentQuota.countBytes(copied.values()) + offeredBytes);
    replicaQuota = new SegmentQuota(replicated, sharesBytes[0]);
    standbyQuota = new SegmentQuota(copied.values(), sharesBytes[1] - offeredBytes);
    estimatedQuotas.clear();
  }

  void recordLimit(String nodeName, long limitBytes) {
    limitsByNode.put(nodeName, limitBytes);
  }

  /**
   * Returns a lower bound on the cutoff that {@code nodeName} would report with its last recorded
   * limit: it counts only the partitions that the two nodes share, and no standby copy.
   */
  long estimateCutoffMs(String nodeName, Segment.Kind kind) {
    Long limitBytes = limitsByNode.get(nodeName);
    if (limitBytes == null) {
      return SegmentQuota.NO_CUTOFF;
    }
    return estimatedQuotas
        .computeIfAbsent(
            nodeName,
            _ -> {
              Map<Integer, SegmentCatalog> shared = getReplicaCatalogs();
              shared.keySet().removeIf(id -> !service.listAssignedNodes(id).contains(nodeName));
              return new SegmentQuota(shared.values(), divideLimit(limitBytes, limitBytes, 0)[0]);
            })
        .getCutoffMs(kind);
  }

  Map<Integer, SegmentCatalog> getReplicaCatalogs() {
    Map<Integer, SegmentCatalog> replicated = new TreeMap<>();
    histories.forEach((id, history) -> replicated.put(id, history.getCommittedCatalog()));
    return replicated;
  }

  Map<Integer, SegmentCatalog> getStandbyCatalogs() {
    Map<Integer, SegmentCatalog> copied = new TreeMap<>();
    standbyCatalogs.forEach(catalogs -> copied.putAll(catalogs.get()));
    // After a takeover, a replica has the files of the copy.
    copied.keySet().removeAll(histories.keySet());
    return copied;
  }

  /** Returns the shares of the replicas and of the standby copies, in that order. */
  static long[] divideLimit(long limitBytes, long replicaBytes, long standbyBytes) {
    return SegmentQuota.divideBudget(
        limitBytes / 100 * BUDGET_PERCENT, new long[] {replicaBytes, standbyBytes}, ROLE_WEIGHTS);
  }

  private void enforceQuotas() {
    updateQuotas();
    if (inventory.exceedsLimit()) {
      listEvictableSegments(standbyQuota)
          .forEach(segment -> inventory.evictFile(segment.getName()));
    }
    if (inventory.exceedsLimit()) {
      listEvictableSegments(replicaQuota).stream()
          .collect(Collectors.groupingBy(Segment::groupId, TreeMap::new, Collectors.toList()))
          .forEach(this::requestEviction);
    }
  }

  private List<Segment> listEvictableSegments(SegmentQuota quota) {
    return quota.listExcessSegments().stream()
        .filter(segment -> inventory.isEvictable(segment.getName()))
        .limit(MAX_EVICTION_COUNT)
        .toList();
  }

  private void requestEviction(int partitionId, List<Segment> segments) {
    PartitionHistory history = histories.get(partitionId);
    for (String voter : history == null ? List.<String>of() : history.listOtherVoters()) {
      Request request = new Request(partitionId, voter);
      if (!pendingRequests.add(request)) {
        continue;
      }
      long deadlineNs = loop.getNowNs() + CONFIRMATION_TIMEOUT_NS;
      service.callNode(
          voter,
          RETAIN_METHOD,
          new WireWriter().writeList(segments, (output, segment) -> segment.write(output)),
          CONFIRMATION_TIMEOUT_NS,
          ControlCallback.of(
              reply -> {
                pendingRequests.remove(request);
                if (loop.getNowNs() <= deadlineNs) {
                  evictSegments(segments, Set.copyOf(reply.readList(WireReader::readLong)));
                }
              },
              failure -> pendingRequests.remove(request)));
    }
  }

  /** A file that this node has pinned for another voter meanwhile is not evictable. */
  private void evictSegments(List<Segment> segments, Set<Long> retainedIds) {
    segments.stream()
        .filter(segment -> retainedIds.contains(segment.id()) && !replicaQuota.hasRoomFor(segment))
        .forEach(segment -> inventory.evictFile(segment.getName()));
  }

  void handleRetain(WireReader request, ControlCallback reply) {
    updateQuotas();
    List<Segment> retained =
        request.readList(Segment::read).stream()
            .filter(segment ->
                histories.get(segment.groupId()) instanceof PartitionHistory history
                    && history.getCommittedCatalog().containsFile(segment.getName())
                    && files.hasFile(segment)
                    && replicaQuota.hasRoomFor(segment))
            .toList();
    retained.forEach(segment -> inventory.pinFile(segment.getName()));
    reply.onSuccess(
        new WireWriter().writeList(retained, (output, segment) -> output.writeLong(segment.id())));
  }
}
