package io.tieline.raft;

import io.tieline.raft.Configuration.Member;
import io.tieline.raft.Message.Header;
import io.tieline.raft.storage.LogEntry;
import io.tieline.runtime.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A replica's leadership of one term: the commit index, the proof and check-quorum.
 *
 * <p>The term starts with a configuration entry, which names the incarnations that voted. The
 * leader serves once that entry is applied. It sends entries while its own sync runs, and counts
 * itself like any other voter, by its durable index.
 */
final class Leader {
  /** A larger step comes from the term of a replica that has another history. */
  static final int MAX_FAILOVER_TERM_COUNT = 64;

  /** The silence of a quorum after which the leader steps down. */
  private static final long QUORUM_TIMEOUT_NS = 10 * TimeoutClock.TICK_NS;

  /** A member that receives a snapshot needs all entries that are appended meanwhile. */
  private static final int SNAPSHOT_RETENTION_FACTOR = 8;

  final LeadershipTransfer transfer;
  final MembershipChange membership;
  final SuccessorSelector successors;

  /** When this leader last proposed a command, or {@link Replica#NO_TIME}. */
  long lastCommandNs = Replica.NO_TIME;

  private final RaftGroup group;
  private final HostContext context;
  private final GroupLog log;
  private final Lineage lineage;
  private final long firstIndex;
  private final MemberProgress self;
  private final QuorumSelector selector;
  private final List<MemberProgress> voters = new ArrayList<>();
  private final List<MemberProgress> stayingVoters = new ArrayList<>();
  private List<Replicator> replicators = List.of();
  private boolean serving;
  private long releasedIndex;

  /** When the commit index last advanced or covered the log, on the {@link TimeoutClock}. */
  private long commitProgressNs;

  private long proofNs = Replica.NO_TIME;

  /** A confirmed time that becomes the proof once {@link #pendingProofIndex} is applied. */
  private long pendingProofNs = Replica.NO_TIME;

  private long pendingProofIndex;

  Leader(RaftGroup group, List<Ballot> ballots, boolean electedByJoinedMajority) {
    this.group = group;
    context = group.context;
    log = group.log;
    LogPosition lastEntry = log.getLastPosition();
    boolean replacesHistory = group.arbiter.lacksRegisteredHistory();
    boolean continuesHistory = electedByJoinedMajority && !replacesHistory;
    Lineage earlierLineage = log.getConfiguration().lineage();
    lineage =
        continuesHistory && group.getTerm() - lastEntry.term() <= MAX_FAILOVER_TERM_COUNT
            ? earlierLineage
            : earlierLineage.withFork(
                lastEntry, group.getTerm(), group.election.getApprovedRegisterNumber());
    if (!continuesHistory && log.getLastIndex() > 0) {
      // It precedes the configuration, so no voter joins with a log that lacks it.
      ByteBuffer payload =
          Discontinuity.create(context.loop.getRandom(), group).write(new WireWriter()).toBuffer();
      log.append(
          new LogEntry(log.getLastIndex() + 1, group.getTerm(), GroupLog.DISCONTINUITY, payload));
    }
    firstIndex = log.getLastIndex() + 1;
    commitProgressNs = context.clock.getTimeNs();
    self = new MemberProgress(context.nodeName, context.clock.getTimeNs());
    selector = new QuorumSelector(group, this);
    successors = new SuccessorSelector(group, this);
    transfer = new LeadershipTransfer(group, this);
    membership = new MembershipChange(group, this);
    List<Member> members = log.getConfiguration().members();
    for (Ballot ballot : ballots) {
      if (ballot.granted()) {
        members = MembershipChange.withIncarnation(members, ballot.name(), ballot.incarnation());
      }
    }
    appendConfiguration(members);
    if (replacesHistory && !group.arbiter.lacksRegisteredHistory()) {
      appendLoss();
    }
    // Until they answer, voters keep the state of their ballots for the purpose of check-quorum.
    for (Ballot ballot : ballots) {
      Replicator replicator = findReplicator(ballot.name());
      if (replicator != null) {
        replicator.incarnation = ballot.incarnation();
        replicator.barrierState = ballot.barrierState();
      }
    }
  }

  boolean isServing() {
    return serving;
  }

