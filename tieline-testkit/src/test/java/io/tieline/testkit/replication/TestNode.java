package io.tieline.testkit.replication;

import io.tieline.raft.GroupStatus;
import io.tieline.raft.ReplicationHost;
import io.tieline.raft.storage.WriteAheadLog;
import io.tieline.runtime.Peer;
import io.tieline.runtime.Role;
import io.tieline.runtime.control.ControlServer;
import io.tieline.testkit.runtime.SimulatedDisk;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.runtime.SimulatedWorld;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A machine whose process runs the production replication and write-ahead log. */
final class TestNode {
  final String name;

  /** Differs from {@link #name} for a second machine under the same name. */
  final String hostName;

  final SimulatedDisk disk;

  /** The state machines of the running process, by group id. */
  final Map<Integer, HashMachine> machines = new TreeMap<>();

  Runnable applyListener = () -> {};
  boolean writesCheckpoints = true;

  /** Makes a snapshot span several chunks. It must be the same on all nodes. */
  int snapshotPaddingBytes = 1500;

  /** The history of the next replica that this node starts, if it is not the group's. */
  @Nullable GroupHistory lostHistory;

  /** The replicas of every group in this node's map. */
  List<String> assignedReplicas = List.of();

  private final TestCluster cluster;
  private @Nullable SimulatedLoop loop;
  private @Nullable ReplicationHost host;

  TestNode(TestCluster cluster, String name) {
    this(cluster, name, name);
  }

  TestNode(TestCluster cluster, String name, String hostName) {
    this.hostName = hostName;
    this.cluster = cluster;
    this.name = name;
    disk = new SimulatedDisk(cluster.world);
  }

  void start() {
    SimulatedLoop process = cluster.world.startProcess(hostName, new Peer(name, "site", Role.NODE));
    loop = process;
    host =
        new ReplicationHost(
            process,
            name,
            new WriteAheadLog(process, disk.attach(process)),
            SimulatedWorld::getEndpoint,
            replica -> {
              HashMachine machine =
                  new HashMachine(
                      this,
                      replica,
                      Objects.requireNonNullElse(
                          lostHistory, cluster.getHistory(replica.getGroupId())));
              lostHistory = null;
              machines.put(replica.getGroupId(), machine);
              return machine;
            },
            cluster.limits);
    host.setReplicaAssignment(_ -> assignedReplicas);
    host.registerControlMethods(new ControlServer(process));
    cluster.copyRegister(host);
    host.start();
  }

  void kill() {
    getLoop().crash(true);
    machines.clear();
  }

  void losePower() {
    getLoop().crash(false);
    disk.losePower();
    machines.clear();
  }

  void restart() {
    kill();
    start();
  }

  boolean defersCommands() {
    return cluster.defersCommands;
  }

  boolean isRunning() {
    return getLoop().isAlive() && !getLoop().isPaused();
  }

  boolean hasJoined(int groupId) {
    HashMachine machine = machines.get(groupId);
    return machine != null && machine.replica.hasJoined();
  }

  boolean isLeader(int groupId) {
    HashMachine machine = machines.get(groupId);
    return machine != null && machine.replica.isLeader();
  }

  HashMachine getMachine(int groupId) {
    return Objects.requireNonNull(machines.get(groupId));
  }

  GroupStatus getStatus(int groupId) {
    return Objects.requireNonNull(getHost().findStatus(groupId));
  }

  SimulatedLoop getLoop() {
    return Objects.requireNonNull(loop);
  }

  ReplicationHost getHost() {
    return Objects.requireNonNull(host);
  }

  long toTrueTimeNs(long loopTimeNs) {
    return cluster.world.getTimeNs() - (getLoop().getNowNs() - loopTimeNs);
  }
}
