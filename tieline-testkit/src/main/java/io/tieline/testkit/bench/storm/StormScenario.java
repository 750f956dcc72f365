package io.tieline.testkit.bench.storm;

import io.tieline.testkit.bench.BenchOptions;
import io.tieline.testkit.bench.Report;
import io.tieline.testkit.bench.scenario.Scenario;
import io.tieline.testkit.bench.storm.StormOptions.Part;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;

/** Outages, a backlog, a restoration, moves and failovers at once; see docs/storm-benchmark.md. */
public record StormScenario(StormOptions storm) implements Scenario {
  private static final int MIN_SECONDS = 12;

  @Override
  public int getDefaultNodesPerSite() {
    return 5;
  }

  @Override
  public int getDefaultSeconds() {
    return 120;
  }

  @Override
  public Report run(BenchOptions options) throws IOException, InterruptedException {
    if (options.duration().toSeconds() < MIN_SECONDS) {
      throw new IllegalArgumentException(
          "storm needs --seconds of at least "
              + MIN_SECONDS
              + ", got "
              + options.duration().toSeconds());
    }
    if (options.target() instanceof BenchOptions.Local local
        && local.nodesPerSite() < 3
        && storm.includes(Part.KILLS)) {
      throw new IllegalArgumentException(
          "storm needs at least 3 nodes per site, or --without kills");
    }
    Deque<Runnable> closeActions = new ArrayDeque<>();
    try {
      StormPlan plan =
          new StormPlan(options.shape(), storm, new StormSchedule(options.duration().toMillis()));
      return new StormRun(options, plan, closeActions).measureStorm();
    } finally {
      closeActions.forEach(Runnable::run);
    }
  }
}
