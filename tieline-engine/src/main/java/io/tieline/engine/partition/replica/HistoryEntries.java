package io.tieline.engine.partition.replica;

import io.tieline.engine.partition.change.ChangeStatus;
import io.tieline.engine.partition.change.PartitionEdit;
import io.tieline.engine.partition.entry.EntryType;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.SourceAdditions;
import io.tieline.engine.partition.state.SourceEditor;
import io.tieline.engine.partition.state.VersionJump;
import io.tieline.engine.rule.book.RuleBook;
import io.tieline.protocol.link.HeldVersion;
import io.tieline.raft.Discontinuity;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/** Applies each event that starts a {@code VersionHistory}, and chooses its minimum version. */
public final class HistoryEntries {
  /** The margin of release 0.1.0, whose activations have no body and start no history. */
  private static final long FORMAT_1_VERSION_MARGIN = 1L << 32;

  private final ActorGraph graph;
  private final ChangeState change;

  public HistoryEntries(ActorGraph graph, ChangeState change) {
    this.graph = graph;
    this.change = change;
  }

  public static byte[] encodeActivation(Discontinuity discontinuity, boolean discardsReadings) {
    return startEntry(EntryType.CHANGE_ACTIVATION, discontinuity)
        .writeBoolean(true)
        .writeBoolean(discardsReadings)
        .toByteArray();
  }

  /**
   * Returns whether {@code command} activates an edit with {@link ChangeState#listDiscardedActors}.
   */
  public static boolean discardsReadings(WireReader command) {
    if (EntryType.read(command) != EntryType.CHANGE_ACTIVATION || !command.hasRemaining()) {
      return false;
    }
    Discontinuity.read(command);
    return command.hasRemaining() && command.readBoolean() && command.readBoolean();
  }

  public static byte[] encodeHeldVersion(Discontinuity discontinuity, HeldVersion held) {
    return held.write(startEntry(EntryType.HELD_VERSION, discontinuity))
        .writeBoolean(true)
        .toByteArray();
  }

  public static byte[] encodeDeferredJump(Discontinuity discontinuity) {
    return startEntry(EntryType.DEFERRED_JUMP, discontinuity).toByteArray();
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

  /** Returns whether the owner must log {@link #encodeDeferredJump} at {@code wallClockMs}. */
  public boolean isDeferredJumpDue(long wallClockMs) {
    long deferredVersion = graph.getHistory().getDeferredVersion();
    return deferredVersion > 0
        && VersionJump.isDue(deferredVersion, wallClockMs)
        && !change.mayHaveExportedActors();
  }

  public void applyDiscontinuity(long index, Discontinuity discontinuity, RuleBook rules) {
    graph.startHistory(index, discontinuity.historyId(), createJump(discontinuity, 0, 0));
    rules.losses.applyRestart(index, graph);
  }

  /** {@code format2TopologyVersion} is 0 unless the entry is of disk format 2. */
  public void applyForcedRecovery(
      long index, Discontinuity discontinuity, long format2TopologyVersion) {
    graph.startHistory(
        index, discontinuity.historyId(), createJump(discontinuity, 0, format2TopologyVersion));
    graph.getHistory().forgetFormerHistories();
  }

  void applyApplicationChange(long index, Discontinuity discontinuity) {
    startLosslessHistory(index, discontinuity, createJump(discontinuity, 0, 0));
  }

  void applyDeferredJump(long index, Discontinuity discontinuity) {
    if (isDeferredJumpDue(discontinuity.wallClockMs())) {
      long deferredVersion = graph.getHistory().getDeferredVersion();
      startLosslessHistory(index, discontinuity, createJump(discontinuity, deferredVersion, 0));
    }
  }

  void applyHeldVersion(long index, WireReader input, RuleBook rules) {
    Discontinuity discontinuity = Discontinuity.read(input);
    HeldVersion held = HeldVersion.read(input);
    boolean revealsLoss = graph.getHistory().revealsLoss(held);
    if (revealsLoss) {
      graph.getHistory().recordLoss(held, discontinuity.wallClockMs());
      rules.losses.forgetActions(index, graph, discontinuity.wallClockMs());
    }
    if (needsJump(held)) {
      graph.startHistory(
          index, discontinuity.historyId(), createJump(discontinuity, held.version(), 0));
    }
    // An entry of disk format 4 ends here.
    if (revealsLoss && input.hasRemaining()) {
      SourceEditor.holdSlowSources(graph, index, graph.getSources().getLastRestartMs());
    }
  }

  /** Raises the versions above those that the actors which the sealed edit adds had elsewhere. */
  void prepareActivation(long index, WireReader input) {
    SourceAdditions additions = graph.getSources().getAdditions();
    additions.stampsEdit = false;
    if (change.getStatus().phase() != ChangeStatus.Phase.SEALED) {
      return;
    }
    if (!input.hasRemaining()) {
      graph.raiseVersion(index, Math.max(index, change.getMinimumVersion(FORMAT_1_VERSION_MARGIN)));
      return;
    }
    Discontinuity discontinuity = Discontinuity.read(input);
    // An entry of the disk formats 2 and 3 ends here.
    additions.stampsEdit = input.hasRemaining() && input.readBoolean();
    long marginVersion = change.getMinimumVersion(PartitionEdit.VERSION_MARGIN);
    if (marginVersion == 0) {
      return;
    }
    VersionJump jump =
        discontinuity.format2()
            ? VersionJump.createForFormat2(
                getKnownVersion(marginVersion), discontinuity, change.getStatus().version(), false)
            : VersionJump.createWithMargin(
                getKnownVersion(change.getMinimumVersion(VersionJump.INITIAL_IMPORT_MARGIN)),
                getKnownVersion(marginVersion),
                discontinuity);
    startLosslessHistory(index, discontinuity, jump);
  }

  private void startLosslessHistory(long index, Discontinuity discontinuity, VersionJump jump) {
    long historyId =
        HeldVersion.createLosslessSuccessorId(
            graph.getHistory().getId(), discontinuity.historyId());
    graph.startHistory(index, historyId, jump);
  }

  private boolean needsJump(HeldVersion held) {
    return graph.getHistory().conflictsWith(held)
        && !(held.moved() && change.mayHaveExportedActors());
  }

  private long getKnownVersion(long minimumVersion) {
    return Math.max(graph.getNewestVersion(), Math.min(minimumVersion, VersionJump.MAX_JUMP_BASE));
  }

  private VersionJump createJump(
      Discontinuity discontinuity, long minimumVersion, long format2TopologyVersion) {
    long knownVersion = getKnownVersion(minimumVersion);
    boolean exporting = change.mayHaveExportedActors();
    if (discontinuity.format2()) {
      long topologyVersion = Math.max(format2TopologyVersion, change.getStatus().version());
      return VersionJump.createForFormat2(knownVersion, discontinuity, topologyVersion, exporting);
    }
    return exporting
        ? VersionJump.createDuringExport(knownVersion, discontinuity)
        : VersionJump.createAbove(knownVersion, discontinuity);
  }
}
