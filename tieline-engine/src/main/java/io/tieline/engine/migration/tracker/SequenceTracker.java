package io.tieline.engine.migration.tracker;

import io.tieline.engine.migration.v1.Version1Outcome;
import io.tieline.engine.migration.v1.Version1Tracker;
import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/**
 * Decides for the sources of one partition whether an event is new. Deterministic replicated state.
 *
 * <p>A source's newest event is in {@link #ROW_LENGTH} values of the caller's source row, which
 * start as zeros, and which the caller stores in its snapshots. The rest is here, by handle, in
 * flat arrays. An event without a sequence has its timestamp as its sequence.
 *
 * <p>A source without a summary has no event, or has its state in format version 1. The common
 * event with a counter means the same in both formats, and the first other event converts the
 * source.
 */
public final class SequenceTracker {
  /** The number of row values that the tracker uses. */
  public static final int ROW_LENGTH = TailTable.ROW_LENGTH;

  private static final int VERSION = 3;

  /** The format version of a source's history. Version 3 adds its {@link RecentEvents}. */
  private static final int HISTORY_VERSION = 2;

  private static final long FIELD_HASH_MULTIPLIER = 0xD1B54A32D192ED03L;

  private final RecordStore headers = new RecordStore();
  private final RecordStore pages = new RecordStore();
  private final SummaryTable summaries = new SummaryTable();
  private final StepRings rings = new StepRings();
  private final TailTable tails = new TailTable(summaries, rings);
  private final SourceHeader source = new SourceHeader(summaries, headers, pages);
  private final PageList pageList = new PageList(pages, source);
  private final RecentEvents recent = new RecentEvents();
  private final TailEditor tailEditor = new TailEditor(summaries, rings, pageList, recent);
  private final HistoryEditor editor = new HistoryEditor(tails, source, pageList, recent);
  private final Version1Converter converter = new Version1Converter(tails, source, pageList);
  private final Version1Tracker version1 = new Version1Tracker();
  private final GapRetention retention = new GapRetention(summaries, headers, pages);
  private final SavedEvents savedEvents =
      new SavedEvents(tails, source, pageList, recent, version1);

  /** Above every handle that has had a summary or recent events. */
  private int handleLimit;

  private int expectedHandleCount;
  private long wallClockMs;
  private int batchFormatVersion;

  /** Lets each array be allocated once, at its first use, rather than grow with the handles. */
  public void setExpectedHandleCount(int handleCount) {
    expectedHandleCount = handleCount;
  }

  private void raiseHandleLimit(int handleCount) {
    handleLimit = Math.max(handleLimit, handleCount);
    int capacity = summaries.getCapacity();
    if (handleCount > capacity) {
      capacity = Math.max(Math.max(handleCount, expectedHandleCount), capacity + capacity / 8);
      summaries.setCapacity(capacity);
      headers.setExpectedHandleCount(capacity);
      pages.setExpectedHandleCount(capacity);
      recent.setExpectedHandleCount(capacity);
    }
  }

  /**
   * Precedes the events of a batch.
   *
   * @param batchWallClockMs the logged wall-clock time of the batch
   * @param backfill whether the writer declared that the events are not current
   * @param formatVersion that of the batch's log entry. No batch of a later version may precede it.
   */
  public void startBatch(long batchWallClockMs, boolean backfill, int formatVersion) {
    batchFormatVersion = formatVersion;
    recent.startBatch(batchWallClockMs, backfill, formatVersion);
    wallClockMs = batchWallClockMs;
    tails.startBatch(batchWallClockMs, false, formatVersion);
    tailEditor.startBatch(batchWallClockMs, false);
    editor.startBatch(batchWallClockMs, backfill);
  }

  /** Follows {@link #startBatch} if even a usual step in the batch may hide an event. */
  public void keepExactSteps() {
    tails.startBatch(wallClockMs, true, batchFormatVersion);
    tailEditor.startBatch(wallClockMs, true);
  }

  /** Returns false for the timestamps of a clock that counts from the device's start. */
  public static boolean isUnixTime(long timestampMs) {
    return History.isInTimeDomain(timestampMs);
  }

  /** Returns {@code hash} with the {@code value} of one more field; a hash starts as 0. */
  public static long addToHash(long hash, int field, long value) {
    return DigestTable.mixBits(hash + value + (field + 1) * FIELD_HASH_MULTIPLIER);
  }

  /**
   * Returns the timestamp of a source's newest event, or 0; in format version 1, the highest one.
   */
  public static long getHeadTimestampMs(long[] row, int offset) {
    return row[offset + TailTable.HEAD_TIMESTAMP_MS];
  }

  public static long getHeadSequence(long[] row, int offset) {
    return TailTable.getHeadSequence(row, offset);
  }

