package io.tieline.connectors;

import io.tieline.protocol.cluster.SiteEpoch;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * When the records of one Kafka partition were acknowledged, as far as a replay needs it. Record
 * timestamps cannot tell, because a backlog is acknowledged long after it was produced.
 */
final class OffsetHistory {
  private static final Pattern METADATA =
      Pattern.compile(
          " replayed=([0-9]{1,18})(?: mark=([0-9]{1,18}):([0-9]{1,18}))?(?: losses=([0-9,]+))?");

  /** The largest tolerated difference between this process's wall clock and the cluster's. */
  private static final long CLOCK_MARGIN_MS = 10_000;

  private static final long MARK_INTERVAL_MS = 2_000;
  private static final int MAX_MARK_COUNT = 1_024;
  private static final int MAX_LISTED_LOSS_COUNT = 128;

  /**
   * The committed mark is at least this old, so that it usually precedes a loss that also ends this
   * process.
   */
  private static final long COMMITTED_MARK_AGE_MS = 300_000;

  /** By Unix milliseconds: an offset below which every record had its last result by then. */
  private final NavigableMap<Long, Long> marks = new TreeMap<>();

  /** The end times of the losses whose replay is running or queued. */
  private final Set<Long> startedEndsUnixMs = new HashSet<>();

  /**
   * The end times of the losses that are replayed, or precede the group. They are listed, because a
   * source may learn of two sites' losses in either order.
   */
  private final NavigableSet<Long> replayedEndsUnixMs = new TreeSet<>();

  /** Every loss that ended by this time counts as replayed. */
  private long replayedUnixMs;

  /** The first offset of the unfinished replays. */
  private long maxMarkOffset = Long.MAX_VALUE;

  /**
   * Continues from the metadata of a committed offset. Without any, {@code knownLosses} need no
   * replay.
   */
  OffsetHistory(String metadata, List<SiteEpoch.Loss> knownLosses) {
    Matcher matcher = METADATA.matcher(metadata);
    if (!matcher.find()) {
      knownLosses.forEach(loss -> addReplayedLoss(loss.endUnixMs()));
      return;
    }
    replayedUnixMs = Long.parseLong(matcher.group(1));
    if (matcher.group(2) != null) {
      marks.put(Long.parseLong(matcher.group(2)), Long.parseLong(matcher.group(3)));
    }
    if (matcher.group(4) != null) {
      Stream.of(matcher.group(4).split(",", -1)).map(Long::valueOf).forEach(this::addReplayedLoss);
    }
  }

  /** Records that every record below {@code answeredOffset} has its result. */
  void addMark(long nowUnixMs, long answeredOffset) {
    long offset = Math.min(answeredOffset, maxMarkOffset);
    Map.Entry<Long, Long> last = marks.lastEntry();
    if (last == null
        || (last.getValue() != offset && nowUnixMs - last.getKey() >= MARK_INTERVAL_MS)) {
      marks.put(nowUnixMs, offset);
    }
    if (marks.size() > MAX_MARK_COUNT) {
      List<Long> times = List.copyOf(marks.keySet());
      for (int index = 1; index < times.size(); index += 2) {
        marks.remove(times.get(index));
      }
    }
  }

  /**
   * Returns the offset from which those of {@code losses} that are new must be replayed, if any
   * are.
   */
  OptionalLong startReplay(List<SiteEpoch.Loss> losses) {
    OptionalLong startOffset =
        losses.stream()
            .filter(loss -> isNewLoss(loss.endUnixMs()))
            .map(loss -> marks.floorEntry(loss.startUnixMs() - CLOCK_MARGIN_MS))
            .mapToLong(mark -> mark == null ? 0 : mark.getValue())
            .min();
    if (startOffset.isPresent()) {
      losses.forEach(loss -> startedEndsUnixMs.add(loss.endUnixMs()));
      limitMarks(startOffset.getAsLong());
    }
    return startOffset;
  }

  private boolean isNewLoss(long endUnixMs) {
    return endUnixMs > replayedUnixMs
        && !replayedEndsUnixMs.contains(endUnixMs)
        && !startedEndsUnixMs.contains(endUnixMs);
  }

  /**
   * Keeps every mark at or below {@code offset} until {@link #finishReplay}. The records from there
   * on are acknowledged again, so a later loss can include them.
   */
  void limitMarks(long offset) {
    maxMarkOffset = Math.min(maxMarkOffset, offset);
    lowerMarks(offset);
  }

  /** Forgets the results of the records from {@code offset} on. */
  void lowerMarks(long offset) {
    marks.replaceAll((unixMs, markOffset) -> Math.min(markOffset, offset));
  }

  /** Records that every started replay has all of its results. */
  void finishReplay() {
    startedEndsUnixMs.forEach(this::addReplayedLoss);
    startedEndsUnixMs.clear();
    maxMarkOffset = Long.MAX_VALUE;
  }

  private void addReplayedLoss(long endUnixMs) {
    replayedEndsUnixMs.add(endUnixMs);
    if (replayedEndsUnixMs.size() > MAX_LISTED_LOSS_COUNT) {
      replayedUnixMs = Math.max(replayedUnixMs, replayedEndsUnixMs.removeFirst());
    }
  }

  /** Returns what a later process needs, to be appended to an offset's metadata. */
  String formatMetadata(long nowUnixMs) {
    Map.Entry<Long, Long> oldMark = marks.floorEntry(nowUnixMs - COMMITTED_MARK_AGE_MS);
    Map.Entry<Long, Long> mark = oldMark == null ? marks.firstEntry() : oldMark;
    return " replayed="
        + replayedUnixMs
        + (mark == null ? "" : " mark=" + mark.getKey() + ":" + mark.getValue())
        + (replayedEndsUnixMs.isEmpty() ? "" : " losses=")
        + replayedEndsUnixMs.stream().map(String::valueOf).collect(Collectors.joining(","));
  }
}
