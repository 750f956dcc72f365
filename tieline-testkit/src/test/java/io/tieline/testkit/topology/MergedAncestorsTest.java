package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.topology.planning.ClusterTopology;
import io.tieline.engine.topology.planning.TopologyPlanner;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.RegionInputs;
import io.tieline.protocol.admin.AdminException;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Site a is rolled back to before a change, and makes another one during a network partition. One
 * of the two changes removes views that the other one needs.
 */
@Tag("slow")
final class MergedAncestorsTest {
  @Test
  void restoredMetersGetTheirAncestorsAndReportIntervals() {
    Scenario scenario = new Scenario(1, new GridDraft());
    scenario.draft.transformers[24] = 0;
    scenario.draft.transformers[25] = 2;
    scenario.draft.reportIntervalsS.putAll(Map.of("M24", 60, "M25", 900));
    scenario.loseChange(null);
    scenario.draft.removeTransformer(0);
    scenario.draft.removeTransformer(1);

    scenario.mergeChange();

    assertThat(scenario.fixture.checkMergedTopology()).contains("M24");
    ClusterTopology merged =
        scenario.fixture.cluster.waitForResult(scenario.fixture.createEditor("c").readTopology());
    assertThat(GridGraph.extractTopology(merged.toGraph()).transformers())
        .flatMap(transformer -> transformer.reportIntervalsS().entrySet())
        .containsExactlyInAnyOrder(Map.entry("M24", 60), Map.entry("M25", 900));
  }

  /** The lost change removes S1, which site b owns, and T2 of site a either with it or from it. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aKeptTransformerWhoseSubstationIsRemovedGetsOne(boolean removesTransformer) {
    GridDraft original = new GridDraft();
    original.transformers[15] = 4;
    Scenario scenario = new Scenario(1, original);
    scenario.draft.substations[4] = 3;
    scenario.draft.substations[2] = 0;
    if (removesTransformer) {
      scenario.draft.removeTransformer(2);
    }
    scenario.loseChange(null);
    scenario.draft.removeTransformer(0);

    scenario.mergeChange();

    assertThat(scenario.fixture.checkMergedTopology()).contains("M6");
  }

  /** {@code -Dtieline.first_seed} and {@code -Dtieline.seed_count} select other seeds. */
  static LongStream listSeeds() {
    return RandomSiteLossTest.listSeeds().limit(Long.getLong("tieline.seed_count", 2));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void randomChangesMergeIntoAValidTopology(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    GridDraft original = new GridDraft();
    original.editRandomly(random);
    Scenario scenario = new Scenario(seed, original);
    String unawareSite = random.nextInt(3) == 0 ? "c" : null;
    if (unawareSite != null) {
      scenario.fixture.cluster.getNetwork().isolate(unawareSite);
    }
    scenario.drawChange(random);
    scenario.loseChange(unawareSite);
    scenario.drawChange(random);

    scenario.mergeChange();

    scenario.fixture.checkMergedTopology();
  }

  private static final class Scenario {
    final GridDraft draft = new GridDraft();
    final TopologyFixture fixture;
    private final GridDraft original;
    private final Runnable rollback;

    /** With an even {@code seed}, regions link substations. */
    Scenario(long seed, GridDraft original) {
      this.original = original;
      draft.copyFrom(original);
      Map<String, String> settings =
          Map.of(RegionInputs.SETTING, seed % 2 == 0 ? "substations" : "transformers");
      fixture = new TopologyFixture(seed, settings, true, draft, true);
      fixture.checksUpdates = false;
      fixture.stopRepeatedReadings();
      rollback = fixture.captureDisks("a");
    }

    /** Edits the draft until site a can apply it with the sites that it reaches. */
    void drawChange(SplittableRandom random) {
      ClusterTopology current =
          fixture.cluster.waitForResult(fixture.createEditor("a").readTopology());
      for (int attempt = 0; attempt < 1_000; attempt++) {
        draft.copyFrom(original);
        if (random.nextBoolean()) {
          draft.editRandomly(random);
        }
        for (int transformer = 0; transformer < GridDraft.MAX_TRANSFORMER_COUNT; transformer++) {
          editTransformer(transformer, random);
        }
        try {
          TopologyPlanner.planChange(current, fixture.buildDraft());
          return;
        } catch (AdminException exception) {
          assertThat(exception).hasMessageContaining("unreachable sites");
        }
      }
      throw new AssertionError("all of 1,000 random changes need an unreachable site");
    }

    private void editTransformer(int transformer, SplittableRandom random) {
      if (transformer == 7
          || Arrays.stream(draft.transformers).noneMatch(parent -> parent == transformer)) {
        return;
      }
      switch (random.nextInt(draft.sites[transformer].equals("a") ? 5 : 12)) {
        case 0, 1 -> draft.removeTransformer(transformer);
        case 2 -> draft.transformers[GridDraft.MAX_METER_COUNT - 1 - transformer % 4] = transformer;
        case 3 -> draft.substations[transformer] = random.nextInt(GridDraft.SUBSTATION_COUNT);
        default -> {}
      }
    }

    /**
     * Applies the draft, and rolls back site a and the draft. Site a then reaches only {@code
     * unawareSite}, which must have been isolated during the change.
     */
    void loseChange(@Nullable String unawareSite) {
      fixture.applyDraftFrom("a");
      fixture.cluster.getNetwork().heal();
      fixture.cluster.getNetwork().isolate(unawareSite == null ? "a" : "b");
      rollback.run();
      fixture.cluster.confirmSite(fixture.cluster.listNodes("a").getFirst());
      fixture.world.runFor(2_000 * MS);
      draft.copyFrom(original);
    }

    void mergeChange() {
      fixture.applyDraftFrom("a");
      fixture.cluster.getNetwork().heal();
      fixture.world.runFor(10_000 * MS);
    }
  }
}
