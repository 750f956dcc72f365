package io.tieline.connectors;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The records of one Kafka partition whose sources the topology lacked during the last day.
 * Thread-safe.
 *
 * <p>After a topology change one event of each source is written again, as a probe. Only a source
 * that now exists gets a pass over its records, so one that is never added causes no reading. The
 * committed metadata has a range and a filter that cover them all, and a later process starts with
 * a pass over that.
 */
final class UnknownRecords {
  /** An event of a source whose records are between the offsets. */
  record Probe(PendingEvent event, long startOffset, long endOffset) {}

  static final long RETRY_PERIOD_MS = TimeUnit.DAYS.toMillis(1);

  /** The records of further sources are read again after every topology change. */
  static final int MAX_PROBE_COUNT = 4_096;

  /** A takeover or a backlog waits for at most this many records of a long pass. */
  static final int MAX_PASS_RECORD_COUNT = 50_000;

  private static final long MARK_INTERVAL_MS = TimeUnit.HOURS.toMillis(1);
  private static final Pattern METADATA =
      Pattern.compile(
          " retry=([0-9]{1,18}):([0-9]{1,18}):([0-9]{1,18}):(\\S+)(?: expiry=([0-9]{1,18}):([0-9]{1,18}))?");

  private static final class Entry {
    Probe probe;

    /** The topology revision before the last write of its source. */
    long topologyRevision;

    boolean probing;

    Entry(Probe probe, long topologyRevision) {
      this.probe = probe;
      this.topologyRevision = topologyRevision;
    }
  }

  private final Map<String, Entry> entriesById = new HashMap<>();

  /** By Unix milliseconds: the offset below which the records are given up at that time. */
  private final NavigableMap<Long, Long> expiryOffsets = new TreeMap<>();

  private @Nullable ReplayRange unprobedRange;
  private long unprobedTopologyRevision;

  /** What remains of the range that is being read, including the running pass. */
  private @Nullable ReplayRange activeRange;

  /** Follows {@link #activeRange}, so that frequent additions cannot keep restarting that. */
  private @Nullable ReplayRange queuedRange;

  /** Continues from the metadata of a committed offset. */
  UnknownRecords(String metadata) {
    Matcher matcher = METADATA.matcher(metadata);
    if (matcher.find()) {
      long endOffset = Long.parseLong(matcher.group(3));
      queuedRange =
          new ReplayRange(
              Long.parseLong(matcher.group(2)), endOffset, IdFilter.parse(matcher.group(4)));
      if (matcher.group(5) != null) {
        expiryOffsets.put(Long.parseLong(matcher.group(5)), Long.parseLong(matcher.group(6)));
      }
      expiryOffsets.put(Long.parseLong(matcher.group(1)), endOffset);
    }
  }

  /** Starts the retry period of the records below {@code endOffset}, unless they have one. */
  synchronized void startRetryPeriod(long endOffset, long nowUnixMs) {
    long expiryUnixMs =
        Math.ceilDiv(nowUnixMs + RETRY_PERIOD_MS, MARK_INTERVAL_MS) * MARK_INTERVAL_MS;
    expiryOffsets.merge(expiryUnixMs, endOffset, Math::max);
  }

  /** Gives the records below {@code endOffset} a new retry period, because a site has lost them. */
  synchronized void restartRetryPeriod(long endOffset, long nowUnixMs) {
    expiryOffsets.clear();
    startRetryPeriod(endOffset, nowUnixMs);
  }

  /** Adds an unknown event that was written at or after {@code topologyRevision}. */
  synchronized void addEvent(Probe probe, long topologyRevision) {
    String id = probe.event().id();
    Entry entry = entriesById.get(id);
    if (entry != null) {
      entry.probe =
          new Probe(
              entry.probe.event(),
              Math.min(entry.probe.startOffset(), probe.startOffset()),
              Math.max(entry.probe.endOffset(), probe.endOffset()));
    } else if (entriesById.size() < MAX_PROBE_COUNT) {
      entriesById.put(id, new Entry(probe, topologyRevision));
    } else {
      // Events of two revisions include one that may precede the present revision.
      unprobedTopologyRevision =
          unprobedRange == null || unprobedTopologyRevision == topologyRevision
              ? topologyRevision
              : -1;
      unprobedRange = includeProbe(unprobedRange, probe);
    }
  }

