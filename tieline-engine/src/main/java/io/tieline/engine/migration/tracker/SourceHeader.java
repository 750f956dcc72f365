package io.tieline.engine.migration.tracker;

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

  private final SummaryTable summaries;
  private final RecordStore headers;
  private final RecordStore pages;
  private final History[] histories = new History[MAX_HISTORY_COUNT + 1];
  private final WireWriter encoded = new WireWriter();
  private int handle;
  private int count;
  private int activeIndex;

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
  }

  void storeHeader() {
    History active = getActiveHistory();
    TimestampBounds.Range range = active.bounds.getLastRange();
    boolean consistent = range.exactEnds && active.conflicts.isEmpty();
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
    if (lowestGeneration != 0) {
      encoded.writeVarLong(lowestGeneration);
    }
    headers.writeRecord(handle, encoded.getArray(), 0, encoded.getLength());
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
    if (histories[index].generation > getActiveHistory().generation) {
      Arrays.stream(histories, 0, count).forEach(history -> history.conflicts.endRestart());
    }
    activeIndex = index;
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

  /** Returns whether there are generations below the active one, and all end before a time. */
  boolean followsFormerGeneration(long timestampMs) {
    long endMs = -1;
    for (int index = 0; index < count; index++) {
      if (histories[index].generation < getActiveHistory().generation) {
        endMs = Math.max(endMs, histories[index].getHeadTimestampMs());
      }
    }
    return endMs >= 0 && endMs < timestampMs;
  }

  /**
   * Returns whether an event lies in the gap of the active counter that spans a boundary of the
   * domains, by its sequence and its timestamp.
   */
  boolean isInGapBetweenDomains(long sequence, long timestampMs) {
    History active = getActiveHistory();
    TimestampBounds.Range upper = active.bounds.getRange(0);
    return sequence != timestampMs
        && !active.hasTimestampHead()
        && sequence < upper.last
        && timestampMs < upper.maxMs
        && Arrays.stream(histories, 0, count)
            .anyMatch(lower ->
                lower.generation == active.generation
                    && lower.getHeadSequence() < sequence
                    && lower.getHeadTimestampMs() <= timestampMs);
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
