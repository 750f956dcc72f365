package io.tieline.transport;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** The threads of {@link NettyLoop#runInParallel} and {@link NettyLoop#runInBackground}. */
final class WorkerPool {
  static final int PARALLELISM = Math.min(Runtime.getRuntime().availableProcessors(), 4);

  private static final Executor EXECUTOR =
      Executors.newCachedThreadPool(new DefaultThreadFactory("tieline-worker", true));

  /** Leaves at least half of the cores to the loops. Each producer of tasks bounds its own. */
  private static final Executor BACKGROUND_EXECUTOR =
      Executors.newFixedThreadPool(
          Math.max(1, PARALLELISM / 2), new DefaultThreadFactory("tieline-background", true));

  private WorkerPool() {}

  /** Runs {@code task}, and then {@code callback} on {@code loop}, where a failure is rethrown. */
  static void runInBackground(Runnable task, Runnable callback, Executor loop) {
    BACKGROUND_EXECUTOR.execute(() -> {
      try {
        task.run();
      } catch (RuntimeException | Error failure) {
        loop.execute(() -> {
          throw failure;
        });
        return;
      }
      loop.execute(callback);
    });
  }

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
