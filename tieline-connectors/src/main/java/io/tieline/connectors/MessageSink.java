package io.tieline.connectors;

import io.tieline.api.ActorSchema;
import io.tieline.api.EventSchema;
import io.tieline.client.EventWriter;
import io.tieline.client.TielineClient;
import io.tieline.client.WriterOptions;
import io.tieline.csv.CsvException;
import io.tieline.formats.EventFormat;
import io.tieline.formats.EventLayout;
import io.tieline.formats.EventReader;
import io.tieline.formats.MalformedInputException;
import io.tieline.formats.TagTable;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.cluster.SiteEpoch;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.runtime.ControlCharacters;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Parses broker messages and writes their events until each is saved, a duplicate or rejected. One
 * thread uses it; results arrive on the client's thread.
 */
public final class MessageSink implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(MessageSink.class);
  private static final long LOG_INTERVAL_NS = 1_000_000_000L;
  private static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration RESEND_INTERVAL = Duration.ofMillis(100);

  /** A refused event takes about a tenth of this. */
  private static final int HEAP_BYTES_PER_REFUSED_EVENT = 2_048;

  private final String feed;
  private final EventSchema schema;
  private final EventLayout layout;
  private final EventFormat format;
  private final ClusterSettings settings;
  private final TielineClient client;
  private final EventWriter writer;
  private final EventWriter backfillWriter;
  private final BacklogGaps backlogGaps = new BacklogGaps();
  private final Set<String> ignoredNames = new HashSet<>();

  private final TagTable<PendingEvent> pendingEvents = new TagTable<>();
  private final RefusedEvents refusedEvents =
      new RefusedEvents(
          Math.clamp(
              Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_REFUSED_EVENT,
              1,
              Integer.MAX_VALUE));
  private final AtomicLong pendingBacklogCount = new AtomicLong();
  private final AtomicLong messageCount = new AtomicLong();
  private final AtomicLong savedCount = new AtomicLong();
  private final AtomicLong duplicateCount = new AtomicLong();
  private final AtomicLong rejectedCount = new AtomicLong();
  private final AtomicLong missingCount = new AtomicLong();
  private final AtomicLong warningCount = new AtomicLong();
  private volatile long nextLogNs = System.nanoTime();

  /** When an event of a backlog was last written or answered. */
  private volatile long backlogProgressNs;

  private long nextEventNumber;
  private long nextResendNs = System.nanoTime();
  private long requestedFeedMark = Long.MIN_VALUE;
  private boolean paused;

  /**
   * Opens the writers of {@code feed}.
   *
   * @param type the source type; empty for the cluster's only one
   * @param format {@code JSON} also accepts a single object
   */
  public MessageSink(TielineClient client, String type, EventFormat format, String feed)
      throws InterruptedException {
    this.client = client;
    this.feed = feed;
    settings = client.getMap().getSettings();
    ActorSchema sourceType = settings.selectSourceType(type);
    schema = Objects.requireNonNull(sourceType.events());
    layout = new EventLayout(schema);
    this.format = format;
    WriterOptions options = WriterOptions.forType(sourceType.name()).withListener(this::onResult);
    writer = client.openWriter(options.withManualFeed(feed));
    backfillWriter = client.openWriter(options.withFeed(feed).withBackfill(true));
  }

  public ClusterSettings getSettings() {
    return settings;
  }

  /** Returns the latest intervals whose acknowledged events some site has lost. */
  List<SiteEpoch.Loss> listLosses() {
    return client.getMap().getSites().stream()
        .flatMap(site -> site.epoch().losses().stream())
        .toList();
  }

  String getFeed() {
    return feed;
  }

  /** Returns a number from 0 up that differs after a topology change has started or finished. */
  long getTopologyRevision() {
    long revision = 0;
    for (SiteMap site : client.getMap().getSites()) {
      revision =
          1_000_003 * revision + 2 * site.topologyVersion() + (site.topologyStable() ? 1 : 0);
    }
    return revision & Long.MAX_VALUE;
  }

  public SourceCounts getCounts() {
    return new SourceCounts(
        messageCount.get(),
        savedCount.get(),
        duplicateCount.get(),
        rejectedCount.get(),
        missingCount.get());
  }

  /**
   * Writes a message's events, as backfill unless {@code current}. {@code origin} names the message
   * in the log.
   */
  void writeMessage(byte[] payload, boolean current, Delivery delivery, Supplier<String> origin)
      throws IOException, InterruptedException {
    messageCount.incrementAndGet();
    writeEvents(payload, current, delivery, origin, id -> true);
  }

  /** Counts the events of a message that cannot be read. */
  void rejectMessage(long eventCount, Supplier<String> origin, String cause) {
    messageCount.incrementAndGet();
    rejectedCount.addAndGet(eventCount);
    LOGGER.warn(
        "rejecting {} events: {}: {}",
        eventCount,
        ControlCharacters.replaceAll(origin.get()),
        cause);
  }

  /** Writes a message's events of {@code ids} again, as backfill. */
  void replayMessage(byte[] payload, IdFilter ids, Delivery delivery, Supplier<String> origin)
      throws IOException, InterruptedException {
    writeEvents(payload, false, delivery, origin, ids::mayContain);
  }

  private void writeEvents(
      byte[] payload,
      boolean current,
      Delivery delivery,
      Supplier<String> origin,
      Predicate<String> idFilter)
      throws IOException, InterruptedException {
    long lineNumber = 1;
    try {
      EventReader reader = format.openMessageReader(payload, layout);
      while (reader.readEvent()) {
        lineNumber = reader.getLineNumber();
        String error = reader.getError();
        String id = reader.getId();
        if (error != null) {
          rejectInvalidEvent(delivery, origin, "line " + lineNumber + ": " + error);
        } else if (idFilter.test(id)) {
          addEvent(
              new PendingEvent(
                  nextEventNumber++,
                  id,
                  reader.getGeneration(),
                  reader.getSequence(),
                  reader.getTimestampMs(),
                  reader.getFields().clone(),
                  current,
                  delivery,
                  origin));
        }
      }
      reader.getIgnoredNames().forEach(this::reportIgnoredName);
    } catch (MalformedInputException exception) {
      for (long count = Math.max(1, countRowsAfter(payload, lineNumber)); count > 0; count--) {
        rejectInvalidEvent(delivery, origin, String.valueOf(exception.getMessage()));
      }
    }
  }

  /** The invalid events of a replayed message were counted when it was first read. */
  private void rejectInvalidEvent(Delivery delivery, Supplier<String> origin, String cause) {
    if (!delivery.isReplay()) {
      recordRejection(origin, cause);
    }
  }

  private void addEvent(PendingEvent event) throws InterruptedException {
    Delivery delivery = event.delivery();
    delivery.addReference();
    // Kafka reports deleted records itself, and has no order among partitions.
    if (!delivery.isReplay() && delivery.deferralListener == null) {
      reportGap(event);
    }
    writeEvent(event);
  }

  private void reportGap(PendingEvent event) {
    long count =
        backlogGaps.recordEvent(event.id(), event.generation(), event.sequence(), event.current());
    if (count > 0) {
      missingCount.addAndGet(count);
      logWarning(() ->
          "%s: %s %s lacks %d sequences below %d; the broker may have dropped them from a full queue"
              .formatted(
                  event.origin().get(),
                  schema.idField(),
                  CsvException.quoteText(event.id()),
                  count,
                  event.sequence()));
    }
  }

  private void reportIgnoredName(String name) {
    if (ignoredNames.size() < EventReader.MAX_IGNORED_NAME_COUNT && ignoredNames.add(name)) {
      LOGGER.warn("ignoring the column {}", CsvException.quoteText(name));
    }
  }

  private static long countRowsAfter(byte[] payload, long lineNumber) {
    return new String(payload, StandardCharsets.ISO_8859_1)
        .lines()
        .skip(lineNumber)
        .filter(line -> !line.trim().isEmpty())
        .count();
  }

  private void writeEvent(PendingEvent event) throws InterruptedException {
    if (event.isFromBacklog()) {
      backlogProgressNs = System.nanoTime();
      pendingBacklogCount.incrementAndGet();
    }
    (event.current() ? writer : backfillWriter)
        .write(
            event.id(),
            event.generation(),
            event.sequence(),
            event.timestampMs(),
            event.fields(),
            pendingEvents.addEvent(event));
  }

  /**
   * Writes again the events that the client's buffer refused, if that is due. Returns whether the
   * source may take new messages, which bounds its memory during a long cut.
   */
  boolean resendRefusedEvents() throws InterruptedException {
    long startNs = System.nanoTime();
    if (startNs - nextResendNs >= 0) {
      // Resent events may be refused again, so a pause lasts until the next resend.
      paused = refusedEvents.isFull();
      for (PendingEvent event : refusedEvents.removeEvents()) {
        writeEvent(event);
      }
      if (!paused) {
        writer.advanceFeed(requestedFeedMark);
      }
      long endNs = System.nanoTime();
      nextResendNs = endNs + Math.max(RESEND_INTERVAL.toNanos(), endNs - startNs);
    }
    return !paused && !refusedEvents.isFull();
  }

  /**
   * States that every message which the broker had at {@code mark} has been written. The client
   * does not hold a feed back for backfill, so this does for a backlog, unless that has been
   * stalled for so long that its meters are silent.
   */
  void advanceFeed(long mark) {
    if (pendingBacklogCount.get() > 0
        && System.nanoTime() - backlogProgressNs
            < TimeUnit.MILLISECONDS.toNanos(settings.silentAfterMs())) {
      return;
    }
    requestedFeedMark = mark;
    if (refusedEvents.isEmpty()) {
      writer.advanceFeed(mark);
    }
  }

  void flushEvents() throws InterruptedException {
    writer.flush(FLUSH_TIMEOUT);
    backfillWriter.flush(FLUSH_TIMEOUT);
  }

  private void onResult(long tag, EventResult result) {
    PendingEvent event = pendingEvents.removeEvent(tag);
    if (event.isFromBacklog()) {
      backlogProgressNs = System.nanoTime();
      pendingBacklogCount.decrementAndGet();
    }
    if (result.isRetryable()) {
      refusedEvents.addEvent(event);
      return;
    }
    IdFilter unknownIds = event.delivery().unknownIds;
    if (unknownIds != null && result == EventResult.UNKNOWN_SOURCE) {
      unknownIds.addId(event.id());
    }
    if (result.isAcknowledged()) {
      (result == EventResult.SAVED ? savedCount : duplicateCount).incrementAndGet();
    } else {
      recordRejection(
          event.origin(),
          schema.idField()
              + " "
              + CsvException.quoteText(event.id())
              + ": "
              + result.name().toLowerCase(Locale.ROOT));
    }
    event.delivery().removeReference();
  }

  private void recordRejection(Supplier<String> origin, String cause) {
    long count = rejectedCount.incrementAndGet();
    logWarning(() -> "rejection " + count + ": " + origin.get() + ": " + cause);
  }

  private void logWarning(Supplier<String> message) {
    if (warningCount.incrementAndGet() <= 10 || System.nanoTime() - nextLogNs >= 0) {
      nextLogNs = System.nanoTime() + LOG_INTERVAL_NS;
      LOGGER.warn("{}", ControlCharacters.replaceAll(message.get()));
    }
  }

  @Override
  public void close() {
    backfillWriter.close();
    writer.close();
  }
}
