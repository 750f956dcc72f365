package io.tieline.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class UnansweredZerosTest {
  @Test
  void waitsOnlyForTheLastZeroOfTheSameSource() throws Exception {
    UnansweredZeros zeros = new UnansweredZeros(TimeUnit.HOURS.toNanos(1));
    zeros.addZero("M1", 1);
    zeros.addZero("M1", 2);
    zeros.recordResult("M1", 1);
    zeros.waitForResult("M2");
    FutureTask<Boolean> task =
        new FutureTask<>(() -> {
          zeros.waitForResult("M1");
          return true;
        });
    Thread thread = Thread.ofPlatform().daemon().start(task);
    await().until(() -> thread.getState() == Thread.State.TIMED_WAITING);

    zeros.recordResult("M1", 2);

    assertThat(task.get()).isTrue();
  }

  /** A wait for each result would take 100 s, which exceeds the test's limit. */
  @Test
  void waitsForTimelyResultsShareOneBudget() throws InterruptedException {
    long budgetNs = TimeUnit.MILLISECONDS.toNanos(500);
    UnansweredZeros zeros = new UnansweredZeros(budgetNs);
    Executor executor = CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS, Runnable::run);
    long startNs = System.nanoTime();
    for (int number = 0; number < 5_000; number++) {
      String id = "M" + number;
      zeros.addZero(id, 1);
      executor.execute(() -> zeros.recordResult(id, 1));
      zeros.waitForResult(id);
    }

    assertThat(System.nanoTime() - startNs).isGreaterThanOrEqualTo(budgetNs);
  }

  /** A timeout for each zero would exceed the test's limit. */
  @Test
  void missingResultsSpendTheBudgetUntilItRefills() throws InterruptedException {
    long budgetNs = TimeUnit.MILLISECONDS.toNanos(20);
    UnansweredZeros zeros = new UnansweredZeros(budgetNs);
    for (int number = 0; number < 10_000; number++) {
      zeros.addZero("M1", number);
      zeros.waitForResult("M1");
    }

    await()
        .atMost(50, TimeUnit.SECONDS)
        .pollInterval(500, TimeUnit.MILLISECONDS)
        .until(() -> {
          long startNs = System.nanoTime();
          zeros.waitForResult("M1");
          return System.nanoTime() - startNs >= budgetNs;
        });
  }
}
