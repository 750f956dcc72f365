package io.tieline.connectors;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The batches of one connection of an {@link MqttDeferralSession}: those that are published and
 * have not arrived, and the oldest that have. Thread-safe.
 *
 * <p>A batch is confirmed by its arrival, because a broker may drop a message that it has accepted.
 * HiveMQ, however, withholds a session's new messages while any is unacknowledged. For such a
 * broker the PUBACK confirms a batch, provided that the session's queue had room for it.
 */
final class DeferredBatches {
  @SuppressWarnings("ArrayRecordComponent") // Batches are never compared.
  record Batch(long id, byte[] payload, Runnable acknowledgement) {}

  /**
   * {@code precedingCount} is the number of batches that had arrived, if any of them was
   * unacknowledged, and otherwise 0. {@code depthGrowth} is the depth with this batch, minus all
   * inherited batches.
   */
  private record Publication(
      int byteCount, long precedingCount, long depthGrowth, boolean fitsReserve) {}

  /** A race in a withholding broker can deliver a single batch early. */
  private static final int MIN_PIPELINING_SCORE = 3;

  private final int maxBytes;
  private final int maxDepth;
  private final int maxUnknownDepthGrowth;
  private final Set<Long> unconfirmedIds = new HashSet<>();

  /** By batch id, in order: the publications that have not arrived. */
  private final SequencedMap<Long, Publication> publications = new LinkedHashMap<>();

  /** The unconfirmed batches that have a PUBACK. */
  private final Set<Long> acceptedIds = new HashSet<>();

  /** The publications that a PUBACK has confirmed. */
  private final Set<Long> withheldIds = new HashSet<>();

  private final ArrayDeque<Batch> batches = new ArrayDeque<>();
  private final MqttAcknowledgements acknowledgements = new MqttAcknowledgements();
  private long usedBytes;
  private long withheldBytes;
  private long publishedCount;
  private long receivedCount;
  private long inheritedCount;
  private int droppedCount;
  private long acknowledgedCount;

  /** The batches that arrived while an earlier one was unacknowledged, minus those that waited. */
  private long pipeliningScore;

  /** Whether the batches of earlier connections have all arrived. */
  private boolean depthKnown;

  private boolean skipping;
  private boolean closed;

  /** No PUBACK confirms a batch. */
  DeferredBatches(int maxBytes) {
    this(maxBytes, 0, 0);
  }

  /**
   * A PUBACK confirms a batch only up to a queue depth of {@code maxDepth}. While batches of
   * earlier connections may be withheld, this one may also have added at most {@code
   * maxUnknownDepthGrowth} to the depth.
   */
  DeferredBatches(int maxBytes, int maxDepth, int maxUnknownDepthGrowth) {
    this.maxBytes = maxBytes;
    this.maxDepth = maxDepth;
    this.maxUnknownDepthGrowth = maxUnknownDepthGrowth;
  }

  /** Must precede the publication of {@code payload}. */
  synchronized void expectBatch(byte[] payload) {
    long batchId = DeferredBatchCodec.readBatchId(payload);
    publishedCount++;
    long precedingCount = receivedCount > acknowledgedCount ? receivedCount : 0;
    unconfirmedIds.add(batchId);
    publications.put(
        batchId,
        new Publication(
            payload.length,
            precedingCount,
            getDepth() + 1 - inheritedCount,
            publishedCount - acknowledgedCount <= maxUnknownDepthGrowth));
    notifyAll();
  }

  /** Records a PUBACK that reports success. */
  synchronized void recordAcceptance(long batchId) {
    if (unconfirmedIds.contains(batchId)) {
      acceptedIds.add(batchId);
      confirmWithheldBatches();
    }
  }

  /** A PUBACK can precede the arrival that reveals the depth, or that makes the broker withhold. */
  private void confirmWithheldBatches() {
    acceptedIds.retainAll(unconfirmedIds);
    if (receivedCount == acknowledgedCount || pipeliningScore >= MIN_PIPELINING_SCORE) {
      return;
    }
    for (long batchId : acceptedIds) {
      Publication publication = publications.get(batchId);
      if (publication != null
          && (depthKnown || publication.fitsReserve())
          && inheritedCount + publication.depthGrowth() <= maxDepth) {
        unconfirmedIds.remove(batchId);
        withheldIds.add(batchId);
        withheldBytes += publication.byteCount();
      }
    }
  }

