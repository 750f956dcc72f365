package io.tieline.engine.rule;

import io.tieline.api.SourceType;
import io.tieline.engine.partition.owner.PartitionOwner;
import io.tieline.engine.partition.state.SourceTable;
import io.tieline.engine.rule.SourceScan.LeafView;
import io.tieline.protocol.link.RowLayout;
import io.tieline.protocol.link.RowTable;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.agrona.collections.Long2LongHashMap;

/** Records the contribution to a sum at each change, from the views that link the sources. */
final class SumRecorder extends WeightRecorder {
  private final RowTable table;
  private final List<LeafView> leafViews;
  private final Map<Integer, List<LeafView>> leafViewsByIndex;
  private final long[] row = new long[RowLayout.MAX_LENGTH];

  /** When a feed's return last made a source live. The steps before that exclude the source. */
  private final Long2LongHashMap restoredMsByHandle = new Long2LongHashMap(-1);

  /** Changes with each topology edit of a leaf view. */
  private long topologyVersionSum;

  /** Whether a leaf view has left the partition, which ends the recording. */
  private boolean lostView;

  SumRecorder(PartitionOwner owner, SourceScan scan) {
    super(owner, scan, scan.leafViews.size());
    leafViews = scan.leafViews;
    leafViewsByIndex = leafViews.stream().collect(Collectors.groupingBy(LeafView::view));
    table = owner.getTable();

    for (int index = 0; index < slots.length; index++) {
      slots[index] = table.acquire(graph.getViews().getNode(leafViews.get(index).view()).address());
    }
  }

  @Override
  boolean hasSameViews(SourceScan scan) {
    return !lostView && leafViews.equals(scan.leafViews) && super.hasSameViews(scan);
  }

  @Override
  void recordScan(SourceScan scan) {
    if (!graph.runGuarded(graph::publishViews)) {
      throw new IllegalStateException("the partition has stopped");
    }
    recordChange();
  }

  @Override
  void recordChange() {
    if (!steps.isEmpty() && steps.getLast().version == graph.getNewestVersion()) {
      return;
    }
    long weight = 0;
    long versionSum = 0;
    for (int index = 0; index < slots.length; index++) {
      lostView |= table.getState(slots[index]) == RowTable.State.GONE;
      if (lostView) {
        steps.clear();
        return;
      }
      table.readRow(slots[index], row);
      weight += leafViews.get(index).weigher().computeViewWeight(row);
      versionSum += row[RowLayout.TOPOLOGY_VERSION];
    }
    if (versionSum != topologyVersionSum) {
      // A removed source never turns held, and a moving one may count in two partitions.
      topologyVersionSum = versionSum;
      steps.clear();
    }
    addStep(graph.getTimeMs(), weight);
  }

  @Override
  void onHeldChanged(int handle, boolean held) {
    SourceTable sources = graph.getSources();
    List<LeafView> parents = leafViewsByIndex.get(sources.getView(handle));
    if (parents == null || lostView) {
      return;
    }
    if (!held) {
      restoredMsByHandle.put(handle, graph.getTimeMs());
      return;
    }
    long frozenMs = Math.max(sources.getActivityMs(handle), restoredMsByHandle.remove(handle));
    int firstIndex = findFirstStep(frozenMs, sources.getVersion(handle));
    SourceType type = (SourceType) graph.getType(sources.getTypeIndex(handle));
    graph.readSourceRow(handle, row);
    for (LeafView parent : parents) {
      subtractWeight(
          firstIndex, parent.weigher().computeWeight(type, row, sources.isSilent(handle)));
    }
  }
}
