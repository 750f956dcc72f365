package io.tieline.protocol.admin;

import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What one node says about its copy of another site.
 *
 * @param copy null if it has none
 * @param lagMs the copy includes every event that was acknowledged more than this long ago
 * @param minLagMs the part of the lag that a monotonic clock has measured. The rest spans a
 *     restart, and is an estimate from the wall clock
 * @param failing whether its last attempt to copy from the site's owners failed
 */
public record StandbyReport(
    NodeInfo node, @Nullable SiteCopy copy, long lagMs, long minLagMs, boolean failing) {
  /** Request: a site index. Reply: the report, without the node. */
  public static final String METHOD = "standby.report";

  /** The same, after a check of every file. */
  public static final String VERIFY_METHOD = "standby.verify";

  /** Asks {@code nodes} once, and returns the reports of those that answer. */
  public static CompletableFuture<List<StandbyReport>> collectReports(
      AdminClient admin, List<NodeInfo> nodes, SiteMap site) {
    return collectReports(admin, nodes, site, METHOD, 0);
  }

  /**
   * Like {@link #collectReports}, but each node first reads its files, and reports no copy if one
   * is damaged.
   */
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
                        reply.readBoolean() ? SiteCopy.read(reply) : null,
                        reply.readVarLong(),
                        reply.readVarLong(),
                        reply.readBoolean())));
  }

  /** Returns the report with the newest copy, if any has one. */
  public static Optional<StandbyReport> findNewest(List<StandbyReport> reports) {
    return reports.stream()
        .filter(report -> report.copy != null)
        .reduce((first, second) -> second.hasNewerCopyThan(first) ? second : first);
  }

  public boolean hasNewerCopyThan(StandbyReport other) {
    if (copy == null || other.copy == null) {
      return copy != null;
    }
    if (copy.epoch() != other.copy.epoch() || copy.id() == other.copy.id()) {
      return copy.epoch() > other.copy.epoch();
    }
    // Copies that reuse a checkpoint of the same copy have its time and its lag.
    if (copy.completeUnixMs() == other.copy.completeUnixMs()) {
      return copy.sumIndexes() > other.copy.sumIndexes();
    }
    return isMeasurablyNewerThan(other)
        || (!other.isMeasurablyNewerThan(this) && copy.sumIndexes() > other.copy.sumIndexes());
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
    return (copy == null ? output : copy.write(output))
        .writeVarLong(lagMs)
        .writeVarLong(minLagMs)
        .writeBoolean(failing);
  }
}