  long getProofNs() {
    return proofNs;
  }

  void requestProof() {
    for (Replicator replicator : replicators) {
      if (replicator.voter && !replicator.delayed) {
        replicator.requestHeartbeat();
      }
    }
    group.requestCycle();
  }

  long getCommitStallNs() {
    return context.clock.getTimeNs() - commitProgressNs;
  }

  List<String> listVotersWithoutNextEntry() {
    return voters.stream()
        .filter(voter -> voter.matchIndex <= log.getCommitIndex())
        .map(voter -> voter.name)
        .toList();
  }

  List<Replicator> getReplicators() {
    return replicators;
  }

  @Nullable Replicator findReplicator(String name) {
    for (Replicator replicator : replicators) {
      if (replicator.name.equals(name)) {
        return replicator;
      }
    }
    return null;
  }

  /** Appends a configuration and starts to use it. A removed member is not sent the entry. */
  void appendConfiguration(List<Member> members) {
    List<Replicator> newReplicators = new ArrayList<>();
    voters.clear();
    stayingVoters.clear();
    for (Member member : members) {
      MemberProgress progress = self;
      if (!member.name().equals(self.name)) {
        Replicator replicator = findReplicator(member.name());
        if (replicator == null) {
          long sentIndex = member.isVoter() ? log.getLastIndex() : log.getCommitIndex();
          replicator = new Replicator(group, member.name(), sentIndex);
        }
        replicator.voter = member.isVoter();
        newReplicators.add(replicator);
        progress = replicator;
      }
      if (member.isVoter()) {
        voters.add(progress);
      }
      if (member.role() == Configuration.MemberRole.VOTER) {
        stayingVoters.add(progress);
      }
    }
    replicators.stream()
        .filter(replicator -> !newReplicators.contains(replicator))
        .forEach(Replicator::stopSnapshotTransfer);
    replicators = newReplicators;
    LogPosition position = new LogPosition(group.getTerm(), log.getLastIndex() + 1);
    WireWriter payload = new WireWriter();
    new Configuration(position, members, lineage).write(payload);
    log.append(
        new LogEntry(
            position.index(), position.term(), GroupLog.CONFIGURATION, payload.toBuffer()));
    replicators.forEach(replicator -> replicator.delayed = false);
    releaseEntries();
  }

  /** Lets the entries appended so far be sent and synced. */
  void releaseEntries() {
    releasedIndex = log.getLastIndex();
    selector.onRound();
    group.requestCycle();
  }

  long getReleasedIndex() {
    return releasedIndex;
  }

  void onResponse(PeerChannel peer, Header header, Message response) {
    Replicator replicator = findReplicator(peer.getName());
    if (replicator != null) {
      if (group.round.recordResponse(replicator.name, header)) {
        replicators.forEach(Replicator::requestHeartbeat);
      }
      replicator.onResponse(header, response);
      if (header.lostCommits()) {
        reportLostCommits(replicator.name, header);
      }
      membership.nameIncarnation(replicator);
      group.requestCycle();
    }
  }

  /** Logs, once per incarnation, that a member has committed entries which this log lacks. */
  void reportLostCommits(String memberName, Header header) {
    Replicator replicator = findReplicator(memberName);
    if (replicator != null && replicator.lossIncarnation != header.incarnation()) {
      replicator.lossIncarnation = header.incarnation();
      appendLoss();
      group.requestCycle();
    }
  }

  private void appendLoss() {
    ByteBuffer payload = new WireWriter().writeVarLong(group.getMedianWallClockMs()).toBuffer();
    log.append(new LogEntry(log.getLastIndex() + 1, group.getTerm(), GroupLog.LOSS, payload));
    releaseEntries();
  }

  void onPeerConnected(PeerChannel peer) {
    Replicator replicator = findReplicator(peer.getName());
    if (replicator != null) {
      replicator.requestHeartbeat();
      group.requestCycle();
    }
  }

