package io.tieline.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.Service;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PendingHandshakesTest {
  private static final long NS_PER_MS = 1_000_000;
  private static final PendingHandshakes.Key KEY =
      new PendingHandshakes.Key(new Endpoint("node", 1), Service.INGEST);

  private long nowMs = 1_000;
  private final TimerQueue timers = new TimerQueue();
  private final PendingHandshakes handshakes =
      new PendingHandshakes(() -> nowMs * NS_PER_MS, timers);
  private final List<Attempt> sockets = new ArrayList<>();
  private boolean acceptsSockets = true;

  private final class Attempt implements DialThrottle.Dial {
    final long startMs = nowMs;

    @Override
    public boolean isAbandoned() {
      return nowMs - startMs >= 2_000;
    }

    @Override
    public void openSocket() {
      sockets.add(this);
      if (acceptsSockets) {
        handshakes.recordAccept(KEY, this);
      }
    }
  }

  @Test
  void aSlowProcessGetsOneSocketASecond() {
    dialEvery200Ms(25);
    assertThat(sockets).hasSize(6);
  }

  @Test
  void aCutDuringAHandshakeDelaysTheDialsOnlyOnce() {
    dialEvery200Ms(1);
    acceptsSockets = false;
    dialEvery200Ms(4);
    sockets.clear();
    dialEvery200Ms(3);
    assertThat(sockets).hasSize(3);
  }

  @Test
  void anAnswerStartsEveryDelayedDialAndAFailureTheNewest() {
    dialEvery200Ms(4);
    handshakes.recordEnd(KEY, sockets.get(0), false);
    runTimers();
    assertThat(sockets).extracting(attempt -> attempt.startMs).containsExactly(1_000L, 1_600L);
    handshakes.recordEnd(KEY, sockets.get(1), true);
    runTimers();
    assertThat(sockets).hasSize(4);
  }

  private void dialEvery200Ms(int count) {
    for (int index = 0; index < count; index++) {
      handshakes.submitDial(KEY, new Attempt());
      nowMs += 200;
      runTimers();
    }
  }

  private void runTimers() {
    for (Runnable task; (task = timers.pollDueTask(nowMs * NS_PER_MS)) != null; ) {
      task.run();
    }
  }
}
