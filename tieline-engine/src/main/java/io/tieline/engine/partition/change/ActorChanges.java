package io.tieline.engine.partition.change;

import io.tieline.api.ActorAddress;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The actors that one edit has given to a partition, and taken from it.
 *
 * @param baseVersion the partition's edit version before that edit
 */
public record ActorChanges(
    long baseVersion, List<ActorAddress> addedActors, List<ActorAddress> removedActors) {
  private static final int MAX_ACTOR_COUNT = 8_192;

  /**
   * Returns null for a reconciliation and for a large edit.
   *
   * @param isOwned whether the partition has an actor before {@code edit}
   */
  public static @Nullable ActorChanges create(
      long baseVersion, PartitionEdit edit, Predicate<ActorAddress> isOwned) {
    long namedCount =
        edit.departures().size()
            + edit.views().stream().mapToLong(view -> 1 + view.sourceIds().size()).sum();
    if (edit.recovery() != null || namedCount > MAX_ACTOR_COUNT) {
      return null;
    }
    return new ActorChanges(
        baseVersion,
        edit.views().stream()
            .flatMap(view -> view.listOwnedActors().stream())
            .filter(isOwned.negate())
            .toList(),
        edit.departures().stream().map(PartitionEdit.Move::address).toList());
  }
}
