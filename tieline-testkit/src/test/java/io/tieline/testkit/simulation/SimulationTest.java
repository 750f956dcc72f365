package io.tieline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SimulationTest {
  @Test
  void fixedSeedsKeepEveryPromise() {
    List<String> failures = new ArrayList<>();
    SimulationBatch.Summary summary =
        SimulationBatch.runSeeds(
            List.of(WorkloadKind.HISTORY),
            1,
            40,
            2,
            line -> {},
            result -> {
              if (result.failure() != null) {
                failures.add(result.failure() + "; replay with " + result.getReplayCommand());
              }
            });
    assertThat(failures).isEmpty();
    assertThat(summary.faultCount()).isGreaterThan(100);
    assertThat(summary.checkedOperationCount()).isGreaterThan(100_000);
  }

  @Test
  void seedDeterminesEveryFrameAndLogLine() {
    for (long seed = 1; seed <= 4; seed++) {
      List<String> firstLog = new ArrayList<>();
      List<String> secondLog = new ArrayList<>();
      SeedResult first = WorkloadKind.HISTORY.runSeed(seed, firstLog::add);
      assertThat(WorkloadKind.HISTORY.runSeed(seed, secondLog::add)).isEqualTo(first);
      assertThat(secondLog).isEqualTo(firstLog);
    }
  }
}
