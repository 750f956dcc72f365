package io.tieline.engine.partition.state;

import static io.tieline.engine.partition.state.SourceTable.ACTIVITY;
import static io.tieline.engine.partition.state.SourceTable.METADATA;
import static io.tieline.engine.partition.state.SourceTable.SEQUENCE_STATE;

import io.tieline.api.ActorSchema;
import io.tieline.api.SourceType;
import io.tieline.api.ViewType;
import io.tieline.engine.partition.state.Flyweights.DerivedRow;
import io.tieline.engine.partition.state.Flyweights.ExtremeAccumulator;
import io.tieline.engine.partition.state.Flyweights.LiveSource;
import io.tieline.engine.partition.state.Flyweights.Parameters;
import io.tieline.engine.partition.state.Flyweights.StagedEvent;
import io.tieline.engine.sequence.SequenceTracker;
import io.tieline.protocol.ingest.EventColumns;
import java.lang.constant.ConstantDescs;
import java.lang.invoke.MethodHandles;

/**
 * The code that {@link SourceLoops} copies for each shape. It is never loaded under its own name,
 * so it must have no nested class and no lambda.
 *
 * <p>The compiler moves no load out of a loop that contains a call, however rare. Anything rare must
 * therefore end the loop.
 */
final class SourceLoopTemplate extends SourceLoops {
  private static final Shape SHAPE = readShape();
  private static final int SOURCE_STRIDE = SHAPE.sourceStride();
  private static final int FIELD_CAPACITY = SOURCE_STRIDE - SourceTable.FIRST_FIELD;
  private static final int VIEW_TYPE_INDEX = SHAPE.viewTypeIndex();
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
      EventColumns events,
      int start,
      long metadata,
      long version) {
    long[] rows = graph.getSources().rows;
    long[] viewRows = graph.getViews().working;
    SequenceTracker tracker = graph.getSources().sequences;
    long[] handles = events.getHandles();
    long timeMs = graph.getTimeMs();
    long wallClockMs = graph.getWallClockMs();
    int index = start;
    for (int end = events.getCount(); index < end; index++) {
      int handle = (int) handles[index];
      if (handle < 0) {
        break;
      }
      int offset = handle * SOURCE_STRIDE;
      long view = rows[offset + METADATA] ^ metadata;
      int viewOffset = (int) view * VIEW_STRIDE + EXTREME_CAPACITY;
      if (view != (int) view || viewRows[viewOffset + ViewTable.TYPE_INDEX] != VIEW_TYPE_INDEX) {
        break;
      }
      long generation = events.getGenerations()[index];
      long timestampMs = events.getTimestampsMs()[index];
      long sequence = events.getSequences()[index];
      if (sequence == ActorSchema.NULL) {
        if (SourceClocks.isTooOld(timestampMs, wallClockMs)) {
          break;
        }
        sequence = timestampMs;
      }
      int stateOffset = offset + SEQUENCE_STATE;
      long activity = rows[offset + ACTIVITY];
      long stepMs = timestampMs - SequenceTracker.getHeadTimestampMs(rows, stateOffset);
      long lagMs = SourceClocks.computeLagMs(activity, timeMs, stepMs);
      if (!SourceClocks.isCommonLag(activity, lagMs)
          || !tracker.isNextEvent(rows, stateOffset, handle, generation, sequence, timestampMs)) {
        break;
      }
      tracker.recordNextEvent(rows, stateOffset, handle, timestampMs);
      rows[offset + ACTIVITY] = SourceClocks.computeActivity(activity, timeMs, lagMs);
      rows[offset + SourceTable.VERSION] = version;
      viewRows[viewOffset + ViewTable.VERSION] = version;
      LiveSource source = new LiveSource(rows, offset, FIELD_CAPACITY, sourceType);
      viewType.addInput(
          source, new ViewAccumulator(viewRows, viewOffset, ViewCursor.RETRACT, MASKS));
      sourceType.applyEvent(
          new StagedEvent(events, index, generation, sequence, timestampMs), source);
      viewType.addInput(source, new ViewAccumulator(viewRows, viewOffset, ViewCursor.ADD, MASKS));
      if (MASKS.derivedMask() != 0) {
        viewType.deriveFields(
            new DerivedRow(graph.evaluator, (int) view, viewRows, viewOffset, MASKS),
            new Parameters(graph.getViews(), (int) view),
            wallClockMs);
      }
    }
    return index;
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
          new LiveSource(rows, offset, FIELD_CAPACITY, sourceType),
          new ExtremeAccumulator(viewRows, viewOffset, MASKS));
    }
    return handle;
  }
}
