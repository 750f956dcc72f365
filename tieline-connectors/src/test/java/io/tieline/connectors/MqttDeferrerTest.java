package io.tieline.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tieline.api.ActorSchema;
import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
final class MqttDeferrerTest {
  private final DeferredBatchCodec codec = new DeferredBatchCodec("meter", 2);
  private final MqttDeferrer deferrer = new MqttDeferrer(codec, cause -> {}, 0);
  private final List<byte[]> payloads = new ArrayList<>();
  private final List<String> acknowledged = new ArrayList<>();
  private MqttDeferralSession.Connection connection = createConnection();
  private long nowNs;

  /** Each batch has one event. */
  private MqttDeferralSession.Connection createConnection() {
    return new MqttDeferralSession.Connection(new DeferredBatches(1_000), payloads::add, 1, 8);
  }

  private List<PendingEvent> addMessage(int eventCount) {
    DeferrableMessage message = new DeferrableMessage(() -> acknowledged.add("message"));
    Delivery delivery = Delivery.forDeferrableMessage(message);
    List<PendingEvent> events = new ArrayList<>();
    for (int number = 0; number < eventCount; number++) {
      events.add(
          new PendingEvent(
              number,
              "M",
              ActorSchema.NULL,
              number,
              7,
              number % 2 == 0 ? 8 : ActorSchema.NULL,
              new long[] {-5, ActorSchema.NULL},
              true,
              delivery,
              () -> ""));
      delivery.addReference();
      message.addEvent(events.getLast());
    }
    delivery.removeReference();
    deferrer.addMessage(message, nowNs);
    return events;
  }

  private static void answerEvent(PendingEvent event) {
    Objects.requireNonNull(event.delivery().message).recordResult(event);
    event.delivery().removeReference();
  }

  private void advanceTime() {
    nowNs += MqttDeferrer.STALL_TIMEOUT_NS;
    deferrer.deferStalledMessages(connection, 0, nowNs);
  }

  private void deliverBatch(int index) {
    connection.batches().addBatch(payloads.get(index), () -> () -> acknowledged.add("batch"));
    advanceTime();
  }

  @Test
  void decodesABatchOfVersion2() {
    WireWriter output =
        new WireWriter().writeLong(1).writeByte(2).writeString("meter").writeVarLong(1);
    new Delivery(() -> {}).proof.write(output);
    output.writeString("M");
    for (long value : new long[] {0, 3, 7, -5}) {
      output.writeBoolean(true).writeSignedVarLong(value);
    }
    PendingEvent event = codec.decodeBatch(output.toByteArray(), new Delivery(() -> {})).getFirst();
    assertThat(event)
        .extracting("sequence", "timestampMs", "measuredMs")
        .containsExactly(3L, 7L, ActorSchema.NULL);
    assertThat(event.fields()).containsExactly(-5, ActorSchema.NULL);
  }

  @Test
  void acknowledgesAfterEveryBatchHasArrivedAndReplaysNoAnsweredEvent() {
    List<PendingEvent> events = addMessage(3);
    answerEvent(events.get(1));
    advanceTime();
    assertThat(payloads).hasSize(2);
    deliverBatch(1);
    assertThat(acknowledged).isEmpty();
    deliverBatch(0);
    assertThat(deferrer.pollReplayBatch(connection.batches())).isNull();
    assertThat(acknowledged).containsExactly("message");

    answerEvent(events.get(0));
    answerEvent(events.get(2));
    assertThat(deferrer.pollReplayBatch(connection.batches())).isNull();
    assertThat(acknowledged).containsExactly("message", "batch", "batch");
  }

  @Test
  void dropsARefusedEventOnlyOnceItIsStoredAndReplaysItAfterTheNewest() {
    RefusedEvents refused = new RefusedEvents(10);
    List<PendingEvent> events = addMessage(2);
    events.forEach(refused::addEvent);
    advanceTime();
    assertThat(refused.isFull()).isFalse();
    assertThat(refused.removeEvents()).isEqualTo(events);

    deliverBatch(0);
    deliverBatch(1);
    events.forEach(refused::addEvent);
    assertThat(refused.removeEvents()).containsExactly(events.getLast());
    assertThat(deferrer.pollReplayBatch(connection.batches())).isNull();
    answerEvent(events.getLast());
    byte[] payload =
        Objects.requireNonNull(deferrer.pollReplayBatch(connection.batches())).payload();
    assertThat(acknowledged).containsExactly("message");

    Delivery delivery = new Delivery(() -> {});
    PendingEvent replayed =
        new DeferredBatchCodec("meter", 3).decodeBatch(payload, delivery).getFirst();
    assertThat(replayed)
        .extracting("id", "generation", "sequence", "timestampMs", "measuredMs", "current")
        .containsExactly("M", ActorSchema.NULL, 0L, 7L, 8L, false);
    assertThat(replayed.fields()).containsExactly(-5, ActorSchema.NULL, ActorSchema.NULL);
    assertThatThrownBy(() -> new DeferredBatchCodec("sensor", 2).decodeBatch(payload, delivery))
        .isInstanceOf(MalformedDataException.class);
  }

  @Test
  void publishesAgainAfterALostConnection() {
    addMessage(1);
    advanceTime();
    connection.batches().close();
    connection = createConnection();
    advanceTime();
    advanceTime();
    assertThat(acknowledged).isEmpty();
    deliverBatch(1);
    assertThat(acknowledged).containsExactly("message");
  }

  @Test
  void defersEarlyOnlyIfTheBrokerSendsNothingBehindAStalledMessage() {
    addMessage(1);
    for (int count = 0; count < 4; count++) {
      nowNs += MqttDeferrer.SHORT_STALL_TIMEOUT_NS;
      addMessage(0);
      deferrer.deferStalledMessages(connection, 0, nowNs);
    }
    assertThat(payloads).isEmpty();
    deferrer.deferStalledMessages(connection, 0, nowNs + MqttDeferrer.SHORT_STALL_TIMEOUT_NS);
    assertThat(payloads).hasSize(1);
  }

  @Test
  void defersNothingWhileASlowOwnerAnswersTheOldestMessage() {
    for (List<PendingEvent> events : List.of(addMessage(1), addMessage(1), addMessage(1))) {
      answerEvent(events.getFirst());
      advanceTime();
    }
    assertThat(payloads).isEmpty();
  }

  @Test
  void aFullQueueSkipsBatchesWithoutAcknowledgingThemToConfirmALaterOne() throws Exception {
    DeferredBatches batches = connection.batches();
    payloads.add(new byte[1_000]);
    deliverBatch(0);
    Thread reader =
        Thread.ofPlatform().daemon().start(() -> batches.addBatch(new byte[1], () -> () -> {}));
    await().until(() -> reader.getState() == Thread.State.WAITING);
    addMessage(1);
    advanceTime();
    reader.join();

    assertThat(batches.pollBatch(id -> true)).isNotNull();
    deliverBatch(1);
    assertThat(acknowledged).containsExactly("message");
    assertThat(batches.pollBatch(id -> true)).isNull();
    assertThat(batches.isSkipping()).isTrue();
  }
}
