package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.tieline.api.ActorAddress;
import io.tieline.api.Graph;
import io.tieline.api.ReportIntervals;
import io.tieline.engine.catalog.placement.SiteDigests;
import io.tieline.engine.partition.change.PartitionEdit;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.planning.TopologyPlan;
import io.tieline.grid.GridApplication;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.MeterChanges;
import io.tieline.grid.topology.TopologyReader;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.link.ViewStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files of changes give the same topology as the whole files that they stand for. */
final class MeterChangeTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"transformers", "substations"})
  void movedMetersLeaveEveryViewFresh(String regionInputs) throws IOException {
    TopologyFixture fixture = new TopologyFixture(1, Map.of("region_inputs", regionInputs), true);
    for (int transformer : new int[] {4, 7, 1, 0}) {
      fixture.draft.transformers[0] = transformer;
      fixture.draft.transformers[20] = transformer;
      TopologyEditor editor = fixture.createEditor("a");
      TopologyPlan plan =
          planRows(fixture, editor, "M0,T%1$d,,,\nM20,T%1$d,,,".formatted(transformer));
      assertThat(plan.edits().values()).isNotEmpty().allMatch(PartitionEdit::inPlace);
      assertThat(plan.base().toGraph().countSources()).isLessThanOrEqualTo(5);
      CompletableFuture<Boolean> result = editor.applyPlan(plan);
      for (int elapsedMs = 0; elapsedMs < 2_000; elapsedMs += 10) {
        fixture.world.runFor(10 * MS);

        for (String view : new String[] {"region/R0", "region/R1", "transformer/T" + transformer}) {
          assertThat(fixture.getFreshness("c", view).status())
              .as("%s after %d ms: %s", view, elapsedMs, fixture.getFreshness("c", view))
              .isEqualTo(ViewStatus.FRESH);
        }
      }
      assertThat(result).isCompleted();
    }
    checkDraftIsApplied(fixture);
  }

  @Test
  void metersAndTransformersAreAddedAndRemoved() throws IOException {
    TopologyFixture fixture = new TopologyFixture(2, Map.of(), true);
    GridDraft draft = fixture.draft;
    draft.transformers[3] = -1;
    draft.transformers[30] = 2;
    applyRows(fixture, "M3,,,,\nM30,T2,S1,R0,a");
    // T1 loses its last meters, T8 is new, and T2 changes its substation.
    draft.transformers[4] = 8;
    draft.transformers[5] = 2;
    draft.sites[8] = "b";
    draft.substations[8] = 3;
    draft.substations[2] = 0;
    applyRows(fixture, "M4,T8,S3,,b\nM5,T2,S0,,");
    assertThatThrownBy(() -> applyRows(fixture, "M0,T9,,,"))
        .hasMessageContaining("needs substation_id");
    assertThatThrownBy(() -> applyRows(fixture, "M0,,S0,R0,a"))
        .hasMessageContaining("line 2: transformer_id is empty");
    assertThatThrownBy(() -> applyRows(fixture, "M0,T2,,,\nM0,,,,"))
        .hasMessageContaining("is repeated");
    checkDraftIsApplied(fixture);
  }

  @ParameterizedTest
  @ValueSource(strings = {"M0,T0,,,250,", "M0,T0,,b,,", "M0,T0,,,,400"})
  void aFileKeepsTheReportIntervalsOfTheTransformersThatItDoesNotName(String row)
      throws IOException {
    TopologyFixture fixture = new TopologyFixture(5, Map.of(), true);
    fixture.checksUpdates = false;
    TopologyEditor editor = fixture.createEditor("a");
    String header = "meter_id,transformer_id,substation_id,site,rating_kva,report_interval_s\n";
    String intervalRows =
        GridGraph.extractTopology(fixture.buildDraft()).transformers().stream()
            .flatMap(transformer ->
                transformer.meterIds().stream().map(id -> id + "," + transformer.id() + ",,,,900"))
            .collect(Collectors.joining("\n"));
    fixture.cluster.waitForResult(
        editor.applyPlan(planFile(fixture, editor, header + intervalRows)));

    TopologyPlan plan = planFile(fixture, editor, header + row);
    fixture.cluster.waitForResult(editor.applyPlan(plan));

    Graph graph = fixture.cluster.waitForResult(editor.readTopology()).toGraph();
    assertThat(plan.base().toGraph().countSources()).isLessThan(graph.countSources());
    assertThat(GridGraph.extractTopology(graph).transformers())
        .allSatisfy(transformer ->
            assertThat(transformer.reportIntervalsS()).containsOnlyKeys(transformer.meterIds()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReportIntervalFollowsItsMeter(boolean isCut) throws IOException {
    TopologyFixture fixture = new TopologyFixture(3, Map.of(), true);
    fixture.checksUpdates = false;
    TopologyEditor editor = fixture.createEditor("a");
    String intervals =
        "meter_id,transformer_id,report_interval_s\nM0,T0,900\nM1,T0,60\nM2,T0,30\nM9,T3,15";
    fixture.cluster.waitForResult(editor.applyPlan(planFile(fixture, editor, intervals)));
    if (isCut) {
      fixture.cluster.getNetwork().isolate("a");
    }

    editor = fixture.createEditor("a");
    fixture.cluster.waitForResult(
        editor.applyPlan(planFile(fixture, editor, "meter_id,transformer_id\nM0,T3\nM1,")));
    fixture.getGateway("a").stop();
    fixture.world.runFor(10_000 * MS);

    assertThat(fixture.getFreshness("a", "meter/M0").status()).isEqualTo(ViewStatus.FRESH);
    assertThat(fixture.getFreshness("a", "meter/M3").status()).isNotEqualTo(ViewStatus.FRESH);
    Graph graph = fixture.cluster.waitForResult(editor.readTopology()).toGraph();
    assertThat(graph.views())
        .filteredOn(view -> !ReportIntervals.fromParameters(view.parameters()).isEmpty())
        .extracting(
            view -> view.address().id(),
            view -> ReportIntervals.fromParameters(view.parameters()).appendTo(List.of()))
        .containsExactlyInAnyOrder(
            tuple("T0", encodeIntervals(Map.of("M2", 30))),
            tuple("T3", encodeIntervals(Map.of("M0", 900, "M9", 15))));
  }

  private static List<Long> encodeIntervals(Map<String, Integer> intervalsS) {
    return ReportIntervals.create(List.copyOf(intervalsS.keySet()), intervalsS).appendTo(List.of());
  }

  @Test
  void aCutSiteMovesOnlyItsOwnMeters() throws IOException {
    TopologyFixture fixture = new TopologyFixture(3, Map.of(), true);
    fixture.cluster.getNetwork().isolate("a");
    assertThatThrownBy(() -> applyRows(fixture, "M20,T2,,,"))
        .hasMessageContaining("unreachable sites [b, c]");
    fixture.draft.transformers[0] = 3;
    applyRows(fixture, "M0,T3,,,");
    fixture.checkSaving(0);
    fixture.healAndWaitForRepair();
    checkDraftIsApplied(fixture);
  }

  @Test
  void aCommandThatReachesBothSidesOfACutChangesOnlyItsOwn() throws IOException {
    TopologyFixture fixture = new TopologyFixture(4, Map.of(), true);
    fixture.isolateNodes("a");

    assertThatThrownBy(() -> planRows(fixture, fixture.createEditor("a"), "M1,T4,,,"))
        .hasMessageContaining("unreachable sites [b, c]");
    fixture.draft.transformers[0] = 3;
    applyRows(fixture, "M0,T3,,,");

    fixture.checkSaving(0, 1);
    fixture.healAndWaitForRepair();
    checkDraftIsApplied(fixture);
  }

  @ParameterizedTest
  @ValueSource(strings = {"М7,T1,,,", "M30,Т1,S0,R0,a"})
  void anIdWithACyrillicLetterThatLooksLikeAPresentOneIsRefused(String row) {
    TopologyFixture fixture = new TopologyFixture(5, Map.of(), true);

    assertThatThrownBy(() -> planRows(fixture, fixture.createEditor("a"), row))
        .hasMessageContaining("look the same");
  }

  @Test
  void aSubstationInTwoRegionsIsExportedInOneAndNotMovedByOtherChanges() throws IOException {
    GridDraft draft = new GridDraft();
    // T8 keeps R0 in site b when S1 leaves it.
    draft.transformers[24] = 8;
    draft.sites[8] = "b";
    draft.substations[8] = 2;
    TopologyFixture fixture = new TopologyFixture(6, Map.of(), true, draft);
    fixture.checksUpdates = false;
    fixture.cluster.getNetwork().isolate("a");
    fixture.draft.regions[1] = 1;
    assertThat(fixture.applyDraftFrom("a").pendingSites()).contains("b");
    fixture.cluster.getNetwork().heal();
    fixture.world.runFor(5_000 * MS);
    Graph graph =
        fixture.cluster.waitForResult(fixture.createEditor("a").readTopology()).toCompleteGraph();
    Path exported = directory.resolve("exported.csv");

    new GridApplication().writeTopology(graph, Files.newBufferedWriter(exported));

    assertThatThrownBy(() -> planRows(fixture, fixture.createEditor("a"), "M30,T9,S4,,c"))
        .hasMessageContaining("substation 'S1' is in two regions");
    assertThat(TopologyReader.read(exported, GridDraft.SITES).transformers()).hasSize(9);
  }

  private void applyRows(TopologyFixture fixture, String rows) throws IOException {
    TopologyEditor editor = fixture.createEditor("a");
    fixture.cluster.waitForResult(editor.applyPlan(planRows(fixture, editor, rows)));
    fixture.activateMeters();
  }

  private TopologyPlan planRows(TopologyFixture fixture, TopologyEditor editor, String rows)
      throws IOException {
    fixture.recordDraft();
    return planFile(
        fixture, editor, "meter_id,transformer_id,substation_id,region_id,site\n" + rows);
  }

  private TopologyPlan planFile(TopologyFixture fixture, TopologyEditor editor, String content)
      throws IOException {
    Path file = Files.writeString(directory.resolve("changes.csv"), content);
    return fixture.cluster.waitForResult(
        editor.planChangesOnce(MeterChanges.read(file, GridDraft.SITES, Map.of())));
  }

  private static void checkDraftIsApplied(TopologyFixture fixture) {
    TopologyPlan plan = fixture.planDraft(fixture.createEditor("a"));
    assertThat(plan.edits()).isEmpty();
    Map<ActorAddress, Integer> partitionIds = plan.base().locateViews();
    SiteDigests digests =
        new SiteDigests(
            fixture.buildDraft(),
            GridDraft.SITES.size(),
            view -> PartitionInfo.getSiteIndex(partitionIds.getOrDefault(view, 0)));
    assertThat(plan.base().map().getSites())
        .allMatch(site -> site.summary().hasSameDigests(digests.createSummary(site.getIndex())));
    fixture.checkConvergence();
  }
}
