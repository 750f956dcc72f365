package io.tieline.engine.catalog;

import io.tieline.raft.Replica;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Before a shutdown, gives each group that this node leads to another voter, in rotation. */
final class LeadershipHandover {
  private static final long POLL_INTERVAL_NS = 10_000_000;

  private static final int MAX_POLL_COUNT = 300;

  /**
   * Two stopping nodes would otherwise pass a group back and forth, and its owner time would stand
   * still.
   */
  private static final int MAX_HANDOVER_COUNT = 2;

  private final Map<Integer, Integer> handoverCounts = new HashMap<>();
  private final EventLoop loop;
  private final String nodeName;
  private final Supplier<List<Replica>> replicas;
  private final Runnable callback;
  private final Timer timer;
  private List<Replica> previousLeaders = List.of();
  private int pollCount;

  /** Starts the handover. {@code callback} runs once this node leads no group, or after 3 s. */
  LeadershipHandover(
      EventLoop loop, String nodeName, Supplier<List<Replica>> replicas, Runnable callback) {
    this.loop = loop;
    this.nodeName = nodeName;
    this.replicas = replicas;
    this.callback = callback;
    timer = loop.createTimer(this::pollGroups);
    timer.scheduleBy(loop.getNowNs());
  }

  private void pollGroups() {
    previousLeaders.stream()
        .filter(replica -> !replica.isLeader())
        .forEach(replica -> handoverCounts.merge(replica.getGroupId(), 1, Integer::sum));
    List<Replica> leaders =
        replicas.get().stream()
            .filter(replica -> replica.isLeader() && replica.getVoters().size() > 1)
            .filter(replica ->
                handoverCounts.getOrDefault(replica.getGroupId(), 0) < MAX_HANDOVER_COUNT)
            .toList();
    previousLeaders = leaders;
    if (leaders.isEmpty() || pollCount == MAX_POLL_COUNT) {
      callback.run();
      return;
    }
    // A replica ignores the request while a transfer runs, and if the target is not caught up.
    for (Replica leader : leaders) {
      List<String> others =
          leader.getVoters().stream().filter(name -> !name.equals(nodeName)).toList();
      leader.transferLeadership(others.get((leader.getGroupId() + pollCount) % others.size()));
    }
    pollCount++;
    timer.scheduleBy(loop.getNowNs() + POLL_INTERVAL_NS);
  }
}
