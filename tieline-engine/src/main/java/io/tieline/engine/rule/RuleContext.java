package io.tieline.engine.rule;

import io.tieline.engine.partition.owner.PartitionOwner;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.raft.Replica;
import io.tieline.runtime.EventLoop;
import java.util.function.Supplier;

/** What the rules of one partition use while {@code owner} is open. */
public record RuleContext(
    EventLoop loop,
    Replica replica,
    PartitionOwner owner,
    Supplier<ScanService> scans,
    Supplier<WebhookSender> sender) {
  ClusterSettings getSettings() {
    return owner.getGraph().getSettings();
  }

  /** Returns the time of the partition's median wall clock at {@code ownerTimeMs}. */
  long convertToUnixMs(long ownerTimeMs) {
    return replica.getMedianWallClockMs() - (owner.getTimeMs() - ownerTimeMs);
  }

  /** Returns the id in the map. After a restore, the graph can still have that of the backup. */
  long getClusterId() {
    return scans.get().getMap().getSettings().clusterId();
  }
}
