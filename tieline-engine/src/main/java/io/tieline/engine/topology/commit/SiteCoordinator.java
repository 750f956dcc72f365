package io.tieline.engine.topology.commit;

import io.tieline.engine.partition.change.ChangeSchedule;
import io.tieline.engine.partition.change.ChangeSchedule.Transfer;
import io.tieline.engine.partition.change.ChangeStatus.Phase;
import io.tieline.engine.topology.client.PartitionClient;
import io.tieline.protocol.cluster.SiteMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Completes one site's part of a change, on the node that owns the site's first edited partition,
 * once the transfers between sites are committed. No step needs another site, so no cut between
 * sites can keep its sources frozen or leave it half activated.
 *
 * <ol>
 *   <li>If sources move within the site, they are frozen, and their states are committed in the
 *       destinations' logs.
 *   <li>The partitions are sealed, and the catalog gets the new topology version.
 *   <li>When every site has got that far, or one is unreachable, the owners activate their edits. A
 *       view that spans sites is stale from the first activation to the last.
 *   <li>If actors have moved within the site, they are released when all have activated.
 * </ol>
 *
 * <p>It releases the actors from other sites as soon as those report their activation, which is one
 * crossing before {@link ChangeCoordinator} would.
 */
final class SiteCoordinator {
  /** Another site that takes longer to publish the change has lost a quorum. */
  private static final long BARRIER_TIMEOUT_NS = 10_000_000_000L;

  /** The wait before each test of whether the other sites are reachable. */
  private static final long BARRIER_INTERVAL_NS = 100_000_000;

  /** After a cut, the site must activate before the feeds of its frozen sources expire. */
  private static final long PROBE_TIMEOUT_NS = 300_000_000;

  private static final long CONNECT_TIMEOUT_NS = 500_000_000;

  /** What the other coordinators wait for. Ordinals are sent. */
  enum Milestone {
    PUBLISHED,
    ACTIVATED
  }

  private final ChangeSteps steps;
  private final ChangeSchedule schedule;
  private final int siteIndex;
  private final List<Integer> ids;
  private final CompletableFuture<SiteMap> publication;
  private final CompletableFuture<?> activation;
  private final CompletableFuture<?> completion;
  private final CompletableFuture<?> arrivalRelease;

  /** Starts the first step. */
  SiteCoordinator(ChangeSteps steps, ChangeSchedule schedule, int siteIndex) {
    this.steps = steps;
    this.schedule = schedule;
    this.siteIndex = siteIndex;
    ids = schedule.listPartitionIds(siteIndex);
    CompletableFuture<?> otherPublications = waitForOtherSites(Milestone.PUBLISHED);
    publication =
        transferStates()
            .thenCompose(ignored -> steps.skipToPhase(ids, Phase.SEALED))
            .thenCompose(ignored -> steps.updateSite("published", siteIndex, this::publishVersion));
    activation =
        publication.thenCompose(site ->
            waitAtBarrier(otherPublications, steps.getNowNs() + BARRIER_TIMEOUT_NS)
                .thenCompose(ignored -> steps.activateEdits(ids, site)));
    if (schedule.listLocalTransfers(siteIndex).isEmpty()) {
      // The first partition's release tells its next owner that the site needs no coordinator.
      arrivalRelease =
          releaseArrivals(
              Stream.concat(Stream.of(ids.getFirst()), streamDestinationIds()), activation);
      completion = arrivalRelease;
    } else {
      // The first partition is last, because its owner repeats the steps until then.
      completion =
          activation
              .thenCompose(
                  ignored -> steps.enterPhase(ids.subList(1, ids.size()), Phase.SITE_RELEASED))
              .thenCompose(ignored -> steps.enterPhase(ids.subList(0, 1), Phase.SITE_RELEASED));
      arrivalRelease = releaseArrivals(streamDestinationIds(), completion);
    }
  }

  /**
   * Finds and dials the owners that a coordinator will call, so that no source is frozen meanwhile.
   * The coordinator meets any failure again.
   */
  @SuppressWarnings("FutureReturnValueIgnored")
  static void connectToParticipants(
      PartitionClient partitions, ChangeSchedule schedule, int siteIndex) {
    PartitionClient client =
        partitions.withAdmin(partitions.getAdmin().withRetryTimeout(CONNECT_TIMEOUT_NS));
    Stream.concat(
            schedule.listPartitionIds(siteIndex).stream(),
            schedule.listFirstPartitionIds().stream())
        .distinct()
        .forEach(client::readStatus);
    client.getAdmin().readSite(partitions.getMap().getSites().get(siteIndex));
  }

  /** Returns whether this coordinator reaches {@code milestone} within {@code timeoutNs}. */
  CompletableFuture<Boolean> waitForMilestone(Milestone milestone, long timeoutNs) {
    return steps.waitAtMost(timeoutNs, milestone == Milestone.PUBLISHED ? publication : activation);
  }

  /** A failure needs no handling, because {@link ChangeCoordinator} repeats the step. */
  CompletableFuture<?> getArrivalRelease() {
    return arrivalRelease;
  }

  CompletableFuture<?> getCompletion() {
    return completion;
  }

  private CompletableFuture<?> transferStates() {
    List<Transfer> transfers = schedule.listLocalTransfers(siteIndex);
    // A partition without an owner must delay the change before any source is frozen.
    return transfers.isEmpty()
        ? CompletableFuture.completedFuture(true)
        : steps
            .waitForPhase(ids, Phase.FROZEN)
            .thenCompose(ignored ->
                ChangeSteps.waitForAll(
                    steps.enterPhase(ids, Phase.DELEGATED), steps.transferStates(transfers)));
  }

  /** A site whose own sources are frozen waits for only one interval. */
  private CompletableFuture<Boolean> waitAtBarrier(
      CompletableFuture<?> otherPublications, long deadlineNs) {
    return steps
        .waitAtMost(BARRIER_INTERVAL_NS, otherPublications)
        .thenCompose(ignored -> {
          if (otherPublications.isDone()
              || steps.getNowNs() >= deadlineNs
              || !schedule.listLocalTransfers(siteIndex).isEmpty()) {
            return CompletableFuture.completedFuture(true);
          }
          return steps
              .probeReplicas(listOtherFirstIds(), PROBE_TIMEOUT_NS)
              .applyToEither(
                  otherPublications.handle((result, failure) -> true), reachable -> reachable)
              .thenCompose(reachable ->
                  reachable
                      ? waitAtBarrier(otherPublications, deadlineNs)
                      : CompletableFuture.completedFuture(true));
        });
  }

  private CompletableFuture<?> waitForOtherSites(Milestone milestone) {
    return steps.waitForSites(schedule, listOtherFirstIds(), milestone);
  }

  private List<Integer> listOtherFirstIds() {
    return schedule.listFirstPartitionIds().stream().filter(id -> !ids.contains(id)).toList();
  }

  private Stream<Integer> streamDestinationIds() {
    return schedule.transfers().stream()
        .filter(Transfer::crossesSites)
        .map(Transfer::destinationId)
        .filter(ids::contains);
  }

  private CompletableFuture<?> releaseArrivals(
      Stream<Integer> partitionIds, CompletableFuture<?> lastLocalStep) {
    List<Integer> releasedIds = partitionIds.distinct().toList();
    return releasedIds.isEmpty()
        ? CompletableFuture.completedFuture(true)
        : ChangeSteps.waitForAll(lastLocalStep, waitForOtherSites(Milestone.ACTIVATED))
            .thenCompose(ignored -> steps.skipToPhase(releasedIds, Phase.RELEASED));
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
