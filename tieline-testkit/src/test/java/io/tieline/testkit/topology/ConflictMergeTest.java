package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.standby.operation.Backup;
import io.tieline.engine.standby.operation.SiteTakeover;
import io.tieline.engine.topology.LossAcknowledgement;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.testkit.issue.KnownIssue;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.events.OutageGrid;
import java.util.HashMap;
import java.util.Objects;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Site a loses a change that it made with c, and makes a conflicting one with b. */
final class ConflictMergeTest {
  private final SiteLossFixture fixture = new SiteLossFixture(1);
  private final TopologyFixture topology = fixture.topology;
  private final SimulatedCluster cluster = fixture.cluster;

  /** Each change lists transformers as number, site and substation. T8 and T9 are new. */
  @ParameterizedTest
  @CsvSource({
    "1c0, 8a3",
    "1c0, 8a0",
    "0a2, 8a0",
    "9c0, 8a3",
    "0c0 1c0, 8a0",
    "0c2 1c2, 8a0",
    "1c4, 1b0"
  })
  @Tag("slow")
  void everyViewOfTheMergedTopologyCountsItsMetersOnce(String lostChange, String laterChange) {
    checkMerge(lostChange, laterChange, "b-1");
  }

  /** The map names the lost change, but no reachable archive has it. */
  @Test
  void aTakeoverWithTheMapOfTheIsolatedSiteLeavesOneOwner() {
    checkMerge("1c4", "1b0", "c-1");
  }

  @Test
  void aMergeEndsNoOutageOfAMovedMeter() {
    topology.getGateway("a").stop();
    fixture.world.runFor(7_000 * MS);
    mergeChanges("1c0", "8a0", "b-1");

    OutageGrid grid = new OutageGrid(cluster);
    assertThat(grid.listEvents("transformer/T1", "outage_start", "outage_end"))
        .map(event -> event.type() + " " + event.view())
        .containsExactlyInAnyOrder(
            "outage_start meter/M3",
            "outage_start meter/M4",
            "outage_start meter/M5",
            "outage_start transformer/T1");
    assertThat(grid.computeReport("transformer/T1").sustainedCount).isEqualTo(3);
  }

  @Test
  void aMeterThatALostChangeAddedAgainStartsEmpty() {
    topology.getGateway("a").stop();
    fixture.world.runFor(1_000 * MS);
    assertThat(topology.getSnapshot("c", "meter/M0").getField("reading_count")).isPositive();

    mergeChanges(
        () -> {
          topology.draft.transformers[0] = -1;
          topology.applyDraftFrom("a");
          topology.draft.transformers[0] = 0;
          topology.applyDraftFrom("a");
          applyChange("1c0", "a");
        },
        "8a0",
        "b-1");

    long readingCount = topology.getSnapshot("c", "meter/M0").getField("reading_count");
    KnownIssue.expectFailure(
        "reading_count", () -> assertThat(readingCount).as("reading_count").isZero());
  }

  private void checkMerge(String lostChange, String laterChange, String mapNodeName) {
    mergeChanges(lostChange, laterChange, mapNodeName);
    assertThat(topology.checkMergedTopology()).hasSize(24);
  }

  private void mergeChanges(String lostChange, String laterChange, String mapNodeName) {
    mergeChanges(() -> applyChange(lostChange, "a"), laterChange, mapNodeName);
  }

  /** The takeover starts with the map of {@code mapNodeName}. */
  private void mergeChanges(Runnable lostChanges, String laterChange, String mapNodeName) {
    topology.checksUpdates = false;
    Backup backup = fixture.writeBackup(new HashMap<>());
    cluster.getNetwork().isolate("b");
    lostChanges.run();
    fixture.destroySite("a");
    cluster.getNetwork().heal();
    cluster.getNetwork().isolate("c");
    ClusterMap map =
        Objects.requireNonNull(cluster.getNode(mapNodeName).getNode().getDirectory().getMap());
    SiteTakeover.Result result =
        cluster.waitForResult(
            new SiteTakeover(cluster.createAdminClient("b"), map, "a", backup).takeOverSite());
    cluster.waitForResult(
        LossAcknowledgement.skipVerification(cluster.createAdminClient("b"), result.map(), "a"));
    topology.draft.copyFrom(new GridDraft());
    applyChange(laterChange, "b");

    cluster.getNetwork().heal();
    fixture.world.runFor(15_000 * MS);
  }

  private void applyChange(String change, String site) {
    for (String entry : change.split(" ", -1)) {
      int transformer = entry.charAt(0) - '0';
      topology.draft.sites[transformer] = entry.substring(1, 2);
      topology.draft.substations[transformer] = entry.charAt(2) - '0';
      if (transformer >= 8) {
        topology.draft.transformers[transformer] = transformer;
      }
    }
    topology.applyDraftFrom(site);
  }
}
