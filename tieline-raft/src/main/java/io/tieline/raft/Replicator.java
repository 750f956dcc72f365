package io.tieline.raft;

import io.tieline.raft.Message.Header;
import io.tieline.raft.storage.LogEntry;
import io.tieline.raft.storage.Snapshot;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sending end of log replication, toward one member.
 *
 * <p>Entries are pipelined up to a window. Nothing is retransmitted on a timer: a heartbeat names
 * the last entry sent, a member that lacks it rejects the heartbeat, and the replicator rewinds. If
 * the entry to resume from is no longer in memory, it sends a snapshot.
 */
final class Replicator extends MemberProgress {
  /** A tick sends no heartbeat after a message this recent. */
  private static final long HEARTBEAT_SUPPRESSION_NS = 10_000_000;

  private static final long RESPONSIVE_NS = 5 * TimeoutClock.TICK_NS;
  private static final long TRANSFER_ABORT_NS = 2_000_000_000;

  final PeerChannel peer;

  /** Whether new entries wait for the next heartbeat; see {@link QuorumSelector}. */
  boolean delayed;

  /** The member's last {@link StateMachine#canServeFromOwnState}. */
  boolean canServe;

  long uptimeS;

  /** The incarnation whose report of lost commits this leader has logged. */
  long lossIncarnation = Configuration.NO_INCARNATION;

  private final RaftGroup group;
  private final HostContext context;
  private final GroupLog log;
  private long sentIndex;

  /** The last entry that a voter may be sent now. */
  private long dueIndex;

  /** Entries after this index and after the match index count against the window. */
  private long rewindIndex;

  /** When the replicator last rewound. Unique per rewind, also among replicators of one member. */
  private long attempt;

  private long lastSendNs;
  private boolean heartbeatDue = true;
  private boolean snapshotRequested;

  /** Whether the member has installed a snapshot, answers, and has not caught up since. */
  private boolean followsSnapshot;

  private @Nullable SnapshotSender snapshotSender;

  Replicator(RaftGroup group, String name, long sentIndex) {
    super(name, group.context.clock.getTimeNs());
    this.group = group;
    context = group.context;
    log = group.log;
    peer = context.network.getChannel(name);
    rewindTo(sentIndex);
  }

  /** Returns whether the member answered recently. */
  boolean isResponsive() {
    return confirmedNs != JoinBarrier.NO_VALUE
        && getSilenceNs() < RESPONSIVE_NS + peer.getAllowanceNs();
  }

  /** Returns whether the member has joined, answers, and lacks less than a window of entries. */
  boolean isCaughtUp() {
    return barrierState == JoinBarrier.State.JOINED
        && isResponsive()
        && matchIndex >= log.getBaseIndex()
        && log.getBytesBetween(matchIndex, log.getCommitIndex()) < context.limits.windowBytes();
  }

  /**
   * Returns whether the member is getting a snapshot, or the entries that were logged meanwhile. A
   * short log would then start another transfer.
   */
  boolean needsLongLog() {
    return snapshotSender != null || snapshotRequested || followsSnapshot;
  }

  /** Returns the index up to which the member needs no entry. */
  long getUnneededIndex() {
    return snapshotSender != null ? snapshotSender.getPosition().index() : matchIndex;
  }

  void requestHeartbeat() {
    heartbeatDue = true;
  }

  void onTick() {
    heartbeatDue |= delayed || context.loop.getNowNs() - lastSendNs >= HEARTBEAT_SUPPRESSION_NS;
    if (getSilenceNs() > TRANSFER_ABORT_NS) {
      followsSnapshot = false;
      stopSnapshotTransfer();
    } else if (snapshotSender != null && snapshotSender.getInstallationNs() > TRANSFER_ABORT_NS) {
      // The member waits for its disk, and another may need the transfer.
      snapshotSender.releaseSnapshot();
    }
  }

  void onResponse(Header header, Message response) {
    boolean restarted = header.incarnation() != incarnation;
    if (restarted) {
      incarnation = header.incarnation();
      matchIndex = 0;
      round = QuorumRound.NONE;
      confirmedNs = JoinBarrier.NO_VALUE;
      stopSnapshotTransfer();
    }
    if (restarted || barrierState != JoinBarrier.State.JOINED) {
      barrierState = header.barrierState();
    }
    round = Math.max(round, header.round());
    lastResponseNs = context.clock.getTimeNs();
    switch (response) {
      case Message.AppendAccepted accepted -> onAccepted(accepted);
      case Message.AppendRejected rejected -> onRejected(rejected, restarted);
      case Message.SnapshotProgress progress when snapshotSender != null ->
          snapshotSender.onProgress(progress);
      default -> {}
    }
  }

