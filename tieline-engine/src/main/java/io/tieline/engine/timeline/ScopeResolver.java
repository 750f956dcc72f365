package io.tieline.engine.timeline;

import io.tieline.api.ActorAddress;
import io.tieline.engine.query.QueryPage;
import io.tieline.engine.query.QueryRequest;
import io.tieline.engine.query.QueryService;
import io.tieline.engine.recording.EventRows;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/** Finds the views below a view in the present topology, and caches them for its followers. */
final class ScopeResolver {
  private static final int MAX_ENTRY_COUNT = 256;
  private static final long LIFETIME_NS = 30_000_000_000L;
  private static final long INCOMPLETE_LIFETIME_NS = 1_000_000_000L;

  /**
   * @param reachable what the reachable sites have below the view
   * @param followed also what was below it before a site became unreachable. The reachable sites
   *     may have events of those actors, which a cursor would otherwise pass
   * @param changing whether a topology change was in progress, so that both may lack actors
   */
  record Scopes(Scope reachable, Scope followed, boolean changing) {}

  private record Entry(Scopes scopes, long topologyVersionSum, long expiryNs) {}

  private final EventLoop loop;
  private final QueryService queries;
  private final OwnerCalls calls;
  private final SequencedMap<ActorAddress, Entry> entries = new LinkedHashMap<>();

  ScopeResolver(EventLoop loop, QueryService queries, OwnerCalls calls) {
    this.loop = loop;
    this.queries = queries;
    this.calls = calls;
  }

  /** {@code view} is an address, or empty for all actors. */
  CompletableFuture<Scopes> resolveScopes(ClusterMap map, String view) {
    if (view.isEmpty()) {
      return CompletableFuture.completedFuture(new Scopes(Scope.ALL, Scope.ALL, false));
    }
    ActorAddress address = ActorAddress.parse(view);
    Entry cached = entries.get(address);
    if (cached != null
        && cached.topologyVersionSum() == map.sumTopologyVersions()
        && loop.getNowNs() < cached.expiryNs()) {
      return CompletableFuture.completedFuture(cached.scopes());
    }
    CompletableFuture<QueryPage> result = new CompletableFuture<>();
    queries.queryView(
        map,
        // A view that spans sites is in no local view.
        map.listLocalViews(address).isEmpty()
            ? QueryRequest.VIEW_KEYS
            : QueryRequest.SPANNING_VIEW_KEYS,
        address,
        result::complete,
        failure -> result.completeExceptionally(new ActorLookupException(address, failure)));
    return result.thenCompose(page -> {
      long rootKey = EventRows.computeKey(address.toString());
      LongStream keys = LongStream.concat(page.streamViewKeys(), LongStream.of(rootKey));
      return new FormerLinkRead(
              calls, map, Scope.create(keys, page.listUnreachableSites(map)), address)
          .completeScope()
          .thenApply(scope -> cacheScopes(map, address, scope, page.isTopologyChanging()));
    });
  }

  private Scopes cacheScopes(ClusterMap map, ActorAddress address, Scope found, boolean changing) {
    Entry former = entries.remove(address);
    // A walk can miss a view that is moving, whose events a cursor would then pass.
    Scope scope = former != null && changing ? found.addScope(former.scopes().reachable()) : found;
    boolean complete = !changing && scope.unreachableSites().isEmpty();
    Scopes scopes =
        new Scopes(
            scope,
            former == null || complete ? scope : scope.addScope(former.scopes().followed()),
            changing);
    entries.put(
        address,
        new Entry(
            scopes,
            map.sumTopologyVersions(),
            loop.getNowNs() + (complete ? LIFETIME_NS : INCOMPLETE_LIFETIME_NS)));
    if (entries.size() > MAX_ENTRY_COUNT) {
      entries.pollFirstEntry();
    }
    return scopes;
  }
}
