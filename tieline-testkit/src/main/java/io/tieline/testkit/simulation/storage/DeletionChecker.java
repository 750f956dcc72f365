package io.tieline.testkit.simulation.storage;

import io.tieline.engine.history.PartitionHistory;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.partition.owner.PartitionOwner;
import io.tieline.store.Segment;
import io.tieline.store.SegmentCatalog;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.simulation.oracle.Violation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Checks that only a majority of voters deletes stored data: every listed segment is on a disk of
 * its site, and a partition drops rows only after most of its voters were short of room.
 */
public final class DeletionChecker {
  private static final long INTERVAL_NS = 100_000_000;

  /** A node's replicas are guaranteed 40% of its limit. The margin covers one interval's growth. */
  private static final int GUARANTEED_PERCENT = 36;

  private final SimulatedCluster cluster;
  private final Set<String> constrainedNodes = new HashSet<>();

  /** The partitions of which a majority of the voters has been in {@link #constrainedNodes}. */
  private final Set<Integer> constrainedPartitionIds = new HashSet<>();

  private final Map<String, Long> firstRowNumbers = new HashMap<>();
  private long checkCount;

  /** Checks from now on. */
  public DeletionChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
    checkCluster();
  }

  public long getCheckCount() {
    return checkCount;
  }

  private void checkCluster() {
    cluster.getWorld().schedule(INTERVAL_NS, this::checkCluster);
    List<SimulatedNode> nodes =
        cluster.listNodes().stream().filter(SimulatedNode::isRunning).toList();
    nodes.stream()
        .filter(DeletionChecker::exceedsGuaranteedBytes)
        .forEach(node -> constrainedNodes.add(node.getName()));
    for (SimulatedNode node : nodes) {
      PartitionHost host = node.getNode().getPartitionHost();
      for (int partitionId : host.listPartitionIds()) {
        PartitionOwner owner = host.findOwner(partitionId);
        if (owner != null && !node.getLoop().isPaused() && owner.hasCurrentProof()) {
          checkPartition(node, partitionId);
        }
      }
    }
  }

  private static boolean exceedsGuaranteedBytes(SimulatedNode node) {
    PartitionHost host = node.getNode().getPartitionHost();
    long listedBytes =
        host.listPartitionIds().stream()
            .map(host::findHistory)
            .filter(Objects::nonNull)
            .map(PartitionHistory::getCommittedCatalog)
            .flatMap(catalog -> catalog.segments().stream())
            .mapToLong(Segment::byteCount)
            .sum();
    return 100 * listedBytes
        > GUARANTEED_PERCENT * host.getHistoryService().getFiles().getInventory().getLimitBytes();
  }

  private void checkPartition(SimulatedNode owner, int partitionId) {
    PartitionHost host = owner.getNode().getPartitionHost();
    SegmentCatalog catalog =
        Objects.requireNonNull(host.findHistory(partitionId)).getCommittedCatalog();
    List<String> voters = Objects.requireNonNull(host.findReplica(partitionId)).getVoters();
    if (2 * voters.stream().filter(constrainedNodes::contains).count() > voters.size()) {
      constrainedPartitionIds.add(partitionId);
    }
    List<SimulatedNode> siteNodes = cluster.listNodes(owner.getSite());
    for (Segment segment : catalog.segments()) {
      checkCount++;
      if (siteNodes.stream()
          .allMatch(node -> node.getDisk().getFiles().getFileLength(segment.getFileName()) < 0)) {
        throw new Violation("EVICTED_LAST_COPY", "no node has the listed " + segment);
      }
    }
    boolean dropsEvents = hasDroppedRows(partitionId, catalog, Segment.Kind.EVENTS);
    boolean dropsSamples = hasDroppedRows(partitionId, catalog, Segment.Kind.SAMPLES);
    if ((catalog.expiredBeforeMs() > 0 || dropsEvents || dropsSamples)
        && !constrainedPartitionIds.contains(partitionId)) {
      throw new Violation(
          "MINORITY_EXPIRY",
          "partition %d has expired %s, although of its voters %s only those in %s lacked room"
              .formatted(
                  partitionId,
                  catalog.expiredBeforeMs() > 0 ? "readings" : "events or samples",
                  voters,
                  constrainedNodes.stream().sorted().toList()));
    }
  }

  private boolean hasDroppedRows(int partitionId, SegmentCatalog catalog, Segment.Kind kind) {
    List<Segment> segments = catalog.listSegments(kind);
    return !segments.isEmpty()
        && firstRowNumbers.computeIfAbsent(
                partitionId + "/" + kind, _ -> segments.getFirst().firstBatch())
            < segments.getFirst().firstBatch();
  }
}
