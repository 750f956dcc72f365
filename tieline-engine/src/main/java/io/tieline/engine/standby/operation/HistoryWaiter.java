package io.tieline.engine.standby.operation;

import io.tieline.engine.history.MissingSegments;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/**
 * Waits until the replicas of a moved site no longer need the stored readings on its former nodes.
 */
public final class HistoryWaiter {
  private static final long POLL_INTERVAL_NS = 500_000_000;

  private HistoryWaiter() {}

  /**
   * Fails if nothing arrives for the retry timeout. {@code progressListener} gets the missing
   * bytes.
   */
  public static CompletableFuture<Boolean> waitForHistory(
      AdminClient admin, ClusterMap map, SiteMap site, LongConsumer progressListener) {
    return waitForProgress(admin, map, site, Long.MAX_VALUE, progressListener);
  }

  private static CompletableFuture<Boolean> waitForProgress(
      AdminClient admin,
      ClusterMap map,
      SiteMap site,
      long formerBytes,
      LongConsumer progressListener) {
    return admin
        .retryStep(
            "copy the stored readings of site "
                + site.name()
                + ", which has moved; keep its former nodes running, and repeat the command",
            attempt ->
                AdminClient.runForEach(
                        site.partitions(), partition -> countMissingBytes(admin, map, partition))
                    .thenApply(counts -> {
                      long missingBytes = counts.stream().mapToLong(Long::longValue).sum();
                      if (missingBytes >= formerBytes) {
                        throw new AdminException(missingBytes + " bytes are still missing");
                      }
                      return missingBytes;
                    }))
        .thenCompose(missingBytes -> {
          if (missingBytes == 0) {
            return CompletableFuture.completedFuture(true);
          }
          progressListener.accept(missingBytes);
          return admin
              .waitForDuration(POLL_INTERVAL_NS)
              .thenCompose(
                  ignored -> waitForProgress(admin, map, site, missingBytes, progressListener));
        });
  }

  /** Returns what the least complete replica of the most complete majority lacks. */
  private static CompletableFuture<Long> countMissingBytes(
      AdminClient admin, ClusterMap map, PartitionInfo partition) {
    return MissingSegments.collectReports(admin, map, partition.id(), "")
        .thenApply(reports ->
            reports.stream()
                .map(MissingSegments::byteCount)
                .sorted()
                .skip(partition.replicas().size() / 2)
                .findFirst()
                .orElseThrow(() ->
                    new AdminException("no majority of partition " + partition.id() + " answers")));
  }
}
