package io.tieline.testkit.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.GridShape;
import io.tieline.grid.topology.TopologyGenerator;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SlowClockTest {
  @Test
  void ownerWithASlowClockSavesAReadingWithoutASequence() {
    SimulatedCluster cluster =
        SimulatedCluster.start(
            1, GridGraph.build(TopologyGenerator.generate(GridShape.create(20, 1, 1))));
    SimulatedNode owner =
        cluster.findOwner(cluster.locatePartition(ActorAddress.parse("meter/M1")));
    Objects.requireNonNull(owner).getLoop().stepWallClock(-120_000);
    SimulatedClient gateway = cluster.addClient("site-a");
    cluster.waitUntil("a map", 5_000_000_000L, () -> gateway.getDirectory().getMap() != null);
    long timestampMs = gateway.getLoop().getWallClockMs();
    EventBuffer events = new EventBuffer(3);
    events.addEvent("M1", 0, ActorSchema.NULL, timestampMs, new long[] {100, 230_000, 5}, 0);
    CompletableFuture<EventResult> reply = new CompletableFuture<>();

    int acceptedCount =
        gateway
            .getIngestRouter()
            .openStream(0, "", false, (tag, result) -> reply.complete(result))
            .offer(events, 0);

    assertThat(acceptedCount).isOne();
    assertThat(cluster.waitForResult(reply)).isEqualTo(EventResult.SAVED);
  }
}
