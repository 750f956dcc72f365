package io.tieline.engine.history;

import io.tieline.store.BatchIndex;
import io.tieline.store.RowBatch;
import io.tieline.store.Rows;
import io.tieline.store.Segment;
import io.tieline.store.SeriesPage;
import io.tieline.store.file.SegmentFiles;
import io.tieline.store.file.SegmentOpener;
import io.tieline.store.file.SeriesRead;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs the look-ups and paged reads of one replica outside the loop. */
final class HistoryReader {
  /** About a millisecond, after which the other look-ups of the node have their turn. */
  private static final int MAX_STEP_ROW_COUNT = 16_384;

  private final HistoryService service;
  private final SegmentFiles files;
  private final Supplier<ReadingHistory> stateSupplier;
  private final Consumer<Segment> missingSegmentListener;

  /** Belongs to the jobs of {@link SegmentFiles#runSearch}. */
  private BatchIndex batchIndex = new BatchIndex();

  /** Names this leadership in the {@link KeyCache}, because a rollback can precede the next. */
  private long historyId;

  HistoryReader(
      HistoryService service,
      Supplier<ReadingHistory> stateSupplier,
      Consumer<Segment> missingSegmentListener) {
    this.service = service;
    this.stateSupplier = stateSupplier;
    this.missingSegmentListener = missingSegmentListener;
    files = service.getFiles();
    dropCachedKeys();
  }

  void dropCachedKeys() {
    historyId = service.nextHistoryId++;
  }

  /** Frees the index of batches that are no longer unsealed. */
  void dropBatchIndex() {
    batchIndex = new BatchIndex();
  }

  /** Indexes the unsealed batches now, so that the next look-up does not wait for that. */
  void prepareBatchIndex() {
    List<RowBatch> batches = stateSupplier.get().listUnsealedBatches();
    BatchIndex index = batchIndex;
    files.runSearch(opener -> index.updateBatches(batches), succeeded -> {});
  }

  boolean lookUpReadings(ReadingLookup lookup, Runnable startListener, Runnable callback) {
    return service.lookupQueue.submitLookup(
        lookup.getProbeCount(),
        releaser ->
            new LookupRun(
                    lookup,
                    startListener,
                    () -> {
                      releaser.run();
                      callback.run();
                    })
                .start());
  }

  void readReadings(SeriesRead.Request request, Consumer<SeriesPage> callback) {
    // This precedes the wait, because a source that leaves meanwhile loses its pending imports.
    List<RemoteRange> missingRanges =
        stateSupplier.get().imports.listParts(request.series()).stream()
            .map(HistoryReference.Part::range)
            .toList();
    if (missingRanges.stream()
        .anyMatch(range -> !range.isLost() && range.throughMs() >= request.fromMs())) {
      service.runLater(0, () -> callback.accept(SeriesPage.createUnavailable()));
      return;
    }
    long lostBeforeMs =
        missingRanges.stream()
            .filter(RemoteRange::isLost)
            .mapToLong(range -> range.throughMs() + 1)
            .reduce(0, Math::max);
    service.listingQueue.submitRead(
        pageConsumer -> startRead(request, pageConsumer),
        page ->
            callback.accept(
                new SeriesPage(
                    page.available(),
                    page.rows(),
                    page.nextCursor(),
                    Math.max(page.retainedFromMs(), lostBeforeMs))));
  }

  private void startRead(SeriesRead.Request request, Consumer<SeriesPage> callback) {
    ReadingHistory state = stateSupplier.get();
    new SeriesRead(files, state.getCatalog(), request, missingSegmentListener, callback)
        .start(state.listUnsealedBatches(), batchIndex);
  }

  private boolean isRecoverable(Segment lostSegment) {
    return !stateSupplier.get().isLossFinal(lostSegment) || files.hasFile(lostSegment);
  }

  /** Searches the state as it is now. */
  private final class LookupRun {
    private final ReadingLookup lookup;
    private final Runnable startListener;
    private final Runnable callback;
    private final ReadingHistory state = stateSupplier.get();
    private final long importCount = state.getImportCount();
    private final long retainedFromMs = state.getRetainedFromMs();
    private final int maxStepCost = service.loop.varyConstant(MAX_STEP_ROW_COUNT, 100, 1_000);
    private final List<Segment> lostSegments =
        state.getCatalog().segments().stream().filter(Segment::lost).toList();
    private final Set<Long> recoverableIds =
        lostSegments.stream()
            .filter(HistoryReader.this::isRecoverable)
            .map(Segment::id)
            .collect(Collectors.toSet());
    private final BatchIndex index = batchIndex;
    private final SegmentSearch search;

    /** Null once the first step has searched them. */
    private @Nullable List<RowBatch> unsealedBatches;

    /** Only the rows of a pending import can arrive while this run misses them. */
    private boolean hasPendingImports;

    LookupRun(ReadingLookup lookup, Runnable startListener, Runnable callback) {
      this.startListener = startListener;
      this.lookup = lookup;
      this.callback = callback;
      lookup.setFastClockCheck(state.fastClocks.shareSeries());
      lookup.setSlowClocks(state.slowClocks, service.loop.getWallClockMs());
      lookup.setRecoverableIds(recoverableIds);
      lookup.setTakeoverBounds(state.takeoverBounds);
      search =
          new SegmentSearch(
              lookup,
              state.getCatalog(),
              service.keyCache.new View(historyId, service.loop.getNowNs()));
    }

    void start() {
      startListener.run();
      hasPendingImports = lookup.hasPendingImports(state.imports);
      unsealedBatches = state.listUnsealedBatches();
      files.runSearchSteps(this::runStep, this::continueSearch);
    }

    /** Runs outside the loop, and returns whether the search has ended. */
    private boolean runStep(SegmentOpener opener) {
      if (lookup.isCancelled()) {
        return true;
      }
      if (unsealedBatches != null) {
        index.updateBatches(unsealedBatches);
        unsealedBatches = null;
        Rows rows = new Rows();
        for (ReadingLookup.SeriesProbes group : lookup.listSeries()) {
          index.readSeries(
              group.series,
              (timestampMs, sequence) -> lookup.addStoredKey(group, timestampMs, sequence),
              rows.clear());
          lookup.addStoredRows(group, rows);
        }
      }
      search.runStep(opener, maxStepCost);
      return search.isComplete();
    }

    /**
     * Returns whether a verdict would be wrong for a segment that this run takes for lost: it needs
     * a retained time that still covers the segment, and may store a resend only without the file.
     */
    private boolean hasFoundSegment() {
      return state.getRetainedFromMs() < retainedFromMs
          || lostSegments.stream()
              .anyMatch(
                  segment -> !recoverableIds.contains(segment.id()) && isRecoverable(segment));
    }

    private void continueSearch(boolean succeeded) {
      if (!succeeded) {
        missingSegmentListener.accept(search.skipUnreadableSegment());
      }
      if (lookup.isCancelled()) {
        callback.run();
      } else if (!search.isComplete()) {
        files.runSearchSteps(this::runStep, this::continueSearch);
      } else if (stateSupplier.get() != state
          || (hasPendingImports && state.getImportCount() != importCount)
          || hasFoundSegment()) {
        new LookupRun(lookup, startListener, callback).start();
      } else {
        lookup.addPendingImports(state.imports);
        callback.run();
      }
    }
  }
}
