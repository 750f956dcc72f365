package io.tieline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class SimulationTest {
  @ParameterizedTest
  @EnumSource
  @Tag("slow")
  void fixedSeedsKeepEveryPromise(WorkloadKind workload) {
    List<String> failures = new ArrayList<>();
    SimulationBatch.Summary summary =
        SimulationBatch.runSeeds(
            List.of(workload),
            1,
            40,
            Math.max(2, Runtime.getRuntime().availableProcessors() / 4),
            line -> {},
            result -> {
              if (result.failure() != null) {
                failures.add(result.failure() + "; replay with " + result.getReplayCommand());
              }
            });
    assertThat(failures).isEmpty();
    assertThat(summary.faultCount()).isGreaterThan(100);
    // These workloads check no reads, but commands, events, outages or the results of readings.
    assertThat(summary.checkedOperationCount())
        .isGreaterThan(
            switch (workload) {
              case CLOSED_LOOP, EVENTS -> 4_000;
              case RETENTION, OUTAGES -> 20_000;
              default -> 100_000;
            });
  }

  @ParameterizedTest
  @ValueSource(longs = {57, 65, 84, 90, 287})
  void clientsCatchUpAfterARollbackOfTopologyChanges(long seed) {
    assertThat(WorkloadKind.ROLLED_BACK_COMMANDS.runSeed(seed, line -> {}).failure()).isNull();
  }

  @ParameterizedTest
  @ValueSource(longs = 18000210)
  void uploadedReadingsSurviveTheLossOfTheOwnersDisk(long seed) {
    assertThat(WorkloadKind.SITE_LOSS.runSeed(seed, line -> {}).failure()).isNull();
  }

  @ParameterizedTest
  @ValueSource(longs = {501244, 502069, 502363, 503266, 503533})
  void aFeedIsNotConfirmedToAPartitionThatARollbackHasReturnedItsMeterTo(long seed) {
    assertThat(WorkloadKind.ROLLED_BACK_COMMANDS.runSeed(seed, line -> {}).failure()).isNull();
  }

  @ParameterizedTest
  @EnumSource
  @Tag("slow")
  void seedDeterminesEveryFrameAndLogLine(WorkloadKind workload) {
    for (long seed = 1; seed <= 4; seed++) {
      List<String> firstLog = new ArrayList<>();
      List<String> secondLog = new ArrayList<>();
      SeedResult first = workload.runSeed(seed, firstLog::add);
      assertThat(workload.runSeed(seed, secondLog::add)).isEqualTo(first);
      assertThat(secondLog).isEqualTo(firstLog);
    }
  }
}
