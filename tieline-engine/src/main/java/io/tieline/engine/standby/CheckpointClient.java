package io.tieline.engine.standby;

import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.admin.CheckpointInfo;
import io.tieline.protocol.admin.NodeStatus;
import io.tieline.protocol.admin.SiteCopy;
import io.tieline.protocol.admin.StandbyReport;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.SegmentCatalog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Creates checkpoints at their owners, and transfers checkpoints from and to nodes. */
public final class CheckpointClient {
  /**
   * A copy, and the node that has each of its checkpoints, by group id.
   *
   * @param ownerlessIds the partitions whose owners have created no checkpoint for it
   */
  public record LocatedCopy(
      SiteCopy copy, Map<Integer, Endpoint> endpoints, List<Integer> ownerlessIds) {
    LocatedCopy(SiteCopy copy, Map<Integer, Endpoint> endpoints) {
      this(copy, endpoints, List.of());
    }

    /** Returns the copy that {@code report} has. */
    public static LocatedCopy create(StandbyReport report) {
      SiteCopy copy = Objects.requireNonNull(report.copy());
      return new LocatedCopy(
          copy,
          copy.checkpoints().stream()
              .collect(
                  Collectors.toMap(
                      CheckpointInfo::groupId, checkpoint -> report.node().endpoint())));
    }

    boolean hasEndpoint(CheckpointInfo checkpoint) {
      return endpoints.containsKey(checkpoint.groupId());
    }

    /** Returns the partitions' checkpoints that are taken from the previous copy. */
    List<CheckpointInfo> listReusedCheckpoints() {
      return copy.listPartitionCheckpoints().stream()
          .filter(checkpoint -> !hasEndpoint(checkpoint))
          .toList();
    }

    public Endpoint getEndpoint(CheckpointInfo checkpoint) {
      return Objects.requireNonNull(endpoints.get(checkpoint.groupId()));
    }
  }

  private static final int CHUNK_BYTES = 512 << 10;
  private static final int PARALLEL_CHUNK_COUNT = 8;

  /** How long the other partitions wait for the second capture of one that has failed. */
  private static final long RECAPTURE_TIMEOUT_NS = 1_000_000_000;

  private final AdminClient admin;
  private final EventLoop loop;
  private final Supplier<ClusterMap> maps;

  /** A failed call removes its entry. */
  private final Map<Integer, NodeInfo> ownersByPartition = new HashMap<>();

  private final Map<Integer, Long> logTimesNsByGroup = new HashMap<>();

  /** The voters' median wall clock minus this loop's monotonic time, at least. */
  private final Map<Integer, Long> clockOffsetsMsByGroup = new HashMap<>();

  /** Only the creation of a checkpoint is retried, for the timeout of {@code admin}. */
  public CheckpointClient(AdminClient admin, Supplier<ClusterMap> maps) {
    this.admin = admin;
    this.maps = maps;
    loop = admin.getLoop();
  }

  /**
   * Has each owner in the site create a checkpoint, {@code laneCount} at a time. The archive
   * follows the partitions, so that it has every edit that they have applied.
   *
   * @param pendingSeedId 0, or the planned move for which the partitions must be suspended
   */
  public CompletableFuture<LocatedCopy> captureSite(
      int siteIndex, long pendingSeedId, int laneCount) {
    return capturePartitions(siteIndex, pendingSeedId, laneCount, null)
        .thenCompose(located -> addArchive(siteIndex, pendingSeedId, located));
  }

  CompletableFuture<LocatedCopy> addArchive(
      int siteIndex, long pendingSeedId, LocatedCopy located) {
    SiteMap site = maps.get().getSites().get(siteIndex);
    Map<Integer, Endpoint> endpoints = new HashMap<>(located.endpoints());
    return admin
        .retryStep(
            "copy the change archive of site " + site.name(),
            attempt ->
                createCheckpoint(
                    site.catalog().id(), located.copy().id(), pendingSeedId, endpoints))
        .thenApply(archive ->
            new LocatedCopy(
                located.copy().withArchive(Optional.of(archive)),
                endpoints,
                located.ownerlessIds()));
  }

