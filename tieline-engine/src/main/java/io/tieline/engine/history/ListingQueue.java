package io.tieline.engine.history;

import io.tieline.runtime.EventLoop;
import io.tieline.store.SeriesPage;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Admits a node's paged reads of stored readings, which share one thread with the look-ups.
 *
 * <p>Few run at a time, so any number of reads delays a step of a look-up by that many jobs, and
 * the reads end one after another instead of all timing out together. A read that has waited for
 * half of its caller's timeout is refused without any work.
 */
final class ListingQueue {
  private static final int MAX_RUNNING_COUNT = 2;
  private static final int MAX_WAITING_COUNT = 256;
  private static final long MAX_WAIT_NS = 1_500_000_000;

  private record Read(
      long arrivalNs, Consumer<Consumer<SeriesPage>> starter, Consumer<SeriesPage> callback) {}

  private final EventLoop loop;
  private final ArrayDeque<Read> waitingReads = new ArrayDeque<>();
  private int runningCount;

  ListingQueue(EventLoop loop) {
    this.loop = loop;
  }

  /**
   * {@code starter} starts the read, and passes its page to its argument in a later task. {@code
   * callback} runs later, and gets an unavailable page if the read is refused.
   */
  void submitRead(Consumer<Consumer<SeriesPage>> starter, Consumer<SeriesPage> callback) {
    Read read = new Read(loop.getNowNs(), starter, callback);
    if (waitingReads.size() >= MAX_WAITING_COUNT) {
      refuseRead(read);
    } else {
      waitingReads.add(read);
      startReads();
    }
  }

  private void startReads() {
    while (runningCount < MAX_RUNNING_COUNT && !waitingReads.isEmpty()) {
      Read read = waitingReads.remove();
      if (loop.getNowNs() - read.arrivalNs() > MAX_WAIT_NS) {
        refuseRead(read);
      } else {
        runningCount++;
        read.starter().accept(page -> finishRead(read, page));
      }
    }
  }

  private void finishRead(Read read, SeriesPage page) {
    runningCount--;
    startReads();
    read.callback().accept(page);
  }

  private void refuseRead(Read read) {
    loop.createTimer(() -> read.callback().accept(SeriesPage.createUnavailable()))
        .scheduleBy(loop.getNowNs());
  }
}
