package io.tieline.connectors;

import io.tieline.api.EventSchema;
import io.tieline.csv.CsvException;
import io.tieline.formats.EventReader;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.runtime.ControlCharacters;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts what a source does, and logs its rejections at a limited rate. */
final class SourceStatistics {
  private static final Logger LOGGER = LoggerFactory.getLogger(MessageSink.class);
  private static final long LOG_INTERVAL_NS = 1_000_000_000L;

  private final EventSchema schema;
  private final BacklogGaps backlogGaps = new BacklogGaps();
  private final Set<String> ignoredNames = new HashSet<>();
  private final AtomicLong messageCount = new AtomicLong();
  private final AtomicLong savedCount = new AtomicLong();
  private final AtomicLong duplicateCount = new AtomicLong();
  private final AtomicLong rejectedCount = new AtomicLong();
  private final AtomicLong missingCount = new AtomicLong();
  private final AtomicLong warningCount = new AtomicLong();
  private volatile long nextLogNs = System.nanoTime();

  SourceStatistics(EventSchema schema) {
    this.schema = schema;
  }

  SourceCounts getCounts() {
    return new SourceCounts(
        messageCount.get(),
        savedCount.get(),
        duplicateCount.get(),
        rejectedCount.get(),
        missingCount.get());
  }

  void recordMessage() {
    messageCount.incrementAndGet();
  }

  void recordAcknowledgement(EventResult result) {
    (result == EventResult.SAVED ? savedCount : duplicateCount).incrementAndGet();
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

  void reportGap(PendingEvent event) {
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

  void reportIgnoredName(String name) {
    if (ignoredNames.size() < EventReader.MAX_IGNORED_NAME_COUNT && ignoredNames.add(name)) {
      LOGGER.warn("ignoring the column {}", CsvException.quoteText(name));
    }
  }

  void recordRejection(Supplier<String> origin, String cause) {
    long count = rejectedCount.incrementAndGet();
    logWarning(() -> "rejection " + count + ": " + origin.get() + ": " + cause);
  }

  private void logWarning(Supplier<String> message) {
    if (warningCount.incrementAndGet() <= 10 || System.nanoTime() - nextLogNs >= 0) {
      nextLogNs = System.nanoTime() + LOG_INTERVAL_NS;
      LOGGER.warn("{}", ControlCharacters.replaceAll(message.get()));
    }
  }
}
