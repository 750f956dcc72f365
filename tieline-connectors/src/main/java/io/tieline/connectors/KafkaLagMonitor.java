package io.tieline.connectors;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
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
 * <p>A record without a key says nothing about the partition of its meter's next one. After such a
 * record this feed always waits for every partition.
 */
final class KafkaLagMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(KafkaLagMonitor.class);
  private static final String FEED_KEY = " feed=";
  private static final int MAX_SAMPLE_COUNT = 64;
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

  private Map<TopicPartition, OffsetAndMetadata> groupOffsets = Map.of();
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

  /** Must precede the write of a record that has no key. */
  void recordMissingKey() {
    if (!unkeyed && !options.partitions().isEmpty()) {
      unkeyed = true;
      // These may lack the partitions of other processes.
      pendingSamples.clear();
      LOGGER.warn(
          "a record of {} has no key, so this feed is behind whenever the source of any partition is; key the records by meter",
          options.topic());
    }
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
   * Returns the newest mark, not returned before, whose records are all written.
   *
   * @param positions for each assigned partition, the offset below which all is written
   */
  OptionalLong pollFeedMark(Map<TopicPartition, Long> positions) {
    for (int index = pendingSamples.size() - 1; index >= 0; index--) {
      KafkaProbe.Sample sample = pendingSamples.get(index);
      if (sample.endOffsets().entrySet().stream()
          .allMatch(end ->
              options.selectsPartition(end.getKey())
                  ? positions.getOrDefault(end.getKey(), -1L) >= end.getValue()
                  : checkOtherPartition(end.getKey(), end.getValue(), sample.mark()))) {
        pendingSamples.subList(0, index + 1).clear();
        return OptionalLong.of(sample.mark());
      }
    }
    return OptionalLong.empty();
  }

  private boolean checkOtherPartition(TopicPartition partition, long endOffset, long mark) {
    OffsetAndMetadata offset = groupOffsets.get(partition);
    if (!dependsOnPartition(partition) || (offset == null ? 0 : offset.offset()) >= endOffset) {
      return true;
    }
    if (pendingSamples.getLast().mark() - mark > WARNING_DELAY_NS
        && reportedPartitions.add(partition)) {
      LOGGER.warn(
          "{} has records that no source of the group {} has read; this feed is behind until one does",
          partition,
          options.group());
    }
    return false;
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
