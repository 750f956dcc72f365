package io.tieline.core.partition.state;

import io.tieline.protocol.link.RowLayout;

/**
 * Keeps {@link RowLayout#TOPOLOGY_VERSION} of each owned view. It is the view's defined version if
 * every input's row has the version that this partition expects of it and its new inputs are
 * proven, and otherwise {@link RowLayout#MIXED_TOPOLOGY}, which readers treat as stale.
 */
final class TopologyAgreement {
  private TopologyAgreement() {}

  /** Updates every view, inputs first. Reads every link, so call it only after a change. */
  static void updateViews(ViewTable views, ViewEvaluator evaluator, long version) {
    for (int view = 0; view < views.getCount(); view++) {
      ViewNode node = views.getNode(view);
      if (node.isRemote()) {
        continue;
      }
      long topologyVersion =
          views.unprovenViews.get(view) ? RowLayout.MIXED_TOPOLOGY : views.topologyVersions[view];
      for (int index = 0; index < node.inputs().size(); index++) {
        int input = node.inputs().getInt(index);
        if (views.getRowTopologyVersion(input) != views.topologyVersions[input]) {
          topologyVersion = RowLayout.MIXED_TOPOLOGY;
        }
      }
      if (views.getRowTopologyVersion(view) != topologyVersion) {
        views.setRowTopologyVersion(view, topologyVersion);
        evaluator.markDirty(view, version);
      }
    }
  }
}
