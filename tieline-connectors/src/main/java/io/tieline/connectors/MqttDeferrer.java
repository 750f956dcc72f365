package io.tieline.connectors;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps stalled messages from filling the main session's window and inbox. It copies their
 * unanswered events to the {@link MqttDeferralSession}, and acknowledges them once {@link
 * DeferredBatches} has confirmed every batch. The source's thread calls every method.
 */
final class MqttDeferrer {
  static final long STALL_TIMEOUT_NS = 2_000_000_000L;

  /**
   * Applies while a quarter of the window, the inbox or the broker's queue is in use, or the broker
   * has sent nothing for this long, not even a mark.
   */
  static final long SHORT_STALL_TIMEOUT_NS = 250_000_000L;

  private static final long CHECK_INTERVAL_NS = 50_000_000L;
  private static final long WARNING_DELAY_NS = 10_000_000_000L;

  private record Entry(long number, long writtenNs, DeferrableMessage message) {}

  /** The messages whose events are being published. */
  private record Transfer(
      MqttDeferralSession.Connection connection,
      List<DeferrableMessage> messages,
      Deque<PendingEvent> unsentEvents,
      DeferrableMessage.Group group,
      long startNs) {}

  private final DeferredBatchCodec codec;
  private final Consumer<String> failureListener;
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private final Map<Long, DeferrableMessage.Group> groupsByBatchId = new HashMap<>();
  private @Nullable Transfer transfer;
  private long nextBatchId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE / 2);
  private long nextMessageNumber;
  private long checkNs;
  private long lastMessageNs;

  /** When the oldest message last got its results, or a transfer started. */
  private long progressNs;

  MqttDeferrer(DeferredBatchCodec codec, Consumer<String> failureListener, long nowNs) {
    this.codec = codec;
    this.failureListener = failureListener;
    checkNs = nowNs;
    progressNs = nowNs;
  }

  /** Takes a message whose events are all written. */
  void addMessage(DeferrableMessage message, long nowNs) {
    entries.add(new Entry(nextMessageNumber++, nowNs, message));
    lastMessageNs = nowNs;
  }

  void deferStalledMessages(
      MqttDeferralSession.@Nullable Connection connection, double queueUsage, long nowNs) {
    if (nowNs - checkNs >= CHECK_INTERVAL_NS) {
      checkNs = nowNs;
      if (transfer == null && !entries.isEmpty() && entries.element().message().isAcknowledged()) {
        progressNs = nowNs;
      }
      removeAcknowledgedEntries();
      if (transfer != null) {
        checkTransfer(transfer, nowNs);
      } else if (connection != null && !entries.isEmpty()) {
        startDueTransfer(connection, queueUsage, nowNs);
      }
    }
    if (transfer != null) {
      continueTransfer(transfer);
    }
  }

  /**
   * Acknowledges the messages of a transfer whose batches are all confirmed. Call this before the
   * source stops, or the broker sends those messages again without the proof of their arrival time.
   */
  void finishTransfer() {
    if (transfer != null && transfer.unsentEvents().isEmpty()) {
      continueTransfer(transfer);
    }
  }

  private void removeAcknowledgedEntries() {
    entries.removeIf(entry -> entry.message().isAcknowledged());
  }

  /** Owners that are merely slow keep answering the oldest message, and cause no transfer. */
  private void startDueTransfer(
      MqttDeferralSession.Connection connection, double queueUsage, long nowNs) {
    double windowUsage =
        (double) (nextMessageNumber - entries.element().number()) / MqttSource.RECEIVE_MAXIMUM;
    boolean receiving = nowNs - lastMessageNs < SHORT_STALL_TIMEOUT_NS;
    long timeoutNs =
        receiving && Math.max(queueUsage, windowUsage) < 0.25
            ? STALL_TIMEOUT_NS
            : SHORT_STALL_TIMEOUT_NS;
    if (nowNs - progressNs < timeoutNs || nowNs - entries.element().writtenNs() < timeoutNs) {
      return;
    }
    // Younger messages are mostly those of reachable owners.
    long minAgeNs = Math.max(timeoutNs / 2, SHORT_STALL_TIMEOUT_NS);
    List<DeferrableMessage> messages =
        entries.stream()
            .takeWhile(entry -> nowNs - entry.writtenNs() >= minAgeNs)
            .map(Entry::message)
            .toList();
    Deque<PendingEvent> events = new ArrayDeque<>();
    messages.forEach(message -> events.addAll(message.listUnansweredEvents()));
    transfer = new Transfer(connection, messages, events, new DeferrableMessage.Group(), nowNs);
    progressNs = nowNs;
  }

  private void continueTransfer(Transfer running) {
    MqttDeferralSession.Connection connection = running.connection();
    DeferredBatches batches = connection.batches();
    while (!running.unsentEvents().isEmpty()
        && batches.countUnconfirmedBatches() < connection.maxUnconfirmedCount()) {
      long batchId = nextBatchId++;
      groupsByBatchId.put(batchId, running.group());
      ReceiptProof proof = running.unsentEvents().getLast().delivery().proof;
      connection.publishBatch(
          codec.encodeBatch(batchId, proof, running.unsentEvents(), connection.maxBatchBytes()));
    }
    if (running.unsentEvents().isEmpty() && batches.countUnconfirmedBatches() == 0) {
      running.messages().forEach(message -> message.markDeferred(running.group()));
      running.group().referenceCount.decrementAndGet();
      removeAcknowledgedEntries();
      transfer = null;
    }
  }

  /** Cancels a transfer that cannot finish, or is no longer needed. It has acknowledged nothing. */
  private void checkTransfer(Transfer running, long nowNs) {
    DeferredBatches batches = running.connection().batches();
    if (batches.isClosed()
        || running.messages().stream().allMatch(DeferrableMessage::isAcknowledged)) {
      batches.removeUnconfirmedIds().forEach(groupsByBatchId::remove);
      running.group().referenceCount.decrementAndGet();
      transfer = null;
    } else if (nowNs - running.startNs() > WARNING_DELAY_NS) {
      failureListener.accept("the broker has not delivered the published batches");
    }
  }

  /**
   * Returns the next batch whose events must be written. It waits for the results of a group's
   * events in memory, so that backfill overtakes no current event, and acknowledges the batches
   * that those make unnecessary.
   */
  DeferredBatches.@Nullable Batch pollReplayBatch(DeferredBatches batches) {
    for (DeferredBatches.Batch batch;
        (batch = batches.pollBatch(this::isGroupComplete)) != null; ) {
      DeferrableMessage.Group group = groupsByBatchId.remove(batch.id());
      if (group == null || group.needsReplay) {
        return batch;
      }
      batch.acknowledgement().run();
    }
    return null;
  }

  private boolean isGroupComplete(long batchId) {
    DeferrableMessage.Group group = groupsByBatchId.get(batchId);
    return group == null || group.referenceCount.get() == 0;
  }
}
