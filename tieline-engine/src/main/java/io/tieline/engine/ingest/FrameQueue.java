package io.tieline.engine.ingest;

import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import java.util.ArrayDeque;

/**
 * Bounds the time that one cycle of the loop spends on ingest frames. An overloaded node would
 * otherwise read the full windows of all clients before it commits, replies or sends a heartbeat.
 * They would take it for dead and resend everything, which sustains the overload.
 */
final class FrameQueue {
  private static final int MAX_CYCLE_NS = 50_000_000;

  /** Timers get only a small part of a busy cycle, so arriving frames drain the queue too. */
  private static final int DRAINED_FRAMES_PER_ARRIVAL = 4;

  /** Beyond this, each arriving frame makes the oldest ones run at once. */
  private static final int MAX_BYTES = 32 << 20;

  private static final int FRAME_OVERHEAD_BYTES = 64;

  @SuppressWarnings("ArrayRecordComponent")
  private record Frame(IngestSession session, byte[] bytes) {}

  private final EventLoop loop;
  private final Timer timer;
  private final int maxCycleNs;
  private final ArrayDeque<Frame> frames = new ArrayDeque<>();
  private long byteCount;

  /** When the first frame since the last run of the timers arrived. */
  private long cycleStartNs = Long.MAX_VALUE;

  FrameQueue(EventLoop loop) {
    this.loop = loop;
    timer = loop.createTimer(this::runStep);
    maxCycleNs = loop.varyConstant(MAX_CYCLE_NS, 0, 1);
  }

  /**
   * Returns whether a frame that has just arrived may run now. Otherwise call {@link #addFrame}.
   */
  boolean tryAdmitFrame() {
    if (cycleStartNs == Long.MAX_VALUE) {
      cycleStartNs = loop.getNowNs();
      timer.scheduleBy(cycleStartNs);
    }
    boolean hasTime = loop.getNowNs() - cycleStartNs < maxCycleNs;
    for (int count = 0;
        hasTime && count < DRAINED_FRAMES_PER_ARRIVAL && !frames.isEmpty();
        count++) {
      runOldestFrame();
    }
    return hasTime && frames.isEmpty();
  }

  void addFrame(IngestSession session, byte[] bytes) {
    frames.add(new Frame(session, bytes));
    byteCount += FRAME_OVERHEAD_BYTES + bytes.length;
    while (byteCount > MAX_BYTES) {
      runOldestFrame();
    }
  }

  private void runStep() {
    cycleStartNs = Long.MAX_VALUE;
    if (!frames.isEmpty()) {
      runOldestFrame();
      timer.scheduleBy(loop.getNowNs());
    }
  }

  private void runOldestFrame() {
    Frame frame = frames.remove();
    byteCount -= FRAME_OVERHEAD_BYTES + frame.bytes().length;
    frame.session().runQueuedFrame(frame.bytes());
  }
}