  public static long getHeadGeneration(long[] row, int offset) {
    return row[offset + TailTable.GENERATION];
  }

  public static boolean hasEvents(long[] row, int offset) {
    return row[offset + TailTable.CONTROL] != 0;
  }

  public SavedEvents getSavedEvents() {
    return savedEvents;
  }

  /** Returns whether an event is the common one: the newest of its source, after a regular step. */
  public boolean isNextEvent(
      long[] row, int offset, int handle, long generation, long sequence, long timestampMs) {
    return tailEditor.isNextEvent(row, offset, handle, generation, sequence, timestampMs)
        && !recent.hasRejections(handle);
  }

  /**
   * Like {@link #recordEvent}, for an event that passed {@link #isNextEvent} and is no backfill.
   */
  public void recordNextEvent(
      long[] row, int offset, int handle, long sequence, long timestampMs, long valueHash) {
    if (recent.isEnabled()) {
      long generation = row[offset + TailTable.GENERATION];
      long digest = DigestTable.createDigest(generation, sequence, timestampMs, valueHash);
      raiseHandleLimit(handle + 1);
      recent.addNextEvent(handle, digest, timestampMs, getHeadTimestampMs(row, offset));
    }
    tailEditor.recordNextEvent(row, offset, handle, timestampMs);
  }

  /**
   * Classifies an event that passed {@code EventValidator}, and records it if it is new.
   *
   * @param row holds the source's {@link #ROW_LENGTH} values at {@code offset}
   * @param handle the source's small, dense number
   */
  public SequenceOutcome recordEvent(
      long[] row,
      int offset,
      int handle,
      long generation,
      long sequence,
      long timestampMs,
      EventEvidence evidence) {
    if (!recent.isEnabled()) {
      return recordIdentity(row, offset, handle, generation, sequence, timestampMs);
    }
    boolean newGeneration = generation > row[offset + TailTable.GENERATION];
    long headSequence = TailTable.getHeadSequence(row, offset);
    long headMs = getHeadTimestampMs(row, offset);
    raiseHandleLimit(handle + 1);
    long rangeMinMs = summaries.getRangeMinMs(handle);
    recent.startEvent(handle, generation, sequence, timestampMs, headMs, evidence);
    SequenceOutcome outcome =
        recordIdentity(row, offset, handle, generation, sequence, timestampMs);
    if (outcome == SequenceOutcome.NEWEST) {
      return recent.finishHead(newGeneration, headSequence, rangeMinMs);
    }
    recent.finishEvent(outcome);
    return outcome;
  }

  private SequenceOutcome recordIdentity(
      long[] row, int offset, int handle, long generation, long sequence, long timestampMs) {
    if (recent.wasRejected()) {
      return recordInHistory(row, offset, handle, generation, sequence, timestampMs);
    }
    if (tailEditor.isNextEvent(row, offset, handle, generation, sequence, timestampMs)) {
      tailEditor.recordNextEvent(row, offset, handle, timestampMs);
      return SequenceOutcome.NEWEST;
    }
    if (batchFormatVersion == 1) {
      return convertOutcome(
          version1.recordEvent(row, offset, handle, generation, sequence, timestampMs));
    }
    SequenceOutcome outcome =
        tailEditor.recordNearHead(row, offset, handle, generation, sequence, timestampMs);
    return outcome != null
        ? outcome
        : recordInHistory(row, offset, handle, generation, sequence, timestampMs);
  }

  private SequenceOutcome recordInHistory(
      long[] row, int offset, int handle, long generation, long sequence, long timestampMs) {
    raiseHandleLimit(handle + 1);
    if (!summaries.hasFlag(handle, SummaryTable.PRESENT)
        && Version1Tracker.hasEvents(row, offset)) {
      converter.convertSource(
          version1.decodeSource(row, offset, handle), row, offset, handle, wallClockMs);
      version1.removeSource(handle);
    }
    long pageBytes = pages.getTotalBytes();
    SequenceOutcome outcome =
        editor.recordEvent(row, offset, handle, generation, sequence, timestampMs);
    if (recent.isEnabled()
        && (outcome == SequenceOutcome.NEWEST || outcome == SequenceOutcome.LATE)
        && retention.isNearLimit(
            handle, wallClockMs - timestampMs > EventOrder.MAX_CURRENT_OFFSET_MS)) {
      recent.retryDigests.startRecording(handle);
    }
    if (pages.getTotalBytes() > pageBytes) {
      retention.reclaimPages(handle, handleLimit, wallClockMs, batchFormatVersion > 2);
    }
    return outcome;
  }

