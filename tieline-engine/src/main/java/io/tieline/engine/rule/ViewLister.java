package io.tieline.engine.rule;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.ViewNode;
import io.tieline.engine.topology.PartitionClient;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.agrona.collections.IntArrayList;

/** Finds the views of a wildcard rule's type below its {@link Rule#below}, in all partitions. */
final class ViewLister {
  /** The arguments are a partition id, a view type, and the addresses at which to start. */
  static final String LIST_METHOD = "rule.list-views";

  private final PartitionClient partitions;
  private final String type;
  private final LongStream.Builder hashes = LongStream.builder();
  private boolean complete = true;

  /** {@code complete} is false if a partition did not answer. */
  record Result(ViewSet views, boolean complete) {}

  private ViewLister(PartitionClient partitions, String type) {
    this.partitions = partitions;
    this.type = type;
  }

  /** {@code partitionId} owns the {@link Rule#below} of {@code wildcard}. It never fails. */
  static CompletableFuture<Result> listViews(
      PartitionClient partitions, int partitionId, Rule wildcard, long revision) {
    ViewLister lister = new ViewLister(partitions, wildcard.view().type());
    return lister
        .visitPartition(partitionId, List.of(Objects.requireNonNull(wildcard.below())))
        .thenApply(
            ignored -> new Result(new ViewSet(revision, lister.hashes.build()), lister.complete));
  }

  private CompletableFuture<Boolean> visitPartition(int partitionId, List<ActorAddress> views) {
    WireWriter arguments =
        new WireWriter().writeString(type).writeList(views, MapCodec::writeAddress);
    return partitions
        .callOwnerOnce(partitionId, LIST_METHOD, arguments, this::readReply)
        .thenCompose(inputs ->
            AdminClient.runForEach(
                List.copyOf(inputs.entrySet()),
                entry -> visitPartition(entry.getKey(), entry.getValue())))
        .handle((results, failure) -> complete &= failure == null);
  }

  /** Returns the remote inputs that remain to be visited, by partition id. */
  private Map<Integer, List<ActorAddress>> readReply(WireReader reply) {
    reply.readList(WireReader::readLong).forEach(hashes::add);
    Map<Integer, List<ActorAddress>> inputs = new TreeMap<>();
    for (int remaining = reply.readCount(); remaining > 0; remaining--) {
      inputs
          .computeIfAbsent(reply.readVarInt(), _ -> new ArrayList<>())
          .add(MapCodec.readAddress(reply));
    }
    return inputs;
  }

  /** Answers {@link #LIST_METHOD}. It visits no source. */
  static WireWriter answerRequest(ActorGraph graph, WireReader request) {
    int typeIndex = graph.getSettings().findTypeIndex(request.readString());
    IntArrayList pendingViews = new IntArrayList();
    for (ActorAddress address : request.readList(MapCodec::readAddress)) {
      int view = graph.getViews().findOwnedView(address);
      if (view < 0) {
        throw new AdminException("the partition does not own " + address);
      }
      pendingViews.addInt(view);
    }
    List<Long> matches = new ArrayList<>();
    List<ViewNode> remoteInputs = new ArrayList<>();
    while (!pendingViews.isEmpty()) {
      ViewNode node = graph.getViews().getNode(pendingViews.removeAt(pendingViews.size() - 1));
      if (node.typeIndex() == typeIndex) {
        matches.add(ViewSet.hashView(node.address()));
      } else if (node.typeIndex() > typeIndex && node.isRemote()) {
        remoteInputs.add(node);
      } else if (node.typeIndex() > typeIndex) {
        pendingViews.addAll(node.inputs());
      }
    }
    return new WireWriter()
        .writeList(matches, WireWriter::writeLong)
        .writeList(
            remoteInputs,
            (writer, node) ->
                MapCodec.writeAddress(
                    writer.writeVarLong(node.remotePartitionId()), node.address()));
  }
}
