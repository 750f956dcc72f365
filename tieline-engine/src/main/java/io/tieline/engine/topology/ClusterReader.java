package io.tieline.engine.topology;

import io.tieline.engine.partition.change.ChangeProgress;
import io.tieline.engine.partition.change.ChangeStatus;
import io.tieline.engine.partition.change.ChangeStatus.Phase;
import io.tieline.engine.partition.change.PartitionTopology;
import io.tieline.engine.partition.change.SiteLink;
import io.tieline.engine.partition.change.TopologyQuery;
import io.tieline.engine.partition.change.ViewEntry;
import io.tieline.engine.topology.client.PartitionClient;
import io.tieline.engine.topology.client.SiteProbe;
import io.tieline.engine.topology.client.TopologyMethods;
import io.tieline.engine.topology.planning.ClusterTopology;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to read a {@link ClusterTopology}. A site whose catalog does not answer within the
 * retry timeout of the {@link AdminClient} is unreachable, as is one that {@link SiteProbe} leaves
 * out.
 */
final class ClusterReader {
  /** The partitions of one site that are read at once, which bounds the load on its links. */
  private static final int PARALLEL_READ_COUNT = 4;

  private final AdminClient admin;
  private final PartitionClient partitions;
  private final IntFunction<TopologyQuery> queries;
  private final Map<Integer, ClusterTopology.Part> parts = new TreeMap<>();
  private final Set<Integer> unreachableSites = new TreeSet<>();
  private ClusterMap map;
  private Map<Integer, ChangeProgress> abandonedProgress = Map.of();

  /** {@code queries} selects the sources to read, by partition id. */
  ClusterReader(AdminClient admin, ClusterMap map, IntFunction<TopologyQuery> queries) {
    this.admin = admin;
    this.map = map;
    this.queries = queries;
    partitions = new PartitionClient(admin, () -> this.map);
  }

  /** Lets a partition be read during a change, if it still has its status in {@code progress}. */
  void allowUnfinishedChanges(Map<Integer, ChangeProgress> progress) {
    abandonedProgress = progress;
  }

  ClusterMap getMap() {
    return map;
  }

  /**
   * Fails with {@link AdminException} while a change is in progress, or {@code homeSite} is
   * unreachable. If that is empty, the first reachable site is the home.
   */
  CompletableFuture<ClusterTopology> readTopology(String homeSite) {
    return AdminClient.runForEach(map.getSites(), this::probeSite)
        .thenCompose(ignored -> selectSide(homeSite))
        .thenCompose(ignored -> AdminClient.runForEach(listReachableSites(), this::readSite))
        // A change that ran meanwhile has left another status, and one that ended before has
        // updated the map.
        .thenCompose(ignored -> AdminClient.runForEach(listReachableSites(), this::readCatalog))
        .thenCompose(ignored ->
            AdminClient.runForEach(
                listReachableSites().stream().flatMap(site -> site.partitions().stream()).toList(),
                partition -> checkUnchanged(partition.id())))
        .thenApply(ignored -> new ClusterTopology(map, parts, List.copyOf(unreachableSites)));
  }

  private List<SiteMap> listReachableSites() {
    return map.getSites().stream()
        .filter(site -> !unreachableSites.contains(site.getIndex()))
        .toList();
  }

  private CompletableFuture<Boolean> probeSite(SiteMap site) {
    return SiteProbe.convertToReachability(readCatalog(site))
        .thenApply(reachable -> reachable || unreachableSites.add(site.getIndex()));
  }

  private CompletableFuture<?> selectSide(String homeSite) {
    List<SiteMap> sites = listReachableSites();
    SiteMap home =
        sites.stream()
            .filter(site -> homeSite.isEmpty() || site.name().equals(homeSite))
            .findFirst()
            .orElseThrow(() ->
                new AdminException(
                    "waiting for the catalog of "
                        + (homeSite.isEmpty() ? "any site" : "site " + homeSite)));
    return new SiteProbe(partitions)
        .selectConnectedSites(sites, home)
        .thenAccept(selected ->
            sites.stream()
                .map(SiteMap::getIndex)
                .filter(index -> !selected.contains(index))
                .forEach(unreachableSites::add));
  }

  private CompletableFuture<Boolean> readCatalog(SiteMap known) {
    return admin
        .readSite(known)
        .thenApply(site -> {
          if (!site.isLoaded()) {
            throw new IllegalArgumentException(
                "site " + site.name() + " is not loaded; finish 'tieline cluster init' first");
          }
          map = map.withSite(site);
          return true;
        });
  }

