package io.tieline.engine.standby.operation;

import io.tieline.engine.catalog.placement.ReplicaPolicy;
import io.tieline.engine.history.QuotaForecast;
import io.tieline.engine.recovery.SiteConfirmation;
import io.tieline.engine.standby.CheckpointClient;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.admin.CheckpointInfo;
import io.tieline.protocol.admin.NodeStatus;
import io.tieline.protocol.admin.StandbyLayout;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.SiteEpoch;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.runtime.Endpoint;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Moves a running site to the nodes of another site, or back to its own, without a loss.
 *
 * <ol>
 *   <li>The site's next standby copies it, so that a takeover is possible from the commit on.
 *   <li>Trials copy the running site to the destination. The first builds its tables there, and the
 *       last shows how long a copy takes.
 *   <li>The site's catalog records the move as pending. Each partition logs that and stops serving.
 *   <li>Their final checkpoints are staged on every new replica.
 *   <li>The site's catalog commits the new epoch, unless it has cancelled the move.
 * </ol>
 *
 * <p>The site's own catalog decides, so a site that is cut off in between resumes by itself.
 */
public final class SiteMove {
  private static final long MIN_TIMEOUT_MS = 5_000;
  private static final int TIMEOUT_PER_TRIAL_DURATION = 3;

  /** The trials that only get the code of a copy compiled. */
  private static final int WARM_UP_TRIAL_COUNT = 2;

  /** Outlasts a failover. */
  private static final long STEP_TIMEOUT_NS = 3_000_000_000L;

  /** The copy of another site delays the move by at most this long, since that site may be down. */
  private static final long OTHER_SITE_TIMEOUT_NS = 15_000_000_000L;

  private final AdminClient admin;
  private final String siteName;
  private final String destinationName;
  private final SiteSeeder seeder;
  private final CheckpointClient client;
  private ClusterMap map;

  /** The time of the first trial, by the earliest of the clocks that took part. */
  private long trialUnixMs;

  private boolean requiresNextStandby = true;
  private List<NodeInfo> usableNodes = List.of();
  private @Nullable StandbyPreparer nextStandby;

  public SiteMove(AdminClient admin, ClusterMap map, String siteName, String destinationName) {
    this.admin = admin;
    this.map = map;
    this.siteName = ClusterSurvey.getSite(map, siteName).name();
    this.destinationName = ClusterSurvey.getSite(map, destinationName).name();
    seeder = new SiteSeeder(admin);
    client = new CheckpointClient(admin.withRetryTimeout(STEP_TIMEOUT_NS), () -> this.map);
  }

  /** Lets the move go ahead without a copy in the next standby. Returns this object. */
  public SiteMove skipNextStandby() {
    requiresNextStandby = false;
    return this;
  }

  /**
   * Returns the new map once every group has an owner. Fails with {@link IllegalStateException} if
   * the move is refused.
   */
  public CompletableFuture<ClusterMap> moveSite() {
    return admin
        .retryStep(
            "prepare the move of site " + siteName,
            attempt ->
                ClusterSurvey.collectSurvey(admin, map, node -> true).thenCompose(this::runTrial))
        .thenCompose(move ->
            move.map(this::suspendAndCommit)
                .orElseGet(() -> CompletableFuture.completedFuture(getSite())))
        .thenCompose(moved -> seeder.activateSites(map.withSite(moved), List.of(moved)));
  }

  private SiteMap getSite() {
    return ClusterSurvey.getSite(map, siteName);
  }

  /** The result is empty if the site is already at its destination. */
  private CompletableFuture<Optional<SiteEpoch.Move>> runTrial(ClusterSurvey survey) {
    map = survey.map();
    if (getSite().getHostName().equals(destinationName)) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    usableNodes =
        seeder.omitFaultyNodes(
            survey.listUsableNodes(ClusterSurvey.getSite(map, destinationName)),
            countRequiredNodes());
    checkDestination();
    CompletableFuture<?> result =
        checkHistoryCapacity(survey)
            .thenCompose(ignored -> notifyStandby())
            .thenCompose(ignored ->
                SiteConfirmation.confirmArrival(
                    admin, map, placeSite(getSite(), seeder.createSeedId()), usableNodes))
            .thenCompose(ignored ->
                prepareStandbys(survey).thenCombine(buildTables(), (prepared, built) -> true));
    for (int count = 0; count < WARM_UP_TRIAL_COUNT; count++) {
      result = result.thenCompose(ignored -> measureTrial());
    }
    // The history has grown during the preparation.
    return result
        .thenCompose(ignored -> checkHistoryCapacity(survey))
        .thenCompose(ignored -> measureTrial());
  }

