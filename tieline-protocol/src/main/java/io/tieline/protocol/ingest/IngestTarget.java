package io.tieline.protocol.ingest;

import io.tieline.protocol.cluster.EditVersions;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The ingest side of a partition at its owner. */
public interface IngestTarget {
  /** Receives the outcome of a batch, exactly once. */
  interface Callback {
    /**
     * The batch is committed and applied. {@code results} holds an {@link EventResult} ordinal per
     * event, is null if all were saved, and is valid only during the call.
     */
    void onApplied(byte @Nullable [] results, int eventCount);

    /** The whole batch has the retryable result {@code reason}. */
    void onRefused(EventResult reason);
  }

  /**
   * Logs a batch in the format of {@code EventBatchCodec}, without re-encoding it. The bytes are
   * valid only during the call.
   *
   * @param feed the {@link FeedKey} of the instance that sent it; empty for none
   * @param backfill whether the batch is refused before current batches under overload
   */
  void submit(String feed, boolean backfill, ByteBuffer batch, Callback callback);

  /**
   * Returns the {@link HandleChecksum} of any value of {@code handle}. Once it is not {@link
   * HandleChecksum#NONE}, it holds for every batch that this owner logs.
   */
  int getHandleChecksum(long handle);

  /** Returns the handle of the partition's source {@code id}, or -1. */
  default int findSourceHandle(int typeIndex, String id) {
    return -1;
  }

  /** Returns whether {@code feed} was the last to write some source of the partition. */
  boolean hasFeed(String feed);

  /** Records that the instance {@code feed} is running, and returns whether it must confirm. */
  default FeedPresence recordFeedQuery(String feed) {
    return hasFeed(feed) ? FeedPresence.PRESENT : FeedPresence.ABSENT;
  }

  /**
   * Returns the partitions to which sources of {@code feed} are moving from here; null unless it
   * has sources that leave or arrive. See {@link IngestMessage#FEED_MOVES}.
   */
  default @Nullable List<Integer> findFeedMove(String feed) {
    return null;
  }

  /**
   * Returns this owner's clock in nanoseconds plus an offset, with {@link FeedToken#IMPORT_MASK}.
   */
  long createFeedToken(String feed);

  /**
   * Records that every current event which {@code feed} had when it received {@code token} is
   * acknowledged. That counts once a quorum has proven this owner's term after this call. Ignores a
   * token whose time it does not know. With {@link FeedToken#TRANSIT_FEED_PREFIX}, that holds for
   * the events of all partitions and of frozen sources; otherwise for this partition's other
   * sources.
   */
  void confirmFeed(String feed, long token);

  /**
   * Like {@link #confirmFeed}, for a token that was sent with a batch which is now applied. The
   * commit of that batch is the quorum proof.
   */
  default void confirmFeedAfterBatch(String feed, long token) {
    confirmFeed(feed, token);
  }

  /**
   * Proposes to detach the sources of {@code feed}, whose writer has closed, including those that a
   * move is bringing. The proposal may be lost. Returns whether none is needed any more.
   */
  boolean closeFeed(String feed);

  /**
   * Returns the versions by which a client detects that this partition, or another, was rolled
   * back.
   */
  default EditVersions getEditVersions() {
    return EditVersions.INITIAL;
  }

  /** Returns the sources that the latest committed edit takes away; null if they are unknown. */
  default @Nullable Departures findDepartures() {
    return null;
  }
}
