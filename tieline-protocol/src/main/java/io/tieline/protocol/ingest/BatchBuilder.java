package io.tieline.protocol.ingest;

import io.tieline.runtime.HeapShare;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;

/** The columns of the batch that a {@link Lane} is filling. */
final class BatchBuilder {
  /** A lane lasts for one HTTP request, so it borrows its builder and does not grow a new one. */
  static final class Pool {
    /** The limit on the sum of the free builders' capacities, in events. */
    private static final int MAX_FREE_CAPACITY = 1 << 20;

    private static final int EVENT_BYTES = 72;

    private final ArrayDeque<BatchBuilder> freeBuilders = new ArrayDeque<>();
    private final WireWriter encoded = new WireWriter();

    private final int maxFreeCapacity;
    private int freeCapacity;

    Pool(long maxHeapBytes) {
      maxFreeCapacity = HeapShare.POOL.computeCount(maxHeapBytes, EVENT_BYTES, MAX_FREE_CAPACITY);
    }

    BatchBuilder acquireBuilder(int typeIndex, int fieldCount) {
      BatchBuilder builder = freeBuilders.poll();
      if (builder == null) {
        builder = new BatchBuilder(encoded);
      } else {
        freeCapacity -= builder.tags.length;
      }
      builder.columns.reset(typeIndex, fieldCount, 0);
      return builder;
    }

    void releaseBuilder(BatchBuilder builder) {
      if (freeCapacity + builder.tags.length <= maxFreeCapacity) {
        freeCapacity += builder.tags.length;
        freeBuilders.push(builder);
      }
    }
  }

  private final WireWriter encoded;
  private final EventColumns columns = new EventColumns();
  private int[] sources = new int[16];
  private int[] checksums = new int[16];
  private long[] tags = new long[16];

  private BatchBuilder(WireWriter encoded) {
    this.encoded = encoded;
  }

  /** Adds the {@link EventBuffer} row at {@code rows[offset]}, and returns the event count. */
  int addEvent(int source, int handle, int checksum, long[] rows, int offset, long tag) {
    int index = columns.getCount();
    if (index == tags.length) {
      sources = Arrays.copyOf(sources, 2 * index);
      checksums = Arrays.copyOf(checksums, 2 * index);
      tags = Arrays.copyOf(tags, 2 * index);
    }
    sources[index] = source;
    checksums[index] = checksum;
    tags[index] = tag;
    columns.addEvent(
        handle,
        rows[offset + EventBuffer.GENERATION],
        rows[offset + EventBuffer.SEQUENCE],
        rows[offset + EventBuffer.TIMESTAMP],
        rows[offset + EventBuffer.MEASURED_TIME],
        rows,
        offset + EventBuffer.FIRST_FIELD);
    return index + 1;
  }

  int getCount() {
    return columns.getCount();
  }

  /** The first {@link #getCount} elements are valid. */
  int[] getSources() {
    return sources;
  }

  /** Returns one batch, or several if one would be too long or exceed {@code maxEventCount}. */
  List<Batch> buildBatches(
      Lane lane, long position, long oldestNs, long feedNs, int maxEventCount) {
    int count = columns.getCount();
    boolean fits =
        count <= maxEventCount && EventBatchCodec.encodeRange(columns, 0, count, encoded.reset());
    Batch batch =
        new Batch(
            lane,
            lane.queue.createBatchNumber(),
            position,
            Batch.sumChecksums(checksums, 0, count),
            oldestNs,
            feedNs,
            fits ? encoded.toByteArray() : new byte[0],
            Arrays.copyOf(sources, count),
            Arrays.copyOf(tags, count));
    return fits
        ? List.of(batch)
        : batch.split(
            columns,
            checksums,
            Math.min(maxEventCount, (count + 1) / 2),
            lane.queue::createBatchNumber);
  }
}
