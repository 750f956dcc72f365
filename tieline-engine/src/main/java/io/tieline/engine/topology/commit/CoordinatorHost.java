package io.tieline.engine.topology.commit;

import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.partition.change.ChangeStatus;
import io.tieline.engine.partition.change.ChangeStatus.Phase;
import io.tieline.engine.partition.change.Verification;
import io.tieline.engine.partition.replica.ChangeState;
import io.tieline.engine.partition.replica.PartitionState;
import io.tieline.engine.topology.client.PartitionClient;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Runs the coordinators of this node's partitions, and activates their edits on request. */
public final class CoordinatorHost {
  /**
   * Request: the id of a site's first edited partition, the change, a milestone. It says that all
   * transfers between sites are committed. Reply: the status, whether the site has the milestone.
   */
  public static final String COMPLETE_SITE_METHOD = "topology.complete-site";

  /**
   * Request: a partition id, the change, the epoch of the catalog that has published it. Reply: the
   * status, once the edit is activated or after a timeout.
   */
  public static final String ACTIVATE_METHOD = "topology.activate";

  private static final long RETRY_DELAY_NS = 100_000_000;

  /**
   * A large edit removes and adds many sources on the event loop. This is longer than its commit,
   * so that a node's other partitions are served between two of them.
   */
  private static final long ACTIVATION_INTERVAL_NS = 30_000_000;

  /** A coordinator from before a takeover may be waiting for nodes that are lost. */
  private record RunKey(int partitionId, long changeId, long epochSum) {}

  private final EventLoop loop;
  private final PartitionHost host;
  private final PartitionClient partitions;
  private final PhaseWaiter phaseWaiter;
  private final Timer checkTimer;
  private final Set<RunKey> changeRuns = new HashSet<>();
  private final Map<RunKey, SiteCoordinator> siteRuns = new HashMap<>();

  /** By partition id: the sealed change whose activation has been requested. */
  private final Map<Integer, ChangeStatus> dueActivations = new HashMap<>();

  /**
   * By partition id: the last prepared change for whose site coordinator this node has connected.
   */
  private final Map<Integer, ChangeStatus> connectedChanges = new HashMap<>();

  private long nextActivationNs = Long.MIN_VALUE;

  public CoordinatorHost(PartitionHost host, PartitionClient partitions, PhaseWaiter phaseWaiter) {
    this.host = host;
    this.partitions = partitions;
    this.phaseWaiter = phaseWaiter;
    loop = partitions.getAdmin().getLoop();
    checkTimer = loop.createTimer(this::checkPartitions);
  }

  /** Call this when the map, this node's ownership or the status of a change has changed. */
  public void checkPartitions() {
    for (int partitionId : host.listPartitionIds()) {
      PartitionState state = host.findOwnedState(partitionId);
      if (state != null && state.getChange().getStatus().phase() == Phase.PREPARED) {
        connectEarly(partitionId, state.getChange());
      }
      if (state == null || !state.getChange().getStatus().isInProgress()) {
        dueActivations.remove(partitionId);
        continue;
      }
      // After a failure, the next check starts another coordinator.
      checkTimer.scheduleBy(loop.getNowNs() + RETRY_DELAY_NS);
      ChangeState change = state.getChange();
      ChangeStatus status = change.getStatus();
      if (status.coordinatorId() == partitionId) {
        startChangeCoordinator(partitionId, change);
      }
      if (!change.getSchedule().partitionIds().isEmpty()
          && !status.phase().isBefore(Phase.DELEGATED)
          && status.phase().isBefore(Phase.SITE_RELEASED)) {
        startSiteCoordinator(partitionId, change);
      }
      activateIfDue(partitionId, change);
    }
  }

  /** Implements {@link #COMPLETE_SITE_METHOD}. */
  public CompletableFuture<WireWriter> completeSite(
      int partitionId, PartitionState state, WireReader request) {
    ChangeStatus requested = ChangeStatus.read(request);
    SiteCoordinator.Milestone milestone = request.readEnum(SiteCoordinator.Milestone.values());
    ChangeState change = state.getChange();
    ChangeStatus status = change.getStatus();
    boolean isComplete = status.hasReached(requested.withPhase(Phase.SITE_RELEASED));
    if (!isComplete && status.hasReached(requested)) {
      startSiteCoordinator(partitionId, change);
    }
    SiteCoordinator coordinator = siteRuns.get(createRunKey(partitionId, change));
    CompletableFuture<Boolean> isReached =
        isComplete || coordinator == null || !status.isSameChange(requested)
            ? CompletableFuture.completedFuture(isComplete)
            : coordinator.waitForMilestone(milestone, PhaseWaiter.TIMEOUT_NS);
    return isReached.thenApply(reached -> status.write(new WireWriter()).writeBoolean(reached));
  }

