package io.tieline.testkit.replication;

import static io.tieline.testkit.replication.TestCluster.MS;
import static io.tieline.testkit.replication.TestCluster.SECOND;

import io.tieline.raft.ReplicationLimits;
import io.tieline.testkit.runtime.PathConditions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One seeded run: commands, membership changes and faults, and then convergence without faults. The
 * seed picks the cluster's shape and the weight of each fault.
 *
 * <p>Only one node at a time has an old or empty disk. Another may get one once the first has
 * joined every group that it was ever a member of.
 */
final class RandomFaultRun {
  private static final long FAULT_PERIOD_NS = 12 * SECOND;

  private enum Fault {
    KILL,
    POWER_LOSS,
    SITE_POWER_LOSS,
    PAUSE,
    OLD_DISK,
    EMPTY_DISK,
    CAPTURE_DISK,
    STALL_DISK,
    ISOLATE,
    BLOCK_PATH,
    HEAL,
    CHANGE_VOTERS,
    TRANSFER,
    SLOW_NODE
  }

  private static final class Group {
    final int id;
    final List<String> initialVoters;
    final Set<String> pastMembers;
    List<String> targetVoters;
    List<String> targetLearners = List.of();

    Group(int id, List<String> voters) {
      this.id = id;
      initialVoters = voters;
      targetVoters = voters;
      pastMembers = new HashSet<>(voters);
    }
  }

  final TestCluster cluster;
  private final SplittableRandom random;
  private final int minVoterCount;
  private final List<Group> groups;
  private final List<Fault> weightedFaults = new ArrayList<>(List.of(Fault.HEAL));
  private final Map<String, Map<String, byte[]>> diskImages = new HashMap<>();
  private final long faultIntervalNs;
  private @Nullable TestNode regressedNode;
  private boolean proposing = true;

  /** With a negative {@code seed}, followers defer commands. */
  RandomFaultRun(long seed) {
    random = new SplittableRandom(~seed);
    cluster =
        new TestCluster(
            seed,
            random.nextInt(3, 7),
            random.nextInt(4) == 0 ? ReplicationLimits.DEFAULT : TestCluster.SMALL_LIMITS);
    cluster.defersCommands = seed < 0;
    if (seed % 2 == 0) {
      cluster.connectStandby();
    }
    cluster.conditions =
        new PathConditions(
            drawDurationNs(10 * MS),
            drawDurationNs(10 * MS),
            random.nextInt(4) == 0 ? 0.005 : 0,
            0);
    cluster.nodes.forEach(node -> node.disk.setSyncLatency(MS / 10, MS + drawDurationNs(30 * MS)));
    minVoterCount = List.of(1, 2, 2, 3, 3, 3).get(random.nextInt(6));
    groups =
        IntStream.range(0, random.nextInt(1, 3))
            .mapToObj(id -> new Group(id, drawVoters()))
            .toList();
    for (Fault fault : Fault.values()) {
      weightedFaults.addAll(Collections.nCopies(random.nextInt(4), fault));
    }
    faultIntervalNs = random.nextLong(100 * MS, SECOND);
  }

  void run() {
    driveGroups();
    while (cluster.world.getTimeNs() < FAULT_PERIOD_NS) {
      cluster.world.runFor(drawDurationNs(3 * faultIntervalNs));
      injectFault(weightedFaults.get(random.nextInt(weightedFaults.size())), drawNode());
    }
    cluster.heal();
    cluster.world.runFor(2 * SECOND);
    for (Group group : groups) {
      long previousIndex = cluster.getHistory(group.id).getLastIndex();
      cluster.waitUntil(
          "a commit in group " + group.id,
          () -> cluster.getHistory(group.id).getLastIndex() > previousIndex);
    }
    proposing = false;
    for (Group group : groups) {
      cluster.waitUntil(
          "convergence of group " + group.id + " on " + group.targetVoters,
          () -> isConverged(group));
    }
  }

  private boolean isConverged(Group group) {
    TestNode leader = cluster.findLeader(group.id);
    return leader != null
        && cluster.isReplicatedOn(group.id, group.targetVoters)
        && leader.getMachine(group.id).replica.getVoters().equals(group.targetVoters);
  }

