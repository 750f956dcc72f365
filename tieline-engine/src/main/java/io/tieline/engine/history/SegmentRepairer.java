package io.tieline.engine.history;

import io.tieline.protocol.runtime.Endpoint;
import io.tieline.raft.Replica;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import io.tieline.store.Segment;
import io.tieline.store.SegmentCatalog;
import io.tieline.store.SegmentName;
import io.tieline.store.file.SegmentFiles;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Fetches the listed segments that a replica lacks or has found corrupt, one at a time: first those
 * that a job waits for, then the others from the newest to the oldest. Beyond the last 15 minutes
 * the rate is limited.
 */
final class SegmentRepairer {

  private static final long SCAN_INTERVAL_NS = 1_000_000_000;
  private static final long OVERDUE_NS = 3_000_000_000L;
  private static final long LOST_RETRY_DELAY_NS = 10_000_000_000L;

  /** A segment is lost once every source has answered for this long that it lacks the file. */
  private static final long LOSS_TIMEOUT_NS = 20_000_000_000L;

  /**
   * A node that has offered its files counts as a source for this long, even if it is unreachable.
   */
  private static final long OFFER_TIMEOUT_NS = 120_000_000_000L;

  private static final int MAX_DEMAND_COUNT = 16;
  private static final long NO_TIME = Long.MAX_VALUE;

  private record Failure(long retryNs, long nowhereSinceNs) {}

  private final HistoryService service;
  private final EventLoop loop;
  private final SegmentFiles files;
  private final Replica replica;
  private final Supplier<SegmentCatalog> catalogSupplier;
  private final Consumer<Segment> lossListener;
  private final Timer timer;
  private final Set<SegmentName> demandedNames = new HashSet<>();
  private final Map<SegmentName, Failure> failures = new HashMap<>();

  /** By node name, oldest first. */
  private final SequencedMap<String, Long> offerTimesNs = new LinkedHashMap<>();

  /** Since when every scan, without a pause, has found the replica current. */
  private long currentSinceNs;

  private long lastScanNs;
  private long missingSinceNs;
  private long lastMissingBytes;
  private boolean fetching;
  private boolean closed;

  SegmentRepairer(
      HistoryService service,
      Replica replica,
      Supplier<SegmentCatalog> catalogSupplier,
      Consumer<Segment> lossListener) {
    this.service = service;
    this.replica = replica;
    this.catalogSupplier = catalogSupplier;
    this.lossListener = lossListener;
    loop = service.loop;
    files = service.getFiles();
    currentSinceNs = loop.getNowNs();
    timer = loop.createTimer(this::fetchNextSegment);
  }

  /** Call this when the catalog has changed. */
  void scheduleScan() {
    timer.scheduleBy(loop.getNowNs());
  }

  /**
   * Fetches a segment at once and at full speed, even if the node must evict another one for it.
   */
  void demandSegment(Segment segment) {
    fetchUrgently(segment, () -> {});
  }

  private void fetchUrgently(Segment segment, Runnable callback) {
    SegmentName name = segment.getName();
    if (!closed
        && catalogSupplier.get().containsFile(name)
        && isFetchDue(segment)
        && demandedNames.size() < MAX_DEMAND_COUNT
        && demandedNames.add(name)) {
      fetchSegment(
          segment,
          true,
          () -> {
            demandedNames.remove(name);
            callback.run();
          });
    }
  }

  /** Returns the size of the listed segments that this node lacks, and has room for. */
  long countMissingBytes() {
    return catalogSupplier.get().segments().stream()
        .filter(segment -> !segment.lost() && !files.hasFile(segment) && hasRoom(segment))
        .mapToLong(Segment::byteCount)
        .sum();
  }

  /** See {@link MissingSegments#ids}. */
  List<Long> listMissingIds(int maxCount) {
    return catalogSupplier.get().segments().reversed().stream()
        .filter(segment -> segment.byteCount() > 0 && hasRoom(segment) && !files.hasFile(segment))
        .limit(maxCount)
        .map(Segment::id)
        .toList();
  }

  /** Adds a node without a replica to the sources, unless {@code nodeName} is empty. */
  void addOffer(String nodeName) {
    if (!nodeName.isEmpty() && offerTimesNs.putLast(nodeName, loop.getNowNs()) == null) {
      failures.replaceAll((_, failure) -> new Failure(0, failure.nowhereSinceNs()));
      scheduleScan();
    }
  }

