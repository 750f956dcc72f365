package io.tieline.engine.timeline;

import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.partition.explain.PartitionQueries;
import io.tieline.engine.partition.owner.PartitionOwner;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.Directory;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Role;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sends a read to the owner of every partition, and runs such reads.
 *
 * <p>The first request goes to the node that answered last, or else to all replicas, with a short
 * timeout and only the digest of a large scope that this node has sent before. A reply starts with
 * the owner's name. If the owner lacks that scope, it ends there, and the owner gets the whole
 * request. Otherwise a {@link Status} follows.
 */
final class OwnerCalls {
  static final long TIMEOUT_NS = 1_200_000_000L;
  private static final long FORMER_OWNER_TIMEOUT_NS = 400_000_000;

  /** Covers a successor's election and its first commit. */
  private static final long HANDOVER_DELAY_NS = 100_000_000;

  private static final int MAX_INLINE_KEY_COUNT = 128;
  private static final int MAX_CACHED_SCOPE_COUNT = 64;

  /** The limit of each {@link Lane}. */
  private static final int MAX_RUNNING_READ_COUNT = 256;

  private enum Status {
    COMPLETE,
    /** A message follows. */
    REFUSED
  }

  /** Reads that share a queue and a limit. */
  private final class Lane {
    final ReadQueue queue = new ReadQueue(loop, host.getHistoryService().getFiles());
    int runningReadCount;
  }

  /** Starts a read at an owner. The result has the reply. */
  @FunctionalInterface
  interface Handler {
    CompletableFuture<WireWriter> startRead(
        OwnedRecording recording, Scope scope, WireReader request);
  }

  /**
   * One kind of read.
   *
   * @param bulk whether it has a lane of its own, and an owner's refusal fails the whole request.
   *     Otherwise the answer lacks that owner's site, so that the other sites' data is not delayed
   */
  record Method(String name, boolean bulk, Handler handler) {}

  private final EventLoop loop;
  private final NodeInfo self;
  private final Directory directory;
  private final ControlClient client;
  private final PartitionQueries partitions;
  private final PartitionHost host;
  private final SequencedMap<Long, Scope> scopesByDigest = new LinkedHashMap<>();
  private final SequencedSet<Long> sentDigests = new LinkedHashSet<>();
  private final Lane usualLane;
  private final Lane bulkLane;

  /** The node that last answered for each partition, by id. */
  private final Map<Integer, NodeInfo> owners = new HashMap<>();

  OwnerCalls(
      EventLoop loop,
      NodeInfo self,
      Directory directory,
      ControlClient client,
      PartitionQueries partitions,
      PartitionHost host) {
    this.loop = loop;
    this.self = self;
    this.directory = directory;
    this.client = client;
    this.partitions = partitions;
    this.host = host;
    usualLane = new Lane();
    bulkLane = new Lane();
  }

  void registerMethod(ControlServer server, Method method) {
    server.register(
        method.name(), Role.NODE, (request, reply) -> handleRequest(method, request, reply));
  }

  /**
   * Passes each reply with its partition's id, and completes with the unreachable sites.
   *
   * @param extraTimeNs extends each timeout
   * @param requestFactory returns null for a partition that gets no request
   */
  CompletableFuture<List<String>> callOwners(
      ClusterMap map,
      Method method,
      Scope scope,
      long extraTimeNs,
      IntFunction<@Nullable WireWriter> requestFactory,
      BiConsumer<Integer, WireReader> onReply) {
    Set<String> unreachableSites = new TreeSet<>(scope.unreachableSites());
    List<String> refusals = new ArrayList<>();
    boolean includesKeys =
        scope.getEntryCount() <= MAX_INLINE_KEY_COUNT || sentDigests.add(scope.digest());
    if (sentDigests.size() > MAX_CACHED_SCOPE_COUNT) {
      sentDigests.removeFirst();
    }
    List<CompletableFuture<Boolean>> calls = new ArrayList<>();
    for (SiteMap site : map.getSites()) {
      for (PartitionInfo partition :
          scope.unreachableSites().contains(site.name())
              ? List.<PartitionInfo>of()
              : site.partitions()) {
        int id = partition.id();
        WireWriter body = requestFactory.apply(id);
        if (body == null) {
          continue;
        }
        CompletableFuture<Boolean> call = new CompletableFuture<>();
        calls.add(call);
        ControlCallback callback =
            ControlCallback.of(
                reply -> {
                  if (reply.readEnum(Status.values()) == Status.REFUSED) {
                    refusals.add(reply.readString());
                  } else {
                    onReply.accept(id, reply);
                  }
                  call.complete(true);
                },
                failure -> call.complete(unreachableSites.add(site.name())));
        callOwner(map, method, id, scope, includesKeys, extraTimeNs, body, callback);
      }
    }
    return AdminClient.runForEach(calls, call -> call)
        .thenApply(done -> {
          if (!refusals.isEmpty()) {
            throw new AdminException(refusals.getFirst());
          }
          return List.copyOf(unreachableSites);
        });
  }

