package io.tieline.engine.sequence;

import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;

/**
 * The decoded histories of one source, in the order of their pages; a reusable work area. The
 * <i>active</i> history is the one whose head the source shows. Most sources need no record beside
 * their summary.
 */
final class SourceHeader {
  /** The current generation and the four before it. */
  private static final int MAX_GENERATION_COUNT = 5;

  private static final int MAX_HISTORY_COUNT = 2 * MAX_GENERATION_COUNT;
  private static final int COUNT_BITS = 4;
  private static final long NO_CONFLICT = -1;

  private final SummaryTable summaries;
  private final RecordStore headers;
  private final RecordStore pages;
  private final History[] histories = new History[MAX_HISTORY_COUNT + 1];
  private final WireWriter encoded = new WireWriter();
  private int handle;
  private int count;
  private int activeIndex;

  /** The head sequence of the active history at its last conflict, or {@link #NO_CONFLICT}. */
  private long conflictHeadSequence;

  /** The lowest timestamp of the conflicts below that head. */
  private long conflictTimestampMs;

  /** The timestamp of that head, or a higher one of a late event that was since saved below it. */
  private long conflictHeadTimestampMs;

  /** The highest sequence of those conflicts. */
  private long conflictSequence;

  /** The generations below this one were dropped. */
  long lowestGeneration;

  SourceHeader(SummaryTable summaries, RecordStore headers, RecordStore pages) {
    this.pages = pages;
    this.summaries = summaries;
    this.headers = headers;
    Arrays.setAll(histories, index -> new History());
  }

  /** Decodes a source's header. A source without one has no history. */
  void loadHeader(int sourceHandle) {
    handle = sourceHandle;
    count = 0;
    activeIndex = 0;
    lowestGeneration = 0;
    conflictHeadSequence = NO_CONFLICT;
    if (!summaries.hasFlag(handle, SummaryTable.PRESENT)) {
      return;
    }
    int length = headers.getLength(handle);
    if (length == 0) {
      addHistory(0, summaries.getRangeFirst(handle), summaries.getRangeMinMs(handle));
      histories[0].pageCount = pages.getLength(handle) / PageList.PAGE_BYTES;
      histories[0].timestampSequences = summaries.hasFlag(handle, SummaryTable.TIMESTAMP_SEQUENCES);
    } else {
      decodeRecord(new WireReader(headers.getArray(handle), headers.getOffset(handle), length));
    }
    getActiveHistory().tailStart = summaries.getTailStart(handle);
    getActiveHistory().usualStepMs = summaries.getUsualStepMs(handle);
  }

  private void decodeRecord(WireReader input) {
    int counts = input.readByte();
    count = counts & ((1 << COUNT_BITS) - 1);
    activeIndex = counts >> COUNT_BITS;
    if (count > MAX_HISTORY_COUNT || activeIndex >= count) {
      throw new MalformedDataException(
          "sequence state has " + count + " histories and the active index " + activeIndex);
    }
    for (int index = 0; index < count; index++) {
      histories[index].decode(index == activeIndex, input);
    }
    lowestGeneration = input.hasRemaining() ? input.readVarLong() : 0;
    if (input.hasRemaining()) {
      conflictHeadSequence = input.readVarLong();
      conflictTimestampMs = input.readVarLong();
      conflictHeadTimestampMs = input.readVarLong();
      conflictSequence = input.readVarLong();
    }
  }

  void storeHeader() {
    History active = getActiveHistory();
    TimestampBounds.Range range = active.bounds.getLastRange();
    boolean consistent = range.exactEnds && !hasConflict();
    boolean appendable =
        activeIndex == count - 1 && active.pageCount > 0 && active.slowerSinceMs == 0;
    int attributes =
        active.usualStepMs << SummaryTable.FLAG_BITS
            | SummaryTable.PRESENT
            | (active.timestampSequences ? SummaryTable.TIMESTAMP_SEQUENCES : 0)
            | (consistent ? SummaryTable.CONSISTENT : 0)
            | (appendable ? SummaryTable.APPENDABLE : 0);
    summaries.setSummary(handle, attributes, range.first, range.minMs, active.tailStart);
    if (consistent
        && count == 1
        && lowestGeneration == 0
        && active.bounds.getCount() == 1
        && active.slowerSinceMs == 0
        && active.timeDomain == History.isInTimeDomain(range.first)) {
      headers.resizeRecord(handle, 0);
    } else {
      storeRecord();
    }
  }

