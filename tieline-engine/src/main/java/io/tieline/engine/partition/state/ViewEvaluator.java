package io.tieline.engine.partition.state;

import static io.tieline.engine.partition.state.ViewAccumulator.ADD;
import static io.tieline.engine.partition.state.ViewAccumulator.RETRACT;

import io.tieline.engine.partition.state.Flyweights.DerivedRow;
import io.tieline.engine.partition.state.Flyweights.ExtremeAccumulator;
import io.tieline.engine.partition.state.Flyweights.Parameters;
import io.tieline.protocol.link.RowLayout;
import org.agrona.collections.IntArrayList;

/**
 * Keeps the views equal to the aggregate of their inputs.
 *
 * <p>A change of a source goes into the working row of its view at once, and marks the view dirty.
 * {@link #publishViews} carries the dirty views to their parents. A view's aggregates depend only
 * on the present rows of its inputs, and its version is the highest version among its inputs'
 * changes, so the result is the same however seldom that runs: the owner runs it before readers
 * look, and a follower only for a snapshot. Derived fields depend on history, so if a view with
 * derived fields links other views, every replica publishes after each entry.
 */
final class ViewEvaluator {
  /** A larger view could need a scan of all its sources after each stage of a batch. */
  private static final int MAX_LEAF_SOURCE_COUNT = 1024;

  private static final int EVENTS_PER_REPAIR = 16;

  private final ActorGraph graph;
  private final SourceTable sources;
  private final ViewTable views;
  private final ExtremeScanner scanner;

  /** By type index, which is a topological order. */
  private final IntArrayList[] dirtyViews;

  /** Whether a row could need another proof, which it gets only in {@link #publishViews}. */
  boolean hasFeedChanges;

  private final LinkIndex links;
  private boolean publishesEachEntry;
  private boolean keepsDerivedFields;
  private int unrepairedEventCount;
  private int repairedView;

  ViewEvaluator(ActorGraph graph) {
    this.graph = graph;
    ActorTypes types = graph.types;
    sources = graph.getSources();
    views = graph.getViews();
    links = views.getLinks();
    scanner = new ExtremeScanner(graph);
    dirtyViews = new IntArrayList[types.getCount()];
    for (int typeIndex = 0; typeIndex < dirtyViews.length; typeIndex++) {
      dirtyViews[typeIndex] = new IntArrayList();
    }
  }

  /** Call this after the set of views or their links changed. */
  void onTopologyChanged() {
    views.columns.discardColumns();
    scanner.discardRanges();
    graph.getEventApplier().sorter.discardKeys();
    publishesEachEntry = false;
    for (int view : views.getLinks().getAllParents()) {
      publishesEachEntry |= views.getLayout(view).derivedMask() != 0;
    }
  }

  boolean publishesEachEntry() {
    return publishesEachEntry;
  }

  /** Recomputes the aggregates and versions of all views, and keeps their derived fields. */
  void rebuildViews() {
    keepsDerivedFields = true;
    for (int view = 0; view < views.getCount(); view++) {
      ViewNode node = views.getNode(view);
      if (node.isRemote()) {
        continue;
      }
      long version = 0;
      for (int index = 0; index < node.sources().size(); index++) {
        version = Math.max(version, sources.getVersion(node.sources().getInt(index)));
      }
      markDirty(view, version);
      views.getWorkingRow(view).clearSums();
      views.getWorkingRow(view).clearExtremes();
      accumulateAllInputs(view);
    }
    publishViews(GraphObserver.NONE);
    keepsDerivedFields = false;
  }

  /**
   * Derives the fields of each view of sources. The other views derive theirs when they are
   * published.
   */
  void deriveAllViews() {
    for (int view = 0; view < views.getCount(); view++) {
      if (!links.isRemote(view) && !links.hasViewInputs(view)) {
        markDirty(view, 0);
        deriveFields(view);
      }
    }
  }

  /** Retracts a source from its view. Change the source, then call {@link #addSource}. */
  void retractSource(int handle, long version) {
    markDirty(sources.getView(handle), version);
    accumulateSource(handle, RETRACT, false);
  }

