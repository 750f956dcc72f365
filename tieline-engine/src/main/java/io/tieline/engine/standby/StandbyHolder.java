package io.tieline.engine.standby;

import io.tieline.engine.catalog.NodeDirectory;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.CheckpointInfo;
import io.tieline.protocol.admin.SiteCopy;
import io.tieline.protocol.admin.StandbyLayout;
import io.tieline.protocol.admin.StandbyReport;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.raft.storage.AtomicFile;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import io.tieline.runtime.disk.Disk;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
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

  private static final int FILE_VERSION = 2;
  private static final long CHECK_INTERVAL_NS = 1_000_000_000;
  private static final long NEVER_NS = Long.MIN_VALUE / 2;

  /** After a cut, links get the network for this long before copying resumes. */
  private static final long RESUME_DELAY_NS = 2_000_000_000L;

  /** After this long, a preparation that no move has followed ends. */
  private static final long PREPARATION_TIMEOUT_NS = 120_000_000_000L;

  /** The candidates after a planned move, which apply until the map's sum of epochs is higher. */
  private record Preparation(long epochSum, List<NodeInfo> candidates, long expiryNs) {}

  private final EventLoop loop;
  private final NodeDirectory directory;
  private final AdminClient admin;
  private final CheckpointClient client;
  private final CheckpointStore store;
  private final AtomicFile manifest;
  private final int siteIndex;
  private final Timer timer;
  private final PacedDownloader downloader;
  private final Set<NodeInfo> offeringNodes = new LinkedHashSet<>();
  private @Nullable SiteCopy copy;

  /**
   * {@link SiteCopy#completeUnixMs} on the monotonic clock; without a copy, since when one is
   * missing.
   */
  private long completeNs;

  /** The part of the lag that is estimated from the wall clock; 0 only if there is none. */
  private long estimatedLagMs;

  private @Nullable SiteCopy incomingCopy;
  private long lastCaptureNs = NEVER_NS;

  /** The value of {@link #lastCaptureNs} at the last warning, so that an outage is logged once. */
  private long warnedCaptureNs = Long.MIN_VALUE;

  private long resumeNs;
  private boolean failing;
  private boolean needed;
  private boolean checking;
  private @Nullable Preparation preparation;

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
    estimatedLagMs = copy == null ? 0 : Math.max(1, loop.getWallClockMs() - copy.completeUnixMs());
    completeNs = loop.getNowNs() - estimatedLagMs * 1_000_000;
    resumeNs = loop.getNowNs();
    store.addRetainer(id -> hasFile(incomingCopy, id) || hasFile(copy, id));
    timer = loop.createTimer(this::checkCopy);
    timer.scheduleBy(loop.getNowNs() + CHECK_INTERVAL_NS);
  }

  private static boolean hasFile(@Nullable SiteCopy held, long fileId) {
    return held != null
        && held.checkpoints().stream()
            .anyMatch(checkpoint -> checkpoint.getFileIdIn(held.id()) == fileId);
  }

  StandbyReport createReport() {
    long lagMs = Math.ceilDiv(loop.getNowNs() - completeNs, 1_000_000);
    return new StandbyReport(directory.getSelf(), copy, lagMs, lagMs - estimatedLagMs, failing);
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
              String name = checkpoint.getFileNameIn(verified.id());
              return store
                  .readFile(name, checkpoint.length())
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

  /** Implements {@link StandbyService#PREPARE_METHOD}. */
  boolean prepareCopy(long epochSum, List<NodeInfo> candidates, long maxLagMs) {
    preparation = new Preparation(epochSum, candidates, loop.getNowNs() + PREPARATION_TIMEOUT_NS);
    if (copy != null && createReport().lagMs() <= maxLagMs) {
      return true;
    }
    if (!checking) {
      lastCaptureNs = NEVER_NS;
      timer.scheduleBy(loop.getNowNs());
    }
    return false;
  }

  /** Implements {@link StandbyService#OFFER_METHOD}. */
  void addOffer(NodeInfo node) {
    offeringNodes.add(node);
  }

  /** While the site is unreachable, a preceding candidate can get a copy from no other source. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private void offerCopy(StandbyReport predecessor) {
    admin.call(
        predecessor.node().endpoint(),
        StandbyService.OFFER_METHOD,
        MapCodec.writeNode(new WireWriter().writeVarLong(siteIndex), directory.getSelf()));
  }

  private @Nullable Preparation findPreparation(ClusterMap map) {
    return preparation != null
            && map.sumEpochs() <= preparation.epochSum()
            && loop.getNowNs() < preparation.expiryNs()
        ? preparation
        : null;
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
    checking = true;
    Preparation prepared = findPreparation(map);
    List<NodeInfo> candidates =
        prepared == null ? StandbyLayout.listCandidates(map, site) : prepared.candidates();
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
          reports.stream().filter(createReport()::hasNewerCopyThan).forEach(this::offerCopy);
          if (!needed) {
            return discardIfSuperseded(reports, predecessors.size());
          }
          if (copy == null) {
            // An attempt to copy a lost site takes seconds to fail, so the other candidates come
            // first.
            offeringNodes.addAll(candidates.subList(predecessors.size() + 1, candidates.size()));
          }
          List<NodeInfo> offerers = List.copyOf(offeringNodes);
          offeringNodes.clear();
          return StandbyReport.collectReports(admin, offerers, site)
              .thenCompose(offers -> renewCopy(map, site, reports, offers, requestNs));
        })
        .whenComplete((result, failure) -> {
          checking = false;
          incomingCopy = null;
          store.deleteUnusedFiles();
          // Whole intervals keep the checks of a node in one wake-up.
          timer.scheduleBy((loop.getNowNs() / CHECK_INTERVAL_NS + 1) * CHECK_INTERVAL_NS);
        });
  }

  private CompletableFuture<Boolean> renewCopy(
      ClusterMap map,
      SiteMap site,
      List<StandbyReport> reports,
      List<StandbyReport> offers,
      long requestNs) {
    Optional<StandbyReport> newer =
        StandbyReport.findNewest(Stream.concat(reports.stream(), offers.stream()).toList())
            .filter(report -> report.hasNewerCopyThan(createReport()));
    if (newer.isPresent()) {
      return downloadCopy(
          CheckpointClient.LocatedCopy.create(newer.get()),
          requestNs - newer.get().lagMs() * 1_000_000,
          newer.get().lagMs() - newer.get().minLagMs());
    }
    long nowNs = loop.getNowNs();
    if (!reports.stream().allMatch(StandbyReport::failing)
        || nowNs < resumeNs
        || (copy != null
            && copy.epoch() >= site.epoch().number()
            && nowNs - lastCaptureNs
                < map.getStandbyIntervalMs() * 1_000_000 - CHECK_INTERVAL_NS / 2)) {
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
        .capturePartitions(
            siteIndex,
            0,
            Math.ceilDiv(site.partitions().size(), PacedDownloader.PARTITIONS_PER_LANE))
        .thenCompose(this::addArchive)
        .thenCompose(located ->
            downloadCopy(located, nowNs - map.getSettings().staleAfterMs() * 1_000_000, 0))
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

  /**
   * Partitions save events while their catalog is down, so the copy then keeps the last archive.
   */
  private CompletableFuture<CheckpointClient.LocatedCopy> addArchive(
      CheckpointClient.LocatedCopy located) {
    return client
        .addArchive(siteIndex, 0, located)
        .exceptionallyCompose(failure ->
            findIntactArchive()
                .thenApply(archive ->
                    new CheckpointClient.LocatedCopy(
                        located.copy().withArchive(archive), located.endpoints())));
  }

  private CompletableFuture<Optional<CheckpointInfo>> findIntactArchive() {
    SiteCopy held = copy;
    Optional<CheckpointInfo> archive = held == null ? Optional.empty() : held.findArchive();
    return held == null || archive.isEmpty()
        ? CompletableFuture.completedFuture(archive)
        : store
            .readFile(archive.get().getFileNameIn(held.id()), archive.get().length())
            .thenApply(bytes -> archive.filter(checkpoint -> checkpoint.matchesBytes(bytes)));
  }

  private CompletableFuture<Boolean> downloadCopy(
      CheckpointClient.LocatedCopy located, long newCompleteNs, long newEstimatedLagMs) {
    SiteCopy incoming = located.copy();
    incomingCopy = incoming;
    return findIntactArchive()
        .thenCompose(archive ->
            downloader.downloadCopy(
                archive.equals(incoming.findArchive())
                    ? new CheckpointClient.LocatedCopy(
                        incoming.withArchive(Optional.empty()), located.endpoints())
                    : located))
        .thenCompose(ignored -> replaceCopy(incoming, newCompleteNs, newEstimatedLagMs));
  }

  private CompletableFuture<Boolean> discardIfSuperseded(
      List<StandbyReport> reports, int candidateCount) {
    if (copy == null) {
      completeNs = loop.getNowNs();
      estimatedLagMs = 0;
    }
    long successorCount =
        reports.stream().filter(report -> !createReport().hasNewerCopyThan(report)).count();
    return copy == null
            || isMoveExpected()
            || successorCount < Math.clamp(candidateCount, 1, StandbyLayout.HOLDER_COUNT)
        ? CompletableFuture.completedFuture(true)
        : replaceCopy(null, loop.getNowNs(), 0);
  }

  private boolean isMoveExpected() {
    ClusterMap map = Objects.requireNonNull(directory.getMap());
    return findPreparation(map) != null
        || map.getSites().get(siteIndex).epoch().pendingMove() != null;
  }

  private CompletableFuture<Boolean> replaceCopy(
      @Nullable SiteCopy newCopy, long newCompleteNs, long newEstimatedLagMs) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    manifest.write(
        newCopy == null ? new WireWriter(0) : newCopy.write(new WireWriter()),
        store.backlog.addJob(
            0,
            () -> {
              copy = newCopy;
              completeNs = newCompleteNs;
              estimatedLagMs = newEstimatedLagMs;
              result.complete(true);
            }));
    return result;
  }
}
