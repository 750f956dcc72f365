package io.tieline.testkit.bench.scenario;

import io.tieline.api.ActorAddress;
import io.tieline.devtools.process.Polling;
import io.tieline.grid.actors.GridTypes;
import io.tieline.testkit.bench.BenchOptions;
import io.tieline.testkit.bench.Harness;
import io.tieline.testkit.bench.Measurement;
import io.tieline.testkit.bench.Report;
import io.tieline.testkit.bench.SubscriberGroup;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** A steady load, while one subscriber in each site links every transformer. */
final class AllTransformersScenario implements Scenario {
  private static final Duration PROOF_TIMEOUT = Duration.ofSeconds(60);

  @Override
  public Report run(BenchOptions options) throws IOException, InterruptedException {
    try (Harness harness = Harness.start(options)) {
      List<ActorAddress> addresses =
          harness.getTopology().transformers().stream()
              .map(transformer -> new ActorAddress(GridTypes.TRANSFORMER, transformer.id()))
              .toList();
      List<SubscriberGroup> groups =
          options.shape().listSites().stream().map(harness::createSubscriberGroup).toList();
      LongAdder rowCount = new LongAdder();
      groups.forEach(group -> group.addSubscriber(addresses, subscription -> rowCount.increment()));
      boolean connected = waitUntilCurrent(groups);
      // The first window lets the compiler finish with the links' code.
      harness.measureWindow(options.duration());

      rowCount.reset();
      long startNs = System.nanoTime();
      Measurement measurement = harness.measureWindow(options.duration());
      double rowsPerSecond = 1e9 * rowCount.sum() / (System.nanoTime() - startNs);
      boolean current = connected && waitUntilCurrent(groups);
      groups.forEach(SubscriberGroup::close);
      return harness
          .finish(measurement)
          .putNumber("subscriber_rows_per_s", rowsPerSecond / groups.size())
          .addErrors(
              current
                  ? List.of()
                  : List.of(
                      "a subscriber had no current copy of some transformer for "
                          + PROOF_TIMEOUT.toSeconds()
                          + " s"));
    }
  }

  private static boolean waitUntilCurrent(List<SubscriberGroup> groups)
      throws InterruptedException {
    long startNs = System.nanoTime();
    return Polling.waitUntil(
        () -> groups.stream().allMatch(group -> group.isCurrentSince(startNs)), PROOF_TIMEOUT);
  }
}
