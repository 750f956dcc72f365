package io.tieline.protocol.ingest;

/** What an owner states about a feed instance with each token. Ordinals are sent on the wire. */
public enum FeedPresence {
  /** The partition has no source of the feed's name, and needs no confirmation. */
  ABSENT,
  /** The partition has sources of this instance, or sources that it may come to adopt. */
  PRESENT,
  /**
   * Like {@link #PRESENT}, but an instance with a lower id is confirming under the same name. See
   * {@link RequestFeed#getReplyDelayNs}.
   */
  SECONDARY;

  static final FeedPresence[] VALUES = values();
}
