package io.tieline.engine.standby;

import io.tieline.engine.catalog.NodeDirectory;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.CheckpointInfo;
import io.tieline.protocol.admin.SiteCopy;
import io.tieline.protocol.admin.StandbyLayout;
import io.tieline.protocol.admin.StandbyReport;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.raft.storage.AtomicFile;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import io.tieline.runtime.disk.Disk;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * This node's copy of one other site.
 *
 * <p>The first candidate that works copies from the owners, and the next from the first, so each
 * checkpoint crosses between the sites once. A copy replaces the previous one only when all of it
 * is durable. A node that is no longer needed keeps its copy until others have one that is as new.
 */
final class StandbyHolder {
  static final String FILE_PREFIX = "standby-";

  private static final int FILE_VERSION = 1;
  private static final long CHECK_INTERVAL_NS = 1_000_000_000;

  /** After a cut, links get the network for this long before copying resumes. */
  private static final long RESUME_DELAY_NS = 2_000_000_000L;

  private final EventLoop loop;
  private final NodeDirectory directory;
  private final AdminClient admin;
  private final CheckpointClient client;
  private final CheckpointStore store;
  private final AtomicFile manifest;
  private final int siteIndex;
  private final Timer timer;
  private final PacedDownloader downloader;
  private @Nullable SiteCopy copy;

  /**
   * {@link SiteCopy#completeUnixMs} on the monotonic clock; without a copy, since when one is
   * missing.
   */
  private long completeNs;

  private long incomingCopyId;
  private long lastCaptureNs = Long.MIN_VALUE / 2;

  /** The value of {@link #lastCaptureNs} at the last warning, so that an outage is logged once. */
  private long warnedCaptureNs = Long.MIN_VALUE;

  private long resumeNs;
  private boolean failing;
  private boolean needed;

  /** Reads the disk, so create it while the node starts, or else with {@code hasFile} false. */
  StandbyHolder(
      Disk disk,
      NodeDirectory directory,
      AdminClient admin,
      CheckpointStore store,
      int siteIndex,
      boolean hasFile) {
    this.directory = directory;
    this.admin = admin;
    this.store = store;
    this.siteIndex = siteIndex;
    loop = admin.getLoop();
    client = new CheckpointClient(admin, () -> Objects.requireNonNull(directory.getMap()));
    downloader = new PacedDownloader(admin, client, store);
    manifest = new AtomicFile(loop, disk, FILE_PREFIX + siteIndex, FILE_VERSION);
    WireReader saved = hasFile ? manifest.read() : null;
    copy = saved == null || !saved.hasRemaining() ? null : SiteCopy.read(saved);
    completeNs =
        loop.getNowNs()
            - (copy == null
                ? 0
                : Math.max(0, loop.getWallClockMs() - copy.completeUnixMs()) * 1_000_000);
    resumeNs = loop.getNowNs();
    store.addRetainer(id -> id == incomingCopyId || (copy != null && copy.id() == id));
    timer = loop.createTimer(this::checkCopy);
    timer.scheduleBy(loop.getNowNs() + CHECK_INTERVAL_NS);
  }

  StandbyReport createReport() {
    return new StandbyReport(
        directory.getSelf(), copy, Math.ceilDiv(loop.getNowNs() - completeNs, 1_000_000), failing);
  }

  /** Reads every file of the copy, and forgets the copy if one is damaged. */
  CompletableFuture<StandbyReport> verifyCopy() {
    SiteCopy verified = copy;
    if (verified == null) {
      return CompletableFuture.completedFuture(createReport());
    }
    return AdminClient.runInLanes(
            verified.checkpoints().iterator(),
            1,
            checkpoint -> {
              String name = CheckpointInfo.getFileName(verified.id(), checkpoint.groupId());
              return store
                  .readFile(name)
                  .thenAccept(bytes -> {
                    if (verified.equals(copy)
                        && !checkpoint.matchesBytes(Arrays.copyOf(bytes, checkpoint.length()))) {
                      loop.getLog()
                          .logWarning(
                              "discarded a standby's copy: the file "
                                  + name
                                  + " is missing or corrupt");
                      copy = null;
                    }
                  });
            })
        .thenApply(ignored -> createReport());
  }

