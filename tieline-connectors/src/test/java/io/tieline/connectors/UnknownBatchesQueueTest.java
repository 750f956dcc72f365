package io.tieline.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * {@link UnknownBatches} with a broker whose queue has the default limit. A withholding one sends
 * up to 50 messages whenever none is in flight, as HiveMQ does.
 */
final class UnknownBatchesQueueTest {
  private static final int MAX_BATCH_COUNT = MqttSource.DEFAULT_QUEUE_LIMIT / 4 * 3;
  private static final int WITHHOLDING_WINDOW_SIZE = 50;
  private static final int EVENT_COUNT = 3_000;

  private final DeferredBatchCodec codec = new DeferredBatchCodec("meter", 2);
  private final List<String> losses = new ArrayList<>();
  private final Set<String> savedIds = new HashSet<>();
  private final Deque<PendingEvent> writtenEvents = new ArrayDeque<>();
  private final Deque<byte[]> publishedPayloads = new ArrayDeque<>();
  private final List<byte[]> queuedPayloads = new ArrayList<>();
  private final UnknownBatches batches =
      new UnknownBatches(codec, this::writeBatch, losses::add, MAX_BATCH_COUNT, 64 << 20, 0);
  private MqttDeferralSession.Connection connection = createConnection();
  private boolean withholding;
  private boolean clusterAnswers = true;
  private int inFlightCount;
  private int addedCount;
  private int acknowledgedCount;
  private long topologyRevision;
  private long nowNs;

  private MqttDeferralSession.Connection createConnection() {
    return new MqttDeferralSession.Connection(
        new DeferredBatches(4 << 20, MAX_BATCH_COUNT, MAX_BATCH_COUNT / 6),
        publishedPayloads::add,
        65_000,
        16);
  }

  private void reopenConnection() {
    connection.batches().close();
    connection = createConnection();
    inFlightCount = 0;
  }

  private boolean writeBatch(byte[] payload, Delivery delivery) {
    for (PendingEvent event : codec.decodeBatch(payload, delivery)) {
      delivery.addReference();
      writtenEvents.add(event);
    }
    delivery.removeReference();
    return true;
  }

  /** The sources are unknown until revision 1. */
  private void answerEvents() {
    for (PendingEvent event; clusterAnswers && (event = writtenEvents.poll()) != null; ) {
      if (topologyRevision == 0) {
        Objects.requireNonNull(event.delivery().unknownListener).accept(event);
      } else {
        savedIds.add(event.id());
        event.finishDelivery();
      }
    }
  }

  private void deliverPayloads() {
    int windowSize =
        !withholding ? Integer.MAX_VALUE : inFlightCount == 0 ? WITHHOLDING_WINDOW_SIZE : 0;
    DeferredBatches receiver = connection.batches();
    while (inFlightCount < Math.min(windowSize, queuedPayloads.size())) {
      receiver.addBatch(queuedPayloads.get(inFlightCount++), () -> () -> removePayload(receiver));
    }
  }

  /** A closed connection sends no acknowledgement. */
  private void removePayload(DeferredBatches receiver) {
    if (!receiver.isClosed()) {
      queuedPayloads.removeFirst();
      inFlightCount--;
    }
  }

  private void runSteps(int stepCount) throws InterruptedException {
    for (int step = 0; step < stepCount; step++, nowNs += 20_000_000) {
      batches.processBatches(connection, () -> false, topologyRevision, nowNs);
      answerEvents();
      for (byte[] payload; (payload = publishedPayloads.poll()) != null; ) {
        if (queuedPayloads.size() < MqttSource.DEFAULT_QUEUE_LIMIT) {
          queuedPayloads.add(payload);
        }
        deliverPayloads();
        connection.batches().recordAcceptance(DeferredBatchCodec.readBatchId(payload));
      }
      deliverPayloads();
    }
  }

  private void addEvent(String idPrefix) {
    batches
        .createListener(topologyRevision)
        .accept(
            UnknownRecordsTest.createEvent(idPrefix + addedCount++)
                .toBackfill(new Delivery(() -> acknowledgedCount++)));
  }

  /** Each event gets a batch of its own. */
  private void addEvents(int eventCount) throws InterruptedException {
    for (int count = 0; count < eventCount; count++) {
      addEvent("M");
      runSteps(5);
      assertThat(losses).isEmpty();
      assertThat(acknowledgedCount).isGreaterThanOrEqualTo(addedCount - 1);
    }
  }

  private void assertSavesEveryEvent() throws InterruptedException {
    clusterAnswers = true;
    runSteps(100);
    topologyRevision++;
    runSteps(2_000);
    assertThat(losses).isEmpty();
    assertThat(savedIds.size()).isEqualTo(addedCount);
    assertThat(queuedPayloads).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsMoreSmallBatchesThanTheQueueHoldsAcrossReconnections(boolean withholds)
      throws InterruptedException {
    withholding = withholds;
    for (int count = 0; count < 10; count++) {
      addEvents(EVENT_COUNT / 10);
      reopenConnection();
    }
    assertSavesEveryEvent();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStalledRoundLosesNothing(boolean withholds) throws InterruptedException {
    withholding = withholds;
    clusterAnswers = false;
    addEvents(EVENT_COUNT);
    assertSavesEveryEvent();
  }

  /** The first round waits for {@code outageEventCount} events, and a pause follows it. */
  @ParameterizedTest
  @CsvSource({"300, 0", "300, 100", "300, 1000", "600, 100"})
  void aReconnectionDuringAnOutageLosesNothing(int inheritedCount, int outageEventCount)
      throws InterruptedException {
    withholding = true;
    clusterAnswers = false;
    addEvents(inheritedCount);
    reopenConnection();
    addEvents(outageEventCount);
    clusterAnswers = true;
    addEvents(500);
    assertSavesEveryEvent();
  }

  private void inheritFullBatches(int batchCount) {
    Deque<PendingEvent> events = new ArrayDeque<>();
    while (queuedPayloads.size() < batchCount) {
      while (events.size() < 5_000) {
        events.add(
            UnknownRecordsTest.createEvent("M" + addedCount++).toBackfill(new Delivery(() -> {})));
      }
      queuedPayloads.add(
          codec.encodeBatch(
              queuedPayloads.size(), new ReceiptProof(0), events, connection.maxBatchBytes()));
    }
    addedCount -= events.size();
    acknowledgedCount = addedCount;
  }

  @Test
  void copiesFullInheritedBatchesDuringAnOutage() throws InterruptedException {
    withholding = true;
    inheritFullBatches(MAX_BATCH_COUNT / 5);
    clusterAnswers = false;
    addEvents(300);
    assertSavesEveryEvent();
  }

  /** The burst has about 160 batches, which exceeds the reserve and the room above 600 batches. */
  @ParameterizedTest
  @CsvSource({"300, true, true", "600, true, false", "620, false, false"})
  void keepsABurstThatExceedsTheRoomInTheQueue(int smallCount, boolean reconnects, boolean answers)
      throws InterruptedException {
    withholding = true;
    clusterAnswers = answers;
    addEvents(smallCount);
    if (reconnects) {
      reopenConnection();
    }
    for (int count = 0; count < 50_000; count++) {
      addEvent("N".repeat(190));
    }
    runSteps(200);
    assertThat(acknowledgedCount).isEqualTo(addedCount);
    assertSavesEveryEvent();
  }
}
