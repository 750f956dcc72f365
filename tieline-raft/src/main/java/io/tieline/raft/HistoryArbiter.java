package io.tieline.raft;

import io.tieline.raft.Message.Header;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides which history a replica continues. No decision reads a wall clock.
 *
 * <p>Replicas whose logs {@link Lineage#conflictsWith conflict} exchange no votes, terms or
 * entries. The first of these rules that tells them apart says which one sets its log aside:
 *
 * <ol>
 *   <li>the one that does not continue the {@link RegisteredHistory};
 *   <li>the one without a leader, if the other has one and no forced recovery separates them;
 *   <li>the one with the lower {@link Lineage#recoveryNumber}. If neither has a leader, it must
 *       also have nothing to lose, or its node must have joined that recovery before.
 * </ol>
 *
 * <p>Otherwise both keep their logs and stop, until an operator stops one side's nodes or chooses
 * with a {@link ForcedRecovery}.
 */
final class HistoryArbiter {
  enum Verdict {
    ACCEPT,
    IGNORE,
    /** The replica is deposed, and then handles the message like a node without one. */
    YIELD
  }

  /** How long one message of a conflicting peer counts as evidence that its node runs. */
  private static final long CONFLICT_TIMEOUT_NS = 2_000_000_000;

  /** Exceeds {@link Leader#MAX_FAILOVER_TERM_COUNT}, so the step shows the start of a history. */
  private static final long MIN_TERM_STEP = 1 << 10;

  /** A step takes at most 2^-18 of the epoch's remaining terms, at first about four million. */
  private static final int TERM_STEP_SHIFT = 18;

  /**
   * A member with another history.
   *
   * @param order positive if the peer's history ranks higher, 0 if neither does
   * @param bothLed whether each side had a leader when they met
   */
  private record Conflict(int order, boolean bothLed, long recoveryNumber, long expiryNs) {}

  private final RaftGroup group;
  private final HostContext context;
  private final GroupLog log;
  private final Map<String, Conflict> conflictsByName = new TreeMap<>();

  HistoryArbiter(RaftGroup group) {
    this.group = group;
    context = group.context;
    log = group.log;
  }

  @Nullable RegisteredHistory findRegisteredHistory() {
    return context.register.findEntry(group.getGroupId());
  }

  long getRegisterNumber() {
    RegisteredHistory registered = findRegisteredHistory();
    return registered == null ? 0 : registered.number();
  }

  RegisteredHistory createClaim() {
    Configuration committed = log.getConfigurationAt(log.getCommitIndex());
    return new RegisteredHistory(
        group.getGroupId(),
        Math.max(getRegisterNumber(), committed.lineage().registerNumber()),
        committed);
  }

  LineageSummary summarizeLineage(Configuration configuration) {
    Lineage lineage = configuration.lineage();
    RegisteredHistory registered = findRegisteredHistory();
    return registered == null
            || registered.number() < lineage.registerNumber()
            || !registered.isContinuedBy(configuration)
        ? new LineageSummary(lineage.listFirstTerms(), lineage.registerNumber(), 0)
        : new LineageSummary(
            lineage.listFirstTerms(),
            registered.number(),
            registered.configuration().lineage().listFirstTerms().stream().findFirst().orElse(0L));
  }

  boolean lacksRegisteredHistory() {
    RegisteredHistory registered = findRegisteredHistory();
    return registered != null
        && log.getLastIndex() > 0
        && !registered.isContinuedBy(log.getConfiguration());
  }

  /** Returns the voters of the registered history if this log lacks it, and otherwise none. */
  List<String> listRequiredVoters() {
    return lacksRegisteredHistory()
        ? Objects.requireNonNull(findRegisteredHistory()).configuration().getVoters()
        : List.of();
  }

  /** Returns the first term of a history. It exceeds {@code term} and the registered one. */
  long drawFirstTerm(long term) {
    long nextEpochTerm = GroupEpoch.getFirstTerm(GroupEpoch.getEpoch(term) + 1);
    RegisteredHistory registered = findRegisteredHistory();
    long registeredTerm = registered == null ? 0 : registered.configuration().position().term();
    long lowestTerm =
        Math.max(term, registeredTerm < nextEpochTerm ? registeredTerm : 0) + MIN_TERM_STEP;
    return lowestTerm
        + context
            .loop
            .getRandom()
            .nextLong(Math.max(MIN_TERM_STEP, (nextEpochTerm - lowestTerm) >> TERM_STEP_SHIFT));
  }

  /**
   * Returns the lineage of a forced recovery, which ranks above every history that is known here.
   */
  Lineage createRecoveryLineage(long firstTerm) {
    Lineage lineage = log.getConfiguration().lineage();
    RegisteredHistory registered = findRegisteredHistory();
    long number =
        Math.max(
            lineage.recoveryNumber(),
            registered == null ? 0 : registered.configuration().lineage().recoveryNumber());
    for (Conflict conflict : getConflicts().values()) {
      number = Math.max(number, conflict.recoveryNumber());
    }
    conflictsByName.clear();
    return lineage
        .withFork(log.getLastPosition(), firstTerm, getRegisterNumber())
        .withRecoveryNumber(number + 1);
  }

  /** Returns the last entry of this log that is known to be committed. */
  LogPosition getCommittedEntry() {
    LogPosition committed = log.getPosition(log.getCommitIndex());
    LogPosition recorded = group.getMetadata().committedEntry();
    return recorded.isAfter(committed) && log.findTerm(recorded.index()) == recorded.term()
        ? recorded
        : committed;
  }

  boolean hasConflictWith(String memberName) {
    return !conflictsByName.isEmpty() && getConflicts().containsKey(memberName);
  }

  List<String> listConflictingMembers() {
    return List.copyOf(getConflicts().keySet());
  }

  /** Returns whether this history and another one both had leaders, and neither ranks higher. */
  boolean forbidsLeading() {
    return !conflictsByName.isEmpty()
        && getConflicts().values().stream().anyMatch(Conflict::bothLed);
  }

  /** Returns whether a member has a conflicting history that does not rank lower. */
  boolean forbidsNewHistory() {
    return getConflicts().values().stream().anyMatch(conflict -> conflict.order() >= 0);
  }

  private Map<String, Conflict> getConflicts() {
    conflictsByName.values().removeIf(conflict -> conflict.expiryNs() <= context.clock.getTimeNs());
    return conflictsByName;
  }

  /** Returns whether a candidate lacks a committed entry of this log, whatever its last term is. */
  boolean refusesCandidate(Header header) {
    Lineage lineage = header.lineage();
    return lineage != null
        && log.getLastIndex() > 0
        && (lineage.skipsPosition(getCommittedEntry()) || compareByRegister(lineage, header) < 0);
  }

  /**
   * Returns whether a log with {@code lineage} lacks more than configurations up to {@code
   * position}.
   */
  boolean omitsEntries(Lineage lineage, LogPosition position) {
    return !lineage
        .findFork(position, log.getConfiguration().lineage())
        .map(log::hasOnlyConfigurationsAfter)
        .orElse(true);
  }

  /** Precedes the handling of each message. Tells a conflicting requester why it is ignored. */
  Verdict judgeMessage(PeerChannel peer, Header header, Message message) {
    Lineage lineage = header.lineage();
    if (lineage != null
        && log.getLastIndex() > 0
        && header.conflictsWith(log.getConfiguration().lineage(), getCommittedEntry())) {
      return group.snapshots.isInstalling()
          ? Verdict.IGNORE
          : resolveConflict(peer, header, lineage, message);
    }
    // The fork may be older than either lineage.
    return group.follower.isContradictedBy(header, message) ? Verdict.YIELD : Verdict.ACCEPT;
  }

  private Verdict resolveConflict(
      PeerChannel peer, Header header, Lineage lineage, Message message) {
    int registerOrder = compareByRegister(lineage, header);
    int order =
        registerOrder != 0
            ? registerOrder
            : Long.compare(
                lineage.recoveryNumber(), log.getConfiguration().lineage().recoveryNumber());
    boolean isMember = log.getConfiguration().hasMember(peer.getName());
    boolean peerIsLed =
        message instanceof Message.Append
            || message instanceof Message.SnapshotChunk
            || (message instanceof Message.HistoryConflict notice && notice.led());
    boolean sharesRecovery =
        lineage.recoveryTerm() == log.getConfiguration().lineage().recoveryTerm();
    if (peerIsLed
        && (order > 0 || (order == 0 && sharesRecovery && !isLed() && !forbidsLeading()))) {
      return Verdict.YIELD;
    }
    if (peerIsLed && order == 0 && !isMember) {
      // Only the sender's group counts on this node, so the map says which group is the obsolete
      // one.
      return context.replicaAssignment.apply(group.getGroupId()).contains(peer.getName())
          ? Verdict.YIELD
          : Verdict.IGNORE;
    }
    // A recovery clears all incarnations, so it names one only for a node that has joined it.
    if (message instanceof Message.VoteRequest
        && order > 0
        && !isLed()
        && (registerOrder > 0
            || header.recipientIncarnation() != Configuration.NO_INCARNATION
            || !omitsEntries(lineage, log.getLastPosition()))) {
      return Verdict.YIELD;
    }
    if (!(message instanceof Message.Response)) {
      group.respond(
          peer, QuorumRound.NONE, new Message.HistoryConflict(header.incarnation(), isLed()));
    }
    if (isMember) {
      Leader leader = group.findLeader();
      if (leader != null
          && message instanceof Message.VoteRequest
          && (order > 0 || (order == 0 && !sharesRecovery))) {
        // That member waits with its log, and may be emptied before it reports the loss itself.
        leader.reportLostCommits(peer.getName(), header);
      }
      boolean bothLed = order == 0 && ((peerIsLed && isLed()) || forbidsLeading());
      conflictsByName.put(
          peer.getName(),
          new Conflict(
              order,
              bothLed,
              lineage.recoveryNumber(),
              context.clock.getTimeNs() + CONFLICT_TIMEOUT_NS));
    }
    return Verdict.IGNORE;
  }

  /** The result is positive if only the sender continues the registered history. */
  private int compareByRegister(Lineage lineage, Header header) {
    RegisteredHistory registered = findRegisteredHistory();
    return registered == null
        ? 0
        : Boolean.compare(
            registered.isContinuedBy(lineage, header.configuration()),
            registered.isContinuedBy(log.getConfiguration()));
  }

  /** Returns whether this replica's history has a leader, or is between two. */
  private boolean isLed() {
    return group.isElected()
        || group.isNewlyRecovered()
        || (group.getBarrierState() == JoinBarrier.State.JOINED
            && !lacksRegisteredHistory()
            && group.election.getLeaderlessNs() < ForcedRecovery.MIN_LEADERLESS_NS);
  }
}
