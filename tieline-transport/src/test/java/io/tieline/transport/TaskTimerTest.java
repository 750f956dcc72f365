package io.tieline.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TaskTimerTest {
  private final List<Long> results = new ArrayList<>();
  private final TaskTimer timer = new TaskTimer(results::add);

  @Test
  void reportsTheCpuTimeOfATaskWithoutItsWaitsOrEarlierWork() throws InterruptedException {
    consumeCpu(100_000_000);
    timer.startTask(NettyLoop.readClockNs());
    consumeCpu(20_000_000);
    Thread.sleep(100);
    timer.finishTask(NettyLoop.readClockNs());

    assertThat(results).hasSize(1);
    assertThat(results.get(0)).isBetween(19_000_000L, 90_000_000L);
  }

  @Test
  void omitsAShortTask() {
    consumeCpu(5_000_000);
    long startNs = NettyLoop.readClockNs();
    timer.startTask(startNs);
    timer.finishTask(startNs + 900_000);

    assertThat(results).isEmpty();
  }

  private static void consumeCpu(long durationNs) {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long endNs = threads.getCurrentThreadCpuTime() + durationNs;
    while (threads.getCurrentThreadCpuTime() < endNs) {
      Thread.onSpinWait();
    }
  }
}
