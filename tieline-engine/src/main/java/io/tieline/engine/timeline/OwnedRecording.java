package io.tieline.engine.timeline;

import io.tieline.engine.history.PartitionHistory;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.runtime.EventLoop;
import io.tieline.store.SegmentCatalog;

/** What an owner reads for one request. The graph is valid only until the first job starts. */
record OwnedRecording(
    int partitionId,
    String site,
    ActorGraph graph,
    TopologyCheck.OwnerVersions versions,
    PartitionHistory history,
    ReadQueue queue,
    EventLoop loop) {
  SegmentCatalog getCatalog() {
    return graph.getSources().getHistory().getCatalog();
  }
}
