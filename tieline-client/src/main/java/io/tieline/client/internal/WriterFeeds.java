package io.tieline.client.internal;

import io.tieline.client.EventWriter;
import io.tieline.protocol.ingest.IngestStream;
import io.tieline.protocol.ingest.SiteProgress;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** The operations on the feed of an {@link EventWriter} that only the broker sources use. */
public final class WriterFeeds {
  /** Implements the methods of the same names. */
  public interface Accessor {
    Future<?> restartFeed(EventWriter writer);

    void setSiteWatermarks(EventWriter writer, IntToLongFunction watermarks);

    CompletableFuture<List<SiteProgress>> readProgress(EventWriter writer, int siteCount);
  }

  private static volatile @Nullable Accessor accessor;

  private WriterFeeds() {}

  /** {@link EventWriter} calls this when it is initialized, and so needs no public method. */
  public static void setAccessor(Accessor writerAccessor) {
    accessor = writerAccessor;
  }

  /** Once the result is done, the former instance confirms nothing more. */
  public static Future<?> restartFeed(EventWriter writer) {
    return Objects.requireNonNull(accessor).restartFeed(writer);
  }

  /** See {@link IngestStream#setSiteWatermarks}. The client's thread calls {@code watermarks}. */
  public static void setSiteWatermarks(EventWriter writer, IntToLongFunction watermarks) {
    Objects.requireNonNull(accessor).setSiteWatermarks(writer, watermarks);
  }

  /**
   * Returns each site's progress at a time when the stream has accepted every event that was
   * written before the call. The list is empty if the stream has no space for them yet.
   */
  public static CompletableFuture<List<SiteProgress>> readProgress(
      EventWriter writer, int siteCount) {
    return Objects.requireNonNull(accessor).readProgress(writer, siteCount);
  }
}
