package io.tieline.engine.topology;

import io.tieline.api.ActorAddress;
import io.tieline.engine.history.HistoryReference;
import io.tieline.engine.partition.change.AncestorQuery;
import io.tieline.engine.partition.change.ArchiveKey;
import io.tieline.engine.partition.change.ChangeProgress;
import io.tieline.engine.partition.change.ChangeStatus;
import io.tieline.engine.partition.change.TopologyQuery;
import io.tieline.engine.partition.change.Verification;
import io.tieline.engine.partition.change.ViewEntry;
import io.tieline.engine.partition.replica.HistoryEntries;
import io.tieline.engine.topology.client.ArchiveClient;
import io.tieline.engine.topology.client.PartitionClient;
import io.tieline.engine.topology.client.SiteProbe;
import io.tieline.engine.topology.client.TopologyMethods;
import io.tieline.engine.topology.planning.ClusterTopology;
import io.tieline.engine.topology.planning.TopologyPlan;
import io.tieline.engine.topology.reconciliation.ConflictMerger;
import io.tieline.engine.topology.reconciliation.EditReplayer;
import io.tieline.engine.topology.reconciliation.LostPartitions;
import io.tieline.engine.topology.reconciliation.MaskedEdits;
import io.tieline.engine.topology.reconciliation.MissedEdits;
import io.tieline.engine.topology.reconciliation.ReconciliationPlanner;
import io.tieline.engine.topology.reconciliation.UnfinishedChanges;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.EditVersions;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.wire.WireWriter;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** One attempt to reconcile the reachable partitions with the newest committed topology. */
final class Reconciliation {
  /** The addresses in one request for their views. */
  private static final int QUERY_ACTOR_COUNT = 8_192;

  private static final String CHANGED_MESSAGE =
      "the partitions have changed since their progress was read";

  private final AdminClient admin;
  private final PartitionClient partitions;
  private final ArchiveClient archive;
  private final String homeSite;
  private final Map<Integer, ChangeProgress> progress = new TreeMap<>();
  private final Map<Integer, MissedEdits> missedEdits = new TreeMap<>();
  private Set<ArchiveKey> brokenChanges = Set.of();

  /** These have served without an edit, although their versions say otherwise. */
  private Set<Integer> maskingPartitionIds = Set.of();

  private ClusterMap map;

  Reconciliation(AdminClient admin, ClusterMap map, String homeSite) {
    this.admin = admin;
    this.map = map;
    this.homeSite = homeSite;
    partitions = new PartitionClient(admin, () -> this.map);
    archive = new ArchiveClient(admin);
  }

  /**
   * Returns the partitions that a committed change now reconciles; none if no change is needed.
   * Fails with {@link AdminException} if it must wait, and with {@link IllegalArgumentException} if
   * the archives do not suffice.
   *
   * @param hasMaskedEdits whether a change is needed although no version may show that
   */
  CompletableFuture<Set<Integer>> reconcilePartitions(boolean hasMaskedEdits) {
    return AdminClient.runForEach(listPartitionIds(map.getSites()), this::readProgress)
        .thenCompose(ignored -> new LostPartitions(admin, map, progress).recreatePartitions())
        .thenCompose(ignored ->
            hasMaskedEdits || needsChange()
                ? planAndCommit()
                : CompletableFuture.completedFuture(Set.of()));
  }

  private static List<Integer> listPartitionIds(List<SiteMap> sites) {
    return sites.stream()
        .flatMap(site -> site.partitions().stream())
        .map(PartitionInfo::id)
        .toList();
  }

  private CompletableFuture<Boolean> readProgress(int partitionId) {
    return SiteProbe.convertToReachability(
        partitions
            .callOwner(
                partitionId,
                TopologyMethods.PROGRESS_METHOD,
                new WireWriter(0),
                ChangeProgress::read)
            .thenAccept(reply -> progress.put(partitionId, reply)));
  }

  private List<SiteMap> listAnsweringSites() {
    return map.getSites().stream()
        .filter(site -> progress.keySet().containsAll(listPartitionIds(List.of(site))))
        .toList();
  }

  private boolean needsChange() {
    return progress.entrySet().stream()
            .anyMatch(entry ->
                entry.getValue().status().isInProgress()
                    || entry
                        .getValue()
                        .status()
                        .isBehind(
                            entry.getValue().versions(),
                            EditVersions.findPublished(map, entry.getKey())))
        || (listAnsweringSites().size() == map.getSites().size()
            && !map.getSites().stream().allMatch(SiteMap::topologyStable));
  }

