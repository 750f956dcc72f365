package io.tieline.runtime;

/**
 * What a connection carries. Each service has its own connections, so bulk traffic of one never
 * delays another.
 */
public enum Service {
  REPLICATION,
  LINK,
  INGEST,
  CONTROL,
  /** Pings between sites, and connections that a node forwards to a third site. */
  DETOUR
}