  private CompletableFuture<Void> checkHistoryCapacity(ClusterSurvey survey) {
    SiteMap placed = placeSite(getSite(), getSite().epoch().seedId());
    return QuotaForecast.collectForecast(
            admin, map, survey.statuses().stream().map(NodeStatus::node).toList())
        .thenAccept(present -> {
          QuotaForecast forecast = present.withChanges(map.withSite(placed), Map.of());
          forecast.checkComplete(placed);
          String deficits = forecast.describeArrivalDeficits(placed, present);
          if (!deficits.isEmpty()) {
            throw new IllegalStateException(
                "the nodes of site %s or of its standby have no room for the history of site %s, so the move would expire the oldest history; the site has not moved:%s"
                    .formatted(destinationName, siteName, deficits + QuotaForecast.REMEDY));
          }
        });
  }

  /** The move also changes the standby of the sites whose copies the moving site keeps. */
  private CompletableFuture<?> prepareStandbys(ClusterSurvey survey) {
    if (!requiresNextStandby) {
      return CompletableFuture.completedFuture(true);
    }
    ClusterMap movedMap = map.withSite(placeSite(getSite(), seeder.createSeedId()));
    nextStandby = new StandbyPreparer(admin, map, movedMap, getSite().getIndex());
    List<SiteMap> otherSites =
        map.getSites().stream()
            .filter(other ->
                StandbyLayout.findStandbySite(map, other).equals(Optional.of(getSite()))
                    && !survey.listReachableNodes(other.getHostName()).isEmpty())
            .toList();
    return nextStandby
        .waitForCopies()
        .thenCombine(
            AdminClient.collectResults(
                otherSites,
                other ->
                    new StandbyPreparer(
                            admin.withRetryTimeout(OTHER_SITE_TIMEOUT_NS),
                            map,
                            movedMap,
                            other.getIndex())
                        .waitForCopies()),
            (own, others) -> true);
  }

  /** The first restore blocks a destination's loop, so each set of replicas does one at a time. */
  private CompletableFuture<Boolean> buildTables() {
    SiteMap placed = placeSite(getSite(), seeder.createSeedId());
    return client
        .captureSite(placed.getIndex(), 0, 1)
        .thenApply(located -> {
          trialUnixMs = located.copy().completeUnixMs();
          return located;
        })
        .thenCompose(located ->
            seeder.stageSeeds(
                placed,
                located.copy(),
                true,
                createSource(located),
                Math.max(1, usableNodes.size() / ReplicaPolicy.MIN_REPLICA_COUNT)));
  }

  private SiteSeeder.CheckpointSource createSource(CheckpointClient.LocatedCopy located) {
    return new SiteSeeder.CheckpointSource() {
      @Override
      public CompletableFuture<Endpoint> provideCheckpoint(
          CheckpointInfo checkpoint, Endpoint firstVoter) {
        return CompletableFuture.completedFuture(located.getEndpoint(checkpoint));
      }

      @Override
      public long getAgeNs(CheckpointInfo checkpoint) {
        return client.getCheckpointAgeNs(checkpoint.groupId());
      }
    };
  }

  private CompletableFuture<Optional<SiteEpoch.Move>> measureTrial() {
    long startNs = admin.getLoop().getNowNs();
    return copySite(placeSite(getSite(), seeder.createSeedId()), 0)
        .thenApply(ignored ->
            Optional.of(
                new SiteEpoch.Move(
                    seeder.createSeedId(),
                    destinationName,
                    MIN_TIMEOUT_MS
                        + TIMEOUT_PER_TRIAL_DURATION
                            * (admin.getLoop().getNowNs() - startNs)
                            / 1_000_000)));
  }

  private List<NodeInfo> listDestinationNodes() {
    return map.listNodes().stream().filter(node -> node.site().equals(destinationName)).toList();
  }

  private int countRequiredNodes() {
    return Math.min(ReplicaPolicy.MIN_REPLICA_COUNT, getSite().nodes().size());
  }

  private void checkDestination() {
    for (SiteMap other : map.getSites()) {
      if (other.epoch().hostSite().equals(siteName)) {
        throw new IllegalStateException(
            "site " + siteName + " hosts site " + other.name() + "; move that first");
      }
      if (other.name().equals(destinationName)
          && !destinationName.equals(siteName)
          && other.isHosted()) {
        throw new IllegalStateException(
            "site " + destinationName + " is itself hosted by site " + other.getHostName());
      }
      if (other.epoch().pendingMove() != null) {
        throw new AdminException("another command is moving site " + other.name());
      }
    }
    int requiredCount = countRequiredNodes();
    if (listDestinationNodes().size() < requiredCount) {
      throw new IllegalStateException(
          "site "
              + destinationName
              + " has "
              + listDestinationNodes().size()
              + " nodes, and the move needs "
              + requiredCount
              + "; run 'cluster add-node' first");
    }
    if (usableNodes.size() < requiredCount) {
      throw new AdminException(
          "site "
              + destinationName
              + " has "
              + usableNodes.size()
              + " ready nodes, and the move needs "
              + requiredCount);
    }
  }

