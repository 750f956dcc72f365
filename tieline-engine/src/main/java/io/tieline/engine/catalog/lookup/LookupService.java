package io.tieline.engine.catalog.lookup;

import io.tieline.engine.catalog.directory.NodeDirectory;
import io.tieline.engine.catalog.directory.ProofWaiter;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.partition.identifier.ActorKey;
import io.tieline.protocol.admin.AdminMethods;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.LookupCodec;
import io.tieline.protocol.cluster.LookupScope;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.raft.ReplicationHost;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.HeapShare;
import io.tieline.runtime.MemoryBudget;
import io.tieline.runtime.Role;
import io.tieline.runtime.Timer;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers the look-ups of {@link LookupCodec} for this node's whole site.
 *
 * <p>To confirm that ids are absent, it asks the proven owner of every partition. In a site with an
 * id index it first asks the catalog whether the indexed topology version is still current; the
 * index can then confirm absence by itself. Without an answer from the catalog it asks the owners.
 */
public final class LookupService {
  private static final long CATALOG_TIMEOUT_NS = 250_000_000;

  /**
   * Larger requests are queued and run one per timer call, so that heartbeats pass between them.
   */
  private static final int MAX_IMMEDIATE_ID_COUNT = 256;

  /** The open searches at which a large request is refused, and a small one. */
  private static final int MAX_BULK_SEARCH_COUNT = 256;

  private static final int MAX_SEARCH_COUNT = 4096;

  /** The memory of an id in an open search, without its characters. */
  private static final int ID_OVERHEAD_BYTES = 56;

  /** Above the memory of a search for {@link #MAX_IMMEDIATE_ID_COUNT} ids of 512 bytes. */
  private static final int SMALL_SEARCH_BYTES = 144 << 10;

  private final NodeDirectory directory;
  private final SitePeers peers;
  private final IdIndex index;
  private final PartitionHost partitions;
  private final ArrayDeque<Runnable> queuedSearches = new ArrayDeque<>();
  private final Timer queueTimer;
  private final FanOutQueue fanOutQueue = new FanOutQueue();
  private final MemoryBudget memory;
  private int openSearchCount;

  public LookupService(
      EventLoop loop,
      NodeDirectory directory,
      String siteName,
      ControlServer server,
      ControlClient control,
      ReplicationHost replication,
      PartitionHost partitions,
      ProofWaiter proofWaiter) {
    this.directory = directory;
    this.partitions = partitions;
    memory = loop.getHeapBudget().createBudget(HeapShare.LOOKUPS, SMALL_SEARCH_BYTES);
    queueTimer = loop.createTimer(this::startQueuedSearch);
    peers = new SitePeers(loop, control, directory, siteName);
    index = new IdIndex(directory, server, peers);
    new ReplicaQueryServer(directory, peers, server, replication, partitions, proofWaiter);
    server.register(LookupCodec.LOCATE_METHOD, requireMap(this::handleLocate));
    server.register(
        LookupCodec.LOCATE_IN_CLUSTER_METHOD, Role.VIEWER, requireMap(this::handleLocateInCluster));
    server.register(
        LookupCodec.PROBE_METHOD,
        requireMap((request, reply) -> reply.onSuccess(new WireWriter().writeBoolean(isBusy()))));
    server.register(LookupCodec.LIST_METHOD, Role.VIEWER, requireMap(this::handleList));
  }

  private ControlServer.Handler requireMap(ControlServer.Handler handler) {
    return (request, reply) -> {
      if (directory.getMap() == null) {
        reply.onFailure("node " + directory.getSelf().name() + " has no cluster map");
      } else {
        handler.handle(request, reply);
      }
    };
  }

  private void handleLocate(WireReader request, ControlCallback reply) {
    LookupScope scope = request.readEnum(LookupScope.values());
    int typeIndex = readTypeIndex(request);
    int requestBytes = request.getRemaining();
    ActorKey[] keys = ReplicaQueryServer.readKeys(typeIndex, request);
    Consumer<WireWriter> resultHandler = admitSearch(keys.length, requestBytes, reply);
    if (resultHandler == null) {
      return;
    }
    if (keys.length > MAX_IMMEDIATE_ID_COUNT) {
      queuedSearches.add(() -> startSearch(typeIndex, keys, scope, resultHandler));
      queueTimer.scheduleBy(peers.getLoop().getNowNs());
    } else {
      startSearch(typeIndex, keys, scope, resultHandler);
    }
  }

  private void handleLocateInCluster(WireReader request, ControlCallback reply) {
    int typeIndex = readTypeIndex(request);
    int requestBytes = request.getRemaining();
    List<String> ids = LookupCodec.readIds(request);
    Consumer<WireWriter> resultHandler = admitSearch(ids.size(), requestBytes, reply);
    if (resultHandler == null) {
      return;
    }
    SortedMap<Integer, Long> locations = new TreeMap<>();
    directory.locate(
        typeIndex,
        ids,
        (idIndex, location) -> {
          locations.put(idIndex, location);
          if (locations.size() == ids.size()) {
            WireWriter result = new WireWriter();
            locations.values().forEach(result::writeLong);
            resultHandler.accept(result);
          }
        });
  }

