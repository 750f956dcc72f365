package io.tieline.raft;

import io.tieline.raft.Message.Append;
import io.tieline.raft.Message.Header;
import io.tieline.raft.storage.LogEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The receiving end of log replication.
 *
 * <p>An acknowledgement states only what is durable, and normally waits for the sync so that one
 * message answers a whole round. If the disk is slow, a tick sends it anyway, because it also
 * confirms the leadership.
 */
final class Follower {
  private static final long MAX_LAG_NS = 500_000_000L;
  private static final long MAX_CLOCK_PROBE_INTERVAL_NS = 10_000_000_000L;

  private final RaftGroup group;
  private final GroupLog log;
  private final SnapshotReceiver snapshotReceiver;

  private @Nullable PeerChannel leader;
  private long leaderIncarnation;
  private long latestSendTimeNs;
  private long latestRound;

  /** The log equals this term's leader's up to this index. */
  private long verifiedIndex;

  private long acknowledgedIndex;
  private long replicatedIndex;

  /**
   * A commit index of the leader that this replica has not reached since {@link #announcementNs}.
   */
  private long announcedIndex;

  private long announcementNs;
  private long lastAppendNs;
  private boolean appendUnanswered;
  private boolean answerOverdue;
  private long nextClockProbeNs;
  private long clockProbeIntervalNs = TimeoutClock.TICK_NS / 4;

  private long leaderContactNs = Replica.NO_TIME;

  /** See {@link Replica#hasHadLeaderContact}. */
  boolean hasHadLeaderContact;

  /** The term of the last command that this process appended; 0 if unknown. */
  private long lastCommandTerm;

  Follower(RaftGroup group) {
    this.group = group;
    log = group.log;
    snapshotReceiver = new SnapshotReceiver(group);
  }

  long getReplicatedIndex() {
    return replicatedIndex;
  }

  /**
   * Returns when the author of the log's last command was last known to lead. A leader that wrote
   * no command does not count: it may have been elected after a long outage, and not have logged
   * that.
   */
  long getLeaderContactNs() {
    return leaderContactNs;
  }

  void setLeaderContactNs(long timeNs) {
    leaderContactNs = timeNs;
    hasHadLeaderContact |= timeNs != Replica.NO_TIME;
    lastCommandTerm = 0;
  }

  boolean isLagging() {
    return log.getCommitIndex() < announcedIndex
        && lastAppendNs - announcementNs > MAX_LAG_NS
        && group.context.loop.getNowNs() - lastAppendNs < MAX_LAG_NS;
  }

  boolean isReceivingSnapshot() {
    return snapshotReceiver.isReceiving() || group.snapshots.isInstalling();
  }

  void onNewTerm() {
    leader = null;
    latestSendTimeNs = JoinBarrier.NO_VALUE;
    latestRound = QuorumRound.NONE;
    verifiedIndex = 0;
    acknowledgedIndex = 0;
    appendUnanswered = false;
    snapshotReceiver.reset();
  }

  /**
   * Returns whether {@code message} is from a current leader that lacks an entry which is committed
   * here.
   */
  boolean isContradictedBy(Header header, Message message) {
    if (header.term() < group.getTerm() || group.snapshots.isInstalling()) {
      return false;
    }
    if (message instanceof Append append) {
      for (LogEntry entry : append.entries()) {
        if (log.contradictsCommittedEntry(entry.index(), entry.term())) {
          return true;
        }
      }
      return log.contradictsCommittedEntry(append.previous().index(), append.previous().term());
    }
    return message instanceof Message.SnapshotChunk chunk
        && log.contradictsCommittedEntry(chunk.position().index(), chunk.position().term());
  }

