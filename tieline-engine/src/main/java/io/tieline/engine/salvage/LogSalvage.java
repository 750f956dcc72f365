package io.tieline.engine.salvage;

import io.tieline.engine.topology.client.PartitionClient;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.raft.storage.StoredLog;
import io.tieline.runtime.EventLog;
import io.tieline.runtime.disk.FileOperations;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Collectors;

/** One pass over one partition's stored log. It reads and sends one chunk at a time. */
final class LogSalvage {
  private static final int CHUNK_READING_COUNT = 8192;

  private final SalvageTarget target;
  private final FileExecutor executor;
  private final SalvageOptions options;
  private final PartitionClient partitions;

  /** Only the executor's jobs write it. */
  private final DamageLog damageLog = new DamageLog();

  private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
  private SalvageReport report = SalvageReport.EMPTY;
  private long blockedCount;

  LogSalvage(SalvageTarget target, FileExecutor executor, SalvageOptions options) {
    this.target = target;
    this.executor = executor;
    this.options = options;
    partitions =
        new PartitionClient(
            target.admin(), () -> Objects.requireNonNull(target.directory().getMap()));
  }

  SalvageReport getReport() {
    return report;
  }

  /**
   * Call it once. The result is whether the pass got a final result for every reading; a failure is
   * in the report.
   */
  CompletableFuture<Boolean> sendLog(
      int partitionId, BiFunction<FileOperations, EventLog, StoredLog> opener) {
    return executor
        .computeResult(files -> opener.apply(files, damageLog))
        .thenCompose(log ->
            executor
                .computeResult(
                    files -> new StoredReadings(files, log, target.application(), damageLog))
                .thenCompose(readings -> sendHistory(partitionId, log, readings)))
        .handle((ignored, failure) -> {
          if (failure != null) {
            report = report.add(SalvageReport.ofFailure(failure));
          }
          if (blockedCount > 0) {
            report =
                report.add(
                    SalvageReport.ofProblem(
                        blockedCount
                            + " readings got retry while their partition has lost segments, whose files this history lacks or has merged. Salvage the other replicas. If the loss remains, run 'tieline cluster acknowledge-loss' and repeat this salvage, which then stores them"));
          }
          report = report.add(damageLog.getReport());
          return failure == null && blockedCount == 0;
        });
  }

  private CompletableFuture<Boolean> sendHistory(
      int partitionId, StoredLog log, StoredReadings readings) {
    return new SegmentSalvage(
            target,
            partitions,
            executor,
            partitionId,
            readings.listSegments(),
            log::resolveFileName)
        .restoreSegments()
        // A source that was added again no longer reads its rows in the live segments.
        .thenApply(ids -> options.includesReaddedSources() ? Set.<Long>of() : ids)
        .thenCompose(ids -> executor.computeResult(files -> readings.selectReadings(ids)))
        .thenCompose(sharedCount -> {
          report = new SalvageReport(0, sharedCount, Map.of(), List.of());
          sendRemainingChunks(readings);
          return completion;
        });
  }

  /** Does not chain the futures, whose number would grow with the log. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private void sendRemainingChunks(StoredReadings readings) {
    int readingCount = target.admin().getLoop().varyConstant(CHUNK_READING_COUNT, 8, 500);
    executor
        .computeResult(files -> readings.readChunk(readingCount))
        .thenCompose(chunk -> sendChunk(chunk).thenApply(ignored -> chunk.isEmpty()))
        .whenComplete((finished, failure) -> {
          if (failure != null) {
            completion.completeExceptionally(failure);
          } else if (finished) {
            completion.complete(true);
          } else {
            sendRemainingChunks(readings);
          }
        });
  }

  private CompletableFuture<?> sendChunk(List<SourceReadings> chunk) {
    Map<String, List<SourceReadings>> sourcesByType =
        chunk.stream()
            .collect(
                Collectors.groupingBy(
                    source -> source.address().type(), TreeMap::new, Collectors.toList()));

    return AdminClient.runForEach(
        List.copyOf(sourcesByType.values()),
        sources -> {
          ChunkSender sender = new ChunkSender(partitions, target.directory(), options, sources);
          return target
              .admin()
              .retryStep("send the stored readings", attempt -> sender.runAttempt())
              .whenComplete((ignored, failure) -> {
                report = report.add(sender.getReport());
                blockedCount += sender.getBlockedCount();
              });
        });
  }
}
