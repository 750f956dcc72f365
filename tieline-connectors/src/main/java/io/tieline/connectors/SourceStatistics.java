package io.tieline.connectors;

import io.tieline.api.EventSchema;
import io.tieline.csv.CsvException;
import io.tieline.formats.EventReader;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.SourceReport.Warning;
import io.tieline.runtime.ControlCharacters;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts what a source does, reports it to the cluster, and logs it at a limited rate. */
final class SourceStatistics {
  private static final Logger LOGGER = LoggerFactory.getLogger(MessageSink.class);
  private static final long LOG_INTERVAL_NS = 1_000_000_000L;
  private static final long CONDITION_LOG_INTERVAL_NS = 10_000_000_000L;
  private static final int UNLIMITED_LINE_COUNT = 10;

  /** Passes its first lines, and then one per interval. */
  private static final class LogLimiter {
    private final long intervalNs;
    private long remainingLineCount;
    private long nextLogNs = System.nanoTime();

    LogLimiter(int unlimitedLineCount, long intervalNs) {
      remainingLineCount = unlimitedLineCount;
      this.intervalNs = intervalNs;
    }

    synchronized void logWarning(Supplier<String> message) {
      if (remainingLineCount-- > 0 || System.nanoTime() - nextLogNs >= 0) {
        nextLogNs = System.nanoTime() + intervalNs;
        LOGGER.warn("{}", ControlCharacters.replaceAll(message.get()));
      }
    }
  }

  private final EventSchema schema;
  private final SourceReporter reporter;
  private final LogLimiter rejectionLog = new LogLimiter(UNLIMITED_LINE_COUNT, LOG_INTERVAL_NS);
  private final LogLimiter mappingLog = new LogLimiter(1, LOG_INTERVAL_NS);
  private final Map<Warning, LogLimiter> warningLogs = new ConcurrentHashMap<>();
  private final BacklogGaps backlogGaps = new BacklogGaps();
  private final Set<String> ignoredNames = new HashSet<>();
  private final AtomicLong messageCount = new AtomicLong();
  private final AtomicLong savedCount = new AtomicLong();
  private final AtomicLong duplicateCount = new AtomicLong();
  private final AtomicLong rejectedCount = new AtomicLong();
  private final AtomicLong missingCount = new AtomicLong();

  SourceStatistics(EventSchema schema, SourceReporter reporter) {
    this.reporter = reporter;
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
    reporter.countRejections(EventResult.INVALID_FIELD, eventCount);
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
      recordWarning(
          Warning.SKIPPED_SEQUENCE,
          count,
          () ->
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

  void reportMappingWarning(Supplier<String> origin, String warning) {
    mappingLog.logWarning(() -> origin.get() + ": saving an event without a field: " + warning);
  }

  void recordRejection(EventResult result, Supplier<String> origin, String cause) {
    long count = rejectedCount.incrementAndGet();
    reporter.countRejections(result, 1);
    rejectionLog.logWarning(() -> "rejection " + count + ": " + origin.get() + ": " + cause);
  }

  void recordWarning(Warning warning, long count, Supplier<String> message) {
    reporter.countWarnings(warning, count);
    warningLogs.computeIfAbsent(warning, SourceStatistics::createWarningLog).logWarning(message);
  }

  /** A lasting condition has the same text for each message, so it is logged less often. */
  private static LogLimiter createWarningLog(Warning warning) {
    return warning == Warning.QUEUE_LIMIT || warning == Warning.QOS_0
        ? new LogLimiter(1, CONDITION_LOG_INTERVAL_NS)
        : new LogLimiter(UNLIMITED_LINE_COUNT, LOG_INTERVAL_NS);
  }
}
