package io.tieline.engine.recorder;

import io.tieline.engine.partition.owner.PartitionOwner;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.ViewNode;
import io.tieline.engine.partition.state.ViewTable;
import io.tieline.engine.recording.EventRows;
import io.tieline.engine.recording.RecordStream;
import io.tieline.engine.recording.Recording;
import io.tieline.engine.recording.SampleRows;
import io.tieline.protocol.link.Freshness;
import io.tieline.protocol.link.Proof;
import io.tieline.protocol.link.RowLayout;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Summarizes each view's rows per interval.
 *
 * <p>Values are polled, but no stale moment is missed. A view counts as stale between two polls
 * unless the proof of the first poll lasts until the second. A view of sources, which is polled
 * seldom, depends only on the owner's proof, which is checked in each round, and on its feeds,
 * whose loss is reported to {@link #checkFeeds}.
 */
final class Sampler {
  private static final long NS_PER_MS = 1_000_000;
  private static final int MAX_ENTRY_ROW_COUNT = 1_024;

  @SuppressWarnings("ArrayRecordComponent")
  private record FinishedRow(long series, long[] columns) {}

  private final PartitionOwner owner;
  private final ActorGraph graph;
  private final ViewTable views;
  private final long staleAfterMs;

  /** By view; null for a remote input, and until the view's first poll. */
  private @Nullable IntervalSummary[] summaries;

  private final BitSet upperViews = new BitSet();
  private final BitSet leafViews = new BitSet();
  private final long[] row = new long[RowLayout.MAX_LENGTH];
  private final List<FinishedRow> finishedRows = new ArrayList<>();
  private final WireWriter encodedRows = new WireWriter();
  private long ownerFreshUntilNs = Long.MIN_VALUE;

  /** The last round that the owner's previous proof did not reach. */
  private long ownerStaleNs = Long.MIN_VALUE;

  Sampler(PartitionOwner owner, @Nullable Sampler predecessor) {
    this.owner = owner;
    graph = owner.getGraph();
    views = graph.getViews();
    staleAfterMs = graph.getSettings().staleAfterMs();
    summaries = new IntervalSummary[views.getCount()];
    for (int view = 0; view < views.getCount(); view++) {
      ViewNode node = views.getNode(view);
      int formerView =
          predecessor == null || node.isRemote()
              ? -1
              : predecessor.views.findOwnedView(node.address());
      if (predecessor != null && formerView >= 0 && formerView < predecessor.summaries.length) {
        summaries[view] = predecessor.summaries[formerView];
      }
      onViewRelinked(view);
    }
    if (predecessor != null) {
      ownerFreshUntilNs = predecessor.ownerFreshUntilNs;
      ownerStaleNs = predecessor.ownerStaleNs;
    }
  }

  /** Selects how to poll a view. Its summary continues if it still fits the view. */
  void onViewRelinked(int view) {
    if (view >= summaries.length) {
      summaries = Arrays.copyOf(summaries, views.getCount());
    }
    ViewNode node = views.getNode(view);
    leafViews.set(view, !node.isRemote() && node.inputs().isEmpty());
    upperViews.set(view, !node.inputs().isEmpty());
    IntervalSummary summary = summaries[view];
    if (summary != null
        && (node.isRemote()
            || summary.intervalMs != getIntervalMs(node)
            || summary.fieldCount != getFieldCount(node))) {
      summaries[view] = null;
    }
  }

  private static long getIntervalMs(ViewNode node) {
    return node.inputs().isEmpty() ? SampleRows.LEAF_INTERVAL_MS : SampleRows.INTERVAL_MS;
  }

  private int getFieldCount(ViewNode node) {
    return graph.getType(node.typeIndex()).getSchema().fields().size();
  }

  /** Call this when a view's number of unreachable sources may have changed. */
  void checkFeeds(int view) {
    IntervalSummary summary = view < summaries.length ? summaries[view] : null;
    if (summary != null) {
      views.readPublishedRow(view, row);
      summary.addStatus(Freshness.getFeedStatus(row));
    }
  }

  /** Polls every view of views, and the other views in a range. */
  void sampleViews(int firstView, int endView, long nowNs, long nowMs) {
    ownerStaleNs = nowNs > ownerFreshUntilNs ? nowNs : ownerStaleNs;
    ownerFreshUntilNs = Math.max(ownerFreshUntilNs, computeExpiryNs(owner.getOwnerProof()));
    for (int view = upperViews.nextSetBit(0); view >= 0; view = upperViews.nextSetBit(view + 1)) {
      sampleView(view, nowNs, nowMs);
    }
    for (int view = firstView; view < endView; view++) {
      if (leafViews.get(view)) {
        sampleView(view, nowNs, nowMs);
      }
    }
  }

  private long computeExpiryNs(Proof proof) {
    return proof.hasTime() ? proof.timeNs() + staleAfterMs * NS_PER_MS : Long.MIN_VALUE;
  }

  private void sampleView(int view, long nowNs, long nowMs) {
    IntervalSummary summary = getSummary(view);
    views.readPublishedRow(view, row);
    boolean leaf = summary.intervalMs == SampleRows.LEAF_INTERVAL_MS;
    boolean lapsed = leaf ? ownerStaleNs > summary.sampledNs : nowNs > summary.freshUntilNs;
    ViewStatus status = lapsed ? ViewStatus.STALE : ViewStatus.FRESH;
    summary.sampledNs = nowNs;
    // A lapse since the last poll may belong to either interval.
    summary.addStatus(status);
    if (nowMs >= summary.startMs + summary.intervalMs
        || nowMs < summary.startMs - summary.intervalMs) {
      if (summary.startMs != 0) {
        finishedRows.add(new FinishedRow(summary.series, summary.finishInterval()));
      }
      summary.startMs = nowMs - nowMs % summary.intervalMs;
      summary.addStatus(status);
    }
    Proof proof = owner.getViewProof(view);
    // While a view's new inputs have no proof, or disagree on the topology, readers keep their row.
    if (leaf || (proof.hasTime() && !RowLayout.hasMixedTopology(row))) {
      summary.freshUntilNs = Math.max(summary.freshUntilNs, computeExpiryNs(proof));
      summary.addStatus(Freshness.compute(row, proof, nowNs, nowMs, staleAfterMs).status());
      summary.addRow(row);
    }
  }

  private IntervalSummary getSummary(int view) {
    IntervalSummary summary = summaries[view];
    if (summary == null) {
      ViewNode node = views.getNode(view);
      summary =
          new IntervalSummary(
              EventRows.computeKey(node.address().toString()),
              getIntervalMs(node),
              getFieldCount(node));
      summaries[view] = summary;
    }
    return summary;
  }

  boolean hasRows() {
    return !finishedRows.isEmpty();
  }

  /** Moves some of the finished intervals to the body of an entry. */
  void takeRows(WireWriter entry, long nowMs) {
    List<FinishedRow> taken =
        finishedRows.subList(
            Math.max(0, finishedRows.size() - MAX_ENTRY_ROW_COUNT), finishedRows.size());
    taken.sort(Comparator.comparingLong(FinishedRow::series));
    encodedRows.reset();
    taken.forEach(
        finished -> RecordStream.writeRow(encodedRows, finished.series(), finished.columns()));
    Recording.encodeSamples(entry, nowMs, taken.size(), encodedRows);
    taken.clear();
  }
}
