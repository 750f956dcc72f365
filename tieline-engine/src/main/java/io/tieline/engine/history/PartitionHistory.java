package io.tieline.engine.history;

import io.tieline.engine.recording.Recording;
import io.tieline.raft.Replica;
import io.tieline.store.CatalogEdit;
import io.tieline.store.RowBatch;
import io.tieline.store.Segment;
import io.tieline.store.SegmentCatalog;
import io.tieline.store.SegmentName;
import io.tieline.store.SeriesPage;
import io.tieline.store.file.SeriesRead;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The work of one replica on its partition's history. Every replica keeps copies of the listed
 * segments. The leader also seals, merges and expires them.
 *
 * <p>A follower defers its entries, so its {@link ReadingHistory} lags. This class therefore
 * follows the committed edits in a catalog of its own, which decides what the node fetches and
 * keeps.
 */
public final class PartitionHistory {
  /** Unsealed batches of up to this size delay no checkpoint. */
  private static final int MAX_COMPACT_BYTES = 128 << 10;

  private static final int MAX_UNSEALED_BYTES = 64 << 20;

  /** Keeps the rest of the limit on unsealed batches for current readings. */
  private static final int BUSY_UNSEALED_BYTES = 16 << 20;

  /** What the history needs from its replica's state machine. */
  public interface Host {
    /**
     * Returns the applied state; null before the partition is defined, or if a failure has stopped
     * it.
     */
    @Nullable ReadingHistory findReadingHistory();

    /** Like {@link #findReadingHistory}, for the events and samples. */
    default @Nullable Recording findRecording() {
      return null;
    }

    /** Returns the index of the edit's log entry, or -1 if the partition accepts no command now. */
    long proposeHistoryEdit(CatalogEdit edit);

    /** The same for an entry that {@link ReadingHistory#applyImportProgress} applies. */
    long proposeImportProgress(byte[] progress);

    /** Returns whether this replica serves, with a current proof of its ownership. */
    boolean isProvenOwner();

    /** Returns whether {@code handle} names a source that has not been removed. */
    boolean hasSource(int handle);
  }

  private record Leadership(
      EditPublisher publisher,
      Sealer sealer,
      Compactor compactor,
      StreamCompactor streamCompactor,
      VoterReports reports,
      HistoryImporter importer) {}

  final Host host;
  final SegmentRepairer repairer;
  private final HistoryService service;
  private final Replica replica;

  private final Resealer resealer;
  private final HistoryReader reader;
  private ReadingHistory lastState = new ReadingHistory();
  private SegmentCatalog committedCatalog = SegmentCatalog.EMPTY;

  /**
   * False after a snapshot that could not be restored, until the state has applied the last edit.
   */
  private boolean catalogKnown = true;

  private @Nullable CatalogEdit lastCommittedEdit;
  private @Nullable Leadership leadership;
  private long bytesAtLastSeal;

  PartitionHistory(HistoryService service, Replica replica, Host host) {
    this.service = service;
    this.replica = replica;
    this.host = host;
    repairer = new SegmentRepairer(service, replica, this::getCommittedCatalog, this::recordLoss);
    resealer = new Resealer(service, segment -> committedCatalog.containsFile(segment.getName()));
    reader = new HistoryReader(service, this::getState, repairer::demandSegment);
  }

  /**
   * Searches the stored readings outside the loop, or returns false if too many look-ups wait. The
   * facts cover every entry that was applied when {@code startListener} last ran. {@code callback}
   * runs later.
   */
  public boolean lookUpReadings(ReadingLookup lookup, Runnable startListener, Runnable callback) {
    return reader.lookUpReadings(lookup, startListener, callback);
  }

  /** Returns whether the node has enough look-ups or unsealed readings to refuse backfill. */
  public boolean isBusy() {
    return service.lookupQueue.isBusy() || hasUnsealedBytes(BUSY_UNSEALED_BYTES);
  }

  /** Returns whether sealing is so far behind that the owner must accept no more events. */
  public boolean isFull() {
    return hasUnsealedBytes(MAX_UNSEALED_BYTES);
  }

  private boolean hasUnsealedBytes(int limit) {
    return getState().getUnsealedBytes() >= Sealer.scaleToHeap(service.loop, limit);
  }

  /** Returns whether this node or another voter must free space before it gets more readings. */
  public boolean isVoterOutOfSpace() {
    return replica.isReclaimingLog()
        || (leadership != null
            && (leadership.reports().exhaustsDisk()
                || leadership.reports().checkReclaimingVoters()));
  }

  boolean isReplicaReclaimingLog() {
    return replica.isReclaimingLog();
  }

