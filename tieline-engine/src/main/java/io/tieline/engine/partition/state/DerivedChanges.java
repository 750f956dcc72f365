package io.tieline.engine.partition.state;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;

/**
 * The checkpoint in the header of each entry of an owner: two log indexes, and the derived fields,
 * at the second index, of every view in which they changed after the first. See {@link EntryQueue}.
 */
final class DerivedChanges {
  /** Keeps a checkpoint and the largest batch within the limit on a command. */
  private static final int MAX_BYTES = 128 << 10;

  private final ViewTable views;

  /** One bit per view. A {@code BitSet} would put a call into the loop over events. */
  private long[] changedViews = new long[0];

  private long baseIndex;

  DerivedChanges(ViewTable views) {
    this.views = views;
  }

  /** Call this after views were added. */
  void resize() {
    int wordCount = Math.ceilDiv(views.getCount(), Long.SIZE);
    if (wordCount > changedViews.length) {
      changedViews = Arrays.copyOf(changedViews, wordCount);
    }
  }

  void markChanged(int view) {
    changedViews[view >>> 6] |= 1L << view;
  }

  /** Starts the next checkpoint after the last applied entry, {@code appliedIndex}. */
  void restart(long appliedIndex) {
    Arrays.fill(changedViews, 0);
    baseIndex = appliedIndex;
  }

  /** Writes the checkpoint. If it is too large, writes one that covers no entry. */
  void write(WireWriter output, long appliedIndex, WireWriter records) {
    records.reset();
    for (int word = 0; word < changedViews.length; word++) {
      for (long bits = changedViews[word]; bits != 0; bits &= bits - 1) {
        writeRecord(records, word * Long.SIZE + Long.numberOfTrailingZeros(bits));
      }
      if (records.getLength() > MAX_BYTES) {
        records.reset();
        restart(appliedIndex);
      }
    }
    output.writeVarLong(baseIndex).writeVarLong(appliedIndex - baseIndex);
    output.writeVarLong(records.getLength()).writeRaw(records.getArray(), 0, records.getLength());
  }

  private void writeRecord(WireWriter records, int view) {
    int offset = views.getOffset(view) + ViewTable.FIRST_FIELD;
    records.writeVarLong(view);
    for (long mask = views.getLayout(view).derivedMask(); mask != 0; mask &= mask - 1) {
      records.writeSignedVarLong(views.working[offset + Long.numberOfTrailingZeros(mask)]);
    }
  }

  /** Sets the derived fields that the records of a checkpoint hold. */
  void applyRecords(WireReader records) {
    while (records.hasRemaining()) {
      int view = records.readIndex(views.getCount());
      int offset = views.getOffset(view) + ViewTable.FIRST_FIELD;
      for (long mask = views.getLayout(view).derivedMask(); mask != 0; mask &= mask - 1) {
        views.working[offset + Long.numberOfTrailingZeros(mask)] = records.readSignedVarLong();
      }
    }
  }
}
