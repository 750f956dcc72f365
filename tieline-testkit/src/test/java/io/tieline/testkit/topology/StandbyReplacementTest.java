package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.history.HistoryAudit;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.store.SegmentName;
import io.tieline.testkit.runtime.PathConditions;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNetwork;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A holder gives up no file of its copy that the next one still depends on. */
@Tag("slow")
final class StandbyReplacementTest {
  private final SiteLossFixture fixture = new SiteLossFixture(1);
  private final SimulatedCluster cluster = fixture.cluster;

  @Test
  void aCopyCountsOnlyWithTheRangesOfTheSegmentsThatItDrops() {
    fixture.world.runFor(20_000 * MS);
    String rangesPrefix = SegmentName.PREFIX + "ranges";
    // The holders' requests for the ranges of partition 1 name a file that does not exist.
    fixture.world.setFrameFilter((from, to, service, frame) -> {
      String text = new String(frame, StandardCharsets.ISO_8859_1);
      return from.getHost().startsWith("b-") && to.getHost().startsWith("a-")
          ? text.replace(rangesPrefix + "-1-", rangesPrefix + "-9-")
              .getBytes(StandardCharsets.ISO_8859_1)
          : frame;
    });
    ClusterMap map = fixture.getMap();
    cluster.waitForResult(
        cluster
            .createAdminClient("a")
            .changeSettings(map, map.getSites().getFirst(), Map.of("retention_ms", "10000")));
    fixture.world.runFor(20_000 * MS);

    fixture.destroySite("a");
    ClusterMap hosted = cluster.waitForResult(fixture.startTakeover("a")).map();

    assertThat(
            cluster.waitForResult(
                new HistoryAudit(cluster.createAdminClient("c"), hosted)
                    .findMissingSegments(List.of(hosted.getSites().getFirst()))))
        .isEmpty();
  }

  /** The second holder gets a copy from the first while its own deltas cross a slow link. */
  @Test
  void theBaseOfADeltaOutlastsACopyFromTheOtherHolder() {
    fixture.world.runFor(10_000 * MS);
    List<String> warnings = new ArrayList<>();
    fixture.world.setLogSink(line -> {
      if (line.contains("does not match its checksum")) {
        warnings.add(line);
      }
    });
    AtomicInteger deltaRequestCount = new AtomicInteger();
    fixture.world.setFrameFilter((from, to, service, frame) -> {
      if (from.getHost().equals("b-3")
          && to.getHost().startsWith("a-")
          && new String(frame, StandardCharsets.ISO_8859_1).contains("checkpoint.create-delta")) {
        deltaRequestCount.incrementAndGet();
      }
      return frame;
    });
    fixture.world.runFor(5_000 * MS);
    cluster.getNode("b-1").kill();
    cluster.getNode("b-2").getLoop().pause();
    cluster.waitUntil("b-3 requests a delta", 20_000 * MS, () -> deltaRequestCount.get() > 0);

    cluster
        .getNetwork()
        .addRule(
            SimulatedNetwork.selectPaths(List.of("a"), List.of("b-3")),
            conditions -> PathConditions.withDelay(1_700 * MS));
    cluster.getNode("b-2").getLoop().resume();
    fixture.world.runFor(20_000 * MS);

    assertThat(warnings).isEmpty();
  }
}
