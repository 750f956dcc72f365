package io.tieline.engine.timeline;

import io.tieline.engine.timeline.ReportRead.Position;
import io.tieline.engine.timeline.ScopeResolver.Scopes;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.wire.WireReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Collects a report from the owners in rounds. An owner works for a limited time in each round and
 * keeps no state, so a report ends with its caller, and no merge deletes a file that it needs.
 */
final class ReportCollector {
  /** It is short, because an unreachable site delays the round by this much more. */
  private static final int FIRST_SCAN_TIME_MS = 120;

  private static final int LATER_SCAN_TIME_MS = 1_000;

  /** The pause before a round if every unfinished owner is fetching a segment. */
  private static final long RETRY_DELAY_NS = 250_000_000;

  private static final long NS_PER_MS = 1_000_000;

  private final EventLoop loop;
  private final OwnerCalls calls;
  private final ClusterMap map;
  private final ReportRequest request;
  private final BooleanSupplier hasCallerLeft;
  private final long deadlineNs;
  private final Map<String, Report> totalsBySite = new HashMap<>();

  /** Where each unfinished partition continues, by id. */
  private final Map<Integer, Position> positions = new TreeMap<>();

  private final CompletableFuture<Optional<Report>> result = new CompletableFuture<>();
  private boolean hasUnblockedScan;
  private boolean mayWait;

  ReportCollector(
      EventLoop loop,
      OwnerCalls calls,
      ClusterMap map,
      ReportRequest request,
      BooleanSupplier hasCallerLeft) {
    this.loop = loop;
    this.calls = calls;
    this.map = map;
    this.request = request;
    this.hasCallerLeft = hasCallerLeft;
    deadlineNs = loop.getNowNs() + TimelineService.REPORT_TIMEOUT_MS * NS_PER_MS;
  }

  /** The result is empty if {@code mayWait}, and a topology change could falsify the report. */
  CompletableFuture<Optional<Report>> collectReport(Scopes scopes, boolean mayWait) {
    this.mayWait = mayWait;
    if (mayWait && scopes.changing()) {
      result.complete(Optional.empty());
    } else {
      runRound(scopes.reachable(), true);
    }
    return result;
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void runRound(Scope scope, boolean first) {
    long scanTimeNs =
        NS_PER_MS
            * (first
                ? loop.varyConstant(FIRST_SCAN_TIME_MS, 0, 1)
                : loop.varyConstant(LATER_SCAN_TIME_MS, 0, 1));
    hasUnblockedScan = false;
    TopologyCheck topology = new TopologyCheck(map);
    calls
        .callOwners(
            map,
            ReportRead.METHOD,
            scope,
            scanTimeNs,
            id ->
                first || positions.containsKey(id)
                    ? ReportRead.encodeRequest(request, scanTimeNs, positions.get(id))
                    : null,
            (id, reply) -> addReply(id, topology.addReply(id, reply)))
        .thenAccept(unreachableSites -> {
          // Only the first round reads the sources and their open periods.
          boolean spansMove = first && topology.spansMove();
          if (mayWait && (spansMove || (first && !scope.isAll() && topology.isNewerThanMap()))) {
            result.complete(Optional.empty());
          } else if (spansMove) {
            throw new AdminException(
                "a topology change is applied in only some partitions, so the report could count its sources twice or not at all");
          } else {
            finishRound(scope.withUnreachableSites(unreachableSites));
          }
        })
        .exceptionally(failure -> {
          result.completeExceptionally(failure);
          return null;
        });
  }

  private void addReply(int partitionId, WireReader reply) {
    totalsBySite.computeIfAbsent(getSite(partitionId), _ -> new Report()).addReply(reply);
    if (reply.hasRemaining()) {
      hasUnblockedScan |= !reply.readBoolean();
      positions.put(partitionId, Position.read(reply));
    } else {
      positions.remove(partitionId);
    }
  }

  private String getSite(int partitionId) {
    return map.getHomeSite(partitionId).name();
  }

  private void finishRound(Scope scope) {
    List<String> unreachableSites = scope.unreachableSites();
    positions.keySet().removeIf(id -> unreachableSites.contains(getSite(id)));
    if (positions.isEmpty()) {
      Report report = new Report();
      report.unreachableSites = unreachableSites;
      totalsBySite.keySet().removeAll(unreachableSites);
      totalsBySite.values().forEach(report::addTotals);
      result.complete(Optional.of(report));
    } else if (hasCallerLeft.getAsBoolean()) {
      throw new AdminException(
          "the client has closed its connection before the report was complete");
    } else if (loop.getNowNs() >= deadlineNs) {
      throw new AdminException(
          "the report is not complete after %d ms; request a shorter range from from_unix_ms to to_unix_ms"
              .formatted(TimelineService.REPORT_TIMEOUT_MS));
    } else {
      loop.createTimer(() -> runRound(scope, false))
          .scheduleBy(loop.getNowNs() + (hasUnblockedScan ? 0 : RETRY_DELAY_NS));
    }
  }
}
