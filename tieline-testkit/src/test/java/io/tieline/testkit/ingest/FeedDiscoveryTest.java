package io.tieline.testkit.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.grid.GridApplication;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.GridShape;
import io.tieline.grid.topology.TopologyGenerator;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.IngestStream;
import io.tieline.raft.ReplicationLimits;
import io.tieline.runtime.Service;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A gateway's connections do not grow with its site. */
final class FeedDiscoveryTest {
  private static final long MS = 1_000_000;

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(world, new GridApplication(), 16 << 10, ReplicationLimits.DEFAULT);

  @Test
  void aRestartedGatewayFindsItsPartitionInALargeSiteThroughOneOwner() {
    cluster.addNodes("site-a", 15);
    cluster.initialize(
        GridGraph.build(TopologyGenerator.generate(new GridShape(120, 60, 30, 1, 1, 1))),
        Map.of(),
        definition -> definition);
    assertThat(cluster.getMergedMap().getSites().getFirst().partitions()).hasSizeGreaterThan(8);
    SimulatedClient first = startClient();
    EventBuffer events = new EventBuffer(3);
    events.addEvent("M1", 0, 1, 1, new long[] {1, ActorSchema.NULL, ActorSchema.NULL}, 0);
    openStream(first).offer(events, 0);
    world.runFor(1_000 * MS);
    first.kill();
    SimulatedClient second = startClient();
    Set<String> contactedHosts = new HashSet<>();
    world.setFrameFilter((from, to, service, frame) -> {
      if (from == second.getLoop() && service == Service.INGEST) {
        contactedHosts.add(to.getHost());
      }
      return frame;
    });

    openStream(second);
    world.runFor(600 * MS);

    int partitionId = cluster.locatePartition(new ActorAddress("meter", "M1"));
    assertThat(contactedHosts)
        .contains(Objects.requireNonNull(cluster.findOwner(partitionId)).getName())
        .hasSizeLessThanOrEqualTo(2);
  }

  private SimulatedClient startClient() {
    SimulatedClient client = cluster.addClient("site-a");
    cluster.waitUntil("the map", 5_000 * MS, () -> client.getDirectory().getMap() != null);
    return client;
  }

  private static IngestStream openStream(SimulatedClient client) {
    return client.getIngestRouter().openStream(0, "gateway", false, (_, _) -> {});
  }
}
