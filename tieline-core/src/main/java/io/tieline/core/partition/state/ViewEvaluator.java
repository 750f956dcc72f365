package io.tieline.core.partition.state;

import static io.tieline.core.partition.state.ViewCursor.ADD;
import static io.tieline.core.partition.state.ViewCursor.RESCAN;
import static io.tieline.core.partition.state.ViewCursor.RETRACT;

import io.tieline.api.MutableRow;
import io.tieline.api.Row;
import io.tieline.api.ViewType;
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
  /** How many rows are loaded into the cache before they are used. */
  private static final int STAGE_ROW_COUNT = 32;

  private final SourceTable sources;
  private final ViewTable views;
  private final DerivedChanges derivedChanges;
  private final ViewCursor cursor;
  private final SourceCursor scannedSource;
  private final ViewInput oldInput;
  private final ViewInput newInput;
  private final ViewInput scannedInput;
  private final DerivedRow derivedRow = new DerivedRow();
  private final Row parameters = derivedRow::getParameter;

  /** By type index, which is a topological order. */
  private final IntArrayList[] dirtyViews;

  private LinkIndex links;
  private boolean publishesEachEntry;
  private boolean suspended;

  ViewEvaluator(
      ActorTypes types, SourceTable sources, ViewTable views, DerivedChanges derivedChanges) {
    this.sources = sources;
    this.derivedChanges = derivedChanges;
    this.views = views;
    links = new LinkIndex(views);
    cursor = new ViewCursor(views);
    scannedSource = new SourceCursor(sources, types);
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
    links = new LinkIndex(views);
    publishesEachEntry = false;
    for (int view = 0; view < views.getCount(); view++) {
      publishesEachEntry |=
          views.getLayout(view).derivedMask() != 0 && !views.getNode(view).inputs().isEmpty();
    }
  }

  boolean publishesEachEntry() {
    return publishesEachEntry && !suspended;
  }

  /** Stops accumulating the changes of sources, until {@link #rebuildViews}. */
  void suspend() {
    suspended = true;
  }

  boolean isSuspended() {
    return suspended;
  }

  /** Recomputes the aggregates and versions of all views, and keeps their derived fields. */
  void rebuildViews() {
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
      accumulateAllInputs(view, ADD);
    }
    publishViews(GraphObserver.NONE);
    suspended = false;
  }

  /** Retracts a source from its view. Change the source, then call {@link #finishSourceChange}. */
  void startSourceChange(int view, SourceCursor source, long version) {
    if (!suspended) {
      markDirty(view, version);
      accumulateSource(cursor.moveTo(view).type(), source, RETRACT);
    }
  }

  void finishSourceChange(SourceCursor source) {
    if (!suspended) {
      accumulateSource(cursor.getLayout().type(), source, ADD);
      deriveFields();
    }
  }

  /** Accumulates every input of a view that has none accumulated yet. */
  void initializeView(int view, long version) {
    markDirty(view, version);
    if (!views.getNode(view).isRemote()) {
      accumulateAllInputs(view, ADD);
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
        publishView(dirty.getInt(index));
        observer.onViewPublished(dirty.getInt(index));
      }
      dirty.clear();
    }
    views.clearCopies();
  }

  private void publishView(int view) {
    long[] rows = views.working;
    int offset = views.getOffset(view);
    newInput.moveToWorkingRow(view);
    if (!links.isRemote(view)) {
      repairExtremes(view);
      if (links.hasViewInputs(view) && !suspended) {
        deriveFields();
      }
      rows[offset + ViewTable.ROW + RowLayout.FLAGS] =
          cursor.getLayout().type().isDegraded(newInput) ? RowLayout.FLAG_DEGRADED : 0;
    }
    oldInput.moveToPublishedRow(view);
    for (int link = links.getFirstLink(view); link < links.getFirstLink(view + 1); link++) {
      int parent = links.getParent(link);
      markDirty(parent, rows[offset + ViewTable.VERSION]);
      ViewType parentType = cursor.moveTo(parent).type();
      accumulateView(parentType, oldInput, RETRACT);
      accumulateView(parentType, newInput, ADD);
    }
    views.markClean(view);
  }

  private void repairExtremes(int view) {
    cursor.moveTo(view);
    if (cursor.needsRescan()) {
      cursor.clearExtremes();
      accumulateAllInputs(view, RESCAN);
    }
  }

  private void accumulateAllInputs(int view, int sign) {
    ViewType type = cursor.moveTo(view).type();
    ViewNode node = views.getNode(view);
    for (int index = 0; index < node.sources().size(); index++) {
      if (index % STAGE_ROW_COUNT == 0) {
        for (int ahead = index;
            ahead < Math.min(node.sources().size(), index + STAGE_ROW_COUNT);
            ahead++) {
          sources.loadRow(node.sources().getInt(ahead));
        }
      }
      accumulateSource(type, scannedSource.moveTo(node.sources().getInt(index)), sign);
    }
    for (int index = 0; index < node.inputs().size(); index++) {
      accumulateView(type, scannedInput.moveToPublishedRow(node.inputs().getInt(index)), sign);
    }
  }

  // Sources and views have separate call sites, so that each sees few types and is inlined.
  private void accumulateSource(ViewType type, SourceCursor source, int sign) {
    type.addInput(source, cursor.startInput(sign, source.isStale()));
  }

  private void accumulateView(ViewType type, ViewInput input, int sign) {
    type.addInput(input, cursor.startInput(sign, input.isStale()));
  }

  /** Derives the fields of the view that the cursor is on. */
  private void deriveFields() {
    if (cursor.getLayout().derivedMask() != 0) {
      cursor.getLayout().type().deriveFields(derivedRow, parameters);
    }
  }

  /** Shows the cursor's row with exact extremes, and lets only the derived fields change. */
  private final class DerivedRow implements MutableRow {
    @Override
    public long get(int field) {
      ViewLayout layout = cursor.getLayout();
      int fieldOffset = cursor.getFieldOffset(field, (1L << layout.fieldCount()) - 1);
      if ((layout.extremeMask() >>> field & 1) != 0) {
        repairExtremes(cursor.getView());
      }
      return views.working[fieldOffset];
    }

    @Override
    public void set(int field, long value) {
      int fieldOffset = cursor.getFieldOffset(field, cursor.getLayout().derivedMask());
      if (views.working[fieldOffset] != value) {
        views.working[fieldOffset] = value;
        derivedChanges.markChanged(cursor.getView());
      }
    }

    long getParameter(int parameter) {
      return views.getParameter(cursor.getView(), parameter);
    }
  }
}
