package io.tieline.engine.topology;

import io.tieline.api.ActorAddress;
import io.tieline.engine.topology.client.PartitionClient;
import io.tieline.engine.topology.client.SiteProbe;
import io.tieline.engine.topology.client.TopologyMethods;
import io.tieline.engine.topology.commit.ChangeSteps;
import io.tieline.engine.topology.planning.ClusterTopology;
import io.tieline.engine.topology.planning.ClusterTopology.Part;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.wire.WireWriter;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * One attempt to read the part of the topology that a change of some sources affects: their views
 * and all views above those. A view's partition does not know its parents, so every partition is
 * asked, and asked again until no reply names another view.
 */
final class AncestorReader {
  private final AdminClient admin;
  private final PartitionClient partitions;
  private final List<Integer> partitionIds;
  private final Set<ActorAddress> actors;
  private final Map<Integer, Part> parts = new TreeMap<>();
  private ClusterMap map;
  private boolean changed;

  AncestorReader(
      AdminClient admin,
      PartitionClient partitions,
      ClusterMap map,
      Collection<ActorAddress> actors) {
    this.admin = admin;
    this.partitions = partitions;
    this.map = map;
    this.actors = new LinkedHashSet<>(actors);
    partitionIds = listPartitionIds();
  }

  /**
   * The result is empty if the change needs the whole topology: a site is unreachable or cut from
   * another, has other partitions than the map, or has links to repair. Fails with {@link
   * AdminException} while another change is in progress.
   */
  CompletableFuture<Optional<ClusterTopology>> readAncestors() {
    // A change that ended before the first round has updated the catalogs.
    return SiteProbe.convertToReachability(
            readRound()
                .thenCompose(ignored ->
                    ChangeSteps.waitForAll(
                        requireConnectedSites(),
                        readRemainingRounds(),
                        AdminClient.runForEach(
                            map.getSites(),
                            known ->
                                admin
                                    .readSite(known)
                                    .thenApply(site -> map = map.withSite(site))))))
        .thenApply(reachable -> {
          if (!reachable
              || !partitionIds.equals(listPartitionIds())
              || map.getSites().stream()
                  .anyMatch(site -> !site.isLoaded() || !site.summary().skippedSites().isEmpty())) {
            return Optional.empty();
          }
          if (changed) {
            throw new AdminException("waiting for another topology change");
          }
          return Optional.of(new ClusterTopology(map, parts, List.of()));
        });
  }

  /** The initiator may reach sites that do not reach each other. */
  private CompletableFuture<?> requireConnectedSites() {
    List<SiteMap> sites = map.getSites();
    return new SiteProbe(partitions)
        .selectConnectedSites(sites, sites.getFirst())
        .thenAccept(connected -> {
          if (connected.size() < sites.size()) {
            throw new AdminException("some sites do not reach each other");
          }
        });
  }

  private List<Integer> listPartitionIds() {
    return map.getSites().stream()
        .flatMap(site -> site.partitions().stream())
        .map(PartitionInfo::id)
        .toList();
  }

  private CompletableFuture<Boolean> readRemainingRounds() {
    int actorCount = actors.size();
    return readRound()
        .thenCompose(ignored ->
            actors.size() == actorCount
                ? CompletableFuture.completedFuture(true)
                : readRemainingRounds());
  }

  private CompletableFuture<?> readRound() {
    WireWriter request = new WireWriter().writeList(actors, MapCodec::writeAddress);
    return AdminClient.runForEach(
        partitionIds,
        id ->
            partitions.callOwner(
                id,
                TopologyMethods.ANCESTORS_METHOD,
                request,
                reply -> {
                  Part part = Part.read(reply);
                  Part previous = parts.put(id, part);
                  changed |=
                      part.status().isInProgress()
                          || (previous != null && !previous.status().equals(part.status()));
                  part.topology().views().forEach(view -> actors.add(view.address()));
                  return true;
                }));
  }
}
