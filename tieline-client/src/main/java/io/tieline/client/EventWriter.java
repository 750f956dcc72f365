package io.tieline.client;

import io.tieline.api.ActorSchema;
import io.tieline.api.EventField;
import io.tieline.api.EventSchema;
import io.tieline.client.internal.WriterFeeds;
import io.tieline.client.internal.WriterFilters;
import io.tieline.protocol.ingest.DelayedEventFilter;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.IngestRouter;
import io.tieline.protocol.ingest.IngestStream;
import io.tieline.protocol.ingest.ResultListener;
import io.tieline.protocol.ingest.SiteProgress;
import io.tieline.transport.NettyLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes events of one source type, and resends each until it has a result.
 *
 * <p>Writing blocks while reachable owners are behind. Events for an unreachable owner are
 * buffered, and get {@link EventResult#OVERLOADED} once that partition's share of the buffer is
 * full, so one cut site never stops the others. An event is saved only if its result {@linkplain
 * EventResult#isAcknowledged is acknowledged}.
 *
 * <p>Thread-safe. The writing threads share one lock, so use one writer per thread above a few
 * million events per second.
 */
public final class EventWriter implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(EventWriter.class);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration FEED_CLOSE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration LOCATE_TIMEOUT = Duration.ofSeconds(30);
  private static final int REGISTER_STEP_COUNT = 65_536;
  private static final String CLOSED_REASON = "the writer is closed";

  static {
    WriterFilters.setAccessor(EventWriter::setFilter);
    WriterFeeds.setAccessor(new FeedAccessor());
  }

  private static final class FeedAccessor implements WriterFeeds.Accessor {
    @Override
    public Future<?> restartFeed(EventWriter writer) {
      return CompletableFuture.runAsync(
          writer.stream::reportDroppedEvents, writer.loop.getLoop()::execute);
    }

    @Override
    public void setSiteWatermarks(EventWriter writer, IntToLongFunction watermarks) {
      writer.loop.getLoop().execute(() -> writer.stream.setSiteWatermarks(watermarks));
    }

    @Override
    public CompletableFuture<List<SiteProgress>> readProgress(EventWriter writer, int siteCount) {
      long writtenCount = writer.staging.getWrittenCount();
      return CompletableFuture.supplyAsync(
          () ->
              !writer.stream.isClosed() && writer.staging.transferEventsUpTo(writtenCount)
                  ? IntStream.range(0, siteCount).mapToObj(writer.stream::computeProgress).toList()
                  : List.of(),
          writer.loop.getLoop()::execute);
    }
  }

  private final ClientLoop loop;
  private final List<String> fieldNames;
  private final WriterOptions options;
  private final IngestRouter router;
  private final IngestStream stream;
  private final StagingBuffer staging;
  private final Map<Long, CompletableFuture<EventResult>> futures = new ConcurrentHashMap<>();
  private final AtomicLong nextFutureTag = new AtomicLong(Long.MIN_VALUE);
  private final AtomicLong notShownCount = new AtomicLong();
  private final AtomicBoolean closed = new AtomicBoolean();
  private final Set<EventResult> loggedResults = EnumSet.noneOf(EventResult.class);
  private final Runnable stopTask = this::abortWrites;
  private final AccessMonitor access;
  private final Runnable accessListener = this::failWritesIfDenied;

  /** Must be called on the loop. */
  EventWriter(
      ClientLoop loop,
      AccessMonitor access,
      IngestRouter router,
      int typeIndex,
      EventSchema schema,
      WriterOptions options) {
    this.loop = loop;
    this.router = router;
    this.options = options;
    fieldNames = schema.fields().stream().map(EventField::name).toList();
    stream = router.openStream(typeIndex, options.feed(), options.backfill(), new StreamListener());
    long feedMarkNs = options.manualFeed() ? Long.MIN_VALUE : StagingBuffer.CURRENT;
    staging = new StagingBuffer(loop.getLoop(), router, stream, fieldNames.size(), feedMarkNs);
    stream.setWatermark(staging::getWatermarkNs);
    loop.addStopTask(stopTask);
    this.access = access;
    access.addListener(accessListener);
  }

  private void setFilter(DelayedEventFilter filter) {
    NettyLoop executor = loop.getLoop();
    DelayedEventFilter adapter =
        (firstTag, siteIndex, resultHandler) ->
            filter.checkEvents(
                firstTag, siteIndex, tags -> executor.execute(() -> resultHandler.accept(tags)));
    executor.execute(() -> stream.setDelayedEventFilter(adapter));
  }

  /** Returns the names of the values in the {@code fields} argument of {@code write}. */
  public List<String> getFieldNames() {
    return fieldNames;
  }

  /**
   * Locates sources ahead of their events, and returns a number for each that spares {@link
   * #write(int, long, long, long, long[], long)} the look-up. The numbers hold for this client's
   * writers of the type, and follow a source that moves. Unknown ids get numbers too.
   */
  public int[] registerSources(List<String> ids) throws InterruptedException {
    int[] sources = new int[ids.size()];
    for (int start = 0; start < sources.length; start += REGISTER_STEP_COUNT) {
      List<String> step = ids.subList(start, Math.min(sources.length, start + REGISTER_STEP_COUNT));
      int[] numbers = loop.call(() -> stream.registerSources(step));
      System.arraycopy(numbers, 0, sources, start, numbers.length);
      loop.waitUntil(() -> !stream.isLocating(), LOCATE_TIMEOUT);
    }
    return sources;
  }

  /**
   * Writes an event of a registered source, without allocating.
   *
   * @param sequence {@link ActorSchema#NULL} if the timestamp serves as the sequence
   * @param fields in the order of {@link #getFieldNames}, {@link ActorSchema#NULL} where absent;
   *     copied
   * @param tag any number from 0 up, which is passed to the listener with the result
   */
  public void write(
      int source, long generation, long sequence, long timestampMs, long[] fields, long tag)
      throws InterruptedException {
    write(source, generation, sequence, timestampMs, ActorSchema.NULL, fields, tag);
  }

  /**
   * Like {@link #write(int, long, long, long, long[], long)}, with {@link Event#measuredMs}, which
   * may be {@link ActorSchema#NULL}.
   */
  public void write(
      int source,
      long generation,
      long sequence,
      long timestampMs,
      long measuredMs,
      long[] fields,
      long tag)
      throws InterruptedException {
    checkArguments(fields, tag);
    staging.addEvent(source, generation, sequence, timestampMs, measuredMs, fields, tag);
  }

  /** Like {@link #write(int, long, long, long, long[], long)}, for a source given by its id. */
  public void write(
      String id, long generation, long sequence, long timestampMs, long[] fields, long tag)
      throws InterruptedException {
    write(id, generation, sequence, timestampMs, ActorSchema.NULL, fields, tag);
  }

  /**
   * Like {@link #write(int, long, long, long, long, long[], long)}, for a source given by its id.
   */
  public void write(
      String id,
      long generation,
      long sequence,
      long timestampMs,
      long measuredMs,
      long[] fields,
      long tag)
      throws InterruptedException {
    checkArguments(fields, tag);
    staging.addEvent(id, generation, sequence, timestampMs, measuredMs, fields, tag);
  }

  /** Writes an event. Its future completes on the client's thread; the listener is not called. */
  public CompletableFuture<EventResult> send(Event event) throws InterruptedException {
    long[] fields = new long[fieldNames.size()];
    Arrays.fill(fields, ActorSchema.NULL);
    event.fields().forEach((name, value) -> fields[findField(name)] = value);
    long tag = nextFutureTag.getAndIncrement();
    CompletableFuture<EventResult> future = new CompletableFuture<>();
    futures.put(tag, future);
    try {
      staging.addEvent(
          event.sourceId(),
          event.generation(),
          event.sequence(),
          event.timestampMs(),
          event.measuredMs(),
          fields,
          tag);
    } catch (InterruptedException | RuntimeException exception) {
      futures.remove(tag);
      throw exception;
    }
    return future;
  }

  /**
   * Returns how many of this writer's saved events were not backfill, and did not become the newest
   * of their source. {@link ResultListener#onNotShown} names them.
   */
  public long getNotShownCount() {
    return notShownCount.get();
  }

  /** Waits until every event written before the call has its result; returns false on timeout. */
  public boolean flush(Duration timeout) throws InterruptedException {
    return loop.waitUntil(createFlushCondition(), timeout);
  }

  /** Returns whether every event written until now has its result, as a condition for the loop. */
  private BooleanSupplier createFlushCondition() {
    long writtenCount = staging.getWrittenCount();
    return new BooleanSupplier() {
      private long barrierNs = Long.MAX_VALUE;

      @Override
      public boolean getAsBoolean() {
        if (barrierNs == Long.MAX_VALUE && staging.transferEventsUpTo(writtenCount)) {
          barrierNs = loop.getLoop().getNowNs();
        }
        return stream.isClosed()
            || (barrierNs != Long.MAX_VALUE && stream.hasResultsUpTo(barrierNs));
      }
    };
  }

  /**
   * States whether the gateway has current events that it cannot write yet, or has lost its own
   * input. While it is behind, the views of its sources turn stale.
   */
  public void setBehind(boolean behind) {
    if (options.manualFeed()) {
      throw new IllegalStateException("a manual feed uses advanceFeed, not setBehind");
    }
    staging.setFeedMark(behind ? Long.MIN_VALUE : StagingBuffer.CURRENT);
  }

  /** Returns a mark of the present time, for {@link #advanceFeed}. */
  public static long createFeedMark() {
    return NettyLoop.readClockNs();
  }

  /**
   * For a manual feed: states that every current event which the gateway had when {@code mark} was
   * created has been written. Call it about every 100 ms.
   */
  public void advanceFeed(long mark) {
    if (!options.manualFeed() || mark > createFeedMark()) {
      throw new IllegalStateException(
          "advanceFeed needs withManualFeed and a mark from createFeedMark");
    }
    staging.setFeedMark(mark);
  }

  /**
   * Waits up to five seconds for pending events, gives the rest {@link
   * EventResult#OWNER_UNREACHABLE}, and ends the feed. An unnamed feed is retired; a named one is
   * lost until a writer resumes it.
   */
  @Override
  public void close() {
    if (closed.getAndSet(true)) {
      return;
    }
    staging.refuseEvents(CLOSED_REASON);
    loop.waitUninterruptibly(createFlushCondition(), CLOSE_TIMEOUT);
    loop.runStopTask(stopTask);
    waitForClosedFeeds(loop, router);
  }

  /**
   * Gives the owners time to retire the unnamed feeds of closed writers, before a process exits.
   */
  static void waitForClosedFeeds(ClientLoop loop, IngestRouter router) {
    loop.waitUninterruptibly(() -> !router.isClosingFeeds(), FEED_CLOSE_TIMEOUT);
  }

  /** Fails the futures and later writes. A listener gets a retryable result for each event. */
  private void failWritesIfDenied() {
    String error = access.getError();
    if (error != null) {
      staging.refuseEvents(error);
      futures
          .values()
          .forEach(future -> future.completeExceptionally(new IllegalStateException(error)));
      abortWrites();
    }
  }

  private void abortWrites() {
    access.removeListener(accessListener);
    staging.refuseEvents(CLOSED_REASON);
    List<Long> tags = new ArrayList<>();
    stream.close(tags::add);
    staging.discardEvents(tag -> {
      stream.reportDroppedEvents();
      tags.add(tag);
    });
    tags.forEach(
        tag -> reportResult(tag, EventResult.OWNER_UNREACHABLE, ResultListener.NO_PARTITION));
  }

  private final class StreamListener implements ResultListener {
    @Override
    public void onResult(long tag, EventResult result) {
      reportResult(tag, result, NO_PARTITION);
    }

    @Override
    public void onResult(long tag, EventResult result, int partitionId) {
      reportResult(tag, result, partitionId);
    }

    @Override
    public void onNotShown(long tag) {
      notShownCount.incrementAndGet();
      ResultListener listener = options.listener();
      if (tag >= 0 && listener != null) {
        try {
          listener.onNotShown(tag);
        } catch (Throwable exception) {
          LOGGER.error("the result listener failed in onNotShown for tag {}", tag, exception);
        }
      }
    }
  }

  private void reportResult(long tag, EventResult result, int partitionId) {
    ResultListener listener = options.listener();
    if (tag < 0) {
      CompletableFuture<EventResult> future = futures.remove(tag);
      if (future != null) {
        future.complete(result);
      }
    } else if (listener != null) {
      try {
        listener.onResult(tag, result, partitionId);
      } catch (Throwable exception) {
        LOGGER.error(
            "the result listener failed for tag {} with result {}", tag, result, exception);
      }
    } else if (!result.isAcknowledged() && loggedResults.add(result)) {
      LOGGER.warn(
          "the event with tag {} has the result {}; set a listener to see all results",
          tag,
          result);
    }
  }

  private int findField(String name) {
    int index = fieldNames.indexOf(name);
    if (index < 0) {
      throw new IllegalArgumentException(
          "events of type "
              + options.type()
              + " have no field '"
              + name
              + "'; they have "
              + fieldNames);
    }
    return index;
  }

  private void checkArguments(long[] fields, long tag) {
    if (fields.length != fieldNames.size() || tag < 0) {
      throw new IllegalArgumentException(
          "expected values for "
              + fieldNames
              + " and a tag of at least 0, got "
              + fields.length
              + " values and tag "
              + tag);
    }
  }
}
