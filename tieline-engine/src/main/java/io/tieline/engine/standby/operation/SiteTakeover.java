package io.tieline.engine.standby.operation;

import io.tieline.engine.history.HistoryAudit;
import io.tieline.engine.history.QuotaForecast;
import io.tieline.engine.recovery.SiteConfirmation;
import io.tieline.engine.standby.StandbyService;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.admin.AdminMethods;
import io.tieline.protocol.admin.CheckpointInfo;
import io.tieline.protocol.admin.MergedCopy;
import io.tieline.protocol.admin.NodeStatus;
import io.tieline.protocol.admin.SiteCopy;
import io.tieline.protocol.admin.StandbyLayout;
import io.tieline.protocol.admin.StandbyReport;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteEpoch;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.Segment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Continues a lost site on the nodes of its standby site, from the standby's copy or from a backup.
 *
 * <p>An isolated site keeps writing, so nothing can prove that a site is gone: the operator attests
 * it. The standby's catalog commits the new epoch once every new replica has its seed. Before that
 * nothing has changed, and after it the nodes finish by themselves.
 */
public final class SiteTakeover {
  /**
   * What a takeover does.
   *
   * @param copyUnixMs the checkpoints may lack what the site acknowledged from this time on
   * @param unreachableSites the other sites that could not be asked whether they hear the site
   * @param map the newest map; after a takeover it has the new epoch
   * @param repeated whether an earlier command had committed the takeover, so that this one changed
   *     nothing
   * @param missingSegments the listed segments that are known to have no intact copy
   */
  public record Result(
      String site,
      String hostSite,
      long copyUnixMs,
      List<String> unreachableSites,
      ClusterMap map,
      boolean repeated,
      List<Segment> missingSegments) {
    /** Returns the time from which the events that the site has acknowledged may be lost. */
    public long completeUnixMs() {
      return missingSegments.stream()
          .filter(segment -> segment.kind() == Segment.Kind.ROWS)
          .mapToLong(Segment::minSavedMs)
          .reduce(copyUnixMs, Math::min);
    }

    public Result withMissingSegments(List<Segment> segments) {
      return new Result(site, hostSite, copyUnixMs, unreachableSites, map, repeated, segments);
    }
  }

  /**
   * @param staging stores the seeds
   * @param audit finds the missing segments without a takeover
   */
  private record Plan(
      Result result,
      SiteMap placed,
      Supplier<CompletableFuture<Boolean>> staging,
      Supplier<CompletableFuture<List<Segment>>> audit) {}

  /** The nodes of each site that probe the lost one. */
  private static final int PROBING_NODE_COUNT = 3;

  /** A probe waits for its own calls to time out. As a reply's length, this allows it 4 s more. */
  private static final int PROBE_ALLOWANCE_BYTES = 500_000;

  /** Keeps the map's version above those that the lost catalog may have reached. */
  private static final long VERSION_MARGIN = 1 << 20;

  private final AdminClient admin;
  private final ClusterMap knownMap;
  private final SiteMap knownSite;
  private final @Nullable Backup backup;
  private final SiteSeeder seeder;
  private boolean checksQuotas = true;

  /** Uses {@code backup} in place of the standby's copy, unless it is null. */
  public SiteTakeover(AdminClient admin, ClusterMap map, String siteName, @Nullable Backup backup) {
    this.admin = admin;
    this.backup = backup;
    knownMap = map;
    knownSite = ClusterSurvey.getSite(map, siteName);
    seeder = new SiteSeeder(admin);
    if (backup != null && backup.map().getSettings().clusterId() != map.getSettings().clusterId()) {
      throw new IllegalArgumentException("the backup is of another cluster");
    }
  }

  /** Lets the takeover go ahead although it expires history. Returns this object. */
  public SiteTakeover acceptExpiry() {
    checksQuotas = false;
    return this;
  }

  /**
   * Changes nothing, and verifies no segment's checksum. Fails with {@link IllegalStateException}
   * if the takeover is refused.
   */
  public CompletableFuture<Result> describeTakeover() {
    return admin.retryStep(
        "plan the takeover of site " + knownSite.name(),
        attempt ->
            createPlan()
                .thenCompose(
                    plan -> plan.audit().get().thenApply(plan.result()::withMissingSegments)));
  }

  /** Returns the result of a finished takeover with the segments that have no intact copy. */
  public static CompletableFuture<Result> auditHistory(AdminClient admin, Result result) {
    HistoryAudit audit = new HistoryAudit(admin, result.map());
    SiteMap site = ClusterSurvey.getSite(result.map(), result.site());
    return audit
        .verifySegments(site)
        .thenCompose(ignored -> audit.findMissingSegments(List.of(site)))
        .thenApply(result::withMissingSegments);
  }

