package io.tieline.runtime;

/** What a peer may do. {@link #ADMIN} and {@link #NODE} include both client roles. */
public enum Role {
  VIEWER,
  INGEST,
  ADMIN,
  NODE;

  /** Returns whether a peer with this role may do what {@code required} may. */
  public boolean includes(Role required) {
    return this == required || this == NODE || (this == ADMIN && required != NODE);
  }
}
