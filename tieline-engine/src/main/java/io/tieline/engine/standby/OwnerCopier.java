package io.tieline.engine.standby;

import io.tieline.engine.standby.CheckpointClient.LocatedCopy;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.SiteCopy;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Renews a {@link StoredCopy} from the owners of its site, once in each standby interval. */
final class OwnerCopier {
  private static final long NEVER_NS = Long.MIN_VALUE / 2;

  /** After a long outage, links get the network for this long before copying resumes. */
  private static final long RESUME_DELAY_NS = 2_000_000_000L;

  /**
   * Copying resumes at once after a shorter outage, which links need little time to recover from.
   */
  private static final long LONG_OUTAGE_NS = 10_000_000_000L;

  private final EventLoop loop;
  private final AdminClient admin;
  private final CheckpointClient client;
  private final StoredCopy stored;
  private final PacedDownloader downloader;
  private final Runnable checkRequester;
  private long lastCaptureNs = NEVER_NS;
  private long lastAttemptNs;
  private long lastDurationNs;
  private long outageStartNs;
  private long resumeNs = NEVER_NS;
  private boolean copying;
  private boolean probing;
  private boolean failing;

  /** Whether the last attempt failed in a long outage, and no node has answered since. */
  private boolean unreachable;

  /** The partitions that had no reachable owner for the last copy. */
  private List<Integer> omittedPartitionIds = List.of();

  /** {@code checkRequester} must cause a call of {@link #startCopyIfDue} soon. */
  OwnerCopier(
      AdminClient admin,
      CheckpointClient client,
      CheckpointStore store,
      StoredCopy stored,
      Runnable checkRequester) {
    this.checkRequester = checkRequester;
    this.admin = admin;
    this.client = client;
    this.stored = stored;
    loop = admin.getLoop();
    downloader = new PacedDownloader(admin, client, store);
  }

  /** Returns whether the last attempt failed for any partition. */
  boolean isFailing() {
    return failing;
  }

  /** Returns whether a running attempt may fail, or a failed one is repeated at the next check. */
  boolean mayRetry() {
    return copying || (failing && !isOutageLong());
  }

  boolean isCopying() {
    return copying;
  }

  /** Returns the duration of the last successful copy. */
  long getLastDurationNs() {
    return lastDurationNs;
  }

  /** Makes the next copy due, unless one is running. */
  void expireInterval() {
    lastCaptureNs = NEVER_NS;
  }

  /** Call when a predecessor's copies show that the owners are reachable. */
  void clearOutage() {
    failing = false;
    unreachable = false;
    omittedPartitionIds = List.of();
  }

  /** Starts a copy if one is due. After a long outage it resumes {@code extraDelayNs} later. */
  void startCopyIfDue(ClusterMap map, SiteMap site, long extraDelayNs) {
    if (copying) {
      return;
    }
    probeOwners(
        map,
        site,
        site.partitions().stream()
            .filter(partition -> unreachable || omittedPartitionIds.contains(partition.id()))
            .toList());
    SiteCopy copy = stored.findIntactCopy();
    if (!unreachable
        && loop.getNowNs() >= resumeNs + extraDelayNs
        && (copy == null
            || copy.epoch() < site.epoch().number()
            || loop.getNowNs() - lastCaptureNs
                >= map.getStandbyIntervalMs() * 1_000_000 - StandbyHolder.CHECK_INTERVAL_NS / 2)) {
      startCopy(map, site);
    }
  }

  /**
   * Schedules a copy once any of {@code partitions} has a reachable owner, or a node of an
   * unreachable site answers, whose followers may be ahead of the copy.
   */
  @SuppressWarnings("FutureReturnValueIgnored")
  private void probeOwners(ClusterMap map, SiteMap site, List<PartitionInfo> partitions) {
    if (probing || partitions.isEmpty()) {
      return;
    }
    probing = true;
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    AdminClient.collectResults(
            partitions,
            partition -> admin.findOwner(map, partition).thenApply(owner -> result.complete(true)))
        .runAfterBoth(
            AdminClient.collectResults(
                unreachable && loop.getNowNs() - lastAttemptNs >= LONG_OUTAGE_NS
                    ? site.nodes()
                    : List.<NodeInfo>of(),
                node ->
                    admin.getStatus(node.endpoint()).thenApply(status -> result.complete(true))),
            () -> result.complete(false));
    result.thenAccept(found -> {
      probing = false;
      if (found) {
        unreachable = false;
        omittedPartitionIds = List.of();
        if (isOutageLong()) {
          resumeNs = loop.getNowNs() + RESUME_DELAY_NS;
        }
        expireInterval();
        checkRequester.run();
      }
    });
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void startCopy(ClusterMap map, SiteMap site) {
    copying = true;
    long startNs = loop.getNowNs();
    lastAttemptNs = startNs;
    outageStartNs = failing ? outageStartNs : startNs;
    SiteCopy previous = stored.findIntactCopy();
    long formerCompleteNs = stored.getCompleteNs();
    long formerEstimatedLagMs = stored.getEstimatedLagMs();
    client
        .capturePartitions(
            site.getIndex(),
            0,
            Math.ceilDiv(site.partitions().size(), PacedDownloader.PARTITIONS_PER_LANE),
            previous)
        .thenCompose(located -> addArchive(site, located))
        .thenApply(located -> CheckpointSelector.selectCheckpoints(map, site, located, previous))
        .thenCompose(located ->
            (located.ownerlessIds().isEmpty()
                    ? stored.downloadCopy(
                        downloader,
                        located,
                        startNs - map.getSettings().staleAfterMs() * 1_000_000,
                        0)
                    : stored.downloadCopy(
                        downloader, located, formerCompleteNs, formerEstimatedLagMs))
                .thenApply(ignored -> located.ownerlessIds()))
        .whenComplete((ownerlessIds, failure) -> {
          copying = false;
          unreachable = failure != null && isOutageLong();
          if (failure != null) {
            recordFailure(site, String.valueOf(AdminClient.unwrapFailure(failure).getMessage()));
            return;
          }
          lastCaptureNs = startNs;
          lastDurationNs = loop.getNowNs() - startNs;
          omittedPartitionIds = ownerlessIds;
          if (ownerlessIds.isEmpty()) {
            failing = false;
          } else {
            recordFailure(
                site,
                "the partitions "
                    + omittedPartitionIds
                    + " have no reachable owner, so the copy may lack their last events");
            checkRequester.run();
          }
        });
  }

  private boolean isOutageLong() {
    return loop.getNowNs() - outageStartNs >= LONG_OUTAGE_NS;
  }

  /** Logs once for each outage. */
  private void recordFailure(SiteMap site, String reason) {
    if (!failing) {
      loop.getLog()
          .logWarning("could not copy site " + site.name() + " for its standby: " + reason);
    }
    failing = true;
  }

  /**
   * Partitions save events while their catalog is down, so the copy then keeps the last archive.
   */
  private CompletableFuture<LocatedCopy> addArchive(SiteMap site, LocatedCopy located) {
    return client
        .addArchive(site.getIndex(), 0, located)
        .exceptionallyCompose(failure ->
            stored
                .findIntactArchive()
                .thenApply(archive ->
                    new LocatedCopy(
                        located.copy().withArchive(archive),
                        located.endpoints(),
                        located.ownerlessIds())));
  }
}
