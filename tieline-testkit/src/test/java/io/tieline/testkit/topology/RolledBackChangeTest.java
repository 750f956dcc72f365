package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.protocol.link.StaleReason;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All disks of one site return to a time before a change that the other sites keep. */
final class RolledBackChangeTest {
  private final TopologyFixture fixture = new TopologyFixture(1, Map.of(), true);

  @ParameterizedTest
  @CsvSource({"a, false", "b, false", "a, true", "b, true"})
  void noViewMixesTopologiesAndTheFileRepairsThem(String site, boolean movesTransformer) {
    // Readings that the rollback loses would fail the fixture's counts.
    fixture.checksUpdates = false;
    fixture.stopRepeatedReadings();
    Map<ActorAddress, Long> oldMasks = GridDraft.computeMasks(fixture.buildDraft());
    List<SimulatedNode> nodes = fixture.cluster.listNodes(site);
    List<Map<String, byte[]>> images =
        nodes.stream().map(node -> node.getDisk().captureImage()).toList();
    fixture.draft.transformers[0] = 4;
    fixture.draft.sites[1] = movesTransformer ? "b" : "a";
    fixture.applyDraft();
    fixture.world.runFor(1_000 * MS);
    Map<ActorAddress, Long> masks = GridDraft.computeMasks(fixture.buildDraft());

    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).losePower();
      nodes.get(index).getDisk().restoreImage(images.get(index));
    }
    nodes.forEach(SimulatedNode::start);
    for (int elapsedMs = 0; elapsedMs < 8_000; elapsedMs += 100) {
      fixture.world.runFor(100 * MS);
      masks.forEach((view, mask) -> {
        if (fixture.getSubscription("c", view.toString()).getSnapshot() != null
            && fixture.getFreshness("c", view.toString()).reason() == null) {
          assertThat(fixture.getSnapshot("c", view.toString()).getField("power_w"))
              .as("%s", view)
              .isIn(mask, oldMasks.get(view));
        }
      });
    }
    assertThat(fixture.getFreshness("c", "region/R0").reason())
        .isEqualTo(StaleReason.TOPOLOGY_CHANGING);

    fixture.applyDraft();
    fixture.world.runFor(5_000 * MS);
    for (String reader : GridDraft.SITES) {
      masks.forEach((view, mask) -> {
        assertThat(fixture.getFreshness(reader, view.toString()).reason())
            .as("%s in %s", view, reader)
            .isNull();
        assertThat(fixture.getSnapshot(reader, view.toString()).getField("power_w"))
            .as("%s", view)
            .isEqualTo(mask);
      });
    }
    fixture.checkSaving(0, 3);
  }
}