  private static SequenceOutcome convertOutcome(Version1Outcome outcome) {
    return switch (outcome) {
      case NEWEST -> SequenceOutcome.NEWEST;
      case LATE -> SequenceOutcome.LATE;
      case DUPLICATE -> SequenceOutcome.DUPLICATE;
      case CONFLICT -> SequenceOutcome.CONFLICT;
      case EXPIRED -> SequenceOutcome.EXPIRED;
    };
  }

  /** Writes what the tracker holds of one source. The caller also moves its row values. */
  public void exportSource(int handle, WireWriter output) {
    // In version 1 each marker would announce a block of one byte, which it never has.
    if (recent.hasSource(handle)) {
      recent.writeSource(handle, output.writeByte(0).writeByte(VERSION));
    }
    if (!summaries.hasFlag(handle, SummaryTable.PRESENT)) {
      version1.exportSource(handle, output);
    } else {
      createCodec().writeSource(handle, output.writeByte(0).writeByte(HISTORY_VERSION));
      recent.retryDigests.writeSource(handle, output);
    }
  }

  /**
   * Replaces the state of {@code handle} by what {@link #exportSource} wrote, in any format
   * version.
   */
  public void importSource(int handle, WireReader input) {
    removeSource(handle);
    if (skipMarker(input, VERSION)) {
      raiseHandleLimit(handle + 1);
      recent.readSource(handle, input);
    }
    if (!skipMarker(input, HISTORY_VERSION)) {
      version1.importSource(handle, input);
      return;
    }
    raiseHandleLimit(handle + 1);
    createCodec().readSource(handle, input);
    source.loadHeader(handle);
    int pageCount = pages.getLength(handle) / PageList.PAGE_BYTES;
    int expectedCount = source.countPages(source.getCount());
    if (pageCount != expectedCount) {
      throw new MalformedDataException(
          "sequence state has " + pageCount + " pages; expected " + expectedCount);
    }
    if (input.getRemaining() > 0) {
      recent.retryDigests.readSource(handle, input);
    }
  }

  private static boolean skipMarker(WireReader input, int version) {
    byte[] bytes = input.getArray();
    int position = input.getPosition();
    boolean found =
        input.getRemaining() >= 2 && bytes[position] == 0 && bytes[position + 1] == version;
    input.skipBytes(found ? 2 : 0);
    return found;
  }

  /** Frees the state of a source that left the partition. */
  public void removeSource(int handle) {
    version1.removeSource(handle);
    recent.removeSource(handle);
    headers.resizeRecord(handle, 0);
    pages.resizeRecord(handle, 0);
    rings.clearRing(handle);
    if (handle < summaries.getCapacity()) {
      summaries.setSummary(handle, 0, 0, 0, 0);
      summaries.setGapWindow(handle, 0);
    }
  }

  private SourceCodec createCodec() {
    return new SourceCodec(summaries, rings, headers, pages);
  }

  /** Writes the state of every source. Equal states give equal bytes. */
  public void writeSnapshot(WireWriter output) {
    output.writeByte(VERSION).writeVarLong(retention.sweepHandle);
    output.writeVarLong(retention.addedPageCount).writeVarLong(handleLimit);
    SourceCodec codec = createCodec();
    for (int handle = 0; handle < handleLimit; handle++) {
      codec.writeSource(handle, output);
      recent.writeSource(handle, output);
    }
    recent.retryDigests.writeSnapshot(output);
    version1.writeSnapshot(output);
  }

  /** Replaces the state of every source by a snapshot of any format version. */
  public void restoreSnapshot(WireReader input) {
    while (handleLimit > 0) {
      removeSource(--handleLimit);
    }
    retention.sweepHandle = 0;
    retention.addedPageCount = 0;
    int version =
        new WireReader(input.getArray(), input.getPosition(), input.getRemaining()).readByte();
    if (version == VERSION || version == HISTORY_VERSION) {
      input.skipBytes(1);
      retention.sweepHandle = input.readVarInt();
      retention.addedPageCount = version == VERSION ? input.readVarLong() : 0;
      raiseHandleLimit(input.readCount());
      SourceCodec codec = createCodec();
      for (int handle = 0; handle < handleLimit; handle++) {
        codec.readSource(handle, input);
        if (version == VERSION) {
          recent.readSource(handle, input);
        }
      }
      if (version == VERSION) {
        recent.retryDigests.restoreSnapshot(input, handleLimit);
      }
    } else if (version != Version1Tracker.VERSION) {
      throw new MalformedDataException(
          "sequence state has format version " + version + "; expected at most " + VERSION);
    }
    version1.restoreSnapshot(input);
  }

  /** Returns a lower bound on the heap that this tracker retains. */
  public long countMinHeapBytes() {
    return summaries.countHeapBytes()
        + rings.countHeapBytes()
        + headers.countMinHeapBytes()
        + pages.countMinHeapBytes()
        + recent.countMinHeapBytes();
  }
}
