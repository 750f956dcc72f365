package io.tieline.engine.salvage;

import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.partition.owner.PartitionOwner;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.topology.PartitionClient;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.Directory;
import io.tieline.runtime.Role;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.Segment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Both ends of the questions that a salvage asks the present owners of partitions. */
final class OwnerQueries {
  /** The stamp of a source that no site has. */
  static final long UNKNOWN_SOURCE = -1;

  private static final String STAMPS_METHOD = "salvage.addition-stamps";
  private static final String SEGMENTS_METHOD = "salvage.segments";

  private final Directory directory;
  private final PartitionClient partitions;

  OwnerQueries(AdminClient admin, Directory directory) {
    this.directory = directory;
    partitions = new PartitionClient(admin, () -> Objects.requireNonNull(directory.getMap()));
  }

  static void registerMethods(ControlServer server, PartitionHost host) {
    registerMethod(server, host, STAMPS_METHOD, OwnerQueries::writeStamps);
    registerMethod(server, host, SEGMENTS_METHOD, (graph, request) -> writeSegmentIds(graph));
  }

  private static void registerMethod(
      ControlServer server,
      PartitionHost host,
      String method,
      BiFunction<ActorGraph, WireReader, WireWriter> handler) {
    server.register(
        method,
        Role.ADMIN,
        (request, reply) -> {
          PartitionOwner owner = host.findOwner(request.readVarInt());
          if (owner == null || !owner.hasCurrentProof()) {
            reply.onFailure("not the owner");
          } else {
            reply.onSuccess(handler.apply(owner.getGraph(), request));
          }
        });
  }

  private static WireWriter writeStamps(ActorGraph graph, WireReader request) {
    int typeIndex = request.readVarInt();
    return new WireWriter()
        .writeList(
            request.readList(WireReader::readString),
            (output, id) -> {
              int handle = graph.findHandle(typeIndex, id);
              output.writeSignedVarLong(
                  handle < 0 ? UNKNOWN_SOURCE : graph.getSources().getAdditions().getStamp(handle));
            });
  }

  private static WireWriter writeSegmentIds(ActorGraph graph) {
    List<Segment> segments = graph.getSources().getHistory().getCatalog().segments();
    return new WireWriter()
        .writeList(
            segments.stream().filter(segment -> !segment.lost()).toList(),
            (output, segment) -> output.writeLong(segment.id()));
  }

  /** Returns the segments that a partition lists; none if its owner does not answer. */
  CompletableFuture<Set<Long>> fetchSegmentIds(int partitionId) {
    return partitions
        .callOwnerOnce(
            partitionId,
            SEGMENTS_METHOD,
            new WireWriter(0),
            reply -> Set.copyOf(reply.readList(WireReader::readLong)))
        .exceptionally(failure -> Set.of());
  }

  /** Returns the addition stamp of each of {@code ids} for which an answer arrives, by id. */
  CompletableFuture<Map<String, Long>> fetchStamps(int typeIndex, List<String> ids) {
    Map<String, Long> stamps = new HashMap<>();
    Map<Integer, List<String>> idsByPartition = new TreeMap<>();
    BitSet answeredIds = new BitSet();
    CompletableFuture<Boolean> located = new CompletableFuture<>();
    directory.locate(
        typeIndex,
        ids,
        (idIndex, location) -> {
          if (location == Directory.UNKNOWN) {
            stamps.put(ids.get(idIndex), UNKNOWN_SOURCE);
          } else if (location != Directory.UNREACHABLE) {
            idsByPartition
                .computeIfAbsent(Directory.getPartitionId(location), key -> new ArrayList<>())
                .add(ids.get(idIndex));
          }
          answeredIds.set(idIndex);
          if (answeredIds.nextClearBit(0) == ids.size()) {
            located.complete(true);
          }
        });
    return located
        .thenCompose(ignored ->
            AdminClient.collectResults(
                List.copyOf(idsByPartition.entrySet()),
                group -> fetchOwnedStamps(group.getKey(), typeIndex, group.getValue())))
        .thenApply(answers -> {
          answers.forEach(stamps::putAll);
          return stamps;
        });
  }

  /** Omits a source that has left the partition since its look-up. */
  private CompletableFuture<Map<String, Long>> fetchOwnedStamps(
      int partitionId, int typeIndex, List<String> ids) {
    WireWriter request =
        new WireWriter().writeVarLong(typeIndex).writeList(ids, WireWriter::writeString);
    return partitions.callOwnerOnce(
        partitionId,
        STAMPS_METHOD,
        request,
        reply -> {
          List<Long> answers = reply.readList(WireReader::readSignedVarLong);
          return IntStream.range(0, ids.size())
              .filter(index -> answers.get(index) != UNKNOWN_SOURCE)
              .boxed()
              .collect(Collectors.toMap(ids::get, answers::get));
        });
  }
}