  /** Returns whether this node is one of those that must keep a copy. */
  boolean isNeeded() {
    return needed;
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void checkCopy() {
    ClusterMap map = directory.getMap();
    if (map == null
        || siteIndex >= map.getSites().size()
        || !map.getSites().get(siteIndex).isLoaded()) {
      timer.scheduleBy(loop.getNowNs() + CHECK_INTERVAL_NS);
      return;
    }
    SiteMap site = map.getSites().get(siteIndex);
    List<NodeInfo> candidates = StandbyLayout.listCandidates(map, site);
    List<NodeInfo> predecessors =
        candidates.stream()
            .takeWhile(node -> !node.name().equals(directory.getSelf().name()))
            .toList();
    long requestNs = loop.getNowNs();
    boolean idle = copy == null && predecessors.size() == candidates.size();
    StandbyReport.collectReports(admin, idle ? List.of() : predecessors, site)
        .thenCompose(reports -> {
          needed =
              predecessors.size() < candidates.size()
                  && reports.size() < StandbyLayout.HOLDER_COUNT;
          return needed ? renewCopy(map, site, reports, requestNs) : discardIfSuperseded(reports);
        })
        .whenComplete((result, failure) -> {
          incomingCopyId = 0;
          store.deleteUnusedFiles();
          // Whole intervals keep the checks of a node in one wake-up.
          timer.scheduleBy((loop.getNowNs() / CHECK_INTERVAL_NS + 1) * CHECK_INTERVAL_NS);
        });
  }

  private CompletableFuture<Boolean> renewCopy(
      ClusterMap map, SiteMap site, List<StandbyReport> reports, long requestNs) {
    Optional<StandbyReport> newer =
        StandbyReport.findNewest(reports).filter(report -> report.hasNewerCopyThan(createReport()));
    if (newer.isPresent()) {
      return downloadCopy(
          CheckpointClient.LocatedCopy.create(newer.get()),
          requestNs - newer.get().lagMs() * 1_000_000);
    }
    long nowNs = loop.getNowNs();
    if (!reports.stream().allMatch(StandbyReport::failing)
        || nowNs < resumeNs
        || nowNs - lastCaptureNs < map.getStandbyIntervalMs() * 1_000_000 - CHECK_INTERVAL_NS / 2) {
      return CompletableFuture.completedFuture(true);
    }
    if (failing) {
      return admin
          .findOwner(map, site.partitions().getFirst())
          .thenApply(owner -> {
            failing = false;
            resumeNs = loop.getNowNs() + RESUME_DELAY_NS;
            return true;
          });
    }
    return client
        .captureSite(
            siteIndex,
            0,
            Math.ceilDiv(site.partitions().size(), PacedDownloader.PARTITIONS_PER_LANE))
        .thenCompose(
            located -> downloadCopy(located, nowNs - map.getSettings().staleAfterMs() * 1_000_000))
        .whenComplete((result, failure) -> {
          failing = failure != null;
          if (failure == null) {
            lastCaptureNs = nowNs;
          } else if (warnedCaptureNs != lastCaptureNs) {
            warnedCaptureNs = lastCaptureNs;
            loop.getLog()
                .logWarning(
                    "could not copy site "
                        + site.name()
                        + " for its standby: "
                        + AdminClient.unwrapFailure(failure).getMessage());
          }
        });
  }

  private CompletableFuture<Boolean> downloadCopy(
      CheckpointClient.LocatedCopy located, long newCompleteNs) {
    SiteCopy incoming = located.copy();
    incomingCopyId = incoming.id();
    return downloader
        .downloadCopy(located)
        .thenCompose(ignored -> replaceCopy(incoming, newCompleteNs));
  }

  private CompletableFuture<Boolean> discardIfSuperseded(List<StandbyReport> reports) {
    if (copy == null) {
      completeNs = loop.getNowNs();
    }
    long successorCount =
        reports.stream().filter(report -> !createReport().hasNewerCopyThan(report)).count();
    return copy == null
            || successorCount < Math.clamp(reports.size(), 1, StandbyLayout.HOLDER_COUNT)
        ? CompletableFuture.completedFuture(true)
        : replaceCopy(null, loop.getNowNs());
  }

  private CompletableFuture<Boolean> replaceCopy(@Nullable SiteCopy newCopy, long newCompleteNs) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    manifest.write(
        newCopy == null ? new WireWriter(0) : newCopy.write(new WireWriter()),
        () -> {
          copy = newCopy;
          completeNs = newCompleteNs;
          result.complete(true);
        });
    return result;
  }
}
