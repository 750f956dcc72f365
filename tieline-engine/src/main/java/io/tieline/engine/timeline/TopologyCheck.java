package io.tieline.engine.timeline;

import io.tieline.engine.partition.replica.ChangeState;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;

/** Compares the topologies in which the owners have answered one read. */
final class TopologyCheck {
  /**
   * An owner's topology at the start of its read.
   *
   * @param pendingMoveVersion the committed change that has yet to give it actors or take some; 0
   *     without one
   */
  record OwnerVersions(long editVersion, long pendingMoveVersion) {
    static OwnerVersions forChange(ChangeState change) {
      boolean hasPendingMoves =
          change.getStatus().isInProgress()
              && (change.hasPendingArrivals() || !change.listPendingDepartures().isEmpty());
      return new OwnerVersions(
          change.getVersions().editVersion(), hasPendingMoves ? change.getStatus().version() : 0);
    }

    WireWriter write(WireWriter output) {
      return output.writeVarLong(editVersion).writeVarLong(pendingMoveVersion);
    }
  }

  private final ClusterMap map;
  private final Set<Long> editVersions = new HashSet<>();
  private final Set<Long> pendingMoveVersions = new HashSet<>();
  private boolean newerThanMap;

  TopologyCheck(ClusterMap map) {
    this.map = map;
  }

  /** Reads the {@link OwnerVersions} at the start of {@code reply}, and returns {@code reply}. */
  WireReader addReply(int partitionId, WireReader reply) {
    long editVersion = reply.readVarLong();
    long pendingMoveVersion = reply.readVarLong();
    editVersions.add(editVersion);
    if (pendingMoveVersion > 0) {
      pendingMoveVersions.add(pendingMoveVersion);
    }
    newerThanMap |= editVersion > map.getHomeSite(partitionId).topologyVersion();
    return reply;
  }

  /** Returns whether a scope that was resolved with the map can lack an owner's last edit. */
  boolean isNewerThanMap() {
    return newerThanMap;
  }

  /** Returns whether a moving actor can be in two replies, or in none. */
  boolean spansMove() {
    return !Collections.disjoint(editVersions, pendingMoveVersions);
  }
}
