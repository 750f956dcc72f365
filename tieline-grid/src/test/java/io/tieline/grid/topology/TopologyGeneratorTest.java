package io.tieline.grid.topology;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.IntSummaryStatistics;
import org.junit.jupiter.api.Test;

class TopologyGeneratorTest {
  @Test
  void generatesSkewedFleet() {
    Topology topology = TopologyGenerator.generate(GridShape.create(2_000_000, 4, 1));
    TopologySummary summary = TopologySummary.create(topology);
    assertThat(summary.meterCount()).isEqualTo(2_000_000);
    assertThat(summary.transformerCount()).isEqualTo(40_000);
    assertThat(summary.substationCount()).isEqualTo(900);
    assertThat(summary.regionCount()).isEqualTo(6);
    assertThat(summary.crossSiteLinkCount()).isGreaterThan(10_000);
    assertThat(summary.maxLinkCount()).isGreaterThan(7_000);
    IntSummaryStatistics sizes =
        topology.transformers().stream()
            .mapToInt(transformer -> transformer.meterIds().size())
            .summaryStatistics();
    assertThat(sizes.getMin()).isBetween(1, 5);
    assertThat(sizes.getMax()).isGreaterThan(500);
  }

  @Test
  void givesEveryRegionMetersInEverySiteAtAnySize() {
    for (int siteCount = 1; siteCount <= 5; siteCount++) {
      for (int meterCount = siteCount; meterCount < 20_000; meterCount += 1 + meterCount / 4) {
        GridShape shape = GridShape.create(meterCount, siteCount, meterCount);
        Topology topology = TopologyGenerator.generate(shape);
        assertThat(
                topology.transformers().stream()
                    .flatMap(transformer -> transformer.meterIds().stream())
                    .distinct()
                    .count())
            .isEqualTo(meterCount);
        assertThat(
                topology.transformers().stream()
                    .map(transformer -> transformer.regionId() + transformer.site())
                    .distinct())
            .hasSize(shape.regionCount() * siteCount);
      }
    }
  }

  @Test
  void dependsOnlyOnShape() {
    Topology topology = TopologyGenerator.generate(GridShape.create(5_000, 3, 7));
    assertThat(TopologyGenerator.generate(GridShape.create(5_000, 3, 7))).isEqualTo(topology);
    assertThat(TopologyGenerator.generate(GridShape.create(5_000, 3, 8))).isNotEqualTo(topology);
  }
}
