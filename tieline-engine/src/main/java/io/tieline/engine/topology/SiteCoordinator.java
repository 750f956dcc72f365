package io.tieline.engine.topology;

import io.tieline.engine.partition.change.ChangeSchedule;
import io.tieline.engine.partition.change.ChangeStatus.Phase;
import io.tieline.protocol.cluster.SiteMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Completes one site's part of a change, on the node that owns the site's first edited partition,
 * once {@link ChangeCoordinator} has delegated it. No step leaves the site, so no cut between sites
 * can keep its sources frozen or leave it half activated.
 *
 * <ol>
 *   <li>Each partition freezes the sources that move within the site.
 *   <li>Their states are exported, and committed in the destinations' logs.
 *   <li>The partitions are sealed, and the catalog gets the new topology version. The owners
 *       activate their edits when they see it.
 *   <li>When all have activated, they release the actors that have moved within the site.
 * </ol>
 */
final class SiteCoordinator {
  private final ChangeSteps steps;
  private final ChangeSchedule schedule;
  private final int siteIndex;

  SiteCoordinator(ChangeSteps steps, ChangeSchedule schedule, int siteIndex) {
    this.steps = steps;
    this.schedule = schedule;
    this.siteIndex = siteIndex;
  }

  CompletableFuture<?> completeSite() {
    List<Integer> ids = schedule.listPartitionIds(siteIndex);
    // A partition without an owner must delay the change before any source is frozen.
    return steps
        .waitForPhase(ids, Phase.FROZEN)
        .thenCompose(ignored -> steps.enterPhase(ids, Phase.DELEGATED))
        .thenCompose(ignored ->
            steps.transferStates(
                schedule.transfers().stream()
                    .filter(transfer -> !transfer.crossesSites() && transfer.hasEndIn(ids))
                    .toList()))
        .thenCompose(ignored -> steps.enterPhase(ids, Phase.SEALED))
        .thenCompose(ignored -> steps.updateSite(siteIndex, this::publishVersion))
        .thenCompose(ignored -> steps.waitForPhase(ids, Phase.ACTIVATED))
        .thenCompose(ignored -> steps.enterLastPhase(ids, Phase.SITE_RELEASED));
  }

  private SiteMap publishVersion(SiteMap site) {
    return site.topologyVersion() < steps.getVersion()
        ? MapSizeLimiter.limitUpdate(
            site,
            site.withPartitions(site.partitions(), schedule.pinnedViews())
                .withSummary(schedule.summary())
                .withTopology(steps.getVersion(), false))
        : site;
  }
}
