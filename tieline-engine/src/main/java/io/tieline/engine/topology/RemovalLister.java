package io.tieline.engine.topology;

import io.tieline.engine.partition.change.ChangeCommands;
import io.tieline.engine.partition.change.PartitionEdit;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.ActorRemoval;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.EditVersions;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.PartitionVersions;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers {@link ActorRemoval#LIST_METHOD} from the committed edits in the reachable archives. */
final class RemovalLister {
  private static final Comparator<ActorRemoval> ORDER =
      Comparator.comparingInt(ActorRemoval::siteIndex)
          .thenComparingLong(ActorRemoval::topologyVersion)
          .thenComparing(removal -> removal.address().type())
          .thenComparing(removal -> removal.address().id());

  private RemovalLister() {}

  @SuppressWarnings("FutureReturnValueIgnored")
  static void handleRequest(
      AdminClient admin, @Nullable ClusterMap map, WireReader request, ControlCallback reply) {
    List<Long> firstVersions = request.readList(WireReader::readVarLong);
    List<Long> lastVersions = request.readList(WireReader::readVarLong);
    int startIndex = request.readVarInt();
    if (map == null
        || map.getSites().stream()
            .anyMatch(site ->
                site.topologyVersion() < ActorRemoval.getVersion(lastVersions, site.getIndex()))) {
      reply.onFailure("this node's map lacks the topology versions " + lastVersions);
      return;
    }
    ArchiveClient archive = new ArchiveClient(admin);
    AdminClient.runForEach(
            map.getSites(),
            site -> SiteProbe.convertToReachability(archive.listRecords(List.of(site))))
        .thenCompose(reachability ->
            reachability.contains(true)
                ? AdminClient.runForEach(
                    map.getSites().stream().flatMap(site -> site.partitions().stream()).toList(),
                    partition -> readEdits(archive, map, partition.id(), firstVersions))
                : CompletableFuture.failedFuture(
                    new IllegalStateException("no catalog is reachable")))
        .thenApply(edits ->
            writePage(
                edits.stream()
                    .flatMap(List::stream)
                    .flatMap(RemovalLister::listRemovals)
                    .filter(removal -> removal.isIncludedIn(lastVersions))
                    .sorted(ORDER)
                    .skip(startIndex)
                    .toList()))
        .whenComplete((page, failure) -> {
          if (failure == null) {
            reply.onSuccess(page);
          } else {
            reply.onFailure(String.valueOf(AdminClient.unwrapFailure(failure).getMessage()));
          }
        });
  }

  private static CompletableFuture<List<PartitionEdit>> readEdits(
      ArchiveClient archive, ClusterMap map, int partitionId, List<Long> firstVersions) {
    long version = ActorRemoval.getVersion(firstVersions, PartitionInfo.getSiteIndex(partitionId));
    MissedEdits edits =
        new MissedEdits(
            archive,
            partitionId,
            new EditVersions(version, version, 0, 0, PartitionVersions.EMPTY));
    return edits
        .readEdits(EditVersions.findPublished(map, partitionId), Set.of(), Set.of())
        .thenApply(ignored -> edits.listEdits());
  }

  private static Stream<ActorRemoval> listRemovals(PartitionEdit edit) {
    int siteIndex = PartitionInfo.getSiteIndex(edit.partitionId());
    return edit.listDeletedActors().stream()
        .map(address -> new ActorRemoval(address, siteIndex, edit.versions().editVersion()));
  }

  private static WireWriter writePage(List<ActorRemoval> removals) {
    WireWriter page = new WireWriter().writeVarLong(removals.size());
    for (int index = 0;
        index < removals.size() && page.getLength() < 2 * ChangeCommands.CHUNK_BYTES;
        index++) {
      removals.get(index).write(page);
    }
    return page;
  }
}
