package io.tieline.engine.partition.state;

import io.tieline.engine.partition.state.Flyweights.ExtremeAccumulator;
import java.util.Arrays;
import org.agrona.collections.IntArrayList;

/** Adds the sources of a view to its extremes, after the last source at an extreme has left it. */
final class ExtremeScanner {
  /** The range of a view that was not scanned yet, or whose handles are not consecutive. */
  private static final long NO_RANGE = 0;

  /** The rows of this many sources fit in the first-level cache. */
  private static final int STAGE_SOURCE_COUNT = 256;

  private final ActorGraph graph;
  private final SourceTable sources;
  private final ViewTable views;
  private final SourceCursor source;

  /** By view, its first handle above its end handle. Its list costs four cache misses in turn. */
  private long[] handleRanges = new long[0];

  ExtremeScanner(ActorGraph graph) {
    this.graph = graph;
    sources = graph.getSources();
    views = graph.getViews();
    source = new SourceCursor(sources, graph.types);
  }

  /** Call this after the sources of any view have changed. */
  void discardRanges() {
    handleRanges = new long[0];
  }

  void addSources(int view) {
    if (view >= handleRanges.length) {
      handleRanges = Arrays.copyOf(handleRanges, views.getCount());
    }
    if (handleRanges[view] != NO_RANGE) {
      addRange(view, (int) (handleRanges[view] >>> Integer.SIZE), (int) handleRanges[view]);
      return;
    }
    IntArrayList handles = views.getNode(view).sources();
    for (int index = 0; index < handles.size(); ) {
      int firstHandle = handles.getInt(index);
      int endHandle = firstHandle;
      for (; index < handles.size() && handles.getInt(index) == endHandle; index++) {
        endHandle++;
      }
      addRange(view, firstHandle, endHandle);
      if (endHandle - firstHandle == handles.size()) {
        handleRanges[view] = (long) firstHandle << Integer.SIZE | endHandle;
      }
    }
  }

  private void addRange(int view, int firstHandle, int endHandle) {
    ViewLayout layout = views.getLayout(view);
    for (int handle = firstHandle, loadedHandle = handle; handle < endHandle; ) {
      if (handle == loadedHandle) {
        loadedHandle = Math.min(endHandle, handle + STAGE_SOURCE_COUNT);
        sources.loader.loadRange(
            sources.rows, handle * sources.stride, loadedHandle * sources.stride);
      }
      if ((sources.getMetadata(handle) & SourceTable.NOT_LIVE_MASK) == 0) {
        int typeIndex = sources.getTypeIndex(handle);
        handle =
            graph
                .types
                .getLoops(graph, typeIndex, views.getTypeIndex(view))
                .addToExtremes(
                    graph,
                    graph.types.getSourceType(typeIndex),
                    layout.type(),
                    view,
                    handle,
                    loadedHandle);
      } else {
        layout
            .type()
            .addInput(
                source.moveTo(handle),
                new ExtremeAccumulator(views.working, views.getOffset(view), layout.masks()));
        handle++;
      }
    }
  }
}
