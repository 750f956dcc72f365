package io.tieline.engine.migration.tracker;

import static io.tieline.engine.migration.tracker.PageList.PAGE_BYTES;

import java.util.concurrent.TimeUnit;

/**
 * Limits the pages of a partition's sources by dropping their gaps.
 *
 * <p>Every gap is kept for an hour after its page's last change, and a long one for seven days.
 * Only a source above its limit loses detail earlier, oldest first: usual steps, in which no
 * reading is missing, then short gaps, then long ones.
 *
 * <p>There is no timer. An event that adds a page compacts a few pages of its own source and of the
 * next sources in turn, so the work follows the allocations and never falls due for all sources at
 * once.
 */
final class GapRetention {
  /** A gap of at least this duration is long. */
  static final long LONG_GAP_MS = 60_000;

  /** The cap per source: 64 KiB. */
  static final int MAX_PAGE_COUNT = 1024;

  private static final int MAX_COMPACTIONS_PER_VISIT = 8;
  private static final int SWEPT_SOURCES_PER_PAGE = 2;

  /**
   * A visit scans all pages of its source. With n times this many, only one visit in n takes place,
   * and it may compact n times as many pages.
   */
  private static final int SCANNED_PAGES_PER_VISIT = 64;

  /**
   * From here, a growing source has the time to compact each of its pages before it reaches the
   * cap.
   */
  private static final int SOFT_PAGE_LIMIT =
      MAX_PAGE_COUNT - MAX_PAGE_COUNT / MAX_COMPACTIONS_PER_VISIT;

  /** From at most this many pages, a source's unanswered events do not reach the soft limit. */
  private static final int MAX_SAFE_PAGE_COUNT = 64;

  /** A source's share of the partition's budget, and its limit while that budget is exceeded. */
  private static final int RESERVED_PAGE_COUNT = 8;

  /**
   * The budget beyond the sources' shares. No gap is dropped for its age while half of it is free.
   */
  static final long SHARED_BYTES = 16 << 20;

  private static final long MAX_USUAL_STEP_MS = TimeUnit.HOURS.toMillis(1);
  private static final long SHORT_RETENTION_MINUTES = TimeUnit.HOURS.toMinutes(1);
  private static final long LONG_RETENTION_MINUTES = TimeUnit.DAYS.toMinutes(7);

  /** A page's stamp has the Unix minute of its last change, and in these low bits its level. */
  private static final int LEVEL_BITS = 2;

  private static final int LEVEL_MASK = (1 << LEVEL_BITS) - 1;

  /** The levels say what was dropped from a page. Each includes the ones before it. */
  private static final int NOTHING = 0;

  private static final int USUAL_STEPS = 1;
  private static final int SHORT_GAPS = 2;
  private static final int LONG_GAPS = 3;

  private final SummaryTable summaries;
  private final RecordStore pageStore;
  private final SourceHeader source;
  private final PageList pages;
  private final StepList steps = new StepList();

  /** The page that was compacted last, and its stamp before that. */
  private int compactedHistoryIndex;

  private int compactedPageIndex;
  private int compactedStamp;

  /** The last handle that the sweep visited. Replicated state. */
  int sweepHandle;

  /** The number of events that have added a page, from format version 3 on. Replicated state. */
  long addedPageCount;

  GapRetention(SummaryTable summaries, RecordStore headerStore, RecordStore pageStore) {
    this.summaries = summaries;
    this.pageStore = pageStore;
    source = new SourceHeader(summaries, headerStore, pageStore);
    pages = new PageList(pageStore, source);
  }

  /** Returns the stamp of a page that an event changes at {@code wallClockMs}. */
  static int createStamp(long wallClockMs) {
    return (int) TimeUnit.MILLISECONDS.toMinutes(wallClockMs) << LEVEL_BITS | NOTHING;
  }

  /**
   * Call this after storing a source that gained a page. All handles are below {@code handleLimit}.
   *
   * @param amortized false for an event of format version 2, which scans for each compaction
   */
  void reclaimPages(int handle, int handleLimit, long wallClockMs, boolean amortized) {
    addedPageCount += amortized ? 1 : 0;
    long minute = TimeUnit.MILLISECONDS.toMinutes(wallClockMs);
    compactSource(handle, minute, amortized);
    for (int index = 0; index < SWEPT_SOURCES_PER_PAGE; index++) {
      sweepHandle = sweepHandle + 1 < handleLimit ? sweepHandle + 1 : 0;
      compactSource(sweepHandle, minute, amortized);
    }
  }

  /**
   * Returns whether a limit may compact the page of a new event of {@code handle} before its retry.
   *
   * @param delayed whether the event is not current. Otherwise the partition's budget is ignored,
   *     because few of its source's events are unanswered, and the reserved pages hold those.
   */
  boolean isNearLimit(int handle, boolean delayed) {
    return countPages(handle) > MAX_SAFE_PAGE_COUNT
        || (delayed && pageStore.getTotalBytes() > getBudgetBytes() - SHARED_BYTES / 4);
  }

  private long getBudgetBytes() {
    return SHARED_BYTES + (long) summaries.getSourceCount() * RESERVED_PAGE_COUNT * PAGE_BYTES;
  }