  /** Returns whether this connection has published the batch, which has not arrived. */
  synchronized boolean isExpected(long batchId) {
    return publications.containsKey(batchId);
  }

  synchronized int countUnconfirmedBatches() {
    return unconfirmedIds.size();
  }

  /** Stops waiting for the unconfirmed batches, and returns their ids. */
  synchronized Set<Long> removeUnconfirmedIds() {
    Set<Long> ids = Set.copyOf(unconfirmedIds);
    unconfirmedIds.clear();
    // They may still arrive, so they count toward the depth, up to a bound above any maxDepth.
    if (publications.size() > MqttSource.RECEIVE_MAXIMUM) {
      publications.keySet().removeAll(ids);
    }
    return ids;
  }

  /** Returns the number of batches that the broker is known to hold, or may yet deliver. */
  synchronized long getDepth() {
    return receivedCount - acknowledgedCount + publications.size();
  }

  /**
   * Returns whether the depth is unknown, and the broker withholds batches that have used a quarter
   * of {@code maxUnknownDepthGrowth}. Only acknowledgements restore that reserve.
   */
  synchronized boolean isReserveLow() {
    return !depthKnown
        && !withheldIds.isEmpty()
        && publishedCount - acknowledgedCount >= maxUnknownDepthGrowth / 4;
  }

  /** Returns the size of the confirmed batches that have not arrived. */
  synchronized long getWithheldBytes() {
    return withheldBytes;
  }

  /** Returns how many confirmed batches were found missing since the last call. */
  synchronized int pollDroppedCount() {
    int count = droppedCount;
    droppedCount = 0;
    return count;
  }

  /**
   * Confirms a batch, and waits for space. If an expected batch may follow, it skips this and all
   * later ones instead. They stay unacknowledged, so the next connection gets them again.
   *
   * @param acknowledgementFactory returns the task that acknowledges the batch; those tasks run in
   *     the order of arrival, and must not block
   */
  synchronized void addBatch(byte[] payload, Supplier<Runnable> acknowledgementFactory) {
    long batchId = DeferredBatchCodec.readBatchId(payload);
    removePublications(batchId);
    try {
      while (!skipping && usedBytes >= maxBytes && unconfirmedIds.isEmpty()) {
        wait();
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
    receivedCount++;
    unconfirmedIds.remove(batchId);
    confirmWithheldBatches();
    skipping |= usedBytes >= maxBytes;
    if (!skipping) {
      usedBytes += payload.length;
      Runnable acknowledgement = acknowledgementFactory.get();
      MqttAcknowledgements.Receipt receipt =
          acknowledgements.addMessage(() -> {
            acknowledgement.run();
            acknowledgedCount++;
          });
      batches.add(new Batch(batchId, payload, () -> completeBatch(receipt)));
    }
  }

  /** Removes the publications up to the one that has arrived. The broker keeps their order. */
  private void removePublications(long arrivedId) {
    Publication arrived = publications.get(arrivedId);
    if (arrived == null) {
      inheritedCount++;
      return;
    }
    depthKnown = true;
    if (arrived.precedingCount() > 0) {
      pipeliningScore += arrived.precedingCount() > acknowledgedCount ? 1 : -1;
    }
    while (publications.containsKey(arrivedId)) {
      Map.Entry<Long, Publication> first = publications.pollFirstEntry();
      if (withheldIds.remove(first.getKey())) {
        withheldBytes -= first.getValue().byteCount();
        droppedCount += first.getKey() == arrivedId ? 0 : 1;
      }
    }
  }

  private synchronized void completeBatch(MqttAcknowledgements.Receipt receipt) {
    acknowledgements.completeMessage(receipt);
  }

  /** Removes and returns the oldest batch, if its id passes {@code idFilter}. */
  synchronized @Nullable Batch pollBatch(LongPredicate idFilter) {
    if (batches.isEmpty() || !idFilter.test(batches.element().id())) {
      return null;
    }
    usedBytes -= batches.element().payload().length;
    notifyAll();
    return batches.remove();
  }

  synchronized boolean isSkipping() {
    return skipping;
  }

  synchronized boolean isAcknowledgementPending() {
    return !acknowledgements.isEmpty();
  }

  synchronized boolean isClosed() {
    return closed;
  }

  synchronized void close() {
    closed = true;
    skipping = true;
    batches.clear();
    notifyAll();
  }
}
