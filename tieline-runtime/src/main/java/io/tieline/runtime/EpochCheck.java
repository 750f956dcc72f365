package io.tieline.runtime;

/** The part of a handshake that stops the nodes of a site which another site has taken over. */
public interface EpochCheck {
  /** What a client, or a node without a map, states. It is never obsolete. */
  long UNKNOWN_EPOCH = Long.MAX_VALUE;

  /** Accepts every peer. */
  EpochCheck NONE = new EpochCheck() {};

  /** Returns the epoch of this node's site in its map. */
  default long getOwnEpoch() {
    return UNKNOWN_EPOCH;
  }

  /** Returns whether a node of {@code site} that states {@code epoch} must be refused. */
  default boolean isObsolete(String site, long epoch) {
    return false;
  }

  /** A node of the same cluster has refused this node's epoch. */
  default void onOwnEpochRefused() {}
}
