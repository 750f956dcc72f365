package io.tieline.client.internal;

import io.tieline.client.EventWriter;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Starts a new instance of the feed of an {@link EventWriter}. */
public final class WriterFeeds {
  private static volatile @Nullable Function<EventWriter, Future<?>> accessor;

  private WriterFeeds() {}

  /** {@link EventWriter} calls this when it is initialized, and so needs no public method. */
  public static void setAccessor(Function<EventWriter, Future<?>> writerAccessor) {
    accessor = writerAccessor;
  }

  /** Once the result is done, the former instance confirms nothing more. */
  public static Future<?> restartFeed(EventWriter writer) {
    return Objects.requireNonNull(accessor).apply(writer);
  }
}
