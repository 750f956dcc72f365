package io.tieline.core.topology;

import io.tieline.core.partition.change.ChangeCommands;
import io.tieline.core.partition.change.ChangeSchedule;
import io.tieline.core.partition.change.ChangeSchedule.Transfer;
import io.tieline.core.partition.change.ChangeStatus;
import io.tieline.core.partition.change.ChangeStatus.Phase;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.PinnedView;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.wire.WireWriter;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Completes a committed change, on the node that owns its coordinator partition. Every step is
 * idempotent, so the next owner starts again from the first.
 *
 * <ol>
 *   <li>Each site marks its topology as unstable. Nothing is frozen until all have answered.
 *   <li>Each partition freezes the sources that move.
 *   <li>Their states are exported, and committed in the destinations' logs.
 *   <li>A partition is sealed once all imports of and from it are committed.
 *   <li>When all of a site's partitions are sealed, its catalog gets the new topology version. The
 *       owners activate their edits when they see it, so no cut between sites can leave a site half
 *       activated.
 *   <li>A partition releases its imported sources once their former owners have activated.
 * </ol>
 *
 * <p>Each step waits only for the partitions that it depends on.
 */
final class ChangeCoordinator {
  private final AdminClient admin;
  private final Supplier<ClusterMap> maps;
  private final PartitionClient partitions;
  private final ChangeStatus change;
  private final ChangeSchedule schedule;

  ChangeCoordinator(
      AdminClient admin, Supplier<ClusterMap> maps, ChangeStatus change, ChangeSchedule schedule) {
    this.admin = admin;
    this.maps = maps;
    this.change = change.withPhase(Phase.FROZEN);
    this.schedule = schedule;
    partitions = new PartitionClient(admin, maps);
  }

  CompletableFuture<Boolean> completeChange() {
    List<Integer> ids = schedule.partitionIds();
    return AdminClient.runForEach(schedule.siteIndexes(), this::markUnstable)
        .thenCompose(ignored -> AdminClient.runForEach(ids, partitions::readStatus))
        .thenCompose(ignored -> editPartitions(ids))
        .thenCompose(ignored -> AdminClient.runForEach(schedule.siteIndexes(), this::markStable))
        .thenCompose(ignored ->
            AdminClient.runForEach(
                ids.stream().filter(id -> id != change.coordinatorId()).toList(),
                id -> enterPhase(id, Phase.FINISHED)))
        .thenCompose(ignored -> enterPhase(change.coordinatorId(), Phase.FINISHED));
  }

  private CompletableFuture<Boolean> editPartitions(List<Integer> ids) {
    Step<Integer> frozen = Step.start(ids, id -> enterPhase(id, Phase.FROZEN));
    Step<Transfer> imported =
        Step.start(
            schedule.transfers(),
            transfer ->
                frozen.runAfter(id -> isEndOf(transfer, id), () -> transferStates(transfer, 0)));
    Step<Integer> sealed =
        Step.start(
            ids,
            id ->
                frozen.runAfter(
                    id::equals,
                    () ->
                        imported.runAfter(
                            transfer -> isEndOf(transfer, id),
                            () -> enterPhase(id, Phase.SEALED))));
    Step<Integer> published =
        Step.start(
            schedule.siteIndexes(),
            siteIndex ->
                sealed.runAfter(
                    id -> PartitionInfo.getSiteIndex(id) == siteIndex,
                    () -> publishVersion(siteIndex)));
    Step<Integer> activated =
        Step.start(
            ids,
            id ->
                published.runAfter(
                    siteIndex -> PartitionInfo.getSiteIndex(id) == siteIndex,
                    () -> partitions.waitForPhase(id, change, Phase.ACTIVATED)));
    Set<Transfer> transfers = new HashSet<>(schedule.transfers());
    return AdminClient.runForEach(
            ids,
            id ->
                activated.runAfter(
                    other -> id.equals(other) || transfers.contains(new Transfer(other, id)),
                    () -> enterPhase(id, Phase.RELEASED)))
        .thenCompose(ignored ->
            published.runAfter(siteIndex -> true, () -> CompletableFuture.completedFuture(true)));
  }

  private static boolean isEndOf(Transfer transfer, int partitionId) {
    return transfer.originId() == partitionId || transfer.destinationId() == partitionId;
  }

  private CompletableFuture<Boolean> enterPhase(int partitionId, Phase phase) {
    return partitions.submitCommand(partitionId, ChangeCommands.encodeAdvance(change, phase));
  }

  private CompletableFuture<Boolean> transferStates(Transfer transfer, int position) {
    WireWriter request =
        change
            .write(new WireWriter())
            .writeVarLong(transfer.destinationId())
            .writeVarLong(position);
    // Each attempt exports again, because the states hold ages.
    return admin
        .retryStep(
            "move actors from partition " + transfer.originId() + " to " + transfer.destinationId(),
            attempt ->
                partitions
                    .callOwnerOnce(
                        transfer.originId(),
                        TopologyService.EXPORT_METHOD,
                        request,
                        reply ->
                            Map.entry(
                                reply.readVarInt() - 1,
                                ChangeCommands.encodeImport(change, reply.readBytes())))
                    .thenCompose(chunk ->
                        partitions
                            .submitCommandOnce(transfer.destinationId(), chunk.getValue())
                            .thenApply(ignored -> chunk.getKey())))
        .thenCompose(next ->
            next < 0 ? CompletableFuture.completedFuture(true) : transferStates(transfer, next));
  }

  /**
   * Uses the version below the change's, so that a late coordinator of the last change cannot undo
   * it.
   */
  private CompletableFuture<Boolean> markUnstable(int siteIndex) {
    return updateSite(
        siteIndex,
        site ->
            site.topologyVersion() < change.version()
                ? site.withTopology(change.version() - 1, false)
                : site);
  }

  private CompletableFuture<Boolean> publishVersion(int siteIndex) {
    List<PinnedView> pinnedViews =
        schedule.pinnedViews().stream()
            .filter(view -> PartitionInfo.getSiteIndex(view.partitionId()) == siteIndex)
            .toList();
    return updateSite(
        siteIndex,
        site ->
            site.topologyVersion() < change.version()
                ? site.withPartitions(site.partitions(), pinnedViews)
                    .withTopology(change.version(), false)
                : site);
  }

  private CompletableFuture<Boolean> markStable(int siteIndex) {
    return updateSite(
        siteIndex,
        site ->
            site.topologyVersion() == change.version()
                ? site.withTopology(change.version(), true)
                : site);
  }

  private CompletableFuture<Boolean> updateSite(int siteIndex, UnaryOperator<SiteMap> update) {
    return admin.updateSite(maps.get().getSites().get(siteIndex), update).thenApply(site -> true);
  }

  /** One step of the change, for each partition, transfer or site. */
  private record Step<T>(Map<T, CompletableFuture<Boolean>> results) {
    static <T> Step<T> start(List<T> items, Function<T, CompletableFuture<Boolean>> action) {
      Map<T, CompletableFuture<Boolean>> results = new LinkedHashMap<>();
      items.forEach(item -> results.put(item, action.apply(item)));
      return new Step<>(results);
    }

    /** Runs {@code action} when the step has succeeded for the selected items. */
    CompletableFuture<Boolean> runAfter(
        Predicate<T> selector, Supplier<CompletableFuture<Boolean>> action) {
      return AdminClient.runForEach(
              results.entrySet().stream().filter(entry -> selector.test(entry.getKey())).toList(),
              Map.Entry::getValue)
          .thenCompose(ignored -> action.get());
    }
  }
}
