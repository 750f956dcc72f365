package io.tieline.testkit.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** Runs a range of seeds on several threads, and adds up their results. */
public final class SimulationBatch {
  private static final int MAX_LISTED_SEED_COUNT = 100;

  /** The totals of a batch. {@code failedSeeds} has at most the first hundred that failed. */
  public record Summary(
      long firstSeed,
      long seedCount,
      long violationCount,
      long faultCount,
      long checkedOperationCount,
      long simulatedSeconds,
      long recoveryP50Ms,
      long recoveryP99Ms,
      long recoveryMaxMs,
      List<Long> failedSeeds) {}

  private final Consumer<SeedResult> listener;
  private final Histogram recoveryTimesMs = new Histogram(3);
  private final List<Long> failedSeeds = new ArrayList<>();

  private long violationCount;
  private long faultCount;
  private long operationCount;
  private long simulatedMs;

  private SimulationBatch(Consumer<SeedResult> listener) {
    this.listener = listener;
  }

  /**
   * Runs each seed under each workload. {@code listener} gets each result, on one thread at a time.
   */
  public static Summary runSeeds(
      List<WorkloadKind> workloads,
      long firstSeed,
      long count,
      int threadCount,
      Consumer<String> log,
      Consumer<SeedResult> listener) {
    SimulationBatch batch = new SimulationBatch(listener);
    AtomicLong nextIndex = new AtomicLong();
    try (ExecutorService threads = Executors.newFixedThreadPool(threadCount)) {
      IntStream.range(0, threadCount)
          .mapToObj(thread ->
              CompletableFuture.runAsync(
                  () -> {
                    for (long index = nextIndex.getAndIncrement();
                        index < count;
                        index = nextIndex.getAndIncrement()) {
                      for (WorkloadKind workload : workloads) {
                        batch.addResult(workload.runSeed(firstSeed + index, log));
                      }
                    }
                  },
                  threads))
          .toList()
          .forEach(CompletableFuture::join);
    }
    Histogram times = batch.recoveryTimesMs;
    return new Summary(
        firstSeed,
        count,
        batch.violationCount,
        batch.faultCount,
        batch.operationCount,
        batch.simulatedMs / 1000,
        times.getValueAtPercentile(50),
        times.getValueAtPercentile(99),
        times.getMaxValue(),
        batch.failedSeeds.stream().distinct().sorted().toList());
  }

  private synchronized void addResult(SeedResult result) {

    faultCount += result.faultCount();
    operationCount += result.operationCount();
    simulatedMs += result.timeMs();
    if (result.failure() == null) {
      if (result.workload() == WorkloadKind.HISTORY) {
        recoveryTimesMs.recordValue(result.recoveryMs());
      }
    } else if (++violationCount <= MAX_LISTED_SEED_COUNT) {
      failedSeeds.add(result.seed());
    }
    listener.accept(result);
  }
}
