package io.tieline.engine.catalog.lookup;

import io.tieline.engine.catalog.directory.NodeDirectory;
import io.tieline.engine.catalog.directory.ProofWaiter;
import io.tieline.engine.partition.ActorIndex;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.partition.change.Verification;
import io.tieline.engine.partition.identifier.ActorKey;
import io.tieline.engine.partition.replica.PartitionState;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.Directory;
import io.tieline.protocol.cluster.LookupCodec;
import io.tieline.protocol.cluster.LookupScope;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.raft.Replica;
import io.tieline.raft.ReplicationHost;
import io.tieline.runtime.Role;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Answers {@link ReplicaQuery} from this node's replicas. A request is (scope, partition ids,
 * arguments); a reply is (stable topology version or 0, the partitions that it covers, result).
 * Unless any replica may answer, only partitions whose ownership is proven after the arrival are
 * covered.
 */
final class ReplicaQueryServer {
  /** Arguments: a query of ids. Result: the matches. */
  static final String FIND_METHOD = "replica.find";

  /** Arguments: type index, the id to start above, limit. Result: the ids. */
  static final String LIST_METHOD = "replica.list";

  /** See {@link ShardContent#writeRequest} and {@link ShardContent#writeReply}. */
  static final String HASH_METHOD = "replica.hashes";

  private interface Evaluator {
    void evaluate(Map<Integer, ActorIndex> indexes, WireReader arguments, WireWriter result);
  }

  private final NodeDirectory directory;
  private final SitePeers peers;
  private final ReplicationHost replication;
  private final PartitionHost partitions;
  private final ProofWaiter proofWaiter;

  ReplicaQueryServer(
      NodeDirectory directory,
      SitePeers peers,
      ControlServer server,
      ReplicationHost replication,
      PartitionHost partitions,
      ProofWaiter proofWaiter) {
    this.directory = directory;
    this.peers = peers;
    this.replication = replication;
    this.partitions = partitions;
    this.proofWaiter = proofWaiter;
    server.register(LookupCodec.ID_RANGE_METHOD, Role.VIEWER, this::handleIdRange);
    server.register(
        FIND_METHOD, Role.NODE, (request, reply) -> handleQuery(request, reply, this::findIds));
    server.register(
        LIST_METHOD, Role.NODE, (request, reply) -> handleQuery(request, reply, this::listIds));
    server.register(
        HASH_METHOD, Role.NODE, (request, reply) -> handleQuery(request, reply, this::listHashes));
  }

  /** Reads the ids that end a query, without decoding them. */
  static ActorKey[] readKeys(int typeIndex, WireReader input) {
    ActorKey[] keys = new ActorKey[LookupCodec.readIdCount(input)];
    byte[] bytes = input.readRaw(input.getRemaining());
    WireReader ids = new WireReader(bytes);
    for (int position = 0; position < keys.length; position++) {
      int length = ids.readIndex(LookupCodec.MAX_ID_BYTES + 1);
      keys[position] = new ActorKey(typeIndex, bytes, ids.skipBytes(length), length);
    }
    return keys;
  }

  /** Fills in the locations of those {@code keys} that have none yet and are in the partition. */
  static void findLocations(int partitionId, ActorIndex index, ActorKey[] keys, long[] locations) {
    for (int position = 0; position < locations.length; position++) {
      int handle = locations[position] >= 0 ? -1 : index.findHandle(keys[position]);
      if (handle >= 0) {
        locations[position] = Directory.createLocation(partitionId, handle);
      }
    }
  }

  private void handleIdRange(WireReader request, ControlCallback reply) {
    int typeIndex = request.readVarInt();
    long location = request.readVarLong();
    ActorIndex index = partitions.findRecentActorIndex(Directory.getPartitionId(location));
    if (index == null || Directory.getHandle(location) < 0) {
      reply.onFailure(
          "node " + directory.getSelf().name() + " has no replica with the location " + location);
    } else {
      reply.onSuccess(index.encodeIdRange(typeIndex, Directory.getHandle(location)));
    }
  }

