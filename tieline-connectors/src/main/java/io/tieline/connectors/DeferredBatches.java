package io.tieline.connectors;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The batches of one connection of an {@link MqttDeferralSession}: those that are published and
 * have not arrived, and the oldest that have. Thread-safe.
 */
final class DeferredBatches {
  @SuppressWarnings("ArrayRecordComponent") // Batches are never compared.
  record Batch(long id, byte[] payload, Runnable acknowledgement) {}

  private final int maxBytes;
  private final Set<Long> unconfirmedIds = new HashSet<>();
  private final ArrayDeque<Batch> batches = new ArrayDeque<>();
  private long usedBytes;
  private boolean skipping;
  private boolean closed;

  DeferredBatches(int maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Must precede the batch's publication. */
  synchronized void expectBatch(long batchId) {
    unconfirmedIds.add(batchId);
    notifyAll();
  }

  synchronized int countUnconfirmedBatches() {
    return unconfirmedIds.size();
  }

  synchronized Set<Long> removeUnconfirmedIds() {
    Set<Long> ids = Set.copyOf(unconfirmedIds);
    unconfirmedIds.clear();
    return ids;
  }

  /**
   * Confirms a batch, and waits for space. If an expected batch may follow, it skips this and all
   * later ones instead. They stay unacknowledged, so the next connection gets them again.
   */
  synchronized void addBatch(byte[] payload, Supplier<Runnable> acknowledgementFactory) {
    long batchId = DeferredBatchCodec.readBatchId(payload);
    try {
      while (!skipping && usedBytes >= maxBytes && unconfirmedIds.isEmpty()) {
        wait();
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
    unconfirmedIds.remove(batchId);
    skipping |= usedBytes >= maxBytes;
    if (!skipping) {
      usedBytes += payload.length;
      batches.add(new Batch(batchId, payload, acknowledgementFactory.get()));
    }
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