  /**
   * Completes once every group of the site has an owner, and so before {@link #auditHistory} has
   * compared the segments. Fails like {@link #describeTakeover}.
   */
  public CompletableFuture<Result> takeOverSite() {
    return admin
        .retryStep(
            "take over site " + knownSite.name(),
            attempt ->
                createPlan().thenCompose(plan -> plan.staging().get().thenApply(ignored -> plan)))
        .thenCompose(this::commitPlan)
        .thenCompose(this::uploadHistory);
  }

  private CompletableFuture<Result> uploadHistory(Result result) {
    return backup == null
        ? CompletableFuture.completedFuture(result)
        : new HistoryUploader(admin, backup, result.map())
            .uploadSegments(List.of(ClusterSurvey.getSite(result.map(), result.site())))
            .thenApply(uploaded -> result);
  }

  private CompletableFuture<Result> commitPlan(Plan plan) {
    Result result = plan.result();
    if (result.repeated()) {
      return seeder
          .activateSites(result.map(), List.of(plan.placed()))
          .thenApply(ignored -> result);
    }
    SiteMap host = ClusterSurvey.getSite(result.map(), result.hostSite());
    return admin
        .callCatalog(
            host,
            AdminMethods.TAKE_OVER_SITE,
            MapCodec.writeSite(new WireWriter(), plan.placed()),
            WireReader::readBoolean)
        .thenCompose(committed -> {
          if (!committed) {
            throw new IllegalStateException("another command has taken over site " + result.site());
          }
          return seeder.activateSites(result.map().withSite(plan.placed()), List.of(plan.placed()));
        })
        .thenApply(map ->
            new Result(
                result.site(),
                result.hostSite(),
                result.copyUnixMs(),
                result.unreachableSites(),
                map,
                false,
                List.of()));
  }

  private CompletableFuture<Plan> createPlan() {
    return ClusterSurvey.collectSurvey(
            admin, knownMap, node -> knownSite.isHosted() || !knownSite.nodes().contains(node))
        .thenCompose(survey -> {
          SiteMap site = ClusterSurvey.getSite(survey.map(), knownSite.name());
          List<NodeInfo> reachableNodes = survey.statuses().stream().map(NodeStatus::node).toList();
          return findContact(survey, site)
              .thenCompose(contact -> {
                if (contact.isPresent()) {
                  return CompletableFuture.completedFuture(
                      planRepetition(survey, site, contact.get()));
                }
                long requestUnixMs = admin.getLoop().getWallClockMs();
                return StandbyReport.collectVerifiedReports(admin, reachableNodes, site)
                    .thenApply(reports -> selectCopy(survey, site, reports, requestUnixMs))
                    .thenCompose(plan -> checkQuotas(plan, reachableNodes));
              });
        });
  }

  private CompletableFuture<Plan> checkQuotas(Plan plan, List<NodeInfo> reachableNodes) {
    if (!checksQuotas) {
      return CompletableFuture.completedFuture(plan);
    }
    SiteMap placed = plan.placed();
    ClusterMap map = plan.result().map().withSite(placed);
    Map<Integer, Long> restoredBytes = new HashMap<>();
    if (backup != null) {
      placed.partitions().forEach(partition -> restoredBytes.put(partition.id(), 0L));
      for (Segment segment : backup.segments()) {
        restoredBytes.computeIfPresent(segment.groupId(), (_, sum) -> sum + segment.byteCount());
      }
    }
    return QuotaForecast.collectForecast(admin, plan.result().map(), reachableNodes)
        .thenApply(present -> {
          String deficits =
              present.withChanges(map, restoredBytes).describeArrivalDeficits(placed, present);
          if (!deficits.isEmpty()) {
            throw new IllegalStateException(
                "the nodes of site %s or of its standby have no room for the history of site %s, so the takeover would expire the oldest history; nothing was changed:%s\nRaise their max_history_bytes, free disk space, or add nodes. Or pass --accept-expiry"
                    .formatted(placed.getHostName(), placed.name(), deficits));
          }
          return plan;
        });
  }

