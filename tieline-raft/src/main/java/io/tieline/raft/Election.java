package io.tieline.raft;

import static io.tieline.raft.TimeoutClock.TICK_NS;

import io.tieline.raft.Message.Header;
import io.tieline.raft.Message.VoteRequest;
import io.tieline.raft.Message.VoteResponse;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Detects the failure of the leader, and elects the next.
 *
 * <p>A voter first asks for pre-votes, which change no term and which a voter refuses while it
 * hears a leader. Suspicion is therefore harmless, and starts early: after a short silence, or at
 * once when the leader's connection closes. Pre-candidates with equal logs yield in a fixed order,
 * so votes rarely split and no long random timeout is needed. If they do split, the other candidate
 * concedes. Only a candidate itself counts its own vote, so it may give that vote away when it
 * stops campaigning.
 */
final class Election {
  /** The silence after which a follower suspects its leader. */
  static final long LEADER_TIMEOUT_NS = 5 * TICK_NS;

  /** The silence after which a follower does the deferred work that a takeover would wait for. */
  private static final long PREPARATION_TIMEOUT_NS = 3 * TICK_NS;

  /** The least time that an election gets to finish. */
  private static final long ELECTION_TIMEOUT_NS = 6 * TICK_NS;

  private static final long PRE_VOTE_INTERVAL_NS = 2 * TICK_NS;

  /** How long after it has lost its leader a voter grants pre-votes only to the successor. */
  private static final long SUCCESSOR_PRECEDENCE_NS = 3 * TICK_NS;

  /** How long after its last leader a joined voter keeps starting replicas from being elected. */
  private static final long JOINED_PRECEDENCE_NS = 3 * ELECTION_TIMEOUT_NS;

  /** The uptime after which the JIT compiler has compiled a node's frequent code. */
  private static final long WARM_UP_S = 120;

  /**
   * A log with one member names nobody to ask whether it is an old copy, from before its group
   * grew. The later members get this long to reach the process. No guarantee depends on it.
   */
  private static final long SOLE_MEMBER_DELAY_NS = 1_000_000_000;

  private static final int MIN_PREPARATION_UPTIME_S = 30;
  private static final int MAX_BACKOFF_SHIFT = 3;

  private enum Phase {
    IDLE,
    PRE_VOTE,
    VOTE
  }

  /** The request of another candidate of this term, which precedes this replica. */
  private record Rival(PeerChannel peer, Header header) {}

  final BallotBox ballots;

  /** The choice of the last leader's {@link SuccessorSelector}; empty if there is none. */
  String successorName = "";

  private final RaftGroup group;
  private final HostContext context;
  private final boolean startedFromDisk;
  private @Nullable Rival rival;
  private Phase phase = Phase.IDLE;
  private @Nullable PeerChannel leader;
  private String lastLeaderName = "";
  private boolean heardLeaderOfTerm;
  private long leaderContactNs;
  private long nextAttemptNs;
  private long successorPrecedenceEndNs;
  private int failedTermCount;
  private int pendingVoteSyncCount;
  private long approvedRegisterNumber;

  /** The last entry when this replica last drew the first term of a history. */
  private @Nullable LogPosition forkEntry;

  /** A later configuration than the log's, which a tombstone named. */
  private Configuration laterConfiguration = Configuration.NONE;

  Election(RaftGroup group, boolean startedFromDisk) {
    this.group = group;
    context = group.context;
    ballots = new BallotBox(group);
    leaderContactNs = context.clock.getTimeNs();
    this.startedFromDisk = startedFromDisk;
    nextAttemptNs = leaderContactNs + getRank(context.nodeName) * ELECTION_TIMEOUT_NS;
    if (startedFromDisk && group.log.getConfiguration().members().size() == 1) {
      nextAttemptNs += SOLE_MEMBER_DELAY_NS;
    }
  }

  String getLeaderName() {
    return leader == null ? "" : leader.getName();
  }

  /** Returns the time since the replica started, led or heard a leader. */
  long getLeaderlessNs() {
    return group.isElected() ? 0 : context.clock.getTimeNs() - leaderContactNs;
  }

  /** Returns the number of the registered history that the last successful pre-vote respected. */
  long getApprovedRegisterNumber() {
    return approvedRegisterNumber;
  }

  void setLaterConfiguration(Configuration configuration) {
    if (configuration.position().isAfter(laterConfiguration.position())) {
      laterConfiguration = configuration;
    }
  }