  void onAppend(PeerChannel peer, Header header, Append append) {
    recordLeader(peer, header);
    group.latency.onAppend(peer, append.sendTimeNs());
    latestSendTimeNs = Math.max(latestSendTimeNs, append.sendTimeNs());
    latestRound = Math.max(latestRound, header.round());
    lastAppendNs = group.context.loop.getNowNs();
    if (log.getCommitIndex() >= announcedIndex) {
      announcedIndex = append.commitIndex();
      announcementNs = lastAppendNs;
    }

    LogPosition previous = append.previous();
    if (group.snapshots.isInstalling()
        || group.snapshots.isLogFull()
        || group.context.store.isFull()) {
      // The log must not change until the snapshot replaces it, the node restarts or its disk
      // catches up.
      appendUnanswered = true;
    } else if (log.containsEntry(previous.index(), previous.term())) {
      appendEntries(append);
      appendUnanswered = true;
    } else {
      long hintIndex = Math.max(log.findLastPossibleMatch(previous), log.getCommitIndex());
      group.respond(
          peer,
          header.round(),
          new Message.AppendRejected(
              leaderIncarnation,
              append.sendTimeNs(),
              append.attempt(),
              log.getPosition(hintIndex)));
    }
    group.requestCycle();
  }

  void onSnapshotChunk(PeerChannel peer, Header header, Message.SnapshotChunk chunk) {
    recordLeader(peer, header);

    snapshotReceiver.onChunk(peer, header, chunk);
  }

  /**
   * Probes the voters whose wall clocks are unknown. One vote can elect this replica, and the
   * median of two clocks would then let a single wrong one decide.
   */
  private void sampleVoterClocks() {
    long nowNs = group.context.clock.getTimeNs();
    if (leader == null || nowNs < nextClockProbeNs) {
      return;
    }
    clockProbeIntervalNs = Math.min(2 * clockProbeIntervalNs, MAX_CLOCK_PROBE_INTERVAL_NS);
    nextClockProbeNs = nowNs + clockProbeIntervalNs;
    for (String voter : group.getVoters()) {
      if (!voter.equals(group.context.nodeName)) {
        PeerChannel peer = group.context.network.getChannel(voter);
        if (!peer.getPeerClock().hasSample()) {
          group.send(peer, new Message.Probe(group.context.loop.getNowNs(), false));
        }
      }
    }
  }

  void onTick() {
    sampleVoterClocks();
    if (appendUnanswered) {
      answerOverdue = true;
      group.requestCycle();
    }
  }

  void sendAcknowledgement() {
    long matchIndex = Math.min(verifiedIndex, log.getDurableIndex());
    if (leader != null
        && (matchIndex > acknowledgedIndex
            || (appendUnanswered && (matchIndex == verifiedIndex || answerOverdue)))) {
      leader.send(
          group.createHeader(leader, latestRound, false),
          new Message.AppendAccepted(
              leaderIncarnation,
              latestSendTimeNs,
              matchIndex,
              group.applier.getStateMachine().canServeFromOwnState(),
              group.election.getUptimeS()));
      acknowledgedIndex = matchIndex;
      appendUnanswered = false;
      answerOverdue = false;
    }
  }

  private void recordLeader(PeerChannel peer, Header header) {
    group.election.onLeaderContact(peer);
    leader = peer;
    leaderIncarnation = header.incarnation();
    if (header.lineage() != null) {
      group.deposition.setAsideIfSkipped(header.lineage());
    }
  }

  private void appendEntries(Append append) {
    for (LogEntry entry : append.entries()) {
      if (!log.containsEntry(entry.index(), entry.term())) {
        if (entry.kind() == GroupLog.COMMAND || entry.index() <= log.getLastIndex()) {
          leaderContactNs = Replica.NO_TIME;
          lastCommandTerm = entry.kind() == GroupLog.COMMAND ? entry.term() : 0;
        }
        log.append(entry);
        if (entry.kind() == GroupLog.LOSS) {
          group.onLossLogged();
        }
      }
    }
    verifiedIndex = Math.max(verifiedIndex, append.previous().index() + append.entries().size());
    replicatedIndex = append.replicatedIndex();
    List<Configuration.Member> members = log.getConfiguration().members();
    int successorIndex = append.successorIndex();
    group.election.successorName =
        successorIndex < 0 || successorIndex >= members.size()
            ? ""
            : members.get(successorIndex).name();
    group.commitUpTo(Math.min(append.commitIndex(), verifiedIndex));
    if (lastCommandTerm == group.getTerm() && verifiedIndex >= append.commitIndex()) {
      leaderContactNs = group.context.loop.getNowNs();
      hasHadLeaderContact = true;
    }
  }
}