  /**
   * Reads up to {@code limit} readings of a series that were saved from {@code fromMs} to {@code
   * toMs}, both included. {@code cursor} is empty for the first page. {@code callback} runs later.
   */
  public void readReadings(
      long series,
      long fromMs,
      long toMs,
      long[] cursor,
      int limit,
      Consumer<SeriesPage> callback) {
    reader.readReadings(new SeriesRead.Request(series, fromMs, toMs, cursor, limit), callback);
  }

  /**
   * Runs {@code callback} later, once all readings applied so far are sealed or this replica does
   * not lead.
   */
  public void sealNow(Runnable callback) {
    if (leadership == null || getState().getUnsealedBytes() == 0) {
      service.runLater(0, callback);
    } else {
      leadership.sealer().requestSeal(callback);
    }
  }

  /**
   * Returns the first of {@code references}, as many as fit in a log entry, with their recent
   * readings. Fails if the first one has to wait for the standby.
   *
   * @param references results of {@link ReadingHistory#exportSource}; not empty
   */
  public CompletableFuture<List<HistoryReference>> includeRecentReadings(
      List<HistoryReference> references, ExportTiming timing, DepartingReadings departing) {
    return new RecentReadingExport(service, this, timing, departing).readReadings(references);
  }

  /**
   * Returns whether this node has the file of a listed segment. Otherwise it fetches that first.
   */
  public boolean prepareSegment(Segment segment) {
    repairer.demandSegment(segment);
    return service.getFiles().hasFile(segment);
  }

  /**
   * Returns an empty cache and the budget for {@link #includeRecentReadings} of the sources {@code
   * handles}, in a change that takes sources from {@code originCount} partitions.
   */
  public DepartingReadings createDepartingReadings(
      IntStream handles, long standbyLagMs, int originCount) {
    long[] series = handles.mapToLong(getState()::getSeries).sorted().toArray();
    return new DepartingReadings(
        service,
        series,
        RecentReadingExport.estimateStartMs(service, standbyLagMs, series.length),
        originCount);
  }

  /**
   * Reads one segment at a time, so that other exports pass. The export meets any problem again.
   */
  public CompletableFuture<Boolean> prefetchReadings(DepartingReadings departing) {
    return departing.joinPrefetch(() -> {
      if (departing.getSourceCount() > 0) {
        List<RowBatch> batches = getState().listUnsealedBatches();
        service.getFiles().runExport(_ -> departing.indexBatches(batches), _ -> {});
      }
      return loadRecentSegments(departing);
    });
  }

  private CompletableFuture<Boolean> loadRecentSegments(DepartingReadings departing) {
    CompletableFuture<Boolean> result = CompletableFuture.completedFuture(true);
    for (Segment segment : getState().getCatalog().segments()) {
      if (departing.getSourceCount() > 0 && departing.isRecent(segment)) {
        result =
            result.thenCompose(ignored -> {
              CompletableFuture<Boolean> loaded = new CompletableFuture<>();
              if (service.getFiles().hasFile(segment)) {
                service
                    .getFiles()
                    .runExport(opener -> departing.loadSegment(segment, opener), loaded::complete);
              } else {
                loaded.complete(false);
              }
              return loaded;
            });
      }
    }
    return result;
  }

  /** Returns the catalog after the last committed entry, which a follower may not have applied. */
  public SegmentCatalog getCommittedCatalog() {
    return committedCatalog;
  }

  /** Returns every local file of the group, listed or not. */
  public List<String> listFileNames() {
    return service.getFiles().getInventory().listFileNames(replica.getGroupId());
  }

  /** Returns the size of the listed segments that this node has yet to fetch. */
  public long countMissingBytes() {
    return repairer.countMissingBytes();
  }

  /** On a leader: returns the number of lost segments that no operator has acknowledged. */
  public long countUnacknowledgedLosses() {
    return isLeading() ? getState().countUnacknowledgedLosses() : 0;
  }

  List<String> listOtherVoters() {
    return service.listOtherVoters(replica);
  }

  /** Like {@link #countMissingBytes}, without the brief delay of a new segment's copy. */
  public long getOverdueBytes() {
    return repairer.getOverdueBytes();
  }

  ReadingHistory getState() {
    lastState = Objects.requireNonNullElse(host.findReadingHistory(), lastState);
    return lastState;
  }

  boolean ownsSeries(long series) {
    int handle = ReadingHistory.getHandle(series);
    return host.hasSource(handle) && getState().getSeries(handle) == series;
  }

  long getEpoch() {
    return replica.getEpoch();
  }

  boolean isLeading() {
    return leadership != null;
  }

  /** Returns whether the committed catalog is the group's, apart from the entries on their way. */
  boolean isCurrent() {
    return catalogKnown
        && replica.hasJoined()
        && !replica.getLeaderName().isEmpty()
        && !replica.isLagging();
  }

  /** A replica that is not current cannot tell which files the entries that it lacks will list. */
  boolean needsFile(SegmentName name) {
    return !isCurrent()
        || committedCatalog.containsFile(name)
        || (leadership != null && leadership.publisher().addsFile(name));
  }

