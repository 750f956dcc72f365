package io.tieline.engine.timeline;

import io.tieline.api.ActorAddress;
import io.tieline.api.ViewDefinition;
import io.tieline.engine.partition.state.ViewTable;
import io.tieline.engine.recording.EventRows;
import io.tieline.engine.recording.FormerLinks;
import io.tieline.engine.recording.FormerLinks.DepartedView;
import io.tieline.engine.recording.FormerLinks.MovedSource;
import io.tieline.engine.recording.FormerLinks.SourceRemoval;
import io.tieline.engine.timeline.Scope.Incarnation;
import io.tieline.engine.timeline.Scope.Membership;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/**
 * Completes a scope of present views with the owners' {@link FormerLinks}. Each actor's events
 * belong to its last parents: the present ones, or those at its removal. An actor whose id is used
 * again is another {@link Incarnation}, except for the root of the scope, which has all of its id.
 */
final class FormerLinkRead {
  /** The argument is {@link #siblingKeys}. */
  static final OwnerCalls.Method METHOD =
      new OwnerCalls.Method(
          "partition.former-links",
          false,
          (owner, scope, request) -> {
            Set<Long> siblingKeys = Set.copyOf(request.readList(WireReader::readLong));
            return startRead(
                owner, scope, (links, _, reply) -> writeLinks(links, scope, siblingKeys, reply));
          });

  /** Lists the keys of the scope whose views the partition owns. */
  static final OwnerCalls.Method PRESENCE_METHOD =
      new OwnerCalls.Method(
          "partition.present-views",
          false,
          (recording, scope, _) ->
              CompletableFuture.completedFuture(
                  writePresentKeys(recording.graph().getViews(), scope)));

  /** Lists the removals of the sources that the scope names. */
  static final OwnerCalls.Method REMOVAL_METHOD =
      createMethod("partition.removed-sources", FormerLinkRead::writeSourceRemovals);

  /** Runs outside the loop. */
  private interface ReplyWriter {
    void writeReply(FormerLinks.Snapshot links, Scope scope, WireWriter reply);
  }

  /** A view's departure from some partition, in one change of a site. */
  private record Departure(int siteIndex, long key, long topologyVersion) {}

  private record Removal(Departure departure, long endMs) {}

  private final OwnerCalls calls;
  private final ClusterMap map;
  private final Scope presentViews;
  private final long rootKey;

  /** The present views of the root's type that have none of its local views. */
  private final List<Long> siblingKeys;

  private final Map<Long, Set<Removal>> removalsByKey = new HashMap<>();
  private final Map<Departure, Set<Long>> parentKeys = new HashMap<>();
  private final Set<Removal> includedRemovals = new HashSet<>();
  private final Set<Long> unusedKeys = new HashSet<>();
  private final Set<Integer> partitionsWithRemovedSources = new HashSet<>();

  // The moved sources, by the replies of the last round.
  private final List<Long> sourceKeys = new ArrayList<>();
  private final List<Incarnation> removedSources = new ArrayList<>();

  FormerLinkRead(OwnerCalls calls, ClusterMap map, Scope presentViews, ActorAddress root) {
    this.calls = calls;
    this.map = map;
    this.presentViews = presentViews;
    rootKey = EventRows.computeKey(root.toString());
    siblingKeys = listSiblingKeys(map, root);
  }

  private static List<Long> listSiblingKeys(ClusterMap map, ActorAddress root) {
    List<String> rootNames =
        map.listLocalViews(root).stream().map(local -> local.address().toString()).toList();
    return rootNames.isEmpty()
        ? List.of()
        : map.getSites().stream()
            .flatMap(site -> site.pinnedViews().stream())
            .filter(view -> view.address().type().equals(root.type()))
            .filter(view -> {
              List<String> names = view.attributes().get(ViewDefinition.LOCAL_VIEWS);
              return names != null && Collections.disjoint(names, rootNames);
            })
            .map(view -> EventRows.computeKey(view.address().toString()))
            .toList();
  }

  CompletableFuture<Scope> completeScope() {
    return runRound(presentViews);
  }

