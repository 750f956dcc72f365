package io.tieline.engine.topology.commit;

import io.tieline.protocol.cluster.ClusterMap;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Runs one attempt of a task at a time. An attempt from before a site's new epoch does not count,
 * because it may be waiting for nodes that are lost.
 */
public final class ExclusiveRun {
  /** For each running attempt, the sum of the epochs in its map. */
  private final Set<Long> epochSums = new HashSet<>();

  @SuppressWarnings("FutureReturnValueIgnored")
  public void startIfIdle(ClusterMap map, Supplier<CompletableFuture<?>> attempt) {
    long epochSum = map.getSites().stream().mapToLong(site -> site.epoch().number()).sum();
    if (epochSums.add(epochSum)) {
      attempt.get().whenComplete((result, failure) -> epochSums.remove(epochSum));
    }
  }
}
