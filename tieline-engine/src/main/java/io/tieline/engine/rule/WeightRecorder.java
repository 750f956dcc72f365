package io.tieline.engine.rule;

import io.tieline.engine.partition.owner.PartitionOwner;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.SourceTable;
import io.tieline.engine.rule.book.FrozenValues;
import io.tieline.engine.rule.book.WeightHistory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Records, at the owner of some sources and only during holds, their total live {@linkplain
 * SourceWeigher weight} over time. A source that turns held is removed from its last reading on.
 *
 * <p>A rule's owner cannot compute this from its copy, because it does not know which version first
 * contained that reading.
 */
abstract sealed class WeightRecorder permits SumRecorder, ExtremeRecorder {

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

  final PartitionOwner owner;
  final ActorGraph graph;
  final List<Step> steps = new ArrayList<>();

  /** When recording ends, on the monotonic clock. */
  long expiryNs;

  /** The acquired slots whose changes it records, and the views of its sources. */
  final int[] slots;

  final int[] views;

  /** Whether one of {@link #slots} has changed since {@link #recordChange}. */
  boolean changed;

  private boolean hasFrozenWeights;

  /** That of the last matching scan. */
  private long relinkVersion;

  WeightRecorder(PartitionOwner owner, SourceScan scan, int slotCount) {
    slots = new int[slotCount];
    views = listViews(scan);
    this.owner = owner;
    graph = owner.getGraph();
    relinkVersion = graph.getViews().getRelinkVersion();
  }

  private static int[] listViews(SourceScan scan) {
    return scan.sourceViews.intStream().distinct().toArray();
  }

  /** Returns false if an edit has changed which views {@code scan} visits. */
  final boolean matchesScan(SourceScan scan) {
    if (relinkVersion != graph.getViews().getRelinkVersion() && !hasSameViews(scan)) {
      return false;
    }
    relinkVersion = graph.getViews().getRelinkVersion();
    return true;
  }

  boolean hasSameViews(SourceScan scan) {
    return Arrays.equals(views, listViews(scan));
  }

  /** Follows each update in which one of {@link #slots} has changed. */
  void recordChange() {}

  /** See {@link SourceTable.HeldListener}. */
  abstract void onHeldChanged(int handle, boolean held);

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
    if (index > 0
        && (index == steps.size()
            || steps.get(index).timeMs > timeMs + WeightHistory.getBucketMs(graph.getSettings()))) {
      // The event has not changed its view's row, or the change is not recorded yet.
      return index - 1;
    }
    // A step in the reading's millisecond can precede it. A late event also raises the source's
    // version, so the version decides only for a short step.
    boolean precedesEvent =
        index + 1 < steps.size()
            && steps.get(index).timeMs == timeMs
            && steps.get(index).version < sourceVersion
            && steps.get(index + 1).timeMs
                <= timeMs + WeightHistory.getBucketMs(graph.getSettings());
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
    weights[0] =
        scan.visitsSources && !scan.reply.proven().hasCarriedValues ? 0 : FrozenValues.MAX_WEIGHT;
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
    long nowMs = owner.getTimeMs();
    long bucketMs = WeightHistory.getBucketMs(graph.getSettings());
    WeightHistory history = new WeightHistory((int) ((nowMs - steps.getFirst().timeMs) / bucketMs));
    long firstBucket = 0;
    long[] unconfirmedWeights = sumUnconfirmedWeights(scan);
    for (int index = steps.size() - 1; index >= 0; index--) {
      Step step = steps.get(index);
      long lastBucket = (nowMs - step.timeMs) / bucketMs;
      history.addWeights(
          firstBucket,
          lastBucket,
          step.weight,
          step.frozenWeight,
          FrozenValues.clampWeight(step.weight - unconfirmedWeights[index]));
      firstBucket = lastBucket;
    }
    return history;
  }
}