  /**
   * Returns {@link #countMissingBytes}, but 0 while a replica that has been current for a while
   * takes a few seconds to copy a new segment. One that has just caught up may lack any amount.
   */
  long getOverdueBytes() {
    if (!hasStayedCurrent() || loop.getNowNs() - currentSinceNs < 2 * OVERDUE_NS) {
      return countMissingBytes();
    }
    return loop.getNowNs() - missingSinceNs >= OVERDUE_NS ? lastMissingBytes : 0;
  }

  private boolean hasStayedCurrent() {
    return loop.getNowNs() - lastScanNs < OVERDUE_NS
        && replica.hasJoined()
        && !replica.getLeaderName().isEmpty()
        && !replica.isLagging();
  }

  private boolean hasRoom(Segment segment) {
    return service.getQuotas().getReplicaQuota().hasRoomFor(segment);
  }

  private boolean isFetchDue(Segment segment) {
    return segment.byteCount() > 0
        && !files.hasFile(segment)
        && getRetryNs(segment) <= loop.getNowNs();
  }

  private long getRetryNs(Segment segment) {
    Failure failure = failures.get(segment.getName());
    return failure == null ? 0 : failure.retryNs();
  }

  private void fetchNextSegment() {
    SegmentCatalog catalog = catalogSupplier.get();
    if (closed || catalog.segments().isEmpty()) {
      return;
    }
    timer.scheduleBy(loop.getNowNs() + SCAN_INTERVAL_NS);
    currentSinceNs = hasStayedCurrent() ? currentSinceNs : loop.getNowNs();
    lastScanNs = loop.getNowNs();
    missingSinceNs = lastMissingBytes == 0 ? loop.getNowNs() : missingSinceNs;
    lastMissingBytes = countMissingBytes();
    failures.keySet().removeIf(name -> !catalog.containsFile(name));
    // The loss timeout also runs without attempts, so that a change of owner does not restart it.
    catalog.segments().stream()
        .filter(segment -> !files.hasFile(segment) && !hasRoom(segment))
        .forEach(
            segment -> failures.putIfAbsent(segment.getName(), new Failure(0, loop.getNowNs())));
    List<Segment> dueSegments =
        catalog.segments().reversed().stream()
            .filter(segment -> isFetchDue(segment) && hasRoom(segment))
            .sorted(Comparator.comparingLong(this::getRetryNs))
            .toList();
    long recentFromMs = service.getRecentFromMs();
    dueSegments.stream()
        .filter(segment ->
            !segment.lost()
                && (segment.kind() == Segment.Kind.DELETED_RANGES
                    || segment.maxSavedMs() >= recentFromMs))
        .forEach(segment ->
            fetchUrgently(segment, () -> files.getInventory().unpinFile(segment.getName())));
    if (!fetching && demandedNames.stream().allMatch(failures::containsKey)) {
      dueSegments.stream()
          .filter(segment -> !demandedNames.contains(segment.getName()))
          .findFirst()
          .ifPresent(segment -> {
            fetching = true;
            fetchSegment(
                segment,
                false,
                () -> {
                  fetching = false;
                  files.getInventory().unpinFile(segment.getName());
                });
          });
    }
  }

  private void fetchSegment(Segment segment, boolean urgent, Runnable callback) {
    offerTimesNs.values().removeIf(timeNs -> loop.getNowNs() - timeNs > OFFER_TIMEOUT_NS);
    // Followers copy from the leader, so that a file crosses between sites once.
    List<Endpoint> sources =
        service.listSources(
            replica,
            replica.getLeaderName().equals(service.nodeName)
                ? offerTimesNs.reversed().keySet()
                : Set.of());
    service
        .getFetcher()
        .fetchSegment(
            segment,
            () -> sources,
            urgent,
            result -> {
              callback.run();
              Failure previous = failures.remove(segment.getName());
              if (!result.fetched() && !closed) {
                long nowNs = loop.getNowNs();
                long nowhereSinceNs =
                    result.lackingEndpoints().containsAll(sources)
                            && !service.leases.expectsUpload(replica.getGroupId())
                        ? Math.min(nowNs, previous == null ? NO_TIME : previous.nowhereSinceNs())
                        : NO_TIME;
                failures.put(
                    segment.getName(),
                    new Failure(
                        nowNs + (segment.lost() ? LOST_RETRY_DELAY_NS : SCAN_INTERVAL_NS),
                        nowhereSinceNs));
                if (!segment.lost() && nowhereSinceNs <= nowNs - LOSS_TIMEOUT_NS) {
                  lossListener.accept(segment);
                }
              }
              scheduleScan();
            });
  }

  void close() {
    closed = true;
    timer.cancel();
  }
}
