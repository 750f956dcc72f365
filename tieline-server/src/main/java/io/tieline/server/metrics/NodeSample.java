package io.tieline.server.metrics;

import io.tieline.engine.node.Node;
import io.tieline.protocol.admin.ConfirmationWait;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.link.Copy;
import io.tieline.protocol.link.FlushTotals;
import io.tieline.protocol.link.Freshness;
import io.tieline.protocol.link.Proof;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.raft.GroupStatus;
import io.tieline.runtime.Service;
import io.tieline.transport.NettyLoop;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The node's state at one moment, for other threads to read.
 *
 * @param eventCounts by {@link EventResult} ordinal, the results that this node gave as an owner
 * @param sentFrameCounts by {@link Service} ordinal
 * @param pinnedViews by owner site, this node's copies of pinned views
 */
record NodeSample(
    boolean ready,
    List<GroupStatus> groups,
    List<Long> eventCounts,
    int bufferedEventCount,
    long syncDelayNs,
    int copyCount,
    int subscriberCount,
    int detourCount,
    long divergenceCount,
    long sentRowCount,
    List<Long> sentFrameCounts,
    FlushTotals nodeFlushes,
    FlushTotals clientFlushes,
    int clientConnectionCount,
    Map<String, ViewCounts> pinnedViews,
    Map<String, Long> standbyLagsMs,
    List<ConfirmationWait> confirmationWaits,
    LossSample losses,
    OwnerSample owners) {

  /** {@code maxAgeNs} covers only the copies that have a proof. */
  record ViewCounts(int count, int staleCount, long maxAgeNs) {
    ViewCounts add(ViewCounts other) {
      return new ViewCounts(
          count + other.count, staleCount + other.staleCount, Math.max(maxAgeNs, other.maxAgeNs));
    }
  }

  /** Call it on {@code loop}. */
  static NodeSample capture(NettyLoop loop, Node node) {
    Map<String, ViewCounts> pinnedViews = new TreeMap<>();
    ClusterMap map = node.getDirectory().getMap();
    if (map != null) {
      node.getLinkService()
          .forEachPinnedCopy((copy, partitionId) -> {
            Proof proof = copy.getProof();
            boolean stale =
                copy.getVersion() == Copy.NO_VERSION
                    || Freshness.compute(
                                copy.getRow(),
                                proof,
                                loop.getNowNs(),
                                loop.getWallClockMs(),
                                map.getSettings().staleAfterMs())
                            .status()
                        == ViewStatus.STALE;
            long ageNs = proof.hasTime() ? loop.getNowNs() - proof.timeNs() : 0;
            pinnedViews.merge(
                map.getHomeSite(partitionId).name(),
                new ViewCounts(1, stale ? 1 : 0, ageNs),
                ViewCounts::add);
          });
    }
    return new NodeSample(
        node.getReadinessProblem().isEmpty(),
        node.getReplicationHost().getStatuses(),
        Arrays.stream(EventResult.values()).map(node.getIngestService()::getEventCount).toList(),
        node.getIngestRouter().getBufferedCount(),
        node.getLogStore().getSyncDelayNs(),
        node.getLinkService().getCopyCount(),
        node.getLinkService().getServer().getSubscriberCount(),
        node.getDetourRouter().countDetours(),
        node.getPartitionHost().getDivergenceCount(),
        node.getLinkService().getServer().getSentRowCount(),
        Arrays.stream(Service.values()).map(loop::getSentFrameCount).toList(),
        node.getLinkService().getServer().getNodeFlushTotals(),
        node.getLinkService().getServer().getClientFlushTotals(),
        loop.getClientConnectionCount(),
        pinnedViews,
        node.getStandbyService().listLagsMs(),
        node.getDirectory().listConfirmationWaits(),
        LossSample.capture(node),
        new OwnerSample(loop, node.getPartitionHost()));
  }
}
