package io.tieline.engine.standby;

import io.tieline.engine.catalog.CatalogService;
import io.tieline.engine.history.PartitionHistory;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.partition.change.ChangeStatus;
import io.tieline.engine.partition.replica.PartitionState;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.protocol.admin.CheckpointInfo;
import io.tieline.protocol.admin.CheckpointLineage;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.PartitionVersions;
import io.tieline.raft.LineageSummary;
import io.tieline.raft.Replica;
import io.tieline.raft.ReplicationHost;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Role;
import io.tieline.runtime.Timer;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.disk.Disk;
import io.tieline.runtime.wire.StateCapture;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.SegmentCatalog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import org.jspecify.annotations.Nullable;

/**
 * The checkpoints that other processes can read from this node: in memory for a short time after an
 * owner has created or an operator has uploaded one, and in files while a standby or a seed needs
 * them.
 */
final class CheckpointStore {
  /**
   * Request: a group id, a copy id, the pending move's seed id or 0. Reply: a {@link
   * CheckpointInfo}, its term, the age of its owner time in milliseconds, and the voters' median
   * wall clock.
   */
  static final String CREATE_METHOD = "checkpoint.create";

  /**
   * The same on any replica. Request: a partition id, a copy id, the epoch, and the index and term
   * of an entry that the checkpoint must include and exceed. The reply's age is 0.
   */
  static final String CREATE_AT_REPLICA_METHOD = "checkpoint.create-at-replica";

  /** Request: a copy id, a group id, an offset, a length. Reply: those bytes. */
  static final String READ_METHOD = "checkpoint.read";

  /** Request: a copy id, a group id, an offset, bytes. Reply: empty. */
  static final String UPLOAD_METHOD = "checkpoint.upload";

  /** The time for a follower's replay. The next copy gets what it applies later. */
  private static final long REPLAY_WAIT_NS = 200_000_000;

  /**
   * A checkpoint waits this long for a seal, since it includes all readings that are not sealed.
   */
  private static final long SEAL_WAIT_NS = 400_000_000;

  /**
   * A receiver holds the file, the seed's snapshot and the state. The creator has held as much: the
   * state, its capture and the served copy.
   */
  private static final int HEAP_BYTES_PER_RECEIVED_BYTE = 3;

  private static final int MAX_CHECKPOINT_BYTES = Integer.MAX_VALUE - 8;

  final DiskBacklog backlog;

  private final EventLoop loop;
  private final Disk disk;
  private final PartitionHost partitions;
  private final CatalogService catalogs;
  private final ReplicationHost replication;
  private final CheckpointCache cache;
  private final Map<String, CompletableFuture<byte[]>> pendingReads = new HashMap<>();
  private final Map<String, Long> copyIdsByFile = new TreeMap<>();

  /** The entries that were read from a file. A write to that file, as in a repair, drops them. */
  private final Set<String> cachedFileNames = new HashSet<>();

  private final List<LongPredicate> retainers = new ArrayList<>();

  CheckpointStore(
      EventLoop loop,
      Disk disk,
      ControlServer server,
      PartitionHost partitions,
      CatalogService catalogs,
      ReplicationHost replication) {
    this.loop = loop;
    backlog = new DiskBacklog(loop);
    this.disk = disk;
    this.partitions = partitions;
    this.catalogs = catalogs;
    this.replication = replication;
    cache = new CheckpointCache(loop, disk);
    for (String name : disk.getBlockingOperations().listFiles()) {
      Matcher matcher = CheckpointInfo.FILE_NAME.matcher(name);
      if (matcher.matches()) {
        copyIdsByFile.put(name, HexFormat.fromHexDigitsToLong(matcher.group(1)));
      }
    }
    server.register(CREATE_METHOD, Role.ADMIN, this::handleCreate);
    server.register(CREATE_AT_REPLICA_METHOD, Role.ADMIN, this::handleCreateAtReplica);
    server.register(DeltaEncoder.METHOD, Role.ADMIN, new DeltaEncoder(loop, cache)::handleRequest);
    server.register(READ_METHOD, Role.ADMIN, this::handleRead);
    server.register(UPLOAD_METHOD, Role.ADMIN, this::handleUpload);
  }

