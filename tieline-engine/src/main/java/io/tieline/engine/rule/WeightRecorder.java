package io.tieline.engine.rule;

import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.SourceTable;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;

/**
 * Records, at a replica of some sources and only during holds, their total live {@linkplain
 * SourceWeigher weight} over time. A source that turns held is removed from its last reading on.
 *
 * <p>A rule's owner cannot compute this from its copy, because it does not know which version first
 * contained that reading.
 */
abstract sealed class WeightRecorder implements SourceTable.HeldListener
    permits SumRecorder, ExtremeRecorder {
  /** The silence timeout divided by this is the resolution of {@link #readHistory}. */
  private static final int BUCKET_COUNT = 120;

  /** How long a recorder continues after the last request for it. */
  private static final long RECORDING_TIMEOUT_NS = 5_000_000_000L;

  /** A new owner only estimates its predecessor's time, so inherited steps have this tolerance. */
  private static final long MAX_INHERITED_ERROR_MS = 1_000;

  /** The weight from {@code timeMs}, an owner time, until the next step. */
  static final class Step {
    final long timeMs;
    final long version;
    long weight;

    /** What is still to be subtracted from this step and all later ones. */
    private long pendingWeight;

    /** What has been subtracted from {@link #weight}. */
    private long frozenWeight;

    private Step(long timeMs, long version, long weight) {
      this.timeMs = timeMs;
      this.version = version;
      this.weight = weight;
    }
  }

  final ActorGraph graph;
  final List<Step> steps = new ArrayList<>();

  /** When recording ends, on the monotonic clock. */
  private long expiryNs;

  private boolean hasFrozenWeights;

  /** The owner time minus the monotonic time, at the last renewal. */
  private long timeOffsetMs;

  /** The steps up to this owner time were recorded by a follower. */
  private long lastInheritedMs = Long.MIN_VALUE;

  WeightRecorder(ActorGraph graph) {
    this.graph = graph;
  }

  static long getBucketMs(ClusterSettings settings) {
    return Math.ceilDiv(settings.silentAfterMs(), BUCKET_COUNT);
  }

  /** Prolongs the recording for a request from the owner time {@code ownerTimeMs}. */
  final void renewRecording(long ownerTimeMs, long nowNs) {
    expiryNs = nowNs + RECORDING_TIMEOUT_NS;
    timeOffsetMs = ownerTimeMs - nowNs / 1_000_000;
  }

  /** Records until {@link #expiryNs}, and then runs {@code expiryTask}. */
  final void startRecording(EventLoop loop, Runnable expiryTask) {
    graph.getSources().addHeldListener(this);
    scheduleExpiry(loop, expiryTask);
  }

  private void scheduleExpiry(EventLoop loop, Runnable expiryTask) {
    long deadlineNs = expiryNs;
    Runnable task =
        () -> {
          if (expiryNs > deadlineNs) {
            scheduleExpiry(loop, expiryTask);
          } else {
            expiryTask.run();
            stopRecording();
          }
        };
    loop.createTimer(task).scheduleBy(deadlineNs);
  }

  void stopRecording() {
    graph.getSources().removeHeldListener(this);
  }

  /**
   * Takes the steps of a follower's recorder, unless the owner time has jumped since its last
   * renewal. Call it before the first step.
   */
  final void inheritSteps(WeightRecorder predecessor) {
    if (Math.abs(timeOffsetMs - predecessor.timeOffsetMs) <= MAX_INHERITED_ERROR_MS / 2) {
      predecessor.applyFrozenWeights();
      steps.addAll(predecessor.steps);
      lastInheritedMs = graph.getTimeMs();
    }
  }

  /** Records the present weight, after {@code scan} has completed. */
  abstract void recordScan(SourceScan scan);

  /** Replaces a step with the same time. */
  final void addStep(long timeMs, long weight) {
    applyFrozenWeights();
    if (!steps.isEmpty() && steps.getLast().timeMs == timeMs) {
      steps.removeLast();
    }
    steps.add(new Step(timeMs, graph.getNewestVersion(), FrozenValues.clampWeight(weight)));
    long retentionMs = SourceScan.getRetentionMs(graph.getSettings()) + SourceScan.MAX_DELAY_MS;
    if (steps.getFirst().timeMs < timeMs - retentionMs - retentionMs / 8) {
      steps.subList(0, findFirstStep(timeMs - retentionMs) - 1).clear();
    }
  }

  /** Returns the index of the first step at or after {@code timeMs}, or the number of steps. */
  final int findFirstStep(long timeMs) {
    int low = 0;
    for (int high = steps.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (steps.get(middle).timeMs < timeMs) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns the index of the first step that contains a source's event at {@code timeMs}. */
  final int findFirstStep(long timeMs, long sourceVersion) {
    int index = findFirstStep(timeMs);
    // A step in the reading's millisecond can precede it. A late event also raises the source's
    // version, so the version decides only for a short step.
    boolean precedesEvent =
        index + 1 < steps.size()
            && steps.get(index).timeMs == timeMs
            && steps.get(index).version < sourceVersion
            && steps.get(index + 1).timeMs <= timeMs + getBucketMs(graph.getSettings());
    return precedesEvent ? index + 1 : index;
  }

  /** Subtracts {@code weight} from the steps that exist, from {@code firstIndex} on. */
  final void subtractWeight(int firstIndex, long weight) {
    if (firstIndex < steps.size()) {
      Step step = steps.get(firstIndex);
      step.pendingWeight = FrozenValues.addWeights(step.pendingWeight, weight);
      hasFrozenWeights = true;
    }
  }

  final void applyFrozenWeights() {
    long frozenWeight = 0;
    for (int index = 0; hasFrozenWeights && index < steps.size(); index++) {
      Step step = steps.get(index);
      frozenWeight = FrozenValues.addWeights(frozenWeight, step.pendingWeight);
      step.pendingWeight = 0;
      step.frozenWeight = FrozenValues.addWeights(step.frozenWeight, frozenWeight);
      step.weight = FrozenValues.clampWeight(step.weight - frozenWeight);
    }
    hasFrozenWeights = false;
  }

  /** Returns, for each step, the weight that may still turn out to have been frozen. */
  private long[] sumUnconfirmedWeights(SourceScan scan) {
    long[] weights = new long[steps.size() + 1];
    weights[0] = scan.visitsSources && !scan.hasCarriedValues ? 0 : FrozenValues.MAX_WEIGHT;
    for (SourceScan.UnconfirmedSource source : scan.unconfirmedSources) {
      int index = findFirstStep(source.activityMs(), source.version());
      weights[index] = FrozenValues.addWeights(weights[index], source.weight());
    }
    for (int index = 1; index < weights.length; index++) {
      weights[index] = FrozenValues.addWeights(weights[index], weights[index - 1]);
    }
    return weights;
  }

  /** Returns the completely recorded buckets. */
  final WeightHistory readHistory(SourceScan scan) {
    applyFrozenWeights();
    long nowMs = scan.owner.getTimeMs();
    long bucketMs = getBucketMs(graph.getSettings());
    long startMs = steps.getFirst().timeMs;
    int inheritedBucket = Integer.MAX_VALUE;
    if (startMs <= lastInheritedMs) {
      startMs = Math.min(lastInheritedMs, startMs + MAX_INHERITED_ERROR_MS);
      inheritedBucket = (int) ((nowMs - lastInheritedMs) / bucketMs);
    }
    WeightHistory history = new WeightHistory((int) ((nowMs - startMs) / bucketMs));
    history.firstInheritedBucket = inheritedBucket;
    long endMs = nowMs;
    long[] unconfirmedWeights = sumUnconfirmedWeights(scan);
    for (int index = steps.size() - 1; index >= 0; index--) {
      Step step = steps.get(index);
      long errorMs = step.timeMs <= lastInheritedMs ? MAX_INHERITED_ERROR_MS : 0;
      long latestEndMs = Math.max(endMs, Math.min(endMs + errorMs, lastInheritedMs));
      history.addWeights(
          (nowMs - latestEndMs) / bucketMs,
          (nowMs - step.timeMs + errorMs) / bucketMs,
          step.weight,
          step.frozenWeight,
          FrozenValues.clampWeight(step.weight - unconfirmedWeights[index]));
      endMs = step.timeMs;
    }
    return history;
  }
}
