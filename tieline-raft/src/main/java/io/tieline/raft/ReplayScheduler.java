package io.tieline.raft;

import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Runs the replays of a node's replicas, one bounded step per callback, so that the node's own
 * heartbeats and acknowledgements continue. It also chooses the intervals between two checkpoints
 * that a follower replays as samples.
 */
final class ReplayScheduler {
  /**
   * A node replays one part in 2 to the power of this. Its first samples are closer together, so
   * that the code of a takeover is compiled soon after the start.
   */
  private static final int MAX_SAMPLE_SHIFT = 6;

  /** A restore in the background holds a second copy of its state. */
  private static final int MAX_BACKGROUND_STEP_COUNT = 2;

  /** Replicas that may have to serve come first, and of those the one that can serve soonest. */
  private static final Comparator<RaftGroup> ORDER =
      Comparator.<RaftGroup, Boolean>comparing(group -> !group.isElected())
          .thenComparing(group -> !group.mayLeadSoon())
          .thenComparing(group -> !group.election.isPreferredSuccessor())
          .thenComparingLong(group -> group.applier.getReplayBytes());

  /** Holds a checkpoint during one step. */
  private final StateBuffer buffer = new StateBuffer();

  private final EventLoop loop;
  private final Timer timer;
  private final Set<RaftGroup> groups = new LinkedHashSet<>();
  private final Set<RaftGroup> waitingLeaders = new LinkedHashSet<>();
  private int backgroundStepCount;
  private int sampleShift;
  private long bytesUntilSample;

  ReplayScheduler(EventLoop loop) {
    this.loop = loop;
    timer = loop.createTimer(this::runStep);
  }

  /** Calls {@link LogApplier#runReplayStep} for as long as {@link LogApplier#needsReplay} holds. */
  void requestReplay(RaftGroup group) {
    if (group.applier.needsReplay()) {
      groups.add(group);
      timer.scheduleBy(loop.getNowNs());
    }
  }

  /**
   * Returns whether a new leader may start to serve, and otherwise requests its cycle later. The
   * backlog that it then receives would starve the replays of the node's other new leaders.
   */
  boolean admitServing(RaftGroup group) {
    if (!group.applier.replaysInParallel() || !hasReplayingLeader()) {
      return true;
    }
    waitingLeaders.add(group);
    return false;
  }

  private boolean hasReplayingLeader() {
    return groups.stream().anyMatch(group -> group.isElected() && group.applier.needsReplay());
  }

  /** Returns whether to replay an interval of {@code byteCount} bytes rather than skip it. */
  boolean admitSample(long byteCount) {
    bytesUntilSample -= byteCount;
    if (bytesUntilSample > 0 || !groups.isEmpty()) {
      return false;
    }
    sampleShift = Math.min(sampleShift + 1, loop.varyConstant(MAX_SAMPLE_SHIFT, 0, 2));
    // The random part keeps the samples from always falling on the same group.
    long meanBytes = byteCount << sampleShift;
    bytesUntilSample = meanBytes / 2 + loop.getRandom().nextLong(meanBytes + 1);
    return true;
  }

  private boolean joinsStep(RaftGroup group, List<RaftGroup> selected) {
    if (group.applier.findRestorePoint() != null
        && !group.applier.isTakingOver()
        && backgroundStepCount >= MAX_BACKGROUND_STEP_COUNT) {
      return false;
    }
    return selected.isEmpty()
        || (group.applier.replaysInParallel()
            && selected.getFirst().applier.replaysInParallel()
            && selected.size() < loop.getParallelism());
  }

  private boolean tryStartBackgroundStep(RaftGroup group) {
    boolean started =
        group.applier.tryStartBackgroundStep(() -> {
          backgroundStepCount--;
          timer.scheduleBy(loop.getNowNs());
          group.requestCycle();
        });
    backgroundStepCount += started ? 1 : 0;
    return started;
  }

  private void runStep() {
    // Otherwise one late heartbeat causes so much work that this node's followers replay too.
    groups.removeIf(group -> group.isStopped() || !group.applier.needsReplay());
    List<RaftGroup> candidates = new ArrayList<>(groups);
    candidates.sort(ORDER);
    List<RaftGroup> selected = new ArrayList<>();
    List<Runnable> steps = new ArrayList<>();
    for (RaftGroup group : candidates) {
      if (!group.applier.isWaitingForBackground()
          && joinsStep(group, selected)
          && !tryStartBackgroundStep(group)) {
        StateBuffer stepBuffer = steps.isEmpty() ? buffer : new StateBuffer();
        selected.add(group);
        steps.add(() -> group.applier.runReplayStep(stepBuffer));
      }
    }
    loop.runInParallel(steps);
    for (RaftGroup group : selected) {
      timer.scheduleBy(loop.getNowNs());
      if (!group.applier.needsReplay()) {
        groups.remove(group);
        group.requestCycle();
      }
    }
    if (!hasReplayingLeader()) {
      waitingLeaders.forEach(RaftGroup::requestCycle);
      waitingLeaders.clear();
    }
  }
}
