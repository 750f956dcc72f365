package io.tieline.protocol.ingest;

import java.util.BitSet;

/**
 * Finds the batches of a {@link Lane} in which an event directly follows a refused one of its
 * source. Only those are {@linkplain EventBatchCodec#markIncomplete incomplete}.
 */
final class RefusedSources {
  /** The sources whose latest event was refused. */
  private final BitSet sources = new BitSet(0);

  /** How many events of the open batch were checked, and whether one followed a refusal. */
  private int checkedCount;

  private boolean incomplete;

  boolean isEmpty() {
    return sources.isEmpty();
  }

  /** Call {@link #checkEvents} first, if a batch is open. */
  void addSource(int source) {
    sources.set(source);
  }

  void checkEvents(BatchBuilder openBatch) {
    for (int index = checkedCount; index < openBatch.getCount() && !sources.isEmpty(); index++) {
      if (sources.get(openBatch.getSources()[index])) {
        sources.clear(openBatch.getSources()[index]);
        incomplete = true;
      }
    }
    checkedCount = openBatch.getCount();
  }

  /** Returns whether {@code openBatch}, which is about to be sealed, is incomplete. */
  boolean finishBatch(BatchBuilder openBatch) {
    checkEvents(openBatch);
    boolean result = incomplete;
    checkedCount = 0;
    incomplete = false;
    return result;
  }
}
