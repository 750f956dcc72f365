package io.tieline.transport;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Measures the CPU time of an event loop's long tasks. Reading the CPU clock is a system call, so
 * it is read at most once per {@link #RESOLUTION_NS}, and a result can be too high by that much.
 * Only the loop's thread may call it.
 */
public final class TaskTimer {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private static final long RESOLUTION_NS = 1_000_000;

  private final LongConsumer listener;
  private final @Nullable TaskTracer tracer = TaskTracer.createIfEnabled();
  private long startNs;
  private long cpuReadTimeNs;
  private long cpuNs;

  /** {@code listener} gets the nanoseconds of each task that took over 1 ms. */
  public TaskTimer(LongConsumer listener) {
    this.listener = listener;
    startNs = NettyLoop.readClockNs();
    readCpuClock(startNs);
  }

  public void startTask(long nowNs) {
    startNs = nowNs;
    if (nowNs - cpuReadTimeNs > RESOLUTION_NS) {
      readCpuClock(nowNs);
    }
    if (tracer != null) {
      tracer.startTask(nowNs);
    }
  }

  public void finishTask(long nowNs) {
    long elapsedNs = nowNs - startNs;
    long taskCpuNs = 0;
    if (elapsedNs > RESOLUTION_NS) {
      long previousCpuNs = cpuNs;
      readCpuClock(nowNs);
      taskCpuNs = Math.min(elapsedNs, cpuNs - previousCpuNs);
    }
    if (taskCpuNs > RESOLUTION_NS) {
      listener.accept(taskCpuNs);
    }
    if (tracer != null) {
      tracer.finishTask(elapsedNs, taskCpuNs);
    }
  }

  private void readCpuClock(long nowNs) {
    cpuReadTimeNs = nowNs;
    cpuNs = THREADS.getCurrentThreadCpuTime();
  }
}
