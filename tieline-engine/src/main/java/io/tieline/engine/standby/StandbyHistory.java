package io.tieline.engine.standby;

import io.tieline.engine.catalog.directory.NodeDirectory;
import io.tieline.engine.history.HistoryService;
import io.tieline.engine.history.ReadingLookup;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.CheckpointInfo;
import io.tieline.protocol.admin.SiteCopy;
import io.tieline.protocol.admin.StandbyReport;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.store.Segment;
import io.tieline.store.SegmentCatalog;
import io.tieline.store.SegmentName;
import io.tieline.store.file.SegmentFiles;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The segments that the checkpoints of a {@link StoredCopy} list.
 *
 * <p>A new copy counts only once this node has every listed reading that it had before, and the
 * recent ones that were sealed since. Other segments follow newest first, as do repairs. A merged
 * segment is copied only if this node cannot repeat the merge, so that a reading usually crosses
 * between the sites once.
 */
final class StandbyHistory {
  private static final long SCAN_INTERVAL_NS = 5_000_000_000L;

  /**
   * Without an earlier copy of the epoch, a copy with incomplete history counts after this long.
   */
  private static final long FIRST_COPY_WAIT_NS = 10_000_000_000L;

  /** Even a first copy has the segments of this span, which no other holder may have yet. */
  private static final long FIRST_COPY_SPAN_MS = 12_000;

  /** The look-ups of a replay that starts a minute early read segments up to this old. */
  private static final long REPLAY_SPAN_MS = 60_000 + ReadingLookup.MAX_SKEW_MS;

  /** A copy also waits for one attempt at this much of its other new segments, such as imports. */
  private static final long MAX_OPTIONAL_BYTES = 4 << 20;

  private final AdminClient admin;
  private final NodeDirectory directory;
  private final HistoryService history;
  private final SegmentFiles files;
  private final int siteIndex;
  private final PacedDownloader backgroundDownloader;

  /** The catalogs of the copies that are being downloaded, and of the last one, by copy id. */
  private final Map<Long, Map<Integer, SegmentCatalog>> incomingCatalogs = new LinkedHashMap<>();

  /** The merged segments for which this node's merge gave other bytes. */
  private final Set<SegmentName> unmergeableNames = new HashSet<>();

  private final ArrayDeque<Segment> mergeQueue = new ArrayDeque<>();
  private final ArrayDeque<Segment> downloadQueue = new ArrayDeque<>();

  /** By partition id. A partition of the copy is absent until its checkpoint has been read. */
  private Map<Integer, SegmentCatalog> catalogs = Map.of();

  private Set<Integer> partitionIds = Set.of();

  /** Segments of earlier copies, which stand for listed ones until those are merged. */
  private List<Segment> mergeInputs = List.of();

  private List<StandbyReport> predecessors = List.of();
  private long missingBytes;
  private long nextScanNs = Long.MIN_VALUE;
  private boolean needed;

  /**
   * A first copy then waits for no older segment, since the former holders keep theirs meanwhile.
   */
  private boolean preparingMove;

  private boolean merging;
  private boolean downloading;

  StandbyHistory(
      AdminClient admin,
      NodeDirectory directory,
      HistoryService history,
      int siteIndex,
      PacedDownloader backgroundDownloader) {
    this.admin = admin;
    this.directory = directory;
    this.history = history;
    this.siteIndex = siteIndex;
    this.backgroundDownloader = backgroundDownloader;

    files = history.getFiles();
    files.getInventory().addRetainer(this::needsFile);
    history.getQuotas().addStandbyCatalogs(this::listNewestCatalogs);
  }

  private Map<Integer, SegmentCatalog> listNewestCatalogs() {
    Map<Integer, SegmentCatalog> newestCatalogs = new TreeMap<>(catalogs);
    incomingCatalogs.values().forEach(newestCatalogs::putAll);
    return newestCatalogs;
  }

  private boolean hasRoomFor(Segment segment) {
    return history.getQuotas().getStandbyQuota().hasRoomFor(segment);
  }

