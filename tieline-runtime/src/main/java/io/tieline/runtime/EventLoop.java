package io.tieline.runtime;

import io.tieline.protocol.runtime.Endpoint;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * One thread and its environment. All methods and callbacks run on that thread, and no method
 * invokes a callback before it returns.
 */
public interface EventLoop {
  /**
   * Periodic work is due at the multiples of this time, so that it shares one wake-up. See
   * journal/round-pacing.md for the CPU and latency at other periods.
   */
  long ROUND_PERIOD_NS = 10_000_000;

  /**
   * Returns the monotonic time, which is positive and constant during a callback. It was read after
   * the callback's frame arrived and before anything that the callback sends; the process may have
   * been paused since.
   */
  long getNowNs();

  /** Returns Unix milliseconds. The wall clock can step, so no safety property may depend on it. */
  long getWallClockMs();

  /** Returns the detector that all loops of the process share. Any thread may use it. */
  SleepDetector getSleepDetector();

  RandomGenerator getRandom();

  EventLog getLog();

  /**
   * Returns the size at which a sender that can split its data must end a frame. The simulator
   * lowers it, so that small graphs exercise the states between the frames of a sweep.
   */
  default int getFrameLimitBytes() {
    return Connection.MAX_FRAME_BYTES;
  }

  /** Returns the process's maximum heap, from which each {@link HeapShare} is computed. */
  default long getMaxHeapBytes() {
    return 4L << 30;
  }

  /** Returns the common ceiling of the {@link HeapShare}s. Any thread may use it. */
  HeapBudget getHeapBudget();

  /**
   * Returns {@code value}, a batch limit or an interval on which no result may depend. The
   * simulator may return any number from {@code minimum} to {@code maximum} instead, the same for a
   * whole run, so that a small workload reaches the paths for high load.
   */
  default int varyConstant(int value, int minimum, int maximum) {
    return value;
  }

  /** Returns the CPU time that this loop has used, or 0 if that is unknown. */
  default long getCpuNs() {
    return 0;
  }

  /**
   * Returns the time in which this loop has had work, or 0 if that is unknown. Beyond {@link
   * #getCpuNs}, that is the time in which it got no core: in a run queue, stolen by the host, or
   * paused.
   */
  default long getBusyNs() {
    return 0;
  }

  /** Returns how many tasks {@link #runInParallel} should get at once. */
  default int getParallelism() {
    return varyConstant(1, 2, 4);
  }

  /**
   * Runs {@code tasks}, possibly on other threads, and blocks the loop until all have ended. A task
   * may change only state that no other task uses, and so no timer or connection.
   */
  default void runInParallel(List<Runnable> tasks) {
    tasks.forEach(Runnable::run);
  }

  /**
   * Runs {@code task} outside the loop, and then {@code callback} on it. Tasks may end in any
   * order. A task may use only data that the loop leaves unchanged until the callback. If it
   * throws, the loop fails.
   */
  void runInBackground(Runnable task, Runnable callback);

  /** Creates a timer that is not scheduled. */
  Timer createTimer(Runnable task);

  /**
   * Dials {@code target}. The listener gets {@code onOpen} after the handshake, or {@code onClose}
   * if the attempt fails. Dropped packets cause neither until the connect timeout of two seconds.
   */
  Connection connect(Endpoint target, Service service, ConnectionListener listener);

  /** Accepts the connections of {@code service} on this node's endpoint. */
  void listen(Service service, ConnectionAcceptor acceptor);

  /** Sets what every later handshake checks. A loop that only wraps another ignores it. */
  default void setEpochCheck(EpochCheck check) {}
}
