package io.tieline.engine.salvage;

import io.tieline.engine.salvage.SalvageService.Phase;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.DeposedStatus;
import io.tieline.protocol.admin.NodeStatus;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Has every reachable node salvage its deposed histories. */
public final class ClusterSalvage {
  private static final int NODE_LANE_COUNT = 4;
  private static final long POLL_INTERVAL_NS = 100_000_000;

  /** {@code unreachableNodes} may hold further histories. */
  public record Result(List<SalvageOutcome> outcomes, List<String> unreachableNodes) {}

  private record Progress(Phase phase, SalvageReport report) {}

  private final AdminClient admin;
  private final SalvageOptions options;
  private final Consumer<SalvageOutcome> listener;
  private final List<SalvageOutcome> outcomes = new ArrayList<>();

  /** {@code listener} gets each outcome as soon as it is known. */
  public ClusterSalvage(
      AdminClient admin, SalvageOptions options, Consumer<SalvageOutcome> listener) {
    this.admin = admin;
    this.options = options;
    this.listener = listener.andThen(outcomes::add);
  }

  /** Call it once. */
  public CompletableFuture<Result> salvageHistories(ClusterMap map) {
    Map<String, NodeInfo> silentNodes = new TreeMap<>();
    map.getSites()
        .forEach(site -> site.listAllNodes().forEach(node -> silentNodes.put(node.name(), node)));
    return AdminClient.collectResults(
            List.copyOf(silentNodes.values()), node -> admin.getStatus(node.endpoint()))
        .thenCompose(statuses -> {
          statuses.forEach(status -> silentNodes.remove(status.node().name()));
          return AdminClient.runInLanes(
              statuses.stream().filter(status -> !status.deposedHistories().isEmpty()).iterator(),
              NODE_LANE_COUNT,
              this::salvageNode);
        })
        .thenApply(ignored -> new Result(List.copyOf(outcomes), List.copyOf(silentNodes.keySet())));
  }

  private CompletableFuture<?> salvageNode(NodeStatus status) {
    return AdminClient.runInLanes(
        status.deposedHistories().iterator(),
        1,
        history -> salvageHistory(status.node(), history).thenAccept(listener));
  }

  private CompletableFuture<SalvageOutcome> salvageHistory(NodeInfo node, DeposedStatus history) {
    WireWriter request =
        new WireWriter()
            .writeLong(admin.getLoop().getRandom().nextLong())
            .writeString(history.id());
    CompletableFuture<Progress> end = new CompletableFuture<>();
    pollRun(node, options.write(request), end);
    String name = "partition " + history.partitionId() + " on node " + node.name();
    return end.handle((progress, failure) ->
        failure == null
            ? new SalvageOutcome(name, progress.report(), progress.phase() == Phase.RELEASED)
            : new SalvageOutcome(name, SalvageReport.ofFailure(failure), false));
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void pollRun(NodeInfo node, WireWriter request, CompletableFuture<Progress> end) {
    admin
        .waitForDuration(POLL_INTERVAL_NS)
        .thenCompose(ignored ->
            admin.retryStep(
                "salvage a history of node " + node.name(),
                attempt ->
                    admin.call(
                        node.endpoint(),
                        SalvageService.RUN_METHOD,
                        request,
                        ClusterSalvage::readProgress)))
        .whenComplete((progress, failure) -> {
          if (failure != null) {
            end.completeExceptionally(failure);
          } else if (progress.phase() == Phase.RUNNING) {
            pollRun(node, request, end);
          } else {
            end.complete(progress);
          }
        });
  }

  private static Progress readProgress(WireReader reply) {
    return new Progress(reply.readEnum(Phase.values()), SalvageReport.read(reply));
  }
}
