package io.tieline.engine.partition;

import io.tieline.engine.partition.replica.VersionedState;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.raft.Replica;
import io.tieline.runtime.Role;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Asks the voters of a partition with which version of the application they can own it. */
public final class VoterVersions {
  /** A voter's reply. {@code version} is empty if the voter cannot own. */
  record Answer(String version, boolean hasOriginalState) {
    static final Answer NONE = new Answer("", false);
  }

  private static final String ACCEPT_METHOD = "partition.accept-replay";
  private static final String METHOD = "partition.application-version";
  private static final String CHECKPOINT_METHOD = "partition.request-checkpoint";
  private static final String STATE_METHOD = "partition.original-state";

  /**
   * Starts the answer of a voter that {@linkplain VersionedState#hasWithdrawnState has a withdrawn
   * state}.
   */
  static final String WITHDRAWN_PREFIX = "\0";

  private static final long CALL_TIMEOUT_NS = 500_000_000;

  private final PartitionHost host;
  private final ControlClient control;
  private final Function<String, @Nullable Endpoint> endpoints;
  private boolean stopping;

  public VoterVersions(
      PartitionHost host,
      ControlServer server,
      ControlClient control,
      Function<String, @Nullable Endpoint> endpoints) {
    this.host = host;
    this.control = control;
    this.endpoints = endpoints;
    server.register(
        METHOD,
        Role.NODE,
        (request, reply) -> {
          int partitionId = request.readVarInt();
          VersionedState versioned = host.findVersionedState(partitionId);
          if (versioned != null) {
            versioned.recoverFromReference(host.getRequestedSettings());
          }
          reply.onSuccess(
              new WireWriter()
                  .writeString(stopping ? "" : host.findUsableVersion(partitionId))
                  .writeBoolean(versioned != null && versioned.hasOriginalState()));
        });
    server.register(ACCEPT_METHOD, Role.ADMIN, (request, reply) -> handleAcceptance(reply));
    server.register(STATE_METHOD, Role.NODE, this::handleStateRequest);
    server.register(
        CHECKPOINT_METHOD,
        Role.NODE,
        (request, reply) -> {
          Replica replica = host.findReplica(request.readVarInt());
          if (replica != null) {
            replica.requestCheckpoint();
          }
          reply.onSuccess(new WireWriter());
        });
    server.register(
        ActiveApplication.METHOD,
        Role.ADMIN,
        (request, reply) -> {
          int partitionId = request.readVarInt();
          ActiveApplication active = host.findActiveApplication(partitionId);
          if (active == null) {
            reply.onFailure("this node has no state of partition " + partitionId);
          } else {
            reply.onSuccess(active.write(new WireWriter()));
          }
        });
  }

  /**
   * Lets each partition that waits for a former version's code continue with the effects that its
   * nodes' version gives the latest events. Fails unless a majority of each partition's replicas
   * has accepted that.
   */
  public static CompletableFuture<?> acceptReplay(AdminClient admin, ClusterMap map) {
    return AdminClient.collectResults(
            map.getSites().stream().flatMap(site -> site.nodes().stream()).toList(),
            node ->
                admin.call(node.endpoint(), ACCEPT_METHOD, new WireWriter(0), reply -> node.name()))
        .thenAccept(nodeNames -> {
          List<Integer> partitionIds =
              map.getSites().stream()
                  .flatMap(site -> site.partitions().stream())
                  .filter(partition ->
                      2 * partition.replicas().stream().filter(nodeNames::contains).count()
                          <= partition.replicas().size())
                  .map(PartitionInfo::id)
                  .toList();
          if (!partitionIds.isEmpty()) {
            throw new AdminException(
                "only the nodes %s have accepted the replay, which is no majority of the partitions %s"
                    .formatted(nodeNames, partitionIds));
          }
        });
  }

