package io.tieline.raft;

import io.tieline.raft.Message.Header;
import io.tieline.raft.storage.LogEntry;
import io.tieline.raft.storage.RecoveredGroup;
import io.tieline.runtime.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One incarnation of a replica: its term and vote, and the dispatch to the parts of the protocol.
 *
 * <pre>
 * follower -> pre-candidate -> candidate -> leader      (Election)
 * follower -> candidate                                 (leadership transfer)
 * any      -> follower                                  (higher term, or a leader of this term)
 * leader   -> follower                                  (no quorum responds)
 * </pre>
 *
 * Handlers only change state and request a cycle. {@link #runCycle} then sends, syncs and applies
 * once for all that arrived together.
 */
final class RaftGroup implements Replica {
  /** A replica that never got a configuration is dropped after this long without a message. */
  private static final long ABANDON_TIMEOUT_NS = 10_000_000_000L;

  /** A leader with more to apply takes turns with the others; see {@link HostContext}. */
  private static final int MAX_IMMEDIATE_APPLY_BYTES = 256 << 10;

  final HostContext context;
  long incarnation;
  final GroupLog log;
  final LogApplier applier;
  final SnapshotManager snapshots;
  final Election election;
  final Follower follower;
  final LatencyMonitor latency;
  final HistoryArbiter arbiter;
  final Deposition deposition;
  final LogPosition committedEntryAtStart;
  final TakeoverPreparation takeover = new TakeoverPreparation(this);
  final QuorumRound round = new QuorumRound();

  private final int groupId;

  private final ActivityRecorder activity = new ActivityRecorder(this);
  private final Runnable syncListener = this::requestCycle;
  private GroupMetadata metadata;
  private JoinBarrier.State barrierState;
  private long joinIndex = Long.MAX_VALUE;
  private @Nullable Leader leader;
  private long oversizedCommandTerm = -1;
  private long previousLeaderContactNs = NO_TIME;
  private List<String> votersBeforeRecovery = List.of();
  private long lastMessageNs;
  private boolean cycleRequested;
  private boolean stopped;
  private boolean recovering;

  RaftGroup(
      HostContext context,
      int groupId,
      GroupMetadata metadata,
      @Nullable RecoveredGroup recovered) {
    this.context = context;
    this.groupId = groupId;
    this.metadata = metadata;
    committedEntryAtStart = metadata.committedEntry();
    incarnation = context.loop.getRandom().nextLong() | 1;
    log = new GroupLog(groupId, context.store, metadata.initial());
    applier = new LogApplier(this);
    snapshots = new SnapshotManager(this, recovered == null ? null : recovered.snapshot());
    if (recovered != null) {
      log.restore(recovered.entries());
      snapshots.addLogBytes(recovered.compactedBytes());
    }
    long lastTerm = log.getLastPosition().term();
    if (lastTerm > metadata.term()) {
      // A snapshot can reach the disk before its term. That term had a leader, so no vote is left.
      this.metadata = metadata.withVote(lastTerm, incarnation);
    }
    barrierState =
        log.getConfiguration().isEmpty() ? JoinBarrier.State.EMPTY : JoinBarrier.State.STARTED;
    election = new Election(this, recovered != null);
    follower = new Follower(this);
    deposition = new Deposition(this);
    latency = new LatencyMonitor(this);
    arbiter = new HistoryArbiter(this);
    lastMessageNs = context.clock.getTimeNs();
  }

  void start(StateMachineFactory factory) {
    applier.start(factory.create(this));
  }

  void stop() {
    stepDown("the replica was removed");
    stopped = true;
    applier.getStateMachine().onRemoved();
    log.releaseEntries(log.getBaseIndex());
  }

  boolean isStopped() {
    return stopped;
  }

  boolean isAbandoned() {
    return log.getConfiguration().isEmpty()
        && context.clock.getTimeNs() - lastMessageNs > ABANDON_TIMEOUT_NS;
  }

  void onMessage(PeerChannel peer, Header header, Message message) {
    // A vote now could let the old log continue, and the recovery would then discard its commits.
    if (message instanceof Message.MembershipQuery || recovering) {
      return;
    }
    lastMessageNs = context.clock.getTimeNs();
    if (header.term() > getTerm()) {

      stepDown(peer.getName() + " is in term " + header.term());
      enterTerm(header.term(), Configuration.NO_INCARNATION);
    }
    if (header.term() < getTerm()) {
      if (!(message instanceof Message.Response)) {
        // Any response tells the sender the current term.
        respond(peer, QuorumRound.NONE, context.createVoteResponse(header, true, false));
      }
      return;
    }
    checkOwnIncarnation(header);
    switch (message) {
      case Message.VoteRequest request -> election.onVoteRequest(peer, header, request);
      case Message.VoteResponse response -> {
        if (!response.granted() || !isReplaced(peer, header)) {
          election.onVoteResponse(peer, header, response);
        }
      }
      case Message.Append append -> follower.onAppend(peer, header, append);
      case Message.SnapshotChunk chunk -> follower.onSnapshotChunk(peer, header, chunk);
      case Message.TimeoutNow request -> {
        // A replica that has just installed a snapshot has seen none of the leader's commands.
        if (request.commandAgeNs() >= 0) {
          follower.setLeaderContactNs(context.loop.getNowNs() - request.commandAgeNs());
        }
        election.onTimeoutNow();
      }
      case Message.Probe probe -> latency.onProbe(peer, header, probe);
      case Message.ProbeResponse response -> {
        latency.onProbeResponse(peer, response);
        takeover.onProbeResponse(peer);
      }
      case Message.PrepareTakeover _ -> takeover.onRequest(peer, header);
      case Message.TakeoverReady _ when leader != null -> leader.transfer.onTargetReady(peer);
      case Message.Resignation _ -> election.onLeaderFailure(peer);
      default -> {
        if (leader != null && !isReplaced(peer, header)) {
          leader.onResponse(peer, header, message);
        }
      }
    }
  }

  /**
   * Returns whether the sender has joined, but another process was since admitted under its name.
   */
  private boolean isReplaced(PeerChannel peer, Header header) {
    long named = log.getConfiguration().getIncarnation(peer.getName());
    return header.barrierState() == JoinBarrier.State.JOINED
        && named != Configuration.NO_INCARNATION
        && named != header.incarnation();
  }

  /** A replaced process does not know what its replacement has promised, so it must join again. */
  private void checkOwnIncarnation(Header header) {
    if (barrierState == JoinBarrier.State.JOINED
        && leader == null
        && header.recipientIncarnation() != Configuration.NO_INCARNATION
        && header.recipientIncarnation() != incarnation
        && !log.getConfiguration().position().isAfter(header.configuration())) {
      logInfo("joining again, because the group has admitted another incarnation of this member");
      incarnation = context.loop.getRandom().nextLong() | 1;
      barrierState = JoinBarrier.State.STARTED;
      joinIndex = Long.MAX_VALUE;
      election.onNewTerm();
    }
  }

  void onPeerConnected(PeerChannel peer) {
    if (leader != null) {
      leader.onPeerConnected(peer);
    } else {
      election.onPeerConnected(peer);
    }
  }

  void onTick() {
    activity.onTick();
    if (getEpoch() < context.epochPolicy.getMinEpoch(groupId)) {
      stepDown("the group continues in a later epoch");
      election.onNewTerm();
    } else if (leader != null && (arbiter.lacksRegisteredHistory() || arbiter.forbidsLeading())) {
      leader.resign("the group has another history");
    } else if (leader != null) {
      leader.onTick();
    } else {
      follower.onTick();
      latency.onFollowerTick();
      election.onTick();
    }
  }

  void requestCycle() {
    if (!cycleRequested) {
      cycleRequested = true;
      context.enqueueGroup(this);
    }
  }

  void runCycle() {
    cycleRequested = false;
    if (stopped) {
      return;
    }
    if (leader != null) {
      leader.replicate();
    } else {
      follower.sendAcknowledgement();
    }
    long dueIndex = leader == null ? log.getLastIndex() : leader.getReleasedIndex();
    if (dueIndex > log.getSyncRequestIndex()) {
      log.syncNewEntries(syncListener);
    }
    if (isLeader()
        && log.getBytesBetween(applier.getAppliedIndex(), log.getCommitIndex())
            > context.loop.varyConstant(MAX_IMMEDIATE_APPLY_BYTES, 200, 4000)) {
      context.enqueueBacklog(this);
    } else {
      processCommittedEntries();
    }
  }

  void processCommittedEntries() {
    boolean applied = applier.processCommittedEntries();
    if (leader != null) {
      leader.finishCycle(applied);
      if (applied && isLeader()) {
        context.checkpoints.onLeaderProgress(this);
      }
    } else {
      takeover.answerIfReady();
      trimLog(follower.getReplicatedIndex(), context.limits.retainedLogBytes());
    }
  }

  void trimLog(long unneededIndex, long retainedBytes) {
    log.trim(applier.getResumeIndex(), unneededIndex, retainedBytes);
  }

  /** Raises the commit index, and passes the join barrier if the committed log now allows it. */
  void commitUpTo(long index) {
    log.commitUpTo(index);
    if (joinIndex == Long.MAX_VALUE
        && log.getConfigurationAt(log.getCommitIndex())
            .namesIncarnation(context.nodeName, incarnation)) {
      barrierState = JoinBarrier.State.JOINED;
      joinIndex = log.getCommitIndex();
      if (metadata.lostCommits()) {
        onLossLogged();
      } else if (log.getConfigurationAt(joinIndex).lineage().skipsPosition(committedEntryAtStart)) {
        saveMetadata(metadata.withLostCommits(true));
      }
      activity.recordCommit();
      applier.requireCommittedEntries();
    }
  }

  void onLossLogged() {
    if (metadata.lostCommits() && barrierState == JoinBarrier.State.JOINED) {
      saveMetadata(metadata.withLostCommits(false));
    }
  }

  /** Starts a later term. The caller syncs before it acts on the vote. */
  void enterTerm(long term, long votedIncarnation) {
    saveMetadata(metadata.withVote(term, votedIncarnation));
    onNewTerm();
  }

  private void onNewTerm() {
    election.onNewTerm();
    follower.onNewTerm();
    latency.onNewTerm();
  }

  void saveMetadata(GroupMetadata newMetadata) {
    metadata = newMetadata;
    context.store.saveMetadata(groupId, metadata.encode());
  }

  void becomeLeader(List<Ballot> ballots, boolean electedByJoinedMajority) {
    previousLeaderContactNs = follower.getLeaderContactNs();
    applier.onElected();
    election.successorName = "";
    leader = new Leader(this, ballots, electedByJoinedMajority);
    if (!votersBeforeRecovery.isEmpty()) {
      leader.membership.setTarget(votersBeforeRecovery, List.of());
      votersBeforeRecovery = List.of();
    }
    logInfo("elected leader of term " + getTerm());
    requestCycle();
  }

  void stepDown(String reason) {
    Leader formerLeader = leader;
    if (formerLeader != null) {
      leader = null;
      logInfo("stopped leading in term " + getTerm() + ": " + reason);
      election.onStepDown();
      latency.onStepDown();
      formerLeader.stop();
    }
  }

  /**
   * Ignores the other members until the recovered log is durable. The caller saves the metadata.
   */
  void beginForcedRecovery(long term) {
    recovering = true;
    metadata = metadata.withVote(term, incarnation);
    onNewTerm();
  }

  /** Trusts the log from now on. The next leadership restores {@code formerVoters}. */
  void finishForcedRecovery(List<String> formerVoters) {
    recovering = false;
    follower.hasHadLeaderContact = false;
    votersBeforeRecovery = formerVoters;
    if (barrierState == JoinBarrier.State.EMPTY) {
      barrierState = JoinBarrier.State.STARTED;
    }
  }

  /** Call this only if no earlier incarnation can have promised anything in this epoch. */
  void skipJoinBarrier() {
    barrierState = JoinBarrier.State.JOINED;
  }

  /** Returns whether this process has made a forced recovery, and has not led since. */
  boolean isNewlyRecovered() {
    return !votersBeforeRecovery.isEmpty();
  }

  /** Returns whether this replica won its term's election, even if it cannot serve yet. */
  boolean isElected() {
    return leader != null;
  }

  /** Returns whether this replica is elected, or an election or a transfer to it is likely. */
  boolean mayLeadSoon() {
    return leader != null || election.isElectionLikely() || takeover.isActive();
  }

  /**
   * Returns when this leader wrote its last applied command, at the latest; or {@link #NO_TIME}.
   */
  long getAppliedCommandNs() {
    return leader == null ? NO_TIME : Math.min(leader.lastCommandNs, applier.getOwnCommandNs());
  }

  /** Returns the committed configuration if it shows that the sender of a request was removed. */
  @Nullable Configuration findExcludingConfiguration(String senderName, Header header) {
    if (log.getConfiguration().hasMember(senderName)) {
      return null;
    }
    Configuration committed = log.getConfigurationAt(log.getCommitIndex());
    return committed.position().isAfter(header.configuration()) && !committed.hasMember(senderName)
        ? committed
        : null;
  }

  Header createHeader(PeerChannel peer, long roundNumber, boolean includesLineage) {
    return new Header(
        groupId,
        getTerm(),
        includesLineage ? log.getConfiguration().lineage() : null,
        includesLineage ? arbiter.getCommittedEntry() : LogPosition.START,
        incarnation,
        barrierState,
        metadata.lostCommits(),
        log.getConfiguration().getIncarnation(peer.getName()),
        log.getConfiguration().position(),
        roundNumber);
  }

  void send(PeerChannel peer, Message request) {
    peer.send(createHeader(peer, round.getNumber(), true), request);
  }

  void respond(PeerChannel peer, long requestRound, Message.Response response) {
    peer.send(createHeader(peer, requestRound, true), response);
  }

  void logInfo(String message) {
    context.loop.getLog().logInfo("group " + groupId + ": " + message);
  }

  @Nullable Leader findLeader() {
    return leader;
  }

  long getTerm() {
    return metadata.term();
  }

  GroupMetadata getMetadata() {
    return metadata;
  }

  JoinBarrier.State getBarrierState() {
    return barrierState;
  }

  /** Includes those whose removal is not committed. */
  private List<String> listLearners() {
    return Stream.concat(
            log.getConfiguration().getLearners().stream(),
            log.getConfigurationAt(log.getCommitIndex()).getLearners().stream()
                .filter(name -> !log.getConfiguration().hasMember(name)))
        .toList();
  }

  GroupStatus getStatus() {
    return new GroupStatus(
        groupId,
        isLeader(),
        hasJoined(),
        getLeaderName(),
        getTerm(),
        log.getConfiguration().lineage().recoveryNumber(),
        arbiter.lacksRegisteredHistory(),
        arbiter.listConflictingMembers(),
        getVoters(),
        listLearners(),
        log.getLastPosition().term(),
        log.getLastIndex(),
        log.getCommitIndex(),
        applier.getProcessedIndex(),
        WaitReasons.describeWait(this));
  }

  @Override
  public long getEpoch() {
    return GroupEpoch.getEpoch(getTerm());
  }

  @Override
  public int getGroupId() {
    return groupId;
  }

  @Override
  public boolean isLeader() {
    return leader != null && leader.isServing();
  }

  @Override
  public boolean isLagging() {
    return follower.isLagging();
  }

  @Override
  public long requireCommittedEntries() {
    applier.requireCommittedEntries();
    return log.getCommitIndex();
  }

  @Override
  public boolean tryAwaitCheckpoint() {
    return applier.tryAwaitCheckpoint();
  }

  @Override
  public boolean isAwaitingCheckpoint() {
    return applier.isAwaitingCheckpoint();
  }

  @Override
  public long findEntryTerm(long index) {
    return log.findTerm(index);
  }

  @Override
  public LineageSummary summarizeLineage(long index) {
    return arbiter.summarizeLineage(log.getConfigurationAt(Math.max(index, log.getBaseIndex())));
  }

  @Override
  public boolean includesEntry(long index, long term) {
    return log.descendsFromEntry(index, term);
  }

  @Override
  public boolean hasJoined() {
    return applier.getAppliedIndex() >= joinIndex;
  }

  @Override
  public String getLeaderName() {
    return leader != null ? context.nodeName : election.getLeaderName();
  }

  @Override
  public long propose(WireWriter header, ByteBuffer body) {
    long index = proposeEntry(GroupLog.COMMAND, header, body);
    if (index >= 0 && leader != null) {
      leader.lastCommandNs = context.loop.getNowNs();
    }
    return index;
  }

  /** Like {@link #propose}, for an entry of any kind. */
  long proposeEntry(int kind, WireWriter header, ByteBuffer body) {
    int length = header.getLength() + body.limit();
    if (length > MAX_COMMAND_BYTES) {
      logOversizedCommand(length);
      return -1;
    }
    if (leader == null || !leader.isServing() || leader.transfer.isActive()) {
      return -1;
    }
    log.append(header, new LogEntry(log.getLastIndex() + 1, getTerm(), kind, body));
    context.pacer.requestRound(leader, length);
    return log.getLastIndex();
  }

  /** Logs once per term, because the proposer may repeat the command in every cycle. */
  private void logOversizedCommand(int length) {
    if (oversizedCommandTerm != getTerm()) {
      oversizedCommandTerm = getTerm();
      context
          .loop
          .getLog()
          .logWarning(
              "group %d: refused a command of %d bytes; the limit is %d"
                  .formatted(groupId, length, MAX_COMMAND_BYTES));
    }
  }

  @Override
  public void runBeforeNextRound(Runnable task) {
    context.pacer.runBeforeNextRound(task);
  }

  @Override
  public long getRoundPeriodNs() {
    return context.pacer.getPeriodNs();
  }

  @Override
  public boolean hasBacklog() {
    return getPendingBytes() >= context.limits.backlogBytes();
  }

  @Override
  public boolean isReclaimingLog() {
    return context.reclaimingLog;
  }

  @Override
  public long getPendingBytes() {
    return applier.getPendingBytes();
  }

  @Override
  public long getProofNs() {
    return leader == null ? NO_TIME : leader.getProofNs();
  }

  @Override
  public void requestProof() {
    if (leader != null) {
      leader.requestProof();
    }
  }

  @Override
  public long getPreviousLeaderContactNs() {
    return leader != null ? previousLeaderContactNs : follower.getLeaderContactNs();
  }

  @Override
  public boolean hasHadLeaderContact() {
    return follower.hasHadLeaderContact;
  }

  @Override
  public long getMedianWallClockMs() {
    return context.network.getMedianWallClockMs(log.getConfiguration());
  }

  @Override
  public long findMajorityValue(ToLongFunction<String> valueByMember) {
    return log.getConfiguration().findMajorityValue(valueByMember);
  }

  @Override
  public long getMajorityWallClockMs() {
    return Math.max(
        0,
        findMajorityValue(name ->
            name.equals(context.nodeName)
                ? context.loop.getWallClockMs()
                : context.network.estimateWallClockMs(name)));
  }

  @Override
  public List<String> getVoters() {
    return log.getConfiguration().getVoters();
  }

  @Override
  public void requestCheckpoint() {
    applier.checkpointRequested = isLeader();
  }

  @Override
  public void setSuccessor(String nodeName) {
    if (leader != null) {
      leader.successors.requestedName = nodeName;
    }
  }

  @Override
  public void transferLeadership(String nodeName) {
    if (leader != null) {
      leader.transfer.start(nodeName);
    }
  }

  @Override
  public void changeMembers(List<String> voters, List<String> learners) {
    List<String> targetVoters = Configuration.requireValidVoters(voters);
    if (leader != null) {
      leader.membership.setTarget(targetVoters, List.copyOf(learners));
    }
  }
}
