package io.tieline.engine.rule;

import io.tieline.engine.partition.owner.PartitionOwner;
import org.agrona.collections.Long2LongHashMap;

/** Records how many sources met a condition on an extreme in both of two consecutive scans. */
final class ExtremeRecorder extends WeightRecorder {
  private static final long NOT_COUNTED = -1;

  /** The time of the first of the consecutive steps that count a source, by handle. */
  private Long2LongHashMap countedSinceMs = new Long2LongHashMap(NOT_COUNTED);

  ExtremeRecorder(PartitionOwner owner, SourceScan scan) {
    super(owner, scan, 0);
  }

  @Override
  void recordScan(SourceScan scan) {
    long nowMs = owner.getTimeMs();
    Long2LongHashMap previous = countedSinceMs;
    countedSinceMs = new Long2LongHashMap(NOT_COUNTED);
    long retainedCount = 0;
    for (int handle : scan.matchingHandles) {
      if (!graph.readSource(handle).isHeld()) {
        retainedCount += previous.containsKey(handle) ? 1 : 0;
        countedSinceMs.put(handle, previous.getOrDefault(handle, nowMs));
      }
    }
    applyFrozenWeights();
    if (!steps.isEmpty()) {
      steps.getLast().weight = Math.min(steps.getLast().weight, retainedCount);
    }
    addStep(nowMs, countedSinceMs.size());
  }

  @Override
  void onHeldChanged(int handle, boolean held) {
    long sinceMs = countedSinceMs.remove(handle);
    if (sinceMs != NOT_COUNTED) {
      long frozenMs = Math.max(sinceMs, graph.getSources().getActivityMs(handle));
      subtractWeight(Math.max(0, findFirstStep(frozenMs + 1) - 1), 1);
    }
  }
}
