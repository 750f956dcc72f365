package io.tieline.protocol.ingest;

/**
 * Encoded events of one stream for one partition, kept until they have a result.
 *
 * @param number increases in the order of creation, which is the order of sending and resending
 * @param oldestNs when the stream accepted the oldest of the events
 * @param feedNs from when on the batch holds back the confirmations of its feed
 * @param sources each event's number in the {@link SourceTable}
 */
record Batch(
    Lane lane, long number, long oldestNs, long feedNs, byte[] bytes, int[] sources, long[] tags)
    implements Comparable<Batch> {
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