  /**
   * Sees each edit once, as soon as it is committed. Returns whether the replica must apply it
   * itself.
   */
  public boolean onEditCommitted(CatalogEdit edit) {
    lastCommittedEdit = edit;
    SegmentCatalog previous = committedCatalog;
    SegmentCatalog edited = previous.applyEdit(edit);
    if (edited == null) {
      return !catalogKnown;
    }
    committedCatalog = edited;
    Stream.concat(
            edit.addedSegments().stream(),
            previous.segments().stream()
                .filter(segment -> edit.removedIds().contains(segment.id())))
        .forEach(segment -> service.getFiles().getInventory().unpinFile(segment.getName()));
    repairer.scheduleScan();
    return edited.lastSealedBatch() > previous.lastSealedBatch()
        && resealer.awaitSeal(edit.addedSegments().getFirst());
  }

  /**
   * Call this before the state applies the edit. On a follower it changes nothing outside the
   * group.
   */
  public void prepareEdit(long index, CatalogEdit edit) {
    ReadingHistory state = host.findReadingHistory();
    SegmentCatalog edited = state == null ? null : state.getCatalog().applyEdit(edit);
    if (state != null
        && edited != null
        && edited.lastSealedBatch() > state.getCatalog().lastSealedBatch()) {
      resealer.captureBatches(edit.addedSegments().getFirst(), state);
      reader.dropBatchIndex();
      bytesAtLastSeal = state.getUnsealedBytes();
    }
    if (!catalogKnown && edited != null && edit.equals(lastCommittedEdit)) {
      committedCatalog = edited;
      catalogKnown = true;
    }
    resealer.onEditReached(edit);
    if (leadership != null) {
      leadership.publisher().completeEdit(index, edited != null);
    }
  }

  /** Call this after the state has applied an entry of {@link Host#proposeImportProgress}. */
  public void onImportProgressApplied(long index) {
    if (leadership != null) {
      leadership.importer().onProgressApplied(index);
    }
  }

  /** The log has been replaced by a snapshot, which the state has restored. */
  public void onLogReplaced(boolean restored) {
    ReadingHistory state = host.findReadingHistory();
    catalogKnown = restored;
    committedCatalog = state == null ? SegmentCatalog.EMPTY : state.getCatalog();
    resealer.cancelWait();
    repairer.scheduleScan();
  }

  /** Returns whether the log holds readings of which this node has no segment file yet. */
  public boolean needsLog() {
    return resealer.isBusy();
  }

  /** Returns whether a checkpoint would now repeat few unsealed batches. */
  public boolean isCompact() {
    return getState().getUnsealedBytes() <= Math.max(MAX_COMPACT_BYTES, bytesAtLastSeal / 3);
  }

  /**
   * On a leader: returns whether {@code voter} is known to have every segment. Ask again until it
   * is.
   */
  public boolean hasAllSegments(String voter) {
    return committedCatalog.segments().isEmpty()
        || (leadership != null && leadership.reports().hasAllSegments(voter));
  }

  /** On a leader: returns whether the last answer of {@code voter} was that it lacks segments. */
  public boolean isCopyingSegments(String voter) {
    return leadership != null && leadership.reports().isCopyingSegments(voter);
  }

  /** Call this when the replica will probably lead soon. */
  public void prepareLookups() {
    reader.prepareBatchIndex();
  }

  public void onLeadershipGained() {
    EditPublisher publisher = new EditPublisher(service, replica, host::proposeHistoryEdit);
    VoterReports reports = new VoterReports(service, replica);
    ResendFilter resendFilter = new ResendFilter(service.getFiles(), this, publisher);
    leadership =
        new Leadership(
            publisher,
            new Sealer(service, replica.getGroupId(), this::getState, publisher),
            new Compactor(
                service,
                replica,
                this::getState,
                host::hasSource,
                publisher,
                repairer,
                reports,
                resendFilter),
            new StreamCompactor(service, replica, this, publisher, reports),
            reports,
            new HistoryImporter(service, replica.getGroupId(), this, publisher, resendFilter));
  }

  /** Call this after a leader has applied entries. */
  public void onProgress() {
    if (leadership != null) {
      leadership.sealer().scheduleSeal();
      leadership.importer().scheduleSteps();
    }
  }

  private void recordLoss(Segment segment) {
    if (leadership != null) {
      leadership.compactor().recordLoss(segment);
    }
  }

  public void onLeadershipLost() {
    if (leadership != null) {
      leadership.publisher().close();
      leadership.sealer().close();
      leadership = null;
      reader.dropBatchIndex();
      reader.dropCachedKeys();
    }
  }

  public void onRemoved() {
    onLeadershipLost();
    repairer.close();
    resealer.cancelWait();
    service.removeHistory(replica.getGroupId(), this);
  }
}
