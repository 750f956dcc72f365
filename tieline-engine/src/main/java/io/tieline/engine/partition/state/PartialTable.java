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
import java.util.TreeMap;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * The {@link Partial}s of a partition's views. Their set follows from the links alone.
 *
 * <p>Until its first row arrives, a partial is computed from its members' rows in the {@link
 * ViewTable}. Those are empty, unless a member has just left this partition or release 0.1.0 has
 * logged its row.
 */
public final class PartialTable {
  private final ViewTable views;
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

  /** Creates the partials, once the {@link ViewTable} has all views. */
  void indexLinks() {
    for (int parent = 0; parent < views.getCount(); parent++) {
      if (views.getNode(parent).inputs().isEmpty()) {
        continue;
      }
      Map<Long, List<Integer>> inputsByOrigin = new TreeMap<>();
      for (int input : views.getNode(parent).inputs()) {
        ViewNode node = views.getNode(input);
        if (node.isRemote()) {
          inputsByOrigin
              .computeIfAbsent(
                  (long) node.remotePartitionId() << Integer.SIZE | node.typeIndex(),
                  key -> new ArrayList<>())
              .add(input);
        }
      }
      for (List<Integer> inputs : inputsByOrigin.values()) {
        addPartials(parent, inputs);
      }
    }
  }

  private void addPartials(int parent, List<Integer> inputs) {
    inputs.sort(Comparator.comparing(input -> views.getNode(input).address().id()));
    List<String> ids = inputs.stream().map(input -> views.getNode(input).address().id()).toList();
    ViewNode first = views.getNode(inputs.getFirst());
    String memberType = first.address().type();
    for (int start = 0; start < ids.size(); ) {
      int end =
          start
              + Math.max(
                  1, PartialAddress.countFittingIds(memberType, ids.subList(start, ids.size())));
      Partial partial =
          new Partial(
              partials.size(),
              parent,
              inputs.subList(start, end).stream().mapToInt(input -> input).toArray(),
              first.remotePartitionId(),
              new PartialAddress(
                      views.getNode(parent).address().type(), memberType, ids.subList(start, end))
                  .encode());
      partials.add(partial);
      partialsByParent.computeIfAbsent(parent, key -> new ArrayList<>()).add(partial);
      start = end;
    }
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
   * Continues the partials of the graph before an edit. One whose members have changed holds its
   * predecessor's row, which agrees with no topology.
   *
   * @return the views that have a partial which their earlier proofs do not cover
   */
  BitSet continueFrom(PartialTable former) {
    BitSet unprovenViews = new BitSet();
    for (Partial partial : partials) {
      int formerParent = former.views.findOwnedView(views.getNode(partial.parent).address());
      ViewNode member = views.getNode(partial.getFirstMember());
      int position = listChunks(partial.parent, member).indexOf(partial);
      List<Partial> candidates = former.listChunks(formerParent, member);
      Partial predecessor = position < candidates.size() ? candidates.get(position) : null;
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
    return unprovenViews;
  }

  /** Lists the partials of {@code parent} that have the partition and type of {@code member}. */
  private List<Partial> listChunks(int parent, ViewNode member) {
    return listPartials(parent).stream()
        .filter(partial ->
            partial.getPartitionId() == member.remotePartitionId()
                && views.getNode(partial.getFirstMember()).typeIndex() == member.typeIndex())
        .toList();
  }
}
