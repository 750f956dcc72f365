package io.tieline.engine.history;

import io.tieline.store.Segment;
import java.util.Collection;
import java.util.List;

/**
 * A node's history, for its metrics.
 *
 * @param sealedReadingCount of the partitions that the node owns, as are the next four values
 * @param sealedBytes includes the deleted ranges
 * @param missingBytes what the node's replicas have yet to fetch
 */
public record HistoryStatistics(
    long sealedReadingCount,
    long sealedBytes,
    long unsealedReadingCount,
    long lostSegmentCount,
    long unappliedReadingCount,
    long missingBytes) {
  static HistoryStatistics collect(Collection<PartitionHistory> histories) {
    List<ReadingHistory> owned =
        histories.stream()
            .filter(PartitionHistory::isLeading)
            .map(PartitionHistory::getState)
            .toList();
    List<Segment> segments =
        owned.stream().flatMap(state -> state.getCatalog().listPrimarySegments().stream()).toList();
    return new HistoryStatistics(
        segments.stream()
            .filter(segment -> !segment.lost() && segment.kind() == Segment.Kind.ROWS)
            .mapToLong(Segment::rowCount)
            .sum(),
        segments.stream().filter(segment -> !segment.lost()).mapToLong(Segment::byteCount).sum(),
        owned.stream().mapToLong(ReadingHistory::getUnsealedReadingCount).sum(),
        owned.stream().mapToLong(state -> state.getCatalog().countLostSegments()).sum(),
        owned.stream().mapToLong(ReadingHistory::getUnappliedReadingCount).sum(),
        histories.stream().mapToLong(PartitionHistory::getOverdueBytes).sum());
  }
}