  /** It asks again while removed views are found, because those may have had further actors. */
  private CompletableFuture<Scope> runRound(Scope views) {
    sourceKeys.clear();
    removedSources.clear();
    return calls
        .callOwners(
            map,
            METHOD,
            views,
            0,
            _ -> new WireWriter().writeList(siblingKeys, WireWriter::writeLong),
            this::addReply)
        .thenCompose(this::findUnusedKeys)
        .thenCompose(unreachableSites -> {
          Scope found = addRemovedViews(presentViews.withUnreachableSites(unreachableSites));
          return found.digest() == views.digest() ? addSources(found) : runRound(found);
        });
  }

  private void addReply(int partitionId, WireReader reply) {
    for (DepartedView view : reply.readList(DepartedView::read)) {
      Departure departure =
          new Departure(
              PartitionInfo.getSiteIndex(partitionId), view.key(), view.topologyVersion());
      parentKeys.computeIfAbsent(departure, _ -> new HashSet<>()).addAll(view.parentKeys());
      if (view.removed() && view.key() != rootKey) {
        removalsByKey
            .computeIfAbsent(view.key(), _ -> new HashSet<>())
            .add(new Removal(departure, view.unixMs()));
      }
    }
    sourceKeys.addAll(reply.readList(WireReader::readLong));
    removedSources.addAll(reply.readList(Incarnation::read));
    if (reply.readBoolean()) {
      partitionsWithRemovedSources.add(partitionId);
    }
  }

  /** Includes further removed views, and asks the owners whether their ids are in use. */
  private CompletableFuture<List<String>> findUnusedKeys(List<String> unreachableSites) {
    List<Removal> found = new ArrayList<>();
    // Each pass can find the children of a view that the previous one has included.
    while (found.addAll(listFurtherRemovals())) {
      includedRemovals.addAll(found);
    }
    long[] keys =
        found.stream()
            .mapToLong(removal -> removal.departure().key())
            .filter(key -> !presentViews.containsKey(key))
            .toArray();
    Arrays.stream(keys).forEach(unusedKeys::add);
    return keys.length == 0
        ? CompletableFuture.completedFuture(unreachableSites)
        : calls.callOwners(
            map,
            PRESENCE_METHOD,
            Scope.create(Arrays.stream(keys), unreachableSites),
            0,
            _ -> new WireWriter(),
            (_, reply) -> reply.readList(WireReader::readLong).forEach(unusedKeys::remove));
  }

  private List<Removal> listFurtherRemovals() {
    return removalsByKey.values().stream()
        .flatMap(Set::stream)
        .filter(removal ->
            !includedRemovals.contains(removal) && hasIncludedParent(removal.departure()))
        .toList();
  }

  /**
   * The last incarnation of an unused id has no end, so an id needs incarnations only if they
   * differ. Otherwise the scope would name every source that has left a replaced view.
   */
  private Scope addRemovedViews(Scope views) {
    LongStream.Builder keys = LongStream.builder();
    List<Incarnation> incarnations = new ArrayList<>();
    removalsByKey.forEach((key, removals) -> {
      Removal last = Collections.max(removals, Comparator.comparingLong(Removal::endMs));
      boolean includesKey =
          views.containsKey(key) || (unusedKeys.contains(key) && includedRemovals.contains(last));
      if (includesKey) {
        keys.add(key);
      }
      if (removals.stream().anyMatch(each -> includedRemovals.contains(each) != includesKey)) {
        for (Removal removal : removals) {
          boolean included = includedRemovals.contains(removal);
          incarnations.add(
              new Incarnation(
                  key, removal.endMs(), included ? Membership.INCLUDED : Membership.BY_PARENT));
        }
      }
    });
    return views.addActors(keys.build(), incarnations);
  }

  /**
   * It compares versions, because the partitions apply one change at different times. A view that a
   * sibling of the root has linked stays below that, even if another parent has moved to the root.
   */
  private boolean hasIncludedParent(Departure child) {
    Set<Long> keys = parentKeys.getOrDefault(child, Set.of());
    if (!keys.contains(rootKey) && siblingKeys.stream().anyMatch(keys::contains)) {
      return false;
    }
    return keys.stream()
        .anyMatch(key ->
            removalsByKey.getOrDefault(key, Set.of()).stream()
                .filter(parent -> parent.departure().topologyVersion() >= child.topologyVersion())
                .min(Comparator.comparingLong(Removal::endMs))
                .map(includedRemovals::contains)
                .orElse(presentViews.containsKey(key)));
  }

