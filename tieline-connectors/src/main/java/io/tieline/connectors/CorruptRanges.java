package io.tieline.connectors;

import java.util.ArrayDeque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The offsets of one Kafka partition that a source has skipped because their batch was corrupt.
 * They stay in the committed metadata, and each later process tries them once, until they have been
 * read or retention has deleted them.
 */
final class CorruptRanges {
  private static final Pattern METADATA = Pattern.compile(" corrupt=([0-9]{1,18}):([0-9]{1,18})");

  /** Bounds the metadata. A further range is merged with its neighbour. */
  private static final int MAX_RANGE_COUNT = 8;

  /** The end offsets by start offset. */
  private final NavigableMap<Long, Long> ranges = new TreeMap<>();

  private final Queue<ReplayRange> untriedRanges = new ArrayDeque<>();

  /** The range that is being tried, unless it has proven to be still corrupt. */
  private @Nullable ReplayRange readableRange;

  CorruptRanges(String metadata) {
    for (Matcher matcher = METADATA.matcher(metadata); matcher.find(); ) {
      long startOffset = Long.parseLong(matcher.group(1));
      long endOffset = Long.parseLong(matcher.group(2));
      ranges.put(startOffset, endOffset);
      // The pass writes every source, as one after a loss does for an earlier process's records.
      untriedRanges.add(new ReplayRange(startOffset, endOffset, new IdFilter(), true));
    }
  }

  void addOffset(long offset) {
    if (readableRange != null
        && offset >= readableRange.startOffset()
        && offset < readableRange.endOffset()) {
      readableRange = null;
    }
    Map.Entry<Long, Long> previous = ranges.floorEntry(offset);
    boolean full = ranges.size() >= MAX_RANGE_COUNT;
    if (previous != null && (full || previous.getValue() >= offset)) {
      ranges.put(previous.getKey(), Math.max(previous.getValue(), offset + 1));
    } else {
      ranges.put(offset, full ? ranges.pollFirstEntry().getValue() : offset + 1);
    }
  }

  /** Returns the next range of an earlier process, or null. */
  @Nullable ReplayRange startAttempt() {
    readableRange = untriedRanges.poll();
    return readableRange;
  }

  /** Forgets the range of the running attempt, if that has met no corrupt batch. */
  void finishAttempt() {
    if (readableRange != null) {
      ranges.remove(readableRange.startOffset(), readableRange.endOffset());
      readableRange = null;
    }
  }

  String formatMetadata() {
    return ranges.entrySet().stream()
        .map(range -> " corrupt=" + range.getKey() + ":" + range.getValue())
        .collect(Collectors.joining());
  }
}
