package io.tieline.protocol.link;

import java.util.ArrayDeque;

/**
 * Bounds the bytes that a subscriber has not yet read to about one bandwidth-delay product.
 *
 * <p>The publisher asks for credit four times per window, and the time until each answer measures
 * the queues on the path, socket buffers included. The window doubles per round trip while it is in
 * use and no queue forms, and shrinks if a queue stands for a whole interval.
 *
 * <p>A bottleneck releases answers one by one. Answers that arrive together were held up by a busy
 * processor or a retransmission, where a smaller window would only add delay, so they are allowed a
 * longer round trip.
 *
 * <p>A round trip that stays equally long for three intervals may be a longer path and no queue.
 * The window then drops to a fifth, without growth, until that either shortens the round trip or
 * shows that it is the new base.
 *
 * <p>Small frames can queue for seconds at a slow subscriber without filling the window. A long
 * queue therefore also shrinks a window that is not in use, down to four frames of their size.
 */
final class CreditWindow {
  private static final int MIN_WINDOW_BYTES = 4 << 10;
  private static final int MIN_WINDOW_FRAME_COUNT = 4;
  private static final int INITIAL_WINDOW_BYTES = 32 << 10;
  private static final long GROW_BELOW_DELAY_NS = 20_000_000L;
  private static final long TARGET_DELAY_NS = 30_000_000L;
  private static final long SHRINK_ABOVE_DELAY_NS = 45_000_000L;
  private static final long LONG_QUEUE_DELAY_NS = 500_000_000L;
  private static final long INTERVAL_NS = 300_000_000L;
  private static final long BURST_GAP_NS = 1_000_000L;
  private static final long BURST_ALLOWANCE_NS = 120_000_000L;
  private static final int PLATEAU_INTERVALS_BEFORE_PROBE = 3;
  private static final int MAX_CONGESTED_INTERVALS_AT_MINIMUM = 10;

  /** Without an answer for this long nothing is sent, so a one-way cut becomes silence. */
  private static final long MAX_UNANSWERED_NS = 2_000_000_000L;

  /** A round trip this far above the base has probably waited for a retransmission. */
  private static final long STALL_DELAY_NS = 150_000_000L;

  private static final long STALL_MEMORY_NS = 15_000_000_000L;

  /** On a shorter path, a stall is far more often a pause than a loss. */
  private static final long MIN_REMOTE_ROUND_TRIP_NS = 10_000_000L;

  private record Request(long id, long endBytes, long inFlightBytes, long sentNs) {}

  private final PublisherLimits limits;
  private final ArrayDeque<Request> requests = new ArrayDeque<>(4);
  private long windowBytes = INITIAL_WINDOW_BYTES;
  private long minWindowBytes = MIN_WINDOW_BYTES;
  private long averageFrameBytes;
  private long sentBytes;
  private long requestedBytes;
  private long creditedBytes;
  private long lastRequestId;
  private long nextRequestNs;

  private long baseRoundTripNs = Long.MAX_VALUE;
  private long intervalEndNs;
  private long lastAnswerNs;

  /** The answers of this interval that arrived with the previous one, less those that did not. */
  private int burstBalance;

  private long intervalMinRoundTripNs = Long.MAX_VALUE;
  private long intervalMaxInFlightBytes;

  // The latest run of congested intervals with about the same round trip, and its peak in flight.
  private long plateauRoundTripNs;
  private long plateauInFlightBytes;

  private int plateauIntervalCount;
  private boolean probing;
  private int congestedIntervalsAtMinimum;
  private int longQueueIntervalCount;

  private long lastStallNs = Long.MIN_VALUE;
  private long lossyUntilNs = Long.MIN_VALUE;

  CreditWindow(PublisherLimits limits) {
    this.limits = limits;
  }

  boolean hasCredit(long nowNs) {
    Request oldest = requests.peek();
    return oldest == null
        || (sentBytes - creditedBytes < windowBytes && nowNs - oldest.sentNs() < MAX_UNANSWERED_NS);
  }

  /** Returns how long the oldest request has been waiting. */
  long getUnansweredNs(long nowNs) {
    Request oldest = requests.peek();
    return oldest == null ? 0 : nowNs - oldest.sentNs();
  }

  /** Returns whether the oldest request has waited longer than a busy subscriber would need. */
  boolean isOverdue(long nowNs) {
    long roundTripNs = baseRoundTripNs == Long.MAX_VALUE ? 0 : baseRoundTripNs;
    return getUnansweredNs(nowNs) > roundTripNs + BURST_ALLOWANCE_NS;
  }

  /** Returns whether the connection has stalled repeatedly, and recently. */
  boolean isLossy(long nowNs) {
    return nowNs < lossyUntilNs;
  }

  int getFrameLimitBytes() {
    return (int) Math.min(Math.max(windowBytes, MIN_WINDOW_BYTES) / 4, 32 << 10);
  }

  /** Accounts for a frame, and returns the credit request that it must carry, or 0. */
  long addFrame(int frameBytes, long nowNs) {
    sentBytes += frameBytes;
    averageFrameBytes += (frameBytes - averageFrameBytes) / 4;
    if (sentBytes - requestedBytes < windowBytes / 4 && nowNs < nextRequestNs) {
      return 0;
    }
    requestedBytes = sentBytes;
    nextRequestNs = nowNs + limits.creditIntervalNs();
    requests.add(new Request(++lastRequestId, sentBytes, sentBytes - creditedBytes, nowNs));
    return lastRequestId;
  }

