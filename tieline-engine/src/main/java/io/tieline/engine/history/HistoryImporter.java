package io.tieline.engine.history;

import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.CatalogEdit;
import io.tieline.store.Segment;
import io.tieline.store.TimeRanges;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Completes an owner's {@link PendingImports}, newest readings first. A step has the origin's owner
 * extract segments, copies and lists them, and then logs its progress. A step that is repeated
 * after a failure stores equal rows twice, which reads and merges collapse.
 *
 * <p>Each origin has one step at a time, so an unreachable one delays no other.
 */
final class HistoryImporter {
  private static final long POLL_INTERVAL_NS = 20_000_000;
  private static final long RETRY_DELAY_NS = 250_000_000;

  /** A step beyond the recent history is followed by a pause of this many times its duration. */
  private static final int PAUSE_PER_STEP_DURATION = 3;

  /** The imports from one partition. */
  private static final class Origin {
    @Nullable Endpoint owner;
    boolean running;
    long retryNs = Long.MIN_VALUE;
    long pauseEndNs = Long.MIN_VALUE;
  }

  private final HistoryService service;
  private final EventLoop loop;
  private final int partitionId;
  private final PartitionHistory history;
  private final EditPublisher publisher;
  private final Timer timer;
  private final Map<Integer, Origin> originsById = new HashMap<>();

  HistoryImporter(
      HistoryService service, int partitionId, PartitionHistory history, EditPublisher publisher) {
    this.service = service;
    this.partitionId = partitionId;
    this.history = history;
    this.publisher = publisher;
    loop = service.loop;
    timer = loop.createTimer(this::startSteps);
  }

  /** Call this after entries were applied. */
  void scheduleSteps() {
    if (!publisher.isClosed() && !history.getState().imports.listImports().isEmpty()) {
      timer.scheduleBy(loop.getNowNs() + POLL_INTERVAL_NS);
    }
  }

  private void startSteps() {
    if (publisher.isClosed()) {
      return;
    }
    Map<Integer, PendingImports.Import> newestByOrigin = new TreeMap<>();
    for (PendingImports.Import pending : history.getState().imports.listImports()) {
      newestByOrigin.merge(
          pending.range.partitionId(),
          pending,
          (first, second) -> second.range.throughMs() >= first.range.throughMs() ? second : first);
    }
    newestByOrigin.forEach((originId, pending) -> {
      Origin origin = originsById.computeIfAbsent(originId, _ -> new Origin());
      boolean urgent = pending.range.throughMs() >= service.getRecentFromMs();
      if (!origin.running
          && loop.getNowNs() >= origin.retryNs
          && (urgent || loop.getNowNs() >= origin.pauseEndNs)) {
        runStep(origin, pending, urgent);
      }
    });
    scheduleSteps();
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void runStep(Origin origin, PendingImports.Import pending, boolean urgent) {
    origin.running = true;
    long startNs = loop.getNowNs();
    int sourceCount = pending.sources.size();
    // A source that has moved on has taken its part of this import along.
    List<MovedSeries> sources =
        pending.sources.values().stream()
            .filter(source -> history.ownsSeries(source.series()))
            .toList();
    (sources.isEmpty()
            ? CompletableFuture.completedFuture(
                new Extraction.Result(
                    List.of(),
                    pending.range.withRemainder(RemoteRange.NO_TIME, TimeRanges.EMPTY),
                    0))
            : importSegments(
                origin, new Extraction.Request(partitionId, pending.range, sources), urgent))
        .thenCompose(result ->
            logProgress(
                new ImportProgress(
                    pending.id, sourceCount, result.remainder(), result.retainedFromMs())))
        .whenComplete((ignored, failure) -> {
          origin.running = false;
          if (failure != null) {
            origin.owner = null;
            origin.retryNs = loop.getNowNs() + RETRY_DELAY_NS;
          } else if (!urgent) {
            origin.pauseEndNs =
                loop.getNowNs() + PAUSE_PER_STEP_DURATION * (loop.getNowNs() - startNs);
          }
        });
  }

  private CompletableFuture<Extraction.Result> importSegments(
      Origin origin, Extraction.Request request, boolean urgent) {
    return (origin.owner == null
            ? service.findOwner(request.range().partitionId())
            : CompletableFuture.completedFuture(origin.owner))
        .thenCompose(owner -> {
          origin.owner = owner;
          return requestExtraction(
                  owner, request.write(new WireWriter().writeLong(loop.getRandom().nextLong())))
              .thenCompose(result ->
                  AdminClient.runForEach(
                          result.segments(), segment -> fetchSegment(owner, segment, urgent))
                      .thenCompose(ignored -> listSegments(result.segments()))
                      .thenApply(ignored -> result));
        });
  }

  private CompletableFuture<Extraction.Result> requestExtraction(
      Endpoint owner, WireWriter request) {
    return service
        .admin
        .call(
            owner,
            HistoryExporter.EXTRACT_METHOD,
            request,
            reply ->
                reply.readBoolean()
                    ? Optional.of(Extraction.Result.read(reply))
                    : Optional.<Extraction.Result>empty())
        .thenCompose(result ->
            result
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> requestExtraction(owner, request)));
  }

  private CompletableFuture<Boolean> fetchSegment(Endpoint owner, Segment segment, boolean urgent) {
    CompletableFuture<Boolean> fetched = new CompletableFuture<>();
    service
        .getFetcher()
        .fetchSegment(
            segment, () -> List.of(owner), urgent, result -> fetched.complete(result.fetched()));
    return fetched.thenApply(HistoryImporter::requireSuccess);
  }

  private CompletableFuture<Boolean> listSegments(List<Segment> segments) {
    if (segments.isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }
    CompletableFuture<Boolean> listed = new CompletableFuture<>();
    publisher.publishEdit(new CatalogEdit(List.of(), segments, 0), listed::complete);
    return listed.thenApply(HistoryImporter::requireSuccess);
  }

  private CompletableFuture<Boolean> logProgress(ImportProgress progress) {
    long index =
        publisher.isClosed()
            ? -1
            : history.host.proposeImportProgress(progress.write(new WireWriter()).toByteArray());
    requireSuccess(index >= 0);
    return waitUntilApplied(index);
  }

  private CompletableFuture<Boolean> waitUntilApplied(long index) {
    return publisher.isClosed() || history.getState().lastProgressIndex >= index
        ? CompletableFuture.completedFuture(true)
        : service
            .admin
            .waitForDuration(POLL_INTERVAL_NS)
            .thenCompose(ignored -> waitUntilApplied(index));
  }

  private static boolean requireSuccess(boolean succeeded) {
    if (!succeeded) {
      throw new AdminException("a step of an import has failed, and is repeated");
    }
    return true;
  }
}
