package io.tieline.engine.partition.state;

import io.tieline.protocol.link.PartialLayout;
import io.tieline.protocol.link.RowLayout;

/**
 * Keeps {@link RowLayout#TOPOLOGY_VERSION} of each owned view. It is the view's defined version if
 * every input's row has the version that this partition expects of it and its new inputs are
 * proven, and otherwise {@link RowLayout#MIXED_TOPOLOGY}, which readers treat as stale.
 */
final class TopologyAgreement {
  private TopologyAgreement() {}

  /** Updates every view, inputs first. Reads every link, so call it only after a change. */
  static void updateViews(ActorGraph graph, long version) {
    ViewTable views = graph.getViews();
    for (int view : views.getOrder()) {
      ViewNode node = views.getNode(view);
      if (node.isRemote()) {
        continue;
      }
      boolean agrees = !views.unprovenViews.get(view);
      for (int index = 0; index < node.inputs().size(); index++) {
        int input = node.inputs().getInt(index);
        long inputVersion = views.getRowTopologyVersion(input);
        agrees &=
            views.getNode(input).isRemote()
                || (inputVersion != RowLayout.MIXED_TOPOLOGY
                    && Math.abs(inputVersion) == views.topologyVersions[input]);
      }
      for (Partial partial : graph.getPartials().listPartials(view)) {
        agrees &=
            partial.row[PartialLayout.TOPOLOGY_DIGEST] != RowLayout.MIXED_TOPOLOGY
                && partial.row[PartialLayout.TOPOLOGY_DIGEST]
                    == graph.getPartials().computeExpectedDigest(partial);
      }
      int sign = views.arrivingViews.get(view) ? -1 : 1;
      long topologyVersion =
          agrees ? sign * views.topologyVersions[view] : RowLayout.MIXED_TOPOLOGY;
      if (views.getRowTopologyVersion(view) != topologyVersion) {
        graph.evaluator.markDirty(view, version);
        views.setRowTopologyVersion(view, topologyVersion);
      }
    }
  }
}
