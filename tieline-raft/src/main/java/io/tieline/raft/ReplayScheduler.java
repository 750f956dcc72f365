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

  private void runStep() {
    // Otherwise one late heartbeat causes so much work that this node's followers replay too.
    groups.removeIf(group -> group.isStopped() || !group.applier.needsReplay());
    List<RaftGroup> selected = new ArrayList<>(groups);
    selected.sort(ORDER);
    List<Runnable> steps = new ArrayList<>();
    for (RaftGroup group : selected) {
      if (steps.isEmpty()
          || (group.applier.replaysInParallel()
              && selected.getFirst().applier.replaysInParallel()
              && steps.size() < loop.getParallelism())) {
        StateBuffer stepBuffer = steps.isEmpty() ? buffer : new StateBuffer();
        steps.add(() -> group.applier.runReplayStep(stepBuffer));
      }
    }
    loop.runInParallel(steps);
    for (RaftGroup group : selected) {
      if (group.applier.needsReplay()) {
        timer.scheduleBy(loop.getNowNs());
      } else {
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
