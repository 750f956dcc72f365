package io.tieline.connectors;

import io.tieline.protocol.cluster.SiteEpoch;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which records of one Kafka partition are written again, one pass at a time.
 *
 * <p>A pass follows a takeover, a corrupt batch, events that the client refused, or the addition of
 * meters that were unknown; see {@link UnknownRecords}.
 */
final class PartitionReplay {
  private static final Logger LOGGER = LoggerFactory.getLogger(PartitionReplay.class);

  final RemovalHistory removals;
  final CorruptRanges corruptRanges;
  final UnknownRecords unknownRecords;
  private final TopicPartition partition;
  private final OffsetHistory history;

  /** An earlier process wrote the records below this offset. */
  private final long firstOwnOffset;

  /** The records that the source has passed without reading them. */
  private @Nullable ReplayRange skippedRange;

  private boolean skippedRangeUnread;

  private @Nullable ReplayRange lostRange;
  private @Nullable ReplayRange refusedRange;
  private @Nullable ReplayRange runningRange;

  /** The first offset of the refused events that the running pass writes. */
  private long runningRefusedOffset = Long.MAX_VALUE;

  private boolean retrying;

  /** The source reads from {@code committed}, or else from the first record. */
  PartitionReplay(
      TopicPartition partition,
      @Nullable OffsetAndMetadata committed,
      List<SiteEpoch.Loss> knownLosses,
      RemovalHistory.RemovalReader removalReader) {
    String metadata = committed == null ? "" : committed.metadata();
    firstOwnOffset = committed == null ? 0 : committed.offset();
    this.partition = partition;
    history = new OffsetHistory(metadata, knownLosses);
    removals = new RemovalHistory(metadata, removalReader);
    corruptRanges = new CorruptRanges(metadata);
    unknownRecords = new UnknownRecords(metadata);
  }

  /** Queues a pass up to {@code position} for those of {@code losses} that are new. */
  void addLosses(List<SiteEpoch.Loss> losses, long position, long nowUnixMs) {
    OptionalLong startOffset = history.startReplay(losses);
    if (startOffset.isPresent()) {
      lostRange =
          new ReplayRange(startOffset.getAsLong(), position, new IdFilter(), true)
              .mergeWith(lostRange);
      unknownRecords.restartRetryPeriod(position, nowUnixMs);
      LOGGER.warn(
          "a site has been taken over, so {} is replayed from offset {} to {}",
          partition,
          lostRange.startOffset(),
          position);
    }
  }

  /** Queues the first pass, which reads the records between the offsets for the first time. */
  void skipRecords(long startOffset, long endOffset) {
    skippedRange = new ReplayRange(startOffset, endOffset, new IdFilter());
    skippedRangeUnread = true;
    refusedRange = skippedRange.mergeWith(refusedRange);
  }

  boolean hasUnreadSkippedRecords() {
    return skippedRangeUnread;
  }

  /** Records that the running pass has read its whole range. Events may still lack results. */
  void finishReading() {
    skippedRangeUnread = false;
  }

  boolean hasSkippedRecords() {
    return skippedRange != null;
  }

  boolean isSkipped(long offset) {
    return skippedRange != null
        && offset >= skippedRange.startOffset()
        && offset < skippedRange.endOffset();
  }

  /** Queues a pass for a refused event of {@code id} that is between the offsets. */
  void deferEvent(String id, long startOffset, long endOffset) {
    if (refusedRange == null
        || startOffset < refusedRange.startOffset()
        || endOffset > refusedRange.endOffset()) {
      refusedRange =
          new ReplayRange(startOffset, endOffset, new IdFilter()).mergeWith(refusedRange);
    }
    refusedRange.ids().addId(id);
  }

  /**
   * Starts the pass that is due, and returns its range; null if there is none or one is running.
   *
   * @param topologyRevision not negative; it differs after each change of the topology
   */
  @Nullable ReplayRange startPass(long position, long topologyRevision, long nowUnixMs) {
    if (runningRange != null) {
      return null;
    }
    ReplayRange range = refusedRange == null ? lostRange : refusedRange.mergeWith(lostRange);
    if (range == null) {
      // Merged with another pass, these would write all records between the two again.
      range = corruptRanges.startAttempt();
    }
    if (range == null) {
      range = unknownRecords.startPass(topologyRevision, nowUnixMs);
      retrying = range != null;
    }
    if (range != null) {
      runningRange = range.truncateTo(position);
      runningRefusedOffset = getFirstRefusedOffset();
      lostRange = null;
      refusedRange = null;
      history.limitMarks(runningRange.startOffset());
    }
    return runningRange;
  }

  @Nullable ReplayRange getRunningRange() {
    return runningRange;
  }

  /**
   * Returns which sources the running pass writes from the record at {@code offset}. It omits those
   * of sites that lost nothing, and those that have been removed since.
   *
   * @param lossFilter from {@link MessageSink#createLossFilter}
   */
  Predicate<String> createIdFilter(long offset, Predicate<String> lossFilter) {
    ReplayRange range = Objects.requireNonNull(runningRange);
    return id ->
        !removals.precedesRemoval(id, offset)
            && (range.ids().mayContain(id)
                || (range.afterLoss() && (offset < firstOwnOffset || lossFilter.test(id))));
  }

  /** Returns whether the running pass writes records that were unknown before. */
  boolean isRetrying() {
    return retrying;
  }

  /**
   * Returns the {@link Delivery#unknownListener} for the records between the offsets, which are
   * written at or after {@code topologyRevision}.
   */
  Consumer<PendingEvent> createUnknownListener(
      long startOffset, long endOffset, long topologyRevision) {
    return event -> {
      if (!event.delivery().isRetry()) {
        unknownRecords.startRetryPeriod(endOffset, System.currentTimeMillis());
      }
      unknownRecords.addEvent(
          new UnknownRecords.Probe(event, startOffset, endOffset), topologyRevision);
      event.finishDelivery();
    };
  }

  /** Records that every event of the running pass has its result. */
  void finishPass() {
    if (retrying) {
      unknownRecords.finishPass();
    }
    retrying = false;
    corruptRanges.finishAttempt();
    skippedRange = null;
    runningRange = null;
    runningRefusedOffset = Long.MAX_VALUE;
    if (lostRange == null) {
      history.finishReplay();
    }
  }

  /** Returns the offset that no commit may pass, or {@link Long#MAX_VALUE}. */
  long getFirstRefusedOffset() {
    return Math.min(
        runningRefusedOffset, refusedRange == null ? Long.MAX_VALUE : refusedRange.startOffset());
  }

  /** Records that the source reads again from {@code offset}, where the records may be others. */
  void rewindTo(long offset) {
    history.lowerMarks(offset);
    removals.rewindTo(offset);
    if (runningRange != null) {
      runningRange = runningRange.truncateTo(offset);
    }
  }

  /** Records that every record below {@code offset} has its result, and returns its metadata. */
  String markOffset(long nowUnixMs, long offset) {
    history.addMark(nowUnixMs, offset);
    return history.formatMetadata(nowUnixMs)
        + removals.formatMetadata()
        + corruptRanges.formatMetadata()
        + unknownRecords.formatMetadata();
  }
}
