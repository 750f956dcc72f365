package io.tieline.raft;

import io.tieline.raft.storage.LogEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages between replicas. Any of them may be lost, delayed or reordered. */
sealed interface Message {
  /**
   * What every message states about its sender.
   *
   * @param lineage null between a leader and a follower that have compared their logs
   * @param committedEntry the last entry that the sender knows to be committed
   * @param lostCommits whether the sender has discarded committed entries, and no leader is known
   *     to have logged that
   * @param recipientIncarnation the one that the sender's latest configuration names, or none
   * @param configuration the position of the sender's latest configuration
   * @param round in a request, the sender's {@link QuorumRound}; in a response, the request's
   */
  record Header(
      int groupId,
      long term,
      @Nullable Lineage lineage,
      LogPosition committedEntry,
      long incarnation,
      JoinBarrier.State barrierState,
      boolean lostCommits,
      long recipientIncarnation,
      LogPosition configuration,
      long round) {
    /** Applies {@link Lineage#conflictsWith} to the sender's log, if it has stated one. */
    boolean conflictsWith(Lineage other, LogPosition otherCommittedEntry) {
      return lineage != null
          && configuration.index() > 0
          && lineage.conflictsWith(committedEntry, other, otherCommittedEntry);
    }
  }

  /** A message that only the incarnation which sent the request may use. */
  sealed interface Response extends Message {
    long requesterIncarnation();
  }

  /**
   * Asks for the vote of the header's term or, as a pre-vote, about the term after it.
   *
   * @param uptimeS for how many whole seconds the sender's process has had replicas
   */
  record VoteRequest(boolean preVote, LogPosition lastEntry, long uptimeS) implements Message {}

  /** {@code assignedReplicas} are the group's replicas in the sender's map; a refusal has none. */
  record VoteResponse(
      long requesterIncarnation, boolean preVote, boolean granted, List<String> assignedReplicas)
      implements Response {}

  /**
   * Entries that follow {@code previous}; a heartbeat has none.
   *
   * @param sendTimeNs the leader's clock; its echo confirms the leadership at that time
   * @param attempt changes when the leader rewinds, so that it can ignore older rejections
   * @param replicatedIndex every member has the log up to this index, so none needs to retain it
   */
  record Append(
      long sendTimeNs,
      long attempt,
      LogPosition previous,
      long commitIndex,
      long replicatedIndex,
      int successorIndex,
      List<LogEntry> entries)
      implements Message {}

  /** The follower's log is durable and equal to the leader's up to {@code matchIndex}. */
  record AppendAccepted(
      long requesterIncarnation, long sendTimeNs, long matchIndex, boolean canServe, long uptimeS)
      implements Response {}

  /** The follower lacks the previous entry; {@code hint} is its last one that may match. */
  record AppendRejected(long requesterIncarnation, long sendTimeNs, long attempt, LogPosition hint)
      implements Response {}

  /**
   * {@code commandAgeNs} is the age of the snapshot's last command; -1 unless the sender wrote it.
   */
  record SnapshotChunk(
      long attempt,
      LogPosition position,
      int totalBytes,
      int offset,
      byte[] bytes,
      long commandAgeNs)
      implements Message {}

  record SnapshotProgress(long requesterIncarnation, long attempt, int receivedBytes)
      implements Response {}

  /**
   * The leader tells an up-to-date voter to start an election without a pre-vote.
   *
   * @param commandAgeNs the time since the leader last proposed a command; -1 if it never did
   */
  record TimeoutNow(long commandAgeNs) implements Message {}

  /** The leader asks a voter to bring its state up to date, for a transfer of leadership. */
  record PrepareTakeover() implements Message {}

  record TakeoverReady(long requesterIncarnation) implements Response {}

  /** The leader has stepped down, so its followers need not wait for a timeout. */
  record Resignation() implements Message {}

  /** Measures a round trip; see {@link LatencyMonitor}. */
  record Probe(long sendTimeNs, boolean requestsReport) implements Message {}

  /** {@code quorumLatencyNs} is {@link LatencyProbe#UNKNOWN} unless the probe requested it. */
  record ProbeResponse(
      long requesterIncarnation, long sendTimeNs, long syncLatencyNs, long quorumLatencyNs)
      implements Response {}

  /** A replica without a leader asks whether it was removed. Only {@link Superseded} answers. */
  record MembershipQuery() implements Message {}

  /** The requester's configuration was replaced by {@code committed}. */
  record Superseded(long requesterIncarnation, Configuration committed) implements Response {}

  /**
   * The logs conflict; see {@link HistoryArbiter}. {@code led}: the sender's history has a leader.
   */
  record HistoryConflict(long requesterIncarnation, boolean led) implements Response {}
}
