package io.tieline.engine.standby;

import io.tieline.engine.catalog.directory.NodeDirectory;
import io.tieline.engine.standby.CheckpointClient.LocatedCopy;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.admin.CheckpointInfo;
import io.tieline.protocol.admin.SiteCopy;
import io.tieline.protocol.admin.StandbyReport;
import io.tieline.raft.storage.AtomicFile;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.disk.Disk;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.Segment;
import io.tieline.store.SegmentCatalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The copy of one other site on this node's disk. A copy replaces the previous one only when all of
 * it is durable and has been read back intact. A damaged copy keeps its files until then.
 */
final class StoredCopy {
  static final String FILE_PREFIX = "standby-";

  private static final int FILE_VERSION = 3;
  private static final long VERIFICATION_INTERVAL_NS = 30_000_000_000L;

  /** The delay after the second and each further consecutive copy that the disk has corrupted. */
  private static final long CORRUPTION_BACKOFF_NS = 30_000_000_000L;

  private final AdminClient admin;
  private final EventLoop loop;
  private final NodeDirectory directory;
  private final CheckpointStore store;
  private final StandbyHistory history;
  private final AtomicFile manifest;
  private final List<SiteCopy> incomingCopies = new ArrayList<>();

  /** The copy that each download reads, although another download may replace it meanwhile. */
  private final List<SiteCopy> baseCopies = new ArrayList<>();

  private @Nullable SiteCopy copy;
  private List<CheckpointInfo> damagedCheckpoints = List.of();

  /**
   * {@link SiteCopy#completeUnixMs} on the monotonic clock; without a copy, since when one is
   * missing.
   */
  private long completeNs;

  /** The part of the lag that is estimated from the wall clock; 0 only if there is none. */
  private long estimatedLagMs;

  private long nextVerificationNs;
  private long backoffEndNs;
  private int corruptCopyCount;

  /** Serializes the replacements of concurrent downloads. */
  private CompletableFuture<Boolean> lastReplacement = CompletableFuture.completedFuture(true);

  /** Reads the disk if {@code hasFile}. */
  StoredCopy(
      AdminClient admin,
      Disk disk,
      NodeDirectory directory,
      CheckpointStore store,
      StandbyHistory history,
      int siteIndex,
      boolean hasFile) {
    this.admin = admin;
    loop = admin.getLoop();
    this.directory = directory;
    this.store = store;
    this.history = history;
    manifest = new AtomicFile(loop, disk, FILE_PREFIX + siteIndex, FILE_VERSION);
    WireReader saved = hasFile ? manifest.read() : null;
    copy = saved == null || !saved.hasRemaining() ? null : SiteCopy.readForStandby(saved);
    history.setCopy(
        copy,
        Map.of(),
        saved != null && saved.hasRemaining() ? saved.readList(Segment::read) : List.of());
    estimatedLagMs = copy == null ? 0 : Math.max(1, loop.getWallClockMs() - copy.completeUnixMs());
    completeNs = loop.getNowNs() - estimatedLagMs * 1_000_000;
    nextVerificationNs = loop.getNowNs();
    backoffEndNs = loop.getNowNs();
    store.addRetainer(id ->
        hasFile(copy, id)
            || Stream.concat(incomingCopies.stream(), baseCopies.stream())
                .anyMatch(retained -> hasFile(retained, id)));
  }

  private static boolean hasFile(@Nullable SiteCopy held, long fileId) {
    return held != null
        && held.checkpoints().stream()
            .anyMatch(checkpoint -> checkpoint.getFileIdIn(held.id()) == fileId);
  }

  @Nullable SiteCopy findIntactCopy() {
    return damagedCheckpoints.isEmpty() ? copy : null;
  }

  boolean hasFiles() {
    return copy != null;
  }

  long getCompleteNs() {
    return completeNs;
  }

  long getEstimatedLagMs() {
    return estimatedLagMs;
  }

  /** Returns whether the last download was corrupt when it was read back. */
  boolean isDiskCorrupting() {
    return corruptCopyCount > 0;
  }

  boolean isInBackoff() {
    return loop.getNowNs() < backoffEndNs;
  }