  /** Adds a source to its view, and derives that view's fields. */
  void addSource(int handle) {
    accumulateSource(handle, ADD, !keepsDerivedFields);
  }

  private void accumulateSource(int handle, int sign, boolean derivesFields) {
    ActorTypes types = graph.types;
    long metadata = sources.rows[handle * sources.stride + SourceTable.METADATA];
    int typeIndex = SourceTable.extractTypeIndex(metadata);
    int viewTypeIndex = views.getTypeIndex(SourceTable.extractView(metadata));
    types
        .getLoops(graph, typeIndex, viewTypeIndex)
        .addSource(
            graph,
            types.getSourceType(typeIndex),
            types.getLayout(viewTypeIndex).type(),
            handle,
            sign,
            derivesFields);
  }

  /** Retracts a partial from its parent before it changes, or adds it afterward. */
  void addPartial(int sign, Partial partial, long version) {
    markDirty(partial.parent, version);
    views.getWorkingRow(partial.parent).addPartial(sign, partial);
  }

  /** Recomputes an owned view whose sources or parameters have changed. */
  void recomputeView(int view, long version) {
    scanner.discardRanges();
    graph.getEventApplier().sorter.discardKeys();
    markDirty(view, version);
    views.getWorkingRow(view).clearSums();
    views.getWorkingRow(view).clearExtremes();
    initializeView(view, version);
  }

  /** Accumulates every input of a view that has none accumulated yet. */
  void initializeView(int view, long version) {
    views.columns.discardColumns();
    if (!views.getNode(view).isRemote()) {
      markDirty(view, version);
      accumulateAllInputs(view);
      if (views.getNode(view).inputs().isEmpty()) {
        deriveFields(view);
      }
    }
  }

  /** Call this <b>before</b> changing the working row of {@code view} at {@code version}. */
  void markDirty(int view, long version) {
    long[] rows = views.working;
    int offset = views.getOffset(view);
    if (!views.isDirty(view)) {
      addDirtyView(view);
    }
    rows[offset + ViewTable.VERSION] = Math.max(rows[offset + ViewTable.VERSION], version);
  }

  private void addDirtyView(int view) {
    views.copyRow(view);
    dirtyViews[views.getTypeIndex(view)].addInt(view);
  }

  /** Makes every published row equal to its working row, inputs before their parents. */
  void publishViews(GraphObserver observer) {
    for (IntArrayList dirty : dirtyViews) {
      for (int index = 0; index < dirty.size(); index++) {
        int view = dirty.getInt(index);
        observer.onViewPublished(view, publishView(view));
      }
      dirty.clear();
    }
    hasFeedChanges = false;
    views.resetCopies();
    graph.getCombiners().notifyListeners();
  }

  /**
   * Publishes the dirty views of one type that link only a few sources, apart from {@code
   * excludedView}, while their rows are in the cache. Their parents become dirty.
   */
  void publishLeafViews(int typeIndex, int excludedView) {
    IntArrayList dirty = dirtyViews[typeIndex];
    for (int index = dirty.size() - 1; index >= 0 && !hasFeedChanges; index--) {
      int view = dirty.getInt(index);
      long sourceCount =
          views.working[views.getOffset(view) + ViewTable.ROW + RowLayout.SOURCE_COUNT];
      if (view != excludedView
          && sourceCount <= MAX_LEAF_SOURCE_COUNT
          && !links.hasViewInputs(view)) {
        dirty.fastUnorderedRemove(index);
        graph.observer.onViewPublished(view, publishView(view));
      }
    }
  }

  /**
   * A follower publishes only for a snapshot or a takeover. To bound the scans that are left until
   * then, it repairs the extremes of one view per {@link #EVENTS_PER_REPAIR} events, in turn.
   */
  void repairSomeExtremes(int eventCount) {
    for (unrepairedEventCount += eventCount;
        unrepairedEventCount >= EVENTS_PER_REPAIR && views.getCount() > 0;
        unrepairedEventCount -= EVENTS_PER_REPAIR) {
      repairedView = repairedView + 1 < views.getCount() ? repairedView + 1 : 0;
      if (views.isDirty(repairedView) && !links.hasViewInputs(repairedView)) {
        repairExtremes(repairedView);
      }
    }
  }

