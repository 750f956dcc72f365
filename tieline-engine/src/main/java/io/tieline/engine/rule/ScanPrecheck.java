package io.tieline.engine.rule;

import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.SourceTable;
import io.tieline.engine.rule.book.Rule;
import org.agrona.collections.IntArrayList;

/**
 * Finds, at a small part of a scan's cost, whether the scan of a hold on a sum would show anything
 * new. It applies to a view that links only sources, which its rule's own partition has.
 */
final class ScanPrecheck {
  /** Sources differ in weight, so at most this share of them is expected to be unneeded. */
  private static final double MAX_UNNEEDED_SHARE = 0.1;

  private ScanPrecheck() {}

  /**
   * Returns true only if no source is unproven, and too few have reported to confirm the hold.
   *
   * @param endMs the owner time of the hold's end; {@link Long#MAX_VALUE} if it has not elapsed
   * @param marginShare the part of the value that the hold did not need at its start
   */
  static boolean isScanRedundant(
      ActorGraph graph, Rule rule, long liveCount, long endMs, double marginShare) {
    int view = graph.getViews().findOwnedView(rule.view());
    if (view < 0 || !graph.getViews().getNode(view).inputs().isEmpty()) {
      return false;
    }
    IntArrayList handles = graph.getViews().getNode(view).sources();
    SourceTable sources = graph.getSources();
    long reportedCount = 0;
    for (int index = 0; index < handles.size(); index++) {
      int handle = handles.getInt(index);
      if (graph.getExtendedTimeoutMs(handle) > 0
          || (!rule.acceptUnproven() && sources.getClockLagMs(handle) > rule.maxClockLagMs())) {
        return false;
      }
      reportedCount += sources.getActivityMs(handle) >= endMs ? 1 : 0;
    }
    return liveCount - reportedCount > Math.min(MAX_UNNEEDED_SHARE, marginShare) * liveCount;
  }
}
