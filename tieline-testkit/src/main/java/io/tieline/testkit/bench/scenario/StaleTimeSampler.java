package io.tieline.testkit.bench.scenario;

import io.tieline.devtools.load.ViewChecker;
import io.tieline.protocol.link.ViewSubscription;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Finds, for each actor type, the longest time for which one copy was stale without a break. */
final class StaleTimeSampler implements AutoCloseable {
  private static final long SAMPLE_INTERVAL_MS = 5;

  private final List<ViewSubscription> subscriptions;
  private final long[] freshTimesNs;
  private final Map<String, Double> longestMs = new TreeMap<>();
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("stale-time-sampler").daemon().factory());

  StaleTimeSampler(List<ViewSubscription> subscriptions) {
    this.subscriptions = subscriptions;
    freshTimesNs = new long[subscriptions.size()];
    Arrays.fill(freshTimesNs, System.nanoTime());
    executor.scheduleAtFixedRate(this::sampleCopies, 0, SAMPLE_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  synchronized Map<String, Double> getLongestMs() {
    return new TreeMap<>(longestMs);
  }

  private synchronized void sampleCopies() {
    long nowNs = System.nanoTime();
    for (int index = 0; index < freshTimesNs.length; index++) {
      ViewSubscription subscription = subscriptions.get(index);
      if (!ViewChecker.isStale(subscription.getSnapshot())) {
        freshTimesNs[index] = nowNs;
      }
      longestMs.merge(
          subscription.getAddress().type(), (nowNs - freshTimesNs[index]) / 1e6, Math::max);
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
