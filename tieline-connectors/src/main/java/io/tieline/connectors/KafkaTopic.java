package io.tieline.connectors;

import io.tieline.protocol.cluster.SiteEpoch;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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

  /**
   * Returns up to which topology version a cluster with {@code origin} shares the history of the
   * one that committed {@code offset}: the origin itself, or another restore of it. Otherwise, and
   * for another log, it returns 0.
   */
  long findSharedVersion(OffsetAndMetadata offset, SiteEpoch.Origin origin) {
    String metadata = offset.metadata();
    if (metadata.startsWith(new KafkaTopic(origin.clusterId(), id, partitions).formatOffsetTag())) {
      return origin.topologyVersion();
    }
    Matcher matcher =
        Pattern.compile(" origin=" + Long.toHexString(origin.clusterId()) + ":([0-9]{1,18})")
            .matcher(metadata);
    return metadata.contains(" topic=" + id) && matcher.find()
        ? Math.min(origin.topologyVersion(), Long.parseLong(matcher.group(1)))
        : 0;
  }

  static String formatOrigin(SiteEpoch.@Nullable Origin origin) {
    return origin == null
        ? ""
        : " origin=" + Long.toHexString(origin.clusterId()) + ":" + origin.topologyVersion();
  }

  OffsetAndMetadata tagOffset(OffsetAndMetadata offset, String metadataSuffix) {
    return new OffsetAndMetadata(
        offset.offset(), offset.leaderEpoch(), formatOffsetTag() + metadataSuffix);
  }

  private String formatOffsetTag() {
    return "tieline cluster=" + Long.toHexString(clusterId) + " topic=" + id;
  }
}
