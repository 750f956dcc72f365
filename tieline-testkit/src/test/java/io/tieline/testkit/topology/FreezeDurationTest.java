package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.partition.change.ChangeStatus.Phase;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Moving meters are frozen for few commits, and all sites activate together. */
final class FreezeDurationTest {
  private static final long SYNC_LATENCY_MS = 50;

  private final MovingGrid grid = new MovingGrid(1);

  @Test
  void aSlowSiteDelaysEverySiteBeforeItsActivation() {
    grid.cluster
        .listNodes("site-d")
        .forEach(node -> node.getDisk().setSyncLatency(SYNC_LATENCY_MS * MS, SYNC_LATENCY_MS * MS));

    grid.startChange(12);
    grid.finishChange();

    assertThat(grid.phaseTimesMs).doesNotContainKeys(Phase.DELEGATED, Phase.SITE_RELEASED);
    assertThat(getTimesMs(Phase.ACTIVATED).getLast() - getTimesMs(Phase.ACTIVATED).getFirst())
        .isLessThan(3 * SYNC_LATENCY_MS);
    assertThat(getTimesMs(Phase.RELEASED).getLast() - getTimesMs(Phase.FROZEN).getFirst())
        .isLessThan(15 * SYNC_LATENCY_MS);
  }

  private List<Long> getTimesMs(Phase phase) {
    return Objects.requireNonNull(grid.phaseTimesMs.get(phase));
  }
}
