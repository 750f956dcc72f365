package io.tieline.testkit.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.admin.ClusterStatus;
import io.tieline.protocol.cluster.ClusterMap;
import org.junit.jupiter.api.Test;

class ClusterStatusTest {
  @Test
  void comparesASiteWithItsOwnMapWhenTheGivenOneIsOutdated() {
    GridFixture grid = new GridFixture(1, 1, 4, 200).initialize();
    ClusterMap outdated = grid.getMap();
    String drainedName = grid.getHomeSite().partitions().getFirst().replicas().getFirst();
    grid.cluster.waitForResult(grid.createEditor().drainNode(drainedName));
    assertThat(grid.collectStatus().healthy()).isTrue();

    ClusterStatus status = grid.cluster.waitForResult(ClusterStatus.collect(grid.admin, outdated));

    assertThat(status.sites().getFirst().groups()).flatMap(ClusterStatus.Group::problems).isEmpty();
    assertThat(status.sites().getFirst().mapVersion())
        .isGreaterThan(outdated.getSites().getFirst().version());
    assertThat(status.healthy()).isTrue();
  }
}
