package io.tieline.protocol.ingest;

/**
 * The limits of an {@link IngestRouter}.
 *
 * @param maxBufferedEvents the limit on events without a result; each takes about 30 bytes
 * @param minLingerNs the shortest time between two rounds of frames. The first event after an idle
 *     period is sent at once. From 5 ms on, it is rounded to a multiple of 5 ms
 * @param framesPerSecond the frame budget; the linger grows with the number of nodes to keep it
 */
public record RouterOptions(int maxBufferedEvents, long minLingerNs, int framesPerSecond) {
  public static final RouterOptions DEFAULT = new RouterOptions(2_000_000, 5_000_000, 600);

  public RouterOptions {
    if (maxBufferedEvents < 16 || minLingerNs <= 0 || framesPerSecond <= 0) {
      throw new IllegalArgumentException(
          "expected maxBufferedEvents >= 16, minLingerNs > 0 and framesPerSecond > 0, got "
              + maxBufferedEvents
              + ", "
              + minLingerNs
              + " and "
              + framesPerSecond);
    }
  }
}
