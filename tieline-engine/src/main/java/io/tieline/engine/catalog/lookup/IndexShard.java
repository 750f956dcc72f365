package io.tieline.engine.catalog.lookup;

import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.Timer;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * One shard of a site's id index: from an id's hash to its partition, for one topology version. It
 * is soft state, read from the partitions' owners a few at a time, and it answers while incomplete
 * by naming the partitions that it lacks. A hint may then be outdated, which only costs a request.
 */
final class IndexShard {
  /** The hint for a hash that no indexed partition has. No data partition has this id. */
  static final int ABSENT = 0;

  /** The hint for a hash that several partitions have. */
  static final int AMBIGUOUS = Integer.MAX_VALUE;

  private static final int PARTITIONS_PER_QUERY = 12;
  private static final long RETRY_DELAY_NS = 1_000_000_000;

  /** What a shard's content depends on. */
  record Key(int shard, int shardCount, long topologyVersion) {
    static Key read(WireReader input) {
      return new Key(input.readVarInt(), input.readVarInt(), input.readVarLong());
    }

    WireWriter write(WireWriter output) {
      return output.writeVarLong(shard).writeVarLong(shardCount).writeVarLong(topologyVersion);
    }
  }

  private final Key key;
  private final SitePeers peers;

  private final Timer loadTimer;
  private final ShardContent content;
  private final Set<Integer> missingPartitions = new LinkedHashSet<>();
  private boolean closed;

  /** {@code content} is empty, or from an earlier version whose shard is closed. */
  IndexShard(Key key, ShardContent content, SiteMap site, SitePeers peers) {
    this.content = content;
    this.key = key;
    this.peers = peers;

    // Each shard starts elsewhere in the list, so that no owner gets all requests at once.
    int count = site.partitions().size();
    for (int offset = 0; offset < count; offset++) {
      missingPartitions.add(
          site.partitions().get((key.shard() * count / key.shardCount() + offset) % count).id());
    }
    content.retainPartitions(missingPartitions);
    loadTimer = peers.getLoop().createTimer(this::loadPartitions);
    loadTimer.scheduleBy(peers.getLoop().getNowNs());
  }

  void close() {
    closed = true;
  }

  /** Reads hashes to the end of {@code request}; writes the missing partitions and a hint each. */
  WireWriter writeHints(WireReader request, WireWriter reply) {
    reply.writeList(missingPartitions, (writer, id) -> writer.writeVarLong(id));
    while (request.hasRemaining()) {
      reply.writeVarLong(content.getHint(request.readLong()));
    }
    return reply;
  }

  private void loadPartitions() {
    SiteMap site = peers.getSite();
    if (closed || site == null || missingPartitions.isEmpty()) {
      return;
    }
    List<Integer> selected = missingPartitions.stream().limit(PARTITIONS_PER_QUERY).toList();
    // Partitions that do not answer go to the end, so that they delay no other.
    selected.forEach(missingPartitions::remove);
    missingPartitions.addAll(selected);
    List<PartitionInfo> partitions =
        site.partitions().stream().filter(partition -> selected.contains(partition.id())).toList();
    new ReplicaQuery(
            peers,
            ReplicaQueryServer.HASH_METHOD,
            key.topologyVersion(),
            (partitionIds, output) -> {
              content.writeRequest(partitionIds, output);
              return this::addHashes;
            },
            complete ->
                loadTimer.scheduleBy(
                    peers.getLoop().getNowNs()
                        + (missingPartitions.containsAll(selected) ? RETRY_DELAY_NS : 0)))
        .withMinTimeout(SitePeers.INDEXED_CALL_TIMEOUT_NS)
        .start(partitions);
  }

  private void addHashes(List<Integer> partitionIds, WireReader result) {
    if (closed) {
      return;
    }
    for (int partitionId : partitionIds) {
      if (content.readReply(partitionId, result)) {
        missingPartitions.remove(partitionId);
      }
    }
  }
}
