package io.tieline.testkit.simulation.cluster;

import io.tieline.api.Application;
import io.tieline.engine.node.Node;
import io.tieline.grid.GridApplication;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.raft.ReplicationLimits;
import io.tieline.runtime.Peer;
import io.tieline.runtime.Role;
import io.tieline.runtime.disk.StorageException;
import io.tieline.testkit.runtime.SimulatedDisk;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.runtime.SimulatedWorld;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A production {@link Node} and its disk. */
public final class SimulatedNode extends SimulatedHost {
  private NodeInfo info;
  private Application application;
  private final SimulatedDisk disk;
  private final ReplicationLimits limits;
  private @Nullable Node node;
  private boolean removed;
  private final Map<String, Application> archivedVersions = new HashMap<>();

  SimulatedNode(
      SimulatedWorld world,
      String name,
      String site,
      Application application,
      SimulatedDisk disk,
      ReplicationLimits limits) {
    super(world, name, new Peer(name, site, Role.NODE));
    this.application = application;
    this.disk = disk;
    this.limits = limits;
    info = new NodeInfo(name, site, SimulatedWorld.getEndpoint(name), "http://" + name);
  }

  public NodeInfo getInfo() {
    return info;
  }

  /** Sets the address that later processes advertise; see {@link SimulatedWorld#addAlias}. */
  public void setInfo(NodeInfo info) {
    this.info = info;
  }

  /** Sets the application of later processes. */
  public void setApplication(Application application) {
    this.application = application;
  }

  /** Deletes the code of the application versions that earlier processes ran. */
  public void clearApplicationArchive() {
    archivedVersions.clear();
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  /** Returns the components of the latest process. */
  public Node getNode() {
    return Objects.requireNonNull(node, "the node was never started");
  }

  /** Takes the node out of {@link SimulatedCluster#listNodes}. Its process is left as it is. */
  public void markRemoved() {
    removed = true;
  }

  public boolean isRemoved() {
    return removed;
  }

  public boolean isReady() {
    return isRunning() && getNode().getReadinessProblem().isEmpty();
  }

  /** Ends the process without a sign to its peers, and loses unsynced writes. */
  public void losePower() {
    getLoop().crash(false);
    disk.losePower();
  }

  /** Like {@link #losePower}, but {@link #start} has no effect until {@link #restorePower}. */
  public void disconnectPower() {
    losePower();
    hasPower = false;
  }

  public void restorePower() {
    hasPower = true;
    start();
  }

  @Override
  void createComponents(SimulatedLoop process) {
    try {
      node = new Node(process, disk.attach(process), info, application, limits);
      archivedVersions.put(application.getVersion(), application);
      node.getPartitionHost().setApplicationArchive(archivedVersions::get);
      node.getEpochFence().setStopHandler(process::stopAfterFailure);
      if (application instanceof GridApplication) {
        // The grid's types never throw, so a stopped replica is a defect that must end the
        // simulation.
        node.getPartitionHost()
            .setFailureListener(failure ->
                process
                    .createTimer(() -> {
                      throw new IllegalStateException(
                          "a replica on " + getName() + " stopped", failure);
                    })
                    .scheduleBy(process.getNowNs()));
      }
    } catch (StorageException exception) {
      process.stopAfterFailure(exception);
    }
  }
}
