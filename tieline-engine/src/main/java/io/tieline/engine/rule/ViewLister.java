package io.tieline.engine.rule;

import io.tieline.api.ActorAddress;
import io.tieline.api.ViewDefinition;
import io.tieline.engine.partition.change.SiteLink;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.ViewNode;
import io.tieline.engine.rule.book.Rule;
import io.tieline.engine.rule.book.ViewSet;
import io.tieline.engine.topology.client.PartitionClient;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.protocol.cluster.PinnedView;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.agrona.collections.IntArrayList;

/**
 * Finds the views of a wildcard rule's type below its {@link Rule#below}, in all partitions.
 *
 * <p>A view's links can skip that type, as a region's skip its substations. The walk then starts
 * again at its local views, which link either a view of that type, or the inputs of one that spans
 * sites.
 */
final class ViewLister {
  /**
   * The arguments are a partition id, a view type, whether the walk began at local views, and the
   * addresses at which to start.
   */
  static final String LIST_METHOD = "rule.list-views";

  private final PartitionClient partitions;
  private final String type;
  private final LongStream.Builder hashes = LongStream.builder();
  private boolean complete = true;
  private boolean hasMatches;
  private boolean walksLocalViews;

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
    ActorAddress below = Objects.requireNonNull(wildcard.below());
    return lister
        .visitPartition(partitionId, List.of(below))
        .thenCompose(ignored -> {
          PinnedView pinned = partitions.getMap().findPinnedView(below);
          if (lister.hasMatches
              || pinned == null
              || !pinned.attributes().containsKey(ViewDefinition.LOCAL_VIEWS)) {
            return CompletableFuture.completedFuture(List.<Boolean>of());
          }
          List<PinnedView> localViews = partitions.getMap().listLocalViews(below);
          lister.walksLocalViews = true;
          lister.complete &= !localViews.isEmpty();
          return AdminClient.runForEach(
              localViews,
              local -> lister.visitPartition(local.partitionId(), List.of(local.address())));
        })
        .thenApply(
            ignored -> new Result(new ViewSet(revision, lister.hashes.build()), lister.complete));
  }

  private CompletableFuture<Boolean> visitPartition(int partitionId, List<ActorAddress> views) {
    WireWriter arguments =
        new WireWriter()
            .writeString(type)
            .writeBoolean(walksLocalViews)
            .writeList(views, MapCodec::writeAddress);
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
    List<Long> matches = reply.readList(WireReader::readLong);
    matches.forEach(hashes::add);
    hasMatches |= !matches.isEmpty();
    Map<Integer, List<ActorAddress>> inputs = new TreeMap<>();
    for (int remaining = reply.readCount(); remaining > 0; remaining--) {
      inputs
          .computeIfAbsent(reply.readVarInt(), _ -> new ArrayList<>())
          .add(MapCodec.readAddress(reply));
    }
    return inputs;
  }

  /** Answers {@link #LIST_METHOD}. It visits no source. */
  static WireWriter answerRequest(ActorGraph graph, List<SiteLink> siteLinks, WireReader request) {
    String type = request.readString();
    int typeIndex = graph.getSettings().findTypeIndex(type);
    boolean findsParents = request.readBoolean();
    Set<ActorAddress> lowerViews = new HashSet<>();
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
      } else if ((node.typeIndex() > typeIndex || findsParents) && node.isRemote()) {
        remoteInputs.add(node);
      } else if (node.typeIndex() > typeIndex) {
        pendingViews.addAll(node.inputs());
      } else if (findsParents) {
        lowerViews.add(node.address());
      }
    }
    if (!lowerViews.isEmpty()) {
      siteLinks.stream()
          .filter(link -> link.parent().type().equals(type) && lowerViews.contains(link.input()))
          .forEach(link -> matches.add(ViewSet.hashView(link.parent())));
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
