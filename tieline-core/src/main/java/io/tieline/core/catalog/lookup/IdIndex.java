package io.tieline.core.catalog.lookup;

import io.tieline.core.catalog.NodeDirectory;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.control.ControlCallback;
import io.tieline.protocol.control.ControlServer;
import io.tieline.protocol.runtime.Role;
import io.tieline.protocol.runtime.Timer;
import io.tieline.protocol.wire.WireReader;
import io.tieline.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** This node's shards of the site's id index, and its access to the other shards. */
final class IdIndex {
  /** Request: shard, shard count, topology version, hashes. Reply: see {@link IndexShard}. */
  private static final String HINT_METHOD = "index.hints";

  private static final long HOLDER_TIMEOUT_NS = 100_000_000;

  private final NodeDirectory directory;
  private final SitePeers peers;
  private final Map<IndexShard.Key, IndexShard> shards = new LinkedHashMap<>();
  private List<List<String>> holdersByShard = List.of();
  private @Nullable SiteMap layoutSite;

  IdIndex(NodeDirectory directory, ControlServer server, SitePeers peers) {
    this.directory = directory;
    this.peers = peers;
    server.register(HINT_METHOD, Role.NODE, this::handleHints);
    directory.addMapListener(this::updateShards);
  }

  /** Returns the number of shards; 0 if the site has no index or its topology is changing. */
  int getShardCount() {
    return holdersByShard.size();
  }

  /** Asks a shard's holders in turn. {@code callback} gets the reply, or null if none answers. */
  void requestHints(
      int shard, long topologyVersion, long[] hashes, Consumer<@Nullable WireReader> callback) {
    WireWriter body =
        new WireWriter()
            .writeVarLong(shard)
            .writeVarLong(getShardCount())
            .writeVarLong(topologyVersion)
            .writeLongs(hashes, 0, hashes.length);
    new HintRequest(peers.rankNodes(holdersByShard.get(shard)), body, callback).askNextHolder();
  }

  private void updateShards() {
    SiteMap site = directory.getOwnSite();
    if (site == null || site == layoutSite) {
      return;
    }
    layoutSite = site;
    int shardCount = site.topologyStable() ? IndexLayout.countShards(site) : 0;
    holdersByShard =
        IntStream.range(0, shardCount)
            .mapToObj(shard -> IndexLayout.listHolders(site, shard))
            .toList();
    List<IndexShard.Key> keys = new ArrayList<>();
    for (int shard = 0; shard < shardCount; shard++) {
      if (holdersByShard.get(shard).contains(directory.getSelf().name())) {
        keys.add(new IndexShard.Key(shard, shardCount, site.topologyVersion()));
      }
    }
    shards.forEach((key, shard) -> {
      if (!keys.contains(key)) {
        shard.close();
      }
    });
    shards.keySet().retainAll(keys);
    keys.forEach(
        key -> shards.computeIfAbsent(key, ignored -> new IndexShard(key, site, peers, directory)));
  }

  private void handleHints(WireReader request, ControlCallback reply) {
    IndexShard.Key key =
        new IndexShard.Key(request.readVarInt(), request.readVarInt(), request.readVarLong());
    IndexShard shard = shards.get(key);
    if (shard == null) {
      reply.onFailure("node " + directory.getSelf().name() + " does not hold " + key);
    } else {
      reply.onSuccess(shard.writeHints(request, new WireWriter()));
    }
  }

  private final class HintRequest {
    private final List<String> holders;
    private final WireWriter body;
    private final Consumer<@Nullable WireReader> callback;
    private final Timer timer = peers.getLoop().createTimer(this::askNextHolder);
    private int askedCount;
    private boolean finished;

    HintRequest(List<String> holders, WireWriter body, Consumer<@Nullable WireReader> callback) {
      this.holders = holders;
      this.body = body;
      this.callback = callback;
    }

    void askNextHolder() {
      if (askedCount > 0) {
        peers.suspectNode(holders.get(askedCount - 1));
      }
      if (askedCount == holders.size()) {
        finishRequest(null);
        return;
      }
      int attempt = ++askedCount;
      timer.scheduleBy(peers.getLoop().getNowNs() + HOLDER_TIMEOUT_NS);
      peers.call(
          holders.get(attempt - 1),
          HINT_METHOD,
          body,
          ControlCallback.of(
              this::finishRequest,
              message -> {
                if (!finished && attempt == askedCount) {
                  timer.scheduleBy(peers.getLoop().getNowNs());
                }
              }));
    }

    private void finishRequest(@Nullable WireReader reply) {
      if (!finished) {
        finished = true;
        timer.cancel();
        callback.accept(reply);
      }
    }
  }
}