  private void storeRecord() {
    encoded.reset().writeByte(activeIndex << COUNT_BITS | count);
    for (int index = 0; index < count; index++) {
      histories[index].encode(index == activeIndex, encoded);
    }
    if (lowestGeneration != 0 || hasConflict()) {
      encoded.writeVarLong(lowestGeneration);
    }
    if (hasConflict()) {
      encoded.writeVarLong(conflictHeadSequence).writeVarLong(conflictTimestampMs);
      encoded.writeVarLong(conflictHeadTimestampMs).writeVarLong(conflictSequence);
    }
    headers.writeRecord(handle, encoded.getArray(), 0, encoded.getLength());
  }

  private boolean hasConflict() {
    return conflictHeadSequence != NO_CONFLICT;
  }

  /** Stores that an event at or below the head of the active history was a conflict. */
  void storeConflict(long sequence, long timestampMs) {
    History active = getActiveHistory();
    boolean contradictsNewHead =
        conflictHeadSequence != active.getHeadSequence()
            && timestampMs > active.getHeadTimestampMs();
    if (contradictsNewHead || !followsConflict(sequence, timestampMs)) {
      conflictHeadSequence = active.getHeadSequence();
      conflictHeadTimestampMs = active.getHeadTimestampMs();
      conflictTimestampMs = timestampMs;
      conflictSequence = sequence;
    }
    conflictSequence = Math.max(conflictSequence, sequence);
    storeHeader();
  }

  /** Call this for each late event of the active history, so that its resends stay duplicates. */
  void recordLateEvent(long sequence, long timestampMs) {
    if (sequence <= conflictHeadSequence) {
      conflictHeadTimestampMs = Math.max(conflictHeadTimestampMs, timestampMs);
    }
  }

  /**
   * Returns whether an event at or below the head of the active history can be a successor or a
   * resend of a conflicting one. The head must be loaded.
   */
  boolean followsConflict(long sequence, long timestampMs) {
    // A timestamp of a set clock does not continue one that counts from an epoch.
    if (sequence > conflictHeadSequence
        || timestampMs < conflictTimestampMs
        || History.isInTimeDomain(timestampMs) != History.isInTimeDomain(conflictTimestampMs)) {
      return false;
    }
    if (timestampMs == conflictTimestampMs
        && sequence - conflictSequence > EventOrder.MAX_REORDER_DISTANCE) {
      // With a stopped clock, only the distance separates a resend from a successor.
      return false;
    }
    History active = getActiveHistory();
    if (conflictHeadSequence == active.getHeadSequence()) {
      return true;
    }
    // A restarted counter that passes the former head extends its range over the conflicts.
    TimestampBounds.Range range = active.bounds.getRange(active.bounds.findRange(sequence));
    return timestampMs > conflictHeadTimestampMs
        && range.last >= conflictHeadSequence
        && range.exactEnds;
  }

  int getHandle() {
    return handle;
  }

  int getCount() {
    return count;
  }

  History getHistory(int index) {
    return histories[index];
  }

  int getActiveIndex() {
    return activeIndex;
  }

  History getActiveHistory() {
    return histories[activeIndex];
  }

  void setActiveIndex(int index) {
    activeIndex = index;
    conflictHeadSequence = NO_CONFLICT;
  }

  /** Returns the index of the history to which an event belongs, or -1. */
  int findHistory(long generation, long sequence) {
    for (int index = 0; index < count; index++) {
      if (histories[index].generation == generation
          && histories[index].timeDomain == History.isInTimeDomain(sequence)) {
        return index;
      }
    }
    return -1;
  }

  /** Adds the history of one event, and returns its index. */
  int addHistory(long generation, long sequence, long timestampMs) {
    histories[count].reset(generation, sequence, timestampMs);
    return count++;
  }

  /** Returns the number of pages of the histories below {@code endIndex}. */
  int countPages(int endIndex) {
    int pageCount = 0;
    for (int index = 0; index < endIndex; index++) {
      pageCount += histories[index].pageCount;
    }
    return pageCount;
  }

  /** Raises {@link #lowestGeneration} above the lowest generation if there is one too many. */
  void limitGenerations() {
    if (count <= MAX_GENERATION_COUNT) {
      return;
    }
    long[] generations =
        Arrays.stream(histories, 0, count)
            .mapToLong(history -> history.generation)
            .distinct()
            .sorted()
            .toArray();
    if (generations.length > MAX_GENERATION_COUNT) {
      lowestGeneration = generations[0] + 1;
    }
  }

  /** Removes an inactive history that has no page. */
  void removeHistory(int index) {
    History removed = histories[index];
    System.arraycopy(histories, index + 1, histories, index, --count - index);
    histories[count] = removed;
    activeIndex -= activeIndex > index ? 1 : 0;
  }
}
