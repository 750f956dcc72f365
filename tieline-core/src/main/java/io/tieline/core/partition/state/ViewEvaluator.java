package io.tieline.core.partition.state;

import static io.tieline.core.partition.state.ViewCursor.ADD;
import static io.tieline.core.partition.state.ViewCursor.RESCAN;
import static io.tieline.core.partition.state.ViewCursor.RETRACT;

import io.tieline.api.MutableRow;
import io.tieline.api.Row;
import io.tieline.api.ViewType;
import io.tieline.protocol.link.RowLayout;
import java.util.Objects;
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
  private final ViewTable views;
  private final ViewCursor cursor;
  private final SourceCursor scannedSource;
  private final ViewInput oldInput;
  private final ViewInput newInput;
  private final ViewInput scannedInput;
  private final DerivedRow derivedRow = new DerivedRow();
  private final Row parameters = derivedRow::getParameter;

  /** By type index, which is a topological order. */
  private final IntArrayList[] dirtyViews;

  private boolean publishesEachEntry;

  ViewEvaluator(ActorTypes types, SourceTable sources, ViewTable views) {
    this.views = views;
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
    publishesEachEntry = false;
    for (int view = 0; view < views.getCount(); view++) {
      publishesEachEntry |=
          views.getLayout(view).derivedMask() != 0 && !views.getNode(view).inputs().isEmpty();
    }
  }

  boolean publishesEachEntry() {
    return publishesEachEntry;
  }

  /** Retracts a source from its view. Change the source, then call {@link #finishSourceChange}. */
  ViewLayout startSourceChange(int view, SourceCursor source) {
    ViewLayout layout = cursor.moveTo(view);
    accumulateSource(layout.type(), source, RETRACT);
    return layout;
  }

  void finishSourceChange(int view, ViewLayout layout, SourceCursor source, long version) {
    accumulateSource(layout.type(), source, ADD);
    deriveFields(view, layout);
    markDirty(view, version);
  }

  /** Accumulates every input of a view that has none accumulated yet. */
  void initializeView(int view, long version) {
    if (!views.getNode(view).isRemote()) {
      accumulateAllInputs(view, ADD);
      if (views.getNode(view).inputs().isEmpty()) {
        deriveFields(view, views.getLayout(view));
      }
    }
    markDirty(view, version);
  }

  /** Records that the working row of {@code view} changed at {@code version}. */
  void markDirty(int view, long version) {
    long[] rows = views.working;
    int offset = views.getOffset(view);
    rows[offset + ViewTable.VERSION] = Math.max(rows[offset + ViewTable.VERSION], version);
    if (rows[offset + ViewTable.DIRTY] == 0) {
      rows[offset + ViewTable.DIRTY] = 1;
      dirtyViews[(int) rows[offset + ViewTable.TYPE_INDEX]].addInt(view);
    }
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
  }

  private void publishView(int view) {
    ViewNode node = views.getNode(view);
    long[] rows = views.working;
    int offset = views.getOffset(view);
    newInput.moveTo(rows, view);
    if (!node.isRemote()) {
      ViewLayout layout = views.getLayout(view);
      repairExtremes(view);
      if (!node.inputs().isEmpty()) {
        deriveFields(view, layout);
      }
      rows[offset + ViewTable.ROW + RowLayout.FLAGS] =
          layout.type().isDegraded(newInput) ? RowLayout.FLAG_DEGRADED : 0;
    }
    oldInput.moveTo(views.published, view);
    for (int index = 0; index < node.parents().size(); index++) {
      int parent = node.parents().getInt(index);
      ViewType parentType = cursor.moveTo(parent).type();
      accumulateView(parentType, oldInput, RETRACT);
      accumulateView(parentType, newInput, ADD);
      markDirty(parent, rows[offset + ViewTable.VERSION]);
    }
    rows[offset + ViewTable.DIRTY] = 0;
    views.copyToPublished(view);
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
      accumulateSource(type, scannedSource.moveTo(node.sources().getInt(index)), sign);
    }
    for (int index = 0; index < node.inputs().size(); index++) {
      accumulateView(type, scannedInput.moveTo(views.published, node.inputs().getInt(index)), sign);
    }
  }

  // Sources and views have separate call sites, so that each sees few types and is inlined.
  private void accumulateSource(ViewType type, SourceCursor source, int sign) {
    type.addInput(source, cursor.startInput(sign, source.isStale()));
  }

  private void accumulateView(ViewType type, ViewInput input, int sign) {
    type.addInput(input, cursor.startInput(sign, input.isStale()));
  }

  private void deriveFields(int view, ViewLayout layout) {
    if (layout.derivedMask() != 0) {
      layout.type().deriveFields(derivedRow.moveTo(view, layout), parameters);
    }
  }

  /** Shows a working row with exact extremes, and lets only the derived fields change. */
  private final class DerivedRow implements MutableRow {
    private int view;
    private int fieldOffset;
    private int fieldCount;
    private long extremeMask;
    private long derivedMask;

    DerivedRow moveTo(int view, ViewLayout layout) {
      this.view = view;
      fieldOffset = views.getOffset(view) + ViewTable.FIRST_FIELD;
      fieldCount = layout.fieldCount();
      extremeMask = layout.extremeMask();
      derivedMask = layout.derivedMask();
      return this;
    }

    @Override
    public long get(int field) {
      if ((extremeMask >>> Objects.checkIndex(field, fieldCount) & 1) != 0) {
        repairExtremes(view);
      }
      return views.working[fieldOffset + field];
    }

    @Override
    public void set(int field, long value) {
      if ((derivedMask >>> Objects.checkIndex(field, fieldCount) & 1) == 0) {
        throw new IllegalArgumentException(
            "field " + field + " of " + views.getNode(view).address() + " is not derived");
      }
      views.working[fieldOffset + field] = value;
    }

    long getParameter(int parameter) {
      return views.getParameter(view, parameter);
    }
  }
}
