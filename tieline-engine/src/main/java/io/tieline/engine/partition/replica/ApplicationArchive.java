package io.tieline.engine.partition.replica;

import io.tieline.api.Application;
import org.jspecify.annotations.Nullable;

/** The versions of the application that a node has run before. Any thread may call it. */
@FunctionalInterface
public interface ApplicationArchive {
  ApplicationArchive EMPTY = version -> null;

  /** Returns the code of {@code version}, or null. */
  @Nullable Application findVersion(String version);

  /** Runs {@code task}, which calls {@code application}, a result of {@link #findVersion}. */
  default void runTask(Application application, Runnable task) {
    task.run();
  }
}
