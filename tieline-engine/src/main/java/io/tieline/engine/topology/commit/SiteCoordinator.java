package io.tieline.engine.topology.commit;

import io.tieline.engine.partition.change.ChangeSchedule;
import io.tieline.engine.partition.change.ChangeSchedule.Transfer;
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
 *
 * <p>It then releases the actors from other sites as soon as it sees that those have activated,
 * which is a round trip before {@link ChangeCoordinator} would.
 */
public final class SiteCoordinator {
  private final ChangeSteps steps;
  private final ChangeSchedule schedule;
  private final int siteIndex;

  public SiteCoordinator(ChangeSteps steps, ChangeSchedule schedule, int siteIndex) {
    this.steps = steps;
    this.schedule = schedule;
    this.siteIndex = siteIndex;
  }

  public CompletableFuture<?> completeSite() {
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
        .thenCompose(ignored -> {
          CompletableFuture<?> siteRelease =
              steps
                  .waitForPhase(ids, Phase.ACTIVATED)
                  .thenCompose(activated -> steps.enterLastPhase(ids, Phase.SITE_RELEASED));
          releaseArrivals(ids, siteRelease);
          return siteRelease;
        });
  }

  /** A failure needs no handling, because {@link ChangeCoordinator} repeats the step. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private void releaseArrivals(List<Integer> ids, CompletableFuture<?> siteRelease) {
    List<Integer> destinationIds =
        schedule.transfers().stream()
            .filter(Transfer::crossesSites)
            .map(Transfer::destinationId)
            .filter(ids::contains)
            .distinct()
            .toList();
    if (!destinationIds.isEmpty()) {
      ChangeSteps.waitForAll(
              siteRelease, steps.waitForPhase(schedule.partitionIds(), Phase.ACTIVATED))
          .thenCompose(ignored -> steps.enterPhase(destinationIds, Phase.RELEASED));
    }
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
