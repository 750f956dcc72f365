package io.tieline.engine.partition.explain;

import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The replies of all partitions' owners to one request.
 *
 * @param unreachableSites the sites with a partition whose reply is missing or {@linkplain
 *     PartitionCoverage outdated}, by name
 */
public record PartitionBroadcast<T>(List<T> replies, List<String> unreachableSites) {
  /**
   * Sends a partition id and {@code arguments} to each partition of {@code map}, and completes
   * within one request timeout. A reply must start with a {@link PartitionCoverage}; {@code
   * decoder} reads the rest.
   */
  public static <T> CompletableFuture<PartitionBroadcast<T>> sendRequests(
      ControlClient client,
      ClusterMap map,
      String method,
      WireWriter arguments,
      Function<WireReader, T> decoder) {
    PartitionCoverage coverage = new PartitionCoverage();
    return AdminClient.collectResults(
            map.getSites().stream().flatMap(site -> site.partitions().stream()).toList(),
            partition -> {
              CompletableFuture<T> result = new CompletableFuture<>();
              PartitionQueries.callReplicas(
                  client,
                  map,
                  method,
                  partition.id(),
                  new WireWriter()
                      .writeVarLong(partition.id())
                      .writeRaw(arguments.getArray(), 0, arguments.getLength()),
                  PartitionQueries.REQUEST_TIMEOUT_NS,
                  ControlCallback.of(
                      reply -> result.complete(decoder.apply(coverage.addReply(reply))),
                      message -> {
                        coverage.markOutdated(partition.id());
                        result.completeExceptionally(new AdminException(message));
                      }));
              return result;
            })
        .thenApply(replies ->
            new PartitionBroadcast<>(
                replies,
                coverage.listUncoveredPartitions(id -> true).stream()
                    .map(id -> map.getHomeSite(id).name())
                    .distinct()
                    .sorted()
                    .toList()));
  }
}
