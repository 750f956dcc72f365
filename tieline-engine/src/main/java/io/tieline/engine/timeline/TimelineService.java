package io.tieline.engine.timeline;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.partition.explain.Explanation;
import io.tieline.engine.partition.explain.PartitionQueries;
import io.tieline.engine.query.QueryService;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.Directory;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.event.EventPage;
import io.tieline.protocol.event.EventQuery;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Role;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Answers requests for events, samples and reports on any node. Call it on the event loop. A result
 * fails with {@link IllegalArgumentException} for an invalid request, with {@link
 * ActorLookupException}, or with {@link AdminException} if the request may be repeated.
 */
public final class TimelineService {
  /** A report that needs another round after this time fails. */
  public static final long REPORT_TIMEOUT_MS = 120_000;

  private static final long POLL_INTERVAL_NS = 250_000_000;

  /** A page's time for finding the views below its view, and then for scanning at the owners. */
  private static final long SCAN_TIME_NS = 120_000_000;

  /** How long a read waits for the end of a topology change that affects its result. */
  private static final long TOPOLOGY_TIMEOUT_NS = 3_000_000_000L;

  private static final long MIN_SCAN_TIME_NS = 20_000_000;
  private static final long NS_PER_MS = 1_000_000;
  private static final int MAX_RUNNING_COUNT = 512;

  private final EventLoop loop;
  private final Directory directory;
  private final PartitionHost host;
  private final PartitionQueries partitions;
  private final OwnerCalls calls;
  private final ScopeResolver scopes;
  private int runningCount;

  public TimelineService(
      EventLoop loop,
      NodeInfo self,
      Directory directory,
      ControlClient client,
      QueryService queries,
      PartitionHost host) {
    this.loop = loop;
    this.directory = directory;
    this.host = host;
    partitions = new PartitionQueries(directory, client);
    calls = new OwnerCalls(loop, self, directory, client, partitions, host);
    scopes = new ScopeResolver(loop, queries, calls);
  }

  public void registerControlMethods(ControlServer server) {
    List.of(
            EventRead.METHOD,
            SampleRead.METHOD,
            ReportRead.METHOD,
            FormerLinkRead.METHOD,
            FormerLinkRead.PRESENCE_METHOD,
            FormerLinkRead.REMOVAL_METHOD)
        .forEach(method -> calls.registerMethod(server, method));
    server.register(EventQuery.METHOD, Role.VIEWER, this::handleEventQuery);
  }

  private void handleEventQuery(WireReader request, ControlCallback reply) {
    CompletableFuture.completedFuture(request)
        .thenCompose(input -> readEvents(EventQuery.read(input)))
        .whenComplete((page, failure) -> {
          if (failure == null) {
            reply.onSuccess(page.write(new WireWriter()));
          } else {
            reply.onFailure(String.valueOf(AdminClient.unwrapFailure(failure).getMessage()));
          }
        });
  }

  public CompletableFuture<EventPage> readEvents(EventQuery query) {
    return readEvents(query, () -> false);
  }

  /** A long poll returns its next page, even an empty one, once {@code hasCallerLeft} is true. */
  public CompletableFuture<EventPage> readEvents(EventQuery query, BooleanSupplier hasCallerLeft) {
    return runRequest(map -> {
      EventFilters.checkTypes(query, map.getSettings(), host);
      return pollEvents(query, loop.getNowNs() + query.waitMs() * NS_PER_MS, hasCallerLeft);
    });
  }

  private CompletableFuture<EventPage> pollEvents(
      EventQuery query, long deadlineNs, BooleanSupplier hasCallerLeft) {
    return waitForTopology(mayWait -> readPage(query, mayWait))
        .thenCompose(page -> {
          if (!page.events().isEmpty()
              || page.hasMore()
              || page.gap()
              || loop.getNowNs() >= deadlineNs
              || hasCallerLeft.getAsBoolean()) {
            return CompletableFuture.completedFuture(page);
          }
          CompletableFuture<EventQuery> next = new CompletableFuture<>();
          loop.createTimer(() -> next.complete(query.withCursor(page.nextCursor())))
              .scheduleBy(Math.min(deadlineNs, loop.getNowNs() + POLL_INTERVAL_NS));
          return next.thenCompose(nextQuery -> pollEvents(nextQuery, deadlineNs, hasCallerLeft));
        });
  }

