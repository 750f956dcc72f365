package io.tieline.client;

import io.tieline.protocol.cluster.ActorRemoval;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.RemoteDirectory;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.wire.WireWriter;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Reads the pages of {@link ActorRemoval#LIST_METHOD}. Belongs to the client's loop. */
final class RemovalQuery {
  private static final long TIMEOUT_NS = 20_000_000_000L;

  private final ControlClient control;
  private final RemoteDirectory directory;
  private int failureCount;

  RemovalQuery(ControlClient control, RemoteDirectory directory) {
    this.control = control;
    this.directory = directory;
  }

  /** Appends the remaining pages to {@code removals}, and completes {@code result} with it. */
  void readPages(
      List<Long> firstVersions,
      List<Long> lastVersions,
      List<ActorRemoval> removals,
      CompletableFuture<List<ActorRemoval>> result) {
    control.call(
        selectEndpoint(),
        ActorRemoval.LIST_METHOD,
        new WireWriter()
            .writeList(firstVersions, WireWriter::writeVarLong)
            .writeList(lastVersions, WireWriter::writeVarLong)
            .writeVarLong(removals.size()),
        TIMEOUT_NS,
        ControlCallback.of(
            reply -> {
              long totalCount = removals.size() + reply.readVarLong();
              while (reply.hasRemaining()) {
                removals.add(ActorRemoval.read(reply));
              }
              if (removals.size() < totalCount) {
                readPages(firstVersions, lastVersions, removals, result);
              } else {
                result.complete(removals);
              }
            },
            failure -> {
              failureCount++;
              result.completeExceptionally(new IOException(failure));
            }));
  }

  /** After failures it alternates between the polled node and each node of the map. */
  private Endpoint selectEndpoint() {
    List<NodeInfo> nodes =
        Objects.requireNonNull(directory.getMap()).getSites().stream()
            .flatMap(site -> site.nodes().stream())
            .toList();
    return failureCount % 2 == 0
        ? directory.getPolledEndpoint()
        : nodes.get(failureCount / 2 % nodes.size()).endpoint();
  }
}
