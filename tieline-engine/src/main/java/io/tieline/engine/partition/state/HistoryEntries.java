package io.tieline.engine.partition.state;

import io.tieline.engine.partition.change.ChangeStatus;
import io.tieline.engine.partition.change.PartitionEdit;
import io.tieline.engine.rule.RuleBook;
import io.tieline.protocol.link.HeldVersion;
import io.tieline.raft.Discontinuity;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/** Applies each event that starts a {@link VersionHistory}, and chooses its minimum version. */
public final class HistoryEntries {
  /** The margin of release 0.1.0, whose activations have no body and start no history. */
  private static final long FORMAT_1_VERSION_MARGIN = 1L << 32;

  private final ActorGraph graph;
  private final ChangeState change;

  public HistoryEntries(ActorGraph graph, ChangeState change) {
    this.graph = graph;
    this.change = change;
  }

  public static byte[] encodeActivation(Discontinuity discontinuity) {
    return startEntry(EntryType.CHANGE_ACTIVATION, discontinuity).toByteArray();
  }

  public static byte[] encodeHeldVersion(Discontinuity discontinuity, HeldVersion held) {
    return held.write(startEntry(EntryType.HELD_VERSION, discontinuity)).toByteArray();
  }

  public static byte[] encodeLossAcknowledgement() {
    return new byte[] {(byte) EntryType.LOSS_ACKNOWLEDGEMENT.ordinal()};
  }

  public static byte[] encodeLossReport() {
    return new byte[] {(byte) EntryType.LOSS_REPORT.ordinal()};
  }

  private static WireWriter startEntry(EntryType type, Discontinuity discontinuity) {
    return discontinuity.write(new WireWriter().writeByte(type.ordinal()));
  }

  /** Returns whether an entry of {@link #encodeHeldVersion} would have an effect. */
  public boolean needsEntry(HeldVersion held) {
    return graph.getHistory().revealsLoss(held) || needsJump(held);
  }

  public void applyDiscontinuity(long index, Discontinuity discontinuity) {
    graph.startHistory(index, discontinuity.historyId(), 0, getClockFloor(discontinuity, 0));
  }

  /** {@code topologyVersion} is the newest one known, since the log may have lost changes. */
  public void applyForcedRecovery(long index, Discontinuity discontinuity, long topologyVersion) {
    graph.startHistory(
        index, discontinuity.historyId(), 0, getClockFloor(discontinuity, topologyVersion));
    graph.getHistory().forgetFormerHistories();
  }

  void applyApplicationChange(long index, Discontinuity discontinuity) {
    startLosslessHistory(index, discontinuity, 0, getClockFloor(discontinuity, 0));
  }

  void applyHeldVersion(long index, WireReader input, RuleBook rules) {
    Discontinuity discontinuity = Discontinuity.read(input);
    HeldVersion held = HeldVersion.read(input);
    if (graph.getHistory().revealsLoss(held)) {
      graph.getHistory().recordLoss(held, discontinuity.wallClockMs());
      rules.forgetActions(index, graph.getHistory().getId(), discontinuity.wallClockMs());
    }
    if (needsJump(held)) {
      graph.startHistory(
          index, discontinuity.historyId(), held.version(), getClockFloor(discontinuity, 0));
    }
  }

  /** Raises the versions above those that the actors which the sealed edit adds had elsewhere. */
  void prepareActivation(long index, WireReader input) {
    if (change.getStatus().phase() != ChangeStatus.Phase.SEALED) {
      return;
    }
    if (!input.hasRemaining()) {
      graph.raiseVersion(index, Math.max(index, change.getMinimumVersion(FORMAT_1_VERSION_MARGIN)));
      return;
    }
    Discontinuity discontinuity = Discontinuity.read(input);
    long minimumVersion = change.getMinimumVersion(PartitionEdit.VERSION_MARGIN);
    if (minimumVersion > 0) {
      long clockFloor = VersionHistory.getClockFloor(discontinuity, change.getStatus().version());
      startLosslessHistory(index, discontinuity, minimumVersion, clockFloor);
    }
  }

  private void startLosslessHistory(
      long index, Discontinuity discontinuity, long minimumVersion, long clockFloor) {
    long historyId =
        HeldVersion.createLosslessSuccessorId(
            graph.getHistory().getId(), discontinuity.historyId());
    graph.startHistory(index, historyId, minimumVersion, clockFloor);
  }

  private boolean needsJump(HeldVersion held) {
    return graph.getHistory().conflictsWith(held)
        && !(held.moved() && change.mayHaveExportedActors());
  }

  /** A partition that still publishes an exported actor must stay below the actor's new owner. */
  private long getClockFloor(Discontinuity discontinuity, long topologyVersion) {
    return change.mayHaveExportedActors()
        ? 0
        : VersionHistory.getClockFloor(
            discontinuity, Math.max(topologyVersion, change.getStatus().version()));
  }
}
