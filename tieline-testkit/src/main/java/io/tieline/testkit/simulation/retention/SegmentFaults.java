package io.tieline.testkit.simulation.retention;

import io.tieline.engine.history.PartitionHistory;
import io.tieline.engine.topology.LossAcknowledgement;
import io.tieline.runtime.disk.FileOperations;
import io.tieline.store.Segment;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Deletes every copy of some segments, and later returns them or acknowledges their loss. */
public final class SegmentFaults {
  private final SimulatedCluster cluster;
  private final SimulatedWorld world;

  /** The copies that a backup would have, by file name. */
  private final Map<String, byte[]> deletedFiles = new HashMap<>();

  private long lostThroughMs;
  private long finalLossMs = Long.MAX_VALUE;

  public SegmentFaults(SimulatedCluster cluster) {
    this.cluster = cluster;
    world = cluster.getWorld();
  }

  /** Returns the Unix time after which no deleted reading was saved. */
  long getLostThroughMs() {
    return lostThroughMs;
  }

  /** Returns the Unix time of the first acknowledgement, or {@link Long#MAX_VALUE}. */
  long getFinalLossMs() {
    return finalLossMs;
  }

  public void deleteSegments() {
    lostThroughMs = getNowMs();
    for (Segment segment : listSegments().filter(_ -> world.getRandom().nextBoolean()).toList()) {
      for (SimulatedNode node : cluster.listNodes()) {
        FileOperations files = node.getDisk().getFiles();
        byte[] bytes = files.readFile(segment.getFileName());
        if (bytes != null) {
          deletedFiles.put(segment.getFileName(), bytes);
          files.deleteFile(segment.getFileName());
          files.syncDirectory();
        }
      }
    }
  }

  /** Puts the deleted files on the disk of {@code node}, which must be stopped. */
  public void returnSegments(SimulatedNode node) {
    Map<String, byte[]> image = new HashMap<>(node.getDisk().captureImage());
    image.putAll(deletedFiles);
    node.getDisk().restoreImage(image);
  }

  boolean hasLostSegment() {
    return listSegments().anyMatch(segment -> segment.lost() && segment.byteCount() > 0);
  }

  CompletableFuture<?> acknowledgeLosses() {
    finalLossMs = Math.min(finalLossMs, getNowMs());
    String site = cluster.listSites().getFirst();
    return LossAcknowledgement.acknowledgeLosses(
        cluster.createAdminClient(site), cluster.getNewestMap(site));
  }

  private long getNowMs() {
    return SimulatedWorld.convertToWallClockMs(world.getTimeNs());
  }

  private Stream<Segment> listSegments() {
    return cluster.listNodes().stream()
        .filter(SimulatedNode::isRunning)
        .flatMap(node -> listOwnedSegments(node).stream());
  }

  private static List<Segment> listOwnedSegments(SimulatedNode node) {
    return node.getNode().getPartitionHost().listPartitionIds().stream()
        .filter(id -> node.getNode().getPartitionHost().findOwner(id) != null)
        .flatMap(id -> Stream.ofNullable(node.getNode().getPartitionHost().findHistory(id)))
        .map(PartitionHistory::getCommittedCatalog)
        .flatMap(catalog -> catalog.listPrimarySegments().stream())
        .toList();
  }
}
