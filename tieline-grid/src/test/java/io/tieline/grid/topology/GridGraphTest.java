package io.tieline.grid.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.api.ViewDefinition;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GridGraphTest {
  private static final Topology TOPOLOGY =
      new Topology(
          List.of(
              new Transformer("T1", "S1", "R1", "a", 50_000, List.of("m1")),
              new Transformer("T2", "S2", "R1", "a", 0, List.of("m2")),
              new Transformer("T3", "S2", "R1", "b", 0, List.of("m3", "m4", "m5")),
              new Transformer("T4", "S3", "R2", "b", 0, List.of("m6")),
              new Transformer("T5", "S3", "R2", "a", 0, List.of("m7"))));

  private final Map<String, ViewDefinition> views = new LinkedHashMap<>();

  private void buildViews(Map<String, String> settings) {
    for (ViewDefinition view : GridGraph.build(TOPOLOGY, settings).views()) {
      assertThat(view.inputs()).allMatch(input -> views.containsKey(input.toString()));
      views.put(view.address().toString(), view);
    }
  }

  private ViewDefinition getView(String address) {
    return Objects.requireNonNull(views.get(address));
  }

  private List<String> listInputs(String address) {
    return getView(address).inputs().stream().map(ActorAddress::toString).toList();
  }

  @Test
  void linksLocalRegionsInsideTheirSite() {
    buildViews(Map.of());
    assertThat(listInputs("region_local/R1@a")).containsExactly("substation/S1", "transformer/T2");
    assertThat(listInputs("region_local/R1@b")).containsExactly("transformer/T3");
    assertThat(listInputs("region/R1"))
        .containsExactly("transformer/T1", "transformer/T2", "transformer/T3");
    assertThat(getView("region/R1").attributes())
        .containsEntry("local_views", List.of("region_local/R1@a", "region_local/R1@b"));
    assertThat(getView("transformer/T1").parameters()).containsExactly(50_000L);
  }

  @Test
  void everySiteOwnsAGlobalRegionOverTheInputsOfTheLocalOnes() {
    GridGraph.build(TOPOLOGY, List.of("a", "b", "empty"), Map.of())
        .views()
        .forEach(view -> views.put(view.address().toString(), view));

    for (String site : List.of("a", "b", "empty")) {
      String address = "region_global/R1@" + site;
      assertThat(getView(address).site()).isEqualTo(site);
      assertThat(listInputs(address))
          .containsExactlyElementsOf(
              Stream.of("region_local/R1@a", "region_local/R1@b")
                  .flatMap(local -> listInputs(local).stream())
                  .toList());
      assertThat(getView(address).attributes()).isEqualTo(getView("region/R1").attributes());
    }
  }

  @Test
  void ownsViewInSiteWithMostMeters() {
    buildViews(Map.of());
    assertThat(getView("substation/S2").site()).isEqualTo("b");
    assertThat(getView("region/R1").site()).isEqualTo("b");
    assertThat(getView("region/R2").site()).isEqualTo("a");
  }

  @Test
  void linksSubstationsWhenConfigured() {
    buildViews(Map.of("region_inputs", "substations"));
    assertThat(listInputs("region/R1")).containsExactly("substation/S1", "substation/S2");
  }
}
