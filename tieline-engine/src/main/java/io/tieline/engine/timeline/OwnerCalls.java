package io.tieline.engine.timeline;

import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.partition.explain.PartitionQueries;
import io.tieline.engine.partition.owner.PartitionOwner;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.Role;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;

/**
 * Sends a read to the owner of every partition, and runs such reads.
 *
 * <p>The first request goes to all replicas, with a short timeout and only the digest of a large
 * scope. If the owner lacks that scope, or the read is slow, it replies with its name, and gets the
 * whole request with a long timeout.
 */
final class OwnerCalls {
  private static final long TIMEOUT_NS = 1_200_000_000L;
  private static final long SLOW_TIMEOUT_NS = 20_000_000_000L;
  private static final int MAX_INLINE_KEY_COUNT = 128;
  private static final int MAX_CACHED_SCOPE_COUNT = 64;

  /** Each has one job at a time in the queue that it shares with the look-ups of readings. */
  private static final int MAX_RUNNING_READ_COUNT = 256;

  /** Starts a read at an owner. The result has the reply. */
  @FunctionalInterface
  interface Handler {
    CompletableFuture<WireWriter> startRead(
        OwnedRecording recording, Scope scope, WireReader request);
  }

  /** One kind of read. A slow one may take longer than an unreachable site should delay it. */
  record Method(String name, boolean slow, Handler handler) {}

  private final NodeInfo self;
  private final ControlClient client;
  private final PartitionQueries partitions;
  private final PartitionHost host;
  private final SequencedMap<Long, Scope> scopesByDigest = new LinkedHashMap<>();
  private int runningReadCount;

  OwnerCalls(NodeInfo self, ControlClient client, PartitionQueries partitions, PartitionHost host) {
    this.self = self;
    this.client = client;
    this.partitions = partitions;
    this.host = host;
  }

  void registerMethod(ControlServer server, Method method) {
    server.register(
        method.name(), Role.NODE, (request, reply) -> handleRequest(method, request, reply));
  }

  /** Passes each reply with its partition's id, and completes with the unreachable sites. */
  CompletableFuture<List<String>> callOwners(
      ClusterMap map,
      Method method,
      Scope scope,
      IntFunction<WireWriter> requestFactory,
      BiConsumer<Integer, WireReader> onReply) {
    Set<String> unreachableSites = new TreeSet<>(scope.unreachableSites());
    List<CompletableFuture<Boolean>> calls = new ArrayList<>();
    for (SiteMap site : map.getSites()) {
      for (PartitionInfo partition :
          scope.unreachableSites().contains(site.name())
              ? List.<PartitionInfo>of()
              : site.partitions()) {
        int id = partition.id();
        CompletableFuture<Boolean> call = new CompletableFuture<>();
        calls.add(call);
        ControlCallback callback =
            ControlCallback.of(
                reply -> {
                  onReply.accept(id, reply);
                  call.complete(true);
                },
                failure -> call.complete(unreachableSites.add(site.name())));
        callOwner(map, method, id, scope, requestFactory.apply(id), callback);
      }
    }
    return AdminClient.runForEach(calls, call -> call)
        .thenApply(done -> List.copyOf(unreachableSites));
  }

  private void callOwner(
      ClusterMap map,
      Method method,
      int id,
      Scope scope,
      WireWriter body,
      ControlCallback callback) {
    boolean complete = !method.slow() && scope.keys().length <= MAX_INLINE_KEY_COUNT;
    partitions.sendRequest(
        method.name(),
        id,
        encodeRequest(id, scope, complete, body),
        TIMEOUT_NS,
        reply -> {
          String ownerName = reply.readString();
          NodeInfo owner = map.findNode(ownerName);
          if (ownerName.isEmpty()) {
            callback.onSuccess(reply);
          } else if (owner == null) {
            callback.onFailure("the map lacks the node " + ownerName);
          } else {
            client.call(
                owner.endpoint(),
                method.name(),
                encodeRequest(id, scope, true, body),
                method.slow() ? SLOW_TIMEOUT_NS : TIMEOUT_NS,
                ControlCallback.of(
                    result -> {
                      result.readString();
                      callback.onSuccess(result);
                    },
                    callback::onFailure));
          }
        },
        callback::onFailure);
  }

  private static WireWriter encodeRequest(int id, Scope scope, boolean complete, WireWriter body) {
    WireWriter request =
        new WireWriter().writeVarLong(id).writeLong(scope.digest()).writeBoolean(complete);
    if (complete) {
      request.writeVarLong(scope.keys().length).writeLongs(scope.keys(), 0, scope.keys().length);
    }
    return request.writeRaw(body.toBuffer());
  }

  private void handleRequest(Method method, WireReader request, ControlCallback reply) {
    int id = request.readVarInt();
    PartitionOwner owner = host.findOwner(id);
    if (owner == null || !owner.hasCurrentProof() || runningReadCount >= MAX_RUNNING_READ_COUNT) {
      reply.onFailure("not a confirmed owner, or " + MAX_RUNNING_READ_COUNT + " reads are running");
      return;
    }
    long digest = request.readLong();
    Scope scope =
        request.readBoolean()
            ? readScope(digest, request)
            : method.slow() ? null : scopesByDigest.get(digest);
    if (scope == null) {
      reply.onSuccess(new WireWriter().writeString(self.name()));
      return;
    }
    OwnedRecording recording =
        new OwnedRecording(
            id,
            self.site(),
            owner.getGraph(),
            Objects.requireNonNull(host.findHistory(id)),
            host.getHistoryService().getFiles());
    CompletableFuture<WireWriter> read = method.handler().startRead(recording, scope, request);
    runningReadCount++;
    read.whenComplete((result, failure) -> {
      runningReadCount--;
      if (failure == null) {
        reply.onSuccess(
            new WireWriter(result.getLength() + 1).writeString("").writeRaw(result.toBuffer()));
      } else {
        reply.onFailure(AdminClient.unwrapFailure(failure).toString());
      }
    });
  }

  private Scope readScope(long digest, WireReader request) {
    long[] keys = new long[request.readCount()];
    request.readLongs(keys, 0, keys.length);
    Scope scope = new Scope(keys, digest, List.of());
    if (keys.length > MAX_INLINE_KEY_COUNT) {
      scopesByDigest.putLast(digest, scope);
      if (scopesByDigest.size() > MAX_CACHED_SCOPE_COUNT) {
        scopesByDigest.pollFirstEntry();
      }
    }
    return scope;
  }
}
