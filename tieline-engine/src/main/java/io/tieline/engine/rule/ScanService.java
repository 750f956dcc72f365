package io.tieline.engine.rule;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.owner.GraphWalk;
import io.tieline.engine.partition.owner.PartitionOwner;
import io.tieline.engine.rule.book.Condition;
import io.tieline.engine.rule.book.ScanReply;
import io.tieline.engine.rule.book.ScanRequest;
import io.tieline.engine.rule.book.WeightHistory;
import io.tieline.engine.topology.client.PartitionClient;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Role;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Runs a {@link SourceScan} at the owner of each partition that has sources of a rule's view. */
public final class ScanService {
  static final String SCAN_METHOD = "rule.scan";

  /** How long a {@link WeightRecorder} continues after the last request for it. */
  private static final long RECORDING_TIMEOUT_NS = 5_000_000_000L;

  /** Rules whose requests differ only in the threshold of a sum share a recorder. */
  private record RecorderKey(
      PartitionOwner owner, Condition condition, List<Integer> path, List<ActorAddress> actors) {}

  private final Map<RecorderKey, WeightRecorder> recorders = new HashMap<>();
  private final Map<PartitionOwner, RecorderTable> recorderTables = new HashMap<>();
  private final SourceWeigher.Cache weighers = new SourceWeigher.Cache();
  private final EventLoop loop;
  private final PartitionClient partitions;
  private final ScanRouter router;
  private final IntFunction<@Nullable PartitionOwner> owners;

  /** {@code owners} returns this node's owner of a partition id, or null. */
  public ScanService(
      EventLoop loop,
      ControlServer server,
      PartitionClient partitions,
      BooleanSupplier hasMap,
      IntFunction<@Nullable PartitionOwner> owners) {
    this.loop = loop;
    this.partitions = partitions;
    router = new ScanRouter(server, partitions, hasMap);
    this.owners = owners;
    server.register(SCAN_METHOD, Role.NODE, this::handleRequest);
  }

  PartitionClient getPartitions() {
    return partitions;
  }

  ClusterMap getMap() {
    return partitions.getMap();
  }

  private void handleRequest(WireReader request, ControlCallback reply) {
    scanActors(
            request.readVarInt(),
            ScanRequest.read(request),
            request.readList(WireReader::readVarInt),
            request.readList(MapCodec::readAddress),
            OptionalLong.of(request.readLong()))
        .whenComplete((result, failure) -> {
          if (failure == null) {
            reply.onSuccess(result.write(new WireWriter()));
          } else {
            reply.onFailure(AdminClient.unwrapFailure(failure).toString());
          }
        });
  }

  /**
   * Scans the sources below {@code actors}, which a partition that this node owns must have. Ages
   * are relative to some time after the call.
   *
   * @param path the type indexes of the views above {@code actors}, from the rule's view down
   * @param expectedVersionSum {@link #sumVersions} in the partition that links {@code actors}
   */
  CompletableFuture<ScanReply> scanActors(
      int partitionId,
      ScanRequest request,
      List<Integer> path,
      List<ActorAddress> actors,
      OptionalLong expectedVersionSum) {
    PartitionOwner owner = owners.apply(partitionId);
    if (owner != null) {
      SourceScan scan = new SourceScan(owner, request, weighers);
      GraphWalk walk = new GraphWalk(owner.getGraph(), scan);
      if (actors.stream().allMatch(actor -> walk.addActor(actor, path))) {
        long versionSum = sumVersions(owner, actors);
        return walk.runSlices(loop, () -> owners.apply(partitionId) == owner)
            .thenCompose(complete -> {
              if (expectedVersionSum.orElse(versionSum) != versionSum
                  || sumVersions(owner, actors) != versionSum) {
                throw new AdminException(
                    "the scanned views of partition "
                        + partitionId
                        + " have another topology version");
              }
              scan.completeReply();
              if (request.scope().startsRecording()) {
                addHistory(
                    new RecorderKey(owner, request.condition().withoutSumThreshold(), path, actors),
                    scan);
              }
              return scanRemoteInputs(owner, partitionId, walk, request, scan.reply);
            })
            .thenApply(replies -> scan.reply);
      }
    }
    return CompletableFuture.failedFuture(
        new AdminException(
            "this node does not own the scanned actors in partition " + partitionId));
  }