  private CompletableFuture<Set<Integer>> planAndCommit() {
    return archive
        .listRecords(listAnsweringSites())
        .thenCompose(ignored -> {
          // An attempt during a change that is only slow ends here.
          brokenChanges = UnfinishedChanges.listBrokenChanges(progress, archive);
          return archive.listRetainedExports(partitions, List.copyOf(progress.keySet()));
        })
        .thenCompose(ignored -> readTopology(false))
        .thenCompose(this::requireEverySite)
        .thenCompose(current ->
            MaskedEdits.findEdits(admin, current)
                .thenCompose(masked -> readMissedEdits(current, masked))
                .thenCompose(ignored -> readNamedSources(current)))
        .thenCompose(this::createPlanner)
        .thenCompose(planner -> {
          boolean conflicting =
              MissedEdits.preventReplay(missedEdits.values())
                  || (!maskingPartitionIds.isEmpty() && !planner.findConflict().isEmpty());
          return reportMissingEdits(!conflicting && planner.findConflict().isEmpty())
              .thenCompose(ignored -> conflicting ? planMerge() : planReplay(planner));
        })
        .thenCompose(plan ->
            new TopologyEditor(admin, map, homeSite)
                .commitPlan(plan)
                .thenApply(change -> plan.edits().keySet()));
  }

  /** Reads where the sources that {@code actual} lists have their stored readings. */
  private CompletableFuture<ReconciliationPlanner> createPlanner(ClusterTopology actual) {
    Map<Map.Entry<Integer, ActorAddress>, HistoryReference> references = new HashMap<>();
    CompletableFuture<?> result = CompletableFuture.completedFuture(true);
    for (int id : missedEdits.keySet()) {
      for (List<ActorAddress> batch :
          actual.getTopology(id).views().stream()
              .flatMap(view -> view.listSources().stream())
              .gather(Gatherers.windowFixed(QUERY_ACTOR_COUNT))
              .toList()) {
        result =
            result.thenCompose(ignored ->
                partitions.callOwner(
                    id,
                    TopologyMethods.REFERENCES_METHOD,
                    new WireWriter().writeList(batch, MapCodec::writeAddress),
                    reply -> {
                      batch.forEach(actor ->
                          references.put(Map.entry(id, actor), HistoryReference.read(reply)));
                      return true;
                    }));
      }
    }
    return result.thenCompose(ignored ->
        admin.computeInBackground(
            () -> new ReconciliationPlanner(actual, missedEdits, references)));
  }

  private CompletableFuture<ClusterTopology> readTopology(boolean listsSources) {
    ClusterReader reader =
        new ClusterReader(
            admin, map, _ -> listsSources ? TopologyQuery.ALL_SOURCES : TopologyQuery.NO_SOURCES);
    reader.allowUnfinishedChanges(progress);
    return reader.readTopology(homeSite);
  }

  private CompletableFuture<TopologyPlan> planMerge() {
    return readTopology(true)
        .thenCompose(whole -> {
          if (hasChanged(whole)) {
            throw new AdminException(CHANGED_MESSAGE);
          }
          return MissedEdits.readBothHistories(missedEdits.values())
              .thenCompose(edits ->
                  admin.computeInBackground(() ->
                      new ConflictMerger(whole, missedEdits).createPlan(brokenChanges, edits)));
        });
  }

  private CompletableFuture<TopologyPlan> planReplay(ReconciliationPlanner planner) {
    return admin
        .computeInBackground(() -> planner.createPlan(brokenChanges, maskingPartitionIds))
        .thenCompose(plan ->
            reportLosses(List.copyOf(planner.listPartitionsWithOutdatedSources()))
                .thenApply(ignored -> plan));
  }

  private CompletableFuture<?> reportLosses(List<Integer> partitionIds) {
    return AdminClient.runForEach(
        partitionIds, id -> partitions.submitCommand(id, HistoryEntries.encodeLossReport()));
  }

  /**
   * An unreachable site may have a later edit or an exported state, so a partition that has lost
   * entries is reconciled without it only if an operator has skipped its verification.
   */
  private CompletableFuture<ClusterTopology> requireEverySite(ClusterTopology current) {
    List<Integer> unloggedIds = current.listPartitionsWithUnloggedLoss();
    return AdminClient.runForEach(
            unloggedIds, id -> partitions.submitCommand(id, Verification.BEHIND.encodeEntry()))
        .thenApply(ignored -> {
          if (!current.unreachableSites().isEmpty()) {
            current.requireVerified();
            if (!unloggedIds.isEmpty()) {
              current.requireReconciled();
            }
          }
          return current;
        });
  }