  private static ReplayRange includeProbe(@Nullable ReplayRange range, Probe probe) {
    IdFilter ids = range == null ? new IdFilter() : range.ids();
    ids.addId(probe.event().id());
    return new ReplayRange(
        Math.min(probe.startOffset(), range == null ? Long.MAX_VALUE : range.startOffset()),
        Math.max(probe.endOffset(), range == null ? 0 : range.endOffset()),
        ids);
  }

  /** Returns the probes of the sources that were last written before {@code topologyRevision}. */
  synchronized List<Probe> listDueProbes(long topologyRevision) {
    List<Probe> probes = new ArrayList<>();
    for (Entry entry : entriesById.values()) {
      if (!entry.probing && entry.topologyRevision != topologyRevision) {
        probes.add(entry.probe);
      }
    }
    return probes;
  }

  synchronized void startProbe(String id, long topologyRevision) {
    if (entriesById.get(id) instanceof Entry entry) {
      entry.probing = true;
      entry.topologyRevision = topologyRevision;
    }
  }

  /** Queues a pass for the source, unless it is still {@code unknown}. */
  synchronized void finishProbe(String id, boolean unknown) {
    if (entriesById.get(id) instanceof Entry entry) {
      entry.probing = false;
      if (!unknown) {
        entriesById.remove(id);
        queuedRange = includeProbe(queuedRange, entry.probe);
      }
    }
  }

  /** Returns the range of the next pass, or null if none is due. */
  synchronized @Nullable ReplayRange startPass(long topologyRevision, long nowUnixMs) {
    if (unprobedRange != null && unprobedTopologyRevision != topologyRevision) {
      queuedRange = unprobedRange.mergeWith(queuedRange);
      unprobedRange = null;
    }
    if (activeRange == null) {
      activeRange = queuedRange;
      queuedRange = null;
    }
    if (activeRange != null) {
      return activeRange.truncateTo(activeRange.startOffset() + MAX_PASS_RECORD_COUNT);
    }
    if (!expiryOffsets.isEmpty()
        && expiryOffsets.firstKey() < nowUnixMs
        && listDueProbes(topologyRevision).isEmpty()) {
      discardRecords(expiryOffsets.pollFirstEntry().getValue());
    }
    return null;
  }

  /** Records that every event of the last result of {@link #startPass} has its result. */
  synchronized void finishPass() {
    if (activeRange != null) {
      activeRange = activeRange.skipTo(activeRange.startOffset() + MAX_PASS_RECORD_COUNT);
    }
  }

  private void discardRecords(long endOffset) {
    unprobedRange = unprobedRange == null ? null : unprobedRange.skipTo(endOffset);
    entriesById.values().removeIf(entry -> !entry.probing && entry.probe.endOffset() <= endOffset);
    for (Entry entry : entriesById.values()) {
      Probe probe = entry.probe;
      if (!entry.probing) {
        entry.probe =
            new Probe(probe.event(), Math.max(probe.startOffset(), endOffset), probe.endOffset());
      }
    }
  }

  /** Returns what a later process needs, to be appended to an offset's metadata. */
  synchronized String formatMetadata() {
    ReplayRange range = null;
    for (Entry entry : entriesById.values()) {
      range = includeProbe(range, entry.probe);
    }
    for (ReplayRange other :
        new @Nullable ReplayRange[] {unprobedRange, activeRange, queuedRange}) {
      range = other == null ? range : other.mergeWith(range);
    }
    if (range == null) {
      return "";
    }
    Map.Entry<Long, Long> first = expiryOffsets.firstEntry();
    return " retry=%d:%d:%d:%s"
            .formatted(
                first == null ? 0 : expiryOffsets.lastKey(),
                range.startOffset(),
                range.endOffset(),
                range.ids())
        + (first == null ? "" : " expiry=" + first.getKey() + ":" + first.getValue());
  }
}
