package io.tieline.engine.partition.state;

import io.tieline.engine.partition.state.Partial.Status;
import io.tieline.protocol.link.PartialAddress;
import io.tieline.protocol.link.PartialLayout;
import io.tieline.protocol.link.RowLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * The {@link Partial}s of a partition's views. Their set follows from the links alone.
 *
 * <p>Until its first row arrives, a partial is computed from its members' rows in the {@link
 * ViewTable}. Those are empty, unless a member has just left this partition or release 0.1.0 has
 * logged its row.
 */
public final class PartialTable {
  /**
   * The remote inputs of one parent that have one partition and type. Its order is that of the
   * partials.
   */
  record Group(int parent, int partitionId, int typeIndex) implements Comparable<Group> {
    static Group create(int parent, ViewNode input) {
      return new Group(parent, input.remotePartitionId(), input.typeIndex());
    }

    @Override
    public int compareTo(Group other) {
      if (parent != other.parent) {
        return Integer.compare(parent, other.parent);
      }
      return partitionId != other.partitionId
          ? Integer.compare(partitionId, other.partitionId)
          : Integer.compare(typeIndex, other.typeIndex);
    }
  }

  private final ViewTable views;

  /** A group has several partials if the ids of its members do not fit into one address. */
  private final Map<Group, List<Partial>> partialsByGroup = new TreeMap<>();

  private final List<Partial> partials = new ArrayList<>();
  private final Int2ObjectHashMap<List<Partial>> partialsByParent = new Int2ObjectHashMap<>();

  PartialTable(ViewTable views) {
    this.views = views;
  }

  public List<Partial> listPartials() {
    return partials;
  }

  public List<Partial> listPartials(int parent) {
    return partialsByParent.getOrDefault(parent, List.of());
  }

  /** Returns the {@link PartialLayout#TOPOLOGY_DIGEST} that the partial's parent expects. */
  public long computeExpectedDigest(Partial partial) {
    return Combiner.computeDigest(partial.members, member -> views.topologyVersions[member]);
  }

  /** Returns the length that this partition's application gives the partials of {@code parent}. */
  public int getRowLength(int parent) {
    return PartialLayout.getFieldIndex(views.getLayout(parent).fieldCount());
  }

  /** Adds {@code row} to {@code sum}, which has other members of {@code partial}. */
  public void addRow(Partial partial, long[] row, long[] sum) {
    ViewLayout layout = views.getLayout(partial.parent);
    for (int index = 0; index < RowLayout.FIRST_FIELD; index++) {
      sum[index] += row[index];
    }
    for (int field = 0; field < layout.fieldCount(); field++) {
      int index = PartialLayout.getFieldIndex(field);
      long ifStale =
          layout.combineValues(field, sum[index] + sum[index + 1], row[index] + row[index + 1]);
      sum[index] = layout.combineValues(field, sum[index], row[index]);
      sum[index + 1] = ifStale - sum[index];
    }
  }

  /** Creates the partials, once the {@link ViewTable} has all views. */
  void indexLinks() {
    for (int parent : views.getLinks().getAllParents()) {
      groupInputs(parent, group -> true)
          .forEach(
              (group, inputs) -> partialsByGroup.put(group, createPartials(group.parent, inputs)));
    }
    numberPartials();
  }

  /**
   * Replaces the partials of {@code groups}, whose members an edit in place has changed.
   *
   * @return the views that have a partial which their earlier proofs do not cover
   */
  BitSet relinkGroups(Set<Group> groups) {
    BitSet unprovenViews = new BitSet();
    Map<Group, List<Integer>> inputsByGroup = new TreeMap<>();
    groups.stream()
        .mapToInt(Group::parent)
        .distinct()
        .forEach(parent -> inputsByGroup.putAll(groupInputs(parent, groups::contains)));
    partialsByGroup
        .keySet()
        .removeIf(group -> groups.contains(group) && !inputsByGroup.containsKey(group));
    inputsByGroup.forEach((group, inputs) -> {
      List<Partial> chunks = createPartials(group.parent, inputs);
      continueChunks(chunks, partialsByGroup.getOrDefault(group, List.of()), unprovenViews);
      partialsByGroup.put(group, chunks);
    });
    numberPartials();
    return unprovenViews;
  }