  void onNewTerm() {
    phase = Phase.IDLE;
    leader = null;
    heardLeaderOfTerm = false;
    postponeElection();
  }

  /**
   * Lets the first voter campaign at once, and the others only if it is down, so that no transfer
   * follows.
   */
  void onSeeded() {
    nextAttemptNs =
        context.clock.getTimeNs() + getRank(context.nodeName) * 2 * JOINED_PRECEDENCE_NS;
  }

  void onStepDown() {
    leaderContactNs = context.clock.getTimeNs();
    postponeElection();
  }

  void onLeaderContact(PeerChannel peer) {
    if (group.isElected()) {
      throw new IllegalStateException(
          "group "
              + group.getGroupId()
              + ": "
              + peer.getName()
              + " also leads term "
              + group.getTerm());
    }
    if (phase == Phase.PRE_VOTE && group.latency.isLeaderUnresponsive()) {
      return;
    }
    phase = Phase.IDLE;
    if (heardLeaderOfTerm) {
      context.electionDamper.recordSilence(context.clock.getTimeNs() - leaderContactNs);
    }
    heardLeaderOfTerm = true;
    recordLeader(peer.getName());
    leader = peer;
    leaderContactNs = context.clock.getTimeNs();
    failedTermCount = 0;
  }

  private void recordLeader(String name) {
    if (!lastLeaderName.isEmpty() && !lastLeaderName.equals(name)) {
      context.electionDamper.recordLeaderChange(context.clock.getTimeNs());
    }
    lastLeaderName = name;
  }

  /** Lets the other voters elect a leader, although this replica has the longest log. */
  void onSlowResignation() {
    nextAttemptNs += JOINED_PRECEDENCE_NS;
  }

  /** Starts an election at once if {@code peer} is the leader. */
  void onLeaderFailure(PeerChannel peer) {
    if (leader == peer) {
      startPreVote();
    }
  }

  void onPeerConnected(PeerChannel peer) {
    if (phase != Phase.IDLE && getElectors().contains(peer.getName())) {
      requestVote(peer);
    }
  }

  void onTick() {
    long nowNs = context.clock.getTimeNs();
    if (leader == null ? nowNs >= nextAttemptNs : isSilentFor(leader, LEADER_TIMEOUT_NS)) {
      startPreVote();
    } else if (isElectionLikely()) {
      context.replays.requestReplay(group);
      group.applier.getStateMachine().prepareTakeover();
    }
  }

  /**
   * Returns whether to replay ahead of an election. A replay delays this voter's responses, which
   * the winner needs. So it ends when the election starts, and a cold process never starts one.
   */
  boolean isElectionLikely() {
    return leader != null
        && (successorName.isEmpty() || isSuccessor())
        && (isSilentFor(leader, PREPARATION_TIMEOUT_NS)
            || (group.latency.isLeaderSlow() && isPreferredSuccessor()))
        && isWarm();
  }

  boolean isSuccessor() {
    return successorName.equals(context.nodeName);
  }

  private boolean hasSuccessorPrecedence() {
    return !successorName.isEmpty()
        && (leader != null || context.clock.getTimeNs() < successorPrecedenceEndNs);
  }

  /**
   * Returns whether to refuse a pre-vote for the successor's sake. With more than three voters, the
   * successor can win without a voter whose log is longer.
   */
  private boolean reservesVoteForSuccessor(PeerChannel peer, VoteRequest request) {
    return hasSuccessorPrecedence()
        && !peer.getName().equals(successorName)
        && (!isSuccessor() || canCampaign())
        && (group.getVoters().size() > 3
            || request.lastEntry().equals(group.log.getLastPosition()));
  }

  /** Returns whether this process has had the time to compile the code of a replay. */
  boolean isWarm() {
    return getUptimeS() >= context.loop.varyConstant(MIN_PREPARATION_UPTIME_S, 0, 1);
  }

  /** Returns whether this replica would win an election between the followers with equal logs. */
  boolean isPreferredSuccessor() {
    int rank = getTieBreakRank(context.nodeName);
    return group.getVoters().stream()
        .noneMatch(name -> !name.equals(getLeaderName()) && getTieBreakRank(name) < rank);
  }

