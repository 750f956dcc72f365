package io.tieline.engine.sequence;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * A flyweight over the pages of one history, which hold its steps below the tail in ascending
 * order. A page ends at the sequence at which the next one starts. A look-up is a binary search,
 * and a change decodes and encodes one page, whatever the history's length.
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

  private final RecordStore pages;
  private final SourceHeader source;
  private final WireWriter encoded = new WireWriter();
  private int historyIndex;
  private int firstIndex;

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
   * Decodes the last page that does not start above {@code sequence}, or else the first one, and
   * returns its index. Without pages, {@code steps} gets only the tail's start, and {@link
   * #writePage} adds the page.
   */
  int readPageOf(long sequence, StepList steps) {
    if (getCount() == 0) {
      steps.reset(source.getHistory(historyIndex).tailStart);
      return 0;
    }
    byte[] array = getArray();
    int offset = getOffset(0);
    int low = 0;
    for (int high = getCount() - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (readFirstSequence(array, offset + middle * PAGE_BYTES) <= sequence) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    readPages(low, 1, steps);
    return low;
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
      steps.decodeEntries(new WireReader(array, offset + ENTRIES, array[offset + ENTRY_LENGTH]));
    }
  }

  /**
   * Adds {@code steps}, which start where the last page ends.
   *
   * @param scratch is overwritten
   */
  void appendSteps(StepList steps, StepList scratch, int stamp) {
    if (steps.getCount() == 0) {
      return;
    }
    if (getCount() == 0) {
      insertPage(0);
      writeEntries(0, steps, MAX_ENTRY_LENGTH, stamp);
      return;
    }
    if (!appendInPlace(steps, scratch, stamp)) {
      readPages(getCount() - 1, 1, scratch);
      scratch.appendList(steps);
      writeEntries(getCount() - 1, scratch, MAX_ENTRY_LENGTH, stamp);
    }
  }

  /**
   * Decodes only the last entry, with which {@code steps} may merge. Returns false if the page is
   * full.
   */
  private boolean appendInPlace(StepList steps, StepList scratch, int stamp) {
    byte[] array = getArray();
    int offset = getOffset(getCount() - 1);
    int endOffset = offset + ENTRIES + array[offset + ENTRY_LENGTH];
    int entryOffset = StepList.findLastEntry(array, offset + ENTRIES, endOffset);
    scratch.reset(0);
    scratch.decodeEntries(new WireReader(array, entryOffset, endOffset - entryOffset));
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
      StepList.encodeEntry(StepList.UNKNOWN, runSpan, 1, encoded);
    } else if (runSpan > 0) {
      StepList.encodeEntry(StepList.EXACT, runStep, runSpan / runStep, encoded);
    }
    StepList.encodeEntry(StepList.EXACT, gapStep, 1, encoded);
    byte[] array = pages.getArray(handle);
    int offset = pages.getOffset(handle) + pages.getLength(handle) - PAGE_BYTES;
    if (array[offset + ENTRY_LENGTH] + encoded.getLength() > MAX_ENTRY_LENGTH) {
      return false;
    }
    storeEncodedEntries(array, offset, offset + ENTRIES + array[offset + ENTRY_LENGTH], stamp);
    return true;
  }

  /** Replaces a page by {@code steps}. If they do not fit, it is split with room in each part. */
  void writePage(int index, StepList steps, int stamp) {
    if (getCount() == 0) {
      insertPage(0);
    }
    if (encodeEntries(steps, 0, MAX_ENTRY_LENGTH) == steps.getCount()) {
      storeEncodedPage(index, steps.getFirst(), stamp);
    } else {
      writeEntries(index, steps, MAX_ENTRY_LENGTH * 2 / 3, stamp);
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