  void onTick() {
    updateOwnProgress();
    long allowanceNs = 0;
    for (Replicator replicator : replicators) {
      replicator.onTick();
      allowanceNs = Math.max(allowanceNs, replicator.peer.getAllowanceNs());
    }
    if (JoinBarrier.getAgreedValue(
            stayingVoters, voters, QuorumRound.NONE, voter -> voter.lastResponseNs)
        < context.clock.getTimeNs() - QUORUM_TIMEOUT_NS - allowanceNs) {
      resign("no quorum has responded");
      return;
    }
    if (log.getCommitIndex() == log.getLastIndex()) {
      commitProgressNs = context.clock.getTimeNs();
    }
    if (serving) {
      successors.onTick();
    }
    selector.onTick();
    group.requestCycle();
    if (serving) {
      transfer.onTick();
      membership.advance();
      group.latency.onLeaderTick(this);
    }
  }

  /** Steps down, and tells the followers to elect another leader. */
  void resign(String reason) {
    replicators.forEach(replicator -> group.send(replicator.peer, new Message.Resignation()));
    group.stepDown(reason);
  }

  /** Advances the commit index, and sends entries and due heartbeats. */
  void replicate() {
    updateOwnProgress();
    long agreedIndex =
        JoinBarrier.getAgreedValue(
            stayingVoters, voters, group.round.getNumber(), voter -> voter.matchIndex);
    // An entry of an earlier term is committed only together with one of this term.
    if (agreedIndex >= firstIndex && agreedIndex > log.getCommitIndex()) {
      long configurationIndex = log.getConfiguration().position().index();
      if (log.getCommitIndex() < configurationIndex && configurationIndex <= agreedIndex) {
        // A member passes the join barrier only when it learns of this commit.
        replicators.forEach(Replicator::requestHeartbeat);
      }
      group.commitUpTo(agreedIndex);
      commitProgressNs = context.clock.getTimeNs();
    }
    long replicatedIndex = getReplicatedIndex();
    int successorIndex = successors.getMemberIndex();
    for (Replicator replicator : replicators) {
      replicator.sendMessages(releasedIndex, replicatedIndex, successorIndex);
    }
  }

  /** Renews the proof and notifies the state machine, after committed entries were applied. */
  void finishCycle(boolean applied) {
    long previousProofNs = proofNs;
    if (group.applier.getAppliedIndex() >= firstIndex
        && group.hasJoined()
        && (serving || context.replays.admitServing(group))) {
      renewProof();

      if (!serving) {
        serving = true;
        group.applier.getStateMachine().onLeadershipGained();
      }
      if (applied || proofNs != previousProofNs) {
        group.applier.getStateMachine().onProgress();
      }
      transfer.advance();
    }
    long retainedBytes = context.limits.retainedLogBytes();
    for (Replicator replicator : replicators) {
      if (replicator.needsLongLog()) {
        retainedBytes = (long) SNAPSHOT_RETENTION_FACTOR * context.limits.retainedLogBytes();
      }
    }
    // A checkpoint must not displace the commands that a slightly lagging member needs.
    group.trimLog(getReplicatedIndex(), retainedBytes + group.applier.getStateBytes());
  }

  void stop() {
    replicators.forEach(Replicator::stopSnapshotTransfer);
    if (serving) {
      // After a pause, a leader may propose a command long after its last proof.
      group.follower.setLeaderContactNs(Math.max(proofNs, lastCommandNs));
      group.applier.getStateMachine().onLeadershipLost();
    }
  }

  private void renewProof() {
    long appliedIndex = group.applier.getAppliedIndex();
    if (appliedIndex >= pendingProofIndex) {
      proofNs = Math.max(proofNs, pendingProofNs);
      pendingProofNs =
          JoinBarrier.getAgreedValue(
              stayingVoters, voters, group.round.getNumber(), voter -> voter.confirmedNs);
      pendingProofIndex = log.getCommitIndex();
      if (appliedIndex >= pendingProofIndex) {
        proofNs = Math.max(proofNs, pendingProofNs);
      }
    }
  }

  private void updateOwnProgress() {
    self.barrierState = group.getBarrierState();
    self.round = group.round.getNumber();
    self.matchIndex = log.getDurableIndex();
    self.confirmedNs = context.loop.getNowNs();
    self.lastResponseNs = context.clock.getTimeNs();
  }

  private long getReplicatedIndex() {
    long index = log.getDurableIndex();
    for (Replicator replicator : replicators) {
      index = Math.min(index, replicator.getUnneededIndex());
    }
    return index;
  }
}