  private boolean isSilentFor(PeerChannel currentLeader, long timeoutNs) {
    long nowNs = context.clock.getTimeNs();
    long allowanceNs =
        Math.max(
            currentLeader.getPeerAllowanceNs() + context.health.getLoopLatencyNs(),
            context.electionDamper.getAllowanceNs(nowNs));
    return nowNs - leaderContactNs >= timeoutNs + allowanceNs
        || group.latency.isLeaderUnresponsive();
  }

  void onTimeoutNow() {
    if (!group.isElected() && canCampaign()) {
      startVote(group.getTerm() + 1);
    }
  }

  /** Gives an election time to finish. The time grows with each failure, for slow disks. */
  private void postponeElection() {
    long timeoutNs = ELECTION_TIMEOUT_NS << Math.min(failedTermCount, MAX_BACKOFF_SHIFT);
    nextAttemptNs = drawDeadlineNs(timeoutNs + context.clock.getAllowanceNs());
  }

  void onVoteRequest(PeerChannel peer, Header header, VoteRequest request) {
    boolean logIsCurrent =
        !group.log.getLastPosition().isAfter(request.lastEntry())
            && !group.arbiter.refusesCandidate(header);
    if (request.preVote()) {
      answerPreVote(peer, header, request, logIsCurrent);
      return;
    }
    long votedIncarnation = group.getMetadata().votedIncarnation();
    if (!logIsCurrent
        || (votedIncarnation != Configuration.NO_INCARNATION
            && votedIncarnation != header.incarnation())) {
      group.respond(peer, header.round(), context.createVoteResponse(header, false, false));
      if (phase == Phase.VOTE && logIsCurrent && isPrecededBy(peer, request)) {
        rival = new Rival(peer, header);
        concedeIfDecisive();
      }
    } else {
      grantVote(peer, header);
    }
  }

  private void concedeIfDecisive() {
    if (phase == Phase.VOTE && rival != null && ballots.canElectRival(rival.peer().getName())) {
      grantVote(rival.peer(), rival.header());
    }
  }

  private void grantVote(PeerChannel peer, Header header) {
    phase = Phase.IDLE;
    group.saveMetadata(group.getMetadata().withVote(header.term(), header.incarnation()));
    Header responseHeader = group.createHeader(peer, header.round(), true);
    syncVote(() -> peer.send(responseHeader, context.createVoteResponse(header, false, true)));
  }

  void onVoteResponse(PeerChannel peer, Header header, VoteResponse response) {
    Ballot ballot =
        new Ballot(
            peer.getName(),
            header.incarnation(),
            header.barrierState(),
            response.granted(),
            header.round(),
            response.assignedReplicas());
    ballots.recordAnswer(ballot, header.configuration());
    if (group.round.recordResponse(peer.getName(), header) && phase == Phase.VOTE) {
      if (ballots.hasOwnBallot()) {
        ballots.addBallot(createOwnBallot());
      }
      requestVotes();
    }
    if (phase == (response.preVote() ? Phase.PRE_VOTE : Phase.VOTE)) {
      addBallot(ballot);
      concedeIfDecisive();
    }
  }

  private void answerPreVote(
      PeerChannel peer, Header header, VoteRequest request, boolean logIsCurrent) {
    boolean acceptable =
        logIsCurrent
            && !reservesVoteForSuccessor(peer, request)
            && !takesPrecedenceOver(peer, header, request)
            && !winsTieBreak(peer, request);
    boolean available = !group.isElected() && phase != Phase.VOTE && !hearsLeader(peer);
    group.respond(
        peer, header.round(), context.createVoteResponse(header, true, available && acceptable));
    if (available && !acceptable && phase == Phase.IDLE && leader != null) {
      // The sender suspects the leader too but cannot win, so waiting would only cost time.
      startPreVote();
    } else if (phase == Phase.PRE_VOTE && acceptable && isPrecededBy(peer, request)) {
      phase = Phase.IDLE;
    } else if (phase == Phase.PRE_VOTE && ballots.tryRepeatRequest(peer.getName())) {
      // The sender refused while it still heard the leader.
      requestVote(peer);
    }
  }

  /**
   * Returns whether this replica should campaign instead of the sender, which merely timed out
   * first. It does so once per leader, so a voter that cannot win costs one pre-vote interval.
   */
  private boolean winsTieBreak(PeerChannel peer, VoteRequest request) {
    return leader != null
        && request.lastEntry().equals(group.log.getLastPosition())
        && !isPrecededBy(peer, request)
        && !isColderThan(getUptimeS(), request.uptimeS())
        && group.getBarrierState() == JoinBarrier.State.JOINED
        && !context.health.slowPeriod.isActive(context.clock.getTimeNs())
        && canCampaign();
  }

