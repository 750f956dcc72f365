package io.tieline.engine.rule;

import io.tieline.api.Aggregation;
import io.tieline.engine.rule.book.Action;
import io.tieline.engine.rule.book.Condition;
import io.tieline.engine.rule.book.ProvenValue;
import io.tieline.engine.rule.book.RuleState;
import io.tieline.engine.rule.book.ScanReply;
import io.tieline.engine.rule.book.ScanRequest;
import io.tieline.engine.rule.book.ScanRequest.Scope;
import io.tieline.engine.rule.book.ScanResult;
import io.tieline.protocol.link.RowLayout;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the scans of one rule, one at a time, at a rate that falls with the size of its view. */
final class RuleScanner {
  /** The time between the scans of a hold, or of a rule that has shed, unless one is urgent. */
  private static final long PERIOD_MS = 1_000;

  /** Limits the rate of urgent scans, down to one per {@link #PERIOD_MS}. */
  private static final int URGENT_SOURCES_PER_MS = 1_000;

  /** The shortest time between the scans that only count an idle rule's unproven sources. */
  private static final long COUNT_PERIOD_MS = 2_000;

  private static final int COUNTED_SOURCES_PER_MS = 50;

  /** A scan fails once for each change of an owner, so this many failures are retried urgently. */
  private static final int MAX_URGENT_RETRY_COUNT = 5;

  /** The last complete scan; null before the first. */
  @Nullable ScanResult lastResult;

  /** The number of consecutive scans, up to the last, that a partition did not answer. */
  int failureCount;

  private final RuleContext context;
  private final RuleState state;
  private final WatchedView view;
  private final long minIntervalMs;
  private Scope lastScope = Scope.COUNTS;

  /** The running scan. The reply to any other is ignored. */
  private @Nullable CompletableFuture<ScanReply> running;

  private long lastStartMs = Long.MIN_VALUE;
  private long lastEndMs = Long.MIN_VALUE;
  private long nextRecordingMs;

  RuleScanner(RuleContext context, RuleState state, WatchedView view, long minIntervalMs) {
    this.context = context;
    this.state = state;
    this.view = view;
    this.minIntervalMs = minIntervalMs;
  }

  boolean isScanDue(Scope scope, boolean urgent, long nowMs) {
    long sourceCount = view.row[RowLayout.SOURCE_COUNT];
    long intervalMs = Math.min(PERIOD_MS, minIntervalMs + sourceCount / URGENT_SOURCES_PER_MS);
    long periodMs =
        scope == Scope.COUNTS
            ? Math.max(COUNT_PERIOD_MS, sourceCount / COUNTED_SOURCES_PER_MS)
            : PERIOD_MS;
    if (scope == Scope.HOLD && lastScope != Scope.HOLD) {
      // A scan from before the hold must not delay its command.
      return true;
    }
    return running == null
        && nowMs >= lastEndMs + intervalMs
        && (urgent
            || (failureCount > 0 && failureCount <= MAX_URGENT_RETRY_COUNT)
            || nowMs >= lastStartMs + periodMs);
  }

  boolean hasPassed(long durationMs, long nowMs) {
    return nowMs >= lastStartMs + durationMs;
  }

  /**
   * Starts a scan. {@code callback} gets null if it fails, or if a topology change makes it cover
   * other sources than the view's row.
   */
  void startScan(ScanRequest request, long nowMs, Consumer<@Nullable ScanResult> callback) {

    lastScope = request.scope();
    lastStartMs = nowMs;
    long rowValue = request.condition().getLiveValue(view.row);
    CompletableFuture<ScanReply> scan = sendRequest(request, nowMs);
    running = scan;
    scan.whenComplete((reply, failure) -> {
      if (running != scan) {
        return;
      }
      running = null;
      lastEndMs = context.owner().getTimeMs();
      failureCount = failure == null ? 0 : failureCount + 1;
      if (failure != null
          || view.withheld
          || reply.proven().sourceCount != view.row[RowLayout.SOURCE_COUNT]) {
        callback.accept(null);
        return;
      }
      long value = computeValue(request, reply.proven(), rowValue);
      lastResult =
          new ScanResult(
              state.rule, state.mayHaveShedPartially(), request, reply, value, nowMs, lastEndMs);
      callback.accept(lastResult);
    });
  }

  /**
   * No partition can compute a part of a field that is not decomposable. The row from between two
   * scans then stands in, without the higher of their old weights.
   */
  private long computeValue(ScanRequest request, ProvenValue proven, long rowValue) {
    if (proven.decomposable) {
      return proven.value;
    }
    long formerWeight = lastResult == null ? 0 : lastResult.reply().proven().oldWeight;
    return request
        .condition()
        .removeWeight(Aggregation.SUM, rowValue, Math.max(formerWeight, proven.oldWeight));
  }

  /** Keeps the partitions' records of a hold running while a scan is slow. */
  void renewRecording(Action action, Condition condition, long nowMs) {
    if (nowMs >= nextRecordingMs && running != null && condition.isOnSum()) {
      // A failure only leaves a later scan without the recorded margins.
      var _ =
          sendRequest(
              new ScanRequest(Scope.RECORDING, action, condition, null, ScanRequest.NO_SETTLEMENT),
              nowMs);
    }
  }

  private CompletableFuture<ScanReply> sendRequest(ScanRequest request, long nowMs) {
    if (request.scope().startsRecording()) {
      nextRecordingMs = nowMs + PERIOD_MS;
    }
    return context
        .scans()
        .get()
        .scanActors(
            context.replica().getGroupId(),
            request,
            List.of(),
            List.of(state.rule.view()),
            OptionalLong.empty());
  }
}
