package io.tieline.engine.standby;

import io.tieline.engine.catalog.directory.NodeDirectory;
import io.tieline.engine.history.HistoryService;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.StandbyLayout;
import io.tieline.protocol.admin.StandbyReport;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import io.tieline.runtime.disk.Disk;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.Segment;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * This node's copy of one other site.
 *
 * <p>The first candidate that works copies from the owners, and the next from the first, so each
 * checkpoint crosses between the sites once. A candidate whose predecessors are late, for whatever
 * reason, copies from the owners too. Neither kind of download waits for the other. A node that is
 * no longer needed keeps its copy until others have all of its data.
 */
final class StandbyHolder {
  static final long CHECK_INTERVAL_NS = 1_000_000_000;

  /** A whole check interval after a short outage could take the lag past its limit. */
  private static final long RETRY_INTERVAL_NS = 250_000_000;

  /** A predecessor is late if its next copy takes longer than this. */
  private static final long COPY_TIMEOUT_MS = 1_500;

  /** The further time that a copy may take from a predecessor to this node. */
  private static final long PEER_COPY_TIMEOUT_MS = 4_000;

  /** How long a redundant copy from the owners extends {@link #COPY_TIMEOUT_MS}. */
  private static final long TIMEOUT_EXTENSION_NS = 120_000_000_000L;

  /** A new holder has this long for its first copy, before its lag counts as infinite. */
  private static final long FIRST_COPY_TIMEOUT_NS = 60_000_000_000L;

  /** After this long, a preparation that no move has followed ends. */
  private static final long PREPARATION_TIMEOUT_NS = 120_000_000_000L;

  /** The candidates after a planned move, which apply until the map's sum of epochs is higher. */
  private record Preparation(long epochSum, List<NodeInfo> candidates, long expiryNs) {}

  private final EventLoop loop;
  private final NodeDirectory directory;
  private final AdminClient admin;
  private final CheckpointStore store;
  private final int siteIndex;
  private final Timer timer;
  private final StandbyHistory history;
  private final StoredCopy stored;
  private final OwnerCopier ownerCopier;
  private final PacedDownloader peerDownloader;
  private final Set<NodeInfo> offeringNodes = new LinkedHashSet<>();
  private final long creationNs;
  private long timeoutExtensionEndNs;
  private boolean copyingFromPeer;
  private boolean peerCopyFailed;
  private boolean needed;
  private boolean checking;
  private @Nullable Preparation preparation;

  /** Reads the disk, so create it while the node starts, or else with {@code hasFile} false. */
  StandbyHolder(
      Disk disk,
      NodeDirectory directory,
      AdminClient admin,
      CheckpointStore store,
      HistoryService historyService,
      int siteIndex,
      boolean hasFile) {
    this.directory = directory;
    this.admin = admin;
    this.store = store;
    this.siteIndex = siteIndex;
    loop = admin.getLoop();
    CheckpointClient client =
        new CheckpointClient(admin, () -> Objects.requireNonNull(directory.getMap()));
    history =
        new StandbyHistory(
            admin, directory, historyService, siteIndex, new PacedDownloader(admin, client, store));
    stored = new StoredCopy(admin, disk, directory, store, history, siteIndex, hasFile);
    ownerCopier = new OwnerCopier(admin, client, store, stored, this::requestCheck);
    peerDownloader = new PacedDownloader(admin, client, store);
    creationNs = loop.getNowNs();
    timeoutExtensionEndNs = creationNs;
    timer = loop.createTimer(this::checkCopy);
    timer.scheduleBy(loop.getNowNs() + CHECK_INTERVAL_NS);
  }

  StandbyReport createReport() {
    return stored.createReport(ownerCopier.isFailing());
  }

  /** Reads every file of the copy, and records which are damaged. */
  CompletableFuture<StandbyReport> verifyCopy() {
    return stored.verifyCopy().thenApply(ignored -> createReport());
  }

