package io.tieline.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

final class UnknownBatchesTest {
  private static final int MAX_BATCH_COUNT = 16;

  private final DeferredBatchCodec codec = new DeferredBatchCodec("meter", 2);
  private final List<String> losses = new ArrayList<>();
  private final List<String> knownIds = new ArrayList<>();
  private final List<String> savedIds = new ArrayList<>();
  private final List<byte[]> publishedPayloads = new ArrayList<>();

  /** What the broker has not got an acknowledgement for. */
  private final List<byte[]> storedPayloads = new ArrayList<>();

  private final UnknownBatches batches =
      new UnknownBatches(codec, this::writeBatch, losses::add, MAX_BATCH_COUNT, 1 << 20, 0);
  private MqttDeferralSession.Connection connection = createConnection();
  private boolean storesBatches = true;
  private boolean isWaitingForBroker;
  private int acknowledgedCount;
  private long topologyRevision;
  private long nowNs;

  private MqttDeferralSession.Connection createConnection() {
    return new MqttDeferralSession.Connection(
        new DeferredBatches(1 << 20), publishedPayloads::add, 500, 8);
  }

  private boolean writeBatch(byte[] payload, Delivery delivery) {
    for (PendingEvent event : codec.decodeBatch(payload, delivery)) {
      if (knownIds.contains(event.id())) {
        savedIds.add(event.id());
      } else {
        delivery.addReference();
        Objects.requireNonNull(delivery.unknownListener).accept(event);
      }
    }
    delivery.removeReference();
    return true;
  }

  private void addEvent(String id) {
    batches
        .createListener(topologyRevision)
        .accept(
            UnknownRecordsTest.createEvent(id).toBackfill(new Delivery(() -> acknowledgedCount++)));
  }

  private void deliverPayload(byte[] payload) {
    connection.batches().addBatch(payload, () -> () -> storedPayloads.remove(payload));
  }

  private void runFor(long durationMs) throws InterruptedException {
    for (long endNs = nowNs + durationMs * 1_000_000; nowNs < endNs; nowNs += 20_000_000) {
      batches.processBatches(connection, () -> isWaitingForBroker, topologyRevision, nowNs);
      if (storesBatches) {
        storedPayloads.addAll(publishedPayloads);
        publishedPayloads.forEach(this::deliverPayload);
      }
      if (!isWaitingForBroker) {
        publishedPayloads.clear();
      }
    }
  }

  private void addSource(String id) throws InterruptedException {
    knownIds.add(id);
    topologyRevision++;
    runFor(2_000);
  }

  @Test
  void mergesSmallBatchesAndKeepsEveryEventAcrossAReconnection() throws InterruptedException {
    for (int count = 0; count < 4 * MAX_BATCH_COUNT; count++) {
      addEvent(count % 2 == 0 ? "A" : "B");
      runFor(100);
    }
    assertThat(acknowledgedCount).isEqualTo(4 * MAX_BATCH_COUNT);
    assertThat(storedPayloads).hasSizeLessThan(MAX_BATCH_COUNT);

    addSource("A");
    connection.batches().close();
    connection = createConnection();
    storedPayloads.forEach(this::deliverPayload);
    addSource("B");

    assertThat(savedIds).hasSize(4 * MAX_BATCH_COUNT);
    assertThat(storedPayloads).isEmpty();
    assertThat(losses).isEmpty();
  }

  /** The broker's next connection delivers {@code restoredPayloads}. */
  private void restartBroker(List<byte[]> restoredPayloads) throws InterruptedException {
    connection.batches().close();
    connection = createConnection();
    storedPayloads.clear();
    storedPayloads.addAll(restoredPayloads);
    restoredPayloads.forEach(this::deliverPayload);
    runFor(5_000);
  }

  @Test
  void storesTheBatchesAgainThatARestartedBrokerLacks() throws InterruptedException {
    addEvent("A");
    runFor(100);
    List<byte[]> savedPayloads = List.copyOf(storedPayloads);
    addEvent("B");
    runFor(100);

    restartBroker(savedPayloads);
    restartBroker(List.of());
    assertThat(storedPayloads).isNotEmpty();
    addSource("A");
    addSource("B");
    restartBroker(List.of());

    assertThat(savedIds).containsExactly("A", "B");
    assertThat(storedPayloads).isEmpty();
    assertThat(losses).isEmpty();
  }

  @Test
  void aMessageWaitsForItsBatchOnlyUntilTheTimeout() throws InterruptedException {
    storesBatches = false;
    addEvent("A");

    runFor(UnknownBatches.STORE_TIMEOUT_NS / 1_000_000 - 100);
    assertThat(acknowledgedCount).isZero();
    runFor(200);

    assertThat(acknowledgedCount).isOne();
    assertThat(losses).containsExactly("the broker has not stored 1 of them");
  }

  @Test
  void aBrokerThatRepliesLateLosesNothing() throws InterruptedException {
    storesBatches = false;
    isWaitingForBroker = true;
    addEvent("A");
    runFor(10_000);
    addEvent("A");
    runFor(10_000);
    assertThat(acknowledgedCount).isZero();

    storesBatches = true;
    isWaitingForBroker = false;
    runFor(200);
    addSource("A");

    assertThat(savedIds).containsExactly("A", "A");
    assertThat(losses).isEmpty();
  }

  @Test
  void aRoundLosesNothingWhileTheBrokerStoresNoBatch() throws InterruptedException {
    addEvent("A");
    runFor(100);
    storesBatches = false;
    addSource("B");
    runFor(10_000);
    storesBatches = true;
    runFor(35_000);

    addSource("A");

    assertThat(savedIds).containsExactly("A");
    assertThat(losses).isEmpty();
  }

  @Test
  void discardsTheOldestEventsAboveTheLimit() throws InterruptedException {
    addEvent("A");
    runFor(100);
    for (int count = 0; count < 500; count++) {
      addEvent("B");
    }
    runFor(2_000);

    addSource("A");

    assertThat(savedIds).isEmpty();
    assertThat(storedPayloads).hasSizeBetween(1, MAX_BATCH_COUNT / 4 + 1);
    assertThat(losses).isNotEmpty().allMatch(cause -> cause.contains("oldest batch is discarded"));
  }
}
