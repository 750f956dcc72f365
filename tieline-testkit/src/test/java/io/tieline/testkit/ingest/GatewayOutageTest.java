package io.tieline.testkit.ingest;

import static io.tieline.api.ActorSchema.NULL;
import static io.tieline.testkit.ingest.ScriptedCluster.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.Transformer;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.IngestStream;
import io.tieline.protocol.link.ViewSnapshot;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.protocol.link.ViewSubscription;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One of two gateways is down for a minute, on the whole simulated system. */
class GatewayOutageTest {
  private static final int METER_COUNT = 200;

  private final SimulatedCluster cluster =
      SimulatedCluster.start(
          1,
          GridGraph.build(new Topology(List.of(createTransformer("T1"), createTransformer("T2")))));
  private final SimulatedClient reader = cluster.addClient("a");
  private final long startMs = reader.getLoop().getWallClockMs();
  private final ViewSubscription healthyView = subscribeTransformer("T1");
  private final ViewSubscription affectedView = subscribeTransformer("T2");
  private final Set<EventResult> results = EnumSet.noneOf(EventResult.class);

  private static Transformer createTransformer(String id) {
    List<String> meterIds =
        IntStream.range(0, METER_COUNT).mapToObj(index -> id + "-" + index).toList();
    return new Transformer(id, "S1", "R1", "a", 400_000, meterIds);
  }

  private ViewSubscription subscribeTransformer(String id) {
    return reader
        .getLinkClient()
        .subscribe(new ActorAddress("transformer", id), subscription -> {});
  }

  private IngestStream openStream(String feed, boolean backfill) {
    SimulatedClient client = cluster.addClient("a");
    cluster.waitUntil("the map", 5000 * MS, () -> client.getDirectory().getMap() != null);
    int typeIndex =
        Objects.requireNonNull(client.getDirectory().getMap()).getSettings().findTypeIndex("meter");
    return client
        .getIngestRouter()
        .openStream(typeIndex, feed, backfill, (tag, result) -> results.add(result));
  }

  private void writeRound(IngestStream stream, String transformerId, int round) {
    EventBuffer events = new EventBuffer(3);
    for (int index = 0; index < METER_COUNT; index++) {
      events.addEvent(
          transformerId + "-" + index,
          0,
          NULL,
          startMs + 2000L * round,
          new long[] {round, NULL, NULL},
          0);
    }
    assertThat(stream.offer(events, 0)).isEqualTo(METER_COUNT);
  }

  private static ViewSnapshot getSnapshot(ViewSubscription view) {
    return Objects.requireNonNull(view.getSnapshot());
  }

  private ViewStatus getStatus(ViewSubscription view) {
    return getSnapshot(view)
        .getFreshness(reader.getLoop().getNowNs(), reader.getLoop().getWallClockMs())
        .status();
  }

  private void runRound(IngestStream healthy, int round) {
    writeRound(healthy, "T1", round);
    for (int step = 0; step < 40; step++) {
      cluster.getWorld().runFor(50 * MS);
      if (round > 0) {
        assertThat(getStatus(healthyView)).as("round %d", round).isEqualTo(ViewStatus.FRESH);
      }
    }
  }

  @Test
  void drainsTheBacklogWhileTheOtherViewStaysFresh() {
    IngestStream healthy = openStream("healthy", false);
    IngestStream affected = openStream("affected", false);
    writeRound(affected, "T2", 0);
    runRound(healthy, 0);
    assertThat(getStatus(affectedView)).isEqualTo(ViewStatus.FRESH);

    affected.close();
    runRound(healthy, 1);
    assertThat(getStatus(affectedView)).isEqualTo(ViewStatus.STALE);
    IntStream.rangeClosed(2, 30).forEach(round -> runRound(healthy, round));
    assertThat(getStatus(affectedView)).isEqualTo(ViewStatus.STALE);
    assertThat(getSnapshot(affectedView).getField("unreachable_meter_count"))
        .isEqualTo(METER_COUNT);

    writeRound(openStream("affected", false), "T2", 31);
    IngestStream backfill = openStream("affected", true);
    IntStream.rangeClosed(1, 30).forEach(round -> writeRound(backfill, "T2", round));
    runRound(healthy, 31);
    assertThat(getStatus(affectedView)).isEqualTo(ViewStatus.FRESH);
    assertThat(getSnapshot(affectedView).getField("reading_count")).isEqualTo(32 * METER_COUNT);
    assertThat(getSnapshot(affectedView).getField("power_w")).isEqualTo(31 * METER_COUNT);
    assertThat(results).containsExactly(EventResult.SAVED);
  }
}
