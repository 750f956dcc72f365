package io.tieline.engine.partition;

import io.tieline.engine.partition.replica.HistoryEntries;
import io.tieline.engine.partition.replica.PartitionState;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.protocol.link.HeldVersion;
import io.tieline.raft.Discontinuity;
import io.tieline.raft.Replica;
import io.tieline.runtime.EventLoop;

/** Logs, one at a time, the versions that nodes hold from another history of a partition. */
final class HeldVersionReporter {
  private final EventLoop loop;
  private final Replica replica;
  private final PartitionState state;
  private boolean pending;

  HeldVersionReporter(EventLoop loop, Replica replica, PartitionState state) {
    this.loop = loop;
    this.replica = replica;
    this.state = state;
  }

  /** Logs {@code held} if it shows a loss or blocks a row. False asks for a retry. */
  boolean reportVersion(HeldVersion held) {
    ActorGraph graph = state.getGraph();
    if (graph == null || pending) {
      return false;
    }
    if (!new HistoryEntries(graph, state.getChange()).needsEntry(held)) {
      return true;
    }
    Discontinuity discontinuity = Discontinuity.create(loop.getRandom(), replica);
    pending = replica.propose(HistoryEntries.encodeHeldVersion(discontinuity, held)) >= 0;
    if (pending) {
      loop.getLog()
          .logWarning(
              "partition "
                  + replica.getGroupId()
                  + ": a node holds version "
                  + held.version()
                  + ", which is not from this log");
    }
    return false;
  }

  /** Call this when the entry is applied, or the ownership ends. */
  void endReport() {
    pending = false;
  }
}