  private void handleQuery(WireReader request, ControlCallback reply, Evaluator evaluator) {
    LookupScope scope = request.readEnum(LookupScope.values());
    List<Integer> partitionIds = request.readList(WireReader::readVarInt);
    if (scope == LookupScope.ANY_REPLICA) {
      sendReply(partitionIds, request, reply, evaluator);
      return;
    }
    WireReader arguments = new WireReader(request.readRaw(request.getRemaining()));
    proofWaiter.waitForProofs(
        partitionIds.stream()
            .map(replication::findReplica)
            .filter(Objects::nonNull)
            .map(Replica.class::cast)
            .toList(),
        proven -> {
          try {
            sendReply(
                proven.stream()
                    .filter(this::mayServe)
                    .map(Replica::getGroupId)
                    .filter(id -> scope == LookupScope.OWNERS || canConfirmAbsence(id))
                    .toList(),
                arguments,
                reply,
                evaluator);
          } catch (MalformedDataException exception) {
            reply.onFailure(exception.toString());
          }
        });
  }

  /** The nodes of an epoch that has ended can still elect leaders. */
  private boolean mayServe(Replica replica) {
    SiteMap site = peers.getSite();
    return site != null && directory.mayServe(site) && site.epoch().number() == replica.getEpoch();
  }

  /**
   * This node's map may not yet show a topology change that the partition's log does. A partition
   * that is not verified may have lost the arrival of the actor, whose former site denies it too.
   */
  private boolean canConfirmAbsence(int partitionId) {
    ActorIndex index = partitions.findActorIndex(partitionId);
    PartitionState state = partitions.findOwnedState(partitionId);
    return index != null
        && !index.isChanging()
        && state != null
        && state.getChange().getVerification() == Verification.VERIFIED;
  }

  private void sendReply(
      List<Integer> partitionIds,
      WireReader arguments,
      ControlCallback reply,
      Evaluator evaluator) {
    SiteMap site = peers.getSite();
    if (site == null) {
      reply.onFailure("node " + directory.getSelf().name() + " has no cluster map");
      return;
    }
    Map<Integer, ActorIndex> indexes = new LinkedHashMap<>();
    for (int partitionId : partitionIds) {
      ActorIndex index = partitions.findRecentActorIndex(partitionId);
      if (index != null) {
        indexes.put(partitionId, index);
      }
    }
    WireWriter body =
        new WireWriter()
            .writeVarLong(site.getStableVersion())
            .writeList(indexes.keySet(), (writer, id) -> writer.writeVarLong(id));
    if (!indexes.isEmpty()) {
      evaluator.evaluate(indexes, arguments, body);
    }
    reply.onSuccess(body);
  }

  private void findIds(Map<Integer, ActorIndex> indexes, WireReader arguments, WireWriter result) {
    int typeIndex = arguments.readIndex(countTypes());
    ActorKey[] keys = readKeys(typeIndex, arguments);
    long[] locations = new long[keys.length];
    Arrays.fill(locations, Directory.UNKNOWN);
    indexes.forEach((partitionId, index) -> findLocations(partitionId, index, keys, locations));
    LookupCodec.writeMatches(result, locations);
  }

  private void listIds(Map<Integer, ActorIndex> indexes, WireReader arguments, WireWriter result) {
    int typeIndex = arguments.readIndex(countTypes());
    String afterId = arguments.readString();
    int limit = arguments.readVarInt();
    List<String> ids = List.of();
    for (ActorIndex index : indexes.values()) {
      String lastId = ids.isEmpty() || ids.size() < limit ? "" : ids.getLast();
      List<String> candidates = new ArrayList<>(index.listIds(typeIndex, afterId, lastId, limit));
      if (!candidates.isEmpty()) {
        candidates.addAll(ids);
        ids = LookupCodec.selectFirstIds(candidates, limit);
      }
    }
    result.writeList(ids, WireWriter::writeString);
  }

  private void listHashes(
      Map<Integer, ActorIndex> indexes, WireReader arguments, WireWriter result) {
    ShardContent.writeReply(
        Objects.requireNonNull(directory.getMap()).getSettings(),
        indexes,
        partitions,
        arguments,
        result);
  }

  private int countTypes() {
    ClusterMap map = directory.getMap();
    return map == null ? 0 : map.getSettings().schemas().size();
  }
}
