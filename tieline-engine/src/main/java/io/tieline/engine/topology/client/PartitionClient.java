package io.tieline.engine.topology.client;

import io.tieline.engine.partition.change.ChangeProgress;
import io.tieline.engine.partition.change.ChangeStatus;
import io.tieline.engine.partition.change.ChangeStatus.Phase;
import io.tieline.engine.partition.replica.PartitionState;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Calls the owners of partitions, with retries. A refusal by the partition's log is not retried.
 */
public final class PartitionClient {
  /** The control method for {@link #submitCommand}: a varint partition id, then the command. */
  public static final String SUBMIT_METHOD = "partition.submit";

  /** Outlasts a failover. After this long a step before the commit fails, and sites are probed. */
  public static final long PROBE_TIMEOUT_NS = 3_000_000_000L;

  private static final long REPLICA_PROBE_TIMEOUT_NS = 500_000_000;

  private final AdminClient admin;
  private final Supplier<ClusterMap> maps;
  private final int maxExtensionCount;

  public PartitionClient(AdminClient admin, Supplier<ClusterMap> maps) {
    this(admin, maps, 0);
  }

  private PartitionClient(AdminClient admin, Supplier<ClusterMap> maps, int maxExtensionCount) {
    this.admin = admin;
    this.maps = maps;
    this.maxExtensionCount = maxExtensionCount;
  }

  public PartitionClient withAdmin(AdminClient otherAdmin) {
    return new PartitionClient(otherAdmin, maps);
  }

  /**
   * Returns a client that starts a step's retry timeout again, up to {@code count} times, if a
   * replica of the partition still answers. It thus gives up soon on a site that is cut off, and
   * not on a busy one.
   */
  public PartitionClient withExtensions(int count) {
    return new PartitionClient(admin, maps, count);
  }

  public ClusterMap getMap() {
    return maps.get();
  }

  public AdminClient getAdmin() {
    return admin;
  }

  /** Fails with {@link IllegalArgumentException} if the partition refuses the command. */
  public CompletableFuture<Boolean> submitCommand(int partitionId, byte[] command) {
    return retryStep(partitionId, maxExtensionCount, () -> submitCommandOnce(partitionId, command));
  }

  /** Like {@link #submitCommand} for each of the idempotent {@code commands}, in one request. */
  public CompletableFuture<Boolean> submitCommands(int partitionId, List<byte[]> commands) {
    return callOwner(
        partitionId,
        TopologyMethods.SUBMIT_ALL_METHOD,
        new WireWriter().writeList(commands, WireWriter::writeBytes),
        reply -> true);
  }

  public CompletableFuture<Boolean> submitCommandOnce(int partitionId, byte[] command) {
    return callOwnerOnce(
        partitionId,
        SUBMIT_METHOD,
        new WireWriter(command.length + 8).writeBytes(command),
        reply -> true);
  }

  public CompletableFuture<ChangeStatus> readStatus(int partitionId) {
    return callOwner(
        partitionId,
        TopologyMethods.STATUS_METHOD,
        ChangeStatus.INITIAL.write(new WireWriter()),
        ChangeStatus::read);
  }

  /** Waits until the partition has reached {@code phase} of a committed change. */
  public CompletableFuture<Boolean> waitForPhase(
      int partitionId, ChangeStatus change, Phase phase) {
    return waitForStatus(partitionId, change.withPhase(phase)).thenApply(status -> true);
  }

  private CompletableFuture<ChangeStatus> waitForStatus(int partitionId, ChangeStatus expected) {
    return callOwner(
        partitionId,
        TopologyMethods.STATUS_METHOD,
        expected.write(new WireWriter()),
        reply -> {
          ChangeStatus status = ChangeStatus.read(reply);
          if (!status.hasReached(expected)) {
            throw new AdminException(
                "topology change " + expected.version() + " is in the phase " + status.phase());
          }
          return status;
        });
  }

