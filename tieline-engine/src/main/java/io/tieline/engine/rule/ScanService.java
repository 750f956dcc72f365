package io.tieline.engine.rule;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.owner.GraphWalk;
import io.tieline.engine.partition.owner.PartitionOwner;
import io.tieline.engine.partition.state.ActorGraph;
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

  /** Makes a follower record a {@link Scope}. */
  private static final String RECORD_METHOD = "rule.record";

  private static final long MIN_FOLLOWER_REQUEST_INTERVAL_NS = 900_000_000L;

  /** Rules whose requests differ only in the threshold of a sum share a recorder. */
  record Scope(Condition condition, List<Integer> path, List<ActorAddress> actors) {
    static Scope read(WireReader input) {
      return new Scope(
          Condition.read(input),
          input.readList(WireReader::readVarInt),
          input.readList(MapCodec::readAddress));
    }

    WireWriter write(WireWriter output) {
      return condition
          .write(output)
          .writeList(path, (writer, typeIndex) -> writer.writeVarLong(typeIndex))
          .writeList(actors, MapCodec::writeAddress);
    }
  }

  private record RecorderKey(PartitionOwner owner, Scope scope) {}

  private final FollowerRecorders followerRecorders;
  private final Map<RecorderKey, WeightRecorder> recorders = new HashMap<>();
  private final EventLoop loop;
  private final PartitionClient partitions;
  private final ScanRouter router;
  private final IntFunction<@Nullable PartitionOwner> owners;

  /**
   * {@code owners} and {@code graphs} return this node's owner and graph of a partition id, or
   * null.
   */
  public ScanService(
      EventLoop loop,
      ControlServer server,
      PartitionClient partitions,
      BooleanSupplier hasMap,
      IntFunction<@Nullable PartitionOwner> owners,
      IntFunction<@Nullable ActorGraph> graphs) {
    this.loop = loop;
    this.partitions = partitions;
    router = new ScanRouter(server, partitions, hasMap);
    this.owners = owners;
    server.register(SCAN_METHOD, Role.NODE, this::handleRequest);
    followerRecorders = new FollowerRecorders(loop, graphs);
    server.register(RECORD_METHOD, Role.NODE, this::handleRecordRequest);
  }

  /** Returns whether a follower must apply a committed entry now, in order to record it. */
  public boolean admitEntry(int partitionId, int byteCount) {
    return followerRecorders.admitEntry(partitionId, byteCount);
  }

  /** Call this after each entry that a replica has applied to {@code graph}. */
  public void onEntryApplied(int partitionId, ActorGraph graph) {
    followerRecorders.onEntryApplied(partitionId, graph);
  }

  private void handleRecordRequest(WireReader request, ControlCallback reply) {
    int partitionId = request.readVarInt();
    if (owners.apply(partitionId) == null) {
      followerRecorders.renewRecorder(partitionId, request.readVarLong(), Scope.read(request));
    }
    reply.onSuccess(new WireWriter(0));
  }

  ClusterMap getMap() {
    return partitions.getMap();
  }

  private void handleRequest(WireReader request, ControlCallback reply) {
    int partitionId = request.readVarInt();
    Scope scope = Scope.read(request);
    scanActors(partitionId, scope.condition(), scope.path(), scope.actors(), request.readBoolean())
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
                  partitionId, new Scope(condition.withoutSumThreshold(), path, actors), scan);
              return scanRemoteInputs(partitionId, walk, condition, scan.values, visitsSources);
            })
            .thenApply(replies -> scan.values);
      }
    }
    return CompletableFuture.failedFuture(
        new AdminException(
            "this node does not own the scanned actors in partition " + partitionId));
  }

  private void addHistory(int partitionId, Scope scope, SourceScan scan) {
    if (!scan.recordable) {
      scan.values.histories.add(new WeightHistory(0));
    } else if (!scan.leafViews.isEmpty()) {
      long nowNs = loop.getNowNs();
      WeightRecorder recorder =
          recorders.computeIfAbsent(
              new RecorderKey(scan.owner, scope), key -> startRecorder(partitionId, key, scan));
      recorder.renewRecording(scan.owner.getTimeMs(), nowNs);
      recorder.recordScan(scan);
      scan.values.histories.add(recorder.readHistory(scan));
      if (recorder instanceof SumRecorder sum && nowNs >= sum.nextFollowerRequestNs) {
        sum.nextFollowerRequestNs = nowNs + MIN_FOLLOWER_REQUEST_INTERVAL_NS;
        WireWriter request =
            new WireWriter().writeVarLong(partitionId).writeVarLong(scan.owner.getTimeMs());
        router.notifyReplicas(partitionId, RECORD_METHOD, scope.write(request).toByteArray());
      }
    }
  }

  private WeightRecorder startRecorder(int partitionId, RecorderKey key, SourceScan scan) {
    WeightRecorder recorder =
        key.scope().condition().isOnSum()
            ? new SumRecorder(key.owner().getGraph(), scan.leafViews)
            : new ExtremeRecorder(key.owner());
    recorder.renewRecording(key.owner().getTimeMs(), loop.getNowNs());
    recorder.startRecording(loop, () -> recorders.remove(key));
    if (recorder instanceof SumRecorder sum) {
      sum.observeTable(key.owner().getTable());
      followerRecorders.transferSteps(partitionId, key.scope(), sum);
    }
    return recorder;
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
    return new Scope(condition, path, actors)
        .write(new WireWriter())
        .writeBoolean(visitsSources)
        .toByteArray();
  }
}
