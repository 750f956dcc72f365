package io.tieline.engine.partition.state;

import io.tieline.api.ActorSchema;
import io.tieline.api.Row;
import io.tieline.api.SourceType;
import io.tieline.protocol.ingest.EventBatchReader;
import io.tieline.protocol.ingest.EventStage;
import io.tieline.protocol.ingest.EventValidator;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds the events that fail {@link SourceType#isPlausible}. A source's row is read only if the
 * type asks for a value, so an ordinary event costs no cache miss.
 *
 * <p>That row lacks the preceding events of the batch. If a rejection depends on it, a second pass
 * judges the source's events against a copy of the row, to which it applies the accepted ones.
 */
final class PlausibilityFilter {
  private final Map<Long, RowCopy> copiesByHandle = new HashMap<>();
  ActorGraph graph;
  private final SourceCursor source;
  private final EventCursor event = new EventCursor();
  private final Row sourceRow = this::getField;
  private final Row viewParameters = this::getParameter;
  private int typeIndex;
  private boolean secondPass;

  /** The index in the stage of the last event for which the type read the source's row. */
  private int rowReadIndex;

  PlausibilityFilter(ActorGraph graph) {
    this.graph = graph;
    source = new SourceCursor(graph.getSources(), graph.types);
  }

  /** Sets the bit of each event of {@code batch} that is valid and implausible. */
  void filterBatch(EventBatchReader batch, EventValidator validator, BitSet implausibleEvents) {
    copiesByHandle.clear();
    secondPass = false;
    runPass(batch, validator, implausibleEvents);
    secondPass = !copiesByHandle.isEmpty();
    if (secondPass) {
      implausibleEvents.clear();
      runPass(batch, validator, implausibleEvents);
    }
  }

  private void runPass(EventBatchReader batch, EventValidator validator, BitSet implausibleEvents) {
    ApplyBuffers buffers = ApplyBuffers.getInstance();
    EventStage stage = buffers.stage;
    typeIndex = batch.getTypeIndex();
    int fieldCount = graph.types.getEventFieldCount(typeIndex);
    stage.openBatch(batch);
    event.bindStage(stage, fieldCount);
    long unprovenColumns = validator.findUnprovenColumns(batch);
    for (int start = 0; start < batch.getCount(); start += EventStage.CAPACITY) {
      stage.selectEvents(start, EventStage.CAPACITY);
      stage.decodeColumns(EventStage.FIELDS, EventStage.FIELDS + fieldCount * EventStage.CAPACITY);
      // The entry has no time yet, so no timestamp counts as future.
      long wallClockMs = Long.MAX_VALUE - EventValidator.MAX_FUTURE_MS;
      validator.validateStage(stage, unprovenColumns, wallClockMs, buffers.stageCodes);
      filterStage(start, stage.getCount(), buffers.stageCodes, implausibleEvents);
    }
  }

  private void filterStage(int start, int count, byte[] results, BitSet implausibleEvents) {
    SourceType type = graph.types.getSourceType(typeIndex);
    rowReadIndex = -1;
    for (int index = 0; index < count; index++) {
      event.index = index;
      if (results[index] == EventApplier.SAVED
          && !(secondPass
              ? judgeAgainstCopy(type)
              : type.isPlausible(event, sourceRow, viewParameters))
          && moveToSource()) {
        implausibleEvents.set(start + index);
        if (rowReadIndex == index) {
          copiesByHandle.computeIfAbsent(
              event.getHandle(),
              handle ->
                  new RowCopy(
                      source,
                      graph.getSources().identities.getShownTimestampMs(handle.intValue())));
        }
      }
    }
  }

  private boolean judgeAgainstCopy(SourceType type) {
    RowCopy copy = copiesByHandle.get(event.getHandle());
    boolean plausible = type.isPlausible(event, copy == null ? sourceRow : copy, viewParameters);
    if (plausible && copy != null && event.getTimestampMs() >= copy.timestampMs) {
      copy.timestampMs = event.getTimestampMs();
      type.applyEvent(event, copy);
    }
    return plausible;
  }

  /**
   * Returns false for an event without a source. A frozen source may accept it by the time it is
   * applied.
   */
  private boolean moveToSource() {
    long handle = event.getHandle();
    return graph.getSources().hasHandle(handle)
        && !graph.getSources().isRemoved((int) handle)
        && SourceTable.extractTypeIndex(source.moveTo((int) handle).getMetadata()) == typeIndex;
  }

  private long getField(int field) {
    rowReadIndex = event.index;
    return moveToSource() ? source.get(field) : ActorSchema.NULL;
  }

  private long getParameter(int parameter) {
    return moveToSource()
        ? graph.getViews().getParameter(SourceTable.extractView(source.getMetadata()), parameter)
        : ActorSchema.NULL;
  }
}