  /**
   * A view's version changes with the sources below it. So a scan whose partitions agree on each
   * link's version visits every source once, even while they activate an edit one after another.
   */
  private static long sumVersions(PartitionOwner owner, List<ActorAddress> actors) {
    return actors.stream().mapToLong(owner.getGraph().getViews()::findDefinedVersion).sum();
  }

  private void addHistory(RecorderKey key, SourceScan scan) {
    RecorderTable table = recorderTables.get(key.owner());
    // A rule's copy of a single local view has no delay, so its inferred weights are close.
    boolean omitted =
        key.path().isEmpty()
            && scan.leafViews.size() == 1
            && (table == null ? 0 : table.getRecorderCount())
                >= RuleScheduler.getManyHoldCount(loop)
            && !recorders.containsKey(key);
    if (!scan.recordable || omitted) {
      scan.reply.frozen().histories.add(new WeightHistory(0));
    } else if (!scan.leafViews.isEmpty()) {
      WeightRecorder recorder = recorders.get(key);
      if (recorder == null || !recorder.matchesScan(scan)) {
        // A replaced recorder ends at its expiry.
        recorder = startRecorder(key, scan);
        recorders.put(key, recorder);
      }
      recorder.expiryNs = loop.getNowNs() + RECORDING_TIMEOUT_NS;
      recorder.recordScan(scan);
      scan.reply.frozen().histories.add(recorder.readHistory(scan));
    }
  }

  private WeightRecorder startRecorder(RecorderKey key, SourceScan scan) {
    WeightRecorder recorder =
        key.condition().isOnSum()
            ? new SumRecorder(key.owner(), scan)
            : new ExtremeRecorder(key.owner(), scan);
    recorderTables.computeIfAbsent(key.owner(), RecorderTable::new).addRecorder(recorder);
    scheduleExpiry(key, recorder, loop.getNowNs() + RECORDING_TIMEOUT_NS);
    return recorder;
  }

  private void scheduleExpiry(RecorderKey key, WeightRecorder recorder, long deadlineNs) {
    Runnable task =
        () -> {
          if (recorder.expiryNs > deadlineNs) {
            scheduleExpiry(key, recorder, recorder.expiryNs);
          } else {
            recorders.remove(key, recorder);
            recorderTables.computeIfPresent(
                key.owner(), (owner, table) -> table.removeRecorder(recorder) ? null : table);
          }
        };
    loop.createTimer(task).scheduleBy(deadlineNs);
  }

  private CompletableFuture<List<ScanReply>> scanRemoteInputs(
      PartitionOwner owner,
      int partitionId,
      GraphWalk walk,
      ScanRequest request,
      ScanReply result) {
    List<CompletableFuture<ScanReply>> replies = new ArrayList<>();
    ScanRequest probe =
        new ScanRequest(
            ScanRequest.Scope.RECORDING,
            request.action(),
            request.condition(),
            null,
            ScanRequest.NO_SETTLEMENT);
    walk.forEachRemoteBatch((destination, actors) ->
        replies.add(
            router
                .sendRequest(
                    partitionId,
                    destination.partitionId(),
                    encodeArguments(
                        request, destination.path(), actors, sumVersions(owner, actors)),
                    encodeArguments(probe, List.of(), List.of(), 0))
                .thenApply(reply -> result.addReply(new WireReader(reply)))));
    return AdminClient.runForEach(replies, reply -> reply);
  }

  private static byte[] encodeArguments(
      ScanRequest request, List<Integer> path, List<ActorAddress> actors, long versionSum) {
    return request
        .write(new WireWriter())
        .writeList(path, (writer, typeIndex) -> writer.writeVarLong(typeIndex))
        .writeList(actors, MapCodec::writeAddress)
        .writeLong(versionSum)
        .toByteArray();
  }
}
