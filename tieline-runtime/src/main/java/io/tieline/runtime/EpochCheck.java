package io.tieline.runtime;

import java.util.List;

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

  /** Returns what a peer that finds this node obsolete passes to {@link #onObsoletePeer}. */
  default List<ServedSite> listServedSites() {
    return List.of();
  }

  /** A node of the same cluster was refused as obsolete. */
  default void onObsoletePeer(List<ServedSite> servedSites) {}

  /** A node of the same cluster has refused this node's epoch. */
  default void onOwnEpochRefused() {}
}
