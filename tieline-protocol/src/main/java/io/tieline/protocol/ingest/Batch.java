package io.tieline.protocol.ingest;

import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Encoded events of one stream for one partition, kept until they have a result.
 *
 * @param number increases in the order of creation, which is the order of sending and resending
 * @param oldestNs when the stream accepted the oldest of the events
 * @param feedNs from when on the batch holds back the confirmations of its feed
 * @param checkedEpochs by site index, the cache of {@link OutdatedRoutes#mayHaveMovedTo(int,
 *     Batch)}
 * @param sources each event's number in the {@link SourceTable}
 */
record Batch(
    Lane lane,
    long number,
    long oldestNs,
    long feedNs,
    byte[] bytes,
    int[] sources,
    long[] tags,
    int[] checkedEpochs)
    implements Comparable<Batch> {
  /**
   * Replaces the source of an event that another partition's batch has taken over. The event stays
   * in {@code bytes}, and its result there is ignored.
   */
  static final int REDIRECTED = -1;

  /** This many events fit in a batch whatever their fields, and pass a slow link in time. */
  static final int SMALL_EVENT_COUNT = 1024;

  /**
   * The distance between the numbers of new batches, which leaves numbers for two levels of parts.
   */
  static final int NUMBER_STEP = 2 + 2 * EventBatchCodec.MAX_EVENT_COUNT;

  Batch(
      Lane lane,
      long number,
      long oldestNs,
      long feedNs,
      byte[] bytes,
      int[] sources,
      long[] tags) {
    this(
        lane,
        number,
        oldestNs,
        feedNs,
        bytes,
        sources,
        tags,
        new int[OutdatedRoutes.CACHED_SITE_COUNT]);
  }

  /**
   * Returns batches that hold this batch's {@code events}, and sort where it did. {@code
   * partEventCount} is halved until they fit, because an event costs its owner more in a small
   * batch.
   */
  List<Batch> split(EventColumns events, int partEventCount) {
    List<Batch> parts = new ArrayList<>();
    WireWriter encoded = new WireWriter();
    for (int start = 0; start < getCount(); start += partEventCount) {
      int end = Math.min(getCount(), start + partEventCount);
      if (!EventBatchCodec.encodeRange(events, start, end, encoded.reset())) {
        return split(events, (partEventCount + 1) / 2);
      }
      parts.add(
          new Batch(
              lane,
              number + 1 + 2L * start,
              oldestNs,
              feedNs,
              encoded.toByteArray(),
              Arrays.copyOfRange(sources, start, end),
              Arrays.copyOfRange(tags, start, end)));
    }
    return parts;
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
        : Long.compare(number, other.number);
  }
}
