package io.tieline.core.topology;

import io.tieline.core.partition.change.ChangeCommands;
import io.tieline.core.partition.change.ChangeStatus;
import io.tieline.core.partition.change.ChangeStatus.Phase;
import io.tieline.core.partition.change.PartitionEdit;
import io.tieline.core.partition.change.PartitionTopology;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.wire.WireReader;
import io.tieline.protocol.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The operator's side of a topology change. Use it on the loop of its {@link AdminClient}.
 *
 * <p>A plan is applied by locking every partition with a compare-and-set on the status that was
 * read, staging the edits, and committing in the coordinator partition. Until the commit nothing
 * has changed, and the next change takes the locks over. After it the nodes complete the change by
 * themselves; see {@link ChangeCoordinator}.
 */
public final class TopologyEditor {
  private final AdminClient admin;
  private final PartitionClient partitions;
  private ClusterMap map;

  /** {@code map} may be out of date. */
  public TopologyEditor(AdminClient admin, ClusterMap map) {
    this.admin = admin;
    this.map = map;
    partitions = new PartitionClient(admin, () -> this.map);
  }

  /** Reads every partition. Waits for a change that is in progress. */
  public CompletableFuture<ClusterTopology> readTopology() {
    return admin.retryStep(
        "read the topology",
        attempt -> {
          Map<Integer, ClusterTopology.Part> parts = new TreeMap<>();
          return readMap()
              .thenCompose(ignored ->
                  AdminClient.runForEach(
                      map.getSites(), site -> readPartitions(site.partitions(), 0, parts)))
              // A change that ran meanwhile has left another status, and one that ended before has
              // updated the map.
              .thenCompose(ignored -> readMap())
              .thenCompose(ignored ->
                  AdminClient.runForEach(
                      listPartitionIds(), id -> checkUnchanged(id, parts.get(id))))
              .thenApply(ignored -> new ClusterTopology(map, parts));
        });
  }

  /** Applies {@code plan}, and waits until the change is finished. */
  public CompletableFuture<Boolean> applyPlan(TopologyPlan plan) {
    return commitPlan(plan)
        .thenCompose(change ->
            plan.isEmpty() ? CompletableFuture.completedFuture(true) : waitUntilFinished(change));
  }

  /**
   * Returns the committed change. Fails with {@link IllegalArgumentException} if another change
   * came first. An empty plan only discards the edits of an uncommitted change.
   */
  public CompletableFuture<ChangeStatus> commitPlan(TopologyPlan plan) {
    Map<Integer, ClusterTopology.Part> parts = plan.base().partitions();
    List<Integer> editedIds = List.copyOf(plan.edits().keySet());
    ChangeStatus change =
        new ChangeStatus(
            plan.version(),
            admin.getLoop().getRandom().nextLong(),
            editedIds.isEmpty() ? 0 : editedIds.getFirst(),
            Phase.LOCKED);
    // A prepared edit may be discarded only after its coordinator can no longer commit it.
    List<Integer> rivalIds =
        parts.values().stream()
            .map(ClusterTopology.Part::status)
            .filter(status -> status.phase() == Phase.PREPARED)
            .map(ChangeStatus::coordinatorId)
            .distinct()
            .toList();
    if (plan.isEmpty() && rivalIds.isEmpty()) {
      return CompletableFuture.completedFuture(change);
    }
    Function<Integer, CompletableFuture<Boolean>> lock =
        id ->
            partitions.submitCommand(
                id,
                ChangeCommands.encodeLock(change, Objects.requireNonNull(parts.get(id)).status()));
    List<Integer> ids = List.copyOf(parts.keySet());
    return AdminClient.runForEach(rivalIds, lock)
        // Of two changes that read the same statuses, only one gets past the first partition.
        .thenCompose(ignored -> lock.apply(ids.getFirst()))
        .thenCompose(ignored -> AdminClient.runForEach(ids, lock))
        .thenCompose(ignored ->
            AdminClient.runForEach(
                List.copyOf(plan.edits().entrySet()),
                edit -> stageEdit(edit.getKey(), change, edit.getValue())))
        .thenCompose(ignored ->
            plan.isEmpty()
                ? CompletableFuture.completedFuture(true)
                : partitions.submitCommand(
                    change.coordinatorId(), ChangeCommands.encodeAdvance(change, Phase.COMMITTED)))
        .thenApply(ignored -> change);
  }

