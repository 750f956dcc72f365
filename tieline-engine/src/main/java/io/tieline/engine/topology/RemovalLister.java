package io.tieline.engine.topology;

import io.tieline.engine.partition.change.ChangeCommands;
import io.tieline.engine.topology.client.ArchiveClient;
import io.tieline.engine.topology.client.SiteProbe;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.ActorRemoval;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.PublishedVersion;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers {@link ActorRemoval#LIST_METHOD} from the committed edits in the reachable archives. */
final class RemovalLister {
  private static final Comparator<ActorRemoval> ORDER =
      Comparator.comparingInt(ActorRemoval::siteIndex)
          .thenComparingLong(ActorRemoval::topologyVersion)
          .thenComparing(removal -> removal.address().type())
          .thenComparing(removal -> removal.address().id());

  /**
   * After this time, the query waits for a silent site only if the other archives lack a change. A
   * source's feed confirms nothing while its events wait for the reply.
   */
  private static final long LISTING_TIMEOUT_NS = 400_000_000;

  private RemovalLister() {}

  @SuppressWarnings("FutureReturnValueIgnored")
  static void handleRequest(
      AdminClient admin, @Nullable ClusterMap map, WireReader request, ControlCallback reply) {
    List<Long> firstVersions = request.readList(WireReader::readVarLong);
    List<Long> lastVersions = request.readList(WireReader::readVarLong);
    int startIndex = request.readVarInt();
    List<PublishedVersion> observedVersions = request.readList(PublishedVersion::read);
    boolean requiresLastVersions = request.readBoolean();
    if (map == null || (requiresLastVersions && lacksVersions(map, lastVersions))) {
      reply.onFailure(ActorRemoval.OUTDATED_MAP_FAILURE + lastVersions);
      return;
    }
    readEdits(
            admin,
            map,
            archive -> ArchivedEdits.readEdits(archive, map, firstVersions, observedVersions))
        .thenApply(edits ->
            writePage(
                edits.listRemovals().stream()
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

  @SuppressWarnings("FutureReturnValueIgnored")
  private static CompletableFuture<ArchivedEdits> readEdits(
      AdminClient admin,
      ClusterMap map,
      Function<ArchiveClient, CompletableFuture<ArchivedEdits>> editReader) {
    ArchiveClient archive = new ArchiveClient(admin);
    CompletableFuture<List<Boolean>> listing =
        AdminClient.runForEach(
            map.getSites(),
            site -> SiteProbe.convertToReachability(archive.listRecords(List.of(site))));
    CompletableFuture<ArchivedEdits> result =
        listing.thenCompose(reachability ->
            reachability.contains(true)
                ? editReader.apply(archive)
                : CompletableFuture.failedFuture(
                    new IllegalStateException("no catalog is reachable")));
    admin
        .waitForDuration(LISTING_TIMEOUT_NS)
        .thenRun(() -> {
          if (!listing.isDone()) {
            editReader
                .apply(archive.copyListing())
                .thenAccept(edits -> {
                  if (edits.isComplete()) {
                    result.complete(edits);
                  }
                });
          }
        });
    return result;
  }

  private static boolean lacksVersions(ClusterMap map, List<Long> versions) {
    return map.getSites().stream()
        .anyMatch(
            site -> site.topologyVersion() < ActorRemoval.getVersion(versions, site.getIndex()));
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
