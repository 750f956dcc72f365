package io.tieline.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.Service;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DialThrottleTest {
  private record Socket(int port, Service service) {}

  private static final long NS_PER_MS = 1_000_000;

  private long nowMs = 1;
  private final TimerQueue timers = new TimerQueue();
  private final DialThrottle throttle = new DialThrottle(() -> nowMs * NS_PER_MS, timers);
  private final List<Socket> sockets = new ArrayList<>();

  @Test
  void opensSocketsAtOnceWhileTheTargetAnswers() {
    for (int round = 0; round < 10; round++) {
      dialTargets(1, 200);
      throttle.recordAnswer(createEndpoint(1), false);
    }
    assertThat(sockets).hasSize(10 * Service.values().length);
  }

  @ParameterizedTest
  @CsvSource({"1, 11", "40, 81", "400, 486"})
  void probesEverySilentTargetWithinTheBudget(int targetCount, int maxSocketCount) {
    dialTargets(targetCount, 1_000);
    sockets.clear();
    dialTargets(targetCount, 2_000);
    assertThat(sockets).hasSizeLessThanOrEqualTo(maxSocketCount);
    assertThat(sockets.stream().map(Socket::port).distinct()).hasSize(targetCount);
  }

  @Test
  void startsTheNewestDialOfEveryTargetAfterOneAnswer() {
    dialTargets(40, 2_000);
    submitDials(40);
    sockets.clear();
    throttle.recordAnswer(createEndpoint(7), true);
    assertThat(sockets).hasSize(40 * Service.values().length).doesNotHaveDuplicates();
  }

  @Test
  void stopsItsTimerOnceNothingIsDialled() {
    dialTargets(3, 1_000);
    advanceClock(8_000);
    assertThat(timers.getFirstDeadlineNs()).isEqualTo(Long.MAX_VALUE);
  }

  /** Dials each service of each target every 200 ms, as the protocols do. */
  private void dialTargets(int targetCount, int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 200) {
      submitDials(targetCount);
      advanceClock(200);
    }
  }

  private void submitDials(int targetCount) {
    long timeoutMs = nowMs + 2_000;
    for (int port : IntStream.rangeClosed(1, targetCount).toArray()) {
      for (Service service : Service.values()) {
        throttle.submitDial(
            createEndpoint(port),
            service,
            new DialThrottle.Dial() {
              @Override
              public boolean isAbandoned() {
                return nowMs >= timeoutMs;
              }

              @Override
              public void openSocket() {
                sockets.add(new Socket(port, service));
              }
            });
      }
    }
  }

  private void advanceClock(int durationMs) {
    for (int step = 0; step < durationMs; step++) {
      nowMs++;
      for (Runnable task; (task = timers.pollDueTask(nowMs * NS_PER_MS)) != null; ) {
        task.run();
      }
    }
  }

  private static Endpoint createEndpoint(int port) {
    return new Endpoint("localhost", port);
  }
}
