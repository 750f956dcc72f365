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
import io.tieline.protocol.ingest.EventResult;
import io.tieline.runtime.ControlCharacters;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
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

  private record PendingEvent(
      String id,
      long generation,
      long sequence,
      long timestampMs,
      long[] fields,
      boolean current,
      Delivery delivery,
      Supplier<String> origin) {}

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
  private final Queue<PendingEvent> refusedEvents = new ConcurrentLinkedQueue<>();
  private final AtomicLong messageCount = new AtomicLong();
  private final AtomicLong savedCount = new AtomicLong();
  private final AtomicLong duplicateCount = new AtomicLong();
  private final AtomicLong rejectedCount = new AtomicLong();
  private final AtomicLong missingCount = new AtomicLong();
  private final AtomicLong warningCount = new AtomicLong();
  private volatile long nextLogNs = System.nanoTime();

  /**
   * Opens the writers of {@code feed}.
   *
   * @param type the source type; empty for the cluster's only one
   * @param format {@code JSON} also accepts a single object
   */
  public MessageSink(TielineClient client, String type, EventFormat format, String feed)
      throws InterruptedException {
    this.client = client;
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
    writeEvents(payload, current, delivery, origin, this::reportGap);
  }

  /**
   * Writes a message again, as backfill. A replay has no order among partitions, so its gaps mean
   * nothing.
   */
  void replayMessage(byte[] payload, Delivery delivery, Supplier<String> origin)
      throws IOException, InterruptedException {
    writeEvents(payload, false, delivery, origin, event -> {});
  }

  private void writeEvents(
      byte[] payload,
      boolean current,
      Delivery delivery,
      Supplier<String> origin,
      Consumer<PendingEvent> observer)
      throws IOException, InterruptedException {
    long lineNumber = 1;
    try {
      EventReader reader = format.openMessageReader(payload, layout);
      while (reader.readEvent()) {
        lineNumber = reader.getLineNumber();
        String error = reader.getError();
        if (error == null) {
          delivery.addReference();
          PendingEvent event =
              new PendingEvent(
                  reader.getId(),
                  reader.getGeneration(),
                  reader.getSequence(),
                  reader.getTimestampMs(),
                  reader.getFields().clone(),
                  current,
                  delivery,
                  origin);
          observer.accept(event);
          writeEvent(event);
        } else {
          recordRejection(origin, "line " + lineNumber + ": " + error);
        }
      }
      reader.getIgnoredNames().forEach(this::reportIgnoredName);
    } catch (MalformedInputException exception) {
      for (long count = Math.max(1, countRowsAfter(payload, lineNumber)); count > 0; count--) {
        recordRejection(origin, String.valueOf(exception.getMessage()));
      }
    }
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
   * Writes again the events that the client's buffer refused, and returns whether there were none.
   * Until then the source must take no new messages, which bounds its memory during a long cut.
   */
  boolean resendRefusedEvents() throws InterruptedException {
    int count = refusedEvents.size();
    for (int index = 0; index < count; index++) {
      writeEvent(refusedEvents.remove());
    }
    if (count > 0) {
      flushWriters(Duration.ofMillis(200));
    }
    return count == 0;
  }

  /** States that every message which the broker had at {@code mark} has been written. */
  void advanceFeed(long mark) {
    if (refusedEvents.isEmpty()) {
      writer.advanceFeed(mark);
    }
  }

  void flushEvents() throws InterruptedException {
    flushWriters(FLUSH_TIMEOUT);
  }

  private void flushWriters(Duration timeout) throws InterruptedException {
    writer.flush(timeout);
    backfillWriter.flush(timeout);
  }

  private void onResult(long tag, EventResult result) {
    PendingEvent event = pendingEvents.removeEvent(tag);
    if (result.isRetryable()) {
      refusedEvents.add(event);
      return;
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
