package io.tieline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.api.Graph;
import io.tieline.engine.node.Node;
import io.tieline.engine.partition.explain.FeedAdministration;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.GridShape;
import io.tieline.grid.topology.TopologyGenerator;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.IngestRequest;
import io.tieline.protocol.link.ViewSnapshot;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.protocol.link.ViewSubscription;
import io.tieline.runtime.Role;
import io.tieline.runtime.Service;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Mutates real frames between clients and nodes, so that they reach handlers in every state. An
 * exception that would stop either ends the simulation. {@code -Dseeds=N} runs longer.
 */
@Tag("slow")
class FrameFuzzTest {
  private static final long STEP_NS = 20_000_000;
  private static final Graph GRAPH =
      GridGraph.build(TopologyGenerator.generate(GridShape.create(20, 1, 1)));
  private static final long[] BOUNDARY_VALUES = {
    0, 1, -1, Integer.MAX_VALUE, 1L << 20, 1L << 31, 1L << 32, Long.MAX_VALUE, Long.MIN_VALUE
  };

  @ParameterizedTest
  @EnumSource(names = {"LINK", "INGEST", "CONTROL"})
  void clusterStillServesAfterMutatedClientFrames(Service service) {
    for (int seed = 0; seed < Integer.getInteger("seeds", 3); seed++) {
      try {
        fuzzService(service, seed);
      } catch (RuntimeException | AssertionError failure) {
        throw new AssertionError("seed " + seed + " failed", failure);
      }
    }
  }

  /**
   * Nodes trust each other, so a well-formed lie may stop a node or corrupt its state. The decoder
   * itself must accept a frame or report it as malformed.
   */
  @Test
  void replicationDecoderThrowsOnlyMalformedData() {
    int[] rejectionCount = {0};
    for (int seed = 0; seed < 10 * Integer.getInteger("seeds", 3); seed++) {
      SimulatedCluster cluster = SimulatedCluster.start(seed, GRAPH);
      SplittableRandom random = new SplittableRandom(seed);
      cluster
          .getWorld()
          .setLogSink(line -> rejectionCount[0] += line.contains("malformed frame") ? 1 : 0);
      cluster
          .getWorld()
          .setFrameFilter((from, to, service, frame) ->
              service == Service.REPLICATION && random.nextInt(10) == 0
                  ? mutateFrame(frame, random)
                  : frame);
      try {
        cluster.getWorld().runFor(100 * STEP_NS);
      } catch (RuntimeException failure) {
        assertThat(failure.getStackTrace())
            .as("seed %d: %s", seed, failure)
            .noneMatch(frame -> frame.getClassName().endsWith(".MessageCodec"));
      }
    }
    assertThat(rejectionCount[0]).isGreaterThan(100);
  }

  private static void fuzzService(Service fuzzedService, long seed) {
    SimulatedCluster cluster = SimulatedCluster.start(seed, GRAPH);
    SplittableRandom random = new SplittableRandom(seed);
    int[] mutationCount = {0};
    cluster
        .getWorld()
        .setFrameFilter((from, to, service, frame) -> {
          boolean betweenNodes =
              from.getPeer().role() == Role.NODE && to.getPeer().role() == Role.NODE;
          if (service != fuzzedService
              || betweenNodes
              || random.nextInt(seed % 2 == 0 ? 4 : 12) > 0) {
            return frame;
          }
          mutationCount[0]++;
          return mutateFrame(frame, random);
        });
    for (int round = 0; round < 60; round++) {
      SimulatedClient client = cluster.addClient("site-a");
      GRAPH
          .views()
          .forEach(view -> client.getLinkClient().subscribe(view.address(), subscription -> {}));
      runClientWithMutatedFrames(cluster, client, random, round);
      client.kill();
    }
    assertThat(mutationCount[0]).isGreaterThan(20);
    cluster.getWorld().setFrameFilter((from, to, service, frame) -> frame);
    SimulatedClient reader = cluster.addClient("site-a");
    SimulatedLoop loop = reader.getLoop();
    retireFeeds(cluster);
    ViewSubscription region =
        reader.getLinkClient().subscribe(new ActorAddress("region", "R1"), subscription -> {});
    cluster.waitUntil(
        "the region is not stale",
        10_000_000_000L,
        () -> {
          ViewSnapshot snapshot = region.getSnapshot();
          return snapshot != null
              && snapshot.getFreshness(loop.getNowNs(), loop.getWallClockMs()).status()
                  != ViewStatus.STALE;
        });
    assertThat(cluster.listNodes()).allMatch(SimulatedNode::isReady);
  }

  /** The feeds of the killed clients are lost, and would keep the region stale. */
  private static void retireFeeds(SimulatedCluster cluster) {
    Node node = cluster.listNodes().getFirst().getNode();
    ClusterMap map = cluster.getNewestMap("site-a");
    FeedAdministration feeds = new FeedAdministration(node.getControlClient());
    cluster.getWorld().runFor(10 * STEP_NS);
    feeds.listFeeds(
        map,
        report ->
            report.feeds().forEach(feed -> feeds.retireFeed(map, feed.name(), retired -> {})));
  }

  private static void runClientWithMutatedFrames(
      SimulatedCluster cluster, SimulatedClient client, SplittableRandom random, int round) {
    for (int step = 0; step < 10; step++) {
      cluster.getWorld().runFor(STEP_NS);
      if (client.getDirectory().getMap() != null) {
        EventBuffer events = new EventBuffer(3);
        for (int count = random.nextInt(1, 6); count > 0; count--) {
          events.addEvent(
              "M" + random.nextInt(1, 22),
              0,
              round * 10L + step,
              1,
              new long[] {random.nextInt(), 230_000, 5},
              0);
        }
        client
            .getIngestRouter()
            .submit(
                new IngestRequest(
                    0, events, step % 2 == 0 ? "feed" : "", step == 4, null, 10 * STEP_NS),
                reply -> {});
        client.getDirectory().listIds(random.nextInt(5), "", 5, ids -> {});
        client.getDirectory().locate(1, List.of("T1", "T9"), (index, location) -> {});
        client
            .getLinkClient()
            .subscribe(
                new ActorAddress("meter", "M" + random.nextInt(1, 22)), ViewSubscription::close);
      }
    }
  }

  private static byte[] mutateFrame(byte[] frame, SplittableRandom random) {
    if (frame.length == 0) {
      return new byte[] {(byte) random.nextInt()};
    }
    int offset = random.nextInt(frame.length);
    WireWriter output = new WireWriter().writeRaw(frame, 0, offset);
    long boundaryValue = BOUNDARY_VALUES[random.nextInt(BOUNDARY_VALUES.length)];
    int resumeOffset = offset + 1;
    switch (random.nextInt(7)) {
      case 0 -> resumeOffset = frame.length;
      case 1 -> output.writeByte(frame[offset] ^ 1 << random.nextInt(8));
      case 2 -> output.writeByte(frame[offset] + random.nextInt(-3, 4));
      case 3 -> output.writeVarLong(boundaryValue);
      case 4 -> resumeOffset = Math.min(frame.length, output.writeLong(boundaryValue).getLength());
      case 5 -> resumeOffset = random.nextInt(frame.length);
      default -> output.writeByte(random.nextInt());
    }
    return output.writeRaw(frame, resumeOffset, frame.length - resumeOffset).toByteArray();
  }
}