  List<Segment> listAbsentSegments(int partitionId) {
    return history.listAbsentSegments(partitionId);
  }

  boolean isDiskCorrupting() {
    return stored.isDiskCorrupting();
  }

  /** Implements {@link StandbyService#PREPARE_METHOD}. */
  boolean prepareCopy(long epochSum, List<NodeInfo> candidates, long maxLagMs) {
    preparation = new Preparation(epochSum, candidates, loop.getNowNs() + PREPARATION_TIMEOUT_NS);
    if (stored.findIntactCopy() != null && createReport().lagMs() <= maxLagMs) {
      return true;
    }
    refreshCopy();
    return false;
  }

  /** Implements {@link StandbyReport#REFRESH_METHOD}. */
  void refreshCopy() {
    if (!checking && !isCopying()) {
      ownerCopier.expireInterval();
      timer.scheduleBy(loop.getNowNs());
    }
  }

  private void requestCheck() {
    if (!checking) {
      timer.scheduleBy(loop.getNowNs());
    }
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

  /** Implements {@link StandbyService#listLagsMs}. */
  OptionalLong findLagMs() {
    if (needed && stored.findIntactCopy() != null) {
      return OptionalLong.of(createReport().lagMs());
    }
    return needed && loop.getNowNs() - creationNs > FIRST_COPY_TIMEOUT_NS
        ? OptionalLong.of(Long.MAX_VALUE)
        : OptionalLong.empty();
  }

  private boolean isCopying() {
    return copyingFromPeer || ownerCopier.isCopying();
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
    stored.verifyCopyIfDue();
    Preparation prepared = findPreparation(map);
    List<NodeInfo> candidates =
        prepared == null ? StandbyLayout.listCandidates(map, site) : prepared.candidates();
    List<NodeInfo> predecessors =
        candidates.stream()
            .takeWhile(node -> !node.name().equals(directory.getSelf().name()))
            .toList();
    long requestNs = loop.getNowNs();
    boolean idle = !stored.hasFiles() && predecessors.size() == candidates.size();
    StandbyReport.collectReports(admin, idle ? List.of() : predecessors, site)
        .thenCompose(reports -> {
          needed =
              predecessors.size() < candidates.size()
                  && reports.size() < StandbyLayout.HOLDER_COUNT;
          reports.stream().filter(createReport()::hasNewerCopyThan).forEach(this::offerCopy);
          history.updateRole(needed, prepared != null, reports);
          if (!needed) {
            return discardIfSuperseded(reports, predecessors.size());
          }
          if (stored.findIntactCopy() == null) {
            // An attempt to copy a lost site takes seconds to fail, so the other candidates come
            // first.
            offeringNodes.addAll(candidates.subList(predecessors.size() + 1, candidates.size()));
          }
          List<NodeInfo> offerers = List.copyOf(offeringNodes);
          offeringNodes.clear();
          return StandbyReport.collectReports(admin, offerers, site)
              .thenAccept(offers -> renewCopy(map, site, reports, offers, requestNs))
              .thenApply(ignored -> true);
        })
        .whenComplete((result, failure) -> {
          checking = false;
          store.deleteUnusedFiles();
          // Whole intervals keep the checks of a node in one wake-up.
          timer.scheduleBy((loop.getNowNs() / CHECK_INTERVAL_NS + 1) * CHECK_INTERVAL_NS);
        });
  }

  private void renewCopy(
      ClusterMap map,
      SiteMap site,
      List<StandbyReport> reports,
      List<StandbyReport> offers,
      long requestNs) {
    if (stored.isInBackoff()) {
      return;
    }
    // If the link between the sites is the bottleneck, a second copy only delays the first.
    long timeoutMs =
        COPY_TIMEOUT_MS
            + (loop.getNowNs() < timeoutExtensionEndNs
                ? ownerCopier.getLastDurationNs() / 1_000_000
                : 0);
    List<StandbyReport> working = reports.stream().filter(report -> !report.failing()).toList();
    // Until the owners' history is registered, a lost one can outrank it. Holders would pass the
    // copy of that one back and forth if it could replace a current copy.
    boolean current =
        stored.findIntactCopy() != null
            && stored.getEstimatedLagMs() == 0
            && !isLate(map, createReport(), 0);
    Optional<StandbyReport> newer =
        findPeerSource(
            Stream.concat(reports.stream(), offers.stream())
                .filter(report -> !current || !isLate(map, report, 0))
                .toList());
    boolean startsPeerCopy = newer.isPresent() && !copyingFromPeer;
    if (startsPeerCopy) {
      if (ownerCopier.isCopying()) {
        timeoutExtensionEndNs = loop.getNowNs() + TIMEOUT_EXTENSION_NS;
      }
      startPeerCopy(site, newer.orElseThrow(), requestNs);
    }
    if (peerCopyFailed
        || working.stream().allMatch(report -> isLate(map, report, timeoutMs))
        || (!startsPeerCopy && isLate(map, createReport(), timeoutMs + PEER_COPY_TIMEOUT_MS))) {
      ownerCopier.startCopyIfDue(map, site, reports.isEmpty() ? 0 : timeoutMs * 1_000_000);
      if (ownerCopier.mayRetry()) {
        timer.scheduleBy(loop.getNowNs() + RETRY_INTERVAL_NS);
      }
    } else {
      ownerCopier.clearOutage();
    }
  }

  /** Returns a node whose copy supersedes this one, or that has the damaged files of this copy. */
  private Optional<StandbyReport> findPeerSource(List<StandbyReport> reports) {
    StandbyReport own = createReport();
    return StandbyReport.findNewest(reports.stream().filter(own::isSupersededBy).toList())
        .filter(report -> report.hasNewerCopyThan(own))
        .or(() ->
            reports.stream()
                .filter(report ->
                    !own.damagedGroupIds().isEmpty()
                        && own.requireCopy().equals(report.copy())
                        && Collections.disjoint(own.damagedGroupIds(), report.damagedGroupIds()))
                .findFirst());
  }

  /** Returns whether the node of {@code report} has been due a copy for over {@code timeoutMs}. */
  private static boolean isLate(ClusterMap map, StandbyReport report, long timeoutMs) {
    return report.lagMs() - timeoutMs
        > (report.copy() == null
            ? CHECK_INTERVAL_NS / 1_000_000
            : map.getStandbyIntervalMs() + map.getSettings().staleAfterMs());
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void startPeerCopy(SiteMap site, StandbyReport source, long requestNs) {
    copyingFromPeer = true;
    stored
        .downloadCopy(
            peerDownloader,
            CheckpointClient.LocatedCopy.create(source),
            requestNs - source.lagMs() * 1_000_000,
            source.lagMs() - source.minLagMs())
        .whenComplete((result, failure) -> {
          copyingFromPeer = false;
          peerCopyFailed = failure != null;
          if (peerCopyFailed) {
            // The source then reports which of its files are damaged.
            StandbyReport.collectVerifiedReports(admin, List.of(source.node()), site);
          }
        });
  }

  private CompletableFuture<Boolean> discardIfSuperseded(
      List<StandbyReport> reports, int candidateCount) {
    stored.markUnneeded();
    long successorCount =
        reports.stream()
            .filter(report -> report.missingHistoryBytes() == 0)
            .filter(createReport()::isSupersededBy)
            .count();
    return !stored.hasFiles()
            || isCopying()
            || history.isMerging()
            || isMoveExpected()
            || successorCount < Math.clamp(candidateCount, 1, StandbyLayout.HOLDER_COUNT)
        ? CompletableFuture.completedFuture(true)
        : stored.discardCopy();
  }

  private boolean isMoveExpected() {
    ClusterMap map = Objects.requireNonNull(directory.getMap());
    return findPreparation(map) != null
        || map.getSites().get(siteIndex).epoch().pendingMove() != null;
  }
}
