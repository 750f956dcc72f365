package io.tieline.engine.partition.state;

import io.tieline.api.ActorSchema;
import io.tieline.api.Row;
import io.tieline.api.SourceType;
import io.tieline.protocol.ingest.EventColumns;
import io.tieline.protocol.ingest.EventResult;

/**
 * Finds the events that fail {@link SourceType#isPlausible}. A source's row is read only if the
 * type asks for a value, so an ordinary event costs no cache miss.
 */
final class PlausibilityFilter {
  private final ActorGraph graph;
  private final SourceCursor source;
  private final EventCursor event = new EventCursor();
  private final Row sourceRow = this::getField;
  private final Row viewParameters = this::getParameter;
  private long[] handles = new long[0];
  private int typeIndex;

  PlausibilityFilter(ActorGraph graph) {
    this.graph = graph;
    source = new SourceCursor(graph.getSources(), graph.types);
  }

  /** Replaces the result of each implausible event, and returns whether there was none. */
  boolean filterEvents(EventColumns events, byte[] results) {
    handles = events.getHandles();
    typeIndex = events.getTypeIndex();
    event.bindColumns(events);
    SourceType type = graph.types.getSourceType(typeIndex);
    boolean allPlausible = true;
    for (int index = 0, count = events.getCount(); index < count; index++) {
      event.index = index;
      if (results[index] == SourceUpdater.SAVED
          && !type.isPlausible(event, sourceRow, viewParameters)
          && moveToSource()) {
        results[index] = (byte) EventResult.IMPLAUSIBLE_VALUE.ordinal();
        allPlausible = false;
      }
    }
    return allPlausible;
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
    return moveToSource() ? source.get(field) : ActorSchema.NULL;
  }

  private long getParameter(int parameter) {
    return moveToSource()
        ? graph.getViews().getParameter(SourceTable.extractView(source.getMetadata()), parameter)
        : ActorSchema.NULL;
  }
}
