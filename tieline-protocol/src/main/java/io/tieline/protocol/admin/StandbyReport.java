package io.tieline.protocol.admin;

import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What one node says about its copy of another site.
 *
 * @param copy null if it has none
 * @param damagedGroupIds the groups whose files in {@code copy} are missing or corrupt
 * @param lagMs the copy includes every event that was acknowledged more than this long ago
 * @param minLagMs the part of the lag that a monotonic clock has measured. The rest spans a
 *     restart, and is an estimate from the wall clock
 * @param failing whether its last attempt to copy from the site's owners failed
 * @param missingHistoryBytes the size of the older segments that {@code copy} lists, and the node
 *     has yet to get
 */
public record StandbyReport(
    NodeInfo node,
    @Nullable SiteCopy copy,
    List<Integer> damagedGroupIds,
    long lagMs,
    long minLagMs,
    boolean failing,
    long missingHistoryBytes) {
  /** Request: a site index. Reply: the report, without the node. */
  public static final String METHOD = "standby.report";

  /** The same, after a check of every file. */
  public static final String VERIFY_METHOD = "standby.verify";

  /** Asks {@code nodes} once, and returns the reports of those that answer. */
  public static CompletableFuture<List<StandbyReport>> collectReports(
      AdminClient admin, List<NodeInfo> nodes, SiteMap site) {
    return collectReports(admin, nodes, site, METHOD, 0);
  }

  /** Like {@link #collectReports}, but each node first reads its files. */
  public static CompletableFuture<List<StandbyReport>> collectVerifiedReports(
      AdminClient admin, List<NodeInfo> nodes, SiteMap site) {
    return collectReports(admin, nodes, site, VERIFY_METHOD, ControlClient.MAX_BODY_BYTES);
  }

  private static CompletableFuture<List<StandbyReport>> collectReports(
      AdminClient admin, List<NodeInfo> nodes, SiteMap site, String method, int replyBytes) {
    WireWriter request = new WireWriter().writeVarLong(site.getIndex());
    return AdminClient.collectResults(
        nodes,
        node ->
            admin.call(
                node.endpoint(),
                method,
                request,
                replyBytes,
                reply ->
                    new StandbyReport(
                        node,
                        reply.readBoolean() ? SiteCopy.readForStandby(reply) : null,
                        reply.readList(WireReader::readVarInt),
                        reply.readVarLong(),
                        reply.readVarLong(),
                        reply.readBoolean(),
                        reply.readVarLong())));
  }

  /** Returns the report with the newest intact copy, if any has one. */
  public static Optional<StandbyReport> findNewest(List<StandbyReport> reports) {
    return reports.stream()
        .filter(StandbyReport::hasIntactCopy)
        .reduce((first, second) -> second.hasNewerCopyThan(first) ? second : first);
  }

  public boolean hasIntactCopy() {
    return copy != null && damagedGroupIds.isEmpty();
  }

  public SiteCopy requireCopy() {
    return Objects.requireNonNull(copy);
  }

  /** A damaged copy counts as none. */
  public boolean hasNewerCopyThan(StandbyReport other) {
    return hasIntactCopy() && (!other.hasIntactCopy() || isNewerThan(other));
  }

  /** Returns whether this node's files can be deleted, because {@code other} has all their data. */
  public boolean isSupersededBy(StandbyReport other) {
    return copy == null
        || (other.hasIntactCopy()
            && !isNewerThan(other)
            && copy.listPartitionCheckpoints().stream()
                .noneMatch(checkpoint -> hasNewerCheckpointThan(other, checkpoint.groupId())));
  }

  Optional<CheckpointInfo> findIntactCheckpoint(int groupId) {
    return damagedGroupIds.contains(groupId)
        ? Optional.empty()
        : requireCopy().findCheckpoint(groupId);
  }

  /**
   * A rollback of the site lowers its indexes, so a higher index must also be from a later time,
   * and not from an earlier term.
   */
  boolean hasNewerCheckpointThan(StandbyReport other, int groupId) {
    if (PartitionInfo.isCatalog(groupId)) {
      // An archive has no index.
      return isRenewedAfter(other) || (isNewerThan(other) && !other.isRenewedAfter(this));
    }
    return requireCopy().epoch() == other.requireCopy().epoch()
        && (isNewerThan(other)
            || requireCopy().partialUnixMs() > other.requireCopy().completeUnixMs())
        && getIndex(groupId) > other.getIndex(groupId)
        && !other.hasHigherTermThan(this, groupId);
  }

  /** Returns false if either term is unknown. */
  private boolean hasHigherTermThan(StandbyReport other, int groupId) {
    return other.getTerm(groupId) > 0 && getTerm(groupId) > other.getTerm(groupId);
  }

  private long getTerm(int groupId) {
    return requireCopy().findCheckpoint(groupId).map(CheckpointInfo::term).orElse(0L);
  }

  private boolean isRenewedAfter(StandbyReport other) {
    return requireCopy().partialUnixMs()
        > Math.max(other.requireCopy().completeUnixMs(), other.requireCopy().partialUnixMs());
  }

  private long getIndex(int groupId) {
    return requireCopy().findCheckpoint(groupId).map(CheckpointInfo::index).orElse(0L);
  }

  /** Compares the times through which two copies are complete, whether they are damaged or not. */
  boolean isNewerThan(StandbyReport other) {
    SiteCopy ownCopy = requireCopy();
    SiteCopy otherCopy = other.requireCopy();
    if (ownCopy.epoch() != otherCopy.epoch() || ownCopy.id() == otherCopy.id()) {
      return ownCopy.epoch() > otherCopy.epoch();
    }
    // Copies that reuse a checkpoint of the same copy have its time and its lag.
    if (ownCopy.completeUnixMs() == otherCopy.completeUnixMs()) {
      return ownCopy.sumIndexes() > otherCopy.sumIndexes();
    }
    if (isMeasurablyNewerThan(other) || other.isMeasurablyNewerThan(this)) {
      return isMeasurablyNewerThan(other);
    }
    // A partial copy can be ahead in some partitions and behind in others.
    return hasHigherIndexOrTermThan(other)
        && (!other.hasHigherIndexOrTermThan(this)
            || ownCopy.completeUnixMs() > otherCopy.completeUnixMs());
  }

  private boolean hasHigherIndexOrTermThan(StandbyReport other) {
    return requireCopy().checkpoints().stream()
        .anyMatch(checkpoint ->
            checkpoint.index() > other.getIndex(checkpoint.groupId())
                || hasHigherTermThan(other, checkpoint.groupId()));
  }

  private boolean isMeasurablyNewerThan(StandbyReport other) {
    return lagMs == minLagMs && lagMs < other.minLagMs;
  }

  /**
   * Returns the lag. An estimate is raised to what the caller's wall clock {@code nowUnixMs}
   * implies.
   */
  public long getCheckedLagMs(long nowUnixMs) {
    return copy == null || lagMs == minLagMs
        ? lagMs
        : Math.max(lagMs, nowUnixMs - copy.completeUnixMs());
  }

  public WireWriter write(WireWriter output) {
    output.writeBoolean(copy != null);
    return (copy == null ? output : copy.writeForStandby(output))
        .writeList(damagedGroupIds, (writer, id) -> writer.writeVarLong(id))
        .writeVarLong(lagMs)
        .writeVarLong(minLagMs)
        .writeBoolean(failing)
        .writeVarLong(missingHistoryBytes);
  }
}
