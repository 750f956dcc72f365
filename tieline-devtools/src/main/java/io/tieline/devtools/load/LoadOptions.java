package io.tieline.devtools.load;

import io.tieline.formats.EventFormat;
import io.tieline.grid.topology.Topology;
import org.jspecify.annotations.Nullable;

/**
 * What traffic to send.
 *
 * @param topology the whole grid, also for a shard
 * @param readingsPerSecond the rate of current readings over the whole grid; late ones and
 *     duplicates are extra
 * @param burst whether all meters report within {@link #BURST_SPREAD_NS} of the same instant
 * @param gatewaysPerSite each gateway has its own thread and client; 0 for as many as the rate
 *     needs
 * @param httpFormat the format in which gateways post over HTTP; null for the Java client
 */
public record LoadOptions(
    Topology topology,
    double readingsPerSecond,
    long seed,
    Shard shard,
    boolean burst,
    int gatewaysPerSite,
    GatewayOptions gatewayOptions,
    SequenceMode sequenceMode,
    @Nullable EventFormat httpFormat) {
  public static final long BURST_SPREAD_NS = 200_000_000;

  private static final double READINGS_PER_SECOND_PER_GATEWAY = 1_500_000;

  /** Each reading of a meter needs its own millisecond, with room for skipped and late ones. */
  private static final int MAX_TIMESTAMPS_PER_SECOND_PER_METER = 500;

  public LoadOptions {
    if (!(readingsPerSecond >= 1 && readingsPerSecond <= 1e9) || gatewaysPerSite < 0) {
      throw new IllegalArgumentException(
          "expected a rate from 1 to 1e9 and no negative gateway count, got "
              + readingsPerSecond
              + " and "
              + gatewaysPerSite);
    }
    if (sequenceMode != SequenceMode.COUNTER
        && readingsPerSecond
            > (double) MAX_TIMESTAMPS_PER_SECOND_PER_METER * topology.countMeters()) {
      throw new IllegalArgumentException(
          "timestamps as sequences allow "
              + MAX_TIMESTAMPS_PER_SECOND_PER_METER
              + " readings per second and meter, got a rate of "
              + readingsPerSecond
              + " for "
              + topology.countMeters()
              + " meters");
    }
    if (gatewaysPerSite == 0) {
      double peakRate =
          burst
              ? Math.max(readingsPerSecond, topology.countMeters() * 1e9 / BURST_SPREAD_NS)
              : readingsPerSecond;
      gatewaysPerSite =
          (int)
              Math.ceil(
                  peakRate
                      / Math.max(topology.listSites().size(), shard.count())
                      / READINGS_PER_SECOND_PER_GATEWAY);
    }
  }

  /** Returns steady traffic for the whole grid, in which each meter reports every 2 s. */
  public static LoadOptions create(Topology topology) {
    return new LoadOptions(
        topology,
        Math.max(1, topology.countMeters() / 2.0),
        1,
        Shard.WHOLE_GRID,
        false,
        0,
        GatewayOptions.DEFAULT,
        SequenceMode.COUNTER,
        null);
  }

  public LoadOptions withRate(double rate) {
    return new LoadOptions(
        topology,
        rate,
        seed,
        shard,
        burst,
        gatewaysPerSite,
        gatewayOptions,
        sequenceMode,
        httpFormat);
  }

  /** Returns the mean time between two readings of a meter. */
  public long getCycleNs() {
    return Math.max(1, (long) (topology.countMeters() * 1e9 / readingsPerSecond));
  }
}
