package io.tieline.engine.history;

import io.tieline.protocol.ingest.EventResult;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.CatalogEdit;
import io.tieline.store.RowBatch;
import io.tieline.store.Segment;
import io.tieline.store.SegmentCatalog;
import io.tieline.store.TimeRanges;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * The replicated part of a partition's history. Every saved reading is either in an unsealed batch
 * or in a segment of the catalog, and a snapshot holds both, so a replica that restores a
 * checkpoint needs no earlier log entry. A change touches nothing outside this object.
 */
public final class ReadingHistory {
  final PendingImports imports = new PendingImports();
  final FreezeIds freezeIds = new FreezeIds();
  final SealLog seals = new SealLog();
  final FastClocks fastClocks = new FastClocks();
  final SlowClocks slowClocks = new SlowClocks();
  TakeoverBounds takeoverBounds = TakeoverBounds.NONE;

  /** An element never changes once it is set, so each look-up shares the array without a copy. */
  private UnsealedBatch[] batchArray = {};

  private int batchCount;
  private SegmentCatalog catalog = SegmentCatalog.EMPTY;
  private Incarnations incarnations = new Incarnations();
  private @Nullable RowBatch lastLoggedBatch;
  private final Set<Long> acknowledgedLostIds = new LinkedHashSet<>();
  private int catalogOffset;
  private long unsealedBytes;
  private long unsealedReadingCount;
  private long unappliedReadingCount;

  /** The sources that have stored a reading without applying it, here or in a former partition. */
  private BitSet resentHandles = new BitSet(0);

  /** It is not part of a snapshot. */
  private int lastUnappliedHandle;

  /** Counts the imports since this object was created. It is not part of a snapshot. */
  private long importCount;

  /** Returns the series of the source that has {@code handle} now. No other source ever gets it. */
  public long getSeries(int handle) {
    return incarnations.getSeries(handle);
  }

  static int getHandle(long series) {
    return (int) (series >>> Integer.SIZE);
  }

  /** Call this when sources that will be exported have stopped accepting events. */
  public void recordFreeze(long wallClockMs) {
    freezeIds.addFreeze(getLastBatch(), wallClockMs, findMaxSavedMs());
  }

  private long findMaxSavedMs() {
    // A pending import can still bring rows with the saved times of another site's clock.
    return Stream.of(
            catalog.listPrimarySegments().stream().mapToLong(Segment::maxSavedMs),
            listBatches().stream().mapToLong(UnsealedBatch::getSavedMs),
            imports.listImports().stream().mapToLong(pending -> pending.range.throughMs()))
        .flatMapToLong(times -> times)
        .max()
        .orElse(0);
  }

  /** Returns where the readings of a frozen source of this partition, {@code partitionId}, are. */
  public HistoryReference exportSource(int partitionId, int handle, KeyBounds bounds) {
    List<HistoryReference.Part> parts = imports.listParts(getSeries(handle));
    parts.add(
        new HistoryReference.Part(
            RemoteRange.createComplete(
                partitionId, freezeIds.getLastId(), freezeIds.getLastTimeMs()),
            getSeries(handle),
            bounds));
    return new HistoryReference(
        parts,
        fastClocks.containsHandle(handle),
        resentHandles.get(handle),
        slowClocks.exportSource(handle));
  }

  /**
   * Returns whether this partition, which has exported {@code range}, has lost none of it since.
   */
  boolean containsRange(RemoteRange range) {
    return freezeIds.containsId(range.freezeId()) || seals.containsId(range.sealId());
  }

  /** Returns the first saved time of the unsealed readings that this partition has saved itself. */
  long findUnsealedFromMs() {
    return findMinSavedMs(listBatches());
  }

