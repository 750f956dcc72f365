package io.tieline.engine.history;

import io.tieline.store.RowSorter;
import io.tieline.store.Rows;
import io.tieline.store.Segment;
import io.tieline.store.TimeRanges;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntBinaryOperator;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Readings whose identity is in question, called probes, and what the stored readings show about
 * each. A reading's key is its generation and sequence, or else its generation and timestamp.
 *
 * <p>Add all probes first. While {@link PartitionHistory#lookUpReadings} runs, nothing else may use
 * the object. Facts only accumulate, so a stored reading may be added any number of times.
 */
public final class ReadingLookup {
  /** Timestamps that differ by at most this much are near each other. */
  public static final long MAX_SKEW_MS = 60_000;

  /** What is stored in a probe's series. */
  public enum Fact {
    /** A reading with its key, timestamp and values. The other facts may then be incomplete. */
    EQUAL,
    SAME_KEY,
    SAME_KEY_AND_VALUES,
    /** A reading with its key and values, and a near timestamp. */
    NEAR_COPY,
    /** A reading with its key, and a later or near timestamp. */
    SAME_KEY_NOT_FAR_EARLIER,
    /** An equal reading may have been deleted or lost. */
    DELETED,
    /**
     * With {@link #DELETED}: its segment was lost, so nothing shows whether it had that reading.
     */
    LOST,
    /** With {@link #LOST}: a copy of that segment may still arrive. */
    RECOVERABLE,
    /** An equal reading or a near copy may be in a segment that this node is fetching. */
    UNAVAILABLE
  }

  /** The probes of one series: a range of {@link #keyOrder} and of {@link #timeOrder}. */
  static final class SeriesProbes {
    final long series;
    final int start;
    int end;
    boolean hasSequences;
    boolean hasTimestampKeys;
    long minSequence = Long.MAX_VALUE;
    long maxSequence = Long.MIN_VALUE;

    @Nullable SeriesGap gap;

    // The state of the SegmentSearch.
    @Nullable SeriesKeys cachedKeys;
    int checkedSegmentCount;
    boolean mayMatchCachedKeys;
    long searchCost;
    long readRowCount;
    int recentSegmentCount = SegmentSearch.RECENT_SEGMENT_COUNT;

    /** The lowest timestamp of the probes, and the highest one that is near them. */
    long minTimestampMs = Long.MAX_VALUE;

    long maxNearTimestampMs = Long.MIN_VALUE;

    /** The number of probes without {@link Fact#EQUAL}. */
    int openCount;

    SeriesProbes(long series, int start) {
      this.series = series;
      this.start = start;
    }
  }

  private final int fieldCount;
  private final Rows probes = new Rows();
  private final List<SeriesProbes> seriesList = new ArrayList<>();
  private final Long2ObjectHashMap<SeriesProbes> seriesMap = new Long2ObjectHashMap<>();
  private LongPredicate fastClockCheck = series -> true;

  /** The {@link SlowClocks} periods of the series with an old probe. Others may have any period. */
  private final Long2ObjectHashMap<List<TimeRanges.Range>> slowPeriods = new Long2ObjectHashMap<>();

  private TakeoverBounds takeoverBounds = TakeoverBounds.NONE;
  private Set<Long> recoverableIds = Set.of();
  private boolean searchesAllKeys;
  private final LongHashSet fullySearchedSeries = new LongHashSet();
  private final LongHashSet gapSeries = new LongHashSet();
  private boolean indexed;
  private volatile boolean cancelled;

  /** The probes by series, key and values. */
  private int[] keyOrder = new int[0];

  /** The probes by series and timestamp. */
  private int[] timeOrder = new int[0];

  /** By probe: the first probe in {@link #keyOrder} that has its key. */
  private int[] firstProbesOfKey = new int[0];

  /** By first probe of a key: the latest stored timestamp with that key. */
  private long[] keyTimestampsMs = new long[0];

  /** By first probe of a key: the position of the first added reading with that key. */
  private long[] keyPositions = new long[0];

  /** By probe: the position of the first equal reading, or else of the first near copy. */
  private long[] copyPositions = new long[0];

  private long[] nextTimestampsMs = new long[0];
  private int[] facts = new int[0];

  public ReadingLookup(int fieldCount) {
    this.fieldCount = fieldCount;
  }

  /** Returns the probe's index. Field {@code i} is {@code values[offset + i * stride]}. */
  public int addProbe(
      long series,
      long generation,
      long sequence,
      long timestampMs,
      long[] values,
      int offset,
      int stride) {
    if (indexed) {
      throw new IllegalStateException("addProbe must precede every other call");
    }
    int row = probes.ensureColumnCount(ReadingColumns.FIRST_FIELD + fieldCount).addUnsetRows(1);
    probes.setSeries(row, series);
    probes.set(row, ReadingColumns.TIMESTAMP, timestampMs);
    probes.set(row, ReadingColumns.GENERATION, generation);
    probes.set(row, ReadingColumns.SEQUENCE, sequence);
    for (int field = 0; field < fieldCount; field++) {
      probes.set(row, ReadingColumns.FIRST_FIELD + field, values[offset + field * stride]);
    }
    return row;
  }

  /**
   * Seeks used keys in all local segments. By default only recent ones and those with near
   * timestamps count.
   */
  public void searchAllKeys() {
    searchesAllKeys = true;
  }

  /** Like {@link #searchAllKeys}, for one series, and without a wait for its pending imports. */
  public void searchAllKeysOf(long series) {
    fullySearchedSeries.add(series);
  }

  /** Also seeks the free keys above the highest probe of {@code series}, unless all are stored. */
  public void seekGap(long series) {
    gapSeries.add(series);
  }

  /** Returns null unless {@link #seekGap} has led to a search. The gap can be empty. */
  public @Nullable SeriesGap findGap(long series) {
    SeriesProbes group = findSeries(series);
    return group == null || group.openCount == 0 ? null : group.gap;
  }

  /** Ends the search early, with incomplete facts. This may be called while it runs. */
  public void cancel() {
    cancelled = true;
  }

  boolean isCancelled() {
    return cancelled;
  }

  public int getProbeCount() {
    return probes.getCount();
  }

  /** Counts a reading as stored that is proposed at {@code position}, which is positive. */
  public void addProposedRow(Rows rows, int row, long position) {
    SeriesProbes group = findSeries(rows.getSeries(row));
    if (group != null) {
      addStoredRow(group, rows, row, position);
    }
  }

  /** Like {@link #addProposedRow}, for a probe that is about to be proposed. */
  public void addProposedProbe(int probe, long position) {
    addProposedRow(probes, probe, position);
  }

  /**
   * Returns the position of the proposed reading that shows the first of {@link Fact#EQUAL}, {@link
   * Fact#NEAR_COPY} and {@link Fact#SAME_KEY} that holds; 0 if the search has found that reading.
   */
  public long getOriginalPosition(int probe) {
    return hasFact(probe, Fact.NEAR_COPY)
        ? copyPositions[probe]
        : keyPositions[firstProbesOfKey[probe]];
  }

  public boolean hasFact(int probe, Fact fact) {
    indexProbes();
    long keyTimestampMs = keyTimestampsMs[firstProbesOfKey[probe]];
    return switch (fact) {
      case SAME_KEY -> keyTimestampMs != Rows.ABSENT;
      case SAME_KEY_NOT_FAR_EARLIER ->
          keyTimestampMs != Rows.ABSENT && keyTimestampMs >= subtractSkew(getTimestampMs(probe));
      default -> (facts[probe] & 1 << fact.ordinal()) != 0;
    };
  }

  /**
   * Returns the lowest near stored timestamp above the probe's, or {@link Rows#ABSENT}. It is known
   * only for a probe with neither a sequence nor {@link Fact#SAME_KEY}.
   */
  public long getNextTimestampMs(int probe) {
    indexProbes();
    return nextTimestampsMs[probe];
  }

  private void indexProbes() {
    if (indexed) {
      return;
    }
    indexed = true;
    int count = probes.getCount();
    keyOrder = RowSorter.sortBySeries(probes);
    timeOrder = keyOrder.clone();
    firstProbesOfKey = new int[count];
    facts = new int[count];
    keyPositions = new long[count];
    copyPositions = new long[count];
    keyTimestampsMs = new long[count];
    Arrays.fill(keyTimestampsMs, Rows.ABSENT);
    nextTimestampsMs = keyTimestampsMs.clone();
    for (int index = 0; index < count; index++) {
      int probe = keyOrder[index];
      if (seriesList.isEmpty() || seriesList.getLast().series != probes.getSeries(probe)) {
        seriesList.add(new SeriesProbes(probes.getSeries(probe), index));
        seriesMap.put(probes.getSeries(probe), seriesList.getLast());
      }
      SeriesProbes group = seriesList.getLast();
      group.end = index + 1;
      group.openCount++;
      group.minTimestampMs = Math.min(group.minTimestampMs, getTimestampMs(probe));
      group.maxNearTimestampMs = Math.max(group.maxNearTimestampMs, addSkew(getTimestampMs(probe)));
      if (hasSequence(probes, probe)) {
        group.hasSequences = true;
        group.minSequence = Math.min(group.minSequence, probes.get(probe, ReadingColumns.SEQUENCE));
        group.maxSequence = Math.max(group.maxSequence, probes.get(probe, ReadingColumns.SEQUENCE));
      } else {
        group.hasTimestampKeys = true;
      }
    }
    seriesList.forEach(this::sortProbes);
  }

  private void sortProbes(SeriesProbes group) {
    sortRange(keyOrder, group, (probe, other) -> compareKeyAndValues(probe, probes, other));
    sortRange(
        timeOrder,
        group,
        (probe, other) -> compareColumn(probe, probes, other, ReadingColumns.TIMESTAMP));
    for (int index = group.start; index < group.end; index++) {
      int probe = keyOrder[index];
      boolean repeatsKey =
          index > group.start && compareKey(probe, probes, keyOrder[index - 1]) == 0;
      firstProbesOfKey[probe] = repeatsKey ? firstProbesOfKey[keyOrder[index - 1]] : probe;
    }
    if (gapSeries.contains(group.series)) {
      group.gap =
          new SeriesGap(probes, keyOrder[group.end - 1], slowPeriods.containsKey(group.series));
    }
  }

  private static void sortRange(int[] order, SeriesProbes group, IntBinaryOperator comparator) {
    for (int index = group.start + 1; index < group.end; index++) {
      if (comparator.applyAsInt(order[index - 1], order[index]) > 0) {
        Integer[] sorted = new Integer[group.end - group.start];
        Arrays.setAll(sorted, offset -> order[group.start + offset]);
        Arrays.sort(sorted, comparator::applyAsInt);
        for (int offset = 0; offset < sorted.length; offset++) {
          order[group.start + offset] = sorted[offset];
        }
        return;
      }
    }
  }

  void setTakeoverBounds(TakeoverBounds bounds) {
    takeoverBounds = bounds;
  }

  void setFastClockCheck(LongPredicate check) {
    fastClockCheck = check;
  }

  /** Copies what it needs from {@code clocks}. */
  void setSlowClocks(SlowClocks clocks, long nowMs) {
    slowPeriods.clear();
    for (int probe = 0; probe < probes.getCount(); probe++) {
      long series = probes.getSeries(probe);
      if (getTimestampMs(probe) < nowMs - SlowClocks.MAX_LAG_MS - SeriesGap.MAX_BOUNDED_SPAN_MS
          && !slowPeriods.containsKey(series)) {
        slowPeriods.put(series, clocks.listPeriods(ReadingHistory.getHandle(series)));
      }
    }
  }

  /** Sets the ids of the lost segments that may return. */
  void setRecoverableIds(Set<Long> segmentIds) {
    recoverableIds = segmentIds;
  }

  /** Returns whether {@code series} is in {@link FastClocks}. */
  public boolean hasFastClock(long series) {
    return fastClockCheck.test(series);
  }

  boolean searchesAllKeys(SeriesProbes group) {
    return searchesAllKeys || fullySearchedSeries.contains(group.series);
  }

  /** Returns the probes by ascending series. */
  List<SeriesProbes> listSeries() {
    indexProbes();
    return seriesList;
  }

  @Nullable SeriesProbes findSeries(long series) {
    indexProbes();
    return seriesMap.get(series);
  }

  /**
   * Returns whether {@code segment} may have the timestamp of a probe of {@code group}, or with
   * {@code includesNear} a near one.
   */
  boolean overlapsSegment(SeriesProbes group, Segment segment, boolean includesNear) {
    return overlapsSegment(timeOrder[group.start], timeOrder[group.end - 1], segment, includesNear);
  }

  private boolean overlapsSegment(
      int firstProbe, int lastProbe, Segment segment, boolean includesNear) {
    long fromMs =
        includesNear ? subtractSkew(getTimestampMs(firstProbe)) : getTimestampMs(firstProbe);
    long toMs = includesNear ? addSkew(getTimestampMs(lastProbe)) : getTimestampMs(lastProbe);
    return mayHaveTimestamps(segment, probes.getSeries(firstProbe), fromMs, toMs);
  }

  /**
   * Returns whether {@code segment} may lower the {@link #getNextTimestampMs} of a probe of {@code
   * group}.
   */
  boolean mayHaveNextTimestamp(SeriesProbes group, Segment segment) {
    int lastProbe = timeOrder[group.end - 1];
    long toMs =
        nextTimestampsMs[lastProbe] == Rows.ABSENT
            ? addSkew(getTimestampMs(lastProbe))
            : nextTimestampsMs[lastProbe];
    return mayHaveTimestamps(segment, group.series, getTimestampMs(timeOrder[group.start]), toMs);
  }

  /** Returns whether {@code segment} may have a reading that is near the gap's timestamps. */
  boolean mayBoundGap(long series, SeriesGap gap, Segment segment) {
    return mayHaveTimestamps(
        segment, series, subtractSkew(gap.getMinTimestampMs()), addSkew(gap.getMaxTimestampMs()));
  }

  private boolean mayHaveTimestamps(Segment segment, long series, long fromMs, long toMs) {
    return segment.timestamps().overlaps(fromMs, toMs)
        && (segment.kind() == Segment.Kind.ROWS
            ? mayBeSavedWithin(series, fromMs, toMs, segment.minSavedMs(), segment.maxSavedMs())
            : !segment.hasSavedTimes() || mayBeSavedBy(series, fromMs, segment.maxSavedMs()));
  }

  /**
   * Returns whether a reading near a probe of {@code group}, or near its gap, can have been saved
   * from {@code minSavedMs} to {@code maxSavedMs}.
   */
  boolean mayBeSavedWithin(SeriesProbes group, long minSavedMs, long maxSavedMs) {
    long gapEndMs = group.gap == null ? Long.MIN_VALUE : addSkew(group.gap.getMaxTimestampMs());
    return mayBeSavedWithin(
        group.series,
        subtractSkew(group.minTimestampMs),
        Math.max(group.maxNearTimestampMs, gapEndMs),
        minSavedMs,
        maxSavedMs);
  }

  private boolean mayBeSavedWithin(
      long series, long fromMs, long toMs, long minSavedMs, long maxSavedMs) {
    List<TimeRanges.Range> periods =
        toMs < minSavedMs - SlowClocks.MAX_LAG_MS ? slowPeriods.get(series) : null;
    if (periods == null) {
      return mayBeSavedBy(series, fromMs, maxSavedMs);
    }
    for (TimeRanges.Range period : periods) {
      if (period.fromMs() <= maxSavedMs && period.toMs() >= minSavedMs) {
        return true;
      }
    }
    return false;
  }

  private boolean mayBeSavedBy(long series, long timestampMs, long savedMs) {
    return timestampMs <= savedMs + FastClocks.MAX_LEAD_MS || fastClockCheck.test(series);
  }

  /** Adds stored readings of the series of {@code group}. */
  void addStoredRows(SeriesProbes group, Rows rows) {
    for (int row = 0; row < rows.getCount(); row++) {
      addStoredRow(group, rows, row, 0);
    }
  }

  private void addStoredRow(SeriesProbes group, Rows rows, int row, long position) {
    long storedMs = rows.get(row, ReadingColumns.TIMESTAMP);
    if (group.gap != null) {
      group.gap.addStoredKey(storedMs, rows.get(row, ReadingColumns.SEQUENCE));
    }
    addStoredTimestamp(group, storedMs);
    int keyStart =
        findFirstIndex(
            group.start, group.end, index -> compareKey(keyOrder[index], rows, row) >= 0);
    if (keyStart == group.end || compareKey(keyOrder[keyStart], rows, row) != 0) {
      return;
    }
    if (keyTimestampsMs[keyOrder[keyStart]] == Rows.ABSENT) {
      keyPositions[keyOrder[keyStart]] = position;
    }
    keyTimestampsMs[keyOrder[keyStart]] = Math.max(keyTimestampsMs[keyOrder[keyStart]], storedMs);
    int valueStart =
        findFirstIndex(
            keyStart, group.end, index -> compareKeyAndValues(keyOrder[index], rows, row) >= 0);
    for (int index = valueStart;
        index < group.end && compareKeyAndValues(keyOrder[index], rows, row) == 0;
        index++) {
      int probe = keyOrder[index];
      addFact(probe, Fact.SAME_KEY_AND_VALUES);
      if (isNear(probe, storedMs) && !hasFact(probe, Fact.NEAR_COPY)) {
        addFact(probe, Fact.NEAR_COPY);
        copyPositions[probe] = position;
      }
      if (storedMs == getTimestampMs(probe) && !hasFact(probe, Fact.EQUAL)) {
        addFact(probe, Fact.EQUAL);
        copyPositions[probe] = position;
        group.openCount--;
      }
    }
  }

  private boolean isNear(int probe, long storedMs) {
    return storedMs >= subtractSkew(getTimestampMs(probe))
        && storedMs <= addSkew(getTimestampMs(probe));
  }

  /** Adds the key of a stored reading, and returns whether its other columns can matter. */
  boolean addStoredKey(SeriesProbes group, long storedMs, long sequence) {
    if (group.gap != null) {
      group.gap.addStoredKey(storedMs, sequence);
    }
    boolean hasTimestamp = group.hasTimestampKeys && addStoredTimestamp(group, storedMs);
    return group.openCount > 0
        && (sequence == Rows.ABSENT
            ? hasTimestamp
            : sequence >= group.minSequence && sequence <= group.maxSequence);
  }

  /**
   * Adds stored readings whose lowest sequence is {@code minSequence}, and whose highest one is
   * {@code maxSequence}. Returns false, and adds nothing, if more of them can matter.
   */
  boolean addStoredSequences(SeriesProbes group, long minSequence, long maxSequence) {
    if (minSequence <= group.maxSequence && maxSequence >= group.minSequence) {
      return false;
    }
    if (group.gap != null) {
      group.gap.addStoredKey(Rows.ABSENT, minSequence);
    }
    return true;
  }

  /** Adds what {@code keys} show, and returns whether their segments can show any more. */
  boolean addCachedKeys(SeriesProbes group, SeriesKeys keys) {
    for (int index = group.start; index < group.end; index++) {
      int probe = keyOrder[index];
      if (hasFact(probe, Fact.EQUAL)) {
        continue;
      }
      boolean hasKey =
          hasSequence(probes, probe)
              ? keys.mayContainKey(SeriesKeys.Kind.SEQUENCE, probes, probe)
              : addStoredTimestamp(group, keys.findTimestampMs(getTimestampMs(probe)));
      if (hasKey
          && (!hasFact(probe, Fact.SAME_KEY_NOT_FAR_EARLIER)
              || keys.mayContainKey(SeriesKeys.Kind.CONTENT, probes, probe))) {
        return true;
      }
    }
    return false;
  }

  /** Returns the kinds of keys that would have settled the open probes of {@code group}. */
  Set<SeriesKeys.Kind> listKeyKinds(SeriesProbes group) {
    Set<SeriesKeys.Kind> kinds = EnumSet.noneOf(SeriesKeys.Kind.class);
    for (int index = group.start; index < group.end; index++) {
      int probe = keyOrder[index];
      kinds.add(hasSequence(probes, probe) ? SeriesKeys.Kind.SEQUENCE : SeriesKeys.Kind.TIMESTAMP);
      if (!hasFact(probe, Fact.EQUAL) && hasFact(probe, Fact.SAME_KEY_NOT_FAR_EARLIER)) {
        kinds.add(SeriesKeys.Kind.CONTENT);
      }
    }
    return kinds;
  }

  /** Returns whether a probe has this timestamp. */
  private boolean addStoredTimestamp(SeriesProbes group, long storedMs) {
    if (storedMs < group.minTimestampMs || storedMs > group.maxNearTimestampMs) {
      return false;
    }
    int end =
        findFirstIndex(
            group.start, group.end, index -> getTimestampMs(timeOrder[index]) >= storedMs);
    for (int index = end - 1; index >= group.start; index--) {
      int probe = timeOrder[index];
      if (storedMs > addSkew(getTimestampMs(probe))
          || (nextTimestampsMs[probe] != Rows.ABSENT && nextTimestampsMs[probe] <= storedMs)) {
        break;
      }
      nextTimestampsMs[probe] = storedMs;
    }
    return end < group.end && getTimestampMs(timeOrder[end]) == storedMs;
  }

  /** Adds rows of {@link DeletedRange} of the series of {@code group}. */
  void addDeletedRanges(SeriesProbes group, Rows rows) {
    for (int row = 0; row < rows.getCount(); row++) {
      DeletedRange range = DeletedRange.decodeRow(rows, row);
      if (group.gap != null) {
        group.gap.addDeletedRange(range);
      }
      for (int index = group.start; index < group.end; index++) {
        if (range.containsReading(probes, timeOrder[index])) {
          addDeletion(timeOrder[index], range.isLost());
        }
      }
    }
  }

  /** Records that a segment cannot be read, for each probe whose verdict it could change. */
  void addUnreadableSegment(Segment segment) {
    indexProbes();
    for (int probe = 0; probe < probes.getCount(); probe++) {
      boolean mayHaveNearCopy =
          !segment.lost() && segment.kind() == Segment.Kind.ROWS && hasSequence(probes, probe);
      if (overlapsSegment(probe, probe, segment, mayHaveNearCopy)
          && takeoverBounds
              .getBounds(segment, probes.getSeries(probe))
              .mayMatchReading(
                  probes.get(probe, ReadingColumns.GENERATION),
                  probes.get(probe, ReadingColumns.SEQUENCE),
                  getTimestampMs(probe))) {
        if (segment.lost()) {
          addDeletion(probe, true);
          if (recoverableIds.contains(segment.id())) {
            addFact(probe, Fact.RECOVERABLE);
          }
        } else {
          addFact(probe, Fact.UNAVAILABLE);
        }
      }
    }
  }

  private void addDeletion(int probe, boolean lost) {
    addFact(probe, Fact.DELETED);
    if (lost) {
      addFact(probe, Fact.LOST);
    }
  }

  boolean hasPendingImports(PendingImports imports) {
    return !imports.listImports().isEmpty()
        && listSeries().stream().anyMatch(group -> !imports.listParts(group.series).isEmpty());
  }

  /**
   * Marks each probe whose verdict depends on readings that a former partition has yet to deliver.
   */
  void addPendingImports(PendingImports imports) {
    if (imports.listImports().isEmpty()) {
      return;
    }
    for (SeriesProbes group : listSeries()) {
      for (HistoryReference.Part part : imports.listParts(group.series)) {
        if (group.gap != null) {
          group.gap.discardKeys();
        }
        for (int index = group.start; index < group.end; index++) {
          if (part.range().isLost()) {
            addLostPart(timeOrder[index], part);
          } else if (mayMatchPart(timeOrder[index], part)) {
            addFact(timeOrder[index], Fact.UNAVAILABLE);
          }
        }
      }
    }
  }

  private void addLostPart(int probe, HistoryReference.Part part) {
    long timestampMs = getTimestampMs(probe);
    if (part.range().timestamps().overlaps(timestampMs, timestampMs) && mayMatchPart(probe, part)) {
      addDeletion(probe, true);
      if (!part.range().lossAcknowledged()) {
        addFact(probe, Fact.RECOVERABLE);
      }
    }
  }

  private boolean mayMatchPart(int probe, HistoryReference.Part part) {
    long generation = probes.get(probe, ReadingColumns.GENERATION);
    long sequence = probes.get(probe, ReadingColumns.SEQUENCE);
    if (searchesAllKeys && hasSequence(probes, probe)) {
      return part.bounds().mayMatchReading(generation, sequence, 0);
    }
    long timestampMs = getTimestampMs(probe);
    return part.bounds().mayMatchReading(generation, sequence, timestampMs)
        && (hasSequence(probes, probe)
            ? part.range().timestamps().overlaps(subtractSkew(timestampMs), addSkew(timestampMs))
            : part.range().timestamps().overlaps(timestampMs, timestampMs));
  }

  private void addFact(int probe, Fact fact) {
    facts[probe] |= 1 << fact.ordinal();
  }

  private long getTimestampMs(int probe) {
    return probes.get(probe, ReadingColumns.TIMESTAMP);
  }

  private static boolean hasSequence(Rows rows, int row) {
    return rows.get(row, ReadingColumns.SEQUENCE) != Rows.ABSENT;
  }

  private int compareColumn(int probe, Rows rows, int row, int column) {
    return Long.compare(probes.get(probe, column), rows.get(row, column));
  }

  private int compareKey(int probe, Rows rows, int row) {
    int order = compareColumn(probe, rows, row, ReadingColumns.GENERATION);
    order = order != 0 ? order : compareColumn(probe, rows, row, ReadingColumns.SEQUENCE);
    return order != 0 || hasSequence(probes, probe)
        ? order
        : compareColumn(probe, rows, row, ReadingColumns.TIMESTAMP);
  }

  private int compareKeyAndValues(int probe, Rows rows, int row) {
    int order = compareKey(probe, rows, row);
    int columnCount = Math.max(probes.getColumnCount(), rows.getColumnCount());
    for (int column = ReadingColumns.FIRST_FIELD; order == 0 && column < columnCount; column++) {
      order = compareColumn(probe, rows, row, column);
    }
    return order;
  }

  /**
   * A binary search for the first index that {@code condition} accepts; {@code end} if there is
   * none.
   */
  private static int findFirstIndex(int start, int end, IntPredicate condition) {
    while (start < end) {
      int middle = (start + end) >>> 1;
      if (condition.test(middle)) {
        end = middle;
      } else {
        start = middle + 1;
      }
    }
    return start;
  }

  static long addSkew(long timestampMs) {
    return Math.min(timestampMs, Long.MAX_VALUE - MAX_SKEW_MS) + MAX_SKEW_MS;
  }

  static long subtractSkew(long timestampMs) {
    return Math.max(timestampMs, Long.MIN_VALUE + MAX_SKEW_MS) - MAX_SKEW_MS;
  }
}