  static boolean isColderThan(long uptimeS, long otherUptimeS) {
    return uptimeS < WARM_UP_S && otherUptimeS > 2 * (uptimeS + 1);
  }

  /** Requires that the log of {@code request} is not behind this replica's. */
  private boolean isPrecededBy(PeerChannel peer, VoteRequest request) {
    return request.lastEntry().isAfter(group.log.getLastPosition())
        || getTieBreakRank(peer.getName()) < getTieBreakRank(context.nodeName);
  }

  /**
   * A replica that has just started does not know how long the group had no leader, so its election
   * would make every source silent. A process that started recently takes several times longer to
   * take over; see journal/failover.md. The other joined voters get the first chance.
   */
  private boolean takesPrecedenceOver(PeerChannel peer, Header candidate, VoteRequest request) {
    boolean warmingUp =
        !peer.getName().equals(successorName)
            && isColderThan(request.uptimeS(), getUptimeS())
            && request.lastEntry().equals(group.log.getLastPosition())
            && canCampaign();
    return (candidate.barrierState() != JoinBarrier.State.JOINED || warmingUp)
        && group.getBarrierState() == JoinBarrier.State.JOINED
        && context.clock.getTimeNs() - leaderContactNs
            < JOINED_PRECEDENCE_NS + context.clock.getAllowanceNs();
  }

  /** Returns whether a leader other than {@code candidate} was heard clearly within the timeout. */
  private boolean hearsLeader(PeerChannel candidate) {
    return leader != null
        && leader != candidate
        && !isSilentFor(leader, LEADER_TIMEOUT_NS - TICK_NS);
  }

  private boolean canCampaign() {
    return group.log.getConfiguration().hasVoter(context.nodeName)
        && (group.log.getLastIndex() > 0 || getRank(context.nodeName) == 0)
        && pendingVoteSyncCount == 0
        && context.epochPolicy.isEpochConfirmed(group.getGroupId())
        && !group.snapshots.isInstalling()
        && !context.network.isSuspended()
        && !context.isDiskStalled();
  }

  private void startPreVote() {
    if (phase == Phase.VOTE) {
      if (pendingVoteSyncCount > 0) {
        return;
      }
      failedTermCount++;
    }
    if (leader != null) {
      successorPrecedenceEndNs = context.clock.getTimeNs() + SUCCESSOR_PRECEDENCE_NS;
      if (isSuccessor()) {
        group.applier.getStateMachine().prepareTakeover();
      }
    }
    leader = null;
    phase = Phase.IDLE;
    nextAttemptNs = drawDeadlineNs(PRE_VOTE_INTERVAL_NS);
    if (laterConfiguration.position().isAfter(group.log.getConfiguration().position())) {
      queryMembership(laterConfiguration);
    }
    if (canCampaign()) {
      startPhase(Phase.PRE_VOTE);
      addOwnBallot();
    } else {
      queryMembership(group.log.getConfiguration());
    }
  }

  /**
   * Starts the vote after a successful pre-vote. Without a joined majority, every disk may be an
   * old copy. The vote then starts a history, whose terms must not repeat forgotten ones.
   */
  private void finishPreVote() {
    HistoryArbiter arbiter = group.arbiter;
    if (arbiter.forbidsLeading()
        || !ballots.getBallots(arbiter.listRequiredVoters()).stream().allMatch(Ballot::granted)) {
      return;
    }
    long term = group.getTerm() + 1;
    if (!ballots.hasJoinedMajority() || arbiter.lacksRegisteredHistory()) {
      if (arbiter.forbidsNewHistory() || !listAwaitedMembers().isEmpty()) {
        return;
      }
      if (!group.log.getLastPosition().equals(forkEntry)
          || approvedRegisterNumber != arbiter.getRegisterNumber()) {
        forkEntry = group.log.getLastPosition();
        term = arbiter.drawFirstTerm(group.getTerm());
      }
    }
    approvedRegisterNumber = arbiter.getRegisterNumber();
    startVote(term);
  }

