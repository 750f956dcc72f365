package io.tieline.engine.catalog.lookup;

import io.tieline.engine.catalog.directory.NodeDirectory;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.Role;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** This node's shards of the site's id index, and its access to the other shards. */
final class IdIndex {
  private final NodeDirectory directory;
  private final SitePeers peers;
  private final Map<IndexShard.Key, IndexShard> shards = new LinkedHashMap<>();

  /** By shard, also while the topology is changing. */
  private final Map<Integer, ShardContent> contents = new HashMap<>();

  private int contentShardCount;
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
    int shardCount = IndexLayout.countShards(site);
    if (shardCount != contentShardCount) {
      contentShardCount = shardCount;
      contents.clear();
    }
    channels = new ArrayList<>();
    List<IndexShard.Key> keys = new ArrayList<>();
    for (int shard = 0; shard < shardCount; shard++) {
      IndexShard.Key key = new IndexShard.Key(shard, shardCount, site.topologyVersion());
      List<String> holders = IndexLayout.listHolders(site, shard);
      boolean holdsShard = holders.contains(directory.getSelf().name());
      if (!holdsShard) {
        contents.remove(shard);
      }
      if (site.topologyStable()) {
        channels.add(new HintChannel(key, holders, peers));
        if (holdsShard) {
          keys.add(key);
        }
      }
    }
    shards.forEach((key, shard) -> {
      if (!keys.contains(key)) {
        shard.close();
      }
    });
    shards.keySet().retainAll(keys);
    for (IndexShard.Key key : keys) {
      ShardContent content =
          contents.computeIfAbsent(key.shard(), shard -> new ShardContent(shard, shardCount));
      shards.computeIfAbsent(key, ignored -> new IndexShard(key, content, site, peers));
    }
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