  /**
   * Covers the timestamps of all deleted ranges, and of the rows of {@code series} that were saved
   * after {@code afterMs} and up to {@code throughMs}; null if such a row may be unsealed. Segments
   * overlap in saved time, so a segment that also has later rows counts too.
   */
  @Nullable TimeRanges findTimestamps(long[] series, long afterMs, long throughMs) {
    return mayHaveUnsealedRows(series, throughMs)
        ? null
        : catalog.listPrimarySegments().stream()
            .filter(segment ->
                segment.kind() != Segment.Kind.ROWS || overlapsPeriod(segment, afterMs, throughMs))
            .map(Segment::timestamps)
            .reduce(TimeRanges.EMPTY, TimeRanges::withRanges);
  }

  static boolean overlapsPeriod(Segment segment, long afterMs, long throughMs) {
    return segment.maxSavedMs() > afterMs && segment.minSavedMs() <= throughMs;
  }

  private boolean mayHaveUnsealedRows(long[] series, long throughMs) {
    LongHashSet movedSeries = new LongHashSet();
    for (UnsealedBatch batch : listBatches()) {
      if (batch instanceof MovedBatch moved) {
        movedSeries.add(moved.getSeries());
      }
    }
    return findUnsealedFromMs() <= throughMs
        || Arrays.stream(series).anyMatch(movedSeries::contains);
  }

