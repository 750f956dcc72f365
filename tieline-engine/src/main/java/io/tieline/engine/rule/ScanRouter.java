package io.tieline.engine.rule;

import io.tieline.engine.topology.client.PartitionClient;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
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
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Sends scan requests to the owner of another partition, through other replicas of the two
 * partitions while the direct path is cut. Links take such paths too, so the view stays fresh.
 */
final class ScanRouter {
  /** The request has the names of the further relays, the partition id and the scan's arguments. */
  private static final String RELAY_METHOD = "rule.relay-scan";

  /** How long a request may be unanswered before the routes are probed. */
  private static final long PROBE_DELAY_NS = 250_000_000;

  /** How long after the direct and the present route the others are probed. */
  private static final long ALTERNATIVE_DELAY_NS = 250_000_000;

  private record Path(int originId, int destinationId) {}

  private final AdminClient admin;
  private final PartitionClient partitions;
  private final BooleanSupplier hasMap;

  /** The names of the relays of each path's last working route. */
  private final Map<Path, List<String>> routes = new HashMap<>();

  private final Map<Path, CompletableFuture<List<String>>> searches = new HashMap<>();

  ScanRouter(ControlServer server, PartitionClient partitions, BooleanSupplier hasMap) {
    this.hasMap = hasMap;
    this.partitions = partitions;
    admin = partitions.getAdmin();
    server.register(RELAY_METHOD, Role.NODE, this::handleRequest);
  }

  private void handleRequest(WireReader request, ControlCallback reply) {
    if (!hasMap.getAsBoolean()) {
      reply.onFailure("the relay has no cluster map");
      return;
    }
    sendOnRoute(request.readList(WireReader::readString), request.readVarInt(), request.readBytes())
        .whenComplete((body, failure) -> {
          if (failure == null) {
            reply.onSuccess(new WireReader(body));
          } else {
            reply.onFailure(AdminClient.unwrapFailure(failure).toString());
          }
        });
  }

  /**
   * Returns the reply to {@code arguments}. {@code probe} must be those of a scan without actors.
   */
  CompletableFuture<byte[]> sendRequest(
      int originId, int destinationId, byte[] arguments, byte[] probe) {
    Path path = new Path(originId, destinationId);
    List<String> route = routes.getOrDefault(path, List.of());
    CompletableFuture<byte[]> first = sendOnRoute(route, destinationId, arguments);
    CompletableFuture<byte[]> result = first.copy();
    admin
        .waitForDuration(PROBE_DELAY_NS)
        .thenCompose(ignored ->
            first.isDone() && !first.isCompletedExceptionally()
                ? first
                : findRoute(path, route, probe)
                    .thenCompose(found ->
                        found.equals(route) || result.isDone()
                            ? first
                            : sendOnRoute(found, destinationId, arguments)))
        .thenAccept(result::complete);
    return result;
  }

  /** Returns the first route that answers {@code probe}, or {@code present} if none does. */
  private CompletableFuture<List<String>> findRoute(Path path, List<String> present, byte[] probe) {
    CompletableFuture<List<String>> running = searches.get(path);
    if (running != null && !running.isDone()) {
      return running;
    }
    CompletableFuture<List<String>> search = new CompletableFuture<>();
    searches.put(path, search);
    search.thenAccept(route -> routes.put(path, route));
    AdminClient.collectResults(
            listRoutes(path),
            route ->
                admin
                    .waitForDuration(
                        route.isEmpty() || route.equals(present) ? 0 : ALTERNATIVE_DELAY_NS)
                    .thenCompose(ignored ->
                        search.isDone()
                            ? CompletableFuture.completedFuture(false)
                            : sendOnRoute(route, path.destinationId(), probe)
                                .thenApply(reply -> search.complete(route))))
        .thenRun(() -> search.complete(present));
    return search;
  }

  private List<List<String>> listRoutes(Path path) {
    List<String> nearNames = listReplicas(path.originId());
    List<String> farNames = listReplicas(path.destinationId());
    List<List<String>> candidates = new ArrayList<>();
    candidates.add(List.of());
    Stream.concat(nearNames.stream(), farNames.stream())
        .distinct()
        .map(List::of)
        .forEach(candidates::add);
    for (int index = 0; index < Math.min(nearNames.size(), farNames.size()); index++) {
      candidates.add(List.of(nearNames.get(index), farNames.get(index)));
    }
    return candidates;
  }

  private List<String> listReplicas(int partitionId) {
    PartitionInfo partition = partitions.getMap().findPartition(partitionId);
    return partition == null ? List.of() : partition.replicas();
  }

  private CompletableFuture<byte[]> sendOnRoute(
      List<String> route, int partitionId, byte[] arguments) {
    Function<WireReader, byte[]> decoder = reply -> reply.readRaw(reply.getRemaining());
    if (route.isEmpty()) {
      return partitions.callOwnerOnce(
          partitionId,
          ScanService.SCAN_METHOD,
          new WireWriter().writeRaw(arguments, 0, arguments.length),
          decoder);
    }
    NodeInfo relay = partitions.getMap().findNode(route.getFirst());
    if (relay == null) {
      return CompletableFuture.failedFuture(
          new AdminException("the map lacks node " + route.getFirst()));
    }
    WireWriter body =
        new WireWriter().writeList(route.subList(1, route.size()), WireWriter::writeString);
    return admin.call(
        relay.endpoint(),
        RELAY_METHOD,
        body.writeVarLong(partitionId).writeBytes(arguments),
        decoder);
  }
}