  /**
   * Unless {@code previous} is null, a partition without a reachable owner gets the checkpoint of a
   * follower or keeps its previous one, and the copy keeps the previous time.
   */
  CompletableFuture<LocatedCopy> capturePartitions(
      int siteIndex, long pendingSeedId, int laneCount, @Nullable SiteCopy previous) {
    long copyId = loop.getRandom().nextLong() | 1;
    ClusterMap map = maps.get();
    SiteMap site = map.getSites().get(siteIndex);
    long startMs = Math.floorDiv(loop.getNowNs(), 1_000_000);
    long ownClockOffsetMs = loop.getWallClockMs() - startMs;
    Map<Integer, CheckpointInfo> checkpoints = new TreeMap<>();
    Map<Integer, Endpoint> endpoints = new HashMap<>();
    List<NodeStatus> statuses = new ArrayList<>();
    Map<PartitionInfo, CompletableFuture<Boolean>> captures = new HashMap<>();
    Function<PartitionInfo, CompletableFuture<Boolean>> capture =
        partition ->
            admin
                .retryStep(
                    "create a checkpoint of partition " + partition.id(),
                    attempt -> createCheckpoint(partition.id(), copyId, pendingSeedId, endpoints))
                .thenAccept(checkpoint -> checkpoints.put(partition.id(), checkpoint))
                .thenApply(ignored -> true);
    return AdminClient.runInLanes(
            site.partitions().iterator(),
            laneCount,
            partition -> captures.computeIfAbsent(partition, capture))
        .handle((ignored, failure) -> Optional.ofNullable(failure))
        .thenCompose(failure -> {
          if (failure.isEmpty()) {
            return CompletableFuture.completedFuture(failure);
          }
          if (previous == null || previous.epoch() != site.epoch().number()) {
            return CompletableFuture.failedFuture(failure.get());
          }
          // Only the nodes that answer meanwhile are asked for checkpoints, so a cut adds no
          // timeout.
          var unused =
              AdminClient.collectResults(
                  site.nodes(), node -> admin.getStatus(node.endpoint()).thenApply(statuses::add));
          return captureRemainingPartitions(site, captures, capture).thenApply(ignored -> failure);
        })
        .thenCompose(failure -> {
          if (previous != null && checkpoints.size() < site.partitions().size()) {
            // A capture that has timed out may still add to the original maps.
            return new PartialCapture(this, map, site, previous, copyId, checkpoints, endpoints)
                .completeCopy(List.copyOf(statuses), failure.orElseThrow());
          }
          // The earliest clock is safe if any is right. An owner's proof is at most staleAfterMs
          // old.
          long clockOffsetMs =
              checkpoints.keySet().stream()
                  .map(clockOffsetsMsByGroup::get)
                  .reduce(ownClockOffsetMs, Math::min);
          return CompletableFuture.completedFuture(
              new LocatedCopy(
                  new SiteCopy(
                      copyId,
                      site.epoch().number(),
                      startMs + clockOffsetMs - map.getSettings().staleAfterMs(),
                      List.copyOf(checkpoints.values())),
                  endpoints));
        });
  }

  /**
   * Runs the captures that have not succeeded all at once, so that the timeouts of a cut do not add
   * up, and ignores their failures.
   */
  private CompletableFuture<?> captureRemainingPartitions(
      SiteMap site,
      Map<PartitionInfo, CompletableFuture<Boolean>> captures,
      Function<PartitionInfo, CompletableFuture<Boolean>> capture) {
    return AdminClient.collectResults(
        site.partitions(),
        partition -> {
          CompletableFuture<Boolean> first = captures.computeIfAbsent(partition, capture);
          return first.isCompletedExceptionally()
              ? capture
                  .apply(partition)
                  .applyToEither(admin.waitForDuration(RECAPTURE_TIMEOUT_NS), done -> done)
              : first;
        });
  }

  /** Fails unless the replica at {@code node} has applied entries after {@code previous}. */
  CompletableFuture<CheckpointInfo> createReplicaCheckpoint(
      Endpoint node, int partitionId, long copyId, SiteCopy previous) {
    long requestNs = loop.getNowNs();
    return admin.call(
        node,
        CheckpointStore.CREATE_AT_REPLICA_METHOD,
        new WireWriter()
            .writeVarLong(partitionId)
            .writeLong(copyId)
            .writeVarLong(previous.epoch())
            .writeVarLong(
                previous.findCheckpoint(partitionId).map(CheckpointInfo::index).orElse(0L))
            .writeVarLong(
                previous.findCheckpoint(partitionId).map(CheckpointInfo::term).orElse(0L)),
        reply -> readCheckpoint(reply, requestNs));
  }

  private CheckpointInfo readCheckpoint(WireReader reply, long requestNs) {
    CheckpointInfo checkpoint = CheckpointInfo.read(reply).withTerm(reply.readVarLong());
    logTimesNsByGroup.put(checkpoint.groupId(), requestNs - reply.readSignedVarLong() * 1_000_000);
    clockOffsetsMsByGroup.put(
        checkpoint.groupId(), reply.readLong() - Math.floorDiv(loop.getNowNs(), 1_000_000));
    return checkpoint;
  }