  private boolean needsFile(SegmentName name) {
    if (PartitionInfo.getSiteIndex(name.groupId()) != siteIndex) {
      return false;
    }
    SegmentCatalog catalog = catalogs.get(name.groupId());
    return (catalog == null ? partitionIds.contains(name.groupId()) : catalog.containsFile(name))
        || mergeInputs.stream().anyMatch(input -> input.id() == name.id())
        || incomingCatalogs.values().stream()
            .anyMatch(incoming ->
                incoming.getOrDefault(name.groupId(), SegmentCatalog.EMPTY).containsFile(name));
  }

  /** Returns the size of the segments that this node has yet to download, and has room for. */
  long getMissingBytes() {
    return missingBytes;
  }

  /**
   * Returns the segments of a partition that this node has neither as files nor as the inputs of a
   * merge. It omits those that the site itself had lost.
   */
  List<Segment> listAbsentSegments(int partitionId) {
    return catalogs.getOrDefault(partitionId, SegmentCatalog.EMPTY).segments().stream()
        .filter(segment ->
            !segment.lost() && !files.hasFile(segment) && findMergeInputs(segment).isEmpty())
        .toList();
  }

  boolean isMerging() {
    return merging;
  }

  /**
   * Call when {@code copy} has become this node's. {@code newCatalogs} are those that have been
   * read.
   */
  void setCopy(
      @Nullable SiteCopy copy,
      Map<Integer, SegmentCatalog> newCatalogs,
      List<Segment> newMergeInputs) {
    partitionIds =
        copy == null
            ? Set.of()
            : copy.checkpoints().stream().map(CheckpointInfo::groupId).collect(Collectors.toSet());
    mergeInputs = newMergeInputs;
    setCatalogs(newCatalogs);
  }

  void setCatalogs(Map<Integer, SegmentCatalog> newCatalogs) {
    catalogs = newCatalogs;
    history.getQuotas().updateQuotas();
    scanSegments();
  }

  /** Stops retaining the files of downloads other than those of {@code copyIds}. */
  void retainIncomingCopies(Collection<Long> copyIds) {
    incomingCatalogs.keySet().retainAll(copyIds);
  }

  /** Completes once {@code located}, which lists {@code incoming}, may replace the present copy. */
  CompletableFuture<Boolean> downloadNewSegments(
      PacedDownloader downloader,
      CheckpointClient.LocatedCopy located,
      Map<Integer, SegmentCatalog> incoming,
      boolean firstOfEpoch) {
    incomingCatalogs.put(located.copy().id(), incoming);
    history.getQuotas().updateQuotas();
    long recentFromMs =
        located.copy().completeUnixMs() - Math.max(REPLAY_SPAN_MS, history.getRecentPeriodMs());
    List<Segment> requiredSegments = new ArrayList<>();
    List<Segment> optionalSegments = new ArrayList<>();
    long optionalBytes = 0;
    List<Segment> releasedSegments = listReleasedSegments(incoming);
    for (Segment segment : listMissingSegments(incoming)) {
      if (!findMergeInputs(segment).isEmpty()) {
        continue;
      }
      if (segment.kind() == Segment.Kind.DELETED_RANGES
          ? coversLocalFile(segment, incoming)
          : (segment.maxSavedMs() >= recentFromMs && hasNewReadings(segment))
              || replacesLocalFile(segment, releasedSegments)) {
        requiredSegments.add(segment);
      } else if (!getCatalog(segment).containsFile(segment.getName())
          && optionalBytes + segment.byteCount() <= MAX_OPTIONAL_BYTES) {
        optionalSegments.add(segment);
        optionalBytes += segment.byteCount();
      }
    }
    Function<List<Segment>, CompletableFuture<Boolean>> download =
        segments ->
            downloader.downloadSegments(
                files,
                segments,
                segment ->
                    listSources(
                        segment, Stream.ofNullable(located.endpoints().get(segment.groupId()))));
    if (!firstOfEpoch) {
      return download
          .apply(requiredSegments)
          .thenCompose(ignored -> download.apply(optionalSegments).exceptionally(failure -> true));
    }
    long newestFromMs = located.copy().completeUnixMs() - FIRST_COPY_SPAN_MS;
    Map<Boolean, List<Segment>> segmentsByUrgency =
        Stream.concat(requiredSegments.stream(), optionalSegments.stream())
            .collect(Collectors.partitioningBy(segment -> segment.maxSavedMs() >= newestFromMs));
    return download
        .apply(Objects.requireNonNull(segmentsByUrgency.get(true)))
        .thenCompose(ignored ->
            download
                .apply(Objects.requireNonNull(segmentsByUrgency.get(false)))
                .exceptionally(failure -> false)
                .applyToEither(
                    admin
                        .waitForDuration(preparingMove ? 0 : FIRST_COPY_WAIT_NS)
                        .thenApply(_ -> false),
                    complete -> complete))
        .thenCompose(
            complete -> complete ? CompletableFuture.completedFuture(true) : probeSources(located));
  }

