package io.tieline.devtools.load;

/**
 * How each gateway uses its client.
 *
 * @param feedCount the feeds over which a Java gateway interleaves its meters
 * @param lifetimeSeconds the mean time after which a gateway closes its client and opens a new one;
 *     0 for never
 */
public record GatewayOptions(int feedCount, int lifetimeSeconds) {
  public static final GatewayOptions DEFAULT = new GatewayOptions(1, 0);
}