  /** Call while this node needs no copy. */
  void markUnneeded() {
    corruptCopyCount = 0;
    if (copy == null) {
      completeNs = loop.getNowNs();
    }
  }

  StandbyReport createReport(boolean failing) {
    return createReport(copy, damagedCheckpoints, completeNs, estimatedLagMs, failing);
  }

  private StandbyReport createReport(
      @Nullable SiteCopy reported,
      List<CheckpointInfo> damaged,
      long reportedCompleteNs,
      long estimateMs,
      boolean failing) {
    long lagMs = Math.ceilDiv(loop.getNowNs() - reportedCompleteNs, 1_000_000);
    return new StandbyReport(
        directory.getSelf(),
        reported,
        damaged.stream().map(CheckpointInfo::groupId).toList(),
        lagMs,
        lagMs - estimateMs,
        failing,
        history.getMissingBytes());
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  void verifyCopyIfDue() {
    if (loop.getNowNs() >= nextVerificationNs) {
      verifyCopy();
    }
  }

  /** Reads every file of the copy, and records which are damaged. */
  CompletableFuture<?> verifyCopy() {
    nextVerificationNs = loop.getNowNs() + VERIFICATION_INTERVAL_NS;
    SiteCopy verified = copy;
    if (verified == null) {
      return CompletableFuture.completedFuture(true);
    }
    return readCatalogs(verified)
        .thenAccept(catalogs -> {
          if (!verified.equals(copy)) {
            return;
          }
          history.setCatalogs(catalogs);
          List<CheckpointInfo> damaged = listDamagedCheckpoints(verified, catalogs);
          damaged.stream()
              .filter(checkpoint -> !damagedCheckpoints.contains(checkpoint))
              .forEach(checkpoint ->
                  loop.getLog()
                      .logWarning(
                          "a standby's copy is damaged: the file "
                              + checkpoint.getFileNameIn(verified.id())
                              + " is missing or corrupt"));
          damagedCheckpoints = damaged;
        });
  }

  /** Returns the catalog of each intact checkpoint, by group id. */
  private CompletableFuture<Map<Integer, SegmentCatalog>> readCatalogs(SiteCopy verified) {
    Map<Integer, SegmentCatalog> catalogs = new TreeMap<>();
    return AdminClient.runInLanes(
            verified.checkpoints().iterator(),
            1,
            checkpoint ->
                store
                    .readCatalog(checkpoint.getFileNameIn(verified.id()), checkpoint)
                    .thenAccept(catalog ->
                        catalog.ifPresent(intact -> catalogs.put(checkpoint.groupId(), intact))))
        .thenApply(ignored -> catalogs);
  }

  private static List<CheckpointInfo> listDamagedCheckpoints(
      SiteCopy verified, Map<Integer, SegmentCatalog> catalogs) {
    return verified.checkpoints().stream()
        .filter(checkpoint -> !catalogs.containsKey(checkpoint.groupId()))
        .toList();
  }

  CompletableFuture<Optional<CheckpointInfo>> findIntactArchive() {
    SiteCopy held = copy;
    Optional<CheckpointInfo> archive = held == null ? Optional.empty() : held.findArchive();
    return held == null || archive.isEmpty()
        ? CompletableFuture.completedFuture(archive)
        : store
            .verifyFile(archive.get().getFileNameIn(held.id()), archive.get())
            .thenApply(intact -> archive.filter(checkpoint -> intact));
  }

  /**
   * Makes {@code located} this node's copy, unless a newer one arrives meanwhile. A checkpoint
   * without an endpoint is taken from the present copy. If {@code located} is the present copy,
   * only its damaged files are written.
   */
  CompletableFuture<Boolean> downloadCopy(
      PacedDownloader downloader, LocatedCopy located, long newCompleteNs, long newEstimatedLagMs) {
    SiteCopy incoming = located.copy();
    SiteCopy former = copy;
    List<CheckpointInfo> missing =
        incoming.equals(former) ? damagedCheckpoints : incoming.checkpoints();
    incomingCopies.add(incoming);
    Optional.ofNullable(former).ifPresent(baseCopies::add);
    return AdminClient.runInLanes(
            located.listReusedCheckpoints().iterator(),
            1,
            checkpoint -> copyFile(checkpoint, Objects.requireNonNull(former).id(), incoming.id()))
        .thenCompose(ignored -> findIntactArchive())
        .thenCompose(archive ->
            new DeltaDownloader(admin, store, downloader)
                .downloadCheckpoints(
                    located,
                    missing.stream()
                        .filter(located::hasEndpoint)
                        .filter(checkpoint -> archive.filter(checkpoint::sharesFileWith).isEmpty())
                        .toList(),
                    incoming.equals(former) ? null : former))
        .thenCompose(ignored -> readCatalogs(incoming))
        .thenCompose(catalogs -> {
          List<CheckpointInfo> damaged = listDamagedCheckpoints(incoming, catalogs);
          corruptCopyCount = damaged.isEmpty() ? 0 : corruptCopyCount + 1;
          if (corruptCopyCount > 0) {
            throw reportCorruption(damaged.getFirst().getFileNameIn(incoming.id()));
          }
          // The files of a failed attempt were retained until now, so this one continues with them.
          history.retainIncomingCopies(incomingCopies.stream().map(SiteCopy::id).toList());
          return history
              .downloadNewSegments(
                  downloader,
                  located,
                  catalogs,
                  former == null || former.epoch() < incoming.epoch())
              .thenApply(ignored -> catalogs);
        })
        .thenCompose(catalogs -> {
          lastReplacement =
              lastReplacement.thenCompose(ignored ->
                  !Objects.equals(copy, former)
                          && !createReport(false)
                              .isSupersededBy(
                                  createReport(
                                      incoming, List.of(), newCompleteNs, newEstimatedLagMs, false))
                      ? CompletableFuture.completedFuture(true)
                      : writeManifest(incoming, catalogs, newCompleteNs, newEstimatedLagMs));
          return lastReplacement;
        })
        .whenComplete((result, failure) -> {
          incomingCopies.remove(incoming);
          Optional.ofNullable(former).ifPresent(baseCopies::remove);
          store.deleteUnusedFiles();
        });
  }

  private CompletableFuture<Boolean> copyFile(
      CheckpointInfo checkpoint, long sourceCopyId, long targetCopyId) {
    return store
        .readFile(checkpoint.getFileNameIn(sourceCopyId), checkpoint.length())
        .thenCompose(bytes ->
            checkpoint.matchesBytes(bytes)
                ? store.writeFile(targetCopyId, checkpoint.groupId(), 0, bytes)
                : CompletableFuture.failedFuture(
                    new AdminException(
                        "the file "
                            + checkpoint.getFileNameIn(sourceCopyId)
                            + " is missing or corrupt")));
  }

  private AdminException reportCorruption(String fileName) {
    if (corruptCopyCount > 1) {
      backoffEndNs = loop.getNowNs() + CORRUPTION_BACKOFF_NS;
    }
    String message = Seed.describeCorruptingDisk(directory.getSelf().name()) + ": " + fileName;
    loop.getLog().logWarning("rejected a standby's new copy: " + message);
    return new AdminException(message);
  }

  /** Call only while no download runs. */
  CompletableFuture<Boolean> discardCopy() {
    history.retainIncomingCopies(List.of());
    lastReplacement = writeManifest(null, Map.of(), loop.getNowNs(), 0);
    return lastReplacement;
  }

  private CompletableFuture<Boolean> writeManifest(
      @Nullable SiteCopy newCopy,
      Map<Integer, SegmentCatalog> catalogs,
      long newCompleteNs,
      long newEstimatedLagMs) {
    List<Segment> mergeInputs = history.listMergeInputs(catalogs);
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    manifest.write(
        newCopy == null
            ? new WireWriter(0)
            : newCopy
                .writeForStandby(new WireWriter())
                .writeList(mergeInputs, (writer, input) -> input.write(writer)),
        store.backlog.addJob(
            0,
            () -> {
              copy = newCopy;
              history.setCopy(newCopy, catalogs, mergeInputs);
              damagedCheckpoints = List.of();
              completeNs = newCompleteNs;
              estimatedLagMs = newEstimatedLagMs;
              nextVerificationNs = loop.getNowNs() + VERIFICATION_INTERVAL_NS;
              result.complete(true);
            }));
    return result;
  }
}