  /**
   * Fails unless the other segments can still follow. Otherwise a copy that lacks them would
   * replace the whole one of another holder.
   */
  private CompletableFuture<Boolean> probeSources(CheckpointClient.LocatedCopy located) {
    return AdminClient.runForEach(
            located.endpoints().values().stream().distinct().toList(), admin::getStatus)
        .thenApply(statuses -> true);
  }

  /**
   * A segment that ends like one of the present copy is that segment, or a merge that ends with it.
   */
  private boolean hasNewReadings(Segment segment) {
    return getCatalog(segment).segments().stream()
        .noneMatch(present ->
            present.id() == segment.id()
                || (segment.level() > present.level()
                    && present.lastBatch() == segment.lastBatch()
                    && present.maxSavedMs() == segment.maxSavedMs()));
  }

  /** Returns the segments of local files that {@code incoming} no longer lists. */
  private List<Segment> listReleasedSegments(Map<Integer, SegmentCatalog> incoming) {
    return Stream.concat(
            catalogs.values().stream().flatMap(catalog -> catalog.segments().stream()),
            mergeInputs.stream())
        .filter(segment -> {
          SegmentCatalog catalog = incoming.get(segment.groupId());
          return catalog != null
              && files.hasFile(segment)
              && !catalog.containsFile(segment.getName());
        })
        .toList();
  }

  /** Returns whether {@code merged} may have the rows of one of {@code releasedSegments}. */
  private static boolean replacesLocalFile(Segment merged, List<Segment> releasedSegments) {
    return releasedSegments.stream()
        .anyMatch(input ->
            input.groupId() == merged.groupId()
                && input.kind() == merged.kind()
                && input.level() < merged.level()
                && input.minSavedMs() >= merged.minSavedMs()
                && input.maxSavedMs() <= merged.maxSavedMs());
  }

  /**
   * Returns whether new {@code ranges} may be the only record of the readings of a file that {@code
   * incoming} releases: former ranges, or an expired segment.
   */
  private boolean coversLocalFile(Segment ranges, Map<Integer, SegmentCatalog> incoming) {
    SegmentCatalog catalog = Objects.requireNonNull(incoming.get(ranges.groupId()));
    return !getCatalog(ranges).containsFile(ranges.getName())
        && getCatalog(ranges).listPrimarySegments().stream()
            .anyMatch(former ->
                (former.kind() == Segment.Kind.DELETED_RANGES
                        || former.maxSavedMs() < catalog.expiredBeforeMs())
                    && files.hasFile(former)
                    && !catalog.containsFile(former.getName()));
  }

  /** Returns the present copy's catalog of the partition of {@code segment}. */
  private SegmentCatalog getCatalog(Segment segment) {
    return catalogs.getOrDefault(segment.groupId(), SegmentCatalog.EMPTY);
  }

  /** Returns the segments of earlier copies that a copy with {@code incoming} depends on. */
  List<Segment> listMergeInputs(Map<Integer, SegmentCatalog> incoming) {
    return listMissingSegments(incoming).stream()
        .flatMap(segment -> findMergeInputs(segment).stream())
        .toList();
  }

  /** Returns the segments that this node lacks and has room for, newest first. */
  private List<Segment> listMissingSegments(Map<Integer, SegmentCatalog> listed) {
    return listed.values().stream()
        .flatMap(catalog -> catalog.segments().stream())
        .filter(segment -> !segment.lost() && hasRoomFor(segment) && !files.hasFile(segment))
        .sorted(Comparator.comparing(Segment::getName).reversed())
        .toList();
  }

