package io.tieline.engine.topology.client;

import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Selects the sites that a change includes: those that the initiator reaches, and that reach each
 * other. The initiator may be on a network that reaches both sides of a cut, so the sites test
 * their own connections, and the home site decides the side.
 */
public final class SiteProbe {
  private record Pair(int firstIndex, int secondIndex) {}

  private final PartitionClient partitions;
  private final Set<Pair> cutPairs = new HashSet<>();

  public SiteProbe(PartitionClient partitions) {
    this.partitions = partitions;
  }

  /** Answers {@link TopologyMethods#PROBE_METHOD} on a node. */
  public static CompletableFuture<?> probeSite(AdminClient admin, ClusterMap map, int siteIndex) {
    return admin.findOwner(map, map.getSites().get(siteIndex).catalog());
  }

  /** Maps a failure that a heal may end to false, and success to true. */
  public static CompletableFuture<Boolean> convertToReachability(CompletableFuture<?> step) {
    return step.thenApply(ignored -> true)
        .exceptionallyCompose(failure ->
            AdminClient.unwrapFailure(failure) instanceof AdminException
                ? CompletableFuture.completedFuture(false)
                : CompletableFuture.failedFuture(failure));
  }

  /** Returns the indexes of the selected {@code sites}, which include {@code home}. */
  public CompletableFuture<List<Integer>> selectConnectedSites(List<SiteMap> sites, SiteMap home) {
    List<CompletableFuture<?>> probes = new ArrayList<>();
    for (SiteMap first : sites) {
      sites.stream()
          .filter(second -> second.getIndex() > first.getIndex())
          .forEach(second -> probes.add(probePair(first, second.getIndex())));
    }
    return AdminClient.runForEach(probes, probe -> probe.thenApply(ignored -> true))
        .thenApply(ignored -> {
          List<Integer> selected = new ArrayList<>(List.of(home.getIndex()));
          // Where not all fit together, those that wait to be relinked come first.
          Stream.concat(
                  home.summary().skippedSites().stream(), sites.stream().map(SiteMap::getIndex))
              .filter(index -> sites.stream().anyMatch(site -> site.getIndex() == index))
              .forEachOrdered(index -> {
                if (selected.stream().allMatch(other -> areConnected(index, other))) {
                  selected.add(index);
                }
              });
          return selected;
        });
  }

  private boolean areConnected(int index, int otherIndex) {
    return index != otherIndex
        && !cutPairs.contains(new Pair(Math.min(index, otherIndex), Math.max(index, otherIndex)));
  }

  private CompletableFuture<?> probePair(SiteMap first, int secondIndex) {
    return convertToReachability(
            partitions.callOwner(
                first.partitions().getFirst().id(),
                TopologyMethods.PROBE_METHOD,
                new WireWriter().writeVarLong(secondIndex),
                reply -> true))
        .thenAccept(connected -> {
          if (!connected) {
            cutPairs.add(new Pair(first.getIndex(), secondIndex));
          }
        });
  }
}
