package io.tieline.engine.timeline;

import io.tieline.runtime.EventLoop;
import io.tieline.store.file.SegmentFiles;
import io.tieline.store.file.SegmentOpener;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Passes one job at a time to the node's searches, so that any number of reads delays a look-up of
 * readings by one step. It has at most one job of each running read.
 */
final class ReadQueue {
  private record Job(Predicate<SegmentOpener> step, long deadlineNs, Consumer<Boolean> callback) {}

  private final EventLoop loop;
  private final SegmentFiles files;

  /** These precede {@link #laterJobs}, so that a short read waits for no long one. */
  private final ArrayDeque<Job> firstJobs = new ArrayDeque<>();

  private final ArrayDeque<Job> laterJobs = new ArrayDeque<>();
  private boolean running;

  ReadQueue(EventLoop loop, SegmentFiles files) {
    this.loop = loop;
    this.files = files;
  }

  /** Queues the first job of a read; see {@link SegmentFiles#runSearchSteps}. */
  void runFirstJob(Predicate<SegmentOpener> step, Consumer<Boolean> callback) {
    firstJobs.add(new Job(step, Long.MAX_VALUE, callback));
    startNextJob();
  }

  /**
   * Queues a further job. If its turn comes after {@code deadlineNs}, it succeeds without a step.
   */
  void runLaterJob(Predicate<SegmentOpener> step, long deadlineNs, Consumer<Boolean> callback) {
    laterJobs.add(new Job(step, deadlineNs, callback));
    startNextJob();
  }

  private void startNextJob() {
    while (!running && !(firstJobs.isEmpty() && laterJobs.isEmpty())) {
      Job job = firstJobs.isEmpty() ? laterJobs.remove() : firstJobs.remove();
      if (loop.getNowNs() >= job.deadlineNs()) {
        job.callback().accept(true);
        continue;
      }
      running = true;
      files.runSearchSteps(
          job.step(),
          succeeded -> {
            running = false;
            startNextJob();
            job.callback().accept(succeeded);
          });
    }
  }
}
