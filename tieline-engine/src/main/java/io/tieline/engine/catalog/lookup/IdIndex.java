package io.tieline.engine.catalog.lookup;

import io.tieline.engine.catalog.directory.NodeDirectory;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.Role;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** This node's shards of the site's id index, and its access to the other shards. */
final class IdIndex {
  private final NodeDirectory directory;
  private final SitePeers peers;
  private final Map<IndexShard.Key, IndexShard> shards = new LinkedHashMap<>();
  private List<HintChannel> channels = List.of();
  private @Nullable SiteMap layoutSite;

  IdIndex(NodeDirectory directory, ControlServer server, SitePeers peers) {
    this.directory = directory;
    this.peers = peers;
    server.register(HintChannel.HINT_METHOD, Role.NODE, this::handleHints);
    directory.addMapListener(this::updateShards);
  }

  /** Returns the number of shards; 0 if the site has no index or its topology is changing. */
  int getShardCount() {
    return channels.size();
  }

  HintChannel getChannel(int shard) {
    return channels.get(shard);
  }

  private void updateShards() {
    SiteMap site = peers.getSite();
    if (site == null || site == layoutSite) {
      return;
    }
    layoutSite = site;
    int shardCount = site.topologyStable() ? IndexLayout.countShards(site) : 0;
    channels = new ArrayList<>();
    List<IndexShard.Key> keys = new ArrayList<>();
    for (int shard = 0; shard < shardCount; shard++) {
      IndexShard.Key key = new IndexShard.Key(shard, shardCount, site.topologyVersion());
      List<String> holders = IndexLayout.listHolders(site, shard);
      channels.add(new HintChannel(key, holders, peers));
      if (holders.contains(directory.getSelf().name())) {
        keys.add(key);
      }
    }
    shards.forEach((key, shard) -> {
      if (!keys.contains(key)) {
        shard.close();
      }
    });
    shards.keySet().retainAll(keys);
    keys.forEach(key -> shards.computeIfAbsent(key, ignored -> new IndexShard(key, site, peers)));
  }

  private void handleHints(WireReader request, ControlCallback reply) {
    IndexShard.Key key = IndexShard.Key.read(request);
    IndexShard shard = shards.get(key);
    if (shard == null) {
      reply.onFailure("node " + directory.getSelf().name() + " does not hold " + key);
    } else {
      reply.onSuccess(shard.writeHints(request, new WireWriter()));
    }
  }
}
