package io.tieline.raft;

import io.tieline.runtime.EventLoop;
import io.tieline.runtime.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.ToLongFunction;

/** This node's member of one group, as its state machine sees it. */
public interface Replica {
  /** The value of a time that is not known. */
  long NO_TIME = Long.MIN_VALUE;

  /** The limit on the length of a command. */
  int MAX_COMMAND_BYTES = 2 << 20;

  int getGroupId();

  /** Returns the {@link GroupEpoch} of the current term. */
  default long getEpoch() {
    return 0;
  }

  /**
   * Returns whether this replica leads, has passed the join barrier and has applied every entry of
   * earlier terms.
   */
  boolean isLeader();

  /**
   * Returns whether a committed entry names this incarnation, so that the replica may answer from
   * its applied state.
   */
  boolean hasJoined();

  /**
   * Returns whether this replica hears a leader, but has for a while lacked entries that it
   * committed.
   */
  boolean isLagging();

  /**
   * Makes a follower start to apply the entries that it knows as committed, and returns the last
   * one's index.
   */
  default long requireCommittedEntries() {
    return 0;
  }

  /**
   * For {@link StateMachine#deferCommand}, if the node should soon have the command's effect.
   * Returns false if a replay would be short. Otherwise a follower restores the next checkpoint,
   * and {@link #isAwaitingCheckpoint} holds until then.
   */
  default boolean tryAwaitCheckpoint() {
    return false;
  }

  default boolean isAwaitingCheckpoint() {
    return false;
  }

  /** Returns the term of the entry at {@code index}; 0 if the log lacks it. */
  default long findEntryTerm(long index) {
    return 0;
  }

  /** Describes the log up to the committed entry at {@code index}. */
  default LineageSummary summarizeLineage(long index) {
    return LineageSummary.EMPTY;
  }

  /** Returns whether this replica's history is known to include the given committed entry. */
  default boolean includesEntry(long index, long term) {
    return false;
  }

  /** Returns the name of the presumed leader; empty if unknown. */
  String getLeaderName();

  /**
   * Copies {@code header} and {@code body}, up to its limit, into the log as one command. Returns
   * its index, or -1 if this replica does not lead, is transferring leadership, or the command
   * exceeds {@link #MAX_COMMAND_BYTES}. If {@link StateMachine#apply} gets that index before {@link
   * StateMachine#onLeadershipLost}, it is this command.
   */
  long propose(WireWriter header, ByteBuffer body);

  default long propose(byte[] command) {
    return propose(new WireWriter(0), ByteBuffer.wrap(command));
  }

  /**
   * Runs {@code task} once, later, at the last moment at which a proposal joins the next round of
   * replication. It runs even if this replica no longer leads.
   */
  void runBeforeNextRound(Runnable task);

  /** Returns the period of rounds. While a node is busy, they start at its multiples. */
  default long getRoundPeriodNs() {
    return EventLoop.ROUND_PERIOD_NS;
  }

  /** Returns the bytes that are proposed and not yet applied. */
  long getPendingBytes();

  /**
   * Returns whether {@link #getPendingBytes} has reached {@link ReplicationLimits#backlogBytes}.
   */
  boolean hasBacklog();

  /**
   * Returns whether this node's disk is low on space, and snapshots that free log are in progress.
   * It ends without further proposals, so the proposer can refuse its input meanwhile.
   */
  boolean isReclaimingLog();

  /**
   * Returns when this leader sent the latest round that a majority confirmed, once all that was
   * committed by then is applied; or {@link #NO_TIME}.
   */
  long getProofNs();

  /** Makes a leader renew {@link #getProofNs} now, instead of with its next entry or heartbeat. */
  void requestProof();

  /**
   * Returns when this process last heard from, or was, the leader of an earlier term; or {@link
   * #NO_TIME} if it never did or its log has since gained entries by other means.
   */
  long getPreviousLeaderContactNs();

  /** Returns whether that time has been known since this replica's start or forced recovery. */
  default boolean hasHadLeaderContact() {
    return getPreviousLeaderContactNs() != NO_TIME;
  }

  /**
   * Returns the median of the voters' wall clocks, in Unix milliseconds. It covers this node and
   * the voters that this process has heard from, which on a leader are a majority. Of two middle
   * values it returns the later one.
   */
  long getMedianWallClockMs();

  /**
   * Returns the highest value that more than half of the members have reached, for a decision that
   * cannot be undone. Learners count, so that an outage that takes the votes of some members does
   * not empower the others. If the voters are fewer than that, as after a forced recovery, their
   * number suffices.
   */
  long findMajorityValue(ToLongFunction<String> valueByMember);

  /**
   * Returns {@link #findMajorityValue} of the wall clocks, in Unix milliseconds. A member that this
   * process has not heard counts as 0, so no minority's fast clocks can advance the result.
   */
  long getMajorityWallClockMs();

  /** On a leader: logs a checkpoint soon, even if none is due. */
  default void requestCheckpoint() {}

  /**
   * On a leader: prefers {@code nodeName} as the voter that applies every command and wins the next
   * election. Repeat it after a failover. Without a usable one, the leader chooses by the group id.
   */
  default void setSuccessor(String nodeName) {}

  /** Returns the voters of the latest configuration in the log. */
  List<String> getVoters();

  /**
   * On a leader: starts to move leadership to a voter. The attempt ends by itself after a timeout.
   */
  void transferLeadership(String nodeName);

  /**
   * On a leader: moves the membership toward {@code voters}, one change at a time and through
   * learners. Idempotent; repeat it after a failover.
   */
  default void changeVoters(List<String> voters) {
    changeMembers(voters, List.of());
  }

  /**
   * Like {@link #changeVoters}, but members that are in {@code learners} stay, with their logs, and
   * do not vote.
   */
  void changeMembers(List<String> voters, List<String> learners);
}
