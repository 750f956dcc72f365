package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.planning.TopologyPlanner;
import io.tieline.protocol.cluster.LookupCodec;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.IngestStream;
import io.tieline.protocol.link.Freshness;
import io.tieline.protocol.link.ViewSnapshot;
import io.tieline.protocol.link.ViewSubscription;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNetwork;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A gateway in site a writes M0 there, and M12 and M13 in site b. M12 moves to T0, beside M0, and
 * site b is then cut off.
 */
final class OutdatedRouteTest {
  private final GridDraft draft = new GridDraft();
  private final SimulatedCluster cluster = SimulatedCluster.start(1, draft.buildGraph(Map.of()));
  private final SimulatedWorld world = cluster.getWorld();
  private final SimulatedClient client = cluster.addClient("a");
  private final IngestStream stream;
  private final ViewSubscription view;
  private int lookupCount;

  OutdatedRouteTest() {
    cluster.waitUntil(
        "the client has a map", 5_000 * MS, () -> client.getDirectory().getMap() != null);
    stream = client.getIngestRouter().openStream(0, "gateway", false, (tag, result) -> {});
    view = client.getLinkClient().subscribe(ActorAddress.parse("transformer/T0"), updated -> {});
    offerReadings(1, "M0", "M12", "M13");
    cluster.waitUntil("all results", 5_000 * MS, () -> stream.getPendingCount() == 0);
  }

  /** The delay decides whether the client's poll of the map precedes the release of M12. */
  @ParameterizedTest
  @ValueSource(ints = {0, 300, 600})
  void theRouteOfAMeterThatStaysIsNeitherVerifiedNorHoldsBackItsFeed(int delayMs) {
    world.runFor(delayMs * MS);
    moveMeter(12, 0);
    isolateOrigin();

    offerReadings(2, "M13");
    for (int elapsedMs = 0; elapsedMs < 3_000; elapsedMs += 10) {
      world.runFor(10 * MS);
      assertThat(getFreshness().feedAgeMs()).as("after %d ms", elapsedMs).isLessThan(400);
    }
    assertThat(lookupCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 300, 600})
  void theRouteOfTheMovedMeterStaysOutdatedThroughALaterChange(int delayMs) {
    world.runFor(delayMs * MS);
    moveMeter(12, 0);
    moveMeter(18, 7);
    isolateOrigin();

    checkReadingHoldsBackFeed();
  }

  @Test
  void everyRouteToAnOriginIsOutdatedIfItsListOfDeparturesWasMissed() {
    cluster
        .listNodes("b")
        .forEach(node ->
            cluster
                .getNetwork()
                .block(
                    SimulatedNetwork.selectPaths(
                        List.of(node.getName()), List.of(client.getName()))));
    moveMeter(12, 0);
    isolateOrigin();

    checkReadingHoldsBackFeed();
  }

  private void checkReadingHoldsBackFeed() {
    offerReadings(2, "M12");
    for (int elapsedMs = 0; getSnapshot().getField("reading_count") < 3; elapsedMs += 10) {
      assertThat(getFreshness().feedAgeMs()).isBetween((long) elapsedMs, 2_000L);
      world.runFor(10 * MS);
    }
    assertThat(lookupCount).isPositive();
  }

  private void moveMeter(int meter, int transformer) {
    draft.transformers[meter] = transformer;
    TopologyEditor editor =
        new TopologyEditor(cluster.createAdminClient("a"), cluster.getMergedMap());
    cluster.waitForResult(
        editor.applyPlan(
            TopologyPlanner.planChange(
                cluster.waitForResult(editor.readTopology()), draft.buildGraph(Map.of()))));
    world.runFor(2_000 * MS);
  }

  private void isolateOrigin() {
    cluster.getNetwork().isolate("b");
    world.setFrameFilter((from, to, service, frame) -> {
      lookupCount += new String(frame, ISO_8859_1).contains(LookupCodec.LOCATE_METHOD) ? 1 : 0;
      return frame;
    });
  }

  private void offerReadings(long sequence, String... ids) {
    EventBuffer events = new EventBuffer(3);
    long timestampMs = SimulatedWorld.convertToWallClockMs(world.getTimeNs());
    for (String id : ids) {
      events.addEvent(
          id, 0, sequence, timestampMs, new long[] {1, ActorSchema.NULL, ActorSchema.NULL}, 0);
    }
    assertThat(stream.offer(events, 0)).isEqualTo(ids.length);
  }

  private ViewSnapshot getSnapshot() {
    return Objects.requireNonNull(view.getSnapshot());
  }

  private Freshness getFreshness() {
    return getSnapshot()
        .getFreshness(client.getLoop().getNowNs(), client.getLoop().getWallClockMs());
  }
}
