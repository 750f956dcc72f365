package io.tieline.protocol.ingest;

import io.tieline.runtime.CacheBudget;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.HeapShare;
import io.tieline.runtime.Timer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The ids of one type that every site lacks at one set of topology versions. It lets the resend of
 * a request continue where the look-ups of the last attempt ran out of time.
 *
 * <p>A topology change can add any of the ids, and this router's map may not show that yet. A
 * request therefore uses the ids only after one of its own look-ups has returned the same versions.
 */
final class UnknownSources {
  /** Above what the ids of the largest request take. */
  private static final long MAX_BYTES = 92 << 20;

  private static final long IDLE_TIMEOUT_NS = 60_000_000_000L;

  private final EventLoop loop;
  private final Timer expiryTimer;
  private final CacheBudget budget;
  private @Nullable SourceTable ids;
  private List<Long> topologyVersions = List.of();

  private long lastUseNs;

  UnknownSources(EventLoop loop) {
    this.loop = loop;
    budget = new CacheBudget(loop, HeapShare.UNKNOWN_IDS, this::clearIds);
    expiryTimer = loop.createTimer(this::expireIds);
  }

  /** Adds an id, and drops those that were absent at other versions. */
  void addId(String id, List<Long> versions) {
    if (ids == null
        || !versions.equals(topologyVersions)
        || ids.estimateBytes() > Math.min(MAX_BYTES, budget.getLimitBytes())) {
      ids = new SourceTable(loop.getRandom().nextLong());
      topologyVersions = versions;
    }
    ids.addSource(id);
    budget.setUsedBytes(ids.estimateBytes());
    lastUseNs = loop.getNowNs();
    expiryTimer.scheduleBy(lastUseNs + IDLE_TIMEOUT_NS);
  }

  boolean containsId(byte[] id, int offset, int length) {
    return ids != null && ids.findSource(id, offset, length) >= 0;
  }

  boolean hasVersions(List<Long> versions) {
    return topologyVersions.equals(versions);
  }

  private void clearIds() {
    ids = null;
    budget.setUsedBytes(0);
  }

  private void expireIds() {
    if (loop.getNowNs() - lastUseNs >= IDLE_TIMEOUT_NS) {
      clearIds();
    } else {
      expiryTimer.scheduleBy(lastUseNs + IDLE_TIMEOUT_NS);
    }
  }
}
