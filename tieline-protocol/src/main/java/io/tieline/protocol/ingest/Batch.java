package io.tieline.protocol.ingest;

import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Encoded events of one stream for one partition, kept until they have a result.
 *
 * @param number identifies the batch in replies; a queue never uses one twice
 * @param position the number of events that its queue had before, which is the order of sending and
 *     resending
 * @param checksumSum the sum of the events' {@link HandleChecksum} values
 * @param oldestNs when the stream accepted the oldest of the events
 * @param feedNs from when on the batch holds back the confirmations of its feed
 * @param checkedEpochs by site index, the cache of {@link OutdatedRoutes#mayHaveMovedTo(int,
 *     Batch)}
 * @param sources each event's number in the {@link SourceTable}
 * @param maxEventsPerSource an upper bound on the number of events of any one source
 */
record Batch(
    Lane lane,
    long number,
    long position,
    long checksumSum,
    long oldestNs,
    long feedNs,
    byte[] bytes,
    int[] sources,
    long[] tags,
    int[] checkedEpochs,
    int maxEventsPerSource)
    implements Comparable<Batch> {
  /**
   * Replaces the source of an event that another partition's batch has taken over. The event stays
   * in {@code bytes}, and its result there is ignored.
   */
  static final int REDIRECTED = -1;

  /** This many events fit in a batch whatever their fields, and pass a slow link in time. */
  static final int SMALL_EVENT_COUNT = 1024;

  private static final int MAX_BUCKET_BITS = 9;
  private static final int HASH_MULTIPLIER = 0x9E3779B9;

  Batch(
      Lane lane,
      long number,
      long position,
      long checksumSum,
      long oldestNs,
      long feedNs,
      byte[] bytes,
      int[] sources,
      long[] tags) {
    this(
        lane,
        number,
        position,
        checksumSum,
        oldestNs,
        feedNs,
        bytes,
        sources,
        tags,
        new int[OutdatedRoutes.CACHED_SITE_COUNT],
        computeMaxEventsPerSource(sources));
  }

  /** Counts {@code sources} in hash buckets, so a collision can only raise the result. */
  private static int computeMaxEventsPerSource(int[] sources) {
    int bucketBits =
        Math.min(MAX_BUCKET_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(sources.length));
    int[] counts = new int[1 << bucketBits];
    int maxCount = 0;
    for (int source : sources) {
      int bucket = (source * HASH_MULTIPLIER) >>> (Integer.SIZE - bucketBits);
      maxCount = Math.max(maxCount, ++counts[bucket]);
    }
    return maxCount;
  }

  /**
   * Returns batches that hold this batch's {@code events}, and sort where it did. {@code
   * partEventCount} is halved until they fit, because an event costs its owner more in a small
   * batch.
   */
  List<Batch> split(
      EventColumns events, int[] checksums, int partEventCount, LongSupplier numbers) {
    List<Batch> parts = new ArrayList<>();
    WireWriter encoded = new WireWriter();
    for (int start = 0; start < getCount(); start += partEventCount) {
      int end = Math.min(getCount(), start + partEventCount);
      if (!EventBatchCodec.encodeRange(events, start, end, encoded.reset())) {
        return split(events, checksums, (partEventCount + 1) / 2, numbers);
      }
      parts.add(
          new Batch(
              lane,
              numbers.getAsLong(),
              position + start,
              sumChecksums(checksums, start, end),
              oldestNs,
              feedNs,
              encoded.toByteArray(),
              Arrays.copyOfRange(sources, start, end),
              Arrays.copyOfRange(tags, start, end)));
    }
    return parts;
  }

  static long sumChecksums(int[] checksums, int start, int end) {
    long sum = 0;
    for (int index = start; index < end; index++) {
      sum += checksums[index];
    }
    return sum;
  }

  int getCount() {
    return tags.length;
  }

  boolean isBackfill() {
    return lane.stream.isBackfill();
  }

  /** Orders current batches before backfill. */
  @Override
  public int compareTo(Batch other) {
    return isBackfill() != other.isBackfill()
        ? Boolean.compare(isBackfill(), other.isBackfill())
        : Long.compare(position, other.position);
  }
}