  private void callOwner(
      ClusterMap map,
      Method method,
      int id,
      Scope scope,
      boolean includesKeys,
      long extraTimeNs,
      WireWriter body,
      ControlCallback callback) {
    long timeoutNs = TIMEOUT_NS + extraTimeNs;
    WireWriter request = encodeRequest(id, scope, includesKeys, body);
    Consumer<WireReader> onReply =
        reply -> {
          NodeInfo owner = map.findNode(reply.readString());
          owners.compute(id, (_, _) -> owner);
          if (reply.hasRemaining()) {
            callback.onSuccess(reply);
          } else if (owner == null) {
            callback.onFailure("the map lacks the owner of partition " + id);
          } else {
            client.call(
                owner.endpoint(),
                method.name(),
                encodeRequest(id, scope, true, body),
                timeoutNs,
                ControlCallback.of(
                    result -> {
                      result.readString();
                      callback.onSuccess(result);
                    },
                    callback::onFailure));
          }
        };
    NodeInfo formerOwner = owners.get(id);
    if (formerOwner == null) {
      callReplicas(method, id, request, timeoutNs, onReply, callback::onFailure);
      return;
    }
    client.call(
        formerOwner.endpoint(),
        method.name(),
        request,
        FORMER_OWNER_TIMEOUT_NS + extraTimeNs,
        ControlCallback.of(
            onReply,
            failure -> {
              owners.remove(id);
              callReplicas(method, id, request, timeoutNs, onReply, callback::onFailure);
            }));
  }

  /** Every replica refuses during a planned handover, so a prompt failure is repeated once. */
  private void callReplicas(
      Method method,
      int id,
      WireWriter request,
      long timeoutNs,
      Consumer<WireReader> onReply,
      Consumer<String> onFailure) {
    long startNs = loop.getNowNs();
    partitions.sendRequest(
        method.name(),
        id,
        request,
        timeoutNs,
        onReply,
        message -> {
          long retryNs = loop.getNowNs() + HANDOVER_DELAY_NS;
          long remainingNs = startNs + timeoutNs - retryNs;
          if (remainingNs < timeoutNs / 2) {
            onFailure.accept(message);
          } else {
            loop.createTimer(() ->
                    partitions.sendRequest(
                        method.name(), id, request, remainingNs, onReply, onFailure))
                .scheduleBy(retryNs);
          }
        });
  }

  private static WireWriter encodeRequest(int id, Scope scope, boolean complete, WireWriter body) {
    WireWriter request =
        new WireWriter().writeVarLong(id).writeLong(scope.digest()).writeBoolean(complete);
    if (complete) {
      scope.write(request);
    }
    return request.writeRaw(body.toBuffer());
  }

  private void handleRequest(Method method, WireReader request, ControlCallback reply) {
    int id = request.readVarInt();
    PartitionOwner owner = host.findOwner(id);
    if (owner == null || !owner.hasCurrentProof()) {
      reply.onFailure("not a confirmed owner");
      return;
    }
    Lane lane = method.bulk() ? bulkLane : usualLane;
    if (lane.runningReadCount >= MAX_RUNNING_READ_COUNT) {
      refuseRead(
          method,
          "node %s is running %d such reads".formatted(self.name(), MAX_RUNNING_READ_COUNT),
          reply);
      return;
    }
    long digest = request.readLong();
    Scope scope = request.readBoolean() ? readScope(digest, request) : scopesByDigest.get(digest);
    if (scope == null) {
      reply.onSuccess(new WireWriter().writeString(self.name()));
      return;
    }
    OwnedRecording recording =
        new OwnedRecording(
            id,
            Objects.requireNonNull(directory.getMap()).getHomeSite(id).name(),
            owner.getGraph(),
            TopologyCheck.OwnerVersions.forChange(
                Objects.requireNonNull(host.findOwnedState(id)).getChange()),
            Objects.requireNonNull(host.findHistory(id)),
            lane.queue,
            loop);
    CompletableFuture<WireWriter> read = method.handler().startRead(recording, scope, request);
    lane.runningReadCount++;
    read.whenComplete((result, failure) -> {
      lane.runningReadCount--;
      if (failure == null) {
        reply.onSuccess(startReply(Status.COMPLETE).writeRaw(result.toBuffer()));
      } else {
        refuseRead(method, String.valueOf(AdminClient.unwrapFailure(failure).getMessage()), reply);
      }
    });
  }

  private WireWriter startReply(Status status) {
    return new WireWriter().writeString(self.name()).writeVarLong(status.ordinal());
  }

  private void refuseRead(Method method, String message, ControlCallback reply) {
    if (method.bulk()) {
      reply.onSuccess(startReply(Status.REFUSED).writeString(message));
    } else {
      reply.onFailure(message);
    }
  }

  private Scope readScope(long digest, WireReader request) {
    Scope scope = Scope.read(digest, request);
    if (scope.getEntryCount() > MAX_INLINE_KEY_COUNT) {
      scopesByDigest.putLast(digest, scope);
      if (scopesByDigest.size() > MAX_CACHED_SCOPE_COUNT) {
        scopesByDigest.pollFirstEntry();
      }
    }
    return scope;
  }
}
