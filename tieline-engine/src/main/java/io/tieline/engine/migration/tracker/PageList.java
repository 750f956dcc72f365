package io.tieline.engine.migration.tracker;

import io.tieline.runtime.wire.WireWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * A flyweight over the pages of one history, which hold its steps below the tail in ascending
 * order. A page ends at the sequence at which the next one starts. A look-up searches the pages,
 * and a change rewrites one of them, whatever the history's length.
 */
final class PageList {
  static final int PAGE_BYTES = 64;

  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  /** The byte offsets in a page, which starts with its first sequence. */
  private static final int STAMP = 8;

  static final int ENTRY_LENGTH = 12;
  static final int ENTRIES = 13;
  private static final int MAX_ENTRY_LENGTH = PAGE_BYTES - ENTRIES;

  /** A split fills each part to at most this, which leaves room for more late events. */
  private static final int SPLIT_ENTRY_LENGTH = MAX_ENTRY_LENGTH * 2 / 3;

  /** A search interpolates this many times, which saves cache misses, and then bisects. */
  private static final int INTERPOLATION_COUNT = 4;

  private final RecordStore pages;
  private final SourceHeader source;
  private final WireWriter encoded = new WireWriter();
  private final EntryCursor cursor = new EntryCursor();
  private final StepList scratch = new StepList();
  private int historyIndex;
  private int firstIndex;

  /** Where the entries are that {@link #readEntriesAround} decoded. */
  private int foundPageIndex;

  private int foundStartOffset;
  private int foundEndOffset;

  PageList(RecordStore pages, SourceHeader source) {
    this.pages = pages;
    this.source = source;
  }

  void selectHistory(int index) {
    historyIndex = index;
    firstIndex = source.countPages(index);
  }

  int getCount() {
    return source.getHistory(historyIndex).pageCount;
  }

  /** Returns the value that {@link GapRetention} keeps with a page. */
  int getStamp(int index) {
    return readStamp(getArray(), getOffset(index));
  }

  /**
   * Decodes the entry that holds {@code sequence}, or else the first one, and its neighbours in the
   * same page. There must be a page.
   */
  void readEntriesAround(long sequence, StepList steps) {
    byte[] array = getArray();
    foundPageIndex = findPage(array, getOffset(0), sequence);
    int offset = getOffset(foundPageIndex);
    int endOffset = offset + ENTRIES + array[offset + ENTRY_LENGTH];
    long entryStart = readFirstSequence(array, offset);
    long first = entryStart;
    foundStartOffset = offset + ENTRIES;
    cursor.offset = foundStartOffset;
    while (true) {
      int entryOffset = cursor.offset;
      long entryEnd = entryStart + cursor.readEntry(array);
      if (entryEnd >= sequence || cursor.offset >= endOffset) {
        break;
      }
      foundStartOffset = entryOffset;
      first = entryStart;
      entryStart = entryEnd;
    }
    if (cursor.offset < endOffset) {
      cursor.readEntry(array);
    }
    foundEndOffset = cursor.offset;
    steps.reset(first);
    decodeEntries(array, foundStartOffset, foundEndOffset, steps);
  }

  /** Returns the index of the last page that does not start above {@code sequence}, or 0. */
  private int findPage(byte[] array, int offset, long sequence) {
    History history = source.getHistory(historyIndex);
    long lowSequence = history.bounds.getRange(0).first;
    long endSequence = history.tailStart;
    int low = 0;
    for (int end = getCount(), probeCount = 0; end - low > 1; probeCount++) {
      double share =
          probeCount < INTERPOLATION_COUNT
              ? (double) (sequence - lowSequence) / (endSequence - lowSequence)
              : 0.5;
      int middle = low + Math.clamp((long) (share * (end - low)), 1, end - low - 1);
      long first = readFirstSequence(array, offset + middle * PAGE_BYTES);
      if (first <= sequence) {
        low = middle;
        lowSequence = first;
      } else {
        end = middle;
        endSequence = first;
      }
    }
    return low;
  }

