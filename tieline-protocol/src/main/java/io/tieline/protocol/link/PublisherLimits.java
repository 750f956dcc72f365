package io.tieline.protocol.link;

/**
 * How one class of subscribers is served.
 *
 * @param framesPerSecond the budget that all of the class's connections share
 * @param dedicatedFramesPerSecond the same on a dedicated relay, which has no other work. It falls
 *     to half as the event loop gets busy or late
 * @param dedicatedBulkIntervalNs how long after a connection's last frame a dedicated relay sends
 *     one that has no {@link LinkCache#isUrgent urgent} row
 * @param maxFlushIntervalNs the longest wait for a frame, which overrides the budget
 * @param proofIntervalNs the shortest time between two renewals of a stream's proofs
 * @param creditIntervalNs the time between two credit requests when little is sent
 * @param timeoutNs the time without credit after which the connection is closed
 */
record PublisherLimits(
    int framesPerSecond,
    int dedicatedFramesPerSecond,
    long dedicatedBulkIntervalNs,
    long maxFlushIntervalNs,
    long proofIntervalNs,
    long creditIntervalNs,
    long timeoutNs,
    int maxWindowBytes) {
  static final PublisherLimits NODES =
      new PublisherLimits(
          1_000,
          2_000,
          30_000_000L,
          20_000_000L,
          20_000_000L,
          100_000_000L,
          10_000_000_000L,
          4 << 20);
  static final PublisherLimits CLIENTS =
      new PublisherLimits(
          400, 3_000, 0, 40_000_000L, 40_000_000L, 500_000_000L, 120_000_000_000L, 192 << 10);
}
