package io.tieline.connectors;

import io.tieline.protocol.cluster.SiteEpoch;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * When the records of one Kafka partition were acknowledged, as far as a replay needs it. Record
 * timestamps cannot tell, because a backlog is acknowledged long after it was produced.
 */
final class OffsetHistory {
  private static final Pattern METADATA =
      Pattern.compile(" replayed=([0-9]{1,18})(?: mark=([0-9]{1,18}):([0-9]{1,18}))?$");

  /** The largest tolerated difference between this process's wall clock and the cluster's. */
  private static final long CLOCK_MARGIN_MS = 10_000;

  private static final long MARK_INTERVAL_MS = 2_000;
  private static final int MAX_MARK_COUNT = 1_024;

  /**
   * The committed mark is at least this old, so that it usually precedes a loss that also ends this
   * process.
   */
  private static final long COMMITTED_MARK_AGE_MS = 300_000;

  /** By Unix milliseconds: an offset below which every record had its result by then. */
  private final NavigableMap<Long, Long> marks = new TreeMap<>();

  private final Set<SiteEpoch.Loss> startedLosses = new HashSet<>();

  /**
   * The losses that ended by this time were replayed by an earlier process, or precede the group.
   */
  private final long inheritedUnixMs;

  private long replayedUnixMs;

  /**
   * Continues from the metadata of a committed offset. Without any, {@code knownLosses} need no
   * replay.
   */
  OffsetHistory(String metadata, List<SiteEpoch.Loss> knownLosses) {
    Matcher matcher = METADATA.matcher(metadata);
    boolean found = matcher.find();
    inheritedUnixMs = found ? Long.parseLong(matcher.group(1)) : findLastEndUnixMs(knownLosses);
    replayedUnixMs = inheritedUnixMs;
    if (found && matcher.group(2) != null) {
      marks.put(Long.parseLong(matcher.group(2)), Long.parseLong(matcher.group(3)));
    }
  }

  /** Returns {@code metadata} without what {@link #formatMetadata} appends. */
  static String removeHistory(String metadata) {
    return METADATA.matcher(metadata).replaceFirst("");
  }

  /** Records that every record below {@code offset} has its result. */
  void addMark(long nowUnixMs, long offset) {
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
    return losses.stream()
        .filter(loss -> loss.endUnixMs() > inheritedUnixMs && startedLosses.add(loss))
        .map(loss -> marks.floorEntry(loss.startUnixMs() - CLOCK_MARGIN_MS))
        .mapToLong(mark -> mark == null ? 0 : mark.getValue())
        .min();
  }

  /** Records that every started replay has all of its results. */
  void finishReplay() {
    replayedUnixMs = Math.max(inheritedUnixMs, findLastEndUnixMs(startedLosses));
  }

  /** Returns what a later process needs, to be appended to an offset's metadata. */
  String formatMetadata(long nowUnixMs) {
    Map.Entry<Long, Long> oldMark = marks.floorEntry(nowUnixMs - COMMITTED_MARK_AGE_MS);
    Map.Entry<Long, Long> mark = oldMark == null ? marks.firstEntry() : oldMark;
    return " replayed="
        + replayedUnixMs
        + (mark == null ? "" : " mark=" + mark.getKey() + ":" + mark.getValue());
  }

  private static long findLastEndUnixMs(Collection<SiteEpoch.Loss> losses) {
    return losses.stream().mapToLong(SiteEpoch.Loss::endUnixMs).max().orElse(0);
  }
}
