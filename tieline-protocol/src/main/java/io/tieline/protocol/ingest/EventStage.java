package io.tieline.protocol.ingest;

import io.tieline.api.ActorSchema;
import org.jspecify.annotations.Nullable;

/**
 * Up to {@link #CAPACITY} events of a batch, decoded into one array that stays in the first-level
 * cache. Column {@code c} starts at {@code c * CAPACITY}, so a loop over events needs one register.
 */
public final class EventStage {
  public static final int CAPACITY = 256;

  // Offsets in the values.
  public static final int HANDLES = EventColumns.HANDLE * CAPACITY;
  public static final int GENERATIONS = EventColumns.GENERATION * CAPACITY;
  public static final int SEQUENCES = EventColumns.SEQUENCE * CAPACITY;
  public static final int TIMESTAMPS = EventColumns.TIMESTAMP * CAPACITY;
  public static final int MEASURED_TIMES = EventColumns.MEASURED_TIME * CAPACITY;
  public static final int FIELDS = EventColumns.FIRST_FIELD * CAPACITY;

  /** Valid for the decoded columns. A handle can be any value, negative ones included. */
  public final long[] values = new long[FIELDS + ActorSchema.MAX_FIELD_COUNT * CAPACITY];

  private EventBatchReader batch = new EventBatchReader();
  private int @Nullable [] order;
  private int[] sortedWords = new int[0];
  private int start;
  private int count;
  private long decodedMask;

  /** Starts a batch in its own order. */
  public void openBatch(EventBatchReader newBatch) {
    batch = newBatch;
    order = null;
  }

  /** {@code newOrder} has the index in the batch of each event, and must not change. */
  public void sortBatch(int[] newOrder) {
    order = newOrder;
    if (batch.getWordCount() > sortedWords.length) {
      sortedWords = new int[batch.getWordCount() + batch.getWordCount() / 2];
    }
    batch.sortColumns(newOrder, sortedWords);
  }

  /** Selects the events from {@code newStart} on, without decoding them. */
  public void selectEvents(int newStart, int maxCount) {
    start = newStart;
    count = Math.min(maxCount, batch.getCount() - start);
    decodedMask = 0;
  }

  public int getCount() {
    return count;
  }

  /** Returns where the event at {@code index} of the stage is in the batch. */
  public int getBatchIndex(int index) {
    return order == null ? start + index : order[start + index];
  }

  /** Decodes the columns between two offsets. A field that the batch lacks is absent. */
  public void decodeColumns(int startOffset, int endOffset) {
    for (int offset = startOffset; offset < endOffset; offset += CAPACITY) {
      int column = offset / CAPACITY;
      if ((decodedMask >>> column & 1) == 0) {
        decodedMask |= 1L << column;
        batch.decodeColumn(
            column, order == null ? null : sortedWords, start, count, values, offset);
      }
    }
  }

  /** Returns a value of the column at {@code offset}, which is decoded if necessary. */
  public long getValue(int offset, int index) {
    decodeColumns(offset, offset + CAPACITY);
    return values[offset + index];
  }
}
