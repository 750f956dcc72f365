package io.tieline.engine.catalog.lookup;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.ActorIndex;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.partition.change.ActorChanges;
import io.tieline.engine.partition.replica.PartitionState;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.link.HeldVersion;
import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;

/**
 * The hashes of one shard of the id index, each partition's as of one of its edits. It outlives a
 * topology version, so that an owner sends only what its last edit has changed.
 */
final class ShardContent {
  /** Identifies a partition's set of actors. A rollback can reuse a version in another lineage. */
  private record Revision(long editVersion, long historyId) {
    /** No edit version is that high. */
    static final Revision NONE = new Revision(Long.MAX_VALUE, 0);

    WireWriter write(WireWriter output) {
      return output.writeVarLong(editVersion).writeLong(historyId);
    }

    static Revision read(WireReader input) {
      return new Revision(input.readVarLong(), input.readLong());
    }
  }

  private final int shard;
  private final int shardCount;
  private final Long2LongHashMap partitionsByHash = new Long2LongHashMap(IndexShard.ABSENT);

  /** For each {@link IndexShard#AMBIGUOUS} hash, the partition of each of its ids. */
  private final Long2ObjectHashMap<IntArrayList> partitionsByAmbiguousHash =
      new Long2ObjectHashMap<>();

  private final Map<Integer, Revision> revisions = new HashMap<>();

  ShardContent(int shard, int shardCount) {
    this.shard = shard;
    this.shardCount = shardCount;
  }

  long getHint(long hash) {
    return partitionsByHash.get(hash);
  }

  /** Drops the hashes of every partition but {@code partitionIds}. */
  void retainPartitions(Set<Integer> partitionIds) {
    for (int id : List.copyOf(revisions.keySet())) {
      if (!partitionIds.contains(id)) {
        removePartition(id);
      }
    }
  }

  /** Writes the arguments of {@link ReplicaQueryServer#HASH_METHOD}. */
  void writeRequest(List<Integer> partitionIds, WireWriter output) {
    output
        .writeVarLong(shard)
        .writeVarLong(shardCount)
        .writeList(
            partitionIds,
            (writer, id) ->
                revisions.getOrDefault(id, Revision.NONE).write(writer.writeVarLong(id)));
  }

  /**
   * Answers {@link #writeRequest}. Each partition gets the revision from which its lists lead, or
   * {@link Revision#NONE}; its present one; and the hashes to remove and to add.
   */
  static void writeReply(
      ClusterSettings settings,
      Map<Integer, ActorIndex> indexes,
      PartitionHost host,
      WireReader request,
      WireWriter output) {
    HashWriter hashes =
        new HashWriter(settings, request.readVarInt(), Math.max(1, request.readVarInt()), output);
    Map<Integer, Revision> knownRevisions = new HashMap<>();
    for (int remaining = request.readCount(); remaining > 0; remaining--) {
      knownRevisions.put(request.readVarInt(), Revision.read(request));
    }
    indexes.forEach((id, index) -> {
      Revision known = knownRevisions.getOrDefault(id, Revision.NONE);
      PartitionState state = host.findOwnedState(id);
      if (state == null) {
        throw new MalformedDataException("only the owner of partition " + id + " lists its hashes");
      }
      Revision present =
          new Revision(
              state.getChange().getVersions().editVersion(),
              Objects.requireNonNull(state.getGraph()).getHistory().getId());
      ActorChanges changes =
          HeldVersion.sharesLineage(known.historyId, present.historyId)
              ? state.getChange().findActorChangesSince(known.editVersion)
              : null;
      present.write((changes == null ? Revision.NONE : known).write(output));
      hashes.writeActors(changes == null ? List.of() : changes.removedActors());
      if (changes == null) {
        hashes.writeAllActors(index);
      } else {
        hashes.writeActors(changes.addedActors());
      }
    });
  }

  /** Reads one partition's part of a reply, and returns whether the content now includes it. */
  boolean readReply(int partitionId, WireReader input) {
    Revision base = Revision.read(input);
    Revision present = Revision.read(input);
    if (base.equals(Revision.NONE)) {
      removePartition(partitionId);
    }
    // Another owner's reply to the same request may have come first.
    boolean applies = base.equals(revisions.getOrDefault(partitionId, Revision.NONE));
    readHashes(input, applies ? hash -> removeHash(hash, partitionId) : hash -> {});
    readHashes(input, applies ? hash -> addHash(hash, partitionId) : hash -> {});
    if (applies) {
      revisions.put(partitionId, present);
    }
    return present.equals(revisions.get(partitionId));
  }

  private static void readHashes(WireReader input, LongConsumer consumer) {
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      consumer.accept(input.readLong());
    }
  }

  private void addHash(long hash, int partitionId) {
    long previous = partitionsByHash.put(hash, partitionId);
    if (previous != IndexShard.ABSENT) {
      partitionsByHash.put(hash, IndexShard.AMBIGUOUS);
      IntArrayList ids =
          partitionsByAmbiguousHash.computeIfAbsent(hash, (long _) -> new IntArrayList());
      if (ids.isEmpty()) {
        ids.addInt((int) previous);
      }
      ids.addInt(partitionId);
    }
  }

  private void removeHash(long hash, int partitionId) {
    long hint = partitionsByHash.get(hash);
    if (hint == partitionId) {
      partitionsByHash.remove(hash);
    } else if (hint == IndexShard.AMBIGUOUS) {
      IntArrayList ids = Objects.requireNonNull(partitionsByAmbiguousHash.get(hash));
      ids.removeInt(partitionId);
      if (ids.size() == 1) {
        partitionsByHash.put(hash, ids.getInt(0));
        partitionsByAmbiguousHash.remove(hash);
      }
    }
  }

  private void removePartition(int partitionId) {
    if (revisions.remove(partitionId) == null) {
      return;
    }
    LongArrayList hashes = new LongArrayList();
    partitionsByHash.forEachLong((hash, hint) -> {
      if (hint == partitionId) {
        hashes.addLong(hash);
      }
    });
    partitionsByAmbiguousHash.forEachLong((hash, ids) ->
        ids.intStream().filter(id -> id == partitionId).forEach(_ -> hashes.addLong(hash)));
    for (int index = 0; index < hashes.size(); index++) {
      removeHash(hashes.getLong(index), partitionId);
    }
  }

  /** Writes lists of the hashes that belong to one shard, each after its count. */
  private record HashWriter(
      ClusterSettings settings, int shard, int shardCount, WireWriter output) {
    void writeActors(List<ActorAddress> actors) {
      writeList(() ->
          actors.forEach(actor -> writeHash(settings.findTypeIndex(actor.type()), actor.id())));
    }

    void writeAllActors(ActorIndex index) {
      writeList(() ->
          IntStream.range(0, settings.schemas().size())
              .forEach(typeIndex -> index.forEachId(typeIndex, id -> writeHash(typeIndex, id))));
    }

    private void writeList(Runnable hashWriter) {
      int countOffset = output.skipBytes(Integer.BYTES);
      hashWriter.run();
      output.setInt(countOffset, (output.getLength() - countOffset - Integer.BYTES) / Long.BYTES);
    }

    private void writeHash(int typeIndex, String id) {
      long hash = IndexLayout.hashId(typeIndex, id);
      if (IndexLayout.getShard(hash, shardCount) == shard) {
        output.writeLong(hash);
      }
    }
  }
}
