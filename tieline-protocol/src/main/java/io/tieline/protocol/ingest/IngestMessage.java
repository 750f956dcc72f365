package io.tieline.protocol.ingest;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/**
 * The messages of the ingest service. A frame is any number of messages, and an empty frame from a
 * node is a keep-alive. Each message starts with its ordinal and a partition id. A feed is a {@link
 * FeedKey}. See docs/formats/ingest.md.
 */
public enum IngestMessage {
  /**
   * To a node: batch number, feed, backfill flag, the sum of the events' {@link HandleChecksum}
   * values, length, batch.
   */
  BATCH,
  /** To a node: feed, which may be empty. The reply is {@link #OWNER} or {@link #NOT_OWNER}. */
  QUERY,
  /** To a node: feed, token. There is no reply. */
  CONFIRM_FEED,
  /** To a client: batch number, then no results if all were saved, or one per event. */
  APPLIED,
  /** To a client: batch number, the retryable result of the whole batch. */
  REFUSED,
  /** To a client: feed, its {@link FeedPresence}, token. */
  OWNER,
  /** To a client: owner hint. It also precedes the refusal of a misrouted batch. */
  NOT_OWNER,
  /**
   * To a node, directly after a {@link #BATCH}: its number, and a token to confirm for its feed
   * once the batch is applied without a retryable result. An {@link #OWNER} then precedes the
   * {@link #APPLIED}.
   */
  CONFIRM_AFTER_BATCH,
  /** To a node: an unnamed feed whose writer has closed. See {@link #FEED_CLOSED}. */
  CLOSE_FEED,
  /** To a client: why the partition's leader is stopped. It follows a {@link #NOT_OWNER}. */
  STOPPED,
  /**
   * To a client: the partition's edit versions, before its first {@link #OWNER} on the connection
   * and after each change.
   */
  EDIT_VERSIONS,
  /** To a client: for how many milliseconds to fill each batch for this node; at first 0. */
  BATCH_INTERVAL,
  /**
   * To a client: the number of a batch that was refused because of its sum, and the owner's {@link
   * HandleChecksum} for each event.
   */
  HANDLES_DIFFER,
  /** To a client: the feed of a {@link #CLOSE_FEED}, which the partition does not have. */
  FEED_CLOSED,
  /** To a node: a feed about which to ask the partition's owner. It may get no reply. */
  RELAY_QUERY,
  /** To a client: the feed of a {@link #RELAY_QUERY}, and its {@link FeedPresence}. */
  RELAYED_PRESENCE,
  /**
   * To a node, directly after a {@link #BATCH}: its number. An {@link #OWNER} for its feed then
   * precedes the {@link #APPLIED}, in the same frame.
   */
  QUERY_AFTER_BATCH,
  /**
   * To a client, before an {@link #OWNER}: its feed, which has sources that leave the partition or
   * arrive in it, and the partitions to which they leave. The client asks those for tokens, and
   * confirms the transit feed once none of its events waits.
   */
  FEED_MOVES,
  /**
   * To a client, before an {@link #OWNER}: the {@link Departures} of the partition's latest edit,
   * once on each connection and from that edit's freeze on.
   */
  DEPARTURES,
  /** To a node: type index, a number that the reply repeats, and a list of source ids. */
  FIND_SOURCES,
  /**
   * To a client: that type index and number, and the id and handle of each of those sources that
   * the node has as the partition's owner.
   */
  FOUND_SOURCES;

  private static final IngestMessage[] VALUES = values();

  public static IngestMessage readType(WireReader input) {
    return input.readEnum(VALUES);
  }

  /** Returns whether this is the one reply that a {@link #BATCH} gets. */
  boolean isBatchReply() {
    return this == APPLIED || this == REFUSED || this == HANDLES_DIFFER;
  }

  public WireWriter writeHeader(WireWriter output, int partitionId) {
    return output.writeByte(ordinal()).writeVarLong(partitionId);
  }
}
