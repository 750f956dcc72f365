package io.tieline.protocol.admin;

import io.tieline.protocol.cluster.NodeInfo;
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

  /** Makes a holder's next copy due now. Request: a site index. Reply: empty. */
  public static final String REFRESH_METHOD = "standby.refresh";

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
        || (other.hasIntactCopy() && !isNewerThan(other) && !hasAnyNewerCheckpointThan(other));
  }

  Optional<CheckpointInfo> findIntactCheckpoint(int groupId) {
    return damagedGroupIds.contains(groupId)
        ? Optional.empty()
        : requireCopy().findCheckpoint(groupId);
  }

  /** Returns false unless both copies are of one epoch and have a checkpoint of the group. */
  boolean hasNewerCheckpointThan(StandbyReport other, int groupId) {
    Optional<CheckpointInfo> otherCheckpoint = other.requireCopy().findCheckpoint(groupId);
    return requireCopy().epoch() == other.requireCopy().epoch()
        && requireCopy()
            .findCheckpoint(groupId)
            .flatMap(own -> otherCheckpoint.map(own::isAfter))
            .orElse(false);
  }

  private boolean hasAnyNewerCheckpointThan(StandbyReport other) {
    return requireCopy().checkpoints().stream()
        .anyMatch(checkpoint -> hasNewerCheckpointThan(other, checkpoint.groupId()));
  }

  /**
   * Orders two copies, damaged or not, by their epochs and log positions. Their times decide only
   * if the positions are equal, or if each copy is ahead in some group and so supersedes nothing.
   */
  boolean isNewerThan(StandbyReport other) {
    SiteCopy ownCopy = requireCopy();
    SiteCopy otherCopy = other.requireCopy();
    if (ownCopy.epoch() != otherCopy.epoch() || ownCopy.id() == otherCopy.id()) {
      return ownCopy.epoch() > otherCopy.epoch();
    }
    boolean ahead = hasAnyNewerCheckpointThan(other);
    if (ahead != other.hasAnyNewerCheckpointThan(this)) {
      return ahead;
    }
    // Copies that reuse a checkpoint of the same copy have its time and its lag.
    if (ownCopy.completeUnixMs() == otherCopy.completeUnixMs()) {
      return ownCopy.sumIndexes() > otherCopy.sumIndexes();
    }
    if (isMeasurablyNewerThan(other) || other.isMeasurablyNewerThan(this)) {
      return isMeasurablyNewerThan(other);
    }
    return ahead && ownCopy.completeUnixMs() > otherCopy.completeUnixMs();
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
