package io.tieline.runtime;

/**
 * What a peer may do. {@link #ADMIN} and {@link #NODE} include the client roles. Ordinals are sent
 * on the wire.
 */
public enum Role {
  VIEWER,
  INGEST,
  ADMIN,
  NODE,
  /** A viewer that may also inhibit, release, shed and restore. */
  DISPATCHER;

  /** Returns whether a peer with this role may do what {@code required} may. */
  public boolean includes(Role required) {
    return this == required
        || this == NODE
        || (this == ADMIN && required != NODE)
        || (this == DISPATCHER && required == VIEWER);
  }
}