  /** Keeps the files of the copy ids that {@code retainer} accepts. */
  void addRetainer(LongPredicate retainer) {
    retainers.add(retainer);
  }

  /** Completes once the file and this part of it are durable. */
  CompletableFuture<Boolean> writeFile(long copyId, int groupId, int offset, byte[] bytes) {
    String name = CheckpointInfo.getFileName(copyId, groupId);
    copyIdsByFile.put(name, copyId);
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    disk.submit(
        Disk.JobQueue.BACKGROUND,
        files -> {
          files.writeFile(name, offset, bytes, 0, bytes.length);
          files.syncFile(name);
          if (offset == 0) {
            files.syncDirectory();
          }
        },
        backlog.addJob(
            bytes.length,
            () -> {
              if (cachedFileNames.remove(name)) {
                cache.removeEntry(name);
              }
              result.complete(true);
            }));
    return result;
  }

  /** The result is empty if the file is missing. {@code expectedLength} is 0 if unknown. */
  CompletableFuture<byte[]> readFile(String name, int expectedLength) {
    return pendingReads.computeIfAbsent(
        name,
        _ -> {
          CompletableFuture<byte[]> result = new CompletableFuture<>();
          byte[][] content = new byte[1][];
          disk.submit(
              Disk.JobQueue.BACKGROUND,
              files -> content[0] = Objects.requireNonNullElse(files.readFile(name), new byte[0]),
              backlog.addJob(
                  expectedLength,
                  () -> {
                    pendingReads.remove(name);
                    result.complete(content[0]);
                  }));
          return result;
        });
  }

  /** Returns whether the file {@code name} starts with the bytes of {@code checkpoint}. */
  CompletableFuture<Boolean> verifyFile(String name, CheckpointInfo checkpoint) {
    return readCatalog(name, checkpoint).thenApply(Optional::isPresent);
  }

  /** Returns the segments that a checkpoint lists; empty unless its file is intact. */
  CompletableFuture<Optional<SegmentCatalog>> readCatalog(String name, CheckpointInfo checkpoint) {
    return readFile(name, checkpoint.length())
        .thenApply(bytes ->
            bytes.length >= checkpoint.length()
                    && CheckpointInfo.computeChecksum(bytes, checkpoint.length())
                        == checkpoint.checksum()
                ? Optional.of(CheckpointClient.decodeCatalog(checkpoint, bytes))
                : Optional.empty());
  }

  void deleteUnusedFiles() {
    List<String> names =
        copyIdsByFile.entrySet().stream()
            .filter(
                entry -> retainers.stream().noneMatch(retainer -> retainer.test(entry.getValue())))
            .map(Map.Entry::getKey)
            .toList();
    if (!names.isEmpty()) {
      names.forEach(copyIdsByFile::remove);
      disk.submit(Disk.JobQueue.BACKGROUND, files -> names.forEach(files::deleteFile), () -> {});
    }
  }

  private void handleCreate(WireReader request, ControlCallback reply) {
    int partitionId = request.readVarInt();
    long copyId = request.readLong();
    if (PartitionInfo.isCatalog(partitionId)) {
      createArchiveCheckpoint(partitionId, copyId, request.readLong(), reply);
      return;
    }
    long pendingSeedId = request.readLong();
    long arrivalNs = loop.getNowNs();
    // The caller counts from its request, so the age must omit the time that the request spent
    // here.
    LongSupplier ageAtArrivalMs =
        () ->
            partitions.estimateCheckpointAgeMs(partitionId)
                - (loop.getNowNs() - arrivalNs) / 1_000_000;
    Timer creation =
        loop.createTimer(() ->
            cache.runWhenWithinLimit(() ->
                createPartitionCheckpoint(
                    partitionId,
                    copyId,
                    bytes -> partitions.writeCheckpoint(partitionId, pendingSeedId, bytes),
                    ageAtArrivalMs,
                    reply)));
    CompletableFuture<Boolean> sealed = new CompletableFuture<>();
    var unused = sealed.thenRun(() -> creation.scheduleBy(loop.getNowNs()));
    PartitionHistory history = partitions.findHistory(partitionId);
    if (history == null || pendingSeedId != 0) {
      sealed.complete(true);
    } else {
      history.sealNow(() -> sealed.complete(true));
      loop.createTimer(() -> sealed.complete(false)).scheduleBy(loop.getNowNs() + SEAL_WAIT_NS);
    }
  }