  /**
   * Waits until a committed change has ended, and returns whether the coordinator has finished this
   * very change. False means that a later one has replaced its status. That is also what follows a
   * recovery which lost the commit, so only the topology can then show the outcome.
   */
  public CompletableFuture<Boolean> waitUntilFinished(ChangeStatus change) {
    return waitForStatus(change.coordinatorId(), change.withPhase(Phase.FINISHED))
        .thenCompose(status ->
            status.isSameChange(change)
                ? CompletableFuture.completedFuture(true)
                : callOwner(
                    change.coordinatorId(),
                    TopologyMethods.PROGRESS_METHOD,
                    new WireWriter(0),
                    reply -> {
                      ChangeProgress progress = ChangeProgress.read(reply);
                      if (progress.versions().editVersion() < change.version()
                          || progress.versions().abandonedVersion() > 0
                          || (progress.status().isInProgress()
                              && progress.versions().editVersion()
                                  == progress.status().version())) {
                        throw new AdminException(
                            "topology change "
                                + change.version()
                                + " waits for change "
                                + progress.status().version()
                                + ", or a recovery has lost it");
                      }
                      return false;
                    }));
  }

  /** Sends the partition id and {@code arguments}. {@code decoder} may throw to ask for a retry. */
  public <T> CompletableFuture<T> callOwner(
      int partitionId, String method, WireWriter arguments, Function<WireReader, T> decoder) {
    return retryStep(
        partitionId,
        maxExtensionCount,
        () -> callOwnerOnce(partitionId, method, arguments, decoder));
  }

  private <T> CompletableFuture<T> retryStep(
      int partitionId, int extensionCount, Supplier<CompletableFuture<T>> attempt) {
    return admin
        .retryStep(describeStep(partitionId), _ -> attempt.get())
        .exceptionallyCompose(failure ->
            (extensionCount > 0 && AdminClient.unwrapFailure(failure) instanceof AdminException
                    ? probeReplicas(partitionId, REPLICA_PROBE_TIMEOUT_NS)
                    : CompletableFuture.completedFuture(false))
                .thenCompose(reachable ->
                    reachable
                        ? retryStep(partitionId, extensionCount - 1, attempt)
                        : CompletableFuture.failedFuture(failure)));
  }

  /** Returns whether some replica of the partition answers within {@code timeoutNs}. */
  @SuppressWarnings("FutureReturnValueIgnored")
  public CompletableFuture<Boolean> probeReplicas(int partitionId, long timeoutNs) {
    ClusterMap map = maps.get();
    PartitionInfo partition = map.findPartition(partitionId);
    CompletableFuture<Boolean> result =
        admin.waitForDuration(timeoutNs).thenApply(ignored -> false);
    for (String name : partition == null ? List.<String>of() : partition.replicas()) {
      admin
          .call(
              Objects.requireNonNull(map.findNode(name)).endpoint(),
              ControlServer.ROLE_METHOD,
              new WireWriter(0))
          .thenAccept(result::complete);
    }
    return result;
  }

  public <T> CompletableFuture<T> callOwnerOnce(
      int partitionId, String method, WireWriter arguments, Function<WireReader, T> decoder) {
    WireWriter body =
        new WireWriter(arguments.getLength() + 16)
            .writeVarLong(partitionId)
            .writeRaw(arguments.getArray(), 0, arguments.getLength());
    ClusterMap map = maps.get();
    PartitionInfo partition = map.findPartition(partitionId);
    return partition == null
        ? CompletableFuture.failedFuture(
            new AdminException("the map lacks partition " + partitionId))
        : admin
            .callOwner(map, partition, method, body, decoder)
            .exceptionallyCompose(
                failure -> CompletableFuture.failedFuture(convertFailure(partitionId, failure)));
  }

  private String describeStep(int partitionId) {
    return "complete a step in partition "
        + partitionId
        + " of site "
        + maps.get().getHomeSite(partitionId).name();
  }

  private static Throwable convertFailure(int partitionId, Throwable failure) {
    String message = String.valueOf(AdminClient.unwrapFailure(failure).getMessage());
    return message.startsWith(PartitionState.REFUSAL_PREFIX)
        ? new IllegalArgumentException(
            "partition "
                + partitionId
                + ": "
                + message.substring(PartitionState.REFUSAL_PREFIX.length()))
        : failure;
  }
}
