package io.tieline.server.http;

import io.tieline.api.ActorAddress;
import io.tieline.engine.query.ParentService;
import io.tieline.engine.query.ParentService.Parents;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.transport.NettyLoop;
import io.vertx.core.Future;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The parents of recently read actors. Only the first read of an actor in a topology version waits
 * for its site, and only briefly, because a read must not depend on the owner. Use it on the HTTP
 * thread.
 */
final class ParentCache {
  private static final int MAX_ENTRY_COUNT = 16_384;
  private static final int MAX_PENDING_COUNT = 256;
  private static final long MAX_WAIT_MS = 300;
  private static final long LOOKUP_TIMEOUT_MS = 5_000;
  private static final long RETRY_INTERVAL_NS = 1_000_000_000;

  /** One look-up. */
  private static final class Entry {
    final long topologyVersion;
    final long startNs = NettyLoop.readClockNs();
    Future<?> waitResult = Future.succeededFuture();
    boolean failed;
    @Nullable Parents parents;

    Entry(long topologyVersion) {
      this.topologyVersion = topologyVersion;
    }

    Future<Optional<List<ActorAddress>>> waitForParents() {
      return waitResult.map(ignored -> Optional.ofNullable(parents).map(Parents::views));
    }
  }

  private final NodeBridge node;
  private final ParentService service;
  private final LinkedHashMap<ActorAddress, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);
  private int pendingCount;

  ParentCache(NodeBridge node, ParentService service) {
    this.node = node;
    this.service = service;
  }

  /** Succeeds within {@link #MAX_WAIT_MS}; without a value if the parents are unknown by then. */
  Future<Optional<List<ActorAddress>>> findParents(ActorAddress address) {
    ClusterMap map = node.getMap();
    Entry entry = entries.get(address);
    if (entry == null
        || entry.topologyVersion != map.sumTopologyVersions()
        || (entry.parents != null && entry.parents.topologyChanging())) {
      entry = startLookup(map, address, true);
    } else if (entry.failed && NettyLoop.readClockNs() - entry.startNs >= RETRY_INTERVAL_NS) {
      entry = startLookup(map, address, false);
    }
    return entry.waitForParents();
  }

  private Entry startLookup(ClusterMap map, ActorAddress address, boolean delaysReads) {
    Entry entry = new Entry(map.sumTopologyVersions());
    if (pendingCount >= MAX_PENDING_COUNT) {
      return entry;
    }
    entries.put(address, entry);
    if (entries.size() > MAX_ENTRY_COUNT) {
      entries.pollFirstEntry();
    }
    pendingCount++;
    Future<?> lookup =
        node.<Optional<Parents>>callNode(
                LOOKUP_TIMEOUT_MS,
                reply ->
                    service
                        .findParents(map, address)
                        .whenComplete(
                            (parents, failure) -> reply.accept(Optional.ofNullable(parents))))
            .otherwise(Optional.empty())
            .andThen(outcome -> {
              pendingCount--;
              entry.parents = outcome.result().orElse(null);
              entry.failed = entry.parents == null;
            });
    if (delaysReads) {
      entry.waitResult = lookup.timeout(MAX_WAIT_MS, TimeUnit.MILLISECONDS).otherwiseEmpty();
    }
    return entry;
  }
}
