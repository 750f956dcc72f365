package io.tieline.engine.standby.operation;

import io.tieline.engine.catalog.directory.StoredSchemas;
import io.tieline.engine.history.HistoryAudit;
import io.tieline.engine.history.HistoryLease;
import io.tieline.engine.rule.RuleAdministration;
import io.tieline.engine.rule.WildcardStatus;
import io.tieline.engine.rule.book.Rule;
import io.tieline.engine.rule.book.RuleStatus;
import io.tieline.engine.standby.CheckpointClient;
import io.tieline.engine.standby.CheckpointClient.LocatedCopy;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.admin.SiteCopy;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.EditVersions;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.store.Segment;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes a {@link Backup} of a running cluster. All of its checkpoints have the same topology and
 * settings, and the rules of one moment.
 */
public final class BackupWriter {
  private static final int NODES_PER_LANE = 3;
  private static final int MAX_PASS_COUNT = 8;
  private static final long RETRY_DELAY_NS = 500_000_000;

  private final AdminClient admin;
  private final Backup.Storage storage;
  private final CheckpointClient client;
  private final Set<Long> writtenIds = new HashSet<>();
  private final Set<Long> absentIds = new HashSet<>();
  private @Nullable HistoryLease lease;
  private ClusterMap map;

  public BackupWriter(AdminClient admin, ClusterMap map, Backup.Storage storage) {
    this.admin = admin;
    this.map = map;
    this.storage = storage;
    client = new CheckpointClient(admin.withRetryTimeout(0), () -> this.map);
  }

  /**
   * Starts again after a failure or a topology change, and may then leave files that the result
   * does not list. See {@link Backup#findMissingSegments} for whether the result is complete.
   */
  public CompletableFuture<Backup> writeBackup() {
    return runPass(1)
        .thenCompose(this::addAcknowledgedLosses)
        .thenApply(backup -> {
          backup.writeManifest();
          return backup;
        })
        .whenComplete((backup, failure) -> closeLease());
  }

  /**
   * A lease ends if the command stalls, and yields to a node's limit. The rows of an absent segment
   * may therefore be in a merged one, which only a later checkpoint lists. Each pass reuses the
   * files of the former ones, so it is shorter.
   */
  private CompletableFuture<Backup> runPass(int passNumber) {
    return copyCheckpoints()
        .thenCompose(copies ->
            StoredSchemas.restoreSchemas(admin, map, List.of())
                .thenCompose(stored ->
                    downloadHistory(new Backup(storage, stored, copies, List.of(), List.of()))))
        .thenCompose(backup -> {
          // A segment that is listed again after it was absent has been neither merged nor expired.
          boolean hasNewAbsence =
              absentIds.addAll(
                  backup.findMissingSegments().stream()
                      .filter(segment -> !segment.lost())
                      .map(Segment::id)
                      .toList());
          return hasNewAbsence && passNumber < MAX_PASS_COUNT
              ? runPass(passNumber + 1)
              : CompletableFuture.completedFuture(backup);
        });
  }

  private CompletableFuture<List<SiteCopy>> copyCheckpoints() {
    return admin.retryStep(
        "copy every partition",
        attempt ->
            admin
                .waitForDuration(attempt == 0 ? 0 : RETRY_DELAY_NS)
                .thenCompose(
                    ignored -> readSites().thenCombine(readRules(), (sites, rules) -> rules))
                .thenCompose(this::captureSites)
                .thenCompose(copies ->
                    AdminClient.runForEach(
                        map.getSites(),
                        site -> downloadCopy(copies.get(site.getIndex()), countLanes(site)))));
  }

  /** Returns {@code backup} with those of its listed segments that could be written. */
  private CompletableFuture<Backup> downloadHistory(Backup backup) {
    List<Segment> listed = backup.readListedSegments();
    List<Segment> unwritten =
        listed.stream().filter(segment -> !writtenIds.contains(segment.id())).toList();
    Objects.requireNonNull(lease).limitLease(unwritten);
    return new HistoryDownloader(admin, map, storage)
        .downloadSegments(unwritten)
        .thenApply(written -> {
          written.forEach(segment -> writtenIds.add(segment.id()));
          return new Backup(
              storage,
              backup.map(),
              backup.copies(),
              listed.stream()
                  .filter(segment -> writtenIds.contains(segment.id()))
                  .map(segment -> segment.withLost(false))
                  .toList(),
              List.of());
        });
  }

