package io.tieline.raft;

import io.tieline.protocol.runtime.Endpoint;
import io.tieline.raft.storage.LogStore;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** What the replicas of one node share, and the cycle in which they do their deferred work. */
final class HostContext {
  /** A sync that takes longer makes a leader give up leadership, and a follower not seek it. */
  private static final long STALLED_SYNC_NS = 600_000_000;

  private static final int MAX_SNAPSHOT_TRANSFERS = 2;

  final EventLoop loop;
  final String nodeName;
  final LogStore store;
  final ReplicationLimits limits;
  final TimeoutClock clock;
  final PeerNetwork network;
  final RoundPacer pacer;
  final NodeHealth health = new NodeHealth();
  final ElectionDamper electionDamper = new ElectionDamper();
  final HistoryRegister register = new HistoryRegister();

  final StateEncoder encoder;
  final CheckpointWriter checkpoints = new CheckpointWriter();
  final ReplayScheduler replays;
  EpochPolicy epochPolicy = EpochPolicy.NONE;
  IntFunction<List<String>> replicaAssignment = _ -> List.of();

  /** When this process started its first replica, on the {@link TimeoutClock}. */
  long firstReplicaNs = Long.MAX_VALUE;

  /** See {@link Replica#isReclaimingLog}. */
  boolean reclaimingLog;

  private final Timer cycleTimer;
  private final ArrayDeque<RaftGroup> pendingGroups = new ArrayDeque<>();
  private final SequencedSet<RaftGroup> backloggedGroups = new LinkedHashSet<>();
  private boolean groupsRunning;
  private int snapshotTransferCount;

  HostContext(
      EventLoop loop,
      String nodeName,
      LogStore store,
      ReplicationLimits limits,
      Function<String, @Nullable Endpoint> resolver,
      PeerChannel.Listener listener) {
    this.loop = loop;
    this.nodeName = nodeName;
    this.store = store;
    this.limits = limits;
    clock = new TimeoutClock(loop);
    pacer = new RoundPacer(loop);
    cycleTimer = loop.createTimer(this::runCycle);
    encoder = new StateEncoder(loop);
    replays = new ReplayScheduler(loop);
    network = new PeerNetwork(loop, clock, nodeName, resolver, listener, this::scheduleCycle);
  }

  /** Calls {@link RaftGroup#runCycle} after the frames that were already read. */
  void enqueueGroup(RaftGroup group) {
    pendingGroups.add(group);
    scheduleCycle();
  }

  /**
   * Lets one group per cycle apply a large backlog. Other leaders wait for this node's
   * acknowledgements, and would be idle while it applies the backlogs of all its groups.
   */
  void enqueueBacklog(RaftGroup group) {
    backloggedGroups.add(group);
  }

  Message.VoteResponse createVoteResponse(
      Message.Header request, boolean preVote, boolean granted) {
    return new Message.VoteResponse(
        request.incarnation(),
        preVote,
        granted,
        granted ? replicaAssignment.apply(request.groupId()) : List.of());
  }

  boolean isDiskStalled() {
    return network.isDiskSlow() && store.getSyncDelayNs() > STALLED_SYNC_NS;
  }

  /** Reserves one of the outgoing transfers, each of which holds a snapshot in memory. */
  boolean tryStartSnapshotTransfer() {
    if (snapshotTransferCount == MAX_SNAPSHOT_TRANSFERS) {
      return false;
    }
    snapshotTransferCount++;
    return true;
  }

  void finishSnapshotTransfer() {
    snapshotTransferCount--;
  }

  private void scheduleCycle() {
    if (!groupsRunning) {
      cycleTimer.scheduleBy(loop.getNowNs());
    }
  }

  private void runCycle() {
    groupsRunning = true;
    for (int count = pendingGroups.size(); count > 0; count--) {
      pendingGroups.remove().runCycle();
    }
    RaftGroup backlogged = backloggedGroups.isEmpty() ? null : backloggedGroups.removeFirst();
    if (backlogged != null && !backlogged.isStopped()) {
      backlogged.processCommittedEntries();
    }
    groupsRunning = false;
    network.flush();
    if (!pendingGroups.isEmpty() || !backloggedGroups.isEmpty()) {
      scheduleCycle();
    }
  }
}