  /** Acts as the clients and the catalog, on every node that believes it leads. */
  private void driveGroups() {
    for (Group group : groups) {
      if (cluster.getHistory(group.id).getLeaderCount() == 0) {
        cluster.createGroup(group.id, group.initialVoters);
      }
      for (TestNode node : cluster.nodes) {
        if (node.isRunning() && node.isLeader(group.id)) {
          HashMachine machine = node.getMachine(group.id);
          machine.replica.changeMembers(group.targetVoters, group.targetLearners);
          for (int count = random.nextInt(4); proposing && count > 0; count--) {
            machine.proposeCommand();
          }
        }
      }
    }
    cluster.world.schedule(drawDurationNs(100 * MS), this::driveGroups);
  }

  private void injectFault(Fault fault, TestNode node) {
    Group group = groups.get(random.nextInt(groups.size()));
    node.getLoop().logInfo("fault " + fault);
    switch (fault) {
      case KILL -> crash(node, TestNode::kill);
      case POWER_LOSS -> crash(node, TestNode::losePower);
      case SITE_POWER_LOSS -> cluster.nodes.forEach(each -> crash(each, TestNode::losePower));
      case PAUSE -> {
        node.getLoop().pause();
        cluster.world.schedule(drawDurationNs(2 * SECOND), node.getLoop()::resume);
      }
      case OLD_DISK -> regressDisk(node, diskImages.getOrDefault(node.name, Map.of()));
      case EMPTY_DISK -> regressDisk(node, Map.of());
      case CAPTURE_DISK ->
          cluster.nodes.forEach(each -> diskImages.put(each.name, each.disk.captureImage()));
      case STALL_DISK -> node.disk.stallSyncs(drawDurationNs(2 * SECOND));
      case ISOLATE -> cluster.isolate(node);
      case BLOCK_PATH -> cluster.block(node, drawNode());
      case SLOW_NODE ->
          cluster.senderConditions.put(
              node.name,
              new PathConditions(
                  drawDurationNs(400 * MS),
                  0,
                  random.nextBoolean() ? 0.2 : 0,
                  random.nextBoolean() ? random.nextLong(20_000, 200_000) : 0));
      case HEAL -> cluster.heal();
      case CHANGE_VOTERS -> {
        List<String> previous = group.targetVoters;
        group.targetVoters = drawVoters();
        group.targetLearners =
            previous.stream()
                .filter(name -> !group.targetVoters.contains(name) && random.nextBoolean())
                .toList();
        group.pastMembers.addAll(group.targetVoters);
      }
      case TRANSFER -> {
        TestNode leader = cluster.findLeader(group.id);
        if (leader != null) {
          leader.getMachine(group.id).replica.transferLeadership(node.name);
        }
      }
    }
    if (fault == Fault.ISOLATE || fault == Fault.BLOCK_PATH || fault == Fault.SLOW_NODE) {
      cluster.world.schedule(drawDurationNs(8 * SECOND), cluster::heal);
    }
  }

  private void crash(TestNode node, Consumer<TestNode> stop) {
    if (node.getLoop().isAlive()) {
      stop.accept(node);
      cluster.world.schedule(drawDurationNs(2 * SECOND), node::start);
    }
  }

  private void regressDisk(TestNode node, Map<String, byte[]> image) {
    TestNode previous = regressedNode;
    boolean allowed =
        previous == null
            || previous == node
            || groups.stream()
                .allMatch(group ->
                    previous.hasJoined(group.id) || !group.pastMembers.contains(previous.name));
    if (minVoterCount == 1 || !allowed || !node.getLoop().isAlive()) {
      return;
    }
    regressedNode = node;
    node.getLoop().logInfo("disk regressed");
    node.kill();
    node.disk.restoreImage(image);
    cluster.world.schedule(
        drawDurationNs(SECOND),
        () -> {
          node.start();
          if (random.nextBoolean()) {
            groups.forEach(group -> node.getHost().createGroup(group.id, group.initialVoters));
          }
        });
  }

  private TestNode drawNode() {
    return cluster.nodes.get(random.nextInt(cluster.nodes.size()));
  }

  private List<String> drawVoters() {
    List<String> names = new ArrayList<>(cluster.nodes.stream().map(node -> node.name).toList());
    Collections.shuffle(names, random);
    int count =
        random.nextBoolean()
            ? (names.size() >= 5 && random.nextInt(3) > 0 ? 5 : 3)
            : random.nextInt(minVoterCount, names.size() + 1);
    return List.copyOf(names.subList(0, Math.min(count, 5)));
  }

  /** Returns a duration below {@code boundNs}; short ones are more likely. */
  private long drawDurationNs(long boundNs) {
    return (long) (boundNs * Math.pow(random.nextDouble(), 2));
  }
}
