package io.tieline.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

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

  /** A timeout for each zero would exceed the test's limit. */
  @Test
  void timesOutOnceUntilEveryZeroHasAResult() throws InterruptedException {
    long timeoutNs = TimeUnit.MILLISECONDS.toNanos(50);
    UnansweredZeros zeros = new UnansweredZeros(timeoutNs);
    for (int number = 0; number < 10_000; number++) {
      zeros.addZero("M1", number);
      zeros.waitForResult("M1");
    }
    zeros.recordResult("M1", 9_999);

    zeros.addZero("M1", 10_000);
    long startNs = System.nanoTime();
    zeros.waitForResult("M1");

    assertThat(System.nanoTime() - startNs).isGreaterThanOrEqualTo(timeoutNs);
  }
}