  /** Loads all views that link views, if {@code eventCount} events will change most of them. */
  void loadParents(int eventCount) {
    int[] parents = links.getAllParents();
    if (eventCount >= parents.length && graph.observer != GraphObserver.NONE) {
      views.loadViews(parents, parents.length);
      views.loadCopies(Math.min(eventCount, 2 * parents.length));
    }
  }

  /** Brings what a change of each view touches into the cache; see {@link RowLoader}. */
  void loadViews(int[] loadedViews, int count, boolean publishesThem) {
    views.loadViews(loadedViews, count);
    long sum = 0;
    for (int index = 0; index < count && publishesThem; index++) {
      int view = loadedViews[index];
      sum += links.getParents(view).length + graph.getCombiners().getCombiners(view).length;
      sum += graph.observer.loadView(view);
    }
    sources.loader.loadedSum = sum;
  }

  /** Returns the indexes in {@link RowLayout} whose values changed, as a bit mask. */
  private long publishView(int view) {
    repairExtremes(view);
    if (links.hasViewInputs(view)) {
      deriveFields(view);
    }
    ViewInput input = views.getWorkingInput(view);
    views.working[input.offset() + ViewTable.ROW + RowLayout.FLAGS] =
        input.layout().type().isDegraded(input) ? RowLayout.FLAG_DEGRADED : 0;
    long changedMask = views.findChangedValues(view);
    ViewInput oldInput = views.getPublishedInput(view);
    for (int parent : links.getParents(view)) {
      markDirty(parent, input.getVersion());
      views.getWorkingRow(parent).replaceView(changedMask, oldInput, input);
    }
    graph.getCombiners().replaceMember(view, changedMask, oldInput, input);
    views.columns.updateView(view, changedMask, input);
    views.markClean(view);
    return changedMask;
  }

  /** Makes the extremes of {@code view} exact. */
  void repairExtremes(int view) {
    if (views.getWorkingRow(view).needsRescan()) {
      scanInputs(view);
    }
  }

  private void scanInputs(int view) {
    WorkingRow row = views.getWorkingRow(view);
    row.clearExtremes();
    scanner.addSources(view);
    if (!links.hasViewInputs(view)) {
      return;
    }
    ViewLayout layout = row.layout();
    IntArrayList inputs = views.getNode(view).localInputs();
    for (long mask = layout.extremeMask() & layout.inheritedMask(); mask != 0; mask &= mask - 1) {
      int field = Long.numberOfTrailingZeros(mask);
      long[] column = views.columns.getColumn(field);
      for (int index = 0; index < inputs.size(); index++) {
        row.addToInheritedExtreme(ADD, field, column[inputs.getInt(index)]);
      }
    }
    if ((layout.extremeMask() & ~layout.inheritedMask()) != 0) {
      ExtremeAccumulator extremes =
          new ExtremeAccumulator(row.rows(), row.offset(), layout.masks());
      inputs.forEachInt(input -> layout.type().addInput(views.getPublishedInput(input), extremes));
    }
    for (Partial partial : graph.getPartials().listPartials(view)) {
      row.addExtremes(ADD, partial);
    }
  }

  private void accumulateAllInputs(int view) {
    WorkingRow row = views.getWorkingRow(view);
    ViewNode node = views.getNode(view);
    row.addToCount(RowLayout.SOURCE_COUNT, node.sources().size());
    for (int index = 0; index < node.sources().size(); index++) {
      accumulateSource(node.sources().getInt(index), ADD, false);
    }
    for (Partial partial : graph.getPartials().listPartials(view)) {
      row.addPartial(ADD, partial);
    }
    for (int index = 0; index < node.localInputs().size(); index++) {
      row.addView(views.getPublishedInput(node.localInputs().getInt(index)));
    }
  }

  private void deriveFields(int view) {
    ViewLayout layout = views.getLayout(view);
    if (!keepsDerivedFields && layout.derivedMask() != 0) {
      DerivedRow row =
          new DerivedRow(this, view, views.working, views.getOffset(view), layout.masks());
      layout.type().deriveFields(row, new Parameters(views, view), graph.getWallClockMs());
    }
  }
}
