package io.tieline.engine.catalog.lookup;

import io.tieline.engine.partition.ActorIndex;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.partition.identifier.ActorKey;
import io.tieline.protocol.cluster.Directory;
import io.tieline.protocol.cluster.LookupCodec;
import io.tieline.protocol.cluster.LookupScope;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/**
 * Searches this site for one batch of ids. The id index, where there is one, names a partition for
 * each id that it knows; partitions that the index does not cover get every id. A location always
 * comes from a replica, so a hash collision cannot produce a wrong one.
 */
final class SiteSearch {
  /** A queued search starts no step after this time, and replies that it is incomplete. */
  private static final long MAX_DURATION_NS = 10_000_000_000L;

  /** The ids that go to many partitions in one step, so that other requests pass between steps. */
  private static final int MAX_STEP_ID_COUNT = 256;

  private final FanOutQueue fanOutQueue;
  private final SitePeers peers;
  private final SiteMap site;
  private final int typeIndex;
  private final ActorKey[] keys;
  private final LookupScope scope;
  private final Consumer<WireWriter> resultHandler;
  private final long[] locations;
  private final Map<Integer, BitSet> hintedPositions = new HashMap<>();

  /** The ids that any partition may have: their hash is ambiguous, or their shard is silent. */
  private final BitSet unhintedPositions = new BitSet();

  private final Set<Integer> uncoveredPartitions = new HashSet<>();
  private int openShardCount;
  private long deadlineNs;

  /** The ids below this position have gone to every partition that may have them without a hint. */
  private int nextPosition;

  private boolean stepsComplete = true;
  private long confirmedVersion;

  SiteSearch(
      SitePeers peers,
      FanOutQueue fanOutQueue,
      SiteMap site,
      int typeIndex,
      ActorKey[] keys,
      LookupScope scope,
      Consumer<WireWriter> resultHandler) {
    this.peers = peers;
    this.fanOutQueue = fanOutQueue;
    this.site = site;
    this.typeIndex = typeIndex;
    this.keys = keys;
    this.scope = scope;
    this.resultHandler = resultHandler;
    locations = new long[keys.length];
    Arrays.fill(locations, Directory.UNKNOWN);
  }

  /** Records that the catalog has confirmed the site's topology version as current and stable. */
  void confirmVersion() {
    confirmedVersion = site.topologyVersion();
  }

  /** Reads the replicas in {@code host}, and asks every other partition for the remaining ids. */
  void searchPartitions(PartitionHost host) {
    for (PartitionInfo partition : site.partitions()) {
      ActorIndex index =
          scope != LookupScope.ANY_REPLICA ? null : host.findRecentActorIndex(partition.id());
      if (index == null) {
        uncoveredPartitions.add(partition.id());
      } else {
        ReplicaQueryServer.findLocations(partition.id(), index, keys, locations);
      }
    }
    startReplicaQuery();
  }

  /** Asks {@code index}, which must have shards, and then the partitions that it names. */
  void searchIndex(IdIndex index) {
    Map<Integer, ShardQuery> queries = new TreeMap<>();
    for (int position = 0; position < keys.length; position++) {
      long hash = IndexLayout.hashId(typeIndex, keys[position].getId());
      ShardQuery query =
          queries.computeIfAbsent(
              IndexLayout.getShard(hash, index.getShardCount()), shard -> new ShardQuery());
      query.positions.addInt(position);
      query.hashes.addLong(hash);
    }
    unhintedPositions.set(0, keys.length);
    openShardCount = queries.size();
    queries.forEach((shard, query) -> index.getChannel(shard).requestHints(query));
  }

  private final class ShardQuery implements HintChannel.Query {
    private final IntArrayList positions = new IntArrayList();
    private final LongArrayList hashes = new LongArrayList();
    private boolean awaited = true;

    @Override
    public long[] getHashes() {
      return hashes.toLongArray();
    }

    @Override
    public void onHints(List<Integer> missingPartitions, WireReader hints) {
      uncoveredPartitions.addAll(missingPartitions);
      for (int index = 0; index < positions.size(); index++) {
        int hint = hints.readVarInt();
        // A late hint narrows the steps that have not started.
        if (hint != IndexShard.AMBIGUOUS && positions.getInt(index) >= nextPosition) {
          unhintedPositions.clear(positions.getInt(index));
          if (hint != IndexShard.ABSENT) {
            hintedPositions.computeIfAbsent(hint, id -> new BitSet()).set(positions.getInt(index));
          }
        }
      }
      stopWaiting();
    }

