package io.tieline.grid.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.Graph;
import io.tieline.grid.actors.GridTypes;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class GraphRebuildTest {
  /** A merge has no link to the region if the change that removed it is no longer archived. */
  @Test
  void aTransformerWithoutALinkToItsRegionGetsThatOfItsLocalView() {
    List<String> sites = List.of("a", "b");
    Graph graph =
        GridGraph.build(
            new Topology(
                List.of(
                    new Transformer("T1", "S1", "R1", "a", 0, List.of("M1")),
                    new Transformer("T2", "S1", "R1", "b", 0, List.of("M2")),
                    new Transformer("T3", "S2", "R2", "a", 0, List.of("M3")))),
            sites,
            Map.of());
    Graph merged =
        new Graph(
            graph.views().stream()
                .filter(view -> !view.address().type().equals(GridTypes.REGION))
                .toList());

    assertThat(GridGraph.rebuild(merged, sites, Map.of()).views()).isEqualTo(graph.views());
  }
}
