package io.tieline.engine.topology.reconciliation;

import io.tieline.engine.partition.change.ArchiveKey;
import io.tieline.engine.topology.client.ArchiveClient;
import io.tieline.engine.topology.planning.ClusterTopology;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.EditVersions;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.PartitionVersions;
import io.tieline.protocol.cluster.SiteMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Finds lost edits that the versions do not show. A site that has lost a change, and cannot reach
 * the sites that know it, may make other changes under an equal or higher version.
 *
 * <p>A site's summary has the versions of all partitions as of its last change. So the site has
 * lost every change that edits it, and that another partition has applied above its version there.
 */
public final class MaskedEdits {
  private final ArchiveClient archive;
  private final ClusterTopology current;
  private final Map<Integer, Set<ArchiveKey>> changesByPartition = new TreeMap<>();

  private MaskedEdits(AdminClient admin, ClusterTopology current) {
    archive = new ArchiveClient(admin);
    this.current = current;
  }

  /** Sends no request unless a site has made a change without another that is now reachable. */
  public static CompletableFuture<MaskedEdits> findEdits(
      AdminClient admin, ClusterTopology current) {
    MaskedEdits edits = new MaskedEdits(admin, current);
    List<SiteMap> sites =
        current.listReachableSites().stream()
            .filter(site -> !current.unreachableSites().containsAll(site.summary().skippedSites()))
            .toList();
    return edits
        .archive
        .listRecords(sites.isEmpty() ? List.of() : current.listReachableSites())
        .thenCompose(ignored ->
            AdminClient.runForEach(
                sites,
                site ->
                    AdminClient.runForEach(
                        List.copyOf(current.partitions().keySet()),
                        id -> edits.comparePartition(site, id))))
        .thenApply(ignored -> edits);
  }

  public Set<Integer> listPartitionIds() {
    return changesByPartition.keySet();
  }

  public Set<ArchiveKey> listChanges(int partitionId) {
    return changesByPartition.getOrDefault(partitionId, Set.of());
  }

  /** Records the changes that {@code partitionId} has applied and {@code site} has masked. */
  private CompletableFuture<Boolean> comparePartition(SiteMap site, int partitionId) {
    long knownVersion = site.summary().editVersions().getVersion(partitionId);
    if (PartitionInfo.getSiteIndex(partitionId) == site.getIndex()
        || archive.listLaterChanges(partitionId, knownVersion).stream()
            .allMatch(change -> listMaskingPartitions(site, change).isEmpty())) {
      return CompletableFuture.completedFuture(true);
    }
    MissedEdits applied =
        new MissedEdits(
            archive,
            partitionId,
            new EditVersions(knownVersion, knownVersion, 0, 0, PartitionVersions.EMPTY));
    return applied
        .readEdits(current.getTopology(partitionId).versions(), Set.of(), Set.of())
        .thenApply(ignored -> {
          for (ArchiveKey change : applied.listChanges()) {
            listMaskingPartitions(site, change)
                .forEach(id ->
                    changesByPartition.computeIfAbsent(id, _ -> new LinkedHashSet<>()).add(change));
          }
          return true;
        });
  }

  private List<Integer> listMaskingPartitions(SiteMap site, ArchiveKey change) {
    return site.partitions().stream()
        .map(PartitionInfo::id)
        .filter(id ->
            change.partitionIds().contains(id)
                && Math.min(
                        site.topologyVersion(), current.getTopology(id).versions().editVersion())
                    >= change.version())
        .toList();
  }
}
