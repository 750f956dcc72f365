package io.tieline.core.topology;

import io.tieline.api.ActorAddress;
import io.tieline.core.partition.change.ChangeSchedule;
import io.tieline.core.partition.change.PartitionEdit;
import io.tieline.core.partition.change.PartitionEdit.Departure;
import io.tieline.core.partition.change.PartitionTopology;
import io.tieline.core.partition.change.ViewEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Collects the edit of one partition. Add views in an order in which inputs come first. */
final class EditBuilder {
  private final List<ViewEntry> oldViews;
  private final Map<ActorAddress, Integer> oldPositions = new HashMap<>();
  private final List<ViewEntry> views = new ArrayList<>();
  private final Map<ActorAddress, Integer> positions = new HashMap<>();
  private final List<Departure> departures = new ArrayList<>();
  private final List<ActorAddress> arrivals = new ArrayList<>();
  private boolean changed;
  private boolean gainsActors;

  EditBuilder(PartitionTopology topology) {
    oldViews = topology.views();
    oldViews.forEach(view -> oldPositions.put(view.address(), oldPositions.size()));
  }

  /** Returns the present entry of a view or remote input, or null. */
  @Nullable ViewEntry findOldEntry(ActorAddress address) {
    Integer position = oldPositions.get(address);
    return position == null ? null : oldViews.get(position);
  }

  /** Returns whether {@code view}, a present entry, links exactly {@code inputs}. */
  boolean hasInputs(ViewEntry view, List<ActorAddress> inputs) {
    return view.inputs().stream()
        .map(input -> oldViews.get(input).address())
        .collect(Collectors.toSet())
        .equals(new HashSet<>(inputs));
  }

  /** Returns the position of an input, which is added as a remote input unless it is there. */
  int linkInput(ActorAddress address, int partitionId, long topologyVersion) {
    if (!positions.containsKey(address)) {
      addView(
          new ViewEntry(
              address, partitionId, topologyVersion, List.of(), List.of(), "", List.of()));
    }
    return Objects.requireNonNull(positions.get(address));
  }

  void addView(ViewEntry view) {
    positions.put(view.address(), views.size());
    views.add(view);
  }

  void markChanged() {
    changed = true;
  }

  /** Records an actor that is new to the partition, with or without an earlier state. */
  void addActor(ActorAddress address, boolean imported) {
    gainsActors = true;
    if (imported) {
      arrivals.add(address);
    }
  }

  void addDeparture(ActorAddress address, int destinationId) {
    changed = true;
    departures.add(new Departure(address, destinationId));
  }

  boolean isChanged() {
    return changed;
  }

  PartitionEdit createEdit(long minimumVersion) {
    return new PartitionEdit(
        views, departures, arrivals, gainsActors ? minimumVersion : 0, ChangeSchedule.EMPTY);
  }
}
