package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorSchema;
import io.tieline.protocol.cluster.Directory;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.IngestRequest;
import io.tieline.testkit.runtime.PathConditions;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Look-ups that are still open when their request ends. */
final class AbandonedLookupTest {
  private final SimulatedCluster cluster =
      SimulatedCluster.start(1, new GridDraft().buildGraph(Map.of()));
  private final SimulatedNode node = cluster.listNodes("a").getFirst();

  @BeforeEach
  void setDelays() {
    cluster
        .getNetwork()
        .setBaseConditions(PathConditions.withDelay(MS / 10), PathConditions.withDelay(50 * MS));
    cluster.getWorld().runFor(1_000 * MS);
    postEvents(createEvents("unknown", 1), 2_000);
  }

  @Test
  void openLookupsDoNotRetainTheEventsOfAFinishedRequest() {
    WeakReference<EventBuffer> events = postUnknownMeters();
    System.gc();
    assertThat(events.get()).isNull();
  }

  @Test
  void lookupsOfFinishedRequestsDoNotAccumulate() {
    for (int index = 0; index < 30; index++) {
      assertThat(postEvents(createEvents("X" + index + "-", 65_000), 10).isRetryable()).isTrue();
    }
    // A bulk look-up waits for the whole queue, so its duration measures the queue's length.
    long startNs = cluster.getWorld().getTimeNs();
    assertThat(postEvents(createEvents("Y", 1_000), 20_000)).isEqualTo(EventResult.UNKNOWN_SOURCE);
    assertThat((cluster.getWorld().getTimeNs() - startNs) / MS).isLessThan(3_000);
  }

  @Test
  void aResendUsesTheRouteThatArrivedAfterItsFirstTimeout() {
    // M12 and M13 are in site b. A look-up and a write take 100 ms each.
    assertThat(postEvents(addEvent(new EventBuffer(3), "M12"), 2_000)).isEqualTo(EventResult.SAVED);
    EventBuffer events = addEvent(new EventBuffer(3), "M13");
    assertThat(postEvents(events, 10).isRetryable()).isTrue();
    cluster.getWorld().runFor(500 * MS);
    assertThat(postEvents(events, 190)).isEqualTo(EventResult.SAVED);
  }

  @Test
  void aLookupEndsAlthoughItsQueuedOwnerChecksAreNoLongerNeeded() {
    cluster.getNetwork().isolate("c");
    List<Long> locations = new ArrayList<>();
    Directory.LocationListener listener =
        new Directory.LocationListener() {
          private int checkCount;

          @Override
          public void onLocation(int idIndex, long location) {
            locations.add(location);
          }

          @Override
          public boolean needsAbsence(int idIndex, int siteIndex) {
            return checkCount++ == 0;
          }
        };
    node.getNode().getDirectory().locate(0, List.of("X"), listener);
    cluster.getWorld().runFor(3_000 * MS);
    assertThat(locations).containsExactly(Directory.UNREACHABLE);
  }

  private WeakReference<EventBuffer> postUnknownMeters() {
    EventBuffer events = createEvents("X", 1_000);
    assertThat(postEvents(events, 10).isRetryable()).isTrue();
    return new WeakReference<>(events);
  }

  /** Returns the last event's result. */
  private EventResult postEvents(EventBuffer events, long timeoutMs) {
    CompletableFuture<EventResult> result = new CompletableFuture<>();
    node.getNode()
        .getIngestRouter()
        .submit(
            new IngestRequest(0, events, "", false, null, timeoutMs * MS),
            reply -> result.complete(reply.getResult(events.getCount() - 1)));
    return cluster.waitForResult(result);
  }

  private static EventBuffer createEvents(String idPrefix, int eventCount) {
    EventBuffer events = new EventBuffer(3);
    for (int index = 0; index < eventCount; index++) {
      addEvent(events, idPrefix + index);
    }
    return events;
  }

  private static EventBuffer addEvent(EventBuffer events, String id) {
    long[] fields = {1, ActorSchema.NULL, ActorSchema.NULL};
    events.addEvent(id, 0, 1, 1_700_000_000_000L, fields, 0);
    return events;
  }
}
