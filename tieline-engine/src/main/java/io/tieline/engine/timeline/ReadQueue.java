package io.tieline.engine.timeline;

import io.tieline.store.file.SegmentFiles;
import io.tieline.store.file.SegmentOpener;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Passes one job at a time to the node's searches, so that any number of reads delays a look-up of
 * readings by one job.
 */
final class ReadQueue {
  private record Job(Consumer<SegmentOpener> task, Consumer<Boolean> callback) {}

  private final SegmentFiles files;

  /** The first one is running. */
  private final ArrayDeque<Job> jobs = new ArrayDeque<>();

  ReadQueue(SegmentFiles files) {
    this.files = files;
  }

  /** See {@link SegmentFiles#runSearch}. */
  void runSearch(Consumer<SegmentOpener> task, Consumer<Boolean> callback) {
    jobs.add(new Job(task, callback));
    if (jobs.size() == 1) {
      files.runSearch(task, this::finishJob);
    }
  }

  private void finishJob(boolean succeeded) {
    Job finished = jobs.remove();
    if (!jobs.isEmpty()) {
      files.runSearch(jobs.element().task(), this::finishJob);
    }
    finished.callback().accept(succeeded);
  }
}