  /**
   * Refuses the takeover of a running site, unless a takeover has placed it on nodes that can still
   * run it.
   */
  private Plan planRepetition(ClusterSurvey survey, SiteMap site, String contact) {
    SiteEpoch.Loss loss = site.isHosted() ? site.epoch().findInitialLoss() : null;
    List<String> reachableNames =
        survey.listReachableNodes(site.getHostName()).stream().map(NodeInfo::name).toList();
    if (loss == null
        || site.listGroups().stream()
            .anyMatch(group ->
                2 * group.replicas().stream().filter(reachableNames::contains).count()
                    <= group.replicas().size())) {
      throw new IllegalStateException(
          "site "
              + site.name()
              + " is not lost: "
              + contact
              + (site.isHosted()
                  ? ", which host it. If that host is lost too, stop them for good first; otherwise use"
                  : ". Stop them for good first, or use")
              + " 'cluster move-site' or 'cluster force-recover'");
    }
    return new Plan(
        new Result(
            site.name(),
            site.getHostName(),
            loss.startUnixMs(),
            List.of(),
            survey.map(),
            true,
            List.of()),
        site,
        () ->
            SiteConfirmation.confirmArrival(
                    admin, survey.map(), site, survey.listReachableNodes(site.getHostName()))
                .thenApply(ignored -> true),
        () -> CompletableFuture.completedFuture(List.of()));
  }

  /** Returns who reaches which nodes of {@code site}, if anyone does. */
  private CompletableFuture<Optional<String>> findContact(ClusterSurvey survey, SiteMap site) {
    Map<String, CompletableFuture<List<String>>> probes = new LinkedHashMap<>();
    probes.put("this command", StandbyService.probeSite(admin, survey.map(), site));
    for (String siteName : survey.map().listSiteNames()) {
      survey.listReachableNodes(siteName).stream()
          .limit(PROBING_NODE_COUNT)
          .forEach(node ->
              probes.put(
                  "node " + node.name(),
                  admin.call(
                      node.endpoint(),
                      StandbyService.PROBE_METHOD,
                      new WireWriter().writeVarLong(site.getIndex()),
                      PROBE_ALLOWANCE_BYTES,
                      reply -> reply.readList(WireReader::readString))));
    }
    CompletableFuture<Optional<String>> contact = new CompletableFuture<>();
    return AdminClient.runForEach(
            List.copyOf(probes.entrySet()),
            probe ->
                probe
                    .getValue()
                    .thenApply(names ->
                        !names.isEmpty()
                            && contact.complete(Optional.of(probe.getKey() + " reaches " + names))))
        .thenApply(ignored -> contact.getNow(Optional.empty()))
        .applyToEither(contact, found -> found);
  }

  private Plan selectCopy(
      ClusterSurvey survey, SiteMap site, List<StandbyReport> reports, long requestUnixMs) {
    if (backup != null) {
      SiteCopy copy = backup.copies().get(site.getIndex());
      List<Segment> missingSegments =
          backup.findMissingSegments().stream()
              .filter(segment -> PartitionInfo.getSiteIndex(segment.groupId()) == site.getIndex())
              .toList();
      return placeSite(
          survey,
          site,
          copy,
          copy.completeUnixMs(),
          backup.createSource(admin, copy),
          () -> CompletableFuture.completedFuture(missingSegments));
    }
    MergedCopy merged =
        MergedCopy.mergeReports(reports)
            .orElseThrow(() ->
                new IllegalStateException(
                    "no reachable node has a copy of site "
                        + site.name()
                        + describeDamagedFiles(reports)
                        + "; start those of "
                        + StandbyLayout.listCandidates(survey.map(), site).stream()
                            .map(NodeInfo::name)
                            .toList()
                        + " that are down, or pass --backup"));
    SiteCopy copy = merged.createCopy();
    StandbyReport holder = merged.timeSource();
    // The earlier time is right if either this machine's clock or the holder's is.
    return placeSite(
        survey,
        site,
        copy,
        Math.min(copy.completeUnixMs(), requestUnixMs - holder.lagMs()),
        new SiteSeeder.CheckpointSource() {
          @Override
          public CompletableFuture<Endpoint> provideCheckpoint(
              CheckpointInfo checkpoint, Endpoint firstVoter) {
            return CompletableFuture.completedFuture(
                merged.getSource(checkpoint).node().endpoint());
          }

          @Override
          public long getCopyId(SiteCopy staged, CheckpointInfo checkpoint) {
            return checkpoint.length() == 0
                ? staged.id()
                : merged.getSource(checkpoint).requireCopy().id();
          }
        },
        () -> findAbsentSegments(merged, reports));
  }

