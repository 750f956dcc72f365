package io.tieline.engine.topology.commit;

import io.tieline.engine.partition.change.ChangeSchedule;
import io.tieline.engine.partition.change.ChangeSchedule.Transfer;
import io.tieline.engine.partition.change.ChangeStatus.Phase;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Takes the steps of a committed change that involve several sites, on the node that owns its
 * coordinator partition. Every step is idempotent, so the next owner starts again from the first.
 *
 * <ol>
 *   <li>Each site marks its topology as unstable, and each origin reads the recent readings that
 *       will move. Nothing is frozen until all have answered.
 *   <li>Each partition freezes the sources that move to another site.
 *   <li>Their states are exported, and committed in the destinations' logs.
 *   <li>Each site completes its part by itself; see {@link SiteCoordinator}.
 *   <li>When all have done so, the actors that have changed their site are released.
 * </ol>
 */
final class ChangeCoordinator {
  private final ChangeSteps steps;
  private final ChangeSchedule schedule;

  ChangeCoordinator(ChangeSteps steps, ChangeSchedule schedule) {
    this.steps = steps;
    this.schedule = schedule;
  }

  CompletableFuture<?> completeChange() {
    List<Integer> ids = schedule.partitionIds();
    List<Integer> siteIndexes = schedule.listSiteIndexes();
    List<Transfer> transfers =
        schedule.transfers().stream().filter(Transfer::crossesSites).toList();
    return ChangeSteps.waitForAll(
            AdminClient.runForEach(
                siteIndexes, index -> steps.updateSite("unstable", index, this::markUnstable)),
            steps.waitForPhase(ids, Phase.PREPARED),
            steps.prefetchReadings(schedule.transfers()))
        .thenCompose(ignored ->
            ChangeSteps.waitForAll(
                steps.enterPhase(ids, Phase.FROZEN), steps.transferStates(transfers)))
        .thenCompose(ignored -> delegateSites())
        .thenCompose(ignored ->
            ChangeSteps.waitForAll(
                steps.skipToPhase(ids.subList(0, 1), Phase.RELEASED),
                steps.skipToPhase(ids.subList(1, ids.size()), Phase.FINISHED),
                AdminClient.runForEach(
                    siteIndexes, index -> steps.updateSite("stable", index, this::markStable))))
        .thenCompose(ignored -> steps.enterPhase(ids.subList(0, 1), Phase.FINISHED));
  }

  /**
   * A site that freezes sources of its own must finish without this coordinator, also after a
   * failover, so its delegation is logged first.
   */
  private CompletableFuture<?> delegateSites() {
    List<Integer> loggingIds =
        schedule.listFirstPartitionIds().stream()
            .filter(id -> !schedule.listLocalTransfers(PartitionInfo.getSiteIndex(id)).isEmpty())
            .toList();
    return ChangeSteps.waitForAll(
        steps.enterPhase(loggingIds, Phase.DELEGATED),
        steps.waitForPhase(loggingIds, Phase.SITE_RELEASED),
        steps.waitForSites(
            schedule, schedule.listFirstPartitionIds(), SiteCoordinator.Milestone.ACTIVATED));
  }

  /**
   * Uses the version below the change's, so that a late coordinator of the last change cannot undo
   * it.
   */
  private SiteMap markUnstable(SiteMap site) {
    return site.topologyVersion() < steps.getVersion()
        ? site.withTopology(steps.getVersion() - 1, false)
        : site;
  }

  private SiteMap markStable(SiteMap site) {
    return site.topologyVersion() == steps.getVersion()
        ? site.withTopology(steps.getVersion(), true)
        : site;
  }
}