  private void handleCreateAtReplica(WireReader request, ControlCallback reply) {
    int partitionId = request.readVarInt();
    long copyId = request.readLong();
    long epoch = request.readVarLong();
    long previousIndex = request.readVarLong();
    long previousTerm = request.readVarLong();
    Replica replica = partitions.findReplica(partitionId);
    String problem =
        "this node has no state of partition "
            + partitionId
            + " after index "
            + previousIndex
            + " of term "
            + previousTerm;
    if (replica == null
        || replica.getEpoch() != epoch
        || replica.requireCommittedEntries() <= previousIndex) {
      reply.onFailure(problem);
      return;
    }
    Runnable creation =
        () -> {
          if (partitions.findReplica(partitionId) == replica
              && replica.includesEntry(previousIndex, previousTerm)
              && Objects.requireNonNull(replication.findStatus(partitionId)).appliedIndex()
                  > previousIndex) {
            createPartitionCheckpoint(
                partitionId,
                copyId,
                bytes -> partitions.writeAppliedState(partitionId, bytes),
                () -> 0,
                reply);
          } else {
            reply.onFailure(problem);
          }
        };
    loop.createTimer(() -> cache.runWhenWithinLimit(creation))
        .scheduleBy(loop.getNowNs() + REPLAY_WAIT_NS);
  }

  private void createPartitionCheckpoint(
      int partitionId,
      long copyId,
      Function<WireWriter, @Nullable PartitionState> stateWriter,
      LongSupplier ageMs,
      ControlCallback reply) {
    replication
        .getStateEncoder()
        .encodeState(output -> {
          PartitionState state = stateWriter.apply(output);
          if (state == null) {
            reply.onFailure(
                "this node cannot create a checkpoint of partition " + partitionId + " now");
            return null;
          }
          return describeCapturedState(partitionId, copyId, state, ageMs.getAsLong(), reply);
        });
  }

  /** Reads what the reply says of {@code state} now, and returns the sender of that reply. */
  private Consumer<StateCapture> describeCapturedState(
      int partitionId, long copyId, PartitionState state, long ageMs, ControlCallback reply) {
    ActorGraph graph = state.getGraph();
    int catalogOffset = graph == null ? 0 : graph.getSources().getHistory().getCatalogOffset();
    // A sealed edit counts as applied, since a restored partition activates it by itself.
    ChangeStatus status = state.getChange().getStatus();
    long editVersion =
        status.phase() == ChangeStatus.Phase.SEALED
            ? status.version()
            : state.getChange().getVersions().editVersion();
    boolean changing = partitions.isChanging(partitionId);
    var releasedVersions = state.getChange().getRetainedExports().getReleasedVersions();
    long tableBytes = partitions.countTableBytes(partitionId);
    long index = Objects.requireNonNull(replication.findStatus(partitionId)).appliedIndex();
    long term = findEntryTerm(partitionId, index);
    CheckpointLineage lineage = describeLineage(partitionId, index);
    long wallClockMs = getMedianWallClockMs(partitionId);
    return capture -> {
      int length = capture.getBytes().getLength();
      WireWriter bytes =
          cache.takeBuffer(partitionId).writeRaw(capture.getBytes().getArray(), 0, length);
      String name = CheckpointInfo.getFileName(copyId, partitionId);
      cachedFileNames.remove(name);
      cache.putCreatedEntry(name, partitionId, bytes);
      reply.onSuccess(
          new CheckpointInfo(
                  partitionId,
                  index,
                  length,
                  CheckpointInfo.computeChecksum(bytes.getArray(), length),
                  editVersion,
                  changing,
                  0,
                  releasedVersions,
                  capture.resolveOffset(catalogOffset),
                  tableBytes,
                  lineage)
              .write(new WireWriter())
              .writeVarLong(term)
              .writeSignedVarLong(ageMs)
              .writeLong(wallClockMs));
    };
  }

