package io.tieline.engine.history;

import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.Segment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Runs the {@link Extraction}s that other partitions request from this node's. */
final class HistoryExporter {
  /**
   * The request is a random id and an {@link Extraction.Request}. The reply is whether the step has
   * finished, and then its {@link Extraction.Result}; if not, repeat the request.
   */
  static final String EXTRACT_METHOD = "history.extract";

  /** The request is a partition id. The reply is its {@link ReadingHistory#computeLossDigest}. */
  static final String LOSSES_METHOD = "history.losses";

  private static final long REPLY_WAIT_NS = 1_000_000_000;

  /**
   * A result that no request has taken is dropped after this long, before the pins of its files
   * end.
   */
  private static final long RESULT_TIMEOUT_NS = 5_000_000_000L;

  private final HistoryService service;
  private final Map<Long, CompletableFuture<Extraction.Result>> resultsById = new HashMap<>();

  HistoryExporter(HistoryService service) {
    this.service = service;
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  void handleExtract(WireReader input, ControlCallback reply) {
    resultsById
        .computeIfAbsent(
            input.readLong(),
            id ->
                startExtraction(Extraction.Request.read(input))
                    .whenComplete((result, failure) ->
                        service.runLater(RESULT_TIMEOUT_NS, () -> resultsById.remove(id))))
        .thenApply(result -> result.write(new WireWriter().writeBoolean(true)))
        .applyToEither(
            service
                .admin
                .waitForDuration(REPLY_WAIT_NS)
                .thenApply(ignored -> new WireWriter().writeBoolean(false)),
            body -> body)
        .whenComplete((body, failure) -> {
          if (failure == null) {
            reply.onSuccess(body);
          } else {
            reply.onFailure(String.valueOf(AdminClient.unwrapFailure(failure).getMessage()));
          }
        });
  }

  void handleLosses(WireReader input, ControlCallback reply) {
    int partitionId = input.readVarInt();
    PartitionHistory history = service.findHistory(partitionId);
    if (history == null || !history.host.isProvenOwner()) {
      reply.onFailure("this node does not own partition " + partitionId);
    } else {
      reply.onSuccess(new WireWriter().writeLong(history.getState().computeLossDigest()));
    }
  }

  private CompletableFuture<Extraction.Result> startExtraction(Extraction.Request request) {
    int partitionId = request.range().partitionId();
    PartitionHistory history = service.findHistory(partitionId);
    if (history == null || !history.host.isProvenOwner()) {
      return createFailure("this node does not own partition " + partitionId);
    }
    // After a takeover or a rollback, the readings of such a source are final only once it is
    // reconciled.
    if (!history.getState().freezeIds.containsId(request.range().freezeId())
        && request.sources().stream()
            .anyMatch(source -> history.ownsSeries(source.originSeries()))) {
      return createFailure("partition " + partitionId + " has yet to give up the moved sources");
    }
    Extraction extraction = new Extraction(service, history.getState(), request);
    List<Segment> missingInputs =
        extraction.listInputs().stream()
            .filter(input -> !service.getFiles().hasFile(input))
            .toList();
    missingInputs.forEach(history.repairer::demandSegment);
    return missingInputs.isEmpty()
        ? extraction.buildSegments()
        : createFailure(
            "partition " + partitionId + " is fetching " + missingInputs.getFirst().getFileName());
  }

  private static CompletableFuture<Extraction.Result> createFailure(String message) {
    return CompletableFuture.failedFuture(new AdminException(message));
  }
}
