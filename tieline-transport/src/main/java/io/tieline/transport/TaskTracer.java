package io.tieline.transport;

import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs the methods in which an event loop's long tasks spend their time. It is off by default,
 * because its thread wakes 250 times a second. Set {@code TIELINE_TRACE_TASKS=1} when {@code
 * tieline_loop_task_seconds} shows long tasks. See journal/storm.md.
 */
final class TaskTracer {
  private static final Logger LOGGER = LoggerFactory.getLogger(TaskTracer.class);
  private static final long SAMPLE_INTERVAL_NS = 4_000_000;
  private static final long MIN_LOGGED_CPU_NS = 10_000_000;
  private static final long IDLE = Long.MAX_VALUE;

  private final Thread loopThread = Thread.currentThread();

  /** The stacks of the running task, outermost method first. */
  private final Queue<List<String>> stacks = new ConcurrentLinkedQueue<>();

  private volatile long startNs = IDLE;

  private TaskTracer() {}

  /** Call it on the loop's thread. */
  static @Nullable TaskTracer createIfEnabled() {
    if (!"1".equals(System.getenv("TIELINE_TRACE_TASKS"))) {
      return null;
    }
    TaskTracer tracer = new TaskTracer();
    Thread sampler = new Thread(tracer::sampleStacks, "tieline-task-tracer");
    sampler.setDaemon(true);
    sampler.start();
    return tracer;
  }

  void startTask(long nowNs) {
    stacks.clear();
    startNs = nowNs;
  }

  void finishTask(long elapsedNs, long cpuNs) {
    startNs = IDLE;
    if (cpuNs > MIN_LOGGED_CPU_NS) {
      LOGGER.info(
          "long task: cpu_ms={} elapsed_ms={} {}",
          cpuNs / 1_000_000,
          elapsedNs / 1_000_000,
          formatHotPath(List.copyOf(stacks)));
    }
  }

  private void sampleStacks() {
    while (loopThread.isAlive()) {
      LockSupport.parkNanos(SAMPLE_INTERVAL_NS);
      long sampledStartNs = startNs;
      if (NettyLoop.readClockNs() - SAMPLE_INTERVAL_NS / 2 > sampledStartNs) {
        List<String> stack = listMethods(loopThread.getStackTrace());
        if (startNs == sampledStartNs && !stack.isEmpty()) {
          stacks.add(stack);
        }
      }
    }
  }

  private static List<String> listMethods(StackTraceElement[] frames) {
    List<StackTraceElement> outermostFirst = Arrays.asList(frames);
    Collections.reverse(outermostFirst);
    return outermostFirst.stream()
        .filter(frame -> frame.getClassName().matches("io\\.tieline\\.(?!transport)[\\w.$]*"))
        .map(frame -> frame.getClassName().replaceAll(".*\\.", "") + "." + frame.getMethodName())
        .toList();
  }

  /** Follows the callee with the most samples at each depth. */
  private static String formatHotPath(List<List<String>> samples) {
    StringJoiner path = new StringJoiner(" > ");
    List<List<String>> remaining = samples;
    for (int depth = 0; !remaining.isEmpty(); depth++) {
      int index = depth;
      Map<String, List<List<String>>> byCallee =
          remaining.stream()
              .filter(stack -> stack.size() > index)
              .collect(Collectors.groupingBy(stack -> stack.get(index)));
      remaining =
          byCallee.values().stream().max(Comparator.comparingInt(List::size)).orElse(List.of());
      if (!remaining.isEmpty()) {
        path.add(remaining.get(0).get(index));
      }
    }
    return path.toString();
  }
}