  /** Returns the handler that ends the search, or null after refusing it for lack of memory. */
  private @Nullable Consumer<WireWriter> admitSearch(
      int idCount, int requestBytes, ControlCallback reply) {
    long searchBytes = requestBytes + (long) ID_OVERHEAD_BYTES * idCount;
    boolean bulk = idCount > MAX_IMMEDIATE_ID_COUNT;
    MemoryBudget.Account account = memory.openAccount();
    if (openSearchCount >= (bulk ? MAX_BULK_SEARCH_COUNT : MAX_SEARCH_COUNT)
        || !account.tryReserveBytes(searchBytes)) {
      reply.onFailure(
          "node " + directory.getSelf().name() + " has " + openSearchCount + " open look-ups");
      return null;
    }
    openSearchCount++;
    return result -> {
      openSearchCount--;
      account.releaseAllBytes();
      reply.onSuccess(result);
    };
  }

  /** A node that hears none of its peers is not busy, so that its clients try another. */
  private boolean isBusy() {
    SiteMap site = Objects.requireNonNull(peers.getSite());
    return !queuedSearches.isEmpty()
        || (openSearchCount > 0 && IndexLayout.countShards(site) > 0 && peers.hasRecentReply());
  }

  private void startQueuedSearch() {
    queuedSearches.remove().run();
    if (!queuedSearches.isEmpty()) {
      queueTimer.scheduleBy(peers.getLoop().getNowNs());
    }
  }

  private void startSearch(
      int typeIndex, ActorKey[] keys, LookupScope scope, Consumer<WireWriter> resultHandler) {
    SiteMap site = Objects.requireNonNull(peers.getSite());
    SiteSearch search =
        new SiteSearch(peers, fanOutQueue, site, typeIndex, keys, scope, resultHandler);
    // The confirmed version lets a router cache the unknown ids of a bulk look-up.
    if (scope != LookupScope.ANY_REPLICA
        && (index.getShardCount() > 0
            || (scope == LookupScope.STABLE_OWNERS && keys.length > MAX_IMMEDIATE_ID_COUNT))) {
      searchAfterCatalogCheck(site, search);
    } else {
      searchIndexOrPartitions(search);
    }
  }

  private void searchIndexOrPartitions(SiteSearch search) {
    if (index.getShardCount() == 0) {
      search.searchPartitions(partitions);
    } else {
      search.searchIndex(index);
    }
  }

  private void searchAfterCatalogCheck(SiteMap site, SiteSearch search) {
    boolean[] started = {false};
    Timer fallbackTimer =
        peers
            .getLoop()
            .createTimer(() -> {
              started[0] = true;
              search.searchPartitions(partitions);
            });
    fallbackTimer.scheduleBy(peers.getLoop().getNowNs() + CATALOG_TIMEOUT_NS);
    for (String replica : site.catalog().replicas()) {
      peers.call(
          replica,
          AdminMethods.CHECK_TOPOLOGY,
          new WireWriter().writeVarLong(site.topologyVersion()),
          ControlCallback.of(
              confirmation -> {
                if (!started[0]) {
                  started[0] = true;
                  fallbackTimer.cancel();
                  search.confirmVersion();
                  searchIndexOrPartitions(search);
                }
              },
              message -> {}));
    }
  }

  /** A page states that no other id lies between its ids, so only proven owners answer. */
  private void handleList(WireReader request, ControlCallback reply) {
    int typeIndex = readTypeIndex(request);
    String afterId = LookupCodec.readId(request);
    int limit = request.readIndex(LookupCodec.MAX_ID_COUNT + 1);
    SiteMap site = Objects.requireNonNull(peers.getSite());
    long version = site.getStableVersion();
    if (version == 0) {
      reply.onFailure("the topology of site " + site.name() + " is changing");
      return;
    }
    List<String> ids = new ArrayList<>();
    new ReplicaQuery(
            peers,
            ReplicaQueryServer.LIST_METHOD,
            version,
            (partitionIds, output) -> {
              output.writeVarLong(typeIndex).writeString(afterId).writeVarLong(limit);
              return (covered, result) -> {
                ids.addAll(result.readList(WireReader::readString));
                List<String> first = LookupCodec.selectFirstIds(ids, limit);
                ids.clear();
                ids.addAll(first);
              };
            },
            complete -> {
              if (complete) {
                reply.onSuccess(
                    peers
                        .describeTopologies(site)
                        .write(new WireWriter().writeVarLong(version))
                        .writeList(ids, WireWriter::writeString));
              } else {
                reply.onFailure("a partition of site " + site.name() + " did not answer");
              }
            })
        .start(site.partitions());
  }

  private int readTypeIndex(WireReader request) {
    ClusterMap map = Objects.requireNonNull(directory.getMap());
    return request.readIndex(map.getSettings().schemas().size());
  }
}
