package io.tieline.store;

import io.tieline.runtime.disk.FileOperations;
import java.util.LinkedHashMap;

/**
 * Keeps the most recently read page indexes and pages, each within {@code maxBytes}, for one
 * thread.
 */
public final class IndexCache {
  private static final int ENTRY_OVERHEAD_BYTES = 256;

  private final long maxBytes;
  private final LinkedHashMap<SegmentName, PageIndex> indexes = new LinkedHashMap<>();
  private final PageCache pages;
  private long byteCount;

  public IndexCache(long maxBytes) {
    this.maxBytes = maxBytes;
    pages = new PageCache(maxBytes);
  }

  public SegmentReader openSegment(FileOperations files, Segment segment) {
    String fileName = segment.getFileName();
    PageIndex index = indexes.get(segment.getName());
    if (index == null) {
      index = SegmentReader.readIndex(files, fileName);
      byteCount += ENTRY_OVERHEAD_BYTES + index.getByteCount();
    }
    indexes.putLast(segment.getName(), index);
    while (byteCount > maxBytes) {
      byteCount -= ENTRY_OVERHEAD_BYTES + indexes.pollFirstEntry().getValue().getByteCount();
    }
    return new SegmentReader(files, fileName, index, pages);
  }
}
