package io.tieline.protocol.link;

import java.util.ArrayDeque;

/**
 * Bounds the bytes that a subscriber has not yet read to about one bandwidth-delay product.
 *
 * <p>The publisher asks for credit four times per window, and the time until each answer measures
 * the queues on the path, socket buffers included. The window doubles per round trip while it is in
 * use and no queue forms. It shrinks only if a queue stands for a whole interval, so that one
 * retransmission does not count as congestion.
 */
final class CreditWindow {
  private static final int MIN_WINDOW_BYTES = 4 << 10;
  private static final int INITIAL_WINDOW_BYTES = 32 << 10;
  private static final long GROW_BELOW_DELAY_NS = 20_000_000L;
  private static final long TARGET_DELAY_NS = 30_000_000L;
  private static final long SHRINK_ABOVE_DELAY_NS = 45_000_000L;
  private static final long INTERVAL_NS = 300_000_000L;
  private static final long BURST_NS = 5_000_000L;
  private static final int MAX_CONGESTED_INTERVALS_AT_MINIMUM = 10;

  /** Without an answer for this long nothing is sent, so a one-way cut becomes silence. */
  private static final long MAX_UNANSWERED_NS = 2_000_000_000L;

  private record Request(long id, long endBytes, long inFlightBytes, long sentNs) {}

  private record Sample(long roundTripNs, long inFlightBytes) {}

  private static final Sample NO_SAMPLE = new Sample(Long.MAX_VALUE, 0);

  private final PublisherLimits limits;
  private final ArrayDeque<Request> requests = new ArrayDeque<>(4);
  private long windowBytes = INITIAL_WINDOW_BYTES;
  private long sentBytes;
  private long requestedBytes;
  private long creditedBytes;
  private long lastRequestId;
  private long nextRequestNs;

  private long baseRoundTripNs = Long.MAX_VALUE;
  private long intervalEndNs;
  private long burstStartNs;
  private long burstRoundTripNs;
  private Sample fastestOfInterval = NO_SAMPLE;

  /** The first of the latest run of congested intervals with about the same round trip. */
  private Sample plateau = NO_SAMPLE;

  private int congestedIntervalsAtMinimum;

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

  int getFrameLimitBytes() {
    return (int) Math.min(windowBytes / 4, 32 << 10);
  }

  /** Accounts for a frame, and returns the credit request that it must carry, or 0. */
  long addFrame(int frameBytes, long nowNs) {
    sentBytes += frameBytes;
    if (sentBytes - requestedBytes < windowBytes / 4 && nowNs < nextRequestNs) {
      return 0;
    }
    requestedBytes = sentBytes;
    nextRequestNs = nowNs + limits.creditIntervalNs();
    requests.add(new Request(++lastRequestId, sentBytes, sentBytes - creditedBytes, nowNs));
    return lastRequestId;
  }

  void onCredit(long requestId, long nowNs) {
    Request answered = null;
    while (!requests.isEmpty() && requests.element().id() <= requestId) {
      answered = requests.remove();
    }
    if (answered == null) {
      return;
    }
    long roundTripNs = nowNs - answered.sentNs();
    baseRoundTripNs = Math.min(baseRoundTripNs, roundTripNs);
    if (roundTripNs - baseRoundTripNs < GROW_BELOW_DELAY_NS
        && answered.inFlightBytes() >= windowBytes / 2) {
      windowBytes =
          Math.min(limits.maxWindowBytes(), windowBytes + answered.endBytes() - creditedBytes);
    }
    creditedBytes = answered.endBytes();
    addSample(new Sample(roundTripNs, answered.inFlightBytes()), nowNs);
  }

  private void addSample(Sample sample, long nowNs) {
    if (nowNs - burstStartNs > BURST_NS) {
      burstStartNs = nowNs;
      burstRoundTripNs = sample.roundTripNs();
      if (nowNs >= intervalEndNs) {
        endInterval(fastestOfInterval);
        fastestOfInterval = NO_SAMPLE;
        intervalEndNs = nowNs + INTERVAL_NS;
      }
    }
    if (burstRoundTripNs - sample.roundTripNs() > SHRINK_ABOVE_DELAY_NS) {
      // A queue releases answers one by one. These waited behind a retransmission or a pause.
      fastestOfInterval = NO_SAMPLE;
      intervalEndNs = nowNs + INTERVAL_NS;
    } else if (sample.roundTripNs() < fastestOfInterval.roundTripNs()) {
      fastestOfInterval = sample;
    }
  }

  private void endInterval(Sample fastest) {
    long roundTripNs = fastest.roundTripNs();
    if (fastest == NO_SAMPLE || roundTripNs - baseRoundTripNs <= SHRINK_ABOVE_DELAY_NS) {
      plateau = NO_SAMPLE;
      congestedIntervalsAtMinimum = 0;
      return;
    }
    if (Math.abs(roundTripNs - plateau.roundTripNs()) > roundTripNs / 8) {
      plateau = fastest;
    }
    congestedIntervalsAtMinimum += windowBytes == MIN_WINDOW_BYTES ? 1 : 0;
    if (fastest.inFlightBytes() * 3 <= plateau.inFlightBytes()
        || congestedIntervalsAtMinimum >= MAX_CONGESTED_INTERVALS_AT_MINIMUM) {
      // Sending less did not shorten the round trip: the path itself has become longer.
      baseRoundTripNs = roundTripNs;
      windowBytes =
          Math.max(windowBytes, Math.min(limits.maxWindowBytes(), plateau.inFlightBytes()));
      return;
    }
    long productBytes = fastest.inFlightBytes() * (baseRoundTripNs + TARGET_DELAY_NS) / roundTripNs;
    windowBytes = Math.max(MIN_WINDOW_BYTES, Math.min(windowBytes, productBytes));
  }
}
