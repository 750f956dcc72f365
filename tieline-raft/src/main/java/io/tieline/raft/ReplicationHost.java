package io.tieline.raft;

import io.tieline.protocol.runtime.Endpoint;
import io.tieline.raft.Message.Header;
import io.tieline.raft.storage.DeposedHistories;
import io.tieline.raft.storage.LogStore;
import io.tieline.raft.storage.RecoveredGroup;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Role;
import io.tieline.runtime.Timer;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The replicas of one node. All methods run on the event loop.
 *
 * <p>A replica starts from the disk, from {@link #createGroup}, or empty when a leader or a
 * candidate of an existing group addresses this node. It ends when a committed configuration
 * excludes the node. That configuration stays on disk as a tombstone and answers every request from
 * an older configuration, so that former members cannot revive a second group.
 */
public final class ReplicationHost {
  /** The control method that returns the node's name and {@link #getStatuses}. */
  public static final String LIST_REPLICAS_METHOD = "replication.list-replicas";

  /** The control method of {@link #forceRecovery}. */
  public static final String FORCE_RECOVERY_METHOD = "replication.force-recover";

  private static final long MAINTENANCE_INTERVAL_NS = 200_000_000;

  /**
   * A snapshot that takes longer is on a stalled disk, which must not block other nodes' writes.
   */
  private static final long RECLAIM_TIMEOUT_NS = 10_000_000_000L;

  private final HostContext context;
  private final StateMachineFactory factory;
  private final Timer tickTimer;
  private final Int2ObjectHashMap<RaftGroup> groupsById = new Int2ObjectHashMap<>();

  /** The groups that have metadata on this node and no replica. */
  private final Int2ObjectHashMap<GroupMetadata> inactiveGroups = new Int2ObjectHashMap<>();

  /** Ordered by id, and replaced on each change so that callbacks may create groups. */
  private List<RaftGroup> groups = List.of();

  private long snapshotStartNs;
  private long nextMaintenanceNs;

  /** {@code resolver} gives the endpoint of a node name, or null while it is unknown. */
  public ReplicationHost(
      EventLoop loop,
      String nodeName,
      LogStore store,
      Function<String, @Nullable Endpoint> resolver,
      StateMachineFactory factory,
      ReplicationLimits limits) {
    this.factory = factory;
    context = new HostContext(loop, nodeName, store, limits, resolver, new Dispatcher());
    tickTimer = loop.createTimer(this::runTick);
  }

  /** Starts the replicas that the disk holds, and accepts connections. Call it once, first. */
  public void start() {
    List<RaftGroup> started = new ArrayList<>();
    for (RecoveredGroup recovered : context.store.recover(SnapshotManager::findLoggedSnapshot)) {
      GroupMetadata metadata = GroupMetadata.decode(recovered.metadata());
      RaftGroup group = new RaftGroup(context, recovered.groupId(), metadata, recovered);
      Configuration configuration = group.log.getConfiguration();
      if (configuration.isEmpty() || metadata.isRemovedSince(configuration.position())) {
        inactiveGroups.put(recovered.groupId(), metadata);
        if (group.log.getLastIndex() > 0) {
          context.store.deleteLog(recovered.groupId());
        }
      } else {
        started.add(startGroup(group));
      }
    }
    restoreRecoveredStates(started);
    context.network.listen();
    tickTimer.scheduleBy(context.clock.getNextTickNs());
  }

  private void restoreRecoveredStates(List<RaftGroup> started) {
    Queue<Runnable> decoders = new ConcurrentLinkedQueue<>();
    started.forEach(group -> decoders.add(group.snapshots.createRecoveryDecoder()));
    Runnable worker =
        () -> {
          for (Runnable decoder = decoders.poll(); decoder != null; decoder = decoders.poll()) {
            decoder.run();
          }
        };
    context.loop.runInParallel(Collections.nCopies(context.loop.getParallelism(), worker));
    started.forEach(group -> group.snapshots.restoreRecoveredState());
  }

  /**
   * Takes part in creating a group. Every one of {@code voters} must call this with the group's
   * initial voters, and the first becomes the leader. Does nothing if this node is not among them,
   * has the group's log or was removed from it. If the group exists on another of the voters, the
   * creation fails and this node waits for the group's leader instead.
   */
  public void createGroup(int groupId, List<String> voters) {
    createGroup(groupId, voters, 0);
  }

  /** Like {@link #createGroup(int, List)}, in a {@link GroupEpoch}. */
  public void createGroup(int groupId, List<String> voters, long epoch) {
    Configuration initial =
        Configuration.ofVoters(LogPosition.START, Configuration.requireValidVoters(voters));
    RaftGroup existing = groupsById.get(groupId);
    if (existing != null && existing.getEpoch() < epoch) {
      discardReplica(groupId);
      existing = null;
    }
    GroupMetadata metadata = findMetadata(groupId, existing);
    if (!voters.contains(context.nodeName) || !metadata.tombstone().isEmpty()) {
      return;
    }
    if (existing == null) {
      if (GroupEpoch.getEpoch(metadata.term()) < epoch) {
        metadata =
            metadata
                .withVote(GroupEpoch.getFirstTerm(epoch), Configuration.NO_INCARNATION)
                .withCommit(LogPosition.START);
      }
      context.store.saveMetadata(groupId, metadata.withInitial(initial).encode());
      context.store.sync(() -> {});
      startGroup(new RaftGroup(context, groupId, metadata.withInitial(initial), null));
    }
  }

  /**
   * Call it whenever the resolver's results may have changed. While the resolver gives another
   * address than {@code ownEndpoint} for this node, the member is the process at that address, so
   * this one neither votes nor leads.
   */
  public void updateAddresses(Endpoint ownEndpoint) {
    Endpoint memberEndpoint = context.network.findEndpoint(context.nodeName);
    context.network.updateAddresses(memberEndpoint != null && !memberEndpoint.equals(ownEndpoint));
    if (context.network.isSuspended()) {
      groups.forEach(group -> group.stepDown("the cluster knows this node at " + memberEndpoint));
    }
  }

  public StateEncoder getStateEncoder() {
    return context.encoder;
  }

  /** Returns whether this node has lost leadership for being slow, and should not get any yet. */
  public boolean isSlow() {
    return context.health.slowPeriod.isActive(context.clock.getTimeNs());
  }

  /** Makes {@link #isSlow} hold for a period that doubles with each repeat, or extends that. */
  public void markSlow(String reason) {
    if (!isSlow()) {
      context.loop.getLog().logInfo("this node is slow: " + reason);
    }
    context.health.recordSlowness(context.clock.getTimeNs());
  }

  /** Returns whether the event loop has recently had no core for long enough to be deposed. */
  public boolean isStalling() {
    return context.health.stallPeriod.isActive(context.clock.getTimeNs());
  }

  /** Returns whether {@code nodeName} was late or silent when it recently lost leadership. */
  public boolean hasFailedAsLeader(String nodeName) {
    return context.health.hasFailedAsLeader(nodeName, context.clock.getTimeNs());
  }

  /**
   * Starts this node's replica of a new {@link GroupEpoch} from {@code checkpoint}, the bytes of
   * {@link StateMachine#writeSnapshot}, and discards any earlier one. Each of {@code voters} must
   * call this with equal arguments. {@code index} must be positive. Does nothing if the node
   * already takes part in the epoch. {@code callback} runs once the checkpoint is not needed.
   *
   * @param firstIncarnation whether this process ran before the epoch began, so that no earlier one
   *     can have voted in it; the replica then counts in a majority at once
   */
  public void seedGroup(
      int groupId,
      List<String> voters,
      long epoch,
      long index,
      byte[] checkpoint,
      boolean firstIncarnation,
      Runnable callback) {
    if (GroupEpoch.getEpoch(findMetadata(groupId, groupsById.get(groupId)).term()) >= epoch
        && !isUnseeded(groupId, epoch)) {
      callback.run();
      return;
    }
    discardReplica(groupId);
    LogPosition position = new LogPosition(GroupEpoch.getFirstTerm(epoch), index);
    RaftGroup group = startGroup(new RaftGroup(context, groupId, GroupMetadata.EMPTY, null));
    group.beginForcedRecovery(position.term());
    group.saveMetadata(group.getMetadata());
    group.snapshots.installSeed(
        position,
        Configuration.ofVoters(position, Configuration.requireValidVoters(voters)),
        checkpoint,
        () -> {
          group.finishForcedRecovery(List.of());
          if (firstIncarnation) {
            group.skipJoinBarrier();
          }
          group.election.onSeeded();
          callback.run();
        });
  }

  /**
   * Returns whether a crash has interrupted {@link #seedGroup}. No election uses an epoch's first
   * term.
   */
  private boolean isUnseeded(int groupId, long epoch) {
    return !groupsById.containsKey(groupId)
        && findMetadata(groupId, null).term() == GroupEpoch.getFirstTerm(epoch);
  }

  /** Deposes this node's replica of a group that continues in a later {@link GroupEpoch}. */
  public void discardReplica(int groupId) {
    RaftGroup group = groupsById.get(groupId);
    if (group != null) {
      group.deposition.setAsideUnlessHandedOver();
      removeGroup(group, group.getMetadata());
    }
  }

  /** Call it before {@link #start}. */
  public void setEpochPolicy(EpochPolicy policy) {
    context.epochPolicy = policy;
  }

  /** {@code assignment} gives a group id's replicas in this node's map, or none if unknown. */
  public void setReplicaAssignment(IntFunction<List<String>> assignment) {
    context.replicaAssignment = assignment;
  }

  /** {@code periodNs} must be a multiple of {@link EventLoop#ROUND_PERIOD_NS}. */
  public void setRoundPeriodNs(long periodNs) {
    context.pacer.setPeriodNs(periodNs);
  }

  public DeposedHistories getDeposedHistories() {
    return context.store.getDeposedHistories();
  }

  /** Returns this process's copy of the register, which the caller keeps current. */
  public HistoryRegister getRegisterCopy() {
    return context.register;
  }

  /** Returns the claim of each group that this node leads. */
  public List<RegisteredHistory> listClaims() {
    return groups.stream()
        .filter(RaftGroup::isLeader)
        .map(group -> group.arbiter.createClaim())
        .toList();
  }

  /** Returns whether a replica of a group that {@code groupFilter} accepts has no leader. */
  public boolean hasLeaderlessReplica(IntPredicate groupFilter) {
    return groups.stream()
        .anyMatch(group -> groupFilter.test(group.getGroupId()) && group.getLeaderName().isEmpty());
  }

  /** Returns whether the register is known to have the history of this node's replica. */
  public boolean isHistoryRegistered(int groupId) {
    RaftGroup group = groupsById.get(groupId);
    RegisteredHistory registered = context.register.findEntry(groupId);
    return group != null
        && registered != null
        && registered.configuration().lineage().equals(group.log.getConfiguration().lineage());
  }

  public @Nullable Replica findReplica(int groupId) {
    return groupsById.get(groupId);
  }

  public @Nullable GroupStatus findStatus(int groupId) {
    RaftGroup group = groupsById.get(groupId);
    return group == null ? null : group.getStatus();
  }

  /** Returns the log index of the replica's latest configuration; 0 without a replica. */
  public long getConfigurationIndex(int groupId) {
    RaftGroup group = groupsById.get(groupId);
    return group == null ? 0 : group.log.getConfiguration().position().index();
  }

  /** Returns the status of each replica on this node, ordered by group id. */
  public List<GroupStatus> getStatuses() {
    return groups.stream().map(RaftGroup::getStatus).toList();
  }

  /**
   * Makes this node's replica the whole group; see {@link ForcedRecovery}. {@code expected} is the
   * status on which the operator decided.
   */
  public void forceRecovery(GroupStatus expected, ControlCallback reply) {
    ForcedRecovery.start(groupsById.get(expected.groupId()), expected, reply);
  }

  public void registerControlMethods(ControlServer server) {
    server.register(
        LIST_REPLICAS_METHOD,
        Role.ADMIN,
        (request, reply) ->
            reply.onSuccess(
                new WireWriter()
                    .writeString(context.nodeName)
                    .writeList(getStatuses(), (output, status) -> status.write(output))));
    server.register(
        FORCE_RECOVERY_METHOD,
        Role.ADMIN,
        (request, reply) -> forceRecovery(GroupStatus.read(request), reply));
  }

  private GroupMetadata findMetadata(int groupId, @Nullable RaftGroup group) {
    return group != null
        ? group.getMetadata()
        : inactiveGroups.getOrDefault(groupId, GroupMetadata.EMPTY);
  }

  private RaftGroup startGroup(RaftGroup group) {
    inactiveGroups.remove(group.getGroupId());
    groupsById.put(group.getGroupId(), group);
    listGroups();
    context.clock.setIdle(false);
    context.firstReplicaNs = Math.min(context.firstReplicaNs, context.clock.getTimeNs());
    tickTimer.scheduleBy(context.clock.getNextTickNs());
    group.start(factory);
    return group;
  }

  /** The caller has consulted the replica's {@link Deposition}, unless the log is empty. */
  private void removeGroup(RaftGroup group, GroupMetadata metadata) {
    int groupId = group.getGroupId();
    groupsById.remove(groupId);
    inactiveGroups.put(groupId, metadata);
    listGroups();
    // The tombstone is durable before the log is gone.
    context.store.saveMetadata(groupId, metadata.encode());
    context.store.deleteLog(groupId);
    context.store.sync(() -> {});
    group.stop();
  }

  private void listGroups() {
    groups =
        groupsById.values().stream()
            .sorted(Comparator.comparingInt(RaftGroup::getGroupId))
            .toList();
  }

  private void runTick() {
    context.health.recordTick(context.loop, context.clock, context.store.getSyncDelayNs());
    context.clock.recordTick();
    context.electionDamper.onTick();
    context.clock.setIdle(groups.isEmpty());
    tickTimer.scheduleBy(context.clock.getNextTickNs());
    context.network.recordSyncDelay(context.store.getSyncDelayNs());
    groups.forEach(RaftGroup::onTick);
    if (context.clock.getTimeNs() >= nextMaintenanceNs) {
      runMaintenance();
    }
  }

  /** Starts at most one snapshot, at random intervals, so that replicas do not stall together. */
  private void runMaintenance() {
    nextMaintenanceNs =
        context.clock.getTimeNs()
            + context
                .loop
                .getRandom()
                .nextLong(MAINTENANCE_INTERVAL_NS, 2 * MAINTENANCE_INTERVAL_NS);
    context.network.releaseIdleResources();
    for (RaftGroup group : groups) {
      if (group.isAbandoned()) {
        removeGroup(group, group.getMetadata());
      }
    }
    if (!isSavingSnapshot()) {
      snapshotStartNs = context.loop.getNowNs();
      groups.stream()
          .map(group -> group.snapshots)
          .filter(SnapshotManager::needsSnapshot)
          .max(Comparator.comparingLong(SnapshotManager::getBytesSinceSnapshot))
          .ifPresent(SnapshotManager::saveSnapshot);
    }
    context.reclaimingLog =
        context.store.isLowOnSpace()
            && context.store.exceedsSizeLimit()
            && isSavingSnapshot()
            && context.loop.getNowNs() - snapshotStartNs < RECLAIM_TIMEOUT_NS;
  }

  private boolean isSavingSnapshot() {
    return groups.stream().anyMatch(group -> group.snapshots.isSaving());
  }

  private final class Dispatcher implements PeerChannel.Listener {
    @Override
    public void onMessage(PeerChannel peer, Header header, Message message) {
      long epoch = GroupEpoch.getEpoch(header.term());
      if (epoch < context.epochPolicy.getMinEpoch(header.groupId())) {
        return;
      }
      RaftGroup group = groupsById.get(header.groupId());
      if (group != null && group.getEpoch() != epoch) {
        if (header.term() < group.getTerm()
            || !(message instanceof Message.Append || message instanceof Message.VoteRequest)) {
          return;
        }
        discardReplica(header.groupId());
        group = null;
      }
      if (group != null) {
        if (!admitHistory(group, peer, header, message)) {
          return;
        }
        group = groupsById.get(header.groupId());
      }
      if (message instanceof Message.Response response) {
        if (group != null && response.requesterIncarnation() == group.incarnation) {
          handleResponse(group, peer, header, response);
        }
        return;
      }
      GroupMetadata metadata = findMetadata(header.groupId(), group);
      Configuration tombstone = metadata.tombstone();
      if (group == null
          && !tombstone.isEmpty()
          && GroupEpoch.getEpoch(tombstone.position().term()) == epoch
          && header.conflictsWith(tombstone.lineage(), tombstone.position())) {
        // The configurations of conflicting histories have no order.
        if (!(message instanceof Message.Append)
            && Objects.requireNonNull(header.lineage()).recoveryNumber()
                <= tombstone.lineage().recoveryNumber()) {
          return;
        }
        metadata = metadata.resetForHistory(header.term(), false);
      }
      Configuration superseding =
          group == null ? null : group.findExcludingConfiguration(peer.getName(), header);
      // A candidate that knows of the removal asks because the register names this node as a voter.
      boolean asksRemovedNode =
          group == null
              && message instanceof Message.VoteRequest request
              && request.preVote()
              && header.configuration().equals(metadata.tombstone().position());
      if (superseding == null
          && !asksRemovedNode
          && metadata.isRemovedSince(header.configuration())) {
        superseding = metadata.tombstone();
      }
      if (superseding != null) {
        sendWithoutReplica(peer, header, new Message.Superseded(header.incarnation(), superseding));
      } else if (group != null) {
        group.onMessage(peer, header, message);
      } else if (header.configuration().index() > 0
          && !context.epochPolicy.isSeedPending(header.groupId(), epoch)) {
        handleWithoutReplica(peer, header, message, metadata);
      }
    }

    @Override
    public void onConnected(PeerChannel peer) {
      groups.forEach(group -> group.onPeerConnected(peer));
    }

    @Override
    public void onDisconnected(PeerChannel peer) {
      groups.forEach(group -> group.election.onLeaderFailure(peer));
    }

    /**
     * Returns whether the message may be handled. First deposes the replica if the sender's history
     * replaces its own.
     */
    private boolean admitHistory(
        RaftGroup group, PeerChannel peer, Header header, Message message) {
      HistoryArbiter.Verdict verdict = group.arbiter.judgeMessage(peer, header, message);
      if (verdict != HistoryArbiter.Verdict.YIELD) {
        return verdict == HistoryArbiter.Verdict.ACCEPT;
      }
      if (message instanceof Message.VoteRequest request && request.preVote()) {
        sendWithoutReplica(peer, header, context.createVoteResponse(header, true, true));
        return false;
      }
      discardHistory(group, peer, header);
      return true;
    }

    private void discardHistory(RaftGroup group, PeerChannel peer, Header header) {
      context
          .loop
          .getLog()
          .logWarning(
              "group "
                  + group.getGroupId()
                  + ": discarding the log up to index "
                  + group.log.getLastIndex()
                  + ", because "
                  + peer.getName()
                  + " continues the group after a rollback or forced recovery");
      Lineage lineage = header.lineage();
      LogPosition committedEntry = group.arbiter.getCommittedEntry();
      boolean losesCommits = true;
      if (lineage != null
          && header.conflictsWith(group.log.getConfiguration().lineage(), committedEntry)) {
        group.deposition.setAsideIfSkipped(lineage);
        losesCommits = group.arbiter.omitsEntries(lineage, committedEntry);
      } else {
        group.deposition.setAsideUnlessContinued(LogPosition.START, "a rollback");
      }
      removeGroup(group, group.getMetadata().resetForHistory(header.term(), losesCommits));
    }

    private void handleResponse(
        RaftGroup group, PeerChannel peer, Header header, Message.Response response) {
      if (!(response instanceof Message.Superseded(_, Configuration committed))) {
        group.onMessage(peer, header, response);
      } else if (group.log.getConfiguration().position().isAfter(committed.position())) {
        // A later configuration may have added this node again.
        return;
      } else if (committed.hasMember(context.nodeName)) {
        group.election.setLaterConfiguration(committed);
      } else {
        group.logInfo("replica removed; the voters are now " + committed.getVoters());
        group.deposition.setAsideIfSkipped(committed.lineage());
        removeGroup(group, group.getMetadata().withTombstone(committed));
      }
    }

    /** Handles a request of an existing group that counts this node as a member. */
    private void handleWithoutReplica(
        PeerChannel peer, Header header, Message message, GroupMetadata metadata) {
      if (message instanceof Message.VoteRequest request && request.preVote()) {
        sendWithoutReplica(peer, header, context.createVoteResponse(header, true, true));
      } else if (message instanceof Message.VoteRequest || message instanceof Message.Append) {
        context.store.saveMetadata(header.groupId(), metadata.encode());
        startGroup(new RaftGroup(context, header.groupId(), metadata, null))
            .onMessage(peer, header, message);
      }
    }

    private void sendWithoutReplica(PeerChannel peer, Header request, Message.Response response) {
      peer.send(
          new Header(
              request.groupId(),
              request.term(),
              null,
              LogPosition.START,
              Configuration.NO_INCARNATION,
              JoinBarrier.State.EMPTY,
              false,
              Configuration.NO_INCARNATION,
              LogPosition.START,
              QuorumRound.NONE),
          response);
    }
  }
}
