package io.tieline.protocol.cluster;

/** Which replicas may answer a look-up. Ordinals are sent on the wire. */
public enum LookupScope {
  /** Fast and available without a quorum, but a replica may have missed a move. */
  ANY_REPLICA,
  /** Proven owners at the site's stable topology version. If no site has an id, it is unknown. */
  STABLE_OWNERS,
  /** Proven owners, also during a topology change. */
  OWNERS
}