  private static long findMinSavedMs(List<UnsealedBatch> batches) {
    return batches.stream()
        .filter(ReadingBatch.class::isInstance)
        .mapToLong(UnsealedBatch::getSavedMs)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Stores the included readings of a source that has just been added, and imports the others. */
  public void importSource(int handle, HistoryReference reference) {
    imports.addSource(getSeries(handle), reference);
    seals.addArrival(getSeries(handle), getLastBatch() + 1, reference);
    if (reference.readings.getReadingCount() > 0) {
      addBatch(reference.readings.withSeries(getSeries(handle)));
    }
    if (reference.hasResends) {
      resentHandles.set(handle);
    }
    if (reference.hasFastClock) {
      fastClocks.addHandle(handle);
    }
    for (TimeRanges.Range period : reference.getSlowPeriods().ranges()) {
      slowClocks.openPeriod(period, catalog.expiredBeforeMs()).set(handle);
    }
  }

  /** Applies an entry of {@link PartitionHistory.Host#proposeImportProgress}. */
  public void applyImportProgress(WireReader input) {
    ImportProgress progress = ImportProgress.read(input);
    imports.applyProgress(progress, seals::recordImportStep);
    catalog =
        Objects.requireNonNull(
            catalog.applyEdit(new CatalogEdit(List.of(), List.of(), progress.retainedFromMs())));
  }

  /** Returns the number of sources whose readings have yet to arrive, once for each origin. */
  public int countImportingSources() {
    return imports.listImports().stream().mapToInt(pending -> pending.sources.size()).sum();
  }

  /** Call this when an epoch starts from a checkpoint whose later readings will be replayed. */
  public void recordTakeover(
      int handleCount, IntFunction<KeyBounds> boundsByHandle, long wallClockMs) {
    takeoverBounds =
        TakeoverBounds.create(
            catalog.listPrimarySegments(), handleCount, boundsByHandle, wallClockMs);
  }

  /** Call this when the handle of a removed source is used again. */
  public void startIncarnation(int handle) {
    incarnations = incarnations.advanceHandle(handle);
  }

  /**
   * Records the saved events of an applied batch. It copies the bytes, and decodes no event.
   *
   * @param results an {@link EventResult} ordinal per event; null if all were saved
   */
  public void recordBatch(ByteBuffer batchBytes, long wallClockMs, byte @Nullable [] results) {
    ReadingBatch batch = ReadingBatch.create(incarnations, batchBytes, wallClockMs, results);
    lastLoggedBatch = batch;
    if (batch != null) {
      batch.findWrongClocks(fastClocks, slowClocks, catalog.expiredBeforeMs());
      if (takeoverBounds.isExpired(wallClockMs)) {
        takeoverBounds = TakeoverBounds.NONE;
      }
      addBatch(batch);
    }
  }

  /**
   * Returns what the last call of {@link #recordBatch} has recorded; null if no event was saved.
   */
  public @Nullable RowBatch getLastLoggedBatch() {
    return lastLoggedBatch;
  }

  /** Returns what {@link #recordBatch} would record; null if no event was saved. */
  public @Nullable RowBatch createBatch(
      ByteBuffer batchBytes, long wallClockMs, byte @Nullable [] results) {
    return ReadingBatch.create(incarnations, batchBytes, wallClockMs, results);
  }

  private void addBatch(UnsealedBatch batch) {
    if (batchCount == batchArray.length) {
      batchArray = Arrays.copyOf(batchArray, 2 * batchCount + 1);
    }
    batchArray[batchCount++] = batch;
    unsealedBytes += batch.getByteCount();
    unsealedReadingCount += batch.getReadingCount();
  }

  /** Applies a logged edit. One that was prepared for another state has no effect. */
  public void applyEdit(CatalogEdit edit) {
    SegmentCatalog edited = catalog.applyEdit(edit);
    if (edited == null) {
      return;
    }
    List<UnsealedBatch> sealed =
        listBatches().subList(0, (int) (edited.lastSealedBatch() - catalog.lastSealedBatch()));
    boolean primary = edit.addedSegments().stream().allMatch(added -> added.kind().isPrimary());
    importCount += primary && sealed.isEmpty() && edit.removedIds().isEmpty() ? 1 : 0;
    if (!sealed.isEmpty()) {
      seals.addSeal(
          edit.addedSegments().getFirst().id(), findMinSavedMs(sealed), edited.lastSealedBatch());
    }
    for (UnsealedBatch batch : sealed) {
      unsealedBytes -= batch.getByteCount();
      unsealedReadingCount -= batch.getReadingCount();
    }
    batchArray = Arrays.copyOfRange(batchArray, sealed.size(), batchCount);
    batchCount = batchArray.length;
    catalog = edited;
    // A segment that has returned and is lost again is a new loss.
    edit.addedSegments().stream()
        .filter(Segment::lost)
        .forEach(segment -> acknowledgedLostIds.remove(segment.id()));
    for (UnsealedBatch batch : sealed.isEmpty() ? List.<UnsealedBatch>of() : listBatches()) {
      if (batch instanceof MovedBatch moved) {
        seals.recordImportStep(moved.getSeries());
      }
    }
  }

  /** Stops {@link #countUnacknowledgedLosses} from counting the segments that are lost now. */
  public void acknowledgeLosses() {
    acknowledgedLostIds.clear();
    acknowledgedLostIds.addAll(catalog.listLostIds());
    imports.acknowledgeLosses();
  }

  /**
   * Returns whether nothing waits for the lost {@code segment} any more. Only an operator knows
   * that no backup or stopped node has a copy.
   */
  boolean isLossFinal(Segment segment) {
    return segment.byteCount() == 0 || acknowledgedLostIds.contains(segment.id());
  }

  public long countUnacknowledgedLosses() {
    return catalog.listLostIds().stream().filter(id -> !acknowledgedLostIds.contains(id)).count()
        + imports.listLostRanges().filter(range -> !range.lossAcknowledged()).count();
  }

  /** Returns a value that changes with the set of lost segments, and is never {@code NO_LOSS}. */
  long computeLossDigest() {
    return catalog.listLostIds().stream().mapToLong(Long::longValue).sum() | 1;
  }

  /** Like {@link SegmentCatalog#retainedFromMs}, and covers the lost ranges of imports too. */
  public long getRetainedFromMs() {
    return imports
        .listLostRanges()
        .mapToLong(range -> range.throughMs() + 1)
        .reduce(catalog.retainedFromMs(), Math::max);
  }

  /** Counts a reading that is stored but not applied, since a lost segment may have had it. */
  public void recordUnappliedReading(int handle) {
    unappliedReadingCount++;
    lastUnappliedHandle = handle;
    resentHandles.set(handle);
  }

  /** Returns whether a reading of {@code series} may exist twice; see {@link ResendFilter}. */
  boolean hasResends(long series) {
    return resentHandles.get(getHandle(series));
  }

  public long getUnappliedReadingCount() {
    return unappliedReadingCount;
  }

  public int getLastUnappliedHandle() {
    return lastUnappliedHandle;
  }

  public SegmentCatalog getCatalog() {
    return catalog;
  }

  /**
   * Returns the batches after {@link SegmentCatalog#lastSealedBatch}. Any thread may read the
   * result.
   */
  public List<RowBatch> listUnsealedBatches() {
    return Collections.unmodifiableList(listBatches());
  }

  private List<UnsealedBatch> listBatches() {
    return Arrays.asList(batchArray).subList(0, batchCount);
  }

  public long getUnsealedBytes() {
    return unsealedBytes;
  }

  public long getUnsealedReadingCount() {
    return unsealedReadingCount;
  }

  /**
   * Returns the number of the last recorded batch. The numbers continue in a new epoch, unlike log
   * indexes.
   */
  public long getLastBatch() {
    return catalog.lastSealedBatch() + batchCount;
  }

  /**
   * Returns a test, for any thread, of whether no partition can import from a series any more. A
   * source that has returned refers to its earlier series here until it has all of its readings and
   * its arrival is dropped, and takes those references along if it leaves before.
   */
  LongPredicate shareObsoleteSeries(IntPredicate hasSource) {
    Incarnations current = incarnations.share();
    BitSet settledHandles = new BitSet();
    current
        .listReusedHandles()
        .filter(handle -> hasSource.test(handle) && !seals.hasArrival(getSeries(handle)))
        .forEach(settledHandles::set);
    imports.listImports().stream()
        .flatMap(pending -> pending.sources.keySet().stream())
        .forEach(series -> settledHandles.clear(getHandle(series)));
    return series -> current.hasEnded(series) && settledHandles.get(getHandle(series));
  }

  long getImportCount() {
    return importCount;
  }

  public void writeSnapshot(WireWriter output) {
    catalogOffset = output.getLength();
    catalog.write(output).writeVarLong(batchCount);
    Incarnations previous = new Incarnations();
    for (UnsealedBatch batch : listBatches()) {
      switch (batch) {
        case MovedBatch moved -> moved.write(output.writeBoolean(true));
        case ReadingBatch logged -> {
          logged.write(previous, output.writeBoolean(false));
          previous = logged.incarnations;
        }
      }
    }
    incarnations.writeChanges(previous, output);
    freezeIds.writeSnapshot(output);
    seals.writeSnapshot(output);
    imports.writeSnapshot(output);
    fastClocks.writeSnapshot(output);
    takeoverBounds.write(output);
    output.writeList(List.copyOf(acknowledgedLostIds), WireWriter::writeLong);
    output.writeVarLong(unappliedReadingCount).writeBytes(resentHandles.toByteArray());
    slowClocks.writeSnapshot(output);
  }

  /**
   * Returns where the last written snapshot has the catalog, which can be read without the rest.
   */
  public int getCatalogOffset() {
    return catalogOffset;
  }

  /** Fills a new object. */
  public void restoreSnapshot(WireReader input, int formatVersion) {
    catalog = SegmentCatalog.read(input);
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      if (input.readBoolean()) {
        addBatch(MovedBatch.read(input));
      } else {
        ReadingBatch batch = ReadingBatch.read(incarnations, input);
        incarnations = batch.incarnations;
        addBatch(batch);
      }
    }
    incarnations = incarnations.readChanges(input);
    freezeIds.restoreSnapshot(input);
    seals.restoreSnapshot(input, formatVersion);
    imports.restoreSnapshot(input);
    fastClocks.restoreSnapshot(input);
    takeoverBounds = TakeoverBounds.read(input);
    acknowledgedLostIds.addAll(input.readList(WireReader::readLong));
    if (formatVersion >= 5) {
      unappliedReadingCount = input.readVarLong();
      resentHandles = BitSet.valueOf(input.readBytes());
      slowClocks.restoreSnapshot(input);
    } else {
      slowClocks.setUnknownThroughMs(findMaxSavedMs());
    }
  }
}
