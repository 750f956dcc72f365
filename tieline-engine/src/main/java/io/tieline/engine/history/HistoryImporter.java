package io.tieline.engine.history;

import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.CatalogEdit;
import io.tieline.store.Segment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Completes an owner's {@link PendingImports}, newest readings first. A step has the origin's owner
 * extract segments, copies and lists them, and then logs its progress. A step that is repeated
 * after a failure stores equal rows twice, which reads and merges collapse.
 *
 * <p>Each origin has one step at a time, so an unreachable one delays no other. A lost range is
 * imported again whenever the origin's lost segments have changed.
 */
final class HistoryImporter {
  private static final long POLL_INTERVAL_NS = 20_000_000;
  private static final long RETRY_DELAY_NS = 250_000_000;

  private static final long LOSS_POLL_INTERVAL_NS = 1_000_000_000;

  /** A step beyond the recent history is followed by a pause of this many times its duration. */
  private static final int PAUSE_PER_STEP_DURATION = 3;

  /** The imports from one partition. */
  private static final class Origin {
    boolean running;
    long retryNs = Long.MIN_VALUE;
    long pauseEndNs = Long.MIN_VALUE;
    long nextLossPollNs = Long.MIN_VALUE;
  }

  private final HistoryService service;
  private final EventLoop loop;
  private final int partitionId;
  private final PartitionHistory history;
  private final EditPublisher publisher;
  private final ResendFilter resendFilter;
  private final Timer timer;
  private final Map<Integer, Origin> originsById = new HashMap<>();

  /** The {@link ReadingHistory} cannot hold this, because a change of the settings replaces it. */
  private long lastProgressIndex;

  HistoryImporter(
      HistoryService service,
      int partitionId,
      PartitionHistory history,
      EditPublisher publisher,
      ResendFilter resendFilter) {
    this.service = service;
    this.partitionId = partitionId;
    this.history = history;
    this.publisher = publisher;
    this.resendFilter = resendFilter;
    loop = service.loop;
    timer = loop.createTimer(this::startSteps);
  }

  /** Call this after entries were applied. */
  void scheduleSteps() {
    if (!publisher.isClosed() && !history.getState().imports.listImports().isEmpty()) {
      timer.scheduleBy(loop.getNowNs() + POLL_INTERVAL_NS);
    }
  }

  void onProgressApplied(long index) {
    lastProgressIndex = index;
  }

