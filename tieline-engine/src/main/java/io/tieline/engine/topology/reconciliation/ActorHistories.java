package io.tieline.engine.topology.reconciliation;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.change.EditRecovery;
import io.tieline.engine.partition.change.PartitionEdit;
import io.tieline.engine.partition.change.ViewEntry;
import io.tieline.engine.partition.replica.ExportedStates;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the missed edits did to each actor's state. The final location does not show that: an actor
 * can leave a partition and return with a newer state, or be removed and added again without any.
 */
final class ActorHistories {
  private record Copy(ActorAddress actor, int partitionId) {}

  /**
   * The newest state that the archives have of an actor. {@code bytes} is empty if the change
   * {@code version} created the actor.
   */
  @SuppressWarnings("ArrayRecordComponent")
  record BaseState(long version, byte[] bytes) {
    boolean isEmpty() {
      return bytes.length == 0;
    }
  }

  private final Map<ActorAddress, BaseState> baseStates = new HashMap<>();
  private final Map<ActorAddress, Long> creationVersions = new HashMap<>();

  /** The change with which the copy that a partition has, if any, stopped being current. */
  private final Map<Copy, Long> departureVersions = new HashMap<>();

  /** The actors that a partition has gained in the edits so far. */
  private final Set<Copy> gainedCopies = new HashSet<>();

  private final Set<Copy> departedCopies = new HashSet<>();
  private final Map<ActorAddress, Long> deletionVersions = new HashMap<>();

  /** The last change in which each actor came from another site. */
  private final Map<ActorAddress, Long> importVersions = new HashMap<>();

  /** Whether a partition has an actor after the edits so far, if they name it. */
  private final Map<Copy, Boolean> presenceByCopy = new HashMap<>();

  private final BiPredicate<ActorAddress, Integer> hasCopy;

  /**
   * Follows the actors through {@code edits}.
   *
   * @param edits in ascending order of their versions
   * @param exports the archived states of {@code edits}
   * @param hasCopy whether a partition has an actor before {@code edits}
   */
  ActorHistories(
      List<PartitionEdit> edits,
      List<MissedEdits.Export> exports,
      BiPredicate<ActorAddress, Integer> hasCopy) {
    this.hasCopy = hasCopy;
    edits.forEach(this::followEdit);
    creationVersions.forEach(
        (actor, version) -> baseStates.put(actor, new BaseState(version, new byte[0])));
    for (MissedEdits.Export export : exports) {
      ExportedStates.forEachState(
          export.bytes(),
          (actor, bytes) ->
              baseStates.merge(
                  actor,
                  new BaseState(export.version(), bytes),
                  (known, exported) -> exported.version() >= known.version() ? exported : known));
    }
  }

  private void followEdit(PartitionEdit edit) {
    long version = edit.versions().editVersion();
    edit.listDepartingActors()
        .forEach(actor -> removeCopy(new Copy(actor, edit.partitionId()), version));
    edit.listDeletedActors().forEach(actor -> deletionVersions.put(actor, version));
    edit.selectActors(edit.arrivals(), true).forEach(actor -> importVersions.put(actor, version));
    Set<ActorAddress> statefulActors = new HashSet<>(edit.listArrivingActors());
    EditRecovery recovery = edit.recovery();
    if (recovery != null) {
      // A reconciliation stands for earlier edits, with which these actors had left.
      Stream.concat(statefulActors.stream(), recovery.replacedActors().stream())
          .forEach(actor -> removeCopy(new Copy(actor, edit.partitionId()), version - 1));
      statefulActors.addAll(recovery.unarchivedActors());
      recovery
          .states()
          .forEach(chunk ->
              ExportedStates.forEachState(chunk, (actor, bytes) -> statefulActors.add(actor)));
    }
    for (ViewEntry view : edit.views()) {
      for (ActorAddress actor : view.listOwnedActors()) {
        Copy copy = new Copy(actor, edit.partitionId());
        if (!presenceByCopy.getOrDefault(copy, hasCopy.test(actor, edit.partitionId()))) {
          presenceByCopy.put(copy, true);
          gainedCopies.add(copy);
          if (!statefulActors.contains(actor)) {
            creationVersions.put(actor, version);
          }
        }
      }
    }
  }

  private void removeCopy(Copy copy, long version) {
    presenceByCopy.put(copy, false);
    departedCopies.add(copy);
    if (!gainedCopies.contains(copy)) {
      departureVersions.put(copy, version);
    }
  }

  /**
   * Returns null if the actor's state is from before the edits, and none of them has archived it.
   */
  @Nullable BaseState findBaseState(ActorAddress actor) {
    return baseStates.get(actor);
  }

  /** Returns whether the actor was deleted or created when it left the partition, or later. */
  boolean isRecreated(ActorAddress actor, int partitionId) {
    long departureVersion = getDepartureVersion(actor, partitionId);
    return creationVersions.getOrDefault(actor, 0L) > departureVersion
        || deletionVersions.getOrDefault(actor, 0L) >= departureVersion;
  }

  /**
   * Returns whether the actor has been in another site since it left the partition. That site may
   * have recreated it.
   */
  boolean hasReturned(ActorAddress actor, int partitionId) {
    return importVersions.getOrDefault(actor, 0L) > getDepartureVersion(actor, partitionId);
  }

  /** Returns whether the partition's copy was deleted, or {@link #findBaseState} is newer. */
  boolean isSuperseded(ActorAddress actor, int partitionId) {
    BaseState base = baseStates.get(actor);
    return isRecreated(actor, partitionId)
        || (base != null && base.version() > getDepartureVersion(actor, partitionId));
  }

  /** Returns whether any edit takes the actor from the partition. */
  boolean hasLeft(ActorAddress actor, int partitionId) {
    return departedCopies.contains(new Copy(actor, partitionId));
  }

  private long getDepartureVersion(ActorAddress actor, int partitionId) {
    return departureVersions.getOrDefault(new Copy(actor, partitionId), Long.MAX_VALUE);
  }
}