  private long findEntryTerm(int groupId, long index) {
    return Objects.requireNonNull(replication.findReplica(groupId)).findEntryTerm(index);
  }

  private CheckpointLineage describeLineage(int groupId, long index) {
    LineageSummary summary =
        Objects.requireNonNull(replication.findReplica(groupId)).summarizeLineage(index);
    return new CheckpointLineage(
        summary.firstTerms(), summary.registerNumber(), summary.registeredTerm());
  }

  private long getMedianWallClockMs(int groupId) {
    return Objects.requireNonNull(replication.findReplica(groupId)).getMedianWallClockMs();
  }

  private void createArchiveCheckpoint(
      int groupId, long copyId, long pendingSeedId, ControlCallback reply) {
    catalogs.writeSeed(
        groupId,
        pendingSeedId,
        reply,
        bytes -> {
          long index = Objects.requireNonNull(replication.findStatus(groupId)).appliedIndex();
          CheckpointInfo checkpoint =
              new CheckpointInfo(
                  groupId,
                  index,
                  bytes.getLength(),
                  CheckpointInfo.computeChecksum(bytes.getArray(), bytes.getLength()),
                  0,
                  false,
                  0,
                  PartitionVersions.EMPTY,
                  0,
                  CheckpointInfo.UNKNOWN_BYTES,
                  describeLineage(groupId, index));
          cachedFileNames.remove(checkpoint.getFileNameIn(copyId));
          cache.putCreatedEntry(checkpoint.getFileNameIn(copyId), groupId, bytes);
          reply.onSuccess(
              checkpoint
                  .write(new WireWriter())
                  .writeVarLong(findEntryTerm(groupId, index))
                  .writeVarLong(0)
                  .writeLong(getMedianWallClockMs(groupId)));
        });
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void handleRead(WireReader request, ControlCallback reply) {
    String name = CheckpointInfo.getFileName(request.readLong(), request.readVarInt());
    int offset = request.readVarInt();
    int length = request.readIndex(ControlClient.MAX_BODY_BYTES);
    if (cache.hasEntry(name) || !copyIdsByFile.containsKey(name)) {
      cache.sendChunk(name, offset, length, reply);
      return;
    }
    readFile(name, 0)
        .thenAccept(bytes -> {
          if (!cache.hasEntry(name)) {
            cache.putEntry(name, bytes);
            cachedFileNames.removeIf(cachedName -> !cache.hasEntry(cachedName));
            cachedFileNames.add(name);
          }
          cache.sendChunk(name, offset, length, reply);
        });
  }

  private void handleUpload(WireReader request, ControlCallback reply) {
    String name = CheckpointInfo.getFileName(request.readLong(), request.readVarInt());
    int offset = request.readVarInt();
    byte[] chunk = request.readBytes();
    int length = cache.getUploadedLength(name);
    String problem =
        offset > length
            ? Seed.MISSING_BYTES_PREFIX
                + (offset - length)
                + " bytes before offset "
                + offset
                + " of "
                + name
            : findLengthProblem((long) offset + chunk.length);
    if (!problem.isEmpty()) {
      reply.onFailure(problem);
      return;
    }
    cachedFileNames.remove(name);
    cache.writeUpload(name, offset, chunk, () -> reply.onSuccess(new WireWriter(0)));
  }

  /** Returns why this node cannot receive a checkpoint of {@code length} bytes, or "". */
  String findLengthProblem(long length) {
    if (length > MAX_CHECKPOINT_BYTES) {
      return "a checkpoint of " + length + " bytes exceeds the limit of " + MAX_CHECKPOINT_BYTES;
    }
    long requiredHeapBytes = HEAP_BYTES_PER_RECEIVED_BYTE * length;
    return requiredHeapBytes <= loop.getMaxHeapBytes()
        ? ""
        : "receiving "
            + length
            + " bytes of a checkpoint needs a heap of at least "
            + requiredHeapBytes
            + " bytes, but this node has "
            + loop.getMaxHeapBytes()
            + "; restart it with a larger heap";
  }
}
