package io.tieline.server.http;

import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.runtime.Role;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.wire.WireWriter;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import java.util.List;
import java.util.function.Consumer;

/**
 * Delays pages of unpinned actors. Each page loads every partition, so all nodes share one {@link
 * PageSchedule}: that of the first node in the map that answers, and otherwise their own.
 */
final class PagePacer {
  private static final String RESERVE_METHOD = "page.reserve";
  private static final int CANDIDATE_COUNT = 3;
  private static final long CALL_TIMEOUT_MS = 400;

  private final PageSchedule schedule = new PageSchedule();
  private final NodeBridge node;
  private final ControlClient client;

  PagePacer(NodeBridge node, ControlClient client) {
    this.node = node;
    this.client = client;
  }

  /** Call it on the node's loop. */
  void registerControlMethod(ControlServer server) {
    server.register(
        RESERVE_METHOD,
        Role.NODE,
        (request, reply) ->
            reply.onSuccess(
                new WireWriter()
                    .writeSignedVarLong(reserveLocally(request.readIndex(Short.MAX_VALUE)))));
  }

  /** Completes when a page of {@code rowCount} rows may start, or with a 503 problem. */
  Future<Void> waitForStart(Vertx vertx, int rowCount) {
    List<NodeInfo> candidates =
        node.getMap().getSites().stream()
            .flatMap(site -> site.nodes().stream())
            .limit(CANDIDATE_COUNT)
            .toList();
    return node.<Long>callNode(
            (CANDIDATE_COUNT + 1) * CALL_TIMEOUT_MS,
            reply -> reserveStart(candidates, rowCount, reply))
        .compose(delayMs -> {
          if (delayMs == PageSchedule.FULL) {
            throw new HttpProblem(
                503,
                "overloaded",
                "the cluster has over " + PageSchedule.MAX_DELAY_MS + " ms of pages queued");
          }
          return delayMs == 0 ? Future.succeededFuture() : vertx.timer(delayMs);
        });
  }

  private void reserveStart(List<NodeInfo> candidates, int rowCount, Consumer<Long> callback) {
    if (candidates.isEmpty()) {
      callback.accept(reserveLocally(rowCount));
      return;
    }
    client.call(
        candidates.getFirst().endpoint(),
        RESERVE_METHOD,
        new WireWriter().writeVarLong(rowCount),
        CALL_TIMEOUT_MS * 1_000_000,
        ControlCallback.of(
            reply -> callback.accept(reply.readSignedVarLong()),
            message -> reserveStart(candidates.subList(1, candidates.size()), rowCount, callback)));
  }

  private long reserveLocally(int rowCount) {
    return schedule.reserveStart(Math.floorDiv(node.getLoop().getNowNs(), 1_000_000), rowCount);
  }
}
