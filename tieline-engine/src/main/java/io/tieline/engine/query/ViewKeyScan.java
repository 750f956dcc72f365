package io.tieline.engine.query;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.change.SiteLink;
import io.tieline.engine.partition.owner.GraphWalk;
import io.tieline.engine.partition.state.ViewTable;
import io.tieline.engine.recording.EventRows;
import java.util.List;
import java.util.Set;

/** Evaluates {@link QueryRequest#VIEW_KEYS}. */
record ViewKeyScan(ViewTable views, QueryPage page, Set<ActorAddress> visited)
    implements GraphWalk.Visitor {
  @Override
  public void startSlice() {}

  @Override
  public boolean enterView(int view, List<Integer> path) {
    addView(views.getNode(view).address());
    return false;
  }

  /** Follows the walk. */
  void addParents(List<SiteLink> links) {
    links.stream()
        .filter(link -> visited.contains(link.input()))
        .map(SiteLink::parent)
        .toList()
        .forEach(this::addView);
  }

  private void addView(ActorAddress address) {
    if (visited.add(address)) {
      page.viewKeys.addLong(EventRows.computeKey(address.toString()));
    }
  }

  @Override
  public void visitSource(int handle) {}
}
