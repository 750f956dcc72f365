package io.tieline.connectors;

import io.tieline.runtime.wire.MalformedDataException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the MQTT events whose sources the topology lacks, as the unacknowledged batches of a {@link
 * MqttDeferralSession} of their own. An event's message is acknowledged once its batch is
 * confirmed.
 *
 * <p>A round writes all batches again, after a topology change or to merge small ones. The events
 * that are still unknown then get new batches, because MQTT acknowledges only in order. A round
 * that is so slow that the broker's queue fills copies its batches instead, which merges them
 * without the cluster. Any thread may call {@link #createListener} and its result; the source's
 * thread calls the rest.
 */
final class UnknownBatches {
  /** Writes the events of a batch, like {@link MessageSink#replayBatch}. */
  interface BatchWriter {
    boolean writeBatch(byte[] payload, Delivery delivery) throws InterruptedException;
  }

  /**
   * A broker that refuses or drops the batches for this long must not hold back the later messages.
   * The time in which it has not replied does not count, because that is no refusal.
   */
  static final long STORE_TIMEOUT_NS = 3_000_000_000L;

  private static final long TRANSFER_INTERVAL_NS = 50_000_000L;

  /** A round is followed by a pause of this many times its duration. */
  private static final int PAUSE_FACTOR = 3;

  /** A round can also be long because it has waited for a site or the broker. */
  private static final long MAX_PAUSE_NS = 30_000_000_000L;

  private static final int MAX_REPLAYED_BYTES = 512 << 10;
  private static final long NO_REVISION = -1;

  /** {@code topologyRevision} precedes the write that found the source unknown. */
  private record Entry(PendingEvent event, long topologyRevision) {}

  private record Transfer(
      List<PendingEvent> events, Deque<PendingEvent> unsentEvents, long topologyRevision) {}

  /** {@code released} is set once the batch is acknowledged, or a copy has taken it over. */
  private record WrittenBatch(DeferredBatches.Batch batch, AtomicBoolean released) {}

  private final DeferredBatchCodec codec;
  private final BatchWriter writer;
  private final Consumer<String> lossListener;
  private final int maxBatchCount;
  private final long maxBytes;
  private final Queue<Entry> newEntries = new ConcurrentLinkedQueue<>();
  private final Queue<Entry> roundEntries = new ConcurrentLinkedQueue<>();
  private final Map<Long, Long> revisionsByBatchId = new HashMap<>();
  private final Deque<DeferredBatches.Batch> storedBatches = new ArrayDeque<>();
  private final List<PendingEvent> postponedEvents = new ArrayList<>();
  private final AtomicInteger replayedBytes = new AtomicInteger();
  private final AtomicInteger copiedBytes = new AtomicInteger();
  private final Deque<WrittenBatch> writtenBatches = new ArrayDeque<>();

  /** By id: the batches that have arrived and are not acknowledged, also on former connections. */
  private final Map<Long, byte[]> payloadsByBatchId = new ConcurrentHashMap<>();

  /** The batches of former connections that this one has not delivered yet. */
  private final Set<Long> missingIds = new TreeSet<>();

  /** When the broker last had a reason to delay the batches of {@link #missingIds}. */
  private long brokerBusyNs;

  private MqttDeferralSession.@Nullable Connection connection;
  private @Nullable Transfer transfer;
  private long nextBatchId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE / 2);
  private long storedBytes;
  private long postponedNs;
  private long previousCallNs;

  /** When no event waited, or the last transfer ended. */
  private long progressNs;

  /** Whether a transfer has timed out since the last one that succeeded. */
  private boolean failing;

  /** Whether the last transfer has reached its limit on new events. */
  private boolean hasBacklog;

  private int remainingBatchCount;
  private boolean runningRound;
  private boolean copying;
  private long roundStartNs;
  private long nextRoundNs;

  /** The revision that all batches after the running round share, or else {@link #NO_REVISION}. */
  private long storedRevision = NO_REVISION;

  /** {@code lossListener} gets the cause for which events are given up. */
  UnknownBatches(
      DeferredBatchCodec codec,
      BatchWriter writer,
      Consumer<String> lossListener,
      int maxBatchCount,
      long maxBytes,
      long nowNs) {
    this.codec = codec;
    this.writer = writer;
    this.lossListener = lossListener;
    this.maxBatchCount = maxBatchCount;
    this.maxBytes = maxBytes;
    progressNs = nowNs;
    previousCallNs = nowNs;
    nextRoundNs = nowNs;
  }

  /** Returns the {@link Delivery#unknownListener} for writes at or after the revision. */
  Consumer<PendingEvent> createListener(long topologyRevision) {
    return event ->
        (event.delivery().isRetry() ? roundEntries : newEntries)
            .add(new Entry(event, topologyRevision));
  }

  /** Call this when the main session has connected: the second one may need a moment longer. */
  void resetTimeout(long nowNs) {
    failing = false;
    progressNs = nowNs;
  }

  void processBatches(
      MqttDeferralSession.@Nullable Connection current,
      BooleanSupplier isWaitingForBroker,
      long topologyRevision,
      long nowNs)
      throws InterruptedException {
    if (connection != null && connection.batches().isClosed()) {
      // The next connection gets the stored batches again, unless the broker has lost them.
      connection = null;
      missingIds.addAll(payloadsByBatchId.keySet());
      brokerBusyNs = nowNs;
      storedBatches.clear();
      writtenBatches.clear();
      revisionsByBatchId.clear();
      storedBytes = 0;
      remainingBatchCount = 0;
      if (transfer != null) {
        requeueEvents(transfer.events());
        transfer = null;
      }
    }
    connection = connection == null ? current : connection;
    storeEvents(isWaitingForBroker, nowNs);
    previousCallNs = nowNs;
    if (!missingIds.isEmpty()) {
      if (connection == null
          || connection.batches().getDepth() > 0
          || isWaitingForBroker.getAsBoolean()) {
        brokerBusyNs = nowNs;
      } else if (nowNs - brokerBusyNs >= STORE_TIMEOUT_NS) {
        restoreMissingBatches();
      }
    }
    if (connection != null) {
      receiveBatches(connection, nowNs);
      discardExcessBatches(connection);
      continueRound(connection, topologyRevision, nowNs);
    }
  }

  private void storeEvents(BooleanSupplier isWaitingForBroker, long nowNs) {
    if (!postponedEvents.isEmpty() && nowNs - postponedNs >= STORE_TIMEOUT_NS) {
      requeueEvents(postponedEvents);
      postponedEvents.clear();
    }
    if (transfer == null && newEntries.isEmpty() && roundEntries.isEmpty()) {
      progressNs = nowNs;
      return;
    }
    if (transfer == null
        && connection != null
        && ((hasBacklog && !mustCopy(connection)) || nowNs - progressNs >= TRANSFER_INTERVAL_NS)) {
      transfer = startTransfer(computeMaxNewBytes(connection));
    }
    if (transfer != null && connection != null && publishBatches(transfer, connection)) {
      transfer.events().forEach(PendingEvent::finishDelivery);
      transfer = null;
      failing = false;
      progressNs = nowNs;
    } else if (isWaitingForBroker.getAsBoolean()) {
      progressNs += Math.min(nowNs - previousCallNs, nowNs - progressNs);
    } else if (nowNs - progressNs >= (failing ? 4 * TRANSFER_INTERVAL_NS : STORE_TIMEOUT_NS)) {
      List<PendingEvent> events = new ArrayList<>(transfer == null ? List.of() : transfer.events());
      if (transfer == null || hasBacklog) {
        events.addAll(startTransfer(Long.MAX_VALUE).events());
      }
      abandonEvents(events, nowNs);
      if (connection != null) {
        connection.batches().removeUnconfirmedIds().forEach(revisionsByBatchId::remove);
      }
      transfer = null;
      failing = true;
      progressNs = nowNs;
    }
  }

  /** The events of a round hold back no message, so their former batches go on keeping them. */
  private void abandonEvents(List<PendingEvent> events, long nowNs) {
    int lostCount = 0;
    for (PendingEvent event : events) {
      if (event.delivery().isRetry()) {
        postponedEvents.add(event);
        postponedNs = nowNs;
      } else {
        event.finishDelivery();
        lostCount++;
      }
    }
    if (lostCount > 0) {
      lossListener.accept("the broker has not stored " + lostCount + " of them");
    }
  }

  private void requeueEvents(List<PendingEvent> events) {
    events.forEach(createListener(NO_REVISION));
  }

  /**
   * New events must leave room in the broker's queue for those of a round, which alone makes more.
   * A transfer of them therefore takes a small part of that room, and less while little is left.
   */
  private long computeMaxNewBytes(MqttDeferralSession.Connection open) {
    return mustCopy(open)
        ? open.maxBatchBytes() / 4
        : Math.max(1L, maxBatchCount / 24) * open.maxBatchBytes();
  }

  /** Takes all events of a round, and new ones until they may have {@code maxNewBytes}. */
  private Transfer startTransfer(long maxNewBytes) {
    List<Entry> entries = new ArrayList<>();
    for (Entry entry; (entry = roundEntries.poll()) != null; ) {
      entries.add(entry);
    }
    long newBytes = 0;
    for (Entry entry; newBytes < maxNewBytes && (entry = newEntries.poll()) != null; ) {
      entries.add(entry);
      newBytes += DeferredBatchCodec.computeMaxBytes(entry.event());
    }
    hasBacklog = newBytes >= maxNewBytes;
    long revision = entries.isEmpty() ? NO_REVISION : entries.getFirst().topologyRevision();
    List<PendingEvent> events = entries.stream().map(Entry::event).toList();
    return new Transfer(
        events,
        new ArrayDeque<>(events),
        entries.stream().allMatch(entry -> entry.topologyRevision() == revision)
            ? revision
            : NO_REVISION);
  }

  /**
   * A round publishes before it acknowledges, so it must end before either limit on confirmations
   * is reached: the maximum depth, or the reserve for an unknown depth.
   */
  private boolean mustCopy(MqttDeferralSession.Connection open) {
    return countConfirmedBatches(open) >= maxBatchCount * 5L / 6 || open.batches().isReserveLow();
  }

  private static long countConfirmedBatches(MqttDeferralSession.Connection open) {
    return open.batches().getDepth() - open.batches().countUnconfirmedBatches();
  }

  /** Returns whether every batch of {@code running} is confirmed. */
  private boolean publishBatches(Transfer running, MqttDeferralSession.Connection open) {
    while (!running.unsentEvents().isEmpty()
        && open.batches().countUnconfirmedBatches() < open.maxUnconfirmedCount()) {
      long batchId = nextBatchId++;
      revisionsByBatchId.put(batchId, running.topologyRevision());
      open.publishBatch(
          codec.encodeBatch(
              batchId, new ReceiptProof(0), running.unsentEvents(), open.maxBatchBytes()));
    }
    return running.unsentEvents().isEmpty() && open.batches().countUnconfirmedBatches() == 0;
  }

  private void receiveBatches(MqttDeferralSession.Connection open, long nowNs) {
    for (DeferredBatches.Batch batch; (batch = open.batches().pollBatch(id -> true)) != null; ) {
      missingIds.remove(batch.id());
      Long revision = revisionsByBatchId.remove(batch.id());
      if (revision != null) {
        // This connection has published the batch, so it follows all that the broker has kept.
        restoreMissingBatches();
      }
      addStoredBatch(batch, revision == null ? NO_REVISION : revision);
      // A transfer that makes progress does not time out.
      progressNs = transfer == null ? progressNs : nowNs;
    }
    int droppedCount = open.batches().pollDroppedCount();
    if (droppedCount > 0) {
      lossListener.accept("the broker has dropped " + droppedCount + " batches");
    }
  }

  private void addStoredBatch(DeferredBatches.Batch batch, long revision) {
    storedRevision =
        storedBatches.size() == remainingBatchCount || revision == storedRevision
            ? revision
            : NO_REVISION;
    payloadsByBatchId.put(batch.id(), batch.payload());
    storedBatches.add(
        new DeferredBatches.Batch(
            batch.id(),
            batch.payload(),
            () -> {
              payloadsByBatchId.remove(batch.id());
              batch.acknowledgement().run();
            }));
    storedBytes += batch.payload().length;
  }

  /** The next round writes these batches, and publishes the events that are still unknown. */
  private void restoreMissingBatches() {
    for (long batchId : missingIds) {
      byte[] payload = payloadsByBatchId.get(batchId);
      if (payload != null) {
        addStoredBatch(new DeferredBatches.Batch(batchId, payload, () -> {}), NO_REVISION);
      }
    }
    missingIds.clear();
  }

  private void continueRound(MqttDeferralSession.Connection open, long topologyRevision, long nowNs)
      throws InterruptedException {
    writtenBatches.removeIf(written -> written.released().get());
    if (runningRound
        && remainingBatchCount == 0
        && writtenBatches.isEmpty()
        && copiedBytes.get() == 0) {
      runningRound = false;
      copying = false;
      nextRoundNs = nowNs + Math.min(MAX_PAUSE_NS, PAUSE_FACTOR * (nowNs - roundStartNs));
    }
    long depth = countConfirmedBatches(open);
    boolean outdated = storedRevision != topologyRevision && nowNs - nextRoundNs >= 0;
    boolean mustCopy = mustCopy(open);
    if (!runningRound
        && !storedBatches.isEmpty()
        && (outdated || mustCopy || depth >= maxBatchCount / 2)) {
      runningRound = true;
      roundStartNs = nowNs;
      remainingBatchCount = storedBatches.size();
    }
    if (runningRound && !copying && mustCopy) {
      startCopying();
    }
    // The new batches take room in the broker's queue before the former ones are acknowledged.
    long maxPendingBytes = Math.min(MAX_REPLAYED_BYTES, maxBatchCount / 8L * open.maxBatchBytes());
    while (remainingBatchCount > 0
        && (copying ? copiedBytes : replayedBytes).get() < maxPendingBytes) {
      if (copying) {
        copyBatch(storedBatches.element());
      } else if (!writeBatch(storedBatches.element(), topologyRevision)) {
        break;
      }
      removeOldestBatch();
    }
  }

  private boolean writeBatch(DeferredBatches.Batch batch, long topologyRevision)
      throws InterruptedException {
    int byteCount = batch.payload().length;
    AtomicBoolean released = new AtomicBoolean();
    Runnable completionTask =
        () -> {
          if (!released.getAndSet(true)) {
            batch.acknowledgement().run();
          }
          replayedBytes.addAndGet(-byteCount);
        };
    Consumer<PendingEvent> storingListener = createListener(topologyRevision);
    Consumer<PendingEvent> unknownListener =
        event -> {
          if (released.get()) {
            event.finishDelivery();
          } else {
            storingListener.accept(event);
          }
        };
    if (!writer.writeBatch(batch.payload(), Delivery.forRetry(completionTask, unknownListener))) {
      return false;
    }
    replayedBytes.addAndGet(byteCount);
    writtenBatches.add(new WrittenBatch(batch, released));
    return true;
  }

  /** Takes back the batches that wait for results, because they hold back every acknowledgement. */
  private void startCopying() {
    copying = true;
    for (WrittenBatch written; (written = writtenBatches.pollLast()) != null; ) {
      if (!written.released().getAndSet(true)) {
        storedBatches.addFirst(written.batch());
        storedBytes += written.batch().payload().length;
      }
    }
    remainingBatchCount = storedBatches.size();
  }

  private void copyBatch(DeferredBatches.Batch batch) {
    int byteCount = batch.payload().length;
    Delivery delivery =
        Delivery.forRetry(
            () -> {
              batch.acknowledgement().run();
              copiedBytes.addAndGet(-byteCount);
            },
            createListener(NO_REVISION));
    copiedBytes.addAndGet(byteCount);
    try {
      List<PendingEvent> events = codec.decodeBatch(batch.payload(), delivery);
      events.forEach(event -> delivery.addReference());
      requeueEvents(events);
    } catch (MalformedDataException exception) {
      lossListener.accept("a batch is malformed: " + exception.getMessage());
    }
    delivery.removeReference();
  }

  /** A round cannot merge batches that are full, so those may use only a part of the count. */
  private void discardExcessBatches(MqttDeferralSession.Connection open) {
    long limitBytes = Math.min(maxBytes, maxBatchCount / 4L * open.maxBatchBytes());
    while (!storedBatches.isEmpty()
        && storedBytes + open.batches().getWithheldBytes() > limitBytes) {
      removeOldestBatch().acknowledgement().run();
      lossListener.accept(
          "they exceed %d bytes, so the oldest batch is discarded".formatted(limitBytes));
    }
  }

  private DeferredBatches.Batch removeOldestBatch() {
    DeferredBatches.Batch batch = storedBatches.remove();
    storedBytes -= batch.payload().length;
    remainingBatchCount = Math.max(0, remainingBatchCount - 1);
    return batch;
  }
}
