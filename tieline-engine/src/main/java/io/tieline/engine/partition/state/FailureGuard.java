package io.tieline.engine.partition.state;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the tasks that call application code. A task that throws may have changed the partition's
 * state partly, so the guard then runs no further task until that state is replaced.
 */
public final class FailureGuard {
  private final Consumer<Throwable> listener;
  private final Consumer<Runnable> executor;
  private @Nullable Throwable failure;

  public FailureGuard(Consumer<Throwable> listener) {
    this(listener, Runnable::run);
  }

  /** {@code executor} must run each task synchronously. */
  public FailureGuard(Consumer<Throwable> listener, Consumer<Runnable> executor) {
    this.listener = listener;
    this.executor = executor;
  }

  /** Returns whether {@code task} ran and the state is still valid. */
  public boolean runTask(Runnable task) {
    if (failure == null) {
      try {
        executor.accept(task);
      } catch (Throwable thrown) {
        recordFailure(thrown);
      }
    }
    return failure == null;
  }

  public boolean hasFailed() {
    return failure != null;
  }

  void recordFailure(Throwable thrown) {
    if (failure == null) {
      failure = thrown;
      listener.accept(thrown);
    }
  }

  public void clearFailure() {
    failure = null;
  }
}
