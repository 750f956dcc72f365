package io.tieline.testkit.runtime;

/**
 * One direction of the path between two processes.
 *
 * @param jitterNs a random extra delay, which reorders the frames of different connections
 * @param lossProbability the chance that a frame waits for a retransmission; 1 blocks the path
 * @param bitsPerSecond the bandwidth that the path's connections share; 0 for no cap
 */
public record PathConditions(
    long delayNs, long jitterNs, double lossProbability, long bitsPerSecond) {
  public static final PathConditions LOOPBACK = new PathConditions(10_000, 0, 0, 0);
  public static final PathConditions LOCAL = new PathConditions(200_000, 200_000, 0, 0);
  public static final PathConditions BLOCKED = new PathConditions(0, 0, 1, 0);

  public static PathConditions withDelay(long delayNs) {
    return new PathConditions(delayNs, delayNs / 20, 0, 0);
  }

  public boolean isBlocked() {
    return lossProbability >= 1;
  }
}
