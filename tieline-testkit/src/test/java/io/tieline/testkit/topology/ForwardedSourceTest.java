package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorSchema;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.FeedToken;
import io.tieline.protocol.ingest.IngestRequest;
import io.tieline.protocol.ingest.IngestRouter;
import io.tieline.protocol.ingest.IngestStream;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** M0 moves to another site while no search of a site answers its gateway. */
final class ForwardedSourceTest {
  private final MoveFixture fixture = new MoveFixture(1);
  private final SimulatedClient client = fixture.cluster.addClient("a");
  private long sentCount;
  private long lastSavedSequence;
  private @Nullable FeedToken token;

  ForwardedSourceTest() {
    fixture.cluster.waitUntil("a map", 5_000 * MS, () -> client.getDirectory().getMap() != null);
  }

  @Test
  void aStreamFollowsItsSourceWithoutASearch() {
    IngestStream stream = client.getIngestRouter().openStream(0, "gateway", false, this::onResult);
    runPeriodically(() -> stream.offer(createReading(), 0));

    checkMove();

    assertThat(stream.getPendingCount()).isLessThanOrEqualTo(1);
  }

  @Test
  void requestsFollowTheirSourceWithoutASearch() {
    IngestRouter router = client.getIngestRouter();
    runPeriodically(() -> {
      EventBuffer reading = createReading();
      long sequence = sentCount;
      router.submit(
          new IngestRequest(0, reading, "gateway", false, token, 1_100 * MS),
          reply -> {
            token = reply.feedToken();
            onResult(sequence, reply.getResult(0));
          });
    });

    checkMove();
  }

  @Test
  void aSourceThatWasSilentDuringItsMoveIsFoundWithoutASearch() {
    IngestStream stream = client.getIngestRouter().openStream(0, "gateway", false, this::onResult);
    stream.offer(createReading(), 0);
    moveWithoutSearches();
    fixture.runForSeconds(10);

    stream.offer(createReading(), 0);
    fixture.world.runFor(300 * MS);

    assertThat(lastSavedSequence).isEqualTo(2);
  }

  private void checkMove() {
    moveWithoutSearches();
    long movedCount = sentCount;
    fixture.world.runFor(600 * MS);

    assertThat(lastSavedSequence).isGreaterThan(movedCount);
  }

  private void moveWithoutSearches() {
    fixture.runForSeconds(2);
    String clientHost = client.getLoop().getHost();
    fixture.world.setFrameFilter((from, to, service, frame) ->
        from.getHost().equals(clientHost)
            ? new String(frame, ISO_8859_1)
                .replace("site.locate", "site.refuse")
                .getBytes(ISO_8859_1)
            : frame);

    fixture.moveMeters(4);
  }

  private void runPeriodically(Runnable task) {
    task.run();
    fixture.world.schedule(200 * MS, () -> runPeriodically(task));
  }

  private EventBuffer createReading() {
    EventBuffer events = new EventBuffer(3);
    long[] fields = {1, ActorSchema.NULL, ActorSchema.NULL};
    long timestampMs = SimulatedWorld.convertToWallClockMs(fixture.world.getTimeNs());
    sentCount++;
    events.addEvent("M0", 0, sentCount, timestampMs, fields, sentCount);
    return events;
  }

  private void onResult(long sequence, EventResult result) {
    if (result == EventResult.SAVED) {
      lastSavedSequence = Math.max(lastSavedSequence, sequence);
    }
  }
}
