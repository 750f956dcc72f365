package io.tieline.testkit.bench.storm;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.devtools.load.GatewayOptions;
import io.tieline.devtools.load.SequenceMode;
import io.tieline.devtools.load.Shard;
import io.tieline.devtools.process.JsonFiles;
import io.tieline.grid.topology.GridShape;
import io.tieline.grid.topology.Transformer;
import io.tieline.testkit.bench.BenchOptions;
import io.tieline.testkit.bench.Report;
import io.tieline.testkit.bench.storm.StormPlan.GatewayPlan;
import io.tieline.testkit.bench.storm.StormPlan.Role;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.node.ObjectNode;

class StormScenarioTest {
  private static final StormPlan PLAN =
      new StormPlan(
          GridShape.create(2_000_000, 4, 1), StormOptions.DEFAULT, new StormSchedule(120_000));
  private static final MeterModel MODEL = new MeterModel(PLAN, new StormClock(0, 0, -2));

  @Test
  void hasTheDocumentedSize() {
    assertThat(PLAN.gateways).hasSize(2_000).filteredOn(GatewayPlan::usesHttp).hasSize(500);
    assertThat(PLAN.countMeters(role -> role == Role.DARK)).isBetween(599_000L, 601_000L);
    assertThat(PLAN.countMeters(Role::hasBacklog) * PLAN.schedule.getBufferedCycleCount())
        .isBetween(89_700_000L, 90_300_000L);
    assertThat(MODEL.getDueBacklogShare(60_000)).isBetween(0.39, 0.41);
    assertThat(PLAN.schedule.listKillTimesMs())
        .containsExactly(15_000L, 45_000L, 75_000L, 105_000L);
    List<Transformer> moved = new TransformerMoves(PLAN).listTransformers(24);
    assertThat(IntStream.range(0, moved.size()))
        .filteredOn(index ->
            !moved.get(index).substationId().equals(PLAN.getTransformer(index).substationId()))
        .hasSize(1_200)
        .filteredOn(index -> !moved.get(index).site().equals(PLAN.getTransformer(index).site()))
        .hasSize(600);
  }

  @Test
  void shardsDivideTheGateways() {
    assertThat(
            IntStream.range(0, 12)
                .boxed()
                .flatMap(index -> PLAN.selectGateways(new Shard(index, 12)).stream())
                .sorted(Comparator.comparingInt(GatewayPlan::index))
                .toList())
        .isEqualTo(PLAN.gateways);
  }

  @Test
  void oneStalledMarkerMeterDelaysAllLaterMarkers() {
    List<Integer> meters = Objects.requireNonNull(PLAN.markersByRegion.get("R1"));
    List<Integer> seenMeters = new ArrayList<>();
    new MarkerCursor(MODEL, "R1")
        .advance(
            MODEL.getMarkerVoltageMv(meters.get(7), -1),
            5_000,
            (meter, _) -> seenMeters.add(meter));
    assertThat(seenMeters).isEqualTo(meters.subList(0, 7));
  }

  @Test
  void detectsAWrongAndAMissingCommand() {
    ErrorLog errors = new ErrorLog(_ -> {});
    CommandCheck check = new CommandCheck(MODEL, errors);
    int[] overloaded = check.listMissingSheds();
    assertThat(overloaded).hasSizeGreaterThan(2_000);
    int transformer =
        IntStream.of(overloaded)
            .filter(index ->
                PLAN.streamMeters(index).map(MODEL::getMeanPowerW).sum()
                    < PLAN.getTransformer(index).ratingVa())
            .findFirst()
            .orElseThrow();
    ObjectNode command =
        JsonFiles.MAPPER
            .createObjectNode()
            .put("action", "shed")
            .put("view", PLAN.getAddress(transformer).toString())
            .put("value", 2 * PLAN.streamMeters(transformer).map(MODEL::getMeanPowerW).sum());
    long holdEndMs = MODEL.getRestorationMs(transformer) + CommandCheck.HOLD_MS;

    check.addCommand(command.put("id", "early"), holdEndMs - 1);
    assertThat(errors.listErrors())
        .singleElement()
        .asString()
        .startsWith("a shed was not justified");
    assertThat(check.listMissingSheds()).contains(transformer);

    check.addCommand(command.put("id", "timely"), holdEndMs);
    assertThat(check.listMissingSheds()).hasSize(overloaded.length - 1).doesNotContain(transformer);

    check.addCommand(command.put("id", "restore").put("action", "restore"), holdEndMs);
    assertThat(errors.listErrors()).hasSize(2);
  }

  @Test
  @Tag("slow")
  void aSmallStormEndsWithExactViews(@TempDir Path directory) throws Exception {
    BenchOptions options =
        new BenchOptions(
            GridShape.create(5_000, 1, 1),
            2_500,
            Duration.ofSeconds(12),
            Duration.ZERO,
            0,
            GatewayOptions.DEFAULT,
            0,
            SequenceMode.MIXED,
            new BenchOptions.Local(
                3, directory, Map.of(), false, List.of("-XX:TieredStopAtLevel=1"), false, false),
            _ -> {});
    Report report = new StormScenario(StormOptions.DEFAULT).run(options);
    // That deadline depends on the machine's speed. The reading counts cover the late readings.
    assertThat(report.getErrors())
        .allMatch(error -> error.endsWith("buffered readings were saved within the window"));
    assertThat(report.toMap()).containsEntry("kill_count", 1L);
    assertThat(report.toMap().get("shed_count")).isNotEqualTo(0L);
    assertThat(report.toMap().get("lag_max_ms"))
        .isInstanceOfSatisfying(Long.class, lagMs -> assertThat(lagMs).isPositive());
  }
}
