package io.tieline.engine.topology.commit;

import io.tieline.engine.partition.change.ArchiveKey;
import io.tieline.engine.partition.change.ChangeCommands;
import io.tieline.engine.partition.change.ChangeSchedule.Transfer;
import io.tieline.engine.partition.change.ChangeStatus;
import io.tieline.engine.partition.change.ChangeStatus.Phase;
import io.tieline.engine.partition.owner.TransitAge;
import io.tieline.engine.topology.client.ArchiveClient;
import io.tieline.engine.topology.client.PartitionClient;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** The idempotent steps of one committed change. Each is retried until its timeout. */
public final class ChangeSteps {
  private final AdminClient admin;
  private final Supplier<ClusterMap> maps;
  private final PartitionClient partitions;
  private final ChangeStatus change;

  public ChangeSteps(
      AdminClient admin,
      Supplier<ClusterMap> maps,
      PartitionClient partitions,
      ChangeStatus change) {
    this.admin = admin;
    this.maps = maps;
    this.change = change;
    this.partitions = partitions;
  }

  /** Fails as soon as one of {@code steps} does. */
  public static CompletableFuture<?> waitForAll(CompletableFuture<?>... steps) {
    return AdminClient.runForEach(List.of(steps), step -> step.thenApply(ignored -> true));
  }

  long getVersion() {
    return change.version();
  }

  CompletableFuture<?> enterPhase(List<Integer> partitionIds, Phase phase) {
    return AdminClient.runForEach(
        partitionIds,
        id -> partitions.submitCommand(id, ChangeCommands.encodeAdvance(change, phase)));
  }

  /** Advances the first partition last, because its owner repeats the steps until then. */
  CompletableFuture<?> enterLastPhase(List<Integer> partitionIds, Phase phase) {
    return enterPhase(partitionIds.subList(1, partitionIds.size()), phase)
        .thenCompose(ignored -> enterPhase(partitionIds.subList(0, 1), phase));
  }

  CompletableFuture<?> waitForPhase(List<Integer> partitionIds, Phase phase) {
    return AdminClient.runForEach(partitionIds, id -> partitions.waitForPhase(id, change, phase));
  }

  CompletableFuture<?> prefetchReadings(List<Transfer> transfers) {
    List<Integer> originIds = listOriginIds(transfers);
    WireWriter request =
        change.withPhase(Phase.PREPARED).write(new WireWriter()).writeVarLong(originIds.size());
    return AdminClient.runForEach(
        originIds,
        id -> partitions.callOwner(id, StateExporter.PREFETCH_METHOD, request, reply -> true));
  }

  CompletableFuture<?> transferStates(List<Transfer> transfers) {
    int originCount = listOriginIds(transfers).size();
    return AdminClient.runForEach(transfers, transfer -> transferChunks(transfer, 0, originCount));
  }

  private static List<Integer> listOriginIds(List<Transfer> transfers) {
    return transfers.stream().map(Transfer::originId).distinct().toList();
  }

  CompletableFuture<SiteMap> updateSite(int siteIndex, UnaryOperator<SiteMap> update) {
    return admin.updateKnownSite(maps.get().getSites().get(siteIndex), update);
  }

  private CompletableFuture<Boolean> transferChunks(
      Transfer transfer, int position, int originCount) {
    ChangeStatus frozen =
        change.withPhase(transfer.crossesSites() ? Phase.FROZEN : Phase.DELEGATED);
    WireWriter request =
        frozen
            .write(new WireWriter())
            .writeVarLong(transfer.destinationId())
            .writeVarLong(position)
            .writeVarLong(originCount);
    // Each attempt exports again, because the states hold ages.
    return admin
        .retryStep(
            "move actors from partition " + transfer.originId() + " to " + transfer.destinationId(),
            attempt -> {
              ProofTransfer proofs =
                  new ProofTransfer(admin.getLoop(), partitions, change, transfer);
              return partitions
                  .callOwnerOnce(
                      transfer.originId(),
                      StateExporter.EXPORT_METHOD,
                      request,
                      reply ->
                          new ExportChunk(
                              reply.readVarInt() - 1,
                              reply.readBytes(),
                              reply.readBytes(),
                              reply.readBytes(),
                              reply.readList(TransitAge::read),
                              proofs.convertExportTime(reply)))
                  .thenCompose(chunk ->
                      importChunk(transfer.destinationId(), frozen, chunk)
                          .thenCombine(
                              archiveChunk(transfer, position, chunk), (next, archived) -> next)
                          .thenCombine(
                              // Without states, the origin may no longer have the transit feeds.
                              chunk.states().length == 0
                                  ? CompletableFuture.completedFuture(true)
                                  : proofs.sendAges(chunk.ages()),
                              (next, sent) -> next));
            })
        .thenCompose(next ->
            next < 0
                ? CompletableFuture.completedFuture(true)
                : transferChunks(transfer, next, originCount));
  }

  private record ExportChunk(
      int nextPosition,
      byte[] states,
      byte[] statesWithReadings,
      byte[] rules,
      List<TransitAge> ages,
      CompletableFuture<OptionalLong> timeMs) {}

  /** The origin's site keeps the states, in case the destination's site loses the import. */
  private CompletableFuture<?> archiveChunk(Transfer transfer, int position, ExportChunk chunk) {
    ArchiveClient archive = new ArchiveClient(admin);
    return AdminClient.runForEach(
        transfer.crossesSites()
            ? List.of(ArchiveKey.Kind.STATES, ArchiveKey.Kind.RULES)
            : List.<ArchiveKey.Kind>of(),
        kind ->
            archive.writeExport(
                maps.get().getHomeSite(transfer.originId()),
                new ArchiveKey(
                    change.version(),
                    change.changeId(),
                    kind,
                    List.of(transfer.destinationId(), transfer.originId()),
                    position),
                kind == ArchiveKey.Kind.STATES ? chunk.states() : chunk.rules()));
  }

  private CompletableFuture<Integer> importChunk(
      int partitionId, ChangeStatus frozen, ExportChunk chunk) {
    return chunk
        .timeMs()
        .thenCompose(timeMs ->
            partitions.submitCommandOnce(
                partitionId,
                ChangeCommands.encodeImport(frozen, timeMs, chunk.statesWithReadings())))
        .thenCompose(imported ->
            chunk.rules().length == 0
                ? CompletableFuture.completedFuture(true)
                : partitions.submitCommandOnce(
                    partitionId, ChangeCommands.encodeRuleImport(frozen, chunk.rules())))
        .thenApply(imported -> chunk.nextPosition());
  }
}
