package io.tieline.core.catalog.lookup;

import io.tieline.core.partition.ActorIndex;
import io.tieline.core.partition.PartitionHost;
import io.tieline.protocol.cluster.Directory;
import io.tieline.protocol.cluster.LookupCodec;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.control.ControlCallback;
import io.tieline.protocol.wire.WireReader;
import io.tieline.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Searches this site for one batch of ids. The id index, where there is one, names a partition for
 * each id that it knows; partitions that the index does not cover get every id. A location always
 * comes from a replica, so a hash collision cannot produce a wrong one.
 */
final class SiteSearch {
  private final SitePeers peers;
  private final SiteMap site;
  private final int typeIndex;
  private final List<String> ids;
  private final boolean confirming;
  private final ControlCallback reply;
  private final long[] locations;
  private final Map<Integer, List<Integer>> hintedPositions = new HashMap<>();
  private final Set<Integer> uncoveredPartitions = new HashSet<>();
  private int openShardCount;
  private long confirmedVersion;

  /** With {@code confirming}, only proven owners at the site's stable topology version answer. */
  SiteSearch(
      SitePeers peers,
      SiteMap site,
      int typeIndex,
      List<String> ids,
      boolean confirming,
      ControlCallback reply) {
    this.peers = peers;
    this.site = site;
    this.typeIndex = typeIndex;
    this.ids = ids;
    this.confirming = confirming;
    this.reply = reply;
    locations = new long[ids.size()];
    Arrays.fill(locations, Directory.UNKNOWN);
  }

  /** Records that the catalog has confirmed the site's topology version as current and stable. */
  void confirmVersion() {
    confirmedVersion = site.topologyVersion();
  }

  /** Reads the replicas in {@code host}, and asks every other partition for the remaining ids. */
  void searchPartitions(PartitionHost host) {
    List<PartitionInfo> remote = new ArrayList<>();
    for (PartitionInfo partition : site.partitions()) {
      ActorIndex index = confirming ? null : host.findRecentActorIndex(partition.id());
      if (index == null) {
        remote.add(partition);
      } else {
        ReplicaQueryServer.findLocations(partition.id(), index, typeIndex, ids, locations);
      }
    }
    List<Integer> positions =
        remote.isEmpty()
            ? List.of()
            : IntStream.range(0, ids.size())
                .filter(position -> locations[position] < 0)
                .boxed()
                .toList();
    queryReplicas(positions.isEmpty() ? List.of() : remote, partitionIds -> positions);
  }

  /** Asks {@code index}, which must have shards, and then the partitions that it names. */
  void searchIndex(IdIndex index) {
    long[] hashes = ids.stream().mapToLong(id -> IndexLayout.hashId(typeIndex, id)).toArray();
    Map<Integer, List<Integer>> positionsByShard = new TreeMap<>();
    for (int position = 0; position < hashes.length; position++) {
      positionsByShard
          .computeIfAbsent(
              IndexLayout.getShard(hashes[position], index.getShardCount()),
              shard -> new ArrayList<>())
          .add(position);
    }
    openShardCount = positionsByShard.size();
    positionsByShard.forEach((shard, positions) ->
        index.requestHints(
            shard,
            site.topologyVersion(),
            positions.stream().mapToLong(position -> hashes[position]).toArray(),
            hints -> addHints(positions, hints)));
  }

  private void addHints(List<Integer> positions, @Nullable WireReader hints) {
    if (hints != null) {
      uncoveredPartitions.addAll(hints.readList(WireReader::readVarInt));
    }
    for (int position : positions) {
      int hint = hints == null ? IndexShard.AMBIGUOUS : hints.readVarInt();
      if (hint != IndexShard.ABSENT) {
        hintedPositions.computeIfAbsent(hint, partitionId -> new ArrayList<>()).add(position);
      }
    }
    if (--openShardCount == 0) {
      queryReplicas(
          site.partitions().stream()
              .filter(partition -> !listPositions(List.of(partition.id())).isEmpty())
              .toList(),
          this::listPositions);
    }
  }

  /** Returns the positions of the ids that one of the partitions may have. */
  private List<Integer> listPositions(List<Integer> partitionIds) {
    List<Integer> positions =
        new ArrayList<>(hintedPositions.getOrDefault(IndexShard.AMBIGUOUS, List.of()));
    partitionIds.forEach(
        partitionId -> positions.addAll(hintedPositions.getOrDefault(partitionId, List.of())));
    if (partitionIds.stream().anyMatch(uncoveredPartitions::contains)) {
      return IntStream.range(0, ids.size()).boxed().toList();
    }
    return positions;
  }

  private void queryReplicas(
      List<PartitionInfo> partitions, Function<List<Integer>, List<Integer>> positionSelector) {
    long stableVersion = ReplicaQueryServer.getStableVersion(site);
    new ReplicaQuery(
            peers,
            ReplicaQueryServer.FIND_METHOD,
            confirming ? stableVersion : ReplicaQuery.ANY_VERSION,
            (partitionIds, output) -> {
              List<Integer> positions = positionSelector.apply(partitionIds);
              LookupCodec.writeQuery(output, typeIndex, positions.stream().map(ids::get).toList());
              return (covered, result) ->
                  LookupCodec.readMatches(
                      result,
                      positions.size(),
                      (index, location) -> locations[positions.get(index)] = location);
            },
            complete ->
                reply.onSuccess(
                    LookupCodec.writeMatches(
                        new WireWriter()
                            .writeBoolean(complete && (!confirming || stableVersion > 0))
                            .writeVarLong(confirmedVersion),
                        locations)))
        .start(partitions);
  }
}
