package io.tieline.connectors;

import java.util.List;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * A topic at one time, as one cluster reads it.
 *
 * @param offsetTag the metadata of committed offsets. It names the cluster and the topic's id,
 *     which changes when the topic is recreated
 */
record KafkaTopic(String offsetTag, List<TopicPartition> partitions) {
  static KafkaTopic create(TopicDescription description, long clusterId) {
    return new KafkaTopic(
        "tieline cluster=" + Long.toHexString(clusterId) + " topic=" + description.topicId(),
        description.partitions().stream()
            .map(partition -> new TopicPartition(description.name(), partition.partition()))
            .toList());
  }

  boolean isSameLog(KafkaTopic other) {
    return offsetTag.equals(other.offsetTag);
  }

  /** An offset without metadata was set by an operator, and is accepted as well. */
  boolean acceptsOffset(@Nullable OffsetAndMetadata offset) {
    return offset != null
        && (offset.metadata().isEmpty()
            || OffsetHistory.removeHistory(offset.metadata()).equals(offsetTag));
  }

  OffsetAndMetadata tagOffset(OffsetAndMetadata offset) {
    return new OffsetAndMetadata(offset.offset(), offset.leaderEpoch(), offsetTag);
  }
}