  /**
   * Returns the members that may be running a forced recovery, and must answer first. The operator
   * of a recovery on this replica has attested that there is none.
   */
  List<String> listAwaitedMembers() {
    return startedFromDisk
            && !group.isNewlyRecovered()
            && context.epochPolicy.requiresAllMembers(group.getGroupId())
        ? ballots.listSilentMembersAfterRestart()
        : List.of();
  }

  private void startVote(long term) {
    group.enterTerm(term, group.incarnation);
    startPhase(Phase.VOTE);
    syncVote(() -> {
      if (phase == Phase.VOTE && group.getTerm() == term) {
        addOwnBallot();
      }
    });
  }

  private void startPhase(Phase newPhase) {
    phase = newPhase;
    rival = null;
    ballots.clear();
    requestVotes();
  }

  private void requestVotes() {
    List<String> requiredVoters =
        phase == Phase.PRE_VOTE ? group.arbiter.listRequiredVoters() : List.of();
    for (String name :
        Stream.concat(getElectors().stream(), requiredVoters.stream()).distinct().toList()) {
      if (!name.equals(context.nodeName)) {
        requestVote(context.network.getChannel(name));
      }
    }
  }

  private void requestVote(PeerChannel peer) {
    group.send(
        peer, new VoteRequest(phase == Phase.PRE_VOTE, group.log.getLastPosition(), getUptimeS()));
  }

  /** Counts from the process's first replica, because a spare has not run a replica's code. */
  long getUptimeS() {
    return (context.clock.getTimeNs() - context.firstReplicaNs) / 1_000_000_000;
  }

  /** Runs {@code action} once the term and vote are durable. */
  private void syncVote(Runnable action) {
    pendingVoteSyncCount++;
    context.store.sync(() -> {
      pendingVoteSyncCount--;
      if (!group.isStopped()) {
        postponeElection();
        action.run();
      }
    });
  }

  private void addOwnBallot() {
    addBallot(createOwnBallot());
  }

  Ballot createOwnBallot() {
    return new Ballot(
        context.nodeName,
        group.incarnation,
        group.getBarrierState(),
        true,
        group.round.getNumber(),
        context.replicaAssignment.apply(group.getGroupId()));
  }

  private void addBallot(Ballot ballot) {
    ballots.addBallot(ballot);
    long round = phase == Phase.VOTE ? group.round.getNumber() : QuorumRound.NONE;
    if (!ballots.hasOwnBallot()
        || !(ballots.hasJoinedMajority() || ballots.hasExtendedQuorum(round))) {
      return;
    }
    if (phase == Phase.PRE_VOTE) {
      finishPreVote();
    } else {
      phase = Phase.IDLE;
      failedTermCount = 0;
      logPredecessor();
      recordLeader(context.nodeName);
      group.becomeLeader(ballots.getBallots(getElectors()), ballots.hasJoinedMajority());
    }
  }

  private void logPredecessor() {
    if (!lastLeaderName.isEmpty()) {
      long silenceMs = (context.clock.getTimeNs() - leaderContactNs) / 1_000_000;
      group.logInfo("the last contact with " + lastLeaderName + " was " + silenceMs + " ms ago");
    }
  }

  /** Returns the members whose votes may be needed. */
  List<String> getElectors() {
    Configuration configuration = group.log.getConfiguration();
    return Stream.of(
            configuration.getVoters(),
            JoinBarrier.getRequiredLearners(configuration),
            configuration.getNames(Configuration.MemberRole.FORMER_VOTER))
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  private void queryMembership(Configuration configuration) {
    for (Configuration.Member member : configuration.members()) {
      if (!member.name().equals(context.nodeName)) {
        group.send(context.network.getChannel(member.name()), new Message.MembershipQuery());
      }
    }
  }

  private int getRank(String name) {
    return group.log.getConfiguration().getVoters().indexOf(name);
  }

  private int getTieBreakRank(String name) {
    return name.equals(successorName) ? -1 : getSpreadRank(name);
  }

  /** Differs between groups, so that the followers divide a failed leader's groups. */
  int getSpreadRank(String name) {
    int groupId = group.getGroupId();
    int direction = groupId % 2 == 1 ? 1 : -1;
    return Math.floorMod(
        direction * getRank(name) + groupId / 2, Math.max(1, group.getVoters().size()));
  }

  private long drawDeadlineNs(long minimumDelayNs) {
    return context.clock.getTimeNs()
        + context.loop.getRandom().nextLong(minimumDelayNs, minimumDelayNs * 3 / 2);
  }
}
