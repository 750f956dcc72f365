package io.tieline.engine.standby.operation;

import io.tieline.engine.catalog.directory.StoredSchemas;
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
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes a {@link Backup} of a running cluster. All of its checkpoints have the same topology and
 * settings, and the rules of one moment.
 */
public final class BackupWriter {
  private static final int NODES_PER_LANE = 3;
  private static final long RETRY_DELAY_NS = 500_000_000;

  private final AdminClient admin;
  private final Backup.Storage storage;
  private final CheckpointClient client;
  private final Map<Integer, List<Segment>> segmentsByPartition = new TreeMap<>();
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
   * does not list.
   */
  public CompletableFuture<Backup> writeBackup() {
    return admin
        .retryStep(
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
                            site -> downloadCopy(copies.get(site.getIndex()), countLanes(site)))))
        .thenCompose(copies ->
            StoredSchemas.restoreSchemas(admin, map, List.of())
                .thenCompose(stored ->
                    downloadHistory()
                        .thenApply(segments -> {
                          Backup backup = new Backup(storage, stored, copies, segments);
                          backup.writeManifest();
                          return backup;
                        })))
        .whenComplete((backup, failure) -> closeLease());
  }

  private CompletableFuture<List<Segment>> downloadHistory() {
    segmentsByPartition.forEach(Objects.requireNonNull(lease)::limitLease);
    return new HistoryDownloader(admin, map, storage)
        .downloadSegments(segmentsByPartition.values().stream().flatMap(List::stream).toList());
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
                    .thenAccept(bytes -> {
                      storage.writeFile(checkpoint.getFileNameIn(copy.id()), bytes);
                      segmentsByPartition.put(
                          checkpoint.groupId(),
                          CheckpointClient.decodeCatalog(checkpoint, bytes).segments());
                    }))
        .thenApply(ignored -> copy);
  }
}