  private void startSteps() {
    if (publisher.isClosed()) {
      return;
    }
    Map<Integer, List<PendingImports.Import>> importsByOrigin =
        history.getState().imports.listImports().stream()
            .collect(
                Collectors.groupingBy(
                    pending -> pending.range.partitionId(), TreeMap::new, Collectors.toList()));
    importsByOrigin.forEach((originId, imports) -> {
      Origin origin = originsById.computeIfAbsent(originId, _ -> new Origin());
      if (origin.running || loop.getNowNs() < origin.retryNs) {
        return;
      }
      PendingImports.Import newest =
          imports.stream()
              .filter(pending -> !pending.range.isLost())
              .reduce((first, second) ->
                  second.range.throughMs() >= first.range.throughMs() ? second : first)
              .orElse(null);
      if (newest == null) {
        pollLosses(origin, imports);
        return;
      }
      boolean urgent = newest.range.throughMs() >= service.getRecentFromMs();
      if (urgent || loop.getNowNs() >= origin.pauseEndNs) {
        runJob(origin, runStep(newest, urgent), urgent);
      }
    });
    scheduleSteps();
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void runJob(Origin origin, CompletableFuture<?> job, boolean urgent) {
    origin.running = true;
    long startNs = loop.getNowNs();
    job.whenComplete((ignored, failure) -> {
      origin.running = false;
      if (failure != null) {
        origin.retryNs = loop.getNowNs() + RETRY_DELAY_NS;
      } else if (!urgent) {
        origin.pauseEndNs = loop.getNowNs() + PAUSE_PER_STEP_DURATION * (loop.getNowNs() - startNs);
      }
    });
  }

  /** Makes each of {@code lostImports} pending again if it may have a file now, or no source. */
  private void pollLosses(Origin origin, List<PendingImports.Import> lostImports) {
    if (loop.getNowNs() < origin.nextLossPollNs) {
      return;
    }
    origin.nextLossPollNs = loop.getNowNs() + LOSS_POLL_INTERVAL_NS;
    int originId = lostImports.getFirst().range.partitionId();
    WireWriter request = new WireWriter().writeVarLong(originId);
    CompletableFuture<?> job =
        service
            .runAtOwner(
                originId,
                owner ->
                    service.admin.call(
                        owner, HistoryExporter.LOSSES_METHOD, request, WireReader::readLong))
            .thenCompose(digest ->
                AdminClient.runForEach(
                    lostImports.stream()
                        .filter(lost -> lost.range.lossDigest() != digest || !hasOwnedSource(lost))
                        .toList(),
                    lost ->
                        logProgress(
                            lost.id,
                            lost.sources.size(),
                            Extraction.Result.createEmpty(
                                lost.range.withLoss(RemoteRange.NO_LOSS, false)))));
    runJob(origin, job, true);
  }

  private boolean hasOwnedSource(PendingImports.Import pending) {
    return pending.sources.keySet().stream().anyMatch(history::ownsSeries);
  }

  private CompletableFuture<Boolean> runStep(PendingImports.Import pending, boolean urgent) {
    int sourceCount = pending.sources.size();
    // A source that has moved on has taken its part of this import along.
    List<MovedSeries> sources =
        pending.sources.values().stream()
            .filter(source -> history.ownsSeries(source.series()))
            .toList();
    return (sources.isEmpty()
            ? CompletableFuture.completedFuture(
                Extraction.Result.createEmpty(pending.range.withoutRemainder()))
            : importSegments(new Extraction.Request(partitionId, pending.range, sources), urgent))
        .thenCompose(result -> logProgress(pending.id, sourceCount, result));
  }

  private CompletableFuture<Extraction.Result> importSegments(
      Extraction.Request request, boolean urgent) {
    WireWriter body = request.write(new WireWriter().writeLong(loop.getRandom().nextLong()));
    return service
        .runAtOwner(
            request.range().partitionId(),
            owner -> requestExtraction(owner, body).thenApply(result -> Map.entry(owner, result)))
        .thenCompose(extraction -> {
          Extraction.Result result = extraction.getValue();
          return AdminClient.runForEach(
                  result.segments(), segment -> fetchSegment(extraction.getKey(), segment, urgent))
              .thenCompose(ignored -> listSegments(result.segments(), request))
              .thenApply(HistoryImporter::requireSuccess)
              .thenApply(ignored -> result);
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

  /** {@code segments} start with the one of rows, if there is one. */
  private CompletableFuture<Boolean> listSegments(
      List<Segment> segments, Extraction.Request request) {
    if (segments.isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }
    if (segments.getFirst().kind() == Segment.Kind.ROWS && mayHaveResends(request)) {
      return resendFilter.publishFilteredSegment(
          segments.getFirst(),
          filtered ->
              new CatalogEdit(
                  List.of(),
                  Stream.concat(Stream.of(filtered), segments.stream().skip(1))
                      .filter(segment -> segment.rowCount() > 0)
                      .toList(),
                  0));
    }
    CompletableFuture<Boolean> listed = new CompletableFuture<>();
    publisher.publishEdit(new CatalogEdit(List.of(), segments, 0), listed::complete);
    return listed;
  }

  private boolean mayHaveResends(Extraction.Request request) {
    return request.range().lossAcknowledged()
        || request.sources().stream()
            .anyMatch(source -> history.getState().hasResends(source.series()));
  }

  private CompletableFuture<Boolean> logProgress(
      long importId, int sourceCount, Extraction.Result result) {
    ImportProgress progress =
        new ImportProgress(
            importId, sourceCount, result.remainder(), result.retainedFromMs(), result.lostRange());
    long index =
        publisher.isClosed()
            ? -1
            : history.host.proposeImportProgress(progress.write(new WireWriter()).toByteArray());
    requireSuccess(index >= 0);
    return waitUntilApplied(index);
  }

  private CompletableFuture<Boolean> waitUntilApplied(long index) {
    return publisher.isClosed() || lastProgressIndex >= index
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
