package io.tieline.engine.partition.owner;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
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

  /** By view, in ascending order of the values. */
  private final SequencedMap<Integer, Long> deadlinesNs = new LinkedHashMap<>();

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
    views.set(view, withheld);
    if (withheld) {
      deadlinesNs.putIfAbsent(view, log.getNowNs() + log.getStaleAfterNs() / 100 * TIMEOUT_PERCENT);
    } else {
      deadlinesNs.remove(view);
    }
  }

  void removeExpiredViews(IntConsumer listener) {
    while (!deadlinesNs.isEmpty() && deadlinesNs.firstEntry().getValue() <= log.getNowNs()) {
      int view = deadlinesNs.pollFirstEntry().getKey();
      views.clear(view);
      listener.accept(view);
    }
  }
}