  /** Waits for a change that {@link #commitPlan} returned for a plan that is not empty. */
  public CompletableFuture<Boolean> waitUntilFinished(ChangeStatus change) {
    return partitions.waitForPhase(change.coordinatorId(), change, Phase.FINISHED);
  }

  private CompletableFuture<Boolean> stageEdit(
      int partitionId, ChangeStatus change, PartitionEdit edit) {
    CompletableFuture<Boolean> result = CompletableFuture.completedFuture(true);
    for (byte[] command : ChangeCommands.encodeEdit(change, edit)) {
      result = result.thenCompose(ignored -> partitions.submitCommand(partitionId, command));
    }
    return result;
  }

  private CompletableFuture<ClusterMap> readMap() {
    return AdminClient.runForEach(map.getSites(), admin::readSite)
        .thenApply(sites -> {
          for (SiteMap site : sites) {
            if (!site.isLoaded()) {
              throw new IllegalArgumentException(
                  "site " + site.name() + " is not loaded; finish 'tieline cluster init' first");
            }
          }
          map = new ClusterMap(map.getSettings(), sites);
          return map;
        });
  }

  private List<Integer> listPartitionIds() {
    return map.getSites().stream()
        .flatMap(site -> site.partitions().stream())
        .map(PartitionInfo::id)
        .toList();
  }

  /** Reads one partition of a site at a time, which bounds the load on its nodes and links. */
  private CompletableFuture<Boolean> readPartitions(
      List<PartitionInfo> list, int position, Map<Integer, ClusterTopology.Part> parts) {
    if (position == list.size()) {
      return CompletableFuture.completedFuture(true);
    }
    int partitionId = list.get(position).id();
    return readPartition(partitionId, null, new WireWriter())
        .thenCompose(part -> {
          parts.put(partitionId, part);
          return readPartitions(list, position + 1, parts);
        });
  }

  /** Reads the chunks that follow {@code bytes}, which were read with {@code expected}. */
  private CompletableFuture<ClusterTopology.Part> readPartition(
      int partitionId, @Nullable ChangeStatus expected, WireWriter bytes) {
    record Chunk(ChangeStatus status, long newestVersion, int totalLength, byte[] bytes) {}
    return partitions
        .callOwner(
            partitionId,
            TopologyService.READ_METHOD,
            new WireWriter().writeVarLong(bytes.getLength()),
            reply ->
                new Chunk(
                    ChangeStatus.read(reply),
                    reply.readVarLong(),
                    reply.readVarInt(),
                    reply.readRaw(reply.getRemaining())))
        .thenCompose(chunk -> {
          checkStatus(partitionId, chunk.status(), expected == null ? chunk.status() : expected);
          bytes.writeRaw(chunk.bytes(), 0, chunk.bytes().length);
          return bytes.getLength() < chunk.totalLength()
              ? readPartition(partitionId, chunk.status(), bytes)
              : CompletableFuture.completedFuture(
                  new ClusterTopology.Part(
                      chunk.status(),
                      chunk.newestVersion(),
                      PartitionTopology.read(
                          new WireReader(bytes.getArray(), 0, bytes.getLength()))));
        });
  }

  private CompletableFuture<Boolean> checkUnchanged(
      int partitionId, ClusterTopology.@Nullable Part part) {
    return partitions
        .readStatus(partitionId)
        .thenApply(status -> {
          checkStatus(partitionId, status, part == null ? null : part.status());
          return true;
        });
  }

  private static void checkStatus(
      int partitionId, ChangeStatus status, @Nullable ChangeStatus expected) {
    if (status.isInProgress() || !status.equals(expected)) {
      throw new AdminException(
          "topology change "
              + status.version()
              + " is in the phase "
              + status.phase()
              + " in partition "
              + partitionId);
    }
  }
}
