package io.tieline.raft;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** A running measurement of one voter's round trips to the others, with one request per tick. */
final class LatencyProbe {
  static final int SAMPLE_COUNT = 12;

  /** The value of a latency that has too few samples, or no quorum. */
  static final long UNKNOWN = Long.MAX_VALUE;

  /** The upper quartile counts, so that a lossy path is slow although most requests pass. */
  private static final int HIGH_SAMPLE_COUNT = SAMPLE_COUNT / 4 + 1;

  private static final int MAX_UNANSWERED_COUNT = 64;

  private static final class Target {
    final SampleWindow roundTrips = new SampleWindow(SAMPLE_COUNT);
    final ArrayDeque<Long> unansweredTimesNs = new ArrayDeque<>();
    long lastRoundTripNs;
    long reportedLatencyNs = UNKNOWN;
  }

  private final RaftGroup group;
  private final HostContext context;
  private final Map<String, Target> targets = new HashMap<>();
  private int sampleCount;

  LatencyProbe(RaftGroup group) {
    this.group = group;
    context = group.context;
  }

  void onTick(boolean requestsReport) {
    List<String> voters = group.getVoters();
    targets.keySet().retainAll(voters);
    sampleCount++;
    for (String name : voters) {
      if (!name.equals(context.nodeName)) {
        Target target = targets.computeIfAbsent(name, key -> new Target());
        target.roundTrips.addSample(Math.max(target.lastRoundTripNs, getUnansweredNs(name)));
        if (target.unansweredTimesNs.size() < MAX_UNANSWERED_COUNT) {
          target.unansweredTimesNs.add(context.clock.getTimeNs());
        }
        group.send(
            context.network.getChannel(name),
            new Message.Probe(context.clock.getTimeNs(), requestsReport));
      }
    }
  }

  void onResponse(String name, Message.ProbeResponse response) {
    Target target = targets.get(name);
    if (target != null
        && target.unansweredTimesNs.removeIf(timeNs -> timeNs <= response.sendTimeNs())) {
      target.lastRoundTripNs =
          context.clock.getTimeNs() - response.sendTimeNs() + response.syncLatencyNs();
      target.reportedLatencyNs = response.quorumLatencyNs();
    }
  }

  /** Returns the upper quartile of the round trips to {@code name}. */
  long getRoundTripNs(String name) {
    Target target = targets.get(name);
    return target == null ? 0 : target.roundTrips.getHighestNs(HIGH_SAMPLE_COUNT);
  }

  /**
   * Returns the age of the oldest request that {@code name} has not answered; 0 if there is none.
   */
  long getUnansweredNs(String name) {
    Target target = targets.get(name);
    return target == null || target.unansweredTimesNs.isEmpty()
        ? 0
        : context.clock.getTimeNs() - target.unansweredTimesNs.element();
  }

  /**
   * Returns how long this voter would take to store an entry on a majority without {@code
   * excludedName}.
   */
  long getQuorumLatencyNs(String excludedName, int minSampleCount) {
    return sampleCount < minSampleCount
        ? UNKNOWN
        : Math.max(
            context.health.getSyncLatencyNs(),
            selectLowestNs(
                targets.entrySet().stream()
                    .filter(entry -> !entry.getKey().equals(excludedName))
                    .mapToLong(entry -> getRoundTripNs(entry.getKey())),
                getMajority() - 1));
  }

  /**
   * Returns the quorum latency that a majority, all of them other voters, have reported at most.
   */
  long getReportedLatencyNs() {
    return selectLowestNs(
        targets.values().stream()
            .mapToLong(target ->
                target.unansweredTimesNs.size() < 2 * SAMPLE_COUNT
                    ? target.reportedLatencyNs
                    : UNKNOWN),
        getMajority());
  }

  private int getMajority() {
    return (targets.size() + 1) / 2 + 1;
  }

  private static long selectLowestNs(LongStream latenciesNs, int count) {
    return latenciesNs.sorted().skip(Math.max(0, count - 1)).findFirst().orElse(UNKNOWN);
  }
}
