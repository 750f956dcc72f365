package io.tieline.testkit.topology;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.partition.change.ArchiveKey;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;

final class LocalExportLimitTest {
  private static final int MAX_RETAINED_BYTES = 50_000_000;
  private static final int SITE_A_TRANSFORMER = 1;

  private final MoveFixture fixture = new MoveFixture(24);

  @Test
  void onlyTheNewestMoveWithinASiteMayExceedTheLimitWhileTheStandbyIsDown() {
    fixture.world.replaceConstant(MAX_RETAINED_BYTES, 1);
    fixture.cluster.listNodes("b").forEach(SimulatedNode::kill);

    List<Long> firstVersions = moveAndListRetainedVersions("M0");

    assertThat(firstVersions).hasSize(1);
    assertThat(moveAndListRetainedVersions("M1")).hasSize(1).isNotEqualTo(firstVersions);
  }

  private List<Long> moveAndListRetainedVersions(String meterId) {
    int originId = fixture.locateMeter(meterId);
    fixture.grid.moveMeters(List.of(meterId), SITE_A_TRANSFORMER);
    fixture.runForSeconds(6);
    PartitionHost host =
        requireNonNull(fixture.cluster.findOwner(originId)).getNode().getPartitionHost();
    return requireNonNull(host.findOwnedState(originId))
        .getChange()
        .getRetainedExports()
        .listKeys()
        .stream()
        .map(ArchiveKey::version)
        .distinct()
        .toList();
  }
}
