package io.tieline.engine.recorder;

import io.tieline.api.Condition;
import io.tieline.api.ViewType;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.protocol.link.RowLayout;
import io.tieline.runtime.EventLog;
import java.util.ArrayList;
import java.util.List;

/** The conditions of a graph's views. */
final class ViewConditions {
  private final ActorGraph graph;
  private final EventLog log;
  private final List<List<Condition>> conditionsByType = new ArrayList<>();
  private long triggerMask;
  private boolean failureLogged;

  ViewConditions(ActorGraph graph, EventLog log) {
    this.graph = graph;
    this.log = log;
    for (int typeIndex = 0; typeIndex < graph.getSettings().schemas().size(); typeIndex++) {
      conditionsByType.add(
          graph.getType(typeIndex) instanceof ViewType type ? type.getConditions() : List.of());
      for (Condition condition : conditionsByType.getLast()) {
        condition
            .triggerFields()
            .forEach(field -> triggerMask |= 1L << (RowLayout.FIRST_FIELD + field));
      }
    }
  }

  /** Returns the indexes in {@link RowLayout} whose changes can change a test's result. */
  long getTriggerMask() {
    return triggerMask;
  }

  List<Condition> listConditions(int view) {
    return conditionsByType.get(graph.getViews().getNode(view).typeIndex());
  }

  /** A test changes no state, so its exception costs only the view's events. */
  void logFailure(int view, Throwable thrown) {
    if (!failureLogged) {
      failureLogged = true;
      log.logWarning(
          "a condition of "
              + graph.getViews().getNode(view).address()
              + " threw "
              + thrown
              + "; its events are not logged");
    }
  }
}
