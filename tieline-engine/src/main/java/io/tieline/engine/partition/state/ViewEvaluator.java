package io.tieline.engine.partition.state;

import static io.tieline.engine.partition.state.ViewCursor.ADD;
import static io.tieline.engine.partition.state.ViewCursor.RETRACT;

import io.tieline.api.ViewType;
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

  private final ActorGraph graph;
  private final SourceTable sources;
  private final ViewTable views;
  private final ViewCursor cursor;
  private final SourceCursor scannedSource;
  private final ViewInput oldInput;
  private final ViewInput newInput;
  private final ViewInput scannedInput;
  private final ExtremeScanner scanner;

  /** By type index, which is a topological order. */
  private final IntArrayList[] dirtyViews;

  /** Whether a row could need another proof, which it gets only in {@link #publishViews}. */
  boolean hasFeedChanges;

  private LinkIndex links;
  private boolean publishesEachEntry;
  private boolean keepsDerivedFields;

  ViewEvaluator(ActorGraph graph) {
    this.graph = graph;
    ActorTypes types = graph.types;
    sources = graph.getSources();
    views = graph.getViews();
    links = new LinkIndex(views);
    cursor = new ViewCursor(views);
    scannedSource = new SourceCursor(sources, types);
    scanner = new ExtremeScanner(graph);
    oldInput = new ViewInput(views);
    newInput = new ViewInput(views);
    scannedInput = new ViewInput(views);
    dirtyViews = new IntArrayList[types.getCount()];
    for (int typeIndex = 0; typeIndex < dirtyViews.length; typeIndex++) {
      dirtyViews[typeIndex] = new IntArrayList();
    }
  }

  /** Call this after the set of views or their links changed. */
  void onTopologyChanged() {
    scanner.discardRanges();
    graph.getEventApplier().sorter.discardKeys();
    links = new LinkIndex(views);
    publishesEachEntry = false;
    for (int view = 0; view < views.getCount(); view++) {
      publishesEachEntry |=
          views.getLayout(view).derivedMask() != 0 && !views.getNode(view).inputs().isEmpty();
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
      cursor.moveTo(view);
      cursor.clearSums();
      cursor.clearExtremes();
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
        cursor.moveTo(view);
        deriveFields();
      }
    }
  }

  /** Selects the dirty view whose sources change next. */
  void selectView(int view) {
    cursor.moveTo(view);
  }

  /** Retracts a source from the selected view. Change the source, then call {@link #addSource}. */
  void retractSource(SourceCursor source) {
    cursor.getType().addInput(source, cursor.startSource(RETRACT, source));
  }

  /** Adds a source to the selected view, and derives that view's fields. */
  void addSource(SourceCursor source) {
    cursor.getType().addInput(source, cursor.startSource(ADD, source));
    deriveFields();
  }

  /** Retracts a partial from its parent before it changes, or adds it afterward. */
  void addPartial(int sign, Partial partial, long version) {
    markDirty(partial.parent, version);
    cursor.moveTo(partial.parent);
    cursor.addPartial(sign, partial);
  }

  /** Retracts what {@code addInput} contributes. {@link #replaceInParents} must follow. */
  private void retractFromParents(int view, ViewInput input) {
    long version = views.working[views.getOffset(view) + ViewTable.VERSION];
    for (int link = links.getFirstLink(view); link < links.getFirstLink(view + 1); link++) {
      int parent = links.getParent(link);
      markDirty(parent, version);
      cursor.moveTo(parent).type().addInput(input, cursor.startView(RETRACT, input));
    }
  }

  /** Adds {@link #newInput}, whose old row in {@link RowLayout} starts at {@code oldOffset}. */
  private void replaceInParents(int view, long changedMask, long[] oldRows, int oldOffset) {
    long changedFields = changedMask >>> RowLayout.FIRST_FIELD;
    for (int link = links.getFirstLink(view); link < links.getFirstLink(view + 1); link++) {
      ViewType type = cursor.moveTo(links.getParent(link)).type();
      type.addInput(newInput, cursor.startView(ADD, newInput));
      cursor.replaceCounts(changedMask, oldRows, oldOffset, newInput);
      cursor.replaceInheritedFields(
          changedFields, oldRows, oldOffset + RowLayout.FIRST_FIELD, newInput);
    }
  }

  /** Recomputes an owned view whose sources or parameters have changed. */
  void recomputeView(int view, long version) {
    scanner.discardRanges();
    graph.getEventApplier().sorter.discardKeys();
    markDirty(view, version);
    cursor.moveTo(view);
    cursor.clearSums();
    cursor.clearExtremes();
    initializeView(view, version);
  }

  /** Accumulates every input of a view that has none accumulated yet. */
  void initializeView(int view, long version) {

    if (!views.getNode(view).isRemote()) {
      markDirty(view, version);
      accumulateAllInputs(view);
      if (views.getNode(view).inputs().isEmpty()) {
        deriveFields();
      }
    }
  }

  /** Call this <b>before</b> changing the working row of {@code view} at {@code version}. */
  void markDirty(int view, long version) {
    long[] rows = views.working;
    int offset = views.getOffset(view);
    if (!views.isDirty(view)) {
      views.copyRow(view);
      dirtyViews[(int) rows[offset + ViewTable.TYPE_INDEX]].addInt(view);
    }
    rows[offset + ViewTable.VERSION] = Math.max(rows[offset + ViewTable.VERSION], version);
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

  /** Returns the indexes in {@link RowLayout} whose values changed, as a bit mask. */
  private long publishView(int view) {
    long[] rows = views.working;
    int offset = views.getOffset(view);
    newInput.moveToWorkingRow(view);
    repairExtremes(view);
    if (links.hasViewInputs(view)) {
      deriveFields();
    }
    rows[offset + ViewTable.ROW + RowLayout.FLAGS] =
        cursor.getLayout().type().isDegraded(newInput) ? RowLayout.FLAG_DEGRADED : 0;
    long[] oldRows = views.getPublishedRows(view);
    int oldOffset = views.getPublishedOffset(view) + ViewTable.ROW;
    long changedMask = views.compareRow(view, oldRows, oldOffset);
    retractFromParents(view, oldInput.moveToPublishedRow(view));
    replaceInParents(view, changedMask, oldRows, oldOffset);
    graph.getCombiners().replaceMember(view, changedMask, oldInput, newInput);
    views.markClean(view);
    return changedMask;
  }

  /** Selects {@code view}, and makes its extremes exact. */
  void repairExtremes(int view) {
    cursor.moveTo(view);
    if (cursor.needsRescan()) {
      cursor.clearExtremes();
      scanner.addSources(view);
      if (links.hasViewInputs(view)) {
        scanLinkedViews(views.getNode(view).localInputs());
        graph.getPartials().listPartials(view).forEach(cursor::addExtremes);
      }
    }
  }

  private void scanLinkedViews(IntArrayList inputs) {
    ViewLayout layout = cursor.getLayout();
    boolean allInherited = (layout.extremeMask() & ~layout.inheritedMask()) == 0;
    for (int index = 0; index < inputs.size(); index++) {
      scannedInput.moveToPublishedRow(inputs.getInt(index));
      cursor.addInheritedFields(scannedInput, layout.extremeMask());
      if (!allInherited) {
        layout
            .type()
            .addInput(
                scannedInput,
                new ExtremeAccumulator(
                    views.working, views.getOffset(cursor.getView()), layout.masks()));
      }
    }
  }

  private void accumulateAllInputs(int view) {
    ViewType type = cursor.moveTo(view).type();
    ViewNode node = views.getNode(view);
    cursor.addToCount(RowLayout.SOURCE_COUNT, node.sources().size());
    for (int index = 0; index < node.sources().size(); index++) {
      scannedSource.moveTo(node.sources().getInt(index));
      type.addInput(scannedSource, cursor.startSource(ADD, scannedSource));
    }
    for (Partial partial : graph.getPartials().listPartials(view)) {
      cursor.addPartial(ADD, partial);
    }
    for (int index = 0; index < node.localInputs().size(); index++) {
      scannedInput.moveToPublishedRow(node.localInputs().getInt(index));
      type.addInput(scannedInput, cursor.startView(ADD, scannedInput));
      cursor.addCounts(scannedInput);
      cursor.addInheritedFields(scannedInput, cursor.getLayout().fieldMask());
    }
  }

  /** Derives the fields of the selected view, whose inputs are views or absent. */
  private void deriveFields() {
    if (!keepsDerivedFields && cursor.getLayout().derivedMask() != 0) {
      int view = cursor.getView();
      DerivedRow row =
          new DerivedRow(
              this, view, views.working, views.getOffset(view), cursor.getLayout().masks());
      cursor.getType().deriveFields(row, new Parameters(views, view), graph.getWallClockMs());
    }
  }
}
