package io.tieline.engine.ingest;

import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Bounds the time that one cycle of the loop spends on ingest frames. An overloaded node would
 * otherwise read the full windows of all clients before it commits, replies or sends a heartbeat.
 * They would take it for dead and resend everything, which sustains the overload.
 *
 * <p>Only the frames' own time counts. Otherwise a loop that is slow for another reason would let
 * them wait for seconds, although they need little of it.
 */
final class FrameQueue {
  private static final int MAX_CYCLE_NS = 50_000_000;

  /** About as long as a step of the other timers that renew themselves, such as a replay. */
  private static final int MAX_STEP_NS = 5_000_000;

  /** Timers get only a small part of a busy cycle, so arriving frames drain the queue too. */
  private static final int DRAINED_FRAMES_PER_ARRIVAL = 4;

  /** Beyond this, each arriving frame makes the oldest ones run at once. */
  private static final int MAX_BYTES = 32 << 20;

  private static final int FRAME_OVERHEAD_BYTES = 64;

  /** A frame that has waited this long is late: current events need all the time that there is. */
  private static final long LATE_WAIT_NS = 200_000_000;

  private static final long LOG_INTERVAL_NS = 5_000_000_000L;

  /** {@code task} gets whether the frame is late. */
  private record Frame(Consumer<Boolean> task, int byteCount, long arrivalNs) {}

  private final EventLoop loop;
  private final Timer timer;
  private final int maxCycleNs;
  private final ArrayDeque<Frame> frames = new ArrayDeque<>();
  private long byteCount;
  private long nextLogNs;

  /** The time of the frames since {@link #timer} last ran. */
  private long spentNs;

  FrameQueue(EventLoop loop) {
    this.loop = loop;
    timer = loop.createTimer(this::runStep);
    maxCycleNs = loop.varyConstant(MAX_CYCLE_NS, 0, 1);
  }

  /**
   * Runs the {@code task} of a frame that has just arrived. If this returns false, call {@link
   * #addFrame} instead.
   */
  boolean tryRunFrame(Runnable task) {
    timer.scheduleBy(loop.getNowNs());
    for (int count = 0;
        spentNs < maxCycleNs && count < DRAINED_FRAMES_PER_ARRIVAL && !frames.isEmpty();
        count++) {
      runOldestFrame();
    }
    if (spentNs >= maxCycleNs || !frames.isEmpty()) {
      return false;
    }
    runTask(task);
    return true;
  }

  /** {@code task} later gets whether the frame is late. */
  void addFrame(int length, Consumer<Boolean> task) {
    frames.add(new Frame(task, FRAME_OVERHEAD_BYTES + length, loop.getNowNs()));
    byteCount += FRAME_OVERHEAD_BYTES + length;
    while (byteCount > MAX_BYTES) {
      runOldestFrame();
    }
  }

  private void runStep() {
    spentNs = 0;
    while (!frames.isEmpty()) {
      runOldestFrame();
      if (spentNs >= Math.min(maxCycleNs, MAX_STEP_NS)) {
        timer.scheduleBy(loop.getNowNs());
        return;
      }
    }
  }

  private void runOldestFrame() {
    Frame frame = frames.remove();
    byteCount -= frame.byteCount();
    long waitedNs = loop.getNowNs() - frame.arrivalNs();
    boolean late = waitedNs >= LATE_WAIT_NS;
    if (late && loop.getNowNs() >= nextLogNs) {
      nextLogNs = loop.getNowNs() + LOG_INTERVAL_NS;
      loop.getLog()
          .logInfo(
              "an ingest frame waited %d ms for the event loop, and %d frames of %d bytes follow it"
                  .formatted(waitedNs / 1_000_000, frames.size(), byteCount));
    }
    runTask(() -> frame.task().accept(late));
  }

  private void runTask(Runnable task) {
    long startNs = loop.getBusyNs();
    task.run();
    spentNs += loop.getBusyNs() - startNs;
  }
}