  /** Sends what the window allows, or a heartbeat if one is due. */
  void sendMessages(long releasedIndex, long replicatedIndex, int successorIndex) {
    if (snapshotSender != null && snapshotSender.getPosition().index() < log.getBaseIndex()) {
      stopSnapshotTransfer();
    }
    if (sentIndex < log.getBaseIndex()) {
      rewindTo(log.getBaseIndex());
    }
    if (snapshotSender != null) {
      snapshotSender.sendChunks();
    } else {
      dueIndex = delayed && !heartbeatDue ? dueIndex : releasedIndex;
      // A learner cannot campaign, so it must never have the longest log.
      long lastIndex = voter ? dueIndex : log.getCommitIndex();
      while (sentIndex < lastIndex && hasWindow()) {
        sendAppend(collectEntries(lastIndex), replicatedIndex, successorIndex);
      }
    }
    if (heartbeatDue) {
      sendAppend(List.of(), replicatedIndex, successorIndex);
    }
  }

  void stopSnapshotTransfer() {
    if (snapshotSender != null) {
      snapshotSender.releaseSnapshot();
      snapshotSender = null;
    }
  }

  private void onAccepted(Message.AppendAccepted accepted) {
    canServe = accepted.canServe();
    uptimeS = accepted.uptimeS();
    confirmedNs = Math.max(confirmedNs, accepted.sendTimeNs());
    matchIndex = Math.max(matchIndex, Math.min(accepted.matchIndex(), log.getLastIndex()));
    sentIndex = Math.max(sentIndex, matchIndex);
    if (snapshotSender != null && matchIndex >= snapshotSender.getPosition().index()) {
      followsSnapshot = true;
      stopSnapshotTransfer();
    }
    followsSnapshot =
        followsSnapshot
            && (matchIndex < log.getBaseIndex()
                || log.getBytesBetween(matchIndex, log.getLastIndex())
                    >= context.limits.windowBytes());
  }

  private void onRejected(Message.AppendRejected rejected, boolean restarted) {
    confirmedNs = Math.max(confirmedNs, rejected.sendTimeNs());
    if (snapshotSender != null || (rejected.attempt() != attempt && !restarted)) {
      return;
    }
    long index = Math.max(matchIndex, log.findLastPossibleMatch(rejected.hint()));
    if (index >= log.getBaseIndex()) {
      rewindTo(index);
      heartbeatDue = true;
    } else if (!snapshotRequested && context.tryStartSnapshotTransfer()) {
      snapshotRequested = true;
      long[] commandNs = new long[1];
      group.snapshots.requestSnapshot(
          () -> commandNs[0] = group.getAppliedCommandNs(),
          snapshot -> startSnapshotTransfer(snapshot, commandNs[0]));
    }
  }

  private void startSnapshotTransfer(@Nullable Snapshot snapshot, long commandNs) {
    snapshotRequested = false;
    Leader leader = group.findLeader();
    if (snapshot == null
        || leader == null
        || !leader.getReplicators().contains(this)
        || snapshot.index() <= matchIndex) {
      context.finishSnapshotTransfer();
      return;
    }
    rewindTo(snapshot.index());
    snapshotSender = new SnapshotSender(group, peer, attempt, snapshot, commandNs);
    group.requestCycle();
  }

  private void rewindTo(long index) {
    sentIndex = index;
    rewindIndex = index;
    attempt = Math.max(attempt + 1, context.loop.getNowNs());
  }

  private boolean hasWindow() {
    long windowStartIndex = Math.max(rewindIndex, matchIndex);
    // The size of the unacknowledged entries that were trimmed is unknown.
    return peer.hasCapacity()
        && windowStartIndex >= log.getBaseIndex()
        && log.getBytesBetween(windowStartIndex, sentIndex) < context.limits.windowBytes()
        && getSilenceNs() < TRANSFER_ABORT_NS;
  }

  private long getSilenceNs() {
    return context.clock.getTimeNs() - lastResponseNs;
  }

  private List<LogEntry> collectEntries(long lastIndex) {
    List<LogEntry> entries = new ArrayList<>();
    long index = sentIndex;
    while (index < lastIndex
        && log.getBytesBetween(sentIndex, index) < context.limits.messageBytes()) {
      entries.add(log.getEntry(++index));
    }
    return entries;
  }

  private void sendAppend(List<LogEntry> entries, long replicatedIndex, int successorIndex) {
    lastSendNs = context.loop.getNowNs();
    heartbeatDue = false;
    // The responses of a member that has restarted with another history do not reset matchIndex.
    boolean includesLineage =
        log.findTerm(matchIndex) != group.getTerm() || group.arbiter.hasConflictWith(name);
    peer.send(
        group.createHeader(peer, group.round.getNumber(), includesLineage),
        new Message.Append(
            lastSendNs,
            attempt,
            log.getPosition(sentIndex),
            log.getCommitIndex(),
            replicatedIndex,
            successorIndex,
            entries));
    sentIndex += entries.size();
  }
}
