package io.tieline.testkit.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.engine.standby.operation.Backup;
import io.tieline.engine.standby.operation.QuotaForecast;
import io.tieline.engine.standby.operation.SiteTakeover;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.store.Segment;
import io.tieline.store.file.SegmentInventory;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A site that arrives on other nodes loses no history to their limits unnoticed. */
final class SiteMoveQuotaTest {
  private static final long SECOND_NS = 1_000_000_000L;

  private final SiteLossFixture fixture = new SiteLossFixture(1);
  private final SimulatedCluster cluster = fixture.cluster;

  @BeforeEach
  void sealSegments() {
    fixture.world.runFor(25 * SECOND_NS);
  }

  @Test
  void aMoveIsRefusedUntilAMajorityOfTheDestinationHasRoom() {
    SiteMap original = fixture.getMap().getSites().getFirst();
    cluster.listNodes("b").forEach(node -> getInventory(node).setMaxBytes(2_000));

    assertThatThrownBy(() -> cluster.waitForResult(fixture.startMove("a", "b")))
        .hasMessageContaining("no room for the history of site a")
        .hasMessageContaining("node b-1: its replicas need")
        .hasMessageContaining("of its limit of 2000")
        .hasMessageContaining("max_history_bytes");
    assertThat(cluster.getNewestMap("a").getSites().getFirst().epoch()).isEqualTo(original.epoch());

    cluster.listNodes("b").stream().skip(1).forEach(node -> getInventory(node).setMaxBytes(0));
    ClusterMap moved = cluster.waitForResult(fixture.startMove("a", "b"));
    assertThat(moved.getSites().getFirst().getHostName()).isEqualTo("b");
  }

  @Test
  void aTakeoverFromABackupNamesTheSegmentsWithoutRoom() {
    Backup backup = fixture.writeBackup(new HashMap<>());
    fixture.destroySite("a");
    fixture.world.runFor(12 * SECOND_NS);
    AdminClient admin = cluster.createAdminClient("c");
    ClusterMap map =
        cluster
            .waitForResult(new SiteTakeover(admin, fixture.getMap(), "a", backup).takeOverSite())
            .map();
    List<SiteMap> sites = map.getSites().subList(0, 1);
    assertThat(cluster.waitForResult(QuotaForecast.findExcessSegments(admin, map, sites, backup)))
        .isEmpty();

    cluster.listNodes("b").forEach(node -> getInventory(node).setMaxBytes(2_000));

    List<Segment> excessSegments =
        cluster.waitForResult(QuotaForecast.findExcessSegments(admin, map, sites, backup));
    assertThat(excessSegments)
        .anyMatch(segment -> segment.kind() == Segment.Kind.ROWS)
        .allMatch(segment -> map.getHomeSite(segment.groupId()).name().equals("a"))
        .isSubsetOf(backup.segments());
  }

  private static SegmentInventory getInventory(SimulatedNode node) {
    return node.getNode().getHistoryService().getFiles().getInventory();
  }
}
