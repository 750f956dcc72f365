package io.tieline.engine.partition.state;

import io.tieline.api.ActorSchema;
import io.tieline.api.MutableRow;
import io.tieline.api.Row;
import io.tieline.api.SourceType;
import io.tieline.protocol.ingest.EventColumns;
import io.tieline.protocol.ingest.EventResult;
import java.util.Arrays;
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
  private static final class RowCopy implements MutableRow {
    private final long[] fields;
    private long timestampMs;

    RowCopy(SourceCursor source) {
      fields = new long[source.getSchema().fields().size()];
      Arrays.setAll(fields, source::get);
      timestampMs = source.getHeadTimestampMs();
    }

    @Override
    public long get(int field) {
      return fields[field];
    }

    @Override
    public void set(int field, long value) {
      fields[field] = value;
    }
  }

  private final Map<Long, RowCopy> copiesByHandle = new HashMap<>();
  private final ActorGraph graph;
  private final SourceCursor source;
  private final EventCursor event = new EventCursor();
  private final Row sourceRow = this::getField;
  private final Row viewParameters = this::getParameter;
  private long[] handles = new long[0];
  private int typeIndex;
  private boolean secondPass;

  /** The index in the stage of the last event for which the type read the source's row. */
  private int rowReadIndex;

  PlausibilityFilter(ActorGraph graph) {
    this.graph = graph;
    source = new SourceCursor(graph.getSources(), graph.types);
  }

  void startBatch() {
    secondPass = false;
    copiesByHandle.clear();
  }

  /** Returns whether the batch must be filtered again, from its first event. */
  boolean startSecondPass() {
    secondPass = !copiesByHandle.isEmpty();
    return secondPass;
  }

  /** Replaces the result of each implausible event, and returns whether there was none. */
  boolean filterEvents(EventColumns events, byte[] results) {
    handles = events.getHandles();
    typeIndex = events.getTypeIndex();
    event.bindColumns(events);
    SourceType type = graph.types.getSourceType(typeIndex);
    rowReadIndex = -1;
    boolean allPlausible = true;
    for (int index = 0, count = events.getCount(); index < count; index++) {
      event.index = index;
      if (results[index] == SourceUpdater.SAVED
          && !(secondPass
              ? judgeAgainstCopy(type)
              : type.isPlausible(event, sourceRow, viewParameters))
          && moveToSource()) {
        results[index] = (byte) EventResult.IMPLAUSIBLE_VALUE.ordinal();
        allPlausible = false;
        if (rowReadIndex == index) {
          copiesByHandle.computeIfAbsent(handles[index], _ -> new RowCopy(source));
        }
      }
    }
    return allPlausible;
  }

  private boolean judgeAgainstCopy(SourceType type) {
    RowCopy copy = copiesByHandle.get(handles[event.index]);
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
    long handle = handles[event.index];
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
