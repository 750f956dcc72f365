package io.tieline.engine.migration.tracker;

import static io.tieline.engine.migration.tracker.PageList.ENTRIES;
import static io.tieline.engine.migration.tracker.PageList.ENTRY_LENGTH;
import static io.tieline.engine.migration.tracker.PageList.PAGE_BYTES;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/**
 * Encodes and decodes what the tracker holds of a series of sources. Each source is relative to the
 * one before it, so a counter without a gap takes about two bytes.
 */
final class SourceCodec {
  private static final int MAX_HEADER_BYTES = 4096;

  /** The bits of a source's first byte, which say which parts follow. */
  private static final int ATTRIBUTES = 1;

  private static final int FIRST_COUNTER = 2;
  private static final int FIRST_IS_TIMESTAMP = 4;
  private static final int TAIL_START = 8;
  private static final int GAP_WINDOW = 16;
  private static final int HEADER = 32;
  private static final int PAGES = 64;
  private static final int RING = 128;

  private static final int ATTRIBUTE_BYTES = Math.ceilDiv(SummaryTable.ATTRIBUTE_BITS, Byte.SIZE);

  private final SummaryTable summaries;
  private final StepRings rings;
  private final RecordStore headers;
  private final RecordStore pages;

  /** The values of the previous source. */
  private int attributes;

  private long firstCounter;
  private long rangeMinMs;
  private int stamp;

  SourceCodec(SummaryTable summaries, StepRings rings, RecordStore headers, RecordStore pages) {
    this.summaries = summaries;
    this.rings = rings;
    this.headers = headers;
    this.pages = pages;
  }

  void writeSource(int handle, WireWriter output) {
    int partsOffset = output.skipBytes(1);
    int parts = writeSummary(handle, output);
    int headerLength = headers.getLength(handle);
    if (headerLength > 0) {
      parts |= HEADER;
      output.writeVarLong(headerLength);
      output.writeRaw(headers.getArray(handle), headers.getOffset(handle), headerLength);
    }
    if (pages.getLength(handle) > 0) {
      parts |= PAGES;
      writePages(handle, output);
    }
    if (rings.hasRing(handle)) {
      parts |= RING;
      rings.writeRing(handle, output);
    }
    output.getArray()[partsOffset] = (byte) parts;
  }

  /** Returns the bits of the parts that it wrote. */
  private int writeSummary(int handle, WireWriter output) {
    int parts = 0;
    output.writeSignedVarLong(summaries.getRangeMinMs(handle) - rangeMinMs);
    rangeMinMs = summaries.getRangeMinMs(handle);
    if (summaries.getAttributes(handle) != attributes) {
      parts |= ATTRIBUTES;
      attributes = summaries.getAttributes(handle);
      output.writeUnsigned(attributes, ATTRIBUTE_BYTES);
    }
    long first = summaries.getRangeFirst(handle);
    if (first == rangeMinMs) {
      parts |= FIRST_IS_TIMESTAMP;
    } else if (first != firstCounter) {
      parts |= FIRST_COUNTER;
      output.writeSignedVarLong(first - firstCounter);
      firstCounter = first;
    }
    if (summaries.getTailStart(handle) != first) {
      parts |= TAIL_START;
      output.writeSignedVarLong(summaries.getTailStart(handle) - first);
    }
    if (summaries.getGapWindow(handle) != 0) {
      parts |= GAP_WINDOW;
      output.writeVarLong(summaries.getGapWindow(handle));
    }
    return parts;
  }

  private void writePages(int handle, WireWriter output) {
    byte[] array = pages.getArray(handle);
    int offset = pages.getOffset(handle);
    int endOffset = offset + pages.getLength(handle);
    output.writeVarLong((endOffset - offset) / PAGE_BYTES);
    for (long previous = summaries.getRangeFirst(handle);
        offset < endOffset;
        offset += PAGE_BYTES) {
      long first = PageList.readFirstSequence(array, offset);
      int pageStamp = PageList.readStamp(array, offset);
      output.writeSignedVarLong(first - previous).writeSignedVarLong(pageStamp - stamp);
      output.writeRaw(array, offset + ENTRY_LENGTH, 1 + array[offset + ENTRY_LENGTH]);
      previous = first;
      stamp = pageStamp;
    }
  }

  /** {@code handle} must have no state, and be within the summaries' capacity. */
  void readSource(int handle, WireReader input) {
    int parts = input.readByte();
    rangeMinMs += input.readSignedVarLong();
    if ((parts & ATTRIBUTES) != 0) {
      attributes = (int) input.readUnsigned(ATTRIBUTE_BYTES);
    }
    firstCounter += (parts & FIRST_COUNTER) != 0 ? input.readSignedVarLong() : 0;
    long first = (parts & FIRST_IS_TIMESTAMP) != 0 ? rangeMinMs : firstCounter;
    long tailStart = first + ((parts & TAIL_START) != 0 ? input.readSignedVarLong() : 0);
    summaries.setSummary(handle, attributes, first, rangeMinMs, tailStart);
    if ((parts & GAP_WINDOW) != 0) {
      summaries.setGapWindow(handle, input.readVarLong());
    }
    if ((parts & HEADER) != 0) {
      int length = input.readIndex(MAX_HEADER_BYTES);
      headers.writeRecord(handle, input.getArray(), input.skipBytes(length), length);
    }
    if ((parts & PAGES) != 0) {
      readPages(handle, input);
    }
    if ((parts & RING) != 0) {
      if (handle >= rings.getCapacity()) {
        rings.setCapacity(summaries.getCapacity());
      }
      rings.readRing(handle, input);
    }
  }

  private void readPages(int handle, WireReader input) {
    int count = input.readIndex(GapRetention.MAX_PAGE_COUNT + 1L);
    pages.resizeRecord(handle, count * PAGE_BYTES);
    long first = summaries.getRangeFirst(handle);
    for (int index = 0; index < count; index++) {
      byte[] array = pages.getArray(handle);
      int offset = pages.getOffset(handle) + index * PAGE_BYTES;
      first += input.readSignedVarLong();
      stamp += (int) input.readSignedVarLong();
      int length = input.readIndex(PAGE_BYTES - ENTRIES + 1);
      PageList.writePageHeader(array, offset, first, stamp, length);
      System.arraycopy(input.getArray(), input.skipBytes(length), array, offset + ENTRIES, length);
    }
  }
}
