package io.tieline.testkit.partition;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tieline.api.Application;
import io.tieline.engine.history.HistoryService;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.partition.entry.EntryType;
import io.tieline.engine.partition.feed.FeedStatus;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.protocol.link.RowTables;
import io.tieline.raft.Replica;
import io.tieline.raft.StateMachine;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.testkit.runtime.SimulatedDisk;
import io.tieline.testkit.runtime.SimulatedLoop;
import java.util.ArrayList;
import java.util.List;

/** Two replicas of one partition on one loop, which commit the leader's proposals every 5 ms. */
final class ScriptedPartition {
  private static final long ROUND_PERIOD_NS = 5_000_000;

  private record Member(PartitionHost host, ScriptedReplica replica, StateMachine machine) {}

  /** While set, nothing commits and no proof is renewed. */
  boolean stalled;

  /** While set, the follower applies entries only in {@link #applyNextEntryAtFollower}. */
  boolean defersFollower;

  /** While set, events are committed as entries of format version 2. */
  boolean logsVersion2Events;

  /** While set, ticks lack the record that ends the rules of disk format 4. */
  boolean logsFormat4Ticks;

  private final int id;
  private final EventLoop loop;
  private final Application application;
  private final RowTables rowTables;
  private final Timer roundTimer;
  private final List<byte[]> log = new ArrayList<>();
  private Member leader;
  private Member follower;
  private int followerIndex;

  ScriptedPartition(int id, EventLoop loop, Application application, RowTables rowTables) {
    this.id = id;
    this.loop = loop;
    this.application = application;
    this.rowTables = rowTables;
    leader = createMember();
    follower = createMember();
    roundTimer = loop.createTimer(this::runRound);
    roundTimer.scheduleBy(loop.getNowNs());
    electLeader();
  }

  PartitionHost getHost() {
    return leader.host();
  }

  ScriptedReplica getReplica() {
    return leader.replica();
  }

  /** Deposes the leader and drops its proposals. The follower leads after {@link #electLeader}. */
  void deposeLeader() {
    Member deposed = leader;
    deposed.replica().leading = false;
    deposed.replica().proposals.clear();
    deposed.machine().onLeadershipLost();
    leader = follower;
    follower = deposed;
  }

  /** Ends the leader's term, and applies its proposals only after {@code delayTask} has run. */
  void deposeLeaderWithDelayedCommit(Runnable delayTask) {
    List<byte[]> commands = List.copyOf(leader.replica().proposals);
    deposeLeader();
    delayTask.run();
    leader.replica().proposals.addAll(commands);
    commitProposals();
  }

  void electLeader() {
    leader.replica().leading = true;
    leader.replica().proofNs = Replica.NO_TIME;
    leader.replica().committedIndex = log.size();
    leader.machine().onLeadershipGained();
  }

  /** Ends the leader's term and elects it again, so that the follower sees a new owner. */
  void reelectLeader() {
    deposeLeader();
    Member deposed = follower;
    follower = leader;
    leader = deposed;
    electLeader();
  }

  void failOver() {
    deposeLeader();
    electLeader();
  }

  /** Replaces both replicas, while there is no leader, by new ones that replay the log. */
  void restartReplicas() {
    leader = createMember();
    follower = createMember();
    followerIndex = 0;
    for (int index = 0; index < log.size(); index++) {
      applyEntry(index + 1, log.get(index));
    }
  }

  /** Replaces the follower by a new replica that loads the follower's snapshot. */
  void restartFollowerFromSnapshot() {
    byte[] snapshot = writeSnapshot(follower);
    follower = createMember();
    follower.machine().restoreSnapshot(log.size(), new WireReader(snapshot));
    follower.replica().confirmRound();
  }

  byte[] writeLeaderSnapshot() {
    return writeSnapshot(leader);
  }

  byte[] writeFollowerSnapshot() {
    return writeSnapshot(follower);
  }

  void commitProposals() {
    commitProposals(leader.replica().proposals.size());
  }

  /** Commits the oldest {@code count} proposals. */
  void commitProposals(int count) {
    List<byte[]> commands = List.copyOf(leader.replica().proposals.subList(0, count));
    leader.replica().proposals.subList(0, count).clear();
    leader.replica().committedIndex += commands.size();
    for (byte[] command : commands) {
      if (logsVersion2Events && command[0] == EntryType.EVENTS.ordinal()) {
        command[0] = (byte) EntryType.EVENTS_V2.ordinal();
      }
      boolean isTick = command[0] == EntryType.TICK.ordinal();
      log.add(logsFormat4Ticks && isTick ? removeSourceRules(command) : command);
      applyEntry(log.size(), log.getLast());
    }
    leader.replica().confirmRound();
    follower.replica().confirmRound();
    leader.machine().onProgress();
  }

  private static byte[] removeSourceRules(byte[] tick) {
    WireWriter record = new WireWriter();
    ActorGraph.writeFeedStatus(record, "", FeedStatus.SOURCE_RULES, 5);
    return new String(tick, ISO_8859_1)
        .replace(new String(record.toByteArray(), ISO_8859_1), "")
        .getBytes(ISO_8859_1);
  }

  private void applyEntry(long index, byte[] command) {
    leader.machine().deferCommand(new WireReader(command));
    follower.machine().deferCommand(new WireReader(command));
    leader.machine().apply(index, new WireReader(command));
    if (!defersFollower) {
      applyNextEntryAtFollower();
    }
  }

  /** Returns false if the follower has applied the whole log. */
  boolean applyNextEntryAtFollower() {
    if (followerIndex == log.size()) {
      return false;
    }
    follower.machine().apply(followerIndex + 1, new WireReader(log.get(followerIndex++)));
    return true;
  }

  private void runRound() {
    roundTimer.scheduleBy(loop.getNowNs() + ROUND_PERIOD_NS);
    List<Runnable> tasks = List.copyOf(leader.replica().roundTasks);
    leader.replica().roundTasks.clear();
    tasks.forEach(Runnable::run);
    if (leader.replica().leading && !stalled) {
      commitProposals();
    }
  }

  private Member createMember() {
    SimulatedLoop process = (SimulatedLoop) loop;
    // Without voters no seal is logged, so every reading stays unsealed.
    HistoryService history =
        new HistoryService(
            loop,
            new SimulatedDisk(process.getWorld()).attach(process),
            new ControlClient(loop),
            "scripted",
            () -> null);
    PartitionHost host = new PartitionHost(loop, application, history);
    host.setRowTables(rowTables);
    ScriptedReplica replica = new ScriptedReplica(id, loop);
    return new Member(host, replica, host.createStateMachine(replica));
  }

  private static byte[] writeSnapshot(Member member) {
    WireWriter output = new WireWriter();
    member.machine().writeSnapshot(output);
    return output.toByteArray();
  }
}
