package io.tieline.engine.rule;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.owner.GraphWalk;
import io.tieline.engine.partition.owner.PartitionOwner;
import io.tieline.engine.topology.PartitionClient;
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

  ClusterMap getMap() {
    return partitions.getMap();
  }

  private void handleRequest(WireReader request, ControlCallback reply) {
    scanActors(
            request.readVarInt(),
            Condition.read(request),
            request.readList(WireReader::readVarInt),
            request.readList(MapCodec::readAddress),
            request.readBoolean())
        .whenComplete((values, failure) -> {
          if (failure == null) {
            reply.onSuccess(values.write(new WireWriter()));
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
   * @param visitsSources false only starts or prolongs the recording of their weights
   */
  CompletableFuture<FrozenValues> scanActors(
      int partitionId,
      Condition condition,
      List<Integer> path,
      List<ActorAddress> actors,
      boolean visitsSources) {
    PartitionOwner owner = owners.apply(partitionId);
    if (owner != null) {
      SourceScan scan = new SourceScan(owner, condition, visitsSources);
      GraphWalk walk = new GraphWalk(owner.getGraph(), scan);
      if (actors.stream().allMatch(actor -> walk.addActor(actor, path))) {
        return walk.runSlices(loop, () -> owners.apply(partitionId) == owner)
            .thenCompose(complete -> {
              addHistory(
                  new RecorderKey(owner, condition.withoutSumThreshold(), path, actors), scan);
              return scanRemoteInputs(partitionId, walk, condition, scan.values, visitsSources);
            })
            .thenApply(replies -> scan.values);
      }
    }
    return CompletableFuture.failedFuture(
        new AdminException(
            "this node does not own the scanned actors in partition " + partitionId));
  }

  private void addHistory(RecorderKey key, SourceScan scan) {
    if (!scan.recordable) {
      scan.values.histories.add(new WeightHistory(0));
    } else if (!scan.leafViews.isEmpty()) {
      WeightRecorder recorder = recorders.computeIfAbsent(key, _ -> startRecorder(key, scan));
      recorder.expiryNs = loop.getNowNs() + RECORDING_TIMEOUT_NS;
      recorder.recordScan(scan);
      scan.values.histories.add(recorder.readHistory(scan));
    }
  }

  private WeightRecorder startRecorder(RecorderKey key, SourceScan scan) {
    WeightRecorder recorder =
        key.condition().isOnSum()
            ? new SumRecorder(key.owner(), scan.leafViews)
            : new ExtremeRecorder(key.owner());
    recorder.startRecording();
    scheduleExpiry(key, recorder, loop.getNowNs() + RECORDING_TIMEOUT_NS);
    return recorder;
  }

  private void scheduleExpiry(RecorderKey key, WeightRecorder recorder, long deadlineNs) {
    Runnable task =
        () -> {
          if (recorder.expiryNs > deadlineNs) {
            scheduleExpiry(key, recorder, recorder.expiryNs);
          } else {
            recorders.remove(key);
            recorder.stopRecording();
          }
        };
    loop.createTimer(task).scheduleBy(deadlineNs);
  }

  private CompletableFuture<List<FrozenValues>> scanRemoteInputs(
      int partitionId,
      GraphWalk walk,
      Condition condition,
      FrozenValues values,
      boolean visitsSources) {
    List<CompletableFuture<FrozenValues>> replies = new ArrayList<>();
    byte[] probe = encodeArguments(condition, List.of(), List.of(), false);
    walk.forEachRemoteBatch((destination, actors) ->
        replies.add(
            router
                .sendRequest(
                    partitionId,
                    destination.partitionId(),
                    encodeArguments(condition, destination.path(), actors, visitsSources),
                    probe)
                .thenApply(reply -> values.addReply(new WireReader(reply)))));
    return AdminClient.runForEach(replies, reply -> reply);
  }

  private static byte[] encodeArguments(
      Condition condition, List<Integer> path, List<ActorAddress> actors, boolean visitsSources) {
    return condition
        .write(new WireWriter())
        .writeList(path, (writer, typeIndex) -> writer.writeVarLong(typeIndex))
        .writeList(actors, MapCodec::writeAddress)
        .writeBoolean(visitsSources)
        .toByteArray();
  }
}
