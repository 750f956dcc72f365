package io.tieline.engine.timeline;

import io.tieline.engine.recording.FormerLinks;
import io.tieline.engine.recording.FormerLinks.DepartedView;
import io.tieline.engine.recording.FormerLinks.MovedSource;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Completes a scope of present views with the owners' {@link FormerLinks}. A removed view stays
 * below its last parents, and all events of a source belong to its present parent.
 */
final class FormerLinkRead {
  static final OwnerCalls.Method METHOD =
      new OwnerCalls.Method(
          "partition.former-links", false, (recording, scope, _) -> startRead(recording, scope));

  /** A view's departure from some partition, in one change of a site. */
  private record Departure(int siteIndex, long key, long topologyVersion) {}

  private final Set<Departure> removals = new HashSet<>();
  private final Set<Departure> departuresFromScope = new HashSet<>();
  private final List<Long> sourceKeys = new ArrayList<>();

  private FormerLinkRead() {}

  /** It asks again while removed views are found, because those may have had further actors. */
  static CompletableFuture<Scope> completeScope(OwnerCalls calls, ClusterMap map, Scope views) {
    FormerLinkRead read = new FormerLinkRead();
    return calls
        .callOwners(map, METHOD, views, 0, _ -> new WireWriter(), read::addReply)
        .thenCompose(unreachableSites -> {
          Scope scope = new Scope(views.keys(), views.digest(), unreachableSites);
          read.removals.retainAll(read.departuresFromScope);
          return read.removals.isEmpty()
              ? CompletableFuture.completedFuture(
                  scope.addKeys(read.sourceKeys.stream().mapToLong(Long::longValue)))
              : completeScope(
                  calls, map, scope.addKeys(read.removals.stream().mapToLong(Departure::key)));
        });
  }

  private void addReply(int partitionId, WireReader reply) {
    int siteIndex = PartitionInfo.getSiteIndex(partitionId);
    for (Set<Departure> departures : List.of(removals, departuresFromScope)) {
      departures.addAll(
          reply.readList(input -> new Departure(siteIndex, input.readLong(), input.readVarLong())));
    }
    sourceKeys.addAll(reply.readList(WireReader::readLong));
  }

  private static CompletableFuture<WireWriter> startRead(OwnedRecording recording, Scope scope) {
    FormerLinks.Snapshot links = recording.graph().getRecording().getFormerLinks().getSnapshot();
    WireWriter reply = new WireWriter();
    CompletableFuture<WireWriter> result = new CompletableFuture<>();
    recording
        .queue()
        .runFirstJob(
            _ -> {
              writeReply(links, scope, reply);
              return true;
            },
            _ -> result.complete(reply));
    return result;
  }

  private static void writeReply(FormerLinks.Snapshot links, Scope scope, WireWriter reply) {
    List<DepartedView> views =
        links.views().stream().filter(view -> !scope.containsKey(view.key())).toList();
    writeViews(reply, views.stream().filter(DepartedView::removed));
    writeViews(
        reply,
        views.stream().filter(view -> view.parentKeys().stream().anyMatch(scope::containsKey)));
    List<Long> keys = new ArrayList<>();
    for (MovedSource source : links.sources()) {
      boolean inside = scope.containsKey(source.parentKey());
      if (source.formerParentKeys().stream().anyMatch(key -> scope.containsKey(key) != inside)) {
        keys.add(inside ? source.key() : ~source.key());
      }
    }
    reply.writeList(keys, WireWriter::writeLong);
  }

  private static void writeViews(WireWriter reply, Stream<DepartedView> views) {
    reply.writeList(
        views.toList(),
        (writer, view) -> writer.writeLong(view.key()).writeVarLong(view.topologyVersion()));
  }
}