  /** Returns the segments that {@code merged} lists, and that no node of {@code reports} has. */
  private CompletableFuture<List<Segment>> findAbsentSegments(
      MergedCopy merged, List<StandbyReport> reports) {
    List<Endpoint> holders =
        reports.stream()
            .filter(report -> report.copy() != null)
            .map(report -> report.node().endpoint())
            .toList();
    return AdminClient.runForEach(
            merged.createCopy().listPartitionCheckpoints(),
            checkpoint ->
                StandbyService.listAbsentSegments(
                        admin, merged.getSource(checkpoint).node().endpoint(), checkpoint.groupId())
                    .thenCompose(segments ->
                        AdminClient.runForEach(
                                segments.isEmpty() ? List.of() : holders,
                                holder -> HistoryAudit.findSegmentIds(admin, holder, segments))
                            .thenApply(replies -> omitSegments(segments, replies))))
        .thenApply(lists -> lists.stream().flatMap(List::stream).toList());
  }

  private static List<Segment> omitSegments(List<Segment> segments, List<Set<Long>> idSets) {
    return segments.stream()
        .filter(segment -> idSets.stream().noneMatch(ids -> ids.contains(segment.id())))
        .toList();
  }

  private static String describeDamagedFiles(List<StandbyReport> reports) {
    List<String> files = new ArrayList<>();
    for (StandbyReport report : reports) {
      for (int groupId : report.damagedGroupIds()) {
        SiteCopy copy = report.requireCopy();
        files.add(
            report.node().name()
                + ": "
                + copy.findCheckpoint(groupId).orElseThrow().getFileNameIn(copy.id()));
      }
    }
    return files.isEmpty() ? "" : " that is intact: the files " + files + " are missing or corrupt";
  }

  private Plan placeSite(
      ClusterSurvey survey,
      SiteMap site,
      SiteCopy copy,
      long copyUnixMs,
      SiteSeeder.CheckpointSource source,
      Supplier<CompletableFuture<List<Segment>>> audit) {
    ClusterMap map = survey.map();
    List<String> unreachableSites =
        map.getSites().stream()
            .filter(other ->
                !other.isHosted()
                    && !other.name().equals(site.getHostName())
                    && survey.listReachableNodes(other.name()).isEmpty())
            .map(SiteMap::name)
            .toList();
    SiteMap host =
        // The host itself may have lost the site's replicas, as when its disks were rolled back.
        StandbyLayout.findStandbySite(map, site)
            .or(() -> Optional.ofNullable(map.findSite(site.epoch().hostSite())))
            .orElseThrow(() ->
                new IllegalStateException(
                    "no other site can host site " + site.name() + "; use 'cluster restore'"));
    if (unreachableSites.contains(host.name())) {
      throw new IllegalStateException(
          "only site "
              + host.name()
              + " can take over site "
              + site.name()
              + ", and it is unreachable; if it is lost too, take it over first");
    }
    SiteEpoch.Move move = site.epoch().pendingMove();
    if (move != null
        && survey.listReachableNodes(move.destinationSite()).isEmpty()
        && map.listNodes().stream().anyMatch(node -> node.site().equals(move.destinationSite()))) {
      throw new IllegalStateException(
          "site "
              + site.name()
              + " was moving to the nodes of site "
              + move.destinationSite()
              + ", which are unreachable and may be running it");
    }
    for (SiteMap other : map.getSites()) {
      SiteEpoch.Move otherMove = other.epoch().pendingMove();
      if (!other.equals(site)
          && otherMove != null
          && otherMove.destinationSite().equals(other.name())) {
        // It could become the standby without learning of this takeover, and confirm former nodes.
        throw new AdminException(
            "site "
                + other.name()
                + " is moving back to its own nodes; if it is lost too, take it over first");
      }
    }
    int requiredCount = Math.min(SiteSeeder.MIN_RECOVERY_NODE_COUNT, host.nodes().size());
    List<NodeInfo> usableNodes =
        seeder.omitFaultyNodes(survey.listUsableNodes(host), requiredCount);
    if (usableNodes.size() < requiredCount) {
      throw new AdminException(
          "site " + host.name() + " has " + usableNodes.size() + " ready nodes");
    }
    SiteEpoch epoch =
        site.epoch()
            .createRecovered(
                seeder.createSeedId(),
                host.name(),
                new SiteEpoch.Loss(copyUnixMs, admin.getLoop().getWallClockMs()))
            .withTakenOverFromBackup(backup != null);
    SiteMap placed =
        SiteSeeder.placeGroups(site, epoch, host.nodes(), usableNodes)
            .withVersion(site.version() + VERSION_MARGIN);
    return new Plan(
        new Result(site.name(), host.name(), copyUnixMs, unreachableSites, map, false, List.of()),
        placed,
        () ->
            SiteConfirmation.confirmArrival(
                    admin, map, placed, survey.listReachableNodes(host.name()))
                .thenCompose(ignored -> seeder.stageSeeds(placed, copy, false, source)),
        audit);
  }
}
