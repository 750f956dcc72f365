package io.tieline.engine.query;

import io.tieline.engine.partition.owner.GraphWalk;
import io.tieline.engine.partition.state.ViewTable;
import io.tieline.engine.recording.EventRows;
import java.util.List;

/** Evaluates {@link QueryRequest#VIEW_KEYS}. */
record ViewKeyScan(ViewTable views, QueryPage page) implements GraphWalk.Visitor {
  @Override
  public void startSlice() {}

  @Override
  public boolean enterView(int view, List<Integer> path) {
    page.viewKeys.addLong(EventRows.computeKey(views.getNode(view).address().toString()));
    return false;
  }

  @Override
  public void visitSource(int handle) {}
}
