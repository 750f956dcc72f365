package io.tieline.protocol.link;

/**
 * What limits a proof. The lower-case name is the {@code reason} of a stale read. Ordinals are sent
 * on the wire.
 */
public enum StaleReason {
  OWNER_UNREACHABLE,
  INPUT_UNREACHABLE,
  FEED_BEHIND,
  TOPOLOGY_CHANGING
}
