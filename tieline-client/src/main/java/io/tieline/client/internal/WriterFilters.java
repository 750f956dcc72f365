package io.tieline.client.internal;

import io.tieline.client.EventWriter;
import io.tieline.protocol.ingest.DelayedEventFilter;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Gives an {@link EventWriter} a {@link DelayedEventFilter}. */
public final class WriterFilters {
  private static volatile @Nullable BiConsumer<EventWriter, DelayedEventFilter> accessor;

  private WriterFilters() {}

  /** {@link EventWriter} calls this when it is initialized, and so needs no public setter. */
  public static void setAccessor(BiConsumer<EventWriter, DelayedEventFilter> writerAccessor) {
    accessor = writerAccessor;
  }

  /** {@code filter} may call its result handler on any thread. */
  public static void setFilter(EventWriter writer, DelayedEventFilter filter) {
    Objects.requireNonNull(accessor).accept(writer, filter);
  }
}