  /** Replaces what {@link #readEntriesAround} has just decoded by {@code steps}. */
  void replaceFoundEntries(StepList steps, int stamp) {
    byte[] array = getArray();
    int offset = getOffset(foundPageIndex);
    int endOffset = offset + ENTRIES + array[offset + ENTRY_LENGTH];
    long first = Math.min(steps.getFirst(), readFirstSequence(array, offset));
    encodeEntries(steps, 0, Integer.MAX_VALUE);
    encoded.writeRaw(array, foundEndOffset, endOffset - foundEndOffset);
    if (foundStartOffset + encoded.getLength() <= offset + PAGE_BYTES) {
      LONG.set(array, offset, first);
      storeEncodedEntries(array, offset, foundStartOffset, stamp);
    } else {
      scratch.reset(first);
      decodeEntries(array, offset + ENTRIES, foundStartOffset, scratch);
      decodeEntries(encoded.getArray(), 0, encoded.getLength(), scratch);
      writeEntries(foundPageIndex, scratch, SPLIT_ENTRY_LENGTH, stamp);
    }
  }

  private void decodeEntries(byte[] array, int startOffset, int endOffset, StepList steps) {
    for (cursor.offset = startOffset; cursor.offset < endOffset; ) {
      cursor.readEntry(array);
      steps.appendSteps(cursor.kind, cursor.step, cursor.repeatCount);
    }
  }

  /** Returns whether the entries of a page and of the next one fit in one page. */
  boolean canMergeWithNext(int index) {
    byte[] array = getArray();
    return array[getOffset(index) + ENTRY_LENGTH] + array[getOffset(index + 1) + ENTRY_LENGTH]
        <= MAX_ENTRY_LENGTH;
  }

  /** Replaces the content of {@code steps} by that of {@code count} pages from {@code index} on. */
  void readPages(int index, int count, StepList steps) {
    byte[] array = getArray();
    int offset = getOffset(index);
    steps.reset(readFirstSequence(array, offset));
    for (int endOffset = offset + count * PAGE_BYTES; offset < endOffset; offset += PAGE_BYTES) {
      decodeEntries(
          array, offset + ENTRIES, offset + ENTRIES + array[offset + ENTRY_LENGTH], steps);
    }
  }

  /** Adds {@code steps}, which start where the last page ends. */
  void appendSteps(StepList steps, int stamp) {
    if (steps.getCount() == 0) {
      return;
    }
    if (getCount() == 0) {
      insertPage(0);
      writeEntries(0, steps, MAX_ENTRY_LENGTH, stamp);
      return;
    }
    if (!appendInPlace(steps, stamp)) {
      readPages(getCount() - 1, 1, scratch);
      scratch.appendList(steps);
      writeEntries(getCount() - 1, scratch, MAX_ENTRY_LENGTH, stamp);
    }
  }

  /**
   * Decodes only the last entry, with which {@code steps} may merge. Returns false if the page is
   * full.
   */
  private boolean appendInPlace(StepList steps, int stamp) {
    byte[] array = getArray();
    int offset = getOffset(getCount() - 1);
    int endOffset = offset + ENTRIES + array[offset + ENTRY_LENGTH];
    int entryOffset = offset + ENTRIES;
    for (cursor.offset = entryOffset; cursor.offset < endOffset; cursor.readEntry(array)) {
      entryOffset = cursor.offset;
    }
    scratch.reset(0);
    decodeEntries(array, entryOffset, endOffset, scratch);
    scratch.appendList(steps);
    if (encodeEntries(scratch, 0, offset + PAGE_BYTES - entryOffset) < scratch.getCount()) {
      return false;
    }
    storeEncodedEntries(array, offset, entryOffset, stamp);
    return true;
  }

  /**
   * Adds a run and then a gap to the last page of {@code handle}, whose header need not be loaded.
   * Returns false if that page is full.
   *
   * @param runStep the constant step of the run, or 0 if only its ends are known
   */
  boolean appendGap(int handle, long runSpan, int runStep, int gapStep, int stamp) {
    encoded.reset();
    if (runSpan > 0 && runStep == 0) {
      EntryCursor.writeEntry(StepList.UNKNOWN, runSpan, 1, encoded);
    } else if (runSpan > 0) {
      EntryCursor.writeEntry(StepList.EXACT, runStep, runSpan / runStep, encoded);
    }
    EntryCursor.writeEntry(StepList.EXACT, gapStep, 1, encoded);
    byte[] array = pages.getArray(handle);
    int offset = pages.getOffset(handle) + pages.getLength(handle) - PAGE_BYTES;
    if (array[offset + ENTRY_LENGTH] + encoded.getLength() > MAX_ENTRY_LENGTH) {
      return false;
    }
    storeEncodedEntries(array, offset, offset + ENTRIES + array[offset + ENTRY_LENGTH], stamp);
    return true;
  }

