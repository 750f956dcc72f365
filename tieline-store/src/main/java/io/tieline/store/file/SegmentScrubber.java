package io.tieline.store.file;

import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import io.tieline.store.SegmentName;
import java.util.LinkedHashSet;
import java.util.NavigableSet;
import org.jspecify.annotations.Nullable;

/**
 * Verifies a node's files from the newest to the oldest at a limited rate, so that a corrupt copy
 * is replaced while other nodes still have intact ones.
 */
public final class SegmentScrubber {
  private static final long BYTES_PER_SECOND = 4 << 20;
  private static final long MIN_STEP_NS = 50_000_000;

  /** The least time between the starts of two passes. */
  private static final int PASS_INTERVAL_MS = 60_000;

  private static final long RECHECK_INTERVAL_NS = 5_000_000_000L;
  private static final int MAX_SUSPECT_COUNT = 64;

  private final EventLoop loop;
  private final SegmentFiles files;
  private final SegmentInventory inventory;
  private final Timer timer;
  private final LinkedHashSet<SegmentName> suspects = new LinkedHashSet<>();
  private @Nullable SegmentName passCursor;
  private @Nullable SegmentName recheckCursor;
  private long nextPassNs;
  private long nextRecheckNs;
  private boolean verifying;

  public SegmentScrubber(EventLoop loop, SegmentFiles files) {
    this.loop = loop;
    this.files = files;
    inventory = files.getInventory();
    timer = loop.createTimer(this::verifyNextFile);
    timer.scheduleBy(loop.getNowNs() + MIN_STEP_NS);
  }

  /** Verifies a file out of turn, because another node's copy of it had a wrong checksum. */
  void addSuspect(SegmentName name) {
    if (suspects.size() < MAX_SUSPECT_COUNT && inventory.getIntactLength(name) >= 0) {
      suspects.add(name);
      timer.scheduleBy(loop.getNowNs());
    }
  }

  private void verifyNextFile() {
    if (verifying) {
      return;
    }
    SegmentName name = selectFile();
    if (name == null) {
      timer.scheduleBy(Math.min(nextPassNs, nextRecheckNs));
      return;
    }
    long durationNs = inventory.getIntactLength(name) * 1_000_000_000 / BYTES_PER_SECOND;
    verifying = true;
    files.verifyFile(
        name,
        () -> {
          verifying = false;
          timer.scheduleBy(
              loop.getNowNs() + Math.max(MIN_STEP_NS, suspects.isEmpty() ? durationNs : 0));
        });
  }

  private @Nullable SegmentName selectFile() {
    if (!suspects.isEmpty()) {
      return suspects.removeFirst();
    }
    if (loop.getNowNs() >= nextRecheckNs) {
      nextRecheckNs = loop.getNowNs() + RECHECK_INTERVAL_NS;
      recheckCursor = findOlderName(inventory.getCorruptNames(), recheckCursor);
      if (recheckCursor != null) {
        return recheckCursor;
      }
    }
    if (passCursor == null) {
      if (loop.getNowNs() < nextPassNs) {
        return null;
      }
      nextPassNs = loop.getNowNs() + loop.varyConstant(PASS_INTERVAL_MS, 1_000, 5_000) * 1_000_000L;
    }
    passCursor = findOlderName(inventory.getNames(), passCursor);
    return passCursor;
  }

  /** Returns the name before {@code cursor}, or the last one if {@code cursor} is null. */
  private static @Nullable SegmentName findOlderName(
      NavigableSet<SegmentName> names, @Nullable SegmentName cursor) {
    return cursor != null ? names.lower(cursor) : names.isEmpty() ? null : names.last();
  }
}
