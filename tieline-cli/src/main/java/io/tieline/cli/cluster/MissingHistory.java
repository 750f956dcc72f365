package io.tieline.cli.cluster;

import io.tieline.store.Segment;
import java.time.Instant;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Describes the listed segments of one partition and kind that a backup or a site lacks.
 *
 * @param fromUnixMs the earliest saved time of their rows
 * @param toUnixMs the latest one
 */
record MissingHistory(
    int partitionId, String kind, int segmentCount, long rowCount, long fromUnixMs, long toUnixMs) {
  /** Groups {@code segments} by partition and kind. */
  static List<MissingHistory> summarizeSegments(List<Segment> segments) {
    return segments.stream()
        .collect(
            Collectors.groupingBy(
                Segment::groupId,
                TreeMap::new,
                Collectors.groupingBy(Segment::kind, TreeMap::new, Collectors.toList())))
        .values()
        .stream()
        .map(Map::values)
        .flatMap(groups -> groups.stream().map(MissingHistory::summarizeGroup))
        .toList();
  }

  private static MissingHistory summarizeGroup(List<Segment> segments) {
    LongSummaryStatistics savedMs = new LongSummaryStatistics();
    for (Segment segment : segments) {
      savedMs.accept(segment.minSavedMs());
      savedMs.accept(segment.maxSavedMs());
    }
    return new MissingHistory(
        segments.getFirst().groupId(),
        switch (segments.getFirst().kind()) {
          case ROWS -> "readings";
          case DELETED_RANGES -> "deleted_ranges";
          case EVENTS -> "events";
          case SAMPLES -> "samples";
        },
        segments.size(),
        segments.stream().mapToLong(Segment::rowCount).sum(),
        savedMs.getMin(),
        savedMs.getMax());
  }

  /** Returns one indented line for each of {@code summaries}, each after a line break. */
  static String formatLines(List<MissingHistory> summaries) {
    return summaries.stream()
        .map(summary ->
            "\n  partition %d: %d %s in %d segments%s"
                .formatted(
                    summary.partitionId,
                    summary.rowCount,
                    summary.kind.replace('_', ' '),
                    summary.segmentCount,
                    summary.toUnixMs == 0
                        ? ""
                        : ", saved from %s to %s"
                            .formatted(
                                Instant.ofEpochMilli(summary.fromUnixMs),
                                Instant.ofEpochMilli(summary.toUnixMs))))
        .collect(Collectors.joining());
  }
}