  private CompletableFuture<?> readSite(SiteMap site) {
    ArrayDeque<PartitionInfo> queue = new ArrayDeque<>(site.partitions());
    return readCopies(site)
        .thenCompose(ignored ->
            AdminClient.runForEach(
                Collections.nCopies(PARALLEL_READ_COUNT, queue), this::readPartitions));
  }

  /** Takes what a node of {@code site} knows about the unreachable sites, if that is newer. */
  private CompletableFuture<?> readCopies(SiteMap site) {
    if (unreachableSites.isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }
    return admin
        .retryStep(
            "read the map in site " + site.name(),
            attempt ->
                admin
                    .findOwner(map, site.catalog())
                    .thenCompose(node -> admin.getMap(node.endpoint())))
        .thenAccept(copy -> {
          for (int index : unreachableSites) {
            if (copy.getSites().get(index).version() > map.getSites().get(index).version()) {
              map = map.withSite(copy.getSites().get(index));
            }
          }
        });
  }

  private CompletableFuture<Boolean> readPartitions(ArrayDeque<PartitionInfo> queue) {
    PartitionInfo partition = queue.poll();
    if (partition == null) {
      return CompletableFuture.completedFuture(true);
    }
    return new PartitionRead(partition.id())
        .readChunks()
        .thenCompose(part -> {
          parts.put(partition.id(), part);
          return readPartitions(queue);
        });
  }

  /** Collects the pages of one partition, which must all have the same status. */
  private final class PartitionRead {
    private record Chunk(
        ChangeStatus status, long newestVersion, int endPosition, int pageLength, byte[] bytes) {}

    private final int partitionId;
    private final List<ViewEntry> views = new ArrayList<>();
    private final List<SiteLink> siteLinks = new ArrayList<>();
    private final WireWriter pageBytes = new WireWriter();
    private @Nullable ChangeStatus status;
    private @Nullable PartitionTopology firstPage;

    PartitionRead(int partitionId) {
      this.partitionId = partitionId;
    }

    CompletableFuture<ClusterTopology.Part> readChunks() {
      return partitions
          .callOwner(
              partitionId,
              TopologyMethods.READ_METHOD,
              queries
                  .apply(partitionId)
                  .write(new WireWriter())
                  .writeVarLong(views.size() + siteLinks.size())
                  .writeVarLong(pageBytes.getLength()),
              reply ->
                  new Chunk(
                      ChangeStatus.read(reply),
                      reply.readVarLong(),
                      reply.readVarInt(),
                      reply.readVarInt(),
                      reply.readRaw(reply.getRemaining())))
          .thenCompose(this::addChunk);
    }

    private CompletableFuture<ClusterTopology.Part> addChunk(Chunk chunk) {
      status = Objects.requireNonNullElse(status, chunk.status());
      checkStatus(partitionId, chunk.status(), status);
      pageBytes.writeRaw(chunk.bytes(), 0, chunk.bytes().length);
      if (pageBytes.getLength() < chunk.pageLength()) {
        return readChunks();
      }
      PartitionTopology page = PartitionTopology.read(new WireReader(pageBytes.toByteArray()));
      pageBytes.reset();
      firstPage = Objects.requireNonNullElse(firstPage, page);
      views.addAll(page.views());
      siteLinks.addAll(page.siteLinks());
      return views.size() + siteLinks.size() < chunk.endPosition()
          ? readChunks()
          : CompletableFuture.completedFuture(
              new ClusterTopology.Part(
                  chunk.status(), chunk.newestVersion(), firstPage.withViews(views, siteLinks)));
    }
  }

  private CompletableFuture<Boolean> checkUnchanged(int partitionId) {
    ClusterTopology.Part part = parts.get(partitionId);
    return partitions
        .readStatus(partitionId)
        .thenApply(status -> {
          checkStatus(partitionId, status, part == null ? null : part.status());
          return true;
        });
  }

  /** A prepared edit is in doubt while its coordinator is unreachable. */
  private void checkStatus(int partitionId, ChangeStatus status, @Nullable ChangeStatus expected) {
    ChangeProgress allowed = abandonedProgress.get(partitionId);
    if ((status.isInProgress() && (allowed == null || !allowed.status().equals(status)))
        || !status.equals(expected)
        || (status.phase() == Phase.PREPARED
            && unreachableSites.contains(PartitionInfo.getSiteIndex(status.coordinatorId())))) {
      throw new AdminException(
          "waiting for topology change "
              + status.version()
              + ", which is in the phase "
              + status.phase()
              + " in partition "
              + partitionId
              + (unreachableSites.isEmpty()
                  ? ""
                  : "; the unreachable sites are "
                      + unreachableSites.stream()
                          .map(index -> map.getSites().get(index).name())
                          .toList()));
    }
  }
}