  /** Replaces a page by {@code steps}. If they do not fit, it is split. */
  void writePage(int index, StepList steps, int stamp) {
    if (encodeEntries(steps, 0, MAX_ENTRY_LENGTH) == steps.getCount()) {
      storeEncodedPage(index, steps.getFirst(), stamp);
    } else {
      writeEntries(index, steps, SPLIT_ENTRY_LENGTH, stamp);
    }
  }

  /** Fills the page {@code index}, and as many new ones as needed, to at most {@code maxLength}. */
  private void writeEntries(int index, StepList steps, int maxLength, int stamp) {
    long firstSequence = steps.getFirst();
    for (int entryIndex = 0, pageIndex = index; entryIndex < steps.getCount(); pageIndex++) {
      if (pageIndex > index) {
        insertPage(pageIndex);
      }
      int endIndex = encodeEntries(steps, entryIndex, maxLength);
      storeEncodedPage(pageIndex, firstSequence, stamp);
      for (; entryIndex < endIndex; entryIndex++) {
        firstSequence += steps.getSpan(entryIndex);
      }
    }
  }

  /** Encodes the entries from {@code startIndex} on that fit, and returns the next one's index. */
  private int encodeEntries(StepList steps, int startIndex, int maxLength) {
    encoded.reset();
    for (int index = startIndex; index < steps.getCount(); index++) {
      int length = encoded.getLength();
      steps.encodeEntry(index, encoded);
      if (encoded.getLength() > maxLength) {
        encoded.truncate(length);
        return index;
      }
    }
    return steps.getCount();
  }

  private void storeEncodedPage(int index, long firstSequence, int stamp) {
    byte[] array = getArray();
    int offset = getOffset(index);
    LONG.set(array, offset, firstSequence);
    storeEncodedEntries(array, offset, offset + ENTRIES, stamp);
  }

  /** Replaces the entries of the page at {@code offset} from {@code entryOffset} on. */
  private void storeEncodedEntries(byte[] array, int offset, int entryOffset, int stamp) {
    INT.set(array, offset + STAMP, stamp);
    array[offset + ENTRY_LENGTH] = (byte) (entryOffset + encoded.getLength() - offset - ENTRIES);
    System.arraycopy(encoded.getArray(), 0, array, entryOffset, encoded.getLength());
  }

  private void insertPage(int index) {
    int length = pages.getLength(source.getHandle());
    pages.resizeRecord(source.getHandle(), length + PAGE_BYTES);
    movePages(index, index + 1, length);
    source.getHistory(historyIndex).pageCount++;
  }

  void removePages(int index, int count) {
    if (count > 0) {
      int length = pages.getLength(source.getHandle());
      movePages(index + count, index, length);
      pages.resizeRecord(source.getHandle(), length - count * PAGE_BYTES);
      source.getHistory(historyIndex).pageCount -= count;
    }
  }

  /** Moves the source's pages from {@code fromIndex} up to the byte {@code recordLength}. */
  private void movePages(int fromIndex, int toIndex, int recordLength) {
    byte[] array = getArray();
    System.arraycopy(
        array,
        getOffset(fromIndex),
        array,
        getOffset(toIndex),
        recordLength - (firstIndex + fromIndex) * PAGE_BYTES);
  }

  private byte[] getArray() {
    return pages.getArray(source.getHandle());
  }

  private int getOffset(int index) {
    return pages.getOffset(source.getHandle()) + (firstIndex + index) * PAGE_BYTES;
  }

  static long readFirstSequence(byte[] array, int offset) {
    return (long) LONG.get(array, offset);
  }

  static int readStamp(byte[] array, int offset) {
    return (int) INT.get(array, offset + STAMP);
  }

  static void writePageHeader(
      byte[] array, int offset, long firstSequence, int stamp, int entryLength) {
    LONG.set(array, offset, firstSequence);
    INT.set(array, offset + STAMP, stamp);
    array[offset + ENTRY_LENGTH] = (byte) entryLength;
  }
}
