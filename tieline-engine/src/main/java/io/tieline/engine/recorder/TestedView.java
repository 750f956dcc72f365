package io.tieline.engine.recorder;

import io.tieline.api.ActorSchema;
import io.tieline.api.Condition;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.SourceObservations;
import io.tieline.engine.partition.state.ViewNode;
import io.tieline.protocol.link.RowLayout;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.IntArrayList;

/** Shows a view with a present or captured {@code row} to a condition's test. */
@SuppressWarnings("ArrayRecordComponent")
record TestedView(ActorGraph graph, int view, long[] row, int matchingCount)
    implements Condition.ViewRow {
  @Override
  public long get(int field) {
    return row[RowLayout.FIRST_FIELD + field];
  }

  @Override
  public long getParameter(int index) {
    return graph.getViews().getParameter(view, index);
  }

  @Override
  public int getMatchingSourceCount() {
    return matchingCount;
  }

  /**
   * Returns whether none of the view's sources is reporting, and that may be the fault of a feed or
   * of this partition. Its row then proves no change of a condition.
   */
  boolean isUnobserved() {
    SourceObservations observations = new SourceObservations(graph);
    IntArrayList handles = graph.getViews().getNode(view).sources();
    boolean undecided = false;
    for (int index = 0; index < handles.size(); index++) {
      if (graph.getSources().isReporting(handles.getInt(index))) {
        return false;
      }
      undecided = undecided || observations.isSilenceUndecided(handles.getInt(index));
    }
    return undecided;
  }

  /** Names the view's nearest parent in this partition, by which a reader can group events. */
  Map<String, Object> createValue() {
    Map<String, Object> value = new LinkedHashMap<>();
    graph.getViews().getNode(view).parents().stream()
        .map(graph.getViews()::getNode)
        .min(Comparator.comparingInt(ViewNode::typeIndex))
        .ifPresent(parent -> value.put("parent_view", parent.address().toString()));
    return value;
  }

  /** Returns the value of an event that starts or ends {@code condition}. */
  Map<String, Object> createValue(Condition condition) {
    Map<String, Object> value = createValue();
    if (condition.sourceTest() != null) {
      value.put("matching_source_count", (long) matchingCount);
    }
    List<String> fieldNames =
        graph.getType(graph.getViews().getNode(view).typeIndex()).getSchema().fields();
    for (int field : condition.reportedFields()) {
      if (get(field) != ActorSchema.NULL) {
        value.put(fieldNames.get(field), get(field));
      }
    }
    return value;
  }
}
