package io.tieline.testkit.history;

import static io.tieline.api.ActorSchema.NULL;
import static io.tieline.testkit.history.HistoryFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A meter whose counter and clock restart, after its first readings have left recent history. */
final class RebootTest {
  private static final long DAY_MS = 86_400_000;
  private static final int TIMESTAMP_MS_FIELD = 1;

  private final HistoryFixture site = new HistoryFixture(1, 3, 0);
  private final SimulatedClient client = site.cluster.addClient(HistoryFixture.SITE);
  private final String meterId = site.meterIds.getFirst();

  /** The meter's own sequences start at 1, so they follow 70,000 as after a wrap. */
  @ParameterizedTest
  @ValueSource(longs = {1, 70_000})
  void showsAResetOntoAKeyThatOnlyTheOldestSegmentHas(long sequence) {
    if (sequence > 1) {
      assertThat(sendReading(sequence, getWallClockMs(), NULL)).isEqualTo(EventResult.SAVED);
      site.world.runFor(SECOND / 10);
    }
    while (site.getCatalog().segments().size() < 26) {
      site.sendAndSeal(SECOND / 10);
    }
    if (sequence > 1) {
      // After the wrap, an earlier timestamp replaces no reading that is still live.
      site.world.runFor(7 * SECOND);
      assertThat(site.getCatalog().segments()).hasSizeGreaterThanOrEqualTo(26);
    }
    long timestampMs = getWallClockMs() - 9 * DAY_MS;

    assertThat(sendReading(sequence, timestampMs, NULL, -8)).isEqualTo(EventResult.SAVED);

    ActorGraph graph =
        Objects.requireNonNull(
                site.waitForOwner().getNode().getPartitionHost().findOwner(site.partitionId))
            .getGraph();
    assertThat(graph.readSource(graph.findHandle(0, meterId)).get(TIMESTAMP_MS_FIELD))
        .isEqualTo(timestampMs);
  }

  @Test
  void measuredMsSeparatesAResendAfterRetentionFromAReboot() {
    site.world.runFor(SECOND);
    long measuredMs = getWallClockMs();
    assertThat(sendReading(1, 7_000, measuredMs)).isEqualTo(EventResult.SAVED);
    site.sendAndSeal(SECOND);
    site.changeRetention(5_000);
    site.waitUntil("the reading is deleted", () -> site.readReadings(meterId).isEmpty());

    assertThat(sendReading(1, 7_000, measuredMs)).isEqualTo(EventResult.EXPIRED);
    assertThat(sendReading(1, 7_000, getWallClockMs())).isEqualTo(EventResult.SAVED);
  }

  private long getWallClockMs() {
    return client.getLoop().getWallClockMs();
  }

  private EventResult sendReading(long sequence, long timestampMs, long measuredMs) {
    return sendReading(sequence, timestampMs, measuredMs, -7);
  }

  private EventResult sendReading(long sequence, long timestampMs, long measuredMs, long powerW) {
    site.waitUntil("the client has a map", () -> client.getDirectory().getMap() != null);
    CompletableFuture<EventResult> result = new CompletableFuture<>();
    EventBuffer events = new EventBuffer(3);
    events.addEvent(
        meterId, 0, sequence, timestampMs, measuredMs, new long[] {powerW, NULL, NULL}, 0);
    client
        .getIngestRouter()
        .openStream(0, "", false, (_, outcome) -> result.complete(outcome))
        .offer(events, 0);
    return site.cluster.waitForResult(result);
  }
}