  private Map<Group, List<Integer>> groupInputs(int parent, Predicate<Group> filter) {
    Map<Group, List<Integer>> inputsByGroup = new TreeMap<>();
    views
        .getNode(parent)
        .inputs()
        .forEachInt(input -> {
          ViewNode node = views.getNode(input);
          Group group = Group.create(parent, node);
          if (node.isRemote() && filter.test(group)) {
            inputsByGroup.computeIfAbsent(group, _ -> new ArrayList<>()).add(input);
          }
        });
    return inputsByGroup;
  }

  private void numberPartials() {
    partials.clear();
    partialsByParent.clear();
    for (List<Partial> chunks : partialsByGroup.values()) {
      for (Partial partial : chunks) {
        partial.index = partials.size();
        partials.add(partial);
        partialsByParent.computeIfAbsent(partial.parent, _ -> new ArrayList<>()).add(partial);
      }
    }
  }

  private List<Partial> createPartials(int parent, List<Integer> inputs) {
    List<Partial> chunks = new ArrayList<>();
    inputs.sort(Comparator.comparing(input -> views.getNode(input).address().id()));
    List<String> ids = inputs.stream().map(input -> views.getNode(input).address().id()).toList();
    ViewNode first = views.getNode(inputs.getFirst());
    String memberType = first.address().type();
    for (int start = 0; start < ids.size(); ) {
      int end =
          start
              + Math.max(
                  1, PartialAddress.countFittingIds(memberType, ids.subList(start, ids.size())));
      chunks.add(
          new Partial(
              0,
              parent,
              inputs.subList(start, end).stream().mapToInt(input -> input).toArray(),
              first.remotePartitionId(),
              new PartialAddress(
                      views.getNode(parent).address().type(), memberType, ids.subList(start, end))
                  .encode()));
      start = end;
    }
    return chunks;
  }

  /** Sets the row and the status of a partial that its parent has not accumulated. */
  void computeLocally(Partial partial) {
    Combiner combiner = new Combiner(views, views.getLayout(partial.parent), partial.members, true);
    Throwable failure = combiner.updateRow();
    if (failure != null) {
      throw new IllegalStateException(
          views.getNode(partial.parent).address() + " cannot add its inputs: " + failure, failure);
    }
    long[] row = new long[PartialLayout.MAX_LENGTH];
    partial.row = Arrays.copyOf(row, combiner.readRow(row));
    long staleCount = combiner.streamMembers().filter(views::isStale).count();
    Status cutStatus = staleCount == partial.members.length ? Status.LINK_CUT : Status.INPUT_CUT;
    partial.status = staleCount == 0 ? Status.FRESH : cutStatus;
  }

  /**
   * Continues the partials of the graph that a {@link GraphEditor} replaces.
   *
   * @return the views that have a partial which their earlier proofs do not cover
   */
  BitSet continueFrom(PartialTable former) {
    BitSet unprovenViews = new BitSet();
    partialsByGroup.forEach((group, chunks) -> {
      int formerParent = former.views.findOwnedView(views.getNode(group.parent).address());
      Group formerGroup = new Group(formerParent, group.partitionId, group.typeIndex);
      continueChunks(
          chunks, former.partialsByGroup.getOrDefault(formerGroup, List.of()), unprovenViews);
    });
    return unprovenViews;
  }

  /**
   * A partial whose members have changed holds its predecessor's row, which agrees with no
   * topology.
   */
  private void continueChunks(
      List<Partial> chunks, List<Partial> formerChunks, BitSet unprovenViews) {
    for (int position = 0; position < chunks.size(); position++) {
      Partial partial = chunks.get(position);
      Partial predecessor = position < formerChunks.size() ? formerChunks.get(position) : null;
      boolean unchanged =
          predecessor != null && predecessor.getAddress().equals(partial.getAddress());
      if (predecessor != null) {
        partial.copyState(predecessor);
      }
      if (partial.computedLocally) {
        computeLocally(partial);
      } else if (!unchanged) {
        partial.version = 0;
        partial.row[PartialLayout.TOPOLOGY_DIGEST] = RowLayout.MIXED_TOPOLOGY;
        unprovenViews.set(partial.parent);
      }
    }
  }
}
