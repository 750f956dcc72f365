package io.tieline.engine.topology;

import io.tieline.api.ActorAddress;
import io.tieline.api.TopologyChanges;
import io.tieline.engine.partition.change.AncestorQuery;
import io.tieline.engine.partition.change.ViewEntry;
import io.tieline.engine.topology.client.PartitionClient;
import io.tieline.engine.topology.client.SiteProbe;
import io.tieline.engine.topology.client.TopologyMethods;
import io.tieline.engine.topology.commit.ChangeSteps;
import io.tieline.engine.topology.planning.ClusterTopology;
import io.tieline.engine.topology.planning.ClusterTopology.Part;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.wire.WireWriter;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * One attempt to read the part of the topology that a file of changes affects: the views that it
 * names or takes sources from, a sample of their groups, and all views above those. A view's
 * partition does not know its parents, so every partition is asked, and asked again until no reply
 * names another view.
 */
final class AncestorReader {
  /** Every partition gets each address, so a larger change reads the whole topology instead. */
  static final int MAX_ADDRESS_COUNT = 2_000;

  private final AdminClient admin;
  private final PartitionClient partitions;
  private final List<Integer> partitionIds;
  private final Set<ActorAddress> actors = new LinkedHashSet<>();
  private final Set<ActorAddress> completeViews;
  private final String groupType;

  /** The linked sources that no reply has listed. */
  private final Set<ActorAddress> missingSources = new LinkedHashSet<>();

  private final Map<Integer, Part> parts = new TreeMap<>();
  private ClusterMap map;
  private boolean changed;
  private boolean isTooLarge;

  /** {@code namedViews} are the views of the links of {@code changes}. */
  AncestorReader(
      PartitionClient partitions,
      ClusterMap map,
      TopologyChanges changes,
      Set<ActorAddress> namedViews) {
    admin = partitions.getAdmin();
    this.partitions = partitions;
    this.map = map;
    partitionIds = listPartitionIds();
    TopologyChanges.Grouping grouping = changes.getGrouping();
    groupType = grouping == null ? "" : grouping.type();
    completeViews = grouping == null ? Set.of() : namedViews;
    actors.addAll(namedViews);
    changes.listLinks().forEach(link -> missingSources.add(link.source()));
    isTooLarge = namedViews.size() > MAX_ADDRESS_COUNT;
    if (grouping == null) {
      requestMissingSources();
    } else {
      // The complete views probably have the sources, so the first round omits those.
      grouping.namedIds().forEach(id -> actors.add(new ActorAddress(groupType, id)));
    }
  }

  private void requestMissingSources() {
    isTooLarge |= missingSources.size() > MAX_ADDRESS_COUNT;
    actors.addAll(missingSources);
  }

  /**
   * The result is empty if the change needs the whole topology: it is too large, or a site is
   * unreachable or cut from another, has other partitions than the map, or has links to repair.
   * Fails with {@link AdminException} while another change is in progress.
   */
  CompletableFuture<Optional<ClusterTopology>> readAncestors() {
    if (isTooLarge) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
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
              || isTooLarge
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
    return new SiteProbe(partitions.withExtensions(0))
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
    requestMissingSources();
    if (isTooLarge) {
      return CompletableFuture.completedFuture(true);
    }
    int actorCount = actors.size();
    return readRound()
        .thenCompose(ignored ->
            actors.size() == actorCount
                ? CompletableFuture.completedFuture(true)
                : readRemainingRounds());
  }

  private CompletableFuture<?> readRound() {
    WireWriter request =
        new AncestorQuery(actors, completeViews, groupType).write(new WireWriter());
    return AdminClient.runForEach(
        partitionIds,
        id ->
            partitions.callOwner(
                id,
                TopologyMethods.ANCESTORS_METHOD,
                request,
                reply -> {
                  if (!reply.hasRemaining()) {
                    isTooLarge = true;
                    return false;
                  }
                  Part part = Part.read(reply);
                  Part previous = parts.put(id, part);
                  changed |=
                      part.status().isInProgress()
                          || (previous != null && !previous.status().equals(part.status()));
                  for (ViewEntry view : part.topology().views()) {
                    actors.add(view.address());
                    view.listSources().forEach(missingSources::remove);
                  }
                  return true;
                }));
  }
}
