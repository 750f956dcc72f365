package io.tieline.engine.topology.commit;

import io.tieline.engine.partition.change.ArchiveKey;
import io.tieline.engine.partition.change.ChangeCommands;
import io.tieline.engine.partition.change.ChangeSchedule;
import io.tieline.engine.partition.change.ChangeSchedule.Transfer;
import io.tieline.engine.partition.change.ChangeStatus;
import io.tieline.engine.partition.change.ChangeStatus.Phase;
import io.tieline.engine.partition.owner.TransitAge;
import io.tieline.engine.topology.client.ArchiveClient;
import io.tieline.engine.topology.client.PartitionClient;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** The idempotent steps of one committed change. Each is retried until its timeout. */
public final class ChangeSteps {
  private record StepEnd(long elapsedMs, String lastParticipant) {}

  private final AdminClient admin;
  private final PartitionClient partitions;
  private final ChangeStatus change;
  private final long startNs;
  private final Map<String, StepEnd> endsByStep = new LinkedHashMap<>();

  ChangeSteps(PartitionClient partitions, ChangeStatus change) {
    this.change = change;
    this.partitions = partitions;
    admin = partitions.getAdmin();
    startNs = admin.getLoop().getNowNs();
  }

  /** Fails as soon as one of {@code steps} does. */
  public static CompletableFuture<?> waitForAll(CompletableFuture<?>... steps) {
    return AdminClient.runForEach(List.of(steps), step -> step.thenApply(ignored -> true));
  }

  long getVersion() {
    return change.version();
  }

  long getNowNs() {
    return admin.getLoop().getNowNs();
  }

  /** Returns whether some replica of each partition answers within {@code timeoutNs}. */
  CompletableFuture<Boolean> probeReplicas(List<Integer> partitionIds, long timeoutNs) {
    return AdminClient.runForEach(partitionIds, id -> partitions.probeReplicas(id, timeoutNs))
        .thenApply(results -> !results.contains(false));
  }

  /** Lists when each step ended, and who answered last. */
  String describeTimes() {
    return endsByStep.entrySet().stream()
        .map(entry ->
            entry.getKey()
                + " "
                + entry.getValue().elapsedMs()
                + " ms ("
                + entry.getValue().lastParticipant()
                + ")")
        .collect(Collectors.joining(", "));
  }

  private <T> CompletableFuture<T> recordEnd(
      String step, Object participant, CompletableFuture<T> result) {
    return result.thenApply(value -> {
      long elapsedMs = (getNowNs() - startNs) / 1_000_000;
      endsByStep.put(step, new StepEnd(elapsedMs, participant.toString()));
      return value;
    });
  }

  private CompletableFuture<?> runStep(
      String step, List<Integer> partitionIds, IntFunction<CompletableFuture<Boolean>> call) {
    return AdminClient.runForEach(partitionIds, id -> recordEnd(step, id, call.apply(id)));
  }

  private static String formatName(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  CompletableFuture<?> enterPhase(List<Integer> partitionIds, Phase phase) {
    byte[] command = ChangeCommands.encodeAdvance(change, phase);
    return runStep(formatName(phase), partitionIds, id -> partitions.submitCommand(id, command));
  }

  /** Like {@link #enterPhase}, with {@link ChangeCommands.Operation#SKIP}. */
  CompletableFuture<?> skipToPhase(List<Integer> partitionIds, Phase phase) {
    byte[] command = ChangeCommands.encodeSkip(change, phase);
    return runStep(formatName(phase), partitionIds, id -> partitions.submitCommand(id, command));
  }

  CompletableFuture<?> waitForPhase(List<Integer> partitionIds, Phase phase) {
    return runStep(
        formatName(phase), partitionIds, id -> partitions.waitForPhase(id, change, phase));
  }

  /** Returns whether {@code step} succeeds within {@code timeoutNs}, or else false by then. */
  CompletableFuture<Boolean> waitAtMost(long timeoutNs, CompletableFuture<?> step) {
    return step.handle((result, failure) -> failure == null)
        .applyToEither(admin.waitForDuration(timeoutNs).thenApply(ignored -> false), done -> done);
  }

  /**
   * Waits until the sites of {@code firstIds} have reached {@code milestone}. The requests start
   * their coordinators, so all transfers between sites must be committed.
   */
  CompletableFuture<?> waitForSites(
      ChangeSchedule schedule, List<Integer> firstIds, SiteCoordinator.Milestone milestone) {
    return runStep(
        "sites " + formatName(milestone),
        firstIds,
        id -> {
          Phase startPhase =
              schedule.listLocalTransfers(PartitionInfo.getSiteIndex(id)).isEmpty()
                  ? Phase.FROZEN
                  : Phase.DELEGATED;
          return partitions.callOwner(
              id,
              CoordinatorHost.COMPLETE_SITE_METHOD,
              change
                  .withPhase(startPhase)
                  .write(new WireWriter())
                  .writeVarLong(milestone.ordinal()),
              reply -> {
                ChangeStatus status = readStatus(id, reply, Phase.FROZEN);
                return requireProgress(reply.readBoolean(), status);
              });
        });
  }

  /** {@code site} is a map from the catalog that has the change's version. */
  CompletableFuture<?> activateEdits(List<Integer> partitionIds, SiteMap site) {
    WireWriter request = change.write(new WireWriter()).writeVarLong(site.epoch().number());
    return runStep(
        formatName(Phase.ACTIVATED),
        partitionIds,
        id ->
            partitions.callOwner(
                id,
                CoordinatorHost.ACTIVATE_METHOD,
                request,
                reply -> {
                  ChangeStatus status = readStatus(id, reply, Phase.SEALED);
                  return requireProgress(
                      status.hasReached(change.withPhase(Phase.ACTIVATED)), status);
                }));
  }

  /** Ends this coordinator if a rollback has undone {@code confirmedPhase}; the next repeats it. */
  private ChangeStatus readStatus(int partitionId, WireReader reply, Phase confirmedPhase) {
    ChangeStatus status = ChangeStatus.read(reply);
    if (!status.hasReached(change.withPhase(confirmedPhase))) {
      throw new IllegalArgumentException(
          "partition " + partitionId + " has lost the phase " + confirmedPhase);
    }
    return status;
  }

  private boolean requireProgress(boolean isDone, ChangeStatus status) {
    if (!isDone) {
      throw new AdminException(
          "topology change " + change.version() + " is in the phase " + status.phase());
    }
    return true;
  }

  CompletableFuture<?> prefetchReadings(List<Transfer> transfers) {
    List<Integer> originIds = listOriginIds(transfers);
    WireWriter request =
        change.withPhase(Phase.PREPARED).write(new WireWriter()).writeVarLong(originIds.size());
    return runStep(
        "prefetched",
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

  CompletableFuture<SiteMap> updateSite(String step, int siteIndex, UnaryOperator<SiteMap> update) {
    SiteMap site = partitions.getMap().getSites().get(siteIndex);
    return recordEnd(step, site.name(), admin.updateKnownSite(site, update));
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
              CompletableFuture<ExportChunk> export =
                  partitions.callOwnerOnce(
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
                              proofs.convertExportTime(reply)));
              return recordEnd("exported", transfer.originId(), export)
                  .thenCompose(chunk ->
                      recordEnd(
                              "imported",
                              transfer.destinationId(),
                              importChunk(transfer.destinationId(), frozen, chunk))
                          .thenCombine(
                              recordEnd(
                                  "archived",
                                  transfer.originId(),
                                  archiveChunk(transfer, position, chunk)),
                              (next, archived) -> next)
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
                partitions.getMap().getHomeSite(transfer.originId()),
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