  /** Returns local segments that have exactly the rows of {@code merged}; otherwise none. */
  private List<Segment> findMergeInputs(Segment merged) {
    SegmentCatalog catalog = getCatalog(merged);
    if (merged.level() == 0
        || merged.firstBatch() == 0
        || unmergeableNames.contains(merged.getName())) {
      return List.of();
    }
    List<Segment> inputs = new ArrayList<>();
    Stream.concat(
            catalog.containsFile(merged.getName()) ? Stream.empty() : catalog.segments().stream(),
            mergeInputs.stream())
        .filter(input ->
            input.groupId() == merged.groupId()
                && input.kind() == merged.kind()
                && input.firstBatch() >= merged.firstBatch()
                && input.lastBatch() <= merged.lastBatch()
                && files.hasFile(input))
        .sorted(
            Comparator.comparingLong(Segment::firstBatch)
                .thenComparingLong(input -> -input.lastBatch()))
        .forEachOrdered(input -> {
          if (inputs.isEmpty() || input.firstBatch() > inputs.getLast().lastBatch()) {
            inputs.add(input);
          }
        });
    // A rollback gives other readings the same batch numbers.
    return inputs.stream().mapToLong(Segment::rowCount).sum() == merged.rowCount()
            && inputs.stream().anyMatch(input -> input.maxSavedMs() == merged.maxSavedMs())
        ? inputs
        : List.of();
  }

  private List<Endpoint> listSources(Segment segment, Stream<Endpoint> preferredSources) {
    return Stream.concat(
            preferredSources,
            HistoryService.listReplicaEndpoints(
                Objects.requireNonNull(directory.getMap()), segment.groupId())
                .stream())
        .distinct()
        .toList();
  }

  /**
   * Call periodically.
   *
   * @param newNeeded whether this node must keep a copy
   * @param newPredecessors the candidates that precede this node and answer
   */
  void updateRole(
      boolean newNeeded, boolean newPreparingMove, List<StandbyReport> newPredecessors) {
    preparingMove = newPreparingMove;
    needed = newNeeded;
    predecessors = newPredecessors;
    if (admin.getLoop().getNowNs() >= nextScanNs) {
      scanSegments();
    }
  }

  private void scanSegments() {
    nextScanNs = admin.getLoop().getNowNs() + SCAN_INTERVAL_NS;
    mergeQueue.clear();
    downloadQueue.clear();
    listMissingSegments(catalogs)
        .forEach(segment ->
            (findMergeInputs(segment).isEmpty() ? downloadQueue : mergeQueue).add(segment));
    unmergeableNames.removeIf(
        name -> downloadQueue.stream().noneMatch(segment -> segment.id() == name.id()));
    missingBytes = downloadQueue.stream().mapToLong(Segment::byteCount).sum();
    startNextMerge();
    startNextDownload();
  }

  private void startNextMerge() {
    while (!merging && !mergeQueue.isEmpty()) {
      Segment merged = mergeQueue.remove();
      List<Segment> inputs = findMergeInputs(merged);
      if (!files.hasFile(merged) && !inputs.isEmpty()) {
        merging = true;
        files.repeatMerge(
            merged,
            inputs,
            intact -> {
              merging = false;
              files.getInventory().unpinFile(merged.getName());
              if (!intact) {
                unmergeableNames.add(merged.getName());
              }
              startNextMerge();
            });
      }
    }
  }

  /** A segment that fails is tried again after the next scan. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private void startNextDownload() {
    while (needed && !downloading && !downloadQueue.isEmpty()) {
      Segment segment = downloadQueue.remove();
      if (files.hasFile(segment) || !hasRoomFor(segment)) {
        continue;
      }
      downloading = true;
      Stream<Endpoint> peers = predecessors.stream().map(report -> report.node().endpoint());
      // While a predecessor is still downloading, it brings each file into this site.
      List<Endpoint> sources =
          predecessors.stream()
                  .anyMatch(report -> !report.failing() && report.missingHistoryBytes() > 0)
              ? peers.toList()
              : listSources(segment, peers);
      backgroundDownloader
          .downloadSegments(files, List.of(segment), _ -> sources)
          .whenComplete((result, failure) -> {
            downloading = false;
            missingBytes =
                failure == null ? Math.max(0, missingBytes - segment.byteCount()) : missingBytes;
            startNextDownload();
          });
    }
  }
}
