package io.tieline.testkit.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorSchema;
import io.tieline.protocol.event.EventQuery;
import io.tieline.protocol.event.RecordedEvent;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.IngestReply;
import io.tieline.protocol.ingest.IngestRequest;
import io.tieline.testkit.issue.KnownIssue;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** An outage that lies entirely in the backlog of a lost feed. */
class BacklogOutageTest {
  private final QueryFixture fixture = new QueryFixture(Map.of()).startGateways();

  private void sendReading(
      long timestampMs, boolean hasMeasuredMs, long voltageMv, boolean backfill) {
    EventBuffer events = new EventBuffer(3);
    long[] fields = {0, voltageMv, ActorSchema.NULL};
    long measuredMs = hasMeasuredMs ? timestampMs : ActorSchema.NULL;
    events.addEvent("M0", 0, ActorSchema.NULL, timestampMs, measuredMs, fields, 0);
    IngestRequest request =
        new IngestRequest(0, events, "gateway-0", backfill, null, 1_000_000_000);
    CompletableFuture<IngestReply> reply = new CompletableFuture<>();
    fixture.getNode().getIngestRouter().submit(request, reply::complete);
    assertThat(fixture.cluster.waitForResult(reply).getResult(0).isAcknowledged()).isTrue();
  }

  /** Returns the {@code outage_end} of an outage of 3,000 ms in a backlog of 30 s. */
  private RecordedEvent replayOutage(boolean hasMeasuredMs) {
    EventFollower follower =
        new EventFollower(fixture.cluster, "a", EventQuery.ALL.withViewTypes(List.of("meter")));
    fixture.stoppedGateways.set(0);
    long startMs = fixture.getWallClockMs() + 2_000;
    fixture.runForMs(30_000);
    sendReading(startMs, hasMeasuredMs, 0, false);
    sendReading(startMs + 3_000, hasMeasuredMs, 230_000, true);
    fixture.runForMs(500);
    fixture.stoppedGateways.clear();
    fixture.runForMs(10_000);

    assertThat(follower.events)
        .extracting(RecordedEvent::type)
        .containsExactly("outage_start", "outage_end");
    return follower.events.getLast();
  }

  @Test
  void backfillAfterALastGaspEndsTheOutageAtItsMeasuredTime() {
    assertThat(replayOutage(true).value()).containsEntry("duration_ms", 3_000L);
  }

  @Test
  void backfillWithoutAMeasuredTimeEndsTheOutage() {
    RecordedEvent outageEnd = replayOutage(false);

    assertThat(outageEnd.value()).containsKey("duration_ms");
    long durationMs = ((Number) outageEnd.value().getOrDefault("duration_ms", 0L)).longValue();
    KnownIssue.expectFailure(
        "duration_ms", () -> assertThat(durationMs).as("duration_ms").isLessThanOrEqualTo(3_000));
  }
}
