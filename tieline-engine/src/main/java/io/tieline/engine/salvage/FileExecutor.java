package io.tieline.engine.salvage;

import io.tieline.runtime.disk.FileOperations;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs blocking jobs on one directory outside the event loop. */
@FunctionalInterface
public interface FileExecutor {
  /** Runs {@code job}, and then {@code callback} on the loop. */
  void submit(Consumer<FileOperations> job, Runnable callback);

  /** An exception of {@code job} fails only the result, which completes on the loop. */
  default <T> CompletableFuture<T> computeResult(Function<FileOperations, T> job) {
    CompletableFuture<T> outcome = new CompletableFuture<>();
    CompletableFuture<Boolean> finished = new CompletableFuture<>();
    submit(
        files -> {
          try {
            outcome.complete(job.apply(files));
          } catch (RuntimeException exception) {
            outcome.completeExceptionally(exception);
          }
        },
        () -> finished.complete(true));
    return finished.thenCompose(ignored -> outcome);
  }
}