  private CompletableFuture<CheckpointInfo> createCheckpoint(
      int partitionId, long copyId, long pendingSeedId, Map<Integer, Endpoint> endpoints) {
    NodeInfo known = ownersByPartition.remove(partitionId);
    ClusterMap map = maps.get();
    PartitionInfo partition = map.findPartition(partitionId);
    if (partition == null) {
      return CompletableFuture.failedFuture(
          new AdminException("the map no longer lists partition " + partitionId));
    }
    // An owner of a former epoch may be lost, and its timeout would fail the whole copy.
    return (known == null || !partition.replicas().contains(known.name())
            ? admin.findOwner(map, partition)
            : CompletableFuture.completedFuture(known))
        .thenCompose(owner -> {
          long requestNs = loop.getNowNs();
          return admin.call(
              owner.endpoint(),
              CheckpointStore.CREATE_METHOD,
              new WireWriter().writeVarLong(partitionId).writeLong(copyId).writeLong(pendingSeedId),
              reply -> {
                ownersByPartition.put(partitionId, owner);
                endpoints.put(partitionId, owner.endpoint());
                return readCheckpoint(reply, requestNs);
              });
        });
  }

  /** Returns an upper bound on the age of the owner time in the group's last created checkpoint. */
  public long getCheckpointAgeNs(int groupId) {
    return loop.getNowNs() - Objects.requireNonNull(logTimesNsByGroup.get(groupId));
  }

  /** Reads a checkpoint as fast as the network allows. */
  public CompletableFuture<byte[]> downloadCheckpoint(
      Endpoint source, long copyId, CheckpointInfo checkpoint) {
    byte[] bytes = new byte[checkpoint.length()];
    return AdminClient.runInLanes(
            listOffsets(bytes),
            PARALLEL_CHUNK_COUNT,
            offset ->
                readChunk(
                        source,
                        copyId,
                        checkpoint.groupId(),
                        offset,
                        Math.min(CHUNK_BYTES, bytes.length - offset))
                    .thenAccept(chunk -> System.arraycopy(chunk, 0, bytes, offset, chunk.length)))
        .thenApply(ignored -> {
          verifyChecksum(source, checkpoint, CheckpointInfo.computeChecksum(bytes, bytes.length));
          return bytes;
        });
  }

  /** Returns the segments that the verified {@code bytes} of {@code checkpoint} list. */
  public static SegmentCatalog decodeCatalog(CheckpointInfo checkpoint, byte[] bytes) {
    int offset = checkpoint.catalogOffset();
    return offset == 0
        ? SegmentCatalog.EMPTY
        : SegmentCatalog.read(new WireReader(bytes, offset, checkpoint.length() - offset));
  }

  CompletableFuture<byte[]> readChunk(
      Endpoint source, long copyId, int groupId, int offset, int length) {
    return admin.call(
        source,
        CheckpointStore.READ_METHOD,
        startChunk(copyId, groupId, offset).writeVarLong(length),
        length,
        reply -> reply.readRaw(length));
  }

  static void verifyChecksum(Endpoint source, CheckpointInfo checkpoint, int checksum) {
    if (checksum != checkpoint.checksum()) {
      throw new AdminException(describeChecksumMismatch(source, checkpoint));
    }
  }

  /** Returns the message with which a download of corrupt bytes from {@code source} fails. */
  public static String describeChecksumMismatch(Endpoint source, CheckpointInfo checkpoint) {
    return "the checkpoint of partition "
        + checkpoint.groupId()
        + " at "
        + source
        + " does not match its checksum";
  }

  /** Puts a checkpoint into the memory of {@code target}, from which it can then be staged. */
  public CompletableFuture<Boolean> uploadCheckpoint(
      Endpoint target, long copyId, int groupId, byte[] bytes) {
    return AdminClient.runInLanes(
        listOffsets(bytes),
        1,
        offset ->
            admin.call(
                target,
                CheckpointStore.UPLOAD_METHOD,
                startChunk(copyId, groupId, offset)
                    .writeBytes(
                        Arrays.copyOfRange(
                            bytes, offset, Math.min(bytes.length, offset + CHUNK_BYTES)))));
  }

  private static Iterator<Integer> listOffsets(byte[] bytes) {
    return IntStream.range(0, Math.ceilDiv(bytes.length, CHUNK_BYTES))
        .map(index -> index * CHUNK_BYTES)
        .iterator();
  }

  private static WireWriter startChunk(long copyId, int groupId, int offset) {
    return new WireWriter().writeLong(copyId).writeVarLong(groupId).writeVarLong(offset);
  }
}