  private SiteMap placeSite(SiteMap site, long seedId) {
    SiteEpoch epoch =
        destinationName.equals(siteName)
            ? site.epoch().createMoved(seedId, "", List.of())
            : site.epoch()
                .createMoved(
                    seedId,
                    destinationName,
                    site.isHosted() ? site.epoch().idleNodes() : site.nodes());
    SiteMap placed =
        SiteSeeder.placeGroups(
            site,
            epoch.withDeparture(new SiteEpoch.Departure(site.epoch().number(), trialUnixMs)),
            listDestinationNodes(),
            usableNodes);
    List<String> hostDrainingNodes = ClusterSurvey.getSite(map, destinationName).drainingNodes();
    return placed.withNodes(
        placed.nodes(),
        placed.listAllNodes().stream()
            .map(NodeInfo::name)
            .filter(name -> site.drainingNodes().contains(name) || hostDrainingNodes.contains(name))
            .toList());
  }

  private CompletableFuture<Boolean> copySite(SiteMap placed, long pendingSeedId) {
    return client
        .captureSite(
            placed.getIndex(), pendingSeedId, pendingSeedId == 0 ? 1 : placed.partitions().size())
        .thenCompose(located ->
            seeder.stageSeeds(placed, located.copy(), pendingSeedId == 0, createSource(located)));
  }

  /** A takeover must learn of the pending move, or it could start a second successor. */
  private CompletableFuture<Boolean> notifyStandby() {
    Optional<SiteMap> standby = StandbyLayout.findStandbySite(map, getSite());
    if (standby.isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }
    List<String> replicas = standby.get().catalog().replicas();
    return AdminClient.collectResults(
            replicas,
            name -> admin.pushMap(Objects.requireNonNull(map.findNode(name)).endpoint(), map))
        .thenApply(results -> {
          if (2 * results.size() <= replicas.size()) {
            throw new AdminException(
                "site "
                    + standby.get().name()
                    + ", the standby of site "
                    + siteName
                    + ", is unreachable");
          }
          return true;
        });
  }

  private CompletableFuture<SiteMap> suspendAndCommit(SiteEpoch.Move move) {
    SiteMap known = getSite();
    return admin
        .updateSite(
            known,
            site -> {
              if (site.epoch().number() != known.epoch().number()
                  || (site.epoch().pendingMove() != null
                      && !move.equals(site.epoch().pendingMove()))) {
                throw new IllegalStateException("another command is moving site " + siteName);
              }
              return site.withEpoch(site.epoch().withPendingMove(move));
            })
        .thenCompose(suspended -> {
          map = map.withSite(suspended);
          SiteMap placed = placeSite(suspended, move.seedId());
          return copySite(placed, move.seedId())
              .thenCombine(notifyStandby(), (copied, notified) -> true)
              .thenCombine(
                  nextStandby == null
                      ? CompletableFuture.completedFuture(true)
                      : nextStandby.confirmCopy(map),
                  (notified, confirmed) -> true)
              .thenCompose(
                  ignored -> admin.updateKnownSite(suspended, site -> commitEpoch(site, placed)));
        })
        .exceptionallyCompose(failure -> cancelMove(move, AdminClient.unwrapFailure(failure)));
  }

  private SiteMap commitEpoch(SiteMap site, SiteMap staged) {
    long seedId = staged.epoch().seedId();
    if (site.epoch().seedId() == seedId) {
      return site;
    }
    SiteMap placed = placeSite(site, seedId);
    if (site.epoch().getPendingSeedId() != seedId
        || !placed.listGroups().equals(staged.listGroups())) {
      throw new IllegalStateException("the copy took too long, or the site has gained a partition");
    }
    return placed;
  }

  /** Succeeds if the catalog shows that the move was committed after all. */
  private CompletableFuture<SiteMap> cancelMove(SiteEpoch.Move move, Throwable cause) {
    return admin
        .updateSite(
            getSite(),
            site ->
                move.equals(site.epoch().pendingMove())
                    ? site.withEpoch(site.epoch().withPendingMove(null))
                    : site)
        .thenApply(site -> {
          if (site.epoch().seedId() != move.seedId()) {
            throw new IllegalStateException(
                "the move is cancelled, and site "
                    + siteName
                    + " continues in site "
                    + site.getHostName()
                    + ": "
                    + cause.getMessage(),
                cause);
          }
          return site;
        });
  }
}
