package io.tieline.engine.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.runtime.EventLog;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;

class FrameQueueTest {
  private static final long MS = 1_000_000;

  /** Whether each frame that has run was late. */
  private final List<Boolean> results = new ArrayList<>();

  private long nowNs = 1;
  private Runnable timerTask = () -> {};
  private final FrameQueue queue = new FrameQueue(createFake(EventLoop.class, this::callLoop));

  private static <T> T createFake(Class<T> type, BiFunction<String, Object[], Object> handler) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> handler.apply(method.getName(), arguments)));
  }

  /** The loop is never idle, and its timer runs only when a test calls {@link #timerTask}. */
  private Object callLoop(String method, Object[] arguments) {
    return switch (method) {
      case "getNowNs", "getBusyNs" -> nowNs;
      case "varyConstant" -> arguments[0];
      case "getLog" -> createFake(EventLog.class, (_, _) -> true);
      case "createTimer" -> {
        timerTask = (Runnable) arguments[0];
        yield createFake(Timer.class, (_, _) -> true);
      }
      default -> throw new UnsupportedOperationException(method);
    };
  }

  private void receiveFrames(int count, long costNs) {
    for (int index = 0; index < count; index++) {
      if (!queue.tryRunFrame(() -> runFrame(costNs, false))) {
        queue.addFrame(100, late -> runFrame(costNs, late));
      }
    }
  }

  private void runFrame(long costNs, boolean late) {
    nowNs += costNs;
    results.add(late);
  }

  @Test
  void otherWorkOfTheCycleMakesNoFrameWait() {
    receiveFrames(1, MS / 10);
    nowNs += 80 * MS;

    receiveFrames(99, MS / 10);

    assertThat(results).hasSize(100);
  }

  @Test
  void framesGet50MsOfACycleAnd5MsOfEachTimerStep() {
    receiveFrames(100, MS);
    assertThat(results).hasSize(50);

    timerTask.run();

    assertThat(results).hasSize(55).containsOnly(false);
  }

  @Test
  void aFrameIsLateAfter200Ms() {
    receiveFrames(51, MS);
    nowNs += 200 * MS;

    timerTask.run();

    assertThat(results).hasSize(51).endsWith(false, true);
  }
}
