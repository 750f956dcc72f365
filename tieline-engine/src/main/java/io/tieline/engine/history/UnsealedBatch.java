package io.tieline.engine.history;

import io.tieline.store.RowBatch;

/** Saved readings that no segment has yet. */
sealed interface UnsealedBatch extends RowBatch permits ReadingBatch, MovedBatch {
  int getReadingCount();

  /** Returns the memory that the batch takes. */
  int getByteCount();

  /** Returns an upper bound on the saved times. */
  long getSavedMs();
}
