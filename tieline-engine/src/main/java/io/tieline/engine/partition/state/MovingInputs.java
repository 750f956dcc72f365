package io.tieline.engine.partition.state;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.change.PartitionEdit;
import io.tieline.engine.partition.change.SiteLink;
import io.tieline.engine.partition.change.ViewEntry;
import io.tieline.protocol.link.PartialAddress;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Divides the partials that a prepared edit replaces into <em>parts</em>: the members that have the
 * same partition before the edit, and the same partition after it. A partial from before the edit
 * is the sum of the parts with its origin, and one from after it of those with its destination.
 *
 * <p>This covers the views that keep their inputs, of which some only change their partition. The
 * planner lists every other ancestor of a moving view in {@link PartitionEdit#unprovenViews}. Such
 * an input has the same sources in both partitions, and they are frozen, so its last row at the
 * origin is also a row of the new topology.
 */
public final class MovingInputs {
  /** Each part takes a link. A view with more of them is withheld during the change instead. */
  private static final int MAX_PART_COUNT = 256;

  private static final int UNMOVED = Integer.MIN_VALUE;

  /**
   * A partial aggregate that {@code originId} serves until its activation.
   *
   * @param digest that of the members' topology versions before the edit
   * @param formerPartial the logged partial that has the members; null if this partition owns them
   */
  public record Part(
      int originId,
      int destinationId,
      ActorAddress address,
      long digest,
      int rowLength,
      @Nullable Partial formerPartial) {}

  /** A partial of {@code parent} from before or after the edit, and the parts that it sums. */
  public record Sum(int parent, int partitionId, ActorAddress address, List<Part> parts) {}

  private record PartKey(int typeIndex, int originId, int destinationId) {}

  private final ActorGraph graph;
  private final ViewTable views;
  private final int ownId;
  private final Int2IntHashMap destinationIds = new Int2IntHashMap(UNMOVED);
  private final List<Sum> sums = new ArrayList<>();

  private MovingInputs(ActorGraph graph, int ownId) {
    this.graph = graph;
    this.ownId = ownId;
    views = graph.getViews();
  }

  /** Lists the partials that {@code edit}, which is prepared and in place, removes or creates. */
  public static List<Sum> listSums(ActorGraph graph, PartitionEdit edit) {
    MovingInputs inputs = new MovingInputs(graph, edit.partitionId());
    inputs.selectParents(edit).stream().forEach(inputs::addSums);
    return inputs.sums;
  }

  private BitSet selectParents(PartitionEdit edit) {
    BitSet parents = new BitSet();
    BitSet excludedViews = (BitSet) views.unprovenViews.clone();
    excludedViews.or(views.arrivingViews);
    List<ActorAddress> excludedAddresses = new ArrayList<>(edit.unprovenViews());
    for (ViewEntry entry : edit.views()) {
      int view = views.findView(entry.address());
      if (view >= 0 && views.getNode(view).remotePartitionId() != entry.remotePartitionId()) {
        destinationIds.put(view, entry.isRemote() ? entry.remotePartitionId() : ownId);
        views.getNode(view).parents().forEachInt(parents::set);
      } else if (view >= 0 && views.topologyVersions[view] != entry.topologyVersion()) {
        views.getNode(view).parents().forEachInt(excludedViews::set);
      }
    }
    edit.departures().forEach(move -> excludedAddresses.add(move.address()));
    edit.linkChanges().removedLinks().forEach(link -> excludedAddresses.add(link.parent()));
    for (SiteLink link : edit.linkChanges().addedLinks()) {
      int input = views.findView(link.input());
      if (input < 0 || !views.getNode(input).parents().containsInt(views.findView(link.parent()))) {
        excludedAddresses.add(link.parent());
      }
    }
    excludedAddresses.stream()
        .mapToInt(views::findView)
        .filter(view -> view >= 0)
        .forEach(excludedViews::set);
    parents.andNot(excludedViews);
    return parents;
  }

  private void addSums(int parent) {
    Map<PartKey, List<Integer>> membersByKey = new LinkedHashMap<>();
    for (int input : views.getNode(parent).inputs().toIntArray()) {
      ViewNode node = views.getNode(input);
      int originId = node.isRemote() ? node.remotePartitionId() : ownId;
      membersByKey
          .computeIfAbsent(
              new PartKey(node.typeIndex(), originId, destinationIds.getOrDefault(input, originId)),
              _ -> new ArrayList<>())
          .add(input);
    }
    Set<Integer> changedIds = new HashSet<>();
    for (PartKey key : membersByKey.keySet()) {
      if (key.originId() != key.destinationId()) {
        changedIds.addAll(List.of(key.originId(), key.destinationId()));
      }
    }
    changedIds.remove(ownId);
    membersByKey
        .keySet()
        .removeIf(key ->
            !changedIds.contains(key.originId()) && !changedIds.contains(key.destinationId()));
    if (membersByKey.size() <= MAX_PART_COUNT) {
      Map<PartKey, Part> parts = new LinkedHashMap<>();
      membersByKey.forEach((key, members) -> parts.put(key, createPart(parent, key, members)));
      addSums(parent, membersByKey, parts, PartKey::originId);
      addSums(parent, membersByKey, parts, PartKey::destinationId);
    }
  }

  private Part createPart(int parent, PartKey key, List<Integer> members) {
    ActorAddress address = createAddress(parent, members).encode();
    return new Part(
        key.originId(),
        key.destinationId(),
        address,
        Combiner.computeDigest(
            members.stream().mapToInt(member -> member).toArray(),
            member -> views.topologyVersions[member]),
        graph.getPartials().getRowLength(parent),
        graph.getPartials().listPartials(parent).stream()
            .filter(partial ->
                partial.getPartitionId() == key.originId()
                    && views.getTypeIndex(partial.getFirstMember()) == key.typeIndex())
            .findFirst()
            .orElse(null));
  }

  /** Adds one sum for each type and each partition that {@code partitionGetter} returns. */
  private void addSums(
      int parent,
      Map<PartKey, List<Integer>> membersByKey,
      Map<PartKey, Part> parts,
      ToIntFunction<PartKey> partitionGetter) {
    Map<List<Integer>, List<PartKey>> keysByPartial = new LinkedHashMap<>();
    for (PartKey key : parts.keySet()) {
      keysByPartial
          .computeIfAbsent(
              List.of(partitionGetter.applyAsInt(key), key.typeIndex()), _ -> new ArrayList<>())
          .add(key);
    }
    for (List<PartKey> keys : keysByPartial.values()) {
      int partitionId = partitionGetter.applyAsInt(keys.getFirst());
      List<Integer> members = new ArrayList<>();
      keys.forEach(key -> members.addAll(membersByKey.getOrDefault(key, List.of())));
      PartialAddress address = createAddress(parent, members);
      // A partial that needs several addresses has no sum.
      if (partitionId != ownId
          && PartialAddress.countFittingIds(address.memberType(), address.memberIds())
              == members.size()) {
        sums.add(
            new Sum(parent, partitionId, address.encode(), keys.stream().map(parts::get).toList()));
      }
    }
  }

  /** Sorts {@code members} as a partial has them. */
  private PartialAddress createAddress(int parent, List<Integer> members) {
    members.sort(Comparator.comparing(member -> views.getNode(member).address().id()));
    return new PartialAddress(
        views.getNode(parent).address().type(),
        views.getNode(members.getFirst()).address().type(),
        members.stream().map(member -> views.getNode(member).address().id()).toList());
  }
}
