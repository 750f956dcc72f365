package io.tieline.connectors;

import io.tieline.csv.CsvException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns the samples of one topic into feed marks, and tells current records from a backlog. The
 * consumer's own lag figure would not do: it stays at zero when the brokers are cut off.
 *
 * <p>This feed may have meters whose records are in a partition that another process reads. It
 * therefore waits for that partition's committed offset too, until the offset names another feed.
 * An offset names a feed once that has read current records for the silence timeout. Their results
 * do not matter, because they may wait for an unreachable site.
 *
 * <p>A new partition takes keys from the others, and a slow meter may not report for a long time.
 * This feed therefore waits for a new or empty partition until it has records and another feed, and
 * then starts a new instance, which confirms none of the earlier values.
 *
 * <p>A record says nothing about the partition of its meter's next one if it has no key, or another
 * than that meter had before. After such a record this feed always waits for every partition, but
 * for each site only up to the {@link SiteOffsets} of that site.
 */
final class KafkaLagMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(KafkaLagMonitor.class);
  private static final String FEED_KEY = " feed=";
  private static final int MAX_SAMPLE_COUNT = 64;
  private static final int MAX_KEY_COUNT = 4_096;
  private static final long WARNING_DELAY_NS = 5_000_000_000L;

  private final KafkaSource.Options options;
  private final String feedTag;
  private final long silentAfterNs;

  /** The samples whose marks are not confirmed, oldest first. */
  private final List<KafkaProbe.Sample> pendingSamples = new ArrayList<>();

  /** By mark: samples that span the silence timeout. */
  private final NavigableMap<Long, KafkaProbe.Sample> recentSamples = new TreeMap<>();

  private final Map<TopicPartition, Long> firstCurrentMarks = new HashMap<>();
  private final Set<TopicPartition> taggedPartitions = new HashSet<>();
  private final Set<TopicPartition> reportedPartitions = new HashSet<>();

  /** The partitions of other processes that were added or empty, and are not released. */
  private final Set<TopicPartition> newPartitions = new HashSet<>();

  /** The partitions in which a sample has found records. */
  private final Set<TopicPartition> usedPartitions = new HashSet<>();

  /** The hash of the record key of each of the first sources. */
  private final Map<String, Integer> keyHashesById = new HashMap<>();

  private Map<TopicPartition, OffsetAndMetadata> groupOffsets = Map.of();
  private FeedMarks marks = new FeedMarks(Long.MIN_VALUE, List.of());
  private boolean unkeyed;

  KafkaLagMonitor(KafkaSource.Options options, String feed, long silentAfterMs) {
    this.options = options;
    silentAfterNs = TimeUnit.MILLISECONDS.toNanos(silentAfterMs);
    feedTag = FEED_KEY + SourceNames.computeHash(feed);
  }

  void addSample(KafkaProbe.Sample sample) {
    if (pendingSamples.size() == MAX_SAMPLE_COUNT) {
      for (int index = MAX_SAMPLE_COUNT - 1; index > 0; index -= 2) {
        pendingSamples.remove(index);
      }
    }
    pendingSamples.add(sample);
    sample
        .endOffsets()
        .forEach((partition, endOffset) -> {
          if (endOffset > 0) {
            usedPartitions.add(partition);
          } else {
            addNewPartition(partition);
          }
        });
    recentSamples.headMap(sample.mark() - silentAfterNs).clear();
    if (recentSamples.higherKey(sample.mark() - silentAfterNs / MAX_SAMPLE_COUNT) == null) {
      recentSamples.put(sample.mark(), sample);
    }
  }

  /** {@code offsets} are the group's for this topic and cluster. */
  void setGroupOffsets(Map<TopicPartition, OffsetAndMetadata> offsets) {
    groupOffsets = offsets;
  }

  /** Records that this process continues {@code partition} from {@code committed}. */
  void continuePartition(TopicPartition partition, OffsetAndMetadata committed) {
    if (committed.metadata().contains(feedTag)) {
      taggedPartitions.add(partition);
    }
  }

  void addNewPartition(TopicPartition partition) {
    if (!options.selectsPartition(partition)) {
      newPartitions.add(partition);
    }
  }

  /** Must precede the write of an event of {@code id} from a record with {@code key}. */
  void recordKey(String id, byte @Nullable [] key) {
    if (unkeyed || options.partitions().isEmpty()) {
      return;
    }
    Integer formerHash = keyHashesById.get(id);
    if (key == null || (formerHash != null && formerHash != Arrays.hashCode(key))) {
      unkeyed = true;
      // These may lack the partitions of other processes.
      pendingSamples.clear();
      LOGGER.warn(
          "a record of {} in {} has {}, so this feed is behind whenever the source of any partition is; key the records by meter",
          CsvException.quoteText(id),
          options.topic(),
          key == null ? "no key" : "another key than an earlier one");
    } else if (formerHash == null && keyHashesById.size() < MAX_KEY_COUNT) {
      keyHashesById.put(id, Arrays.hashCode(key));
    }
  }

  /** Returns whether a source's records may be in any partition. */
  boolean isUnkeyed() {
    return unkeyed;
  }

  /** Returns whether the feed has stopped waiting for a new partition, and so must restart. */
  boolean releaseNewPartitions() {
    return newPartitions.removeIf(
        partition -> usedPartitions.contains(partition) && hasOtherFeed(partition));
  }

  /** Returns whether {@code partition} may have records of this feed's meters. */
  boolean dependsOnPartition(TopicPartition partition) {
    OffsetAndMetadata offset = groupOffsets.get(partition);
    return options.selectsPartition(partition)
        || unkeyed
        || offset == null
        || !hasOtherFeed(partition)
        || newPartitions.contains(partition)
        || (offset.offset() == 0 && !usedPartitions.contains(partition));
  }

  private boolean hasOtherFeed(TopicPartition partition) {
    OffsetAndMetadata offset = groupOffsets.get(partition);
    return offset != null
        && offset.metadata().contains(FEED_KEY)
        && !offset.metadata().contains(feedTag);
  }

  /**
   * Returns the newest marks whose records are all written, if one of them has advanced.
   *
   * @param positions for each assigned partition, the offset below which all is written
   */
  Optional<FeedMarks> pollFeedMarks(Map<TopicPartition, Long> positions, long topologyRevision) {
    long commonMark = findNewestMark(positions, this::getGroupOffset, marks.commonMark());
    pendingSamples.removeIf(sample -> sample.mark() <= commonMark);
    Map<TopicPartition, List<Long>> siteOffsets = new HashMap<>();
    if (unkeyed) {
      groupOffsets.forEach((partition, offset) ->
          siteOffsets.put(
              partition, SiteOffsets.parseOffsets(offset.metadata(), topologyRevision)));
    }
    int siteCount =
        siteOffsets.values().stream().map(List::size).reduce(marks.siteMarks().size(), Math::max);
    FeedMarks formerMarks = marks;
    marks =
        new FeedMarks(
            commonMark,
            IntStream.range(0, siteCount)
                .mapToObj(siteIndex ->
                    findNewestMark(
                        positions,
                        partition -> {
                          List<Long> offsets = siteOffsets.getOrDefault(partition, List.of());
                          return Math.max(
                              getGroupOffset(partition),
                              siteIndex < offsets.size() ? offsets.get(siteIndex) : 0);
                        },
                        formerMarks.getSiteMark(siteIndex)))
                .toList());
    reportUnreadPartitions();
    return marks.equals(formerMarks) ? Optional.empty() : Optional.of(marks);
  }

  /** {@code otherOffsets} is the offset below which another process has the results. */
  private long findNewestMark(
      Map<TopicPartition, Long> positions,
      ToLongFunction<TopicPartition> otherOffsets,
      long formerMark) {
    for (KafkaProbe.Sample sample : pendingSamples.reversed()) {
      if (sample.mark() <= formerMark) {
        break;
      }
      if (sample.endOffsets().entrySet().stream()
          .allMatch(end ->
              options.selectsPartition(end.getKey())
                  ? positions.getOrDefault(end.getKey(), -1L) >= end.getValue()
                  : !dependsOnPartition(end.getKey())
                      || otherOffsets.applyAsLong(end.getKey()) >= end.getValue())) {
        return sample.mark();
      }
    }
    return formerMark;
  }

  private long getGroupOffset(TopicPartition partition) {
    OffsetAndMetadata offset = groupOffsets.get(partition);
    return offset == null ? 0 : offset.offset();
  }

  private void reportUnreadPartitions() {
    for (KafkaProbe.Sample sample : pendingSamples) {
      if (pendingSamples.getLast().mark() - sample.mark() <= WARNING_DELAY_NS) {
        return;
      }
      if (sample.mark() > marks.getLatestMark()) {
        sample.endOffsets().forEach(this::reportIfUnread);
      }
    }
  }

  private void reportIfUnread(TopicPartition partition, long endOffset) {
    if (!options.selectsPartition(partition)
        && dependsOnPartition(partition)
        && getGroupOffset(partition) < endOffset
        && reportedPartitions.add(partition)) {
      LOGGER.warn(
          "{} has records that no source of the group {} has read; this feed is behind until one does",
          partition,
          options.group());
    }
  }

  /**
   * Returns the offset from which the samples prove that records are younger than both the silence
   * timeout and this process.
   */
  long findFirstCurrentOffset(TopicPartition partition, long nowMark) {
    long firstOffset = Long.MAX_VALUE;
    for (KafkaProbe.Sample sample : recentSamples.tailMap(nowMark - silentAfterNs).values()) {
      firstOffset = Math.min(firstOffset, sample.endOffsets().getOrDefault(partition, firstOffset));
    }
    return firstOffset;
  }

  /**
   * Returns this feed's part of the metadata for a partition that is written up to {@code offset}.
   */
  String formatMetadata(TopicPartition partition, long offset) {
    for (KafkaProbe.Sample sample : recentSamples.reversed().values()) {
      if (sample.endOffsets().getOrDefault(partition, Long.MAX_VALUE) <= offset) {
        long firstMark = firstCurrentMarks.computeIfAbsent(partition, key -> sample.mark());
        if (sample.mark() - firstMark >= silentAfterNs) {
          taggedPartitions.add(partition);
        }
        break;
      }
    }
    return taggedPartitions.contains(partition) ? feedTag : "";
  }

  /** Returns whether other feeds need not wait for the offsets of {@code partitions}. */
  boolean hasTagged(Set<TopicPartition> partitions) {
    return !unkeyed && taggedPartitions.containsAll(partitions);
  }
}
