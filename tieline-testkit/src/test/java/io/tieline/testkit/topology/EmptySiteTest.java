package io.tieline.testkit.topology;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class EmptySiteTest {
  @Test
  void aSiteThatStartedWithoutMetersGetsMovedAndNewOnes() {
    GridDraft draft = new GridDraft();
    Arrays.fill(draft.sites, 6, GridDraft.MAX_TRANSFORMER_COUNT, "b");
    TopologyFixture fixture = new TopologyFixture(1, Map.of(), true, draft);

    draft.sites[6] = "c";
    draft.transformers[30] = 6;
    fixture.applyDraft();

    fixture.checkConvergence();
    assertThat(fixture.getSnapshot("a", "region_local/R0@c").getField("meter_count")).isEqualTo(4);
  }
}
