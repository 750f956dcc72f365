package io.tieline.engine.partition.state;

import static io.tieline.engine.partition.state.SourceTable.METADATA;

import io.tieline.api.Input;
import io.tieline.api.SourceType;
import io.tieline.api.ViewType;
import io.tieline.engine.partition.state.Flyweights.DerivedRow;
import io.tieline.engine.partition.state.Flyweights.ExtremeAccumulator;
import io.tieline.engine.partition.state.Flyweights.Parameters;
import io.tieline.engine.partition.state.Flyweights.StagedEvent;
import io.tieline.protocol.ingest.EventStage;
import io.tieline.protocol.link.RowLayout;
import java.lang.constant.ConstantDescs;
import java.lang.invoke.MethodHandles;
import java.util.function.Predicate;

/**
 * The code that {@link SourceLoops} copies for each shape. It is never loaded under its own name,
 * so it must have no nested class and no lambda.
 *
 * <p>The compiler moves no load out of a loop that contains a call, however rare. Anything rare
 * must therefore end the loop.
 */
final class SourceLoopTemplate extends SourceLoops {
  private static final Shape SHAPE = readShape();
  private static final int SOURCE_STRIDE = SHAPE.sourceStride();
  private static final int FIELD_CAPACITY = SOURCE_STRIDE - SourceTable.FIRST_FIELD;
  private static final int VIEW_STRIDE = SHAPE.viewStride();
  private static final int EXTREME_CAPACITY = SHAPE.extremeCapacity();
  private static final ViewAccumulator.Masks MASKS = SHAPE.masks();

  private static Shape readShape() {
    try {
      return MethodHandles.classData(
          MethodHandles.lookup(), ConstantDescs.DEFAULT_NAME, Shape.class);
    } catch (IllegalAccessException exception) {
      throw new LinkageError("the class data of the loops is not accessible", exception);
    }
  }

  @Override
  int applyEvents(
      ActorGraph graph,
      SourceType sourceType,
      ViewType viewType,
      Predicate<Input> stopTest,
      long[] values,
      int start,
      int end,
      long version) {
    long[] rows = graph.getSources().rows;
    long[] viewRows = graph.getViews().working;
    for (int index = start; index < end; index++) {
      int offset = (int) values[EventStage.HANDLES + index] * SOURCE_STRIDE;
      int view = SourceTable.extractView(rows[offset + METADATA]);
      int viewOffset = view * VIEW_STRIDE + EXTREME_CAPACITY;
      viewRows[viewOffset + ViewTable.VERSION] = version;
      SourceRow source = new SourceRow(rows, offset, FIELD_CAPACITY, sourceType, SourceRow.LIVE);
      viewType.addInput(
          source, new ViewAccumulator(viewRows, viewOffset, ViewAccumulator.RETRACT, MASKS));
      // No method of this class is inlined, so the two tests cannot share one.
      boolean passed;
      try {
        passed = stopTest.test(source);
      } catch (Throwable thrown) {
        passed = true;
      }
      sourceType.applyEvent(new StagedEvent(values, index, SHAPE.eventFieldCount()), source);
      viewType.addInput(
          source, new ViewAccumulator(viewRows, viewOffset, ViewAccumulator.ADD, MASKS));
      if (MASKS.derivedMask() != 0) {
        viewType.deriveFields(
            new DerivedRow(graph.evaluator, view, viewRows, viewOffset, MASKS),
            new Parameters(graph.getViews(), view),
            graph.getWallClockMs());
      }
      try {
        if (passed || stopTest.test(source)) {
          return index;
        }
      } catch (Throwable thrown) {
        return index;
      }
    }
    return end;
  }

  @Override
  void addSource(
      ActorGraph graph,
      SourceType sourceType,
      ViewType viewType,
      int handle,
      int sign,
      boolean derivesFields) {
    long[] rows = graph.getSources().rows;
    long[] viewRows = graph.getViews().working;
    long metadata = rows[handle * SOURCE_STRIDE + METADATA];
    int view = SourceTable.extractView(metadata);
    int viewOffset = view * VIEW_STRIDE + EXTREME_CAPACITY;
    SourceRow source =
        new SourceRow(rows, handle * SOURCE_STRIDE, FIELD_CAPACITY, sourceType, metadata);
    if (source.isHeld()) {
      int rowOffset = viewOffset + ViewTable.ROW;
      viewRows[rowOffset + RowLayout.UNREACHABLE_COUNT] += source.isUnreachable() ? sign : 0;
      viewRows[rowOffset + RowLayout.HELD_COUNT] += source.isKnownZero() ? 0 : sign;
    }
    viewType.addInput(source, new ViewAccumulator(viewRows, viewOffset, sign, MASKS));
    if (derivesFields && MASKS.derivedMask() != 0) {
      viewType.deriveFields(
          new DerivedRow(graph.evaluator, view, viewRows, viewOffset, MASKS),
          new Parameters(graph.getViews(), view),
          graph.getWallClockMs());
    }
  }

  @Override
  boolean applyEvent(
      long[] rows, SourceType sourceType, int handle, long[] values, int index, boolean shown) {
    int offset = handle * SOURCE_STRIDE;
    SourceRow source = new SourceRow(rows, offset, FIELD_CAPACITY, sourceType, SourceRow.LIVE);
    StagedEvent event = new StagedEvent(values, index, SHAPE.eventFieldCount());
    if (shown) {
      sourceType.applyEvent(event, source);
    } else {
      sourceType.applyLateEvent(event, source);
    }
    return sourceType.isKnownZero(source);
  }

  @Override
  int addToExtremes(
      ActorGraph graph,
      SourceType sourceType,
      ViewType viewType,
      int view,
      int firstHandle,
      int endHandle) {
    long[] rows = graph.getSources().rows;
    long[] viewRows = graph.getViews().working;
    int viewOffset = view * VIEW_STRIDE + EXTREME_CAPACITY;
    long type = rows[firstHandle * SOURCE_STRIDE + METADATA] & SourceTable.TYPE_MASK;
    int handle = firstHandle;
    for (; handle < endHandle; handle++) {
      int offset = handle * SOURCE_STRIDE;
      if ((rows[offset + METADATA] & (SourceTable.TYPE_MASK | SourceTable.NOT_LIVE_MASK)) != type) {
        break;
      }
      viewType.addInput(
          new SourceRow(rows, offset, FIELD_CAPACITY, sourceType, SourceRow.LIVE),
          new ExtremeAccumulator(viewRows, viewOffset, MASKS));
    }
    return handle;
  }
}