    @Override
    public void onOverdue() {
      stopWaiting();
    }

    private void stopWaiting() {
      if (awaited) {
        awaited = false;
        if (--openShardCount == 0) {
          startReplicaQuery();
        }
      }
    }
  }

  private void startReplicaQuery() {
    deadlineNs = peers.getLoop().getNowNs() + MAX_DURATION_NS;
    if (IndexLayout.countShards(site) == 0) {
      queryReplicas(selectUnhintedStep(keys.length), this::sendReply);
    } else if (unhintedPositions.isEmpty()
        && uncoveredPartitions.isEmpty()
        && hintedPositions.size() <= FanOutQueue.MAX_UNQUEUED_PARTITION_COUNT) {
      queryReplicas(selectStep(), this::sendReply);
    } else {
      fanOutQueue.addSearch(this::runStep, keys.length <= MAX_STEP_ID_COUNT);
    }
  }

  private void runStep() {
    Map<Integer, BitSet> step = selectStep();
    if (step.isEmpty() || peers.getLoop().getNowNs() >= deadlineNs) {
      sendReply(step.isEmpty() && stepsComplete);
      fanOutQueue.finishStep(null);
    } else {
      queryReplicas(
          step,
          complete -> {
            stepsComplete &= complete;
            fanOutQueue.finishStep(this::runStep);
          });
    }
  }

  /** Returns the positions to ask for next, by partition. Hinted ids come first, being cheap. */
  private Map<Integer, BitSet> selectStep() {
    if (hintedPositions.isEmpty()) {
      return selectUnhintedStep(MAX_STEP_ID_COUNT);
    }
    Map<Integer, BitSet> step = Map.copyOf(hintedPositions);
    hintedPositions.clear();
    return step;
  }

  /**
   * Selects up to {@code maxCount} ids without a location for the partitions that may have them.
   */
  private Map<Integer, BitSet> selectUnhintedStep(int maxCount) {
    BitSet forUncovered = new BitSet();
    BitSet forAll = new BitSet();
    for (int count = 0; count < maxCount && nextPosition < keys.length; nextPosition++) {
      boolean unhinted = unhintedPositions.get(nextPosition);
      if (locations[nextPosition] < 0 && (unhinted || !uncoveredPartitions.isEmpty())) {
        forUncovered.set(nextPosition);
        forAll.set(nextPosition, unhinted);
        count++;
      }
    }
    Map<Integer, BitSet> step = new HashMap<>();
    for (PartitionInfo partition : site.partitions()) {
      BitSet positions = uncoveredPartitions.contains(partition.id()) ? forUncovered : forAll;
      if (!positions.isEmpty()) {
        step.put(partition.id(), positions);
      }
    }
    return step;
  }

  private void queryReplicas(Map<Integer, BitSet> step, Consumer<Boolean> completionHandler) {
    new ReplicaQuery(
            peers,
            ReplicaQueryServer.FIND_METHOD,
            switch (scope) {
              case ANY_REPLICA -> ReplicaQuery.ANY_REPLICA;
              case STABLE_OWNERS -> site.getStableVersion();
              case OWNERS -> ReplicaQuery.ANY_VERSION;
            },
            (partitionIds, output) -> {
              BitSet selected = new BitSet();
              partitionIds.forEach(partitionId -> selected.or(step.get(partitionId)));
              int[] positions = selected.stream().toArray();
              output.writeVarLong(typeIndex).writeVarLong(positions.length);
              for (int position : positions) {
                keys[position].writeId(output);
              }
              return (covered, result) ->
                  LookupCodec.readMatches(
                      result,
                      positions.length,
                      (index, location) -> locations[positions[index]] = location);
            },
            completionHandler)
        .start(
            site.partitions().stream()
                .filter(partition -> step.containsKey(partition.id()))
                .toList());
  }

  private void sendReply(boolean complete) {
    boolean stable = site.getStableVersion() > 0;
    WireWriter reply =
        new WireWriter()
            .writeBoolean(complete && (scope != LookupScope.STABLE_OWNERS || stable))
            .writeVarLong(confirmedVersion);
    if (scope == LookupScope.STABLE_OWNERS) {
      peers.describeTopologies(site).write(reply);
    }
    resultHandler.accept(LookupCodec.writeMatches(reply, locations));
  }
}
