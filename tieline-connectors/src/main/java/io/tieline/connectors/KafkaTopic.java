package io.tieline.connectors;

import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * A topic at one time, as the cluster {@code clusterId} reads it. Its {@code id} changes when it is
 * recreated. The metadata of a committed offset starts with both ids.
 */
record KafkaTopic(long clusterId, Uuid id, Set<TopicPartition> partitions) {
  boolean isSameLog(KafkaTopic other) {
    return id.equals(other.id);
  }

  /** An offset without metadata was set by an operator, and is accepted as well. */
  boolean acceptsOffset(@Nullable OffsetAndMetadata offset) {
    return offset != null
        && (offset.metadata().isEmpty() || offset.metadata().startsWith(formatOffsetTag()));
  }

  OffsetAndMetadata tagOffset(OffsetAndMetadata offset, String metadataSuffix) {
    return new OffsetAndMetadata(
        offset.offset(), offset.leaderEpoch(), formatOffsetTag() + metadataSuffix);
  }

  private String formatOffsetTag() {
    return "tieline cluster=" + Long.toHexString(clusterId) + " topic=" + id;
  }
}
