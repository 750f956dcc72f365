package io.tieline.transport;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** The threads of {@link NettyLoop#runInParallel}. They exist only while they are used. */
final class WorkerPool {
  static final int PARALLELISM = Math.min(Runtime.getRuntime().availableProcessors(), 4);

  private static final Executor EXECUTOR =
      Executors.newCachedThreadPool(new DefaultThreadFactory("tieline-worker", true));

  private WorkerPool() {}

  /** Runs the first task on this thread, and returns when all have ended. */
  static void runTasks(List<Runnable> tasks) {
    CompletableFuture<?>[] results = new CompletableFuture<?>[tasks.size()];
    for (int index = results.length - 1; index >= 0; index--) {
      results[index] =
          CompletableFuture.runAsync(tasks.get(index), index == 0 ? Runnable::run : EXECUTOR);
    }
    CompletableFuture.allOf(results).join();
  }
}