  /**
   * A missing edit that moved no actor between sites is skipped, since it leaves one owner per
   * actor.
   */
  private CompletableFuture<?> reportMissingEdits(boolean consistent) {
    return reportLosses(
            missedEdits.entrySet().stream()
                .filter(entry ->
                    !consistent
                        || maskingPartitionIds.contains(entry.getKey())
                        || !entry.getValue().isComplete())
                .map(Map.Entry::getKey)
                .toList())
        .thenRun(() ->
            missedEdits.forEach((id, missed) -> {
              if (missed.getMissingTransferVersion() > 0) {
                throw new IllegalArgumentException(
                    "topology change "
                        + missed.getMissingTransferVersion()
                        + ", which partition "
                        + id
                        + " has lost, is in no reachable archive");
              }
            }));
  }

  private CompletableFuture<?> readMissedEdits(ClusterTopology current, MaskedEdits masked) {
    maskingPartitionIds = masked.listPartitionIds();
    map = current.map();
    Set<Integer> partitionIds = new TreeSet<>(current.listPartitionsBehind());
    partitionIds.addAll(maskingPartitionIds);
    brokenChanges.forEach(change -> partitionIds.addAll(change.partitionIds()));
    // The list of archived records is current only if no change has run since.
    if (!current.partitions().keySet().containsAll(partitionIds)
        || (partitionIds.isEmpty()
            && current.listReachableSites().stream().allMatch(SiteMap::topologyStable))
        || hasChanged(current)) {
      throw new AdminException(CHANGED_MESSAGE);
    }
    return AdminClient.runForEach(
        List.copyOf(partitionIds),
        id -> {
          MissedEdits missed = new MissedEdits(archive, id, current.getTopology(id).versions());
          missedEdits.put(id, missed);
          return missed.readEdits(
              EditVersions.findPublished(map, id), brokenChanges, masked.listChanges(id));
        });
  }

  private boolean hasChanged(ClusterTopology current) {
    return current.partitions().entrySet().stream()
        .anyMatch(entry -> !hasStatus(entry.getKey(), entry.getValue().status()));
  }

  private boolean hasStatus(int partitionId, ChangeStatus status) {
    ChangeProgress partition = progress.get(partitionId);
    return partition != null && partition.status().equals(status);
  }

  /** Adds the sources that the missed edits name to {@code current}, which lists none. */
  private CompletableFuture<ClusterTopology> readNamedSources(ClusterTopology current) {
    Set<ActorAddress> actors =
        missedEdits.values().stream()
            .flatMap(missed -> missed.listEdits().stream())
            .flatMap(EditReplayer::listNamedActors)
            .collect(Collectors.toCollection(LinkedHashSet::new));
    Map<Map.Entry<Integer, ActorAddress>, Set<ActorAddress>> sourcesByView = new HashMap<>();
    CompletableFuture<?> result = CompletableFuture.completedFuture(true);
    for (List<ActorAddress> batch :
        actors.stream().gather(Gatherers.windowFixed(QUERY_ACTOR_COUNT)).toList()) {
      WireWriter request =
          AncestorQuery.forActors(new LinkedHashSet<>(batch)).write(new WireWriter());
      result =
          result.thenCompose(ignored ->
              AdminClient.runForEach(
                  List.copyOf(missedEdits.keySet()),
                  id ->
                      partitions
                          .callOwner(
                              id,
                              TopologyMethods.ANCESTORS_METHOD,
                              request,
                              ClusterTopology.Part::read)
                          .thenApply(part -> {
                            for (ViewEntry view : part.topology().views()) {
                              view.listSources().stream()
                                  .filter(actors::contains)
                                  .forEach(
                                      sourcesByView.computeIfAbsent(
                                              Map.entry(id, view.address()),
                                              _ -> new LinkedHashSet<>())
                                          ::add);
                            }
                            return true;
                          })));
    }
    return result.thenApply(ignored ->
        current.mapTopologies((id, topology) ->
            topology.withViews(
                topology.views().stream()
                    .map(view ->
                        view.withSources(
                            List.copyOf(
                                sourcesByView.getOrDefault(
                                    Map.entry(id, view.address()), Set.of()))))
                    .toList(),
                topology.siteLinks())));
  }
}