  /** Returns the shortest round trip of the present path. Valid once a request was answered. */
  long getBaseRoundTripNs() {
    return baseRoundTripNs;
  }

  /** Returns whether the credit answered a request. */
  boolean onCredit(long requestId, long nowNs) {
    Request answered = null;
    while (!requests.isEmpty() && requests.element().id() <= requestId) {
      answered = requests.remove();
    }
    if (answered == null) {
      return false;
    }
    long roundTripNs = nowNs - answered.sentNs();
    baseRoundTripNs = Math.min(baseRoundTripNs, roundTripNs);
    if (probing
        && isOnPlateau(roundTripNs)
        && answered.inFlightBytes() * 3 <= plateauInFlightBytes) {
      adoptLongerPath(roundTripNs);
    }
    if (roundTripNs > baseRoundTripNs + STALL_DELAY_NS
        && answered.sentNs() > lastStallNs
        && baseRoundTripNs >= MIN_REMOTE_ROUND_TRIP_NS) {
      lossyUntilNs = nowNs < lastStallNs + STALL_MEMORY_NS ? nowNs + STALL_MEMORY_NS : lossyUntilNs;
      lastStallNs = nowNs;
    }
    boolean inBurst = nowNs - lastAnswerNs < BURST_GAP_NS;
    lastAnswerNs = nowNs;
    burstBalance += inBurst ? 1 : -1;
    if (roundTripNs < getQueuelessRoundTripNs(inBurst) + GROW_BELOW_DELAY_NS
        && !probing
        && answered.inFlightBytes() >= windowBytes / 2) {
      setWindow(windowBytes + answered.endBytes() - creditedBytes);
    }
    creditedBytes = answered.endBytes();
    intervalMinRoundTripNs = Math.min(intervalMinRoundTripNs, roundTripNs);
    intervalMaxInFlightBytes = Math.max(intervalMaxInFlightBytes, answered.inFlightBytes());
    if (nowNs >= intervalEndNs) {
      endInterval(intervalMinRoundTripNs, intervalMaxInFlightBytes);
      intervalMinRoundTripNs = Long.MAX_VALUE;
      intervalMaxInFlightBytes = 0;
      burstBalance = 0;
      intervalEndNs = nowNs + INTERVAL_NS;
    }
    return true;
  }

  private long getQueuelessRoundTripNs(boolean inBurst) {
    return baseRoundTripNs + (inBurst ? BURST_ALLOWANCE_NS : 0);
  }

  private void setWindow(long bytes) {
    windowBytes = Math.max(minWindowBytes, Math.min(limits.maxWindowBytes(), bytes));
  }

  /** The minimum falls only with a long queue, and rises again with the size of the frames. */
  private void updateMinWindow(boolean hasLongQueue) {
    long bytes = Math.min(MIN_WINDOW_BYTES, MIN_WINDOW_FRAME_COUNT * averageFrameBytes);
    minWindowBytes = hasLongQueue ? bytes : Math.max(minWindowBytes, bytes);
    setWindow(windowBytes);
  }

  private boolean isOnPlateau(long roundTripNs) {
    return Math.abs(roundTripNs - plateauRoundTripNs) <= roundTripNs / 8;
  }

  /** Call this if sending less has not shortened the round trip. */
  private void adoptLongerPath(long roundTripNs) {
    baseRoundTripNs = roundTripNs;
    setWindow(Math.max(windowBytes, plateauInFlightBytes));
    probing = false;
  }

  private void endInterval(long roundTripNs, long inFlightBytes) {
    long queuelessNs = getQueuelessRoundTripNs(burstBalance >= 0);
    longQueueIntervalCount =
        roundTripNs > queuelessNs + LONG_QUEUE_DELAY_NS ? longQueueIntervalCount + 1 : 0;
    // A single pause of the subscriber lengthens only one interval's round trip.
    boolean hasLongQueue = longQueueIntervalCount > 1;
    updateMinWindow(hasLongQueue);
    if (roundTripNs <= baseRoundTripNs + SHRINK_ABOVE_DELAY_NS) {
      plateauRoundTripNs = 0;
      probing = false;
      congestedIntervalsAtMinimum = 0;
      return;
    }
    if (!isOnPlateau(roundTripNs)) {
      plateauRoundTripNs = roundTripNs;
      plateauInFlightBytes = 0;
      plateauIntervalCount = 0;
      probing = false;
    }
    plateauIntervalCount++;
    plateauInFlightBytes = Math.max(plateauInFlightBytes, inFlightBytes);
    congestedIntervalsAtMinimum += windowBytes == minWindowBytes ? 1 : 0;
    if (inFlightBytes * 3 <= plateauInFlightBytes
        || congestedIntervalsAtMinimum >= MAX_CONGESTED_INTERVALS_AT_MINIMUM) {
      adoptLongerPath(roundTripNs);
    } else if (plateauIntervalCount >= PLATEAU_INTERVALS_BEFORE_PROBE
        && inFlightBytes >= windowBytes / 2) {
      probing = true;
      setWindow(Math.min(windowBytes, plateauInFlightBytes / 5));
    } else if (hasLongQueue
        || (roundTripNs > queuelessNs + SHRINK_ABOVE_DELAY_NS
            && inFlightBytes >= windowBytes / 2)) {
      long targetNs = queuelessNs + TARGET_DELAY_NS;
      setWindow(Math.min(windowBytes, inFlightBytes) * targetNs / roundTripNs);
    }
  }
}