  private void compactSource(int handle, long minute, boolean amortized) {
    long totalBytes = pageStore.getTotalBytes();
    if (countPages(handle) <= (totalBytes > SHARED_BYTES / 2 ? 1 : SOFT_PAGE_LIMIT)) {
      return;
    }
    int visitInterval = amortized ? Math.ceilDiv(countPages(handle), SCANNED_PAGES_PER_VISIT) : 1;
    if (DigestTable.mixBits(addedPageCount) % visitInterval != 0
        && countPages(handle) <= MAX_PAGE_COUNT) {
      return;
    }
    int pageLimit = totalBytes > getBudgetBytes() ? RESERVED_PAGE_COUNT : SOFT_PAGE_LIMIT;
    source.loadHeader(handle);
    int compactionCount = 0;
    int maxCount = MAX_COMPACTIONS_PER_VISIT * visitInterval;
    while ((compactionCount < maxCount || countPages(handle) > MAX_PAGE_COUNT)
        && compactNextPage(minute, countPages(handle) > pageLimit)) {
      compactionCount++;
      while (amortized
          && compactionCount < maxCount
          && compactFollowingPage(minute, countPages(handle) > pageLimit)) {
        compactionCount++;
      }
    }
    if (compactionCount > 0) {
      source.storeHeader();
    }
  }

  private int countPages(int handle) {
    return pageStore.getLength(handle) / PAGE_BYTES;
  }

  /**
   * Compacts a page whose retention has ended, or else, if {@code overLimit}, the oldest of the
   * pages with the most detail. Returns whether there was one. A history's last page is spared
   * while it is young, because it decides the retries of recent events.
   */
  private boolean compactNextPage(long minute, boolean overLimit) {
    long lowestRank = Long.MAX_VALUE;
    int lowestHistoryIndex = -1;
    int lowestPageIndex = -1;
    for (int historyIndex = 0; historyIndex < source.getCount(); historyIndex++) {
      pages.selectHistory(historyIndex);
      for (int index = 0, count = pages.getCount(); index < count; index++) {
        int stamp = pages.getStamp(index);
        int dueLevel = computeDueLevel(minute - (stamp >> LEVEL_BITS));
        if (dueLevel > (stamp & LEVEL_MASK)) {
          compactPage(historyIndex, index, dueLevel);
          return true;
        }
        long rank = ((long) (stamp & LEVEL_MASK) << Integer.SIZE) + stamp;
        if (rank < lowestRank && (stamp & LEVEL_MASK) < LONG_GAPS && index + 1 < count) {
          lowestRank = rank;
          lowestHistoryIndex = historyIndex;
          lowestPageIndex = index;
        }
      }
    }
    if (!overLimit || lowestPageIndex < 0) {
      return false;
    }
    pages.selectHistory(lowestHistoryIndex);
    compactPage(lowestHistoryIndex, lowestPageIndex, getLevel(lowestPageIndex) + 1);
    return true;
  }

  /**
   * Compacts a page just after the last compacted one, if its retention has ended or it has the
   * same rank. Returns whether there was one.
   */
  private boolean compactFollowingPage(long minute, boolean overLimit) {
    // Merges and splits have moved the following page by at most one index.
    int endIndex = Math.min(compactedPageIndex + 3, pages.getCount() - 1);
    for (int index = compactedPageIndex; index < endIndex; index++) {
      int stamp = pages.getStamp(index);
      int level = stamp & LEVEL_MASK;
      int dueLevel = computeDueLevel(minute - (stamp >> LEVEL_BITS));
      if (dueLevel > level || (overLimit && stamp == compactedStamp)) {
        compactPage(compactedHistoryIndex, index, Math.max(dueLevel, level + 1));
        return true;
      }
    }
    return false;
  }

  private static int computeDueLevel(long ageMinutes) {
    if (ageMinutes > LONG_RETENTION_MINUTES) {
      return LONG_GAPS;
    }
    return ageMinutes > SHORT_RETENTION_MINUTES ? SHORT_GAPS : NOTHING;
  }

  /** Raises the level of a page of the selected history, and merges it with like neighbours. */
  private void compactPage(int historyIndex, int index, int level) {
    compactedHistoryIndex = historyIndex;
    compactedPageIndex = index;
    compactedStamp = pages.getStamp(index);
    pages.readPages(index, 1, steps);
    dropSteps(source.getHistory(historyIndex), level);
    pages.writePage(index, steps, (pages.getStamp(index) & ~LEVEL_MASK) | level);
    if (index + 1 < pages.getCount() && getLevel(index + 1) > NOTHING) {
      mergeWithNext(index);
    }
    if (index > 0 && getLevel(index - 1) > NOTHING) {
      mergeWithNext(index - 1);
    }
  }

  private void dropSteps(History history, int level) {
    if (level == USUAL_STEPS) {
      steps.dropSteps(1, findMaxUsualStep(history), TailTable.MAX_JITTER_REPEAT_COUNT);
    } else if (level == SHORT_GAPS) {
      steps.dropSteps(
          1, history.timestampSequences ? LONG_GAP_MS - 1 : Long.MAX_VALUE, Long.MAX_VALUE);
    } else {
      long span = steps.getLast() - steps.getFirst();
      steps.reset(steps.getFirst());
      steps.appendSteps(StepList.UNKNOWN, span, 1);
    }
  }

  /** A source that is too slow for a ring has no usual step, so the page's shortest one serves. */
  private long findMaxUsualStep(History history) {
    return history.usualStepMs == 0 && history.timestampSequences
        ? steps.findShortestStep(MAX_USUAL_STEP_MS) * 3 / 2
        : history.usualStepMs * 3L / 2;
  }

  private void mergeWithNext(int index) {
    if (pages.canMergeWithNext(index)) {
      int stamp = Math.max(pages.getStamp(index), pages.getStamp(index + 1)) & ~LEVEL_MASK;
      int level = Math.min(getLevel(index), getLevel(index + 1));
      pages.readPages(index, 2, steps);
      pages.removePages(index + 1, 1);
      pages.writePage(index, steps, stamp | level);
    }
  }

  private int getLevel(int index) {
    return pages.getStamp(index) & LEVEL_MASK;
  }
}
