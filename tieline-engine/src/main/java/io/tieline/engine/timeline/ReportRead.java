package io.tieline.engine.timeline;

import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.ViewNode;
import io.tieline.engine.recording.EventRows;
import io.tieline.engine.recording.Recording;
import io.tieline.engine.recording.SourcePeriods;
import io.tieline.engine.recording.ViewPeriods;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.Rows;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;

/**
 * Computes one partition's share of a report. An ended period is in its end event, and any other in
 * the recorded state, so no two events need to be matched.
 */
final class ReportRead implements EventScan.Visitor {
  static final OwnerCalls.Method METHOD =
      new OwnerCalls.Method("partition.report", true, ReportRead::startRead);

  private static final long GAP_KEY = EventRows.computeKey(EventRows.GAP_TYPE);

  private final ReportRequest request;
  private final Scope scope;
  private final long endTypeKey;
  private final Report report = new Report();

  private ReportRead(ReportRequest request, Scope scope) {
    this.request = request;
    this.scope = scope;
    endTypeKey = EventRows.computeKey(request.condition() + EventRows.END_SUFFIX);
  }

  private static CompletableFuture<WireWriter> startRead(
      OwnedRecording recording, Scope scope, WireReader input) {
    ReportRead read = new ReportRead(ReportRequest.read(input), scope);
    read.report.retainedFromUnixMs =
        recording.graph().getRecording().getEvents().computeRetainedFromMs(recording.getCatalog());
    read.addOpenPeriods(recording.graph());
    return new EventScan(recording, 1, 1, read.request.fromUnixMs(), read)
        .start(Long.MAX_VALUE)
        .thenApply(_ -> read.report.write(new WireWriter()));
  }

  private void addOpenPeriods(ActorGraph graph) {
    Recording state = graph.getRecording();
    long nowMs = graph.getWallClockMs();
    BitSet selectedViews = new BitSet();
    for (int view = 0; view < graph.getViews().getCount(); view++) {
      ViewNode node = graph.getViews().getNode(view);
      if (!node.sources().isEmpty()
          && (scope.isAll()
              || scope.containsKey(EventRows.computeKey(node.address().toString())))) {
        selectedViews.set(view);
        report.sourceCount += node.sources().size();
        ViewPeriods periods = state.getViewPeriods(node.address());
        addUnknownTime(periods.getCountChangeMs(), nowMs, periods.getUnreachableCount());
      }
    }
    SourcePeriods periods = state.getSourcePeriods(request.condition());
    for (int handle = periods.findNextSource(0);
        handle >= 0;
        handle = periods.findNextSource(handle + 1)) {
      if (scope.isAll() || selectedViews.get(graph.getSources().getView(handle))) {
        long startMs = periods.getStartMs(handle);
        addPeriod(startMs, nowMs - startMs, periods.computeUnknownMs(handle, nowMs), false);
      }
    }
  }

  @Override
  public boolean visitEvent(Rows rows, int row) {
    long durationMs = rows.get(row, EventRows.DURATION);
    if (durationMs == Rows.ABSENT) {
      return true;
    }
    long endMs = EventRows.getUnixMs(rows, row);
    long typeKey = rows.get(row, EventRows.TYPE_KEY);
    long sourceCount = rows.get(row, EventRows.SOURCE_COUNT);
    if (typeKey == GAP_KEY) {
      addUnknownTime(
          endMs - durationMs,
          endMs,
          scope.isAll() ? sourceCount : Math.min(sourceCount, report.sourceCount));
    } else if (sourceCount != Rows.ABSENT && scope.containsEvent(rows, row)) {
      addUnknownTime(endMs - durationMs, endMs, sourceCount);
    } else if (typeKey == endTypeKey
        && rows.get(row, EventRows.PARENT_KEY) != Rows.ABSENT
        && scope.containsEvent(rows, row)) {
      addPeriod(endMs - durationMs, durationMs, rows.get(row, EventRows.UNKNOWN), true);
    }
    return true;
  }

  private void addUnknownTime(long startMs, long endMs, long sourceCount) {
    report.unknownSourceMs +=
        sourceCount
            * Math.max(
                0, Math.min(endMs, request.toUnixMs()) - Math.max(startMs, request.fromUnixMs()));
  }

  private void addPeriod(long startMs, long durationMs, long unknownMs, boolean ended) {
    if (startMs < request.fromUnixMs() || startMs > request.toUnixMs()) {
      return;
    }
    if (durationMs - unknownMs > request.sustainedAfterMs()) {
      report.sustainedCount++;
      report.sustainedMs += durationMs - unknownMs;
    } else if (ended && durationMs <= request.sustainedAfterMs()) {
      report.momentaryCount++;
    } else {
      report.unclassifiedCount++;
    }
  }
}
