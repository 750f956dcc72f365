package io.tieline.protocol.ingest;

import io.tieline.protocol.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.Arrays;

/** The columns of the batch that a {@link Lane} is filling. */
final class BatchBuilder {
  /** A lane lasts for one HTTP request, so it borrows its builder and does not grow a new one. */
  static final class Pool {
    private static final int MAX_FREE_COUNT = 256;

    private final ArrayDeque<BatchBuilder> freeBuilders = new ArrayDeque<>();
    private final WireWriter encoded = new WireWriter();

    BatchBuilder acquireBuilder(int typeIndex, int fieldCount) {
      BatchBuilder builder =
          freeBuilders.isEmpty() ? new BatchBuilder(encoded) : freeBuilders.pop();
      builder.columns.reset(typeIndex, fieldCount, 0);
      return builder;
    }

    void releaseBuilder(BatchBuilder builder) {
      if (freeBuilders.size() < MAX_FREE_COUNT) {
        freeBuilders.push(builder);
      }
    }
  }

  private final WireWriter encoded;
  private final EventColumns columns = new EventColumns();
  private int[] sources = new int[16];
  private long[] tags = new long[16];

  private BatchBuilder(WireWriter encoded) {
    this.encoded = encoded;
  }

  /** Adds the {@link EventBuffer} row at {@code rows[offset]}, and returns the event count. */
  int addEvent(int source, int handle, long[] rows, int offset, long tag) {
    int index = columns.getCount();
    if (index == tags.length) {
      sources = Arrays.copyOf(sources, 2 * index);
      tags = Arrays.copyOf(tags, 2 * index);
    }
    sources[index] = source;
    tags[index] = tag;
    columns.addEvent(
        handle,
        rows[offset + EventBuffer.GENERATION],
        rows[offset + EventBuffer.SEQUENCE],
        rows[offset + EventBuffer.TIMESTAMP],
        rows,
        offset + EventBuffer.FIRST_FIELD);
    return index + 1;
  }

  Batch buildBatch(Lane lane, long oldestNs, long feedNs) {
    EventBatchCodec.encode(columns, encoded.reset());
    return new Batch(
        lane,
        lane.queue.createBatchNumber(),
        oldestNs,
        feedNs,
        encoded.toByteArray(),
        Arrays.copyOf(sources, columns.getCount()),
        Arrays.copyOf(tags, columns.getCount()));
  }
}
