package io.tieline.testkit.topology;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.IngestStream;
import io.tieline.protocol.link.ViewSubscription;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A client keeps running while every disk returns to before it located some meters. */
final class OutdatedHandleTest {
  private static final long SECOND_NS = 1_000_000_000L;

  private final TopologyFixture fixture =
      new TopologyFixture(1, Map.of(), false, new GridDraft(), true);
  private final SimulatedClient client = fixture.cluster.addClient("a");
  private final List<EventResult> results = new ArrayList<>();

  @BeforeEach
  void writeAcrossARollback() {
    fixture.checksUpdates = false;
    GridDraft.SITES.forEach(site -> fixture.getGateway(site).stop());
    fixture.world.runFor(SECOND_NS);
    List<SimulatedNode> nodes = fixture.cluster.listNodes();
    List<Map<String, byte[]>> images =
        nodes.stream().map(node -> node.getDisk().captureImage()).toList();
    for (int meter : List.of(25, 24)) {
      fixture.draft.transformers[meter] = 0;
      fixture.applyDraft();
    }
    IngestStream stream =
        client.getIngestRouter().openStream(0, "", false, (tag, result) -> results.add(result));
    writeReadings(stream, 1);

    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).losePower();
      nodes.get(index).getDisk().restoreImage(images.get(index));
    }
    nodes.forEach(SimulatedNode::start);
    fixture.world.runFor(8 * SECOND_NS);
    // One change adds both meters, in the opposite order.
    fixture.applyDraft();
    writeReadings(stream, 2);
  }

  @Test
  void eachReadingReachesItsMeterAfterTheHandlesAreAssignedAgain() {
    for (int meter : List.of(24, 0, 25)) {
      ViewSubscription subscription =
          client.getLinkClient().subscribe(new ActorAddress("meter", "M" + meter), updated -> {});
      fixture.world.runFor(SECOND_NS);
      assertThat(requireNonNull(subscription.getSnapshot()).getField("power_w"))
          .as("power_w of M%d", meter)
          .isEqualTo(2_000 + meter);
    }
    assertThat(client.getIngestRouter().getBufferedCount()).isZero();
  }

  @Test
  void aReaderOfTheLostHistoryCatchesUp() {
    fixture.world.runFor(10 * SECOND_NS);
    long powerW = fixture.getSnapshot("a", "meter/M0").getField("power_w");
    assertThat(powerW).isEqualTo(2_000);
  }

  private void writeReadings(IngestStream stream, long sequence) {
    EventBuffer events = new EventBuffer(3);
    for (int meter : List.of(24, 0, 25)) {
      long[] fields = {1_000 * sequence + meter, ActorSchema.NULL, ActorSchema.NULL};
      events.addEvent("M" + meter, 1, sequence, client.getLoop().getWallClockMs(), fields, meter);
    }
    results.clear();
    assertThat(stream.offer(events, 0)).isEqualTo(3);
    fixture.cluster.waitUntil(
        "each reading has a result", 10 * SECOND_NS, () -> results.size() == 3);
    assertThat(results).containsOnly(EventResult.SAVED);
  }
}