  /** A moved source has no events from before an earlier removal of its id, in any partition. */
  private CompletableFuture<Scope> addSources(Scope views) {
    Scope scope =
        views.addActors(
            sourceKeys.stream().mapToLong(Long::longValue),
            removedSources.stream().filter(source -> source.key() != rootKey).toList());
    if (scope.digest() == views.digest()) {
      return CompletableFuture.completedFuture(scope);
    }
    List<Incarnation> predecessors = new ArrayList<>();
    return calls
        .callOwners(
            map,
            REMOVAL_METHOD,
            scope,
            0,
            id -> partitionsWithRemovedSources.contains(id) ? new WireWriter() : null,
            (_, reply) -> predecessors.addAll(reply.readList(Incarnation::read)))
        .thenApply(unreachableSites -> {
          predecessors.removeIf(source -> source.key() == rootKey);
          return scope
              .withUnreachableSites(unreachableSites)
              .addActors(LongStream.empty(), predecessors);
        });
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

  private static OwnerCalls.Method createMethod(String name, ReplyWriter writer) {
    return new OwnerCalls.Method(name, false, (owner, scope, _) -> startRead(owner, scope, writer));
  }

  private static CompletableFuture<WireWriter> startRead(
      OwnedRecording recording, Scope scope, ReplyWriter writer) {
    FormerLinks.Snapshot links = recording.graph().getRecording().getFormerLinks().getSnapshot();
    WireWriter reply = new WireWriter();
    CompletableFuture<WireWriter> result = new CompletableFuture<>();
    recording
        .queue()
        .runFirstJob(
            _ -> {
              writer.writeReply(links, scope, reply);
              return true;
            },
            _ -> result.complete(reply));
    return result;
  }

  private static void writeLinks(
      FormerLinks.Snapshot links, Scope scope, Set<Long> siblingKeys, WireWriter reply) {
    reply.writeList(
        links.views().stream()
            .filter(view ->
                view.removed()
                    || view.parentKeys().stream()
                        .anyMatch(key -> namesKey(scope, key) || siblingKeys.contains(key)))
            .toList(),
        (writer, view) -> view.write(writer));
    List<Long> keys = new ArrayList<>();
    for (MovedSource source : links.sources()) {
      boolean included = scope.containsKey(source.parentKey());
      if (mayDifferFromParents(scope, source, included)) {
        keys.add(included ? source.key() : ~source.key());
      }
    }
    reply.writeList(keys, WireWriter::writeLong);
    List<Incarnation> sources = new ArrayList<>();
    for (SourceRemoval removal : links.removals()) {
      for (MovedSource source : removal.movedSources()) {
        boolean included = scope.containsView(source.parentKey(), removal.unixMs());
        if (mayDifferFromParents(scope, source, included)) {
          sources.add(
              new Incarnation(
                  source.key(),
                  removal.unixMs(),
                  included ? Membership.INCLUDED : Membership.EXCLUDED));
        }
      }
    }
    reply.writeList(sources, Incarnation::write).writeBoolean(!links.removals().isEmpty());
  }

  private static boolean namesKey(Scope scope, long key) {
    return scope.containsKey(key) || scope.hasIncarnation(key);
  }

  /** Returns whether the parent in some event of the source may contradict {@code included}. */
  private static boolean mayDifferFromParents(Scope scope, MovedSource source, boolean included) {
    return scope.hasIncarnation(source.parentKey())
        || source.formerParentKeys().stream()
            .anyMatch(key -> scope.containsKey(key) != included || scope.hasIncarnation(key));
  }

  /** It omits the excluded incarnations, which the union with its reply would replace. */
  private static void writeSourceRemovals(
      FormerLinks.Snapshot links, Scope scope, WireWriter reply) {
    Set<Incarnation> listed = new HashSet<>(scope.incarnations());
    List<Incarnation> sources = new ArrayList<>();
    for (SourceRemoval removal : links.removals()) {
      for (long key : removal.keys()) {
        if ((namesKey(scope, key) || scope.containsKey(~key))
            && !listed.contains(new Incarnation(key, removal.unixMs(), Membership.EXCLUDED))) {
          sources.add(new Incarnation(key, removal.unixMs(), Membership.BY_PARENT));
        }
      }
    }
    reply.writeList(sources, Incarnation::write);
  }
}
