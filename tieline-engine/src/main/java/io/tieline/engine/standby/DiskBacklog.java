package io.tieline.engine.standby;

import io.tieline.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;

/** The unfinished disk jobs of checkpoints, from which a slow or stalled disk shows. */
final class DiskBacklog {
  private static final long TIMEOUT_NS = 2_000_000_000L;

  /** A large job gets the further time that it needs at 10 MB/s. */
  private static final long TIMEOUT_NS_PER_BYTE = 100;

  private record Job(long startNs, long timeoutNs) {}

  private final EventLoop loop;
  private final List<Job> jobs = new ArrayList<>();
  private long lastCompletionNs = Long.MIN_VALUE;

  DiskBacklog(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns the callback for the job's completion, which runs {@code callback}. */
  Runnable addJob(int byteCount, Runnable callback) {
    Job job = new Job(loop.getNowNs(), TIMEOUT_NS + byteCount * TIMEOUT_NS_PER_BYTE);
    jobs.add(job);
    return () -> {
      jobs.remove(job);
      lastCompletionNs = loop.getNowNs();
      callback.run();
    };
  }

  /** Returns whether the oldest job has exceeded its timeout. */
  boolean isLate() {
    return !jobs.isEmpty()
        && loop.getNowNs() - jobs.getFirst().startNs() > jobs.getFirst().timeoutNs();
  }

  /** Returns whether no other job has completed within that timeout either. */
  boolean isStalled() {
    return isLate() && lastCompletionNs < loop.getNowNs() - jobs.getFirst().timeoutNs();
  }
}