  /** Implements {@link #ACTIVATE_METHOD}. */
  public CompletableFuture<WireWriter> activateEdit(
      int partitionId, PartitionState state, WireReader request) {
    ChangeStatus requested = ChangeStatus.read(request);
    if (request.readVarLong() == partitions.getMap().getHomeSite(partitionId).epoch().number()) {
      dueActivations.put(partitionId, requested.withPhase(Phase.SEALED));
      activateIfDue(partitionId, state.getChange());
    }
    CompletableFuture<WireWriter> reply = new CompletableFuture<>();
    phaseWaiter.waitForPhase(
        partitionId,
        requested.withPhase(Phase.ACTIVATED),
        () -> reply.complete(state.getChange().getStatus().write(new WireWriter())));
    return reply;
  }

  private void activateIfDue(int partitionId, ChangeState change) {
    if (!change.getStatus().equals(dueActivations.get(partitionId))
        && !hasMissedActivation(partitionId, change)) {
      return;
    }
    if (change.isEditSmall()) {
      host.activateChange(partitionId);
    } else if (loop.getNowNs() >= nextActivationNs) {
      nextActivationNs = loop.getNowNs() + ACTIVATION_INTERVAL_NS;
      host.activateChange(partitionId);
    } else {
      checkTimer.scheduleBy(nextActivationNs);
    }
  }

  /** A restore or a rollback can leave an edit sealed whose site's coordinator has finished. */
  private boolean hasMissedActivation(int partitionId, ChangeState change) {
    SiteMap site = partitions.getMap().getHomeSite(partitionId);
    long version = change.getStatus().version();
    return change.getStatus().phase() == Phase.SEALED
        && site.topologyVersion() >= version
        && (site.topologyVersion() > version
            || site.topologyStable()
            || change.getVerification() != Verification.VERIFIED);
  }

  private void connectEarly(int partitionId, ChangeState change) {
    if (!change.getSchedule().partitionIds().isEmpty()
        && !change.getStatus().equals(connectedChanges.put(partitionId, change.getStatus()))) {
      SiteCoordinator.connectToParticipants(
          partitions, change.getSchedule(), PartitionInfo.getSiteIndex(partitionId));
    }
  }

  private void startChangeCoordinator(int partitionId, ChangeState change) {
    RunKey key = createRunKey(partitionId, change);
    if (changeRuns.add(key)) {
      ChangeSteps steps = new ChangeSteps(partitions, change.getStatus());
      watchRun(
          steps,
          "in all sites",
          new ChangeCoordinator(steps, change.getSchedule()).completeChange(),
          () -> changeRuns.remove(key));
    }
  }

  /**
   * The scope keeps a coordinator that has failed from polling other sites beside its successor.
   */
  @SuppressWarnings("FutureReturnValueIgnored")
  private void startSiteCoordinator(int partitionId, ChangeState change) {
    RunKey key = createRunKey(partitionId, change);
    if (siteRuns.containsKey(key)) {
      return;
    }
    partitions
        .getAdmin()
        .runInScope(scoped -> {
          ChangeSteps steps = new ChangeSteps(partitions.withAdmin(scoped), change.getStatus());
          SiteCoordinator coordinator =
              new SiteCoordinator(
                  steps, change.getSchedule(), PartitionInfo.getSiteIndex(partitionId));
          siteRuns.put(key, coordinator);
          watchRun(
              steps,
              "in site " + partitions.getMap().getHomeSite(partitionId).name(),
              coordinator.getCompletion(),
              () -> siteRuns.remove(key));
          return coordinator
              .getCompletion()
              .thenCompose(ignored -> coordinator.getArrivalRelease());
        });
  }

  private RunKey createRunKey(int partitionId, ChangeState change) {
    return new RunKey(
        partitionId,
        change.getStatus().changeId(),
        partitions.getMap().getSites().stream().mapToLong(site -> site.epoch().number()).sum());
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void watchRun(
      ChangeSteps steps, String scope, CompletableFuture<?> run, Runnable remover) {
    String subject = "topology change " + steps.getVersion();
    run.whenComplete((result, failure) -> {
      remover.run();
      if (failure == null) {
        loop.getLog().logInfo(subject + " is complete " + scope + "; " + steps.describeTimes());
      } else {
        loop.getLog()
            .logWarning(
                subject + " is delayed: " + AdminClient.unwrapFailure(failure).getMessage());
      }
    });
  }
}
