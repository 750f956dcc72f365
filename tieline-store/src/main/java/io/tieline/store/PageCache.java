package io.tieline.store;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The most recently read pages, verified and with their headers decoded. Neighbouring sources
 * restart, resend and catch up together, but each in another look-up.
 */
final class PageCache {
  /** A typical page with its decoder. */
  private static final int PAGE_BYTES = 16 << 10;

  private static final int MAX_PAGE_COUNT = 2_048;

  private record Key(PageIndex index, int page) {}

  private final long maxPageCount;
  private final SequencedMap<Key, PageDecoder> pages = new LinkedHashMap<>(16, 0.75f, true);

  PageCache(long maxBytes) {
    maxPageCount = Math.min(MAX_PAGE_COUNT, maxBytes / PAGE_BYTES);
  }

  @Nullable PageDecoder findPage(PageIndex index, int page) {
    return pages.get(new Key(index, page));
  }

  void addPage(PageIndex index, int page, PageDecoder decoder) {
    pages.put(new Key(index, page), decoder);
    if (pages.size() > maxPageCount) {
      pages.pollFirstEntry();
    }
  }
}
