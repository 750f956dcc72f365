package io.tieline.protocol.link;

/** How far a read can be trusted. The lower-case name is the JSON value. */
public enum ViewStatus {
  FRESH,
  DEGRADED,
  STALE
}
