package io.tieline.engine.partition.owner;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntConsumer;

/**
 * The views whose inputs have just begun to disagree on the topology. Their readers get neither
 * rows nor proofs, so they keep the last consistent row, which ages. If the inputs do not agree
 * again before that row expires, the mixed row is published, and names the cause.
 */
final class WithheldViews {
  /** In percent of the staleness timeout. The rest covers the age that a reader's proof had. */
  private static final int TIMEOUT_PERCENT = 70;

  private final OwnerLog log;
  private final BitSet views = new BitSet();

  private final Map<Integer, Long> deadlinesNs = new TreeMap<>();

  /** A lower bound on {@link #deadlinesNs}. */
  private long nextDeadlineNs = Long.MAX_VALUE;

  WithheldViews(OwnerLog log) {
    this.log = log;
  }

  boolean containsView(int view) {
    return views.get(view);
  }

  boolean isEmpty() {
    return views.isEmpty();
  }

  void setWithheld(int view, boolean withheld) {
    if (withheld) {
      withholdUntil(view, log.getNowNs() + log.getStaleAfterNs() / 100 * TIMEOUT_PERCENT);
    } else if (views.get(view)) {
      views.clear(view);
      deadlinesNs.remove(view);
    }
  }

  /** Gives {@code view} the deadline that it had as {@code formerView}, if any. */
  void continueFrom(WithheldViews former, int formerView, int view) {
    Long deadlineNs = former.deadlinesNs.get(formerView);
    if (deadlineNs != null) {
      withholdUntil(view, deadlineNs);
    }
  }

  private void withholdUntil(int view, long deadlineNs) {
    views.set(view);
    nextDeadlineNs = Math.min(nextDeadlineNs, deadlinesNs.merge(view, deadlineNs, Math::min));
  }

  void removeExpiredViews(IntConsumer listener) {
    if (log.getNowNs() < nextDeadlineNs) {
      return;
    }
    List<Integer> expiredViews =
        deadlinesNs.entrySet().stream()
            .filter(entry -> entry.getValue() <= log.getNowNs())
            .map(Map.Entry::getKey)
            .toList();
    expiredViews.forEach(view -> setWithheld(view, false));
    nextDeadlineNs = deadlinesNs.values().stream().reduce(Long.MAX_VALUE, Math::min);
    for (int view : expiredViews) {
      listener.accept(view);
    }
  }
}