  private void handleAcceptance(ControlCallback reply) {
    host.listPartitionIds().stream()
        .map(host::findVersionedState)
        .filter(Objects::nonNull)
        .forEach(VersionedState::acceptReplay);
    reply.onSuccess(new WireWriter(0));
  }

  private void handleStateRequest(WireReader request, ControlCallback reply) {
    VersionedState versioned = host.findVersionedState(request.readVarInt());
    long minIndex = request.readVarLong();
    int offset = request.readVarInt();
    int maxLength = Math.min(request.readVarInt(), ApplicationActivator.CHUNK_BYTES);
    WireWriter state = null;
    if (versioned != null) {
      state =
          offset == 0 ? versioned.exportCheckpoint(minIndex) : versioned.findExportedCheckpoint();
    }
    if (state == null || offset >= state.getLength()) {
      reply.onFailure("this node has no original state with entry " + minIndex);
    } else {
      reply.onSuccess(
          new WireWriter()
              .writeVarLong(state.getLength())
              .writeRaw(state.getArray(), offset, Math.min(maxLength, state.getLength() - offset)));
    }
  }

  /**
   * Completes {@code output} with the original state of {@code voter} after the entry {@code
   * minIndex}. {@code callback} gets whether that succeeded.
   */
  void fetchState(
      int partitionId,
      String voter,
      long minIndex,
      int chunkBytes,
      WireWriter output,
      Consumer<Boolean> callback) {
    Endpoint endpoint = endpoints.apply(voter);
    if (endpoint == null) {
      callback.accept(false);
      return;
    }
    control.call(
        endpoint,
        STATE_METHOD,
        new WireWriter()
            .writeVarLong(partitionId)
            .writeVarLong(minIndex)
            .writeVarLong(output.getLength())
            .writeVarLong(chunkBytes),
        CALL_TIMEOUT_NS,
        ControlCallback.of(
            reply -> {
              int length = reply.readVarInt();
              output.writeRaw(reply.getArray(), reply.getPosition(), reply.getRemaining());
              if (output.getLength() < length) {
                fetchState(partitionId, voter, minIndex, chunkBytes, output, callback);
              } else {
                callback.accept(true);
              }
            },
            message -> callback.accept(false)));
  }

  static String describeVersion(VersionedState versioned) {
    return (versioned.hasWithdrawnState() ? WITHDRAWN_PREFIX : "") + versioned.getNodeVersion();
  }

  /** Asks the leader of {@code replica} to log a checkpoint. The request may be lost. */
  void requestCheckpoint(Replica replica) {
    Endpoint endpoint = endpoints.apply(replica.getLeaderName());
    if (endpoint != null) {
      control.call(
          endpoint,
          CHECKPOINT_METHOD,
          new WireWriter().writeVarLong(replica.getGroupId()),
          CALL_TIMEOUT_NS,
          ControlCallback.of(reply -> {}, message -> {}));
    }
  }

  List<String> listDrainingVoters(Replica replica) {
    ClusterMap map = host.getMap();
    return map == null
        ? List.of()
        : replica.getVoters().stream()
            .filter(map.getHomeSite(replica.getGroupId()).drainingNodes()::contains)
            .toList();
  }

  /** Makes this node's version no longer delay the activation of another. */
  public void markStopping() {
    stopping = true;
  }

  /** Passes each voter's name and answer to {@code callback}. */
  void fetchVersions(Replica replica, BiConsumer<String, Answer> callback) {
    for (String voter : replica.getVoters()) {
      Endpoint endpoint = endpoints.apply(voter);
      if (endpoint == null) {
        callback.accept(voter, Answer.NONE);
      } else {
        control.call(
            endpoint,
            METHOD,
            new WireWriter().writeVarLong(replica.getGroupId()),
            CALL_TIMEOUT_NS,
            ControlCallback.of(
                reply ->
                    callback.accept(voter, new Answer(reply.readString(), reply.readBoolean())),
                message -> callback.accept(voter, Answer.NONE)));
      }
    }
  }
}
