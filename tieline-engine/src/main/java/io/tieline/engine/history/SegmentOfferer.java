package io.tieline.engine.history;

import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import io.tieline.store.SegmentName;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Offers the files of the partitions of which this node has no current replica, and keeps each file
 * until a majority of the replicas have answered and none lacks it. That is how history reaches the
 * replicas of a new epoch from a standby or from the former nodes.
 */
final class SegmentOfferer {
  private static final long CHECK_INTERVAL_NS = 500_000_000;
  private static final long OFFER_INTERVAL_NS = 10_000_000_000L;

  /** The offer of one partition's files to the replicas of one epoch. */
  private static final class Offer {
    final long epoch;
    final long startNs;
    long nextPollNs;

    /** Null while the replicas may need any file. */
    @Nullable Set<Long> neededIds;

    Offer(long epoch, long startNs) {
      this.epoch = epoch;
      this.startNs = startNs;
      nextPollNs = startNs;
    }
  }

  private final HistoryService service;
  private final EventLoop loop;
  private final Supplier<@Nullable ClusterMap> mapSupplier;
  private final Timer timer;
  private final Map<Integer, Offer> offersByPartition = new HashMap<>();

  SegmentOfferer(HistoryService service, Supplier<@Nullable ClusterMap> mapSupplier) {
    this.service = service;
    this.mapSupplier = mapSupplier;
    loop = service.loop;
    timer = loop.createTimer(this::renewOffers);
    timer.scheduleBy(loop.getNowNs() + CHECK_INTERVAL_NS);
  }

  /** Requires that this node has no replica of the file's partition. */
  boolean needsFile(SegmentName name) {
    ClusterMap map = mapSupplier.get();
    if (map == null || map.findPartition(name.groupId()) == null) {
      return map == null;
    }
    Offer offer = offersByPartition.get(name.groupId());
    return offer == null
        || offer.epoch != map.getHomeSite(name.groupId()).epoch().number()
        || offer.neededIds == null
        || offer.neededIds.contains(name.id());
  }

  private void renewOffers() {
    timer.scheduleBy(loop.getNowNs() + CHECK_INTERVAL_NS);
    ClusterMap map = mapSupplier.get();
    Set<Integer> partitionIds = service.getFiles().getInventory().listGroupIds();
    offersByPartition.keySet().retainAll(partitionIds);
    for (int partitionId : partitionIds) {
      if (map == null || map.findPartition(partitionId) == null) {
        continue;
      }
      long epoch = map.getHomeSite(partitionId).epoch().number();
      PartitionHistory history = service.findHistory(partitionId);
      if (history != null && history.getEpoch() >= epoch) {
        offersByPartition.remove(partitionId);
        continue;
      }
      Offer offer =
          offersByPartition.compute(
              partitionId,
              (_, known) ->
                  known != null && known.epoch == epoch
                      ? known
                      : new Offer(epoch, loop.getNowNs()));
      if (loop.getNowNs() >= offer.nextPollNs) {
        pollReplicas(map, partitionId, offer);
      }
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void pollReplicas(ClusterMap map, int partitionId, Offer offer) {
    offer.nextPollNs = Long.MAX_VALUE;
    MissingSegments.collectReports(service.admin, map, partitionId, service.nodeName)
        .thenAccept(reports -> {
          boolean answered =
              2 * reports.size() > HistoryService.listReplicaEndpoints(map, partitionId).size()
                  && reports.stream().anyMatch(MissingSegments::leading);
          offer.neededIds =
              answered
                      && reports.stream()
                          .allMatch(report -> report.ids().size() < MissingSegments.MAX_COUNT)
                  ? reports.stream()
                      .flatMap(report -> report.ids().stream())
                      .collect(Collectors.toSet())
                  : null;
          // The replicas of a new epoch answer within seconds, and look-ups wait for the offer.
          offer.nextPollNs =
              loop.getNowNs()
                  + (answered
                      ? OFFER_INTERVAL_NS
                      : Math.min(OFFER_INTERVAL_NS, (loop.getNowNs() - offer.startNs) / 8));
        });
  }
}
