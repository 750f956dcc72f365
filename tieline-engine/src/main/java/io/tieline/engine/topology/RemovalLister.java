package io.tieline.engine.topology;

import io.tieline.engine.partition.change.ArchiveKey;
import io.tieline.engine.partition.change.ChangeCommands;
import io.tieline.engine.partition.change.PartitionEdit;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.ActorRemoval;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.EditVersions;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers {@link ActorRemoval#LIST_METHOD} from the committed edits in the reachable archives. */
final class RemovalLister {
  private static final Comparator<ActorRemoval> ORDER =
      Comparator.comparingInt(ActorRemoval::siteIndex)
          .thenComparingLong(ActorRemoval::topologyVersion)
          .thenComparing(removal -> removal.address().type())
          .thenComparing(removal -> removal.address().id());

  private record Entry(ArchiveKey change, PartitionEdit edit) {}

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
                ? readCommittedEdits(archive, map, firstVersions)
                : CompletableFuture.failedFuture(
                    new IllegalStateException("no catalog is reachable")))
        .thenApply(edits ->
            writePage(
                edits.stream()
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

  /**
   * Changes are archived before their commit. One is committed if a site has published it, or if
   * any archived edit builds on it. That includes those that a partition has lost, which its
   * reconciliation does not name as predecessors.
   */
  private static CompletableFuture<List<PartitionEdit>> readCommittedEdits(
      ArchiveClient archive, ClusterMap map, List<Long> firstVersions) {
    List<Integer> partitionIds =
        map.getSites().stream()
            .flatMap(site -> site.partitions().stream())
            .map(PartitionInfo::id)
            .toList();
    return AdminClient.runForEach(partitionIds, id -> readEntries(archive, id, firstVersions))
        .thenApply(entriesByPartition -> {
          List<Entry> entries = entriesByPartition.stream().flatMap(List::stream).toList();
          Set<ArchiveKey> committedChanges =
              Stream.concat(
                      partitionIds.stream()
                          .flatMap(
                              id -> findChanges(archive, id, EditVersions.findPublished(map, id))),
                      entries.stream()
                          .map(Entry::edit)
                          .flatMap(edit ->
                              findChanges(archive, edit.partitionId(), edit.baseVersions())))
                  .collect(Collectors.toSet());
          return entries.stream()
              .filter(entry -> committedChanges.contains(entry.change()))
              .map(Entry::edit)
              .toList();
        });
  }

  private static CompletableFuture<List<Entry>> readEntries(
      ArchiveClient archive, int partitionId, List<Long> firstVersions) {
    long version = ActorRemoval.getVersion(firstVersions, PartitionInfo.getSiteIndex(partitionId));
    return AdminClient.runForEach(
            archive.listLaterChanges(partitionId, version),
            change ->
                archive
                    .readEdit(change, partitionId)
                    .thenApply(found -> found.map(edit -> new Entry(change, edit))))
        .thenApply(entries -> entries.stream().flatMap(Optional::stream).toList());
  }

  /** Omits a version that several changes have used for the partition. */
  private static Stream<ArchiveKey> findChanges(
      ArchiveClient archive, int partitionId, EditVersions versions) {
    return Stream.of(
            versions.editVersion(), versions.transferVersion(), versions.abandonedVersion())
        .map(version -> archive.findChanges(partitionId, version))
        .filter(changes -> changes.size() == 1)
        .map(List::getFirst);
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
