package io.tieline.engine.timeline;

import io.tieline.engine.partition.state.ViewTable;
import io.tieline.engine.recording.EventRows;
import io.tieline.engine.recording.FormerLinks;
import io.tieline.engine.recording.FormerLinks.DepartedView;
import io.tieline.engine.recording.FormerLinks.MovedSource;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Completes a scope of present views with the owners' {@link FormerLinks}. A removed view stays
 * below its last parents until its id is used again, and all events of a source belong to its
 * present parent.
 */
final class FormerLinkRead {
  static final OwnerCalls.Method METHOD =
      new OwnerCalls.Method(
          "partition.former-links", false, (recording, scope, _) -> startRead(recording, scope));

  /** Lists the keys of the scope whose views the partition owns. */
  static final OwnerCalls.Method PRESENCE_METHOD =
      new OwnerCalls.Method(
          "partition.present-views",
          false,
          (recording, scope, _) ->
              CompletableFuture.completedFuture(
                  writePresentKeys(recording.graph().getViews(), scope)));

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
          return removePresentViews(calls, map, read.listRemovedKeys(), unreachableSites)
              .thenCompose(removed -> {
                Scope scope = new Scope(views.keys(), views.digest(), removed.unreachableSites());
                return removed.keys().length == 0
                    ? CompletableFuture.completedFuture(
                        scope.addKeys(read.sourceKeys.stream().mapToLong(Long::longValue)))
                    : completeScope(calls, map, scope.addKeys(Arrays.stream(removed.keys())));
              });
        });
  }

  /** Returns the views whose last removal took them from the scope. */
  private Set<Long> listRemovedKeys() {
    Map<Long, Long> lastVersions =
        removals.stream()
            .collect(Collectors.toMap(Departure::key, Departure::topologyVersion, Math::max));
    return removals.stream()
        .filter(departuresFromScope::contains)
        .filter(
            removal -> lastVersions.getOrDefault(removal.key(), 0L) == removal.topologyVersion())
        .map(Departure::key)
        .collect(Collectors.toCollection(HashSet::new));
  }

  /** A partition keeps the record of a removal, although another one may have added that id. */
  private static CompletableFuture<Scope> removePresentViews(
      OwnerCalls calls, ClusterMap map, Set<Long> keys, List<String> unreachableSites) {
    Scope candidates = Scope.create(keys.stream().mapToLong(Long::longValue), unreachableSites);
    if (keys.isEmpty()) {
      return CompletableFuture.completedFuture(candidates);
    }
    return calls
        .callOwners(
            map,
            PRESENCE_METHOD,
            candidates,
            0,
            _ -> new WireWriter(),
            (_, reply) -> reply.readList(WireReader::readLong).forEach(keys::remove))
        .thenApply(sites -> Scope.create(keys.stream().mapToLong(Long::longValue), sites));
  }

  private static WireWriter writePresentKeys(ViewTable views, Scope scope) {
    List<Long> keys =
        Arrays.stream(views.getOrder())
            .mapToObj(views::getNode)
            .filter(node -> !node.isRemote())
            .map(node -> EventRows.computeKey(node.address().toString()))
            .filter(scope::containsKey)
            .toList();
    return new WireWriter().writeList(keys, WireWriter::writeLong);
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