  private CompletableFuture<Optional<EventPage>> readPage(EventQuery query, boolean mayWait) {
    ClusterMap map = getMap();
    EventPager pager = new EventPager(query);
    long scanEndNs = loop.getNowNs() + SCAN_TIME_NS;
    return scopes
        .resolveScopes(map, query.view())
        .thenCompose(resolved ->
            pager.readPage(
                calls,
                map,
                resolved,
                Math.max(MIN_SCAN_TIME_NS, scanEndNs - loop.getNowNs()),
                mayWait));
  }

  /** Repeats {@code read} while it has no result. It must have one if its argument is false. */
  private <T> CompletableFuture<T> waitForTopology(
      Function<Boolean, CompletableFuture<Optional<T>>> read) {
    return repeatRead(read, loop.getNowNs() + TOPOLOGY_TIMEOUT_NS);
  }

  private <T> CompletableFuture<T> repeatRead(
      Function<Boolean, CompletableFuture<Optional<T>>> read, long deadlineNs) {
    return read.apply(loop.getNowNs() < deadlineNs)
        .thenCompose(result -> {
          if (result.isPresent()) {
            return CompletableFuture.completedFuture(result.get());
          }
          CompletableFuture<Boolean> pause = new CompletableFuture<>();
          loop.createTimer(() -> pause.complete(true))
              .scheduleBy(loop.getNowNs() + POLL_INTERVAL_NS);
          return pause.thenCompose(_ -> repeatRead(read, deadlineNs));
        });
  }

  public CompletableFuture<SampleSeries> readSamples(SampleRequest request) {
    SampleSeries series = new SampleSeries(request.stepMs());
    return runRequest(map ->
        calls
            .callOwners(
                map,
                SampleRead.METHOD,
                Scope.ALL,
                0,
                _ -> request.write(new WireWriter()),
                (_, reply) -> series.addReply(reply))
            .thenCompose(unreachableSites -> {
              series.unreachableSites = unreachableSites;
              return series.isEmpty() && unreachableSites.isEmpty()
                  ? checkExistence(request.view()).thenApply(_ -> series)
                  : CompletableFuture.completedFuture(series);
            }));
  }

  private CompletableFuture<Boolean> checkExistence(ActorAddress view) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    partitions.findPartition(
        view,
        _ -> result.complete(true),
        failure -> {
          if (failure.kind() == Explanation.Kind.NOT_FOUND) {
            result.completeExceptionally(new ActorLookupException(view, failure));
          }
          result.complete(true);
        });
    return result;
  }

  public CompletableFuture<Report> computeReport(ReportRequest request) {
    return computeReport(request, () -> false);
  }

  /** The report fails at the end of its next round once {@code hasCallerLeft} is true. */
  public CompletableFuture<Report> computeReport(
      ReportRequest request, BooleanSupplier hasCallerLeft) {
    return runRequest(_ ->
        waitForTopology(mayWait -> {
          ClusterMap map = getMap();
          ReportCollector collector = new ReportCollector(loop, calls, map, request, hasCallerLeft);
          return scopes
              .resolveScopes(map, request.view())
              .thenCompose(resolved -> collector.collectReport(resolved, mayWait));
        }));
  }

  private <T> CompletableFuture<T> runRequest(
      Function<ClusterMap, CompletableFuture<T>> operation) {
    if (runningCount >= MAX_RUNNING_COUNT) {
      return CompletableFuture.failedFuture(
          new AdminException(
              "this node is answering " + MAX_RUNNING_COUNT + " requests for history"));
    }
    runningCount++;
    return CompletableFuture.completedFuture(operation)
        .thenCompose(started -> started.apply(getMap()))
        .whenComplete((_, _) -> runningCount--);
  }

  private ClusterMap getMap() {
    ClusterMap map = directory.getMap();
    if (map == null) {
      throw new AdminException("this node has not joined a cluster yet");
    }
    return map;
  }
}
