package io.tieline.testkit.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.store.Segment;
import io.tieline.store.SegmentCatalog;
import io.tieline.store.file.SegmentInventory;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A small disk or a standby evicts only its own copy of an event log. */
@Tag("slow")
final class EventQuotaTest {
  private final QueryFixture fixture = QueryFixture.createVaried(1).startGateways();

  @Test
  void anOwnerWithASmallDiskDeletesNoEvent() {
    fixture.stoppedGateways.set(1, 6);
    logOutages(40);
    SimulatedNode owner = fixture.getOwner("meter/M0");
    long eventCount = countEvents(getCatalog("meter/M0"));
    assertThat(eventCount).isPositive();

    getInventory(owner).setMaxBytes(2_000);
    fixture.runForMs(5_000);

    assertThat(getCatalog("meter/M0").listSegments(Segment.Kind.EVENTS).getFirst().firstBatch())
        .isEqualTo(1);
    assertThat(countEvents(getCatalog("meter/M0"))).isGreaterThanOrEqualTo(eventCount);
    assertThat(getInventory(owner).getEvictionCount()).isPositive();
  }

  @Test
  void aStandbyEvictsItsCopyAndKeepsItsOwnReadings() {
    fixture.stoppedGateways.set(1, 6);
    logOutages(200);
    List<SimulatedNode> nodes = fixture.cluster.listNodes("b");
    long ownBytes =
        nodes.stream().mapToLong(node -> getInventory(node).getTotalBytes()).min().orElseThrow();
    long maxBytes = 3 * ownBytes;
    assertThat(nodes)
        .filteredOn(node -> getInventory(node).getTotalBytes() > maxBytes)
        .as("the holders")
        .hasSize(2);

    nodes.forEach(node -> getInventory(node).setMaxBytes(maxBytes));
    fixture.runForMs(10_000);

    assertThat(getCatalog("meter/M10").expiredBeforeMs()).isZero();
    assertThat(nodes).allMatch(node -> getInventory(node).getTotalBytes() <= maxBytes);
  }

  private void logOutages(int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      fixture.deenergizedMeters.flip(0, 10);
      fixture.runForMs(400);
    }
  }

  private SegmentCatalog getCatalog(String view) {
    return Objects.requireNonNull(
            fixture
                .getOwner(view)
                .getNode()
                .getPartitionHost()
                .findHistory(fixture.cluster.locatePartition(ActorAddress.parse(view))))
        .getCommittedCatalog();
  }

  private static long countEvents(SegmentCatalog catalog) {
    return catalog.listSegments(Segment.Kind.EVENTS).stream().mapToLong(Segment::rowCount).sum();
  }

  private static SegmentInventory getInventory(SimulatedNode node) {
    return node.getNode().getHistoryService().getFiles().getInventory();
  }
}
