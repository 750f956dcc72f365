package io.tieline.testkit.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.ingest.IngestStream;
import io.tieline.protocol.link.StaleReason;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One client has several writers of one feed, and closes some. */
final class FeedWriterCloseTest {
  private final FeedFixture fixture = new FeedFixture();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void remainingWriterDoesNotConfirmDroppedEvents(boolean dropsEvents) {
    SimulatedClient client = fixture.cluster.addClient("a");
    List<IngestStream> streams =
        List.of(
            fixture.startFeed(client, "gateway", 0, 1), fixture.startFeed(client, "gateway", 1, 2));
    IngestStream remainingStream = fixture.startFeed(client, "gateway", 2, 3);
    fixture.runForMs(2_000);

    for (int index = 0; index < streams.size(); index++) {
      IngestStream stream = streams.get(index);
      fixture.cluster.waitUntil(
          "the pending count",
          5_000 * ScriptedCluster.MS,
          () -> (stream.getPendingCount() > 0) == dropsEvents);
      stream.close();
      fixture.runForMs(2_000);

      assertThat(fixture.readFreshness("a", "transformer/T" + index).reason())
          .isEqualTo(dropsEvents ? StaleReason.FEED_BEHIND : null);
      assertThat(fixture.readFreshness("a", "transformer/T2").feedAgeMs()).isBetween(0L, 1_000L);
    }

    remainingStream.close();
    fixture.startFeed("gateway", 3, 4);
    fixture.runForMs(2_000);
    assertThat(fixture.readFreshness("a", "transformer/T0").reason())
        .isEqualTo(StaleReason.FEED_BEHIND);
    fixture.runForMs(5_000);
    assertThat(fixture.readFreshness("a", "transformer/T0").reason()).isNull();
  }
}
