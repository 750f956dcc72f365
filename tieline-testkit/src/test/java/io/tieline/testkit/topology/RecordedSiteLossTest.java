package io.tieline.testkit.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.engine.standby.operation.Backup;
import io.tieline.engine.standby.operation.ClusterRestorer;
import io.tieline.engine.timeline.SampleRequest;
import io.tieline.engine.timeline.SampleSeries.Sample;
import io.tieline.engine.timeline.TimelineService;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.event.EventPage;
import io.tieline.protocol.event.EventQuery;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.store.Segment;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Standbys and backups have the events and samples, sealed or not. */
@Tag("slow")
final class RecordedSiteLossTest {
  private static final long MS = 1_000_000;
  private static final EventQuery QUERY = EventQuery.ALL.withLimit(10_000);

  private record Snapshot(EventPage page, long toUnixMs, List<Sample> samples) {}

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

  private Snapshot recordHistory() {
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
    return new Snapshot(before, toUnixMs, samples);
  }

  private void checkRecord(Snapshot recorded) {
    fixture.world.runFor(5_000 * MS);
    assertThat(cluster.waitForResult(getService().readEvents(QUERY)).events())
        .containsAll(recorded.page().events());
    assertThat(readSamples(recorded.toUnixMs())).isEqualTo(recorded.samples());
    EventPage after =
        cluster.waitForResult(
            getService().readEvents(QUERY.withCursor(recorded.page().nextCursor())));
    assertThat(after.gap()).isTrue();
    assertThat(after.unreachableSites()).isEmpty();
    assertThat(after.events()).doesNotContainAnyElementsOf(recorded.page().events());
  }

  @Test
  void aTakeoverKeepsTheRecordAndTellsFollowersOfAGap() {
    Snapshot recorded = recordHistory();
    fixture.world.runFor(15_000 * MS);
    fixture.destroySite("a");
    cluster.waitForResult(fixture.startTakeover("a"));
    checkRecord(recorded);
  }

  @Test
  void aRestoredBackupKeepsTheRecordAndTellsFollowersOfAGap() {
    Snapshot recorded = recordHistory();
    // The restore loses the readings that follow the backup.
    fixture.topology.stopRepeatedReadings();
    Backup backup = fixture.writeBackup(new HashMap<>());
    cluster.listNodes().forEach(SimulatedNode::kill);
    for (SimulatedNode node : cluster.listNodes()) {
      node.getDisk().erase();
      node.start();
    }
    List<NodeInfo> nodes = cluster.listNodes().stream().map(SimulatedNode::getInfo).toList();
    cluster.setInitialMap(
        cluster.waitForResult(
            new ClusterRestorer(cluster.createAdminClient("a"), backup, nodes).restoreCluster()));
    checkRecord(recorded);
  }
}
