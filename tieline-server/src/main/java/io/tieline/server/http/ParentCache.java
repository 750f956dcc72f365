package io.tieline.server.http;

import java.util.function.LongSupplier;
import java.util.function.Supplier;
import io.tieline.protocol.cluster.SiteMap;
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
 *
 * <p>A topology change invalidates every entry on every node, once for each site's version. Look-ups
 * are therefore suspended during a change, whose owners would answer them while sources are frozen;
 * see journal/first-split.md.
 */
final class ParentCache {
  private static final int MAX_ENTRY_COUNT = 16_384;
  private static final int MAX_PENDING_COUNT = 256;
  private static final long MAX_WAIT_MS = 300;
  private static final long LOOKUP_TIMEOUT_MS = 5_000;
  private static final long RETRY_INTERVAL_NS = 1_000_000_000;

  /** Look-ups resume if a change makes no progress for this long, as during a cut. */
  static final long MAX_SUSPENSION_NS = 3_000_000_000L;

  /** Asks the actor's site. The result is empty or a failure if that does not answer. */
  interface ParentFinder {
    Future<Optional<Parents>> findParents(ClusterMap map, ActorAddress address);
  }

  /** One look-up. */
  private static final class Entry {
    final long topologyVersion;
    final long startNs;
    Future<?> waitResult = Future.succeededFuture();
    boolean failed;
    @Nullable Parents parents;

    Entry(long topologyVersion, long startNs) {
 this.startNs = startNs;
      this.topologyVersion = topologyVersion;
    }

    Future<Optional<List<ActorAddress>>> waitForParents() {
      return waitResult.map(ignored -> Optional.ofNullable(parents).map(Parents::views));
    }
  }

  private final Supplier<ClusterMap> maps;
  private final LongSupplier clockNs;
  private final ParentFinder finder;
  private final LinkedHashMap<ActorAddress, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);
  private int pendingCount;

  /** The sum of the topology versions in the last unstable map; -1 after a stable map. */
  private long unstableVersionSum = -1;

  private long suspensionStartNs;

  ParentCache(NodeBridge node, ParentService service) {
    this(node::getMap, NettyLoop::readClockNs, (map, address) -> node.<Optional<Parents>>callNode(
        LOOKUP_TIMEOUT_MS,
        reply -> service.findParents(map, address).whenComplete((parents, failure) -> reply.accept(Optional.ofNullable(parents)))));
  }

  ParentCache(Supplier<ClusterMap> maps, LongSupplier clockNs, ParentFinder finder) {
    this.maps = maps;
    this.clockNs = clockNs;
    this.finder = finder;
  }

  /** Succeeds within {@link #MAX_WAIT_MS}; without a value if the parents are unknown by then. */
  Future<Optional<List<ActorAddress>>> findParents(ActorAddress address) {
    ClusterMap map = maps.get();
    Entry entry = entries.get(address);
    if (entry == null
        || entry.topologyVersion != map.sumTopologyVersions()
        || (entry.parents != null && entry.parents.topologyChanging())) {
      entry = startLookup(map, address, true);
    } else if (entry.failed && clockNs.getAsLong() - entry.startNs >= RETRY_INTERVAL_NS) {
      entry = startLookup(map, address, false);
    }
    return entry.waitForParents();
  }

  /** Records the progress of a change in {@code map}, and returns whether look-ups are suspended. */
  private boolean updateSuspension(ClusterMap map, long nowNs) {
    if (map.getSites().stream().allMatch(SiteMap::topologyStable)) {
      unstableVersionSum = -1;
      return false;
    }
    if (unstableVersionSum != map.sumTopologyVersions()) {
      unstableVersionSum = map.sumTopologyVersions();
      suspensionStartNs = nowNs;
    }
    return nowNs - suspensionStartNs < MAX_SUSPENSION_NS;
  }

  private Entry startLookup(ClusterMap map, ActorAddress address, boolean delaysReads) {
    Entry entry = new Entry(map.sumTopologyVersions(), clockNs.getAsLong());
    if (updateSuspension(map, entry.startNs) || pendingCount >= MAX_PENDING_COUNT) {
      return entry;
    }
    entries.put(address, entry);
    if (entries.size() > MAX_ENTRY_COUNT) {
      entries.pollFirstEntry();
    }
    pendingCount++;
    Future<?> lookup = finder.findParents(map, address).otherwise(Optional.empty())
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
