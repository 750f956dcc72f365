package io.tieline.testkit.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.engine.timeline.SampleRequest;
import io.tieline.engine.timeline.SampleSeries.Sample;
import io.tieline.engine.timeline.TimelineService;
import io.tieline.protocol.event.EventPage;
import io.tieline.protocol.event.EventQuery;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.store.Segment;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** A standby has the events and samples of its site, sealed or not. */
final class RecordedSiteLossTest {
  private static final long MS = 1_000_000;
  private static final EventQuery QUERY = EventQuery.ALL.withLimit(10_000);

  /** With these constants, the streams are sealed at under 200 bytes. */
  private final SiteLossFixture fixture = new SiteLossFixture(1, 431);

  private final SimulatedCluster cluster = fixture.cluster;

  private TimelineService getService() {
    return cluster.listNodes("c").getFirst().getNode().getTimelineService();
  }

  private List<Sample> readSamples(long toUnixMs) {
    SampleRequest request =
        new SampleRequest(
            ActorAddress.parse("region_local/R0@a"), 2, toUnixMs - 600_000, toUnixMs, 1);
    return cluster.waitForResult(getService().readSamples(request)).listSamples();
  }

  @Test
  void aTakeoverKeepsTheRecordAndTellsFollowersOfAGap() {
    fixture.topology.checksUpdates = false;
    // The new instance sends nothing, so the meters of site a are dark after their feed returns.
    fixture.topology.getGateway("a").kill();
    fixture.world.runFor(2_000 * MS);
    fixture.topology.getGateway("a").restart();
    fixture.world.runFor(35_000 * MS);
    long toUnixMs = cluster.listNodes("c").getFirst().getLoop().getWallClockMs() - 11_000;
    EventPage before = cluster.waitForResult(getService().readEvents(QUERY));
    List<Sample> samples = readSamples(toUnixMs);
    assertThat(before.events()).anyMatch(event -> event.site().equals("a"));
    assertThat(samples).anyMatch(sample -> sample.status() != ViewStatus.STALE);
    assertThat(cluster.getNewestMap("a").getSites().getFirst().partitions())
        .anyMatch(partition -> {
          var host =
              Objects.requireNonNull(cluster.findOwner(partition.id()))
                  .getNode()
                  .getPartitionHost();
          return !Objects.requireNonNull(host.findHistory(partition.id()))
              .getCommittedCatalog()
              .listSegments(Segment.Kind.EVENTS)
              .isEmpty();
        });
    fixture.world.runFor(15_000 * MS);

    fixture.destroySite("a");
    cluster.waitForResult(fixture.startTakeover("a"));
    fixture.world.runFor(5_000 * MS);

    assertThat(cluster.waitForResult(getService().readEvents(QUERY)).events())
        .containsAll(before.events());
    assertThat(readSamples(toUnixMs)).isEqualTo(samples);
    EventPage after =
        cluster.waitForResult(getService().readEvents(QUERY.withCursor(before.nextCursor())));
    assertThat(after.gap()).isTrue();
    assertThat(after.unreachableSites()).isEmpty();
    assertThat(after.events()).doesNotContainAnyElementsOf(before.events());
  }
}
