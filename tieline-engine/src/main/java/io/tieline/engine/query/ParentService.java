package io.tieline.engine.query;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.partition.change.SiteLink;
import io.tieline.engine.partition.explain.PartitionCoverage;
import io.tieline.engine.partition.explain.PartitionQueries;
import io.tieline.engine.partition.replica.PartitionState;
import io.tieline.engine.partition.state.ViewTable;
import io.tieline.engine.topology.client.PartitionClient;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.ViewPage;
import io.tieline.runtime.Role;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Finds the views that link an actor, by asking only the actor's site. A source's view is in its
 * partition. A view's parent is in some partition of the site, or has a {@link SiteLink} there.
 */
public final class ParentService {
  private static final String PARENTS_METHOD = "partition.parents";

  /**
   * The parents of one actor.
   *
   * @param views in the order of their types, then of their ids
   * @param topologyChanging whether they may change without a new version of the map
   */
  public record Parents(List<ActorAddress> views, boolean topologyChanging) {}

  private final PartitionQueries queries;
  private final PartitionClient partitions;
  private final PartitionHost host;

  public ParentService(
      ControlServer server,
      PartitionQueries queries,
      PartitionClient partitions,
      PartitionHost host) {
    this.queries = queries;
    this.partitions = partitions;
    this.host = host;
    server.register(PARENTS_METHOD, Role.NODE, this::handleRequest);
    server.register(ViewPage.METHOD, Role.VIEWER, this::handleViewPageRequest);
  }

  /** The result fails unless every partition that can have a parent answers, with one topology. */
  public CompletableFuture<Parents> findParents(ClusterMap map, ActorAddress address) {
    CompletableFuture<Integer> location = new CompletableFuture<>();
    queries.findPartition(
        address,
        location::complete,
        failure -> location.completeExceptionally(new AdminException(failure.message())));
    ClusterSettings settings = map.getSettings();
    WireWriter request = MapCodec.writeAddress(new WireWriter(), address);
    boolean isSource = settings.schemas().get(settings.findTypeIndex(address.type())).isSource();
    PartitionCoverage coverage = new PartitionCoverage();
    return location
        .thenApply(partitionId ->
            isSource
                ? List.of(partitionId)
                : map.getHomeSite(partitionId).partitions().stream()
                    .map(PartitionInfo::id)
                    .toList())
        .thenCompose(partitionIds ->
            AdminClient.runForEach(
                partitionIds,
                id ->
                    partitions.callOwnerOnce(
                        id, PARENTS_METHOD, request, reply -> readReply(coverage.addReply(reply)))))
        .thenCombine(
            location,
            (replies, partitionId) -> {
              int siteIndex = PartitionInfo.getSiteIndex(partitionId);
              if (!coverage
                  .listUncoveredPartitions(
                      id -> !isSource && PartitionInfo.getSiteIndex(id) == siteIndex)
                  .isEmpty()) {
                throw new AdminException(
                    "a topology change may have moved the parents of " + address);
              }
              return mergeReplies(settings, replies);
            });
  }

  private static Parents readReply(WireReader reply) {
    return new Parents(reply.readList(MapCodec::readAddress), reply.readBoolean());
  }

  private static Parents mergeReplies(ClusterSettings settings, List<Parents> replies) {
    return new Parents(
        replies.stream()
            .flatMap(reply -> reply.views().stream())
            .distinct()
            .sorted(
                Comparator.comparingInt((ActorAddress view) -> settings.findTypeIndex(view.type()))
                    .thenComparing(ActorAddress::id))
            .toList(),
        replies.stream().anyMatch(Parents::topologyChanging));
  }

  private void handleViewPageRequest(WireReader request, ControlCallback reply) {
    int partitionId = request.readVarInt();
    int firstIndex = request.readIndex(Integer.MAX_VALUE);
    PartitionState state = host.findOwnedState(partitionId);
    if (state == null || state.getGraph() == null || host.withholdsState(partitionId)) {
      reply.onFailure("not the owner");
      return;
    }
    ViewTable views = state.getGraph().getViews();
    List<ViewPage.Entry> entries = new ArrayList<>();
    int[] order = views.getOrder();
    int position = firstIndex;
    while (position < order.length && entries.size() < ViewPage.MAX_ENTRY_COUNT) {
      ActorAddress address = views.getNode(order[position++]).address();
      entries.add(new ViewPage.Entry(address, state.getGraph().listParents(address)));
    }
    reply.onSuccess(new ViewPage(entries, position < order.length).write(new WireWriter()));
  }

  private void handleRequest(WireReader request, ControlCallback reply) {
    int partitionId = request.readVarInt();
    ActorAddress address = MapCodec.readAddress(request);
    PartitionState state = host.findOwnedState(partitionId);
    if (state == null || state.getGraph() == null || host.withholdsState(partitionId)) {
      reply.onFailure("not the owner");
      return;
    }
    List<SiteLink> siteLinks =
        state.getGraph().getViews().findOwnedView(address) < 0
            ? List.of()
            : state.getChange().getSiteLinks();
    Stream<ActorAddress> remoteParents =
        siteLinks.stream().filter(link -> link.input().equals(address)).map(SiteLink::parent);
    List<ActorAddress> parents =
        Stream.concat(state.getGraph().listParents(address).stream(), remoteParents).toList();
    reply.onSuccess(
        host.createCoverage(partitionId)
            .write(new WireWriter())
            .writeList(parents, MapCodec::writeAddress)
            .writeBoolean(host.isChanging(partitionId)));
  }
}
