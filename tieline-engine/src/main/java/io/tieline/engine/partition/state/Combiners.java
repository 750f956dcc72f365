package io.tieline.engine.partition.state;

import io.tieline.protocol.link.PartialAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The partial aggregates that other partitions link. They exist at the owner, outside the log. */
public final class Combiners {
  private static final Combiner[] NONE = {};

  private final ActorGraph graph;

  /** Views with the same combiners share one array. */
  private Combiner[][] combinersByView = {};

  private final List<Combiner> changedCombiners = new ArrayList<>();

  Combiners(ActorGraph graph) {
    this.graph = graph;
  }

  /**
   * Starts to compute a partial; {@code listener} runs after each publication that changes it.
   * Returns null if the partition lacks the parent's type, or every member.
   */
  public @Nullable Combiner openCombiner(PartialAddress address, Runnable listener) {
    int typeIndex = graph.getSettings().findTypeIndex(address.parentType());
    if (typeIndex < 0 || graph.isSourceType(typeIndex)) {
      return null;
    }
    ViewTable views = graph.getViews();
    int[] members = views.findOwnedMembers(address);
    if (members.length == 0 && !address.memberIds().isEmpty()) {
      return null;
    }
    Combiner combiner =
        new Combiner(
            views,
            graph.types.getLayout(typeIndex),
            members,
            members.length == address.memberIds().size());
    combiner.listener = listener;
    int formerLength = combinersByView.length;
    if (formerLength < views.getCount()) {
      combinersByView = Arrays.copyOf(combinersByView, views.getCount());
      Arrays.fill(combinersByView, formerLength, views.getCount(), NONE);
    }
    replaceArrays(members, others -> Stream.concat(others, Stream.of(combiner)));
    return combiner;
  }

  public void closeCombiner(Combiner combiner) {
    replaceArrays(combiner.members, others -> others.filter(other -> other != combiner));
  }

  private void replaceArrays(int[] members, UnaryOperator<Stream<Combiner>> change) {
    IdentityHashMap<Combiner[], Combiner[]> replacements = new IdentityHashMap<>();
    for (int member : members) {
      combinersByView[member] =
          replacements.computeIfAbsent(
              combinersByView[member],
              others -> change.apply(Arrays.stream(others)).toArray(Combiner[]::new));
    }
  }

  /** Passes each partial that {@code view} is a member of. */
  public void forEachCombiner(int view, Consumer<Combiner> consumer) {
    for (Combiner combiner : getCombiners(view)) {
      consumer.accept(combiner);
    }
  }

  Combiner[] getCombiners(int view) {
    return view < combinersByView.length ? combinersByView[view] : NONE;
  }

  /** Call this while {@code view} is published; its rows differ at {@code changedMask}. */
  void replaceMember(int view, long changedMask, ViewInput oldRow, ViewInput newRow) {
    for (Combiner combiner : getCombiners(view)) {
      combiner.replaceMember(changedMask, oldRow, newRow);
      if (!combiner.changed) {
        combiner.changed = true;
        changedCombiners.add(combiner);
      }
    }
  }

  void notifyListeners() {
    for (Combiner combiner : changedCombiners) {
      combiner.changed = false;
      combiner.listener.run();
    }
    changedCombiners.clear();
  }
}