  private CompletableFuture<Backup> addAcknowledgedLosses(Backup backup) {
    List<Segment> missing = backup.findMissingSegments();
    return AdminClient.runForEach(
            missing.stream().map(Segment::groupId).distinct().toList(),
            new HistoryAudit(admin, map)::readOwnerReport)
        .thenApply(reports ->
            new Backup(
                storage,
                backup.map(),
                backup.copies(),
                backup.segments(),
                reports.stream().flatMap(report -> report.acknowledgedIds().stream()).toList()));
  }

  private void closeLease() {
    if (lease != null) {
      lease.close();
    }
  }

  private CompletableFuture<?> readSites() {
    return AdminClient.runForEach(
        map.getSites(), known -> admin.readSite(known).thenApply(site -> map = map.withSite(site)));
  }

  private CompletableFuture<List<Rule>> readRules() {
    return new RuleAdministration(admin, map)
        .listRules()
        .thenApply(list -> {
          if (!list.unreachableSites().isEmpty()) {
            throw new AdminException(
                "the rules of the sites "
                    + list.unreachableSites()
                    + " are unavailable: a partition has no reachable owner, or a topology change is in progress");
          }
          return Stream.concat(
                  list.rules().stream().map(RuleStatus::rule),
                  list.wildcards().stream().map(WildcardStatus::rule))
              .toList();
        });
  }

  private CompletableFuture<List<LocatedCopy>> captureSites(List<Rule> expectedRules) {
    closeLease();
    lease =
        HistoryLease.createForDownload(
            admin,
            map,
            map.getSites().stream()
                .flatMap(site -> site.partitions().stream())
                .map(PartitionInfo::id)
                .toList());
    lease.renewLease();
    return AdminClient.runForEach(
            map.getSites(), site -> client.captureSite(site.getIndex(), 0, countLanes(site)))
        .thenCompose(this::checkTopology)
        .thenCompose(copies ->
            checkSettings()
                .thenCombine(
                    readRules(),
                    (ignored, rules) -> {
                      if (!rules.equals(expectedRules)) {
                        throw new AdminException("the rules changed during the copy");
                      }
                      return copies;
                    }));
  }

  private static int countLanes(SiteMap site) {
    return Math.ceilDiv(site.nodes().size(), NODES_PER_LANE);
  }

  /**
   * The sites are copied at different times, so a change in progress would leave them inconsistent.
   */
  private CompletableFuture<List<LocatedCopy>> checkTopology(List<LocatedCopy> copies) {
    boolean unchanged =
        map.getSites().stream().allMatch(SiteMap::topologyStable)
            && copies.stream()
                .flatMap(located -> located.copy().listPartitionCheckpoints().stream())
                .allMatch(checkpoint ->
                    !checkpoint.changing()
                        && checkpoint.editVersion()
                            == EditVersions.findPublished(map, checkpoint.groupId()).editVersion());
    return unchanged
        ? CompletableFuture.completedFuture(copies)
        : CompletableFuture.failedFuture(new AdminException("a topology change is in progress"));
  }

  /** A restored partition with a later revision than its map would ignore the next change. */
  private CompletableFuture<?> checkSettings() {
    return AdminClient.runForEach(
        map.getSites(),
        known ->
            admin
                .readSite(known)
                .thenAccept(site -> {
                  if (!site.settings().changes().equals(known.settings().changes())) {
                    throw new AdminException("a setting changed during the copy");
                  }
                }));
  }

  private CompletableFuture<SiteCopy> downloadCopy(LocatedCopy located, int laneCount) {
    SiteCopy copy = located.copy();
    return AdminClient.runInLanes(
            copy.checkpoints().iterator(),
            laneCount,
            checkpoint ->
                client
                    .downloadCheckpoint(
                        located.getEndpoint(checkpoint),
                        checkpoint.getFileIdIn(copy.id()),
                        checkpoint)
                    .thenAccept(
                        bytes -> storage.writeFile(checkpoint.getFileNameIn(copy.id()), bytes)))
        .thenApply(ignored -> copy);
  }
}
