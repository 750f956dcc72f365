package io.tieline.devtools.emulator;

import io.tieline.devtools.emulator.NetworkState.Conditions;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/** One direction of a route. Thread-safe. */
final class EmulatedPath {
  private static final int PACKET_PAYLOAD_BYTES = 1448;
  private static final int PACKET_HEADER_BYTES = 52;
  private static final long MIN_RETRANSMISSION_NS = 200_000_000;
  private static final int MAX_RETRANSMISSION_COUNT = 6;

  private final String fromNode;
  private final String fromSite;
  private final String toNode;
  private final String toSite;
  private final AtomicLong idleTimeNs;
  private final AtomicLong nodeIdleTimeNs;
  private final EmulatorCounters counters;
  private volatile Conditions conditions = Conditions.NONE;
  private volatile NetworkState.NodeConditions nodeConditions;
  private volatile boolean blocked;
  private volatile boolean wasBlocked;

  /**
   * All paths from one site to another share {@code idleTimeNs}, the time at which a capped link
   * has sent its backlog. All paths from one node share {@code nodeIdleTimeNs}.
   */
  EmulatedPath(
      String fromNode,
      String fromSite,
      String toNode,
      String toSite,
      AtomicLong idleTimeNs,
      AtomicLong nodeIdleTimeNs,
      EmulatorCounters counters) {
    this.fromNode = fromNode;
    this.fromSite = fromSite;
    this.toNode = toNode;
    this.toSite = toSite;
    this.idleTimeNs = idleTimeNs;
    this.nodeIdleTimeNs = nodeIdleTimeNs;
    this.counters = counters;
    nodeConditions = NetworkState.NodeConditions.createEmpty(fromNode);
  }

  void update(NetworkState state) {
    conditions = state.findConditions(fromSite, toSite);
    nodeConditions = state.findNodeConditions(fromNode);
    blocked = getLossProbability() >= 1 || state.isBlocked(fromNode, fromSite, toNode, toSite);
    if (blocked) {
      wasBlocked = true;
    }
  }

  boolean isBlocked() {
    return blocked;
  }

  long getDelayNs() {
    return (long) (conditions.roundTripMs() * 500_000 + nodeConditions.delayMs() * 1_000_000);
  }

  /** Returns how much one connection may send before the others get a turn. */
  int getSliceBytes() {
    return Math.min(getSliceBytes(conditions.mbitS()), getSliceBytes(nodeConditions.mbitS()));
  }

  private static int getSliceBytes(double mbitS) {
    return mbitS == 0 ? Integer.MAX_VALUE : (int) Math.max(PACKET_PAYLOAD_BYTES, mbitS * 500);
  }

  /** Reserves bandwidth and returns when the last byte leaves. */
  long reserveBandwidth(int byteCount, long nowNs) {
    return Math.max(
        reserveLink(nodeIdleTimeNs, nodeConditions.mbitS(), byteCount, nowNs),
        reserveLink(idleTimeNs, conditions.mbitS(), byteCount, nowNs));
  }

  private static long reserveLink(AtomicLong idleTimeNs, double mbitS, int byteCount, long nowNs) {
    if (mbitS == 0) {
      return nowNs;
    }
    long durationNs =
        (long) ((byteCount + (long) PACKET_HEADER_BYTES * countPackets(byteCount)) * 8_000 / mbitS);
    return idleTimeNs.updateAndGet(idleNs -> Math.max(idleNs, nowNs) + durationNs);
  }

  /**
   * Returns the delay that loss adds: a tail loss probe after two round trips, then timeouts that
   * double.
   */
  long drawLossDelayNs(int byteCount) {
    double lossProbability = getLossProbability();
    ThreadLocalRandom random = ThreadLocalRandom.current();
    if (lossProbability == 0
        || random.nextDouble() < Math.pow(1 - lossProbability, countPackets(byteCount))) {
      return 0;
    }
    long delayNs = 4 * getDelayNs() + 2_000_000;
    for (int count = 0;
        count < MAX_RETRANSMISSION_COUNT && random.nextDouble() < lossProbability;
        count++) {
      delayNs += (MIN_RETRANSMISSION_NS + 2 * getDelayNs()) << count;
    }
    return delayNs;
  }

  void recordDelivery(int byteCount) {
    if (!fromSite.equals(toSite)) {
      counters.addCrossSiteBytes(byteCount, wasBlocked);
    }
  }

  private double getLossProbability() {
    return 1 - (1 - conditions.lossPercent() / 100) * (1 - nodeConditions.lossPercent() / 100);
  }

  private static int countPackets(int byteCount) {
    return Math.ceilDiv(byteCount, PACKET_PAYLOAD_BYTES);
  }
}
