package io.tieline.engine.standby.operation;

import io.tieline.engine.standby.StandbyService;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.admin.StandbyLayout;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Has the standby that a site gets through a planned move copy it, before that move is committed.
 */
final class StandbyPreparer {
  private final AdminClient admin;
  private final SiteMap site;
  private final long epochSum;
  private final long staleAfterMs;
  private final long startNs;
  private final List<NodeInfo> candidates;

  /** The candidates that had a copy when {@link #waitForCopies} completed. */
  private List<NodeInfo> holders = List.of();

  /** {@code movedMap} is what the move makes of {@code map}. */
  StandbyPreparer(AdminClient admin, ClusterMap map, ClusterMap movedMap, int siteIndex) {
    this.admin = admin;
    site = movedMap.getSites().get(siteIndex);
    epochSum = map.sumEpochs();
    staleAfterMs = map.getSettings().staleAfterMs();
    startNs = admin.getLoop().getNowNs();
    candidates = StandbyLayout.listCandidates(movedMap, site);
  }

  /**
   * Completes once two nodes, or the only reachable one, have a copy that is not older than this
   * object, or if the site will have no standby.
   */
  CompletableFuture<?> waitForCopies() {
    return admin.retryStep(
        "copy site " + site.name() + " to its next standby",
        attempt ->
            collectHolders(candidates, StandbyLayout.HOLDER_COUNT, null)
                .thenAccept(found -> holders = found));
  }

  /**
   * Fails unless one of those nodes still has its copy, and has got {@code pendingMap}, for which
   * it keeps it.
   */
  CompletableFuture<?> confirmCopy(ClusterMap pendingMap) {
    return collectHolders(holders, 1, pendingMap);
  }

  private CompletableFuture<List<NodeInfo>> collectHolders(
      List<NodeInfo> nodes, int maxRequiredCount, @Nullable ClusterMap pushedMap) {
    return AdminClient.collectResults(
            nodes,
            node ->
                pushedMap == null
                    ? prepareCopy(node)
                    : admin
                        .pushMap(node.endpoint(), pushedMap)
                        .thenCompose(ignored -> prepareCopy(node)))
        .thenApply(replies -> {
          List<NodeInfo> found = replies.stream().flatMap(Optional::stream).toList();
          int requiredCount = nodes.isEmpty() ? 0 : Math.clamp(replies.size(), 1, maxRequiredCount);
          if (found.size() < requiredCount) {
            throw new AdminException(
                "site "
                    + candidates.getFirst().site()
                    + ", the next standby of site "
                    + site.name()
                    + ", has a current copy on "
                    + found.size()
                    + " reachable nodes, and the move needs "
                    + requiredCount
                    + ". With --without-standby the site moves anyway, and is lost whole if its host is destroyed before a standby has a copy");
          }
          return found;
        });
  }

  /** Returns {@code node} if it has a current copy. */
  private CompletableFuture<Optional<NodeInfo>> prepareCopy(NodeInfo node) {
    // A copy's lag starts at staleAfterMs, and the request is allowed as long again.
    long maxLagMs = (admin.getLoop().getNowNs() - startNs) / 1_000_000 + 2 * staleAfterMs;
    return admin.call(
        node.endpoint(),
        StandbyService.PREPARE_METHOD,
        new WireWriter()
            .writeVarLong(site.getIndex())
            .writeVarLong(epochSum)
            .writeList(candidates, MapCodec::writeNode)
            .writeVarLong(maxLagMs),
        reply -> reply.readBoolean() ? Optional.of(node) : Optional.<NodeInfo>empty());
  }
}
