package io.tieline.testkit.catalog;

import static io.tieline.testkit.catalog.GridFixture.HOME;
import static io.tieline.testkit.catalog.GridFixture.METER_TYPE;
import static io.tieline.testkit.catalog.GridFixture.SECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.catalog.lookup.IndexLayout;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.planning.TopologyPlanner;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.Transformer;
import io.tieline.protocol.cluster.Directory;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** After a topology change, the id index of a large site loads only what has changed. */
final class IdIndexUpdateTest {
  private final GridFixture grid = new GridFixture(7, 1, 12, 400).initialize();
  private final Directory directory = grid.cluster.getNode("site-a-1").getNode().getDirectory();
  private final List<Transformer> transformers =
      new ArrayList<>(GridGraph.extractTopology(grid.graph).transformers());
  private final List<String> removedIds = new ArrayList<>();
  private final Random random = new Random(1);
  private int addedCount;
  private int matchingFrameCount;

  @Test
  void aChangeSendsNoHashOfAMeterThatStaysAndLeavesNoAmbiguousHint() {
    grid.world.runFor(5 * SECOND);
    String movedId = transformers.getLast().meterIds().getLast();
    long stayingHash =
        IndexLayout.hashId(METER_TYPE, transformers.getFirst().meterIds().getFirst());
    countFramesWith(new String(new WireWriter().writeLong(stayingHash).toByteArray(), ISO_8859_1));

    removeMeter(transformers.size() - 1);
    addMeter(0, movedId);
    applyChange();
    grid.world.runFor(3 * SECOND);

    assertThat(matchingFrameCount).as("frames with the hash").isZero();
    countFramesWith("replica.find");
    grid.checkLocations(List.of(movedId), grid.locateMeters(directory, List.of(movedId)));
    assertThat(matchingFrameCount).as("requests to replicas").isLessThanOrEqualTo(1);
  }

  /** A holder that misses a version, or asks a restarted owner, gets whole partitions again. */
  @Test
  void theIndexStaysExactThroughChangesAndRestarts() {
    grid.world.runFor(5 * SECOND);
    for (int round = 0; round < 6; round++) {
      for (int remaining = 1 + round % 2; remaining > 0; remaining--) {
        editRandomly();
        applyChange();
      }
      if (round % 3 == 2) {
        SimulatedNode node = grid.cluster.listNodes().get(1 + random.nextInt(11));
        node.kill();
        node.start();
      }
      grid.world.runFor(3 * SECOND);

      List<String> ids =
          transformers.stream().flatMap(member -> member.meterIds().stream()).toList();
      grid.checkLocations(ids, grid.locateMeters(directory, ids));
      assertThat(grid.locateMeters(directory, removedIds).locations())
          .containsOnly(Directory.UNKNOWN);
    }
  }

  private void editRandomly() {
    for (int remaining = 8; remaining > 0; remaining--) {
      int origin = random.nextInt(transformers.size());
      if (transformers.get(origin).meterIds().size() > 1) {
        removedIds.add(removeMeter(origin));
      }
    }
    while (removedIds.size() > 3) {
      addMeter(
          random.nextInt(transformers.size()),
          removedIds.remove(random.nextInt(removedIds.size())));
    }
    addMeter(random.nextInt(transformers.size()), "added-" + addedCount++);
  }

  private String removeMeter(int transformerIndex) {
    List<String> ids = transformers.get(transformerIndex).meterIds();
    setMeters(transformerIndex, ids.subList(0, ids.size() - 1));
    return ids.getLast();
  }

  private void addMeter(int transformerIndex, String id) {
    List<String> ids = new ArrayList<>(transformers.get(transformerIndex).meterIds());
    ids.add(id);
    setMeters(transformerIndex, ids);
  }

  private void setMeters(int transformerIndex, List<String> ids) {
    Transformer former = transformers.get(transformerIndex);
    transformers.set(
        transformerIndex,
        new Transformer(
            former.id(), former.substationId(), former.regionId(), HOME, former.ratingVa(), ids));
  }

  private void applyChange() {
    TopologyEditor editor = new TopologyEditor(grid.admin, grid.getMap());
    grid.cluster.waitForResult(
        editor.applyPlan(
            TopologyPlanner.planChange(
                grid.cluster.waitForResult(editor.readTopology()),
                GridGraph.build(new Topology(transformers)))));
  }

  private void countFramesWith(String text) {
    grid.world.setFrameFilter((from, to, service, frame) -> {
      matchingFrameCount += new String(frame, ISO_8859_1).contains(text) ? 1 : 0;
      return frame;
    });
  }
}
