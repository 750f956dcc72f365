package io.tieline.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tieline.api.ActorSchema;
import io.tieline.client.EventWriter;
import io.tieline.client.View;
import io.tieline.formats.EventFormat;
import io.tieline.protocol.ingest.SourceReport.Warning;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.awaitility.core.ConditionTimeoutException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class MessageSinkTest extends ClusterTestBase {
  private static final Duration PROOF_TIMEOUT = Duration.ofSeconds(3);

  private static void writeMessage(MessageSink sink, MessageAge age, String text) throws Exception {
    startMessage(sink, age, text).get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
  }

  private static CompletableFuture<Boolean> startMessage(
      MessageSink sink, MessageAge age, String text) throws Exception {
    CompletableFuture<Boolean> answered = new CompletableFuture<>();
    Delivery delivery = new Delivery(() -> answered.complete(true));
    sink.writeMessage(
        text.getBytes(StandardCharsets.UTF_8), new byte[0], age, delivery, () -> "test");
    delivery.removeReference();
    return answered;
  }

  /** Backfill puts no meter behind the feed, whose loss would then leave it reachable. */
  @Test
  void aLastGaspOfABacklogIsNoBackfill() throws Exception {
    String reading =
        "{\"meter_id\":\"%s\",\"timestamp_ms\":1,\"sequence\":1,\"power_w\":0,\"voltage_mv\":%d}";
    try (MessageSink sink = createSink(EventFormat.JSON, "broker")) {
      writeMessage(sink, MessageAge.BACKLOG, reading.formatted("M1", 230_000));
      writeMessage(sink, MessageAge.BACKLOG, reading.formatted("M2", 0));
    }
    waitUntil(() -> assertThat(getTransformer().getField("unreachable_meter_count")).isEqualTo(1));
  }

  /**
   * Returns a sink that holds last gasps of M1 and M2 with a proof. A proof has one request, which
   * may fail, so each attempt needs a new sink.
   */
  private MessageSink createSinkWithSkippedZeros(Delivery delivery, Runnable completionTask)
      throws Exception {
    String reading =
        "{\"meter_id\":\"%s\",\"timestamp_ms\":1,\"sequence\":1,\"power_w\":0,\"voltage_mv\":0}";
    String text = "[" + reading.formatted("M1") + "," + reading.formatted("M2") + "]";
    long deadlineNs = System.nanoTime() + TIMEOUT.toNanos();
    while (true) {
      MessageSink sink = createSink(EventFormat.JSON, "broker");
      sink.startSkippedBacklog(completionTask);
      sink.writeMessage(
          text.getBytes(StandardCharsets.UTF_8),
          new byte[0],
          MessageAge.SKIPPED,
          delivery,
          () -> "");
      try {
        await().atMost(PROOF_TIMEOUT).until(() -> delivery.proof.mayPrecede(Long.MAX_VALUE));
        return sink;
      } catch (ConditionTimeoutException exception) {
        sink.close();
        if (System.nanoTime() - deadlineNs > 0) {
          throw exception;
        }
      }
    }
  }

  @Test
  void aLastGaspOfASkippedBacklogDoesNotReachAReaddedMeter() throws Exception {
    CompletableFuture<Boolean> answered = new CompletableFuture<>();
    Delivery delivery = Delivery.forSkippedMessages(() -> {}, id -> {});
    try (MessageSink sink = createSinkWithSkippedZeros(delivery, () -> answered.complete(true))) {
      byte[] deferredBatch = encodeDeferredBatch(sink, delivery.proof);
      applyMeters("M1");
      applyMeters("M1", "M2");
      waitUntil(() ->
          assertThat(sink.listTopologyVersions()).containsExactly(readTopologyVersion(sink, 0)));

      waitUntil(() -> {
        sink.finishSkippedBacklog();
        assertThat(answered).isDone();
      });
      assertThat(sink.getCounts()).isEqualTo(new SourceCounts(1, 1, 0, 1, 0));
      checkCrashDuringDeferral(deferredBatch);
    }
  }

  private static byte[] encodeDeferredBatch(MessageSink sink, ReceiptProof proof) {
    long[] fields = {5, ActorSchema.NULL, ActorSchema.NULL};
    PendingEvent event =
        new PendingEvent(
            0,
            "M2",
            ActorSchema.NULL,
            2,
            2,
            ActorSchema.NULL,
            fields,
            true,
            new Delivery(() -> {}),
            () -> "");
    return sink.batchCodec.encodeBatch(1, proof, new ArrayDeque<>(List.of(event)), 1_024);
  }

  /**
   * An expected failure: after a crash, the next process gets a batch with its proof, and also the
   * unacknowledged message, which has none.
   */
  private void checkCrashDuringDeferral(byte[] deferredBatch) throws Exception {
    try (MessageSink sink = createSink(EventFormat.JSON, "broker")) {
      waitUntil(() -> assertThat(sink.replayBatch(deferredBatch, new Delivery(() -> {}))).isTrue());
      assertThat(sink.getCounts().rejectedCount()).isOne();
      writeMessage(
          sink,
          MessageAge.BACKLOG,
          "{\"meter_id\":\"M2\",\"timestamp_ms\":2,\"sequence\":2,\"power_w\":5}");
      assertThatThrownBy(() -> assertThat(sink.getCounts().savedCount()).as("savedCount").isZero())
          .hasMessageContaining("savedCount");
    }
  }

  @Test
  void confirmsNoValueFromBeforeAPossibleLossWhateverTheSilenceTimeout() throws Exception {
    String reading = "{\"meter_id\":\"%s\",\"timestamp_ms\":%d,\"power_w\":5}";
    try (MessageSink sink = createSink(EventFormat.JSON, "broker")) {
      changeSetting("silent_after_ms", "600000");
      writeMessage(sink, MessageAge.CURRENT, reading.formatted("M1", System.currentTimeMillis()));
      sink.reportPossibleLoss(Warning.QUEUE_LIMIT, () -> "test");
      waitUntil(() -> {
        writeMessage(sink, MessageAge.CURRENT, reading.formatted("M2", System.currentTimeMillis()));
        sink.advanceFeed(EventWriter.createFeedMark());
        View view = getTransformer();
        assertThat(view.getField("power_w")).isEqualTo(10);
        assertThat(view.getField("unreachable_meter_count")).isEqualTo(1);
        assertThat(view.getField("held_power_w")).isEqualTo(5);
      });
    }
  }

  @Test
  void anInvalidReadingWaitsForItsOwnerAndCountsOnce() throws Exception {
    try (MessageSink sink = createSink(EventFormat.JSON, "broker")) {
      signalNodes("STOP");
      CompletableFuture<Boolean> answered =
          startMessage(sink, MessageAge.CURRENT, "{\"meter_id\":\"M1\",\"power_w\":NaN}");
      boolean answeredWithoutOwner = answered.isDone();
      signalNodes("CONT");
      answered.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      assertThat(answeredWithoutOwner).isFalse();
      assertThat(sink.getCounts()).isEqualTo(new SourceCounts(1, 0, 0, 1, 0));
    }
  }

  @Test
  void countsEachRowOfACsvMessageWithoutAValidHeader() throws Exception {
    try (MessageSink sink = createSink(EventFormat.CSV, "broker")) {
      writeMessage(sink, MessageAge.CURRENT, "meter_id,power_w\nM1,1\nM2,1\n\nM1,2\n");
      assertThat(sink.getCounts().rejectedCount()).isEqualTo(3);
    }
  }
}
