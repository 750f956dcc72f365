package io.tieline.testkit.replication;

import io.tieline.raft.HistoryRegister;
import io.tieline.raft.ReplicationHost;
import io.tieline.raft.ReplicationLimits;
import io.tieline.testkit.runtime.PathConditions;
import io.tieline.testkit.runtime.SimulatedWorld;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Simulated nodes named a, b, c and so on, and the checked histories of their groups. */
final class TestCluster {
  static final long MS = 1_000_000;
  static final long SECOND = 1000 * MS;
  static final ReplicationLimits SMALL_LIMITS = new ReplicationLimits(4000, 3000, 1500, 400, 400);

  final SimulatedWorld world;
  final ReplicationLimits limits;
  final List<TestNode> nodes = new ArrayList<>();
  PathConditions conditions = PathConditions.LOCAL;

  /** Whether followers store commands without applying them, and leaders log checkpoints. */
  boolean defersCommands;

  /** By node name: the conditions of what it sends, in place of {@link #conditions}. */
  final Map<String, PathConditions> senderConditions = new HashMap<>();

  /** What a standby has registered; empty without {@link #connectStandby}. */
  final HistoryRegister register = new HistoryRegister();

  private final Map<Integer, GroupHistory> histories = new TreeMap<>();
  private final Set<String> blockedPaths = new HashSet<>();

  TestCluster(long seed, int nodeCount, ReplicationLimits limits) {
    this.limits = limits;
    world = new SimulatedWorld(seed);
    world.setConditions((from, to) ->
        !blockedPaths.isEmpty() && blockedPaths.contains(from.getHost() + to.getHost())
            ? PathConditions.BLOCKED
            : senderConditions.getOrDefault(from.getHost(), conditions));
    if (Boolean.getBoolean("replication.log")) {
      world.setLogSink(System.out::println);
    }
    for (int index = 0; index < nodeCount; index++) {
      nodes.add(new TestNode(this, Character.toString('a' + index)));
      nodes.getLast().start();
    }
  }

  TestNode getNode(String name) {
    return nodes.get(name.charAt(0) - 'a');
  }

  GroupHistory getHistory(int groupId) {
    return histories.computeIfAbsent(groupId, unused -> new GroupHistory(world));
  }

  void createGroup(int groupId, List<String> voters) {
    for (String name : voters) {
      if (getNode(name).isRunning()) {
        getNode(name).getHost().createGroup(groupId, voters);
      }
    }
  }

  /** Lets every running node exchange claims and entries with {@link #register} from now on. */
  void connectStandby() {
    List<ReplicationHost> hosts =
        nodes.stream().filter(TestNode::isRunning).map(TestNode::getHost).toList();
    hosts.forEach(host -> host.listClaims().forEach(register::applyClaim));
    hosts.forEach(this::copyRegister);
    world.schedule(200 * MS, this::connectStandby);
  }

  void copyRegister(ReplicationHost host) {
    host.getRegisterCopy().mergeEntries(register.listEntries(groupId -> true));
  }

  void waitForRegistration(int groupId) {
    ReplicationHost host = waitForLeader(groupId).getHost();
    waitUntil("the registration", () -> host.isHistoryRegistered(groupId));
  }

  void block(TestNode from, TestNode to) {
    blockedPaths.add(from.hostName + to.hostName);
  }

  void isolate(TestNode node) {
    for (TestNode other : nodes) {
      block(node, other);
      block(other, node);
    }
  }

  void heal() {
    blockedPaths.clear();
    senderConditions.clear();
  }

  /** Returns the running leader with the highest term, or null. */
  @Nullable TestNode findLeader(int groupId) {
    TestNode leader = null;
    for (TestNode node : nodes) {
      if (node.isLeader(groupId)
          && node.isRunning()
          && (leader == null
              || node.getStatus(groupId).term() > leader.getStatus(groupId).term())) {
        leader = node;
      }
    }
    return leader;
  }

  TestNode waitForLeader(int groupId) {
    waitUntil("a leader of group " + groupId, () -> findLeader(groupId) != null);
    return Objects.requireNonNull(findLeader(groupId));
  }

  /** Commits commands one after the other through the current leader. */
  void commitCommands(int groupId, int count) {
    for (int number = 0; number < count; number++) {
      HashMachine machine = waitForLeader(groupId).getMachine(groupId);
      long index = machine.proposeCommand();
      waitUntil("the commit of " + index, () -> index > 0 && machine.getCommandIndex() >= index);
    }
  }

  /** Returns whether every voter has joined and applied the whole history. */
  boolean isReplicatedOn(int groupId, List<String> voters) {
    return voters.stream()
        .map(this::getNode)
        .allMatch(node ->
            node.hasJoined(groupId)
                && node.getMachine(groupId).getCommandIndex()
                    == getHistory(groupId).getLastIndex());
  }

  void waitForReplication(int groupId, List<String> voters) {
    waitUntil("replication on " + voters, () -> isReplicatedOn(groupId, voters));
  }

  void waitUntil(String description, BooleanSupplier condition) {
    if (!world.runUntil(condition, 30 * SECOND)) {
      throw new AssertionError("timeout while waiting for " + description + describeNodes());
    }
  }

  String describeNodes() {
    StringBuilder text = new StringBuilder();
    for (TestNode node : nodes) {
      node.getHost()
          .getStatuses()
          .forEach(status -> text.append('\n').append(node.name).append(' ').append(status));
    }
    return text.toString();
  }
}
