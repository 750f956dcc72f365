package io.tieline.cli.ingest;

import io.tieline.api.ActorSchema;
import io.tieline.client.EventWriter;
import io.tieline.client.TielineClient;
import io.tieline.client.WriterOptions;
import io.tieline.formats.EventErrors;
import io.tieline.formats.EventReader;
import io.tieline.formats.TagTable;
import io.tieline.protocol.ingest.EventResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Writes a file's events in windows. It waits for all results after a failure, or when one is three
 * windows late, so memory is bounded and a retry never falls far behind its successors. Once a wait
 * times out it stops waiting, so that the reachable owners still get their events.
 */
final class Upload {
  private static final int WINDOW_EVENT_COUNT = 100_000;
  private static final int MAX_LISTED_ERROR_COUNT = 1_000;
  private static final long RETRY_DELAY_MS = 100;

  /** An event that is not saved; {@code index} counts events from 0. */
  record EventError(long index, long line, String result, String reason, String message) {}

  /** {@code errors} is cut off after {@link #MAX_LISTED_ERROR_COUNT}. */
  record Result(
      long savedCount,
      long duplicateCount,
      long notShownCount,
      long rejectedCount,
      long retryCount,
      List<EventError> errors) {
    String formatSummary() {
      return String.format(
              "%d saved, %d duplicates, %d rejected", savedCount, duplicateCount, rejectedCount)
          + (notShownCount == 0 ? "" : String.format(", %d saved but not shown", notShownCount))
          + (retryCount == 0
              ? ""
              : String.format(", %d not known to be saved; run the command again", retryCount))
          + (errors.size() < rejectedCount + retryCount
              ? String.format(" (the first %d errors are listed)", errors.size())
              : "");
    }
  }

  private record Row(
      long index,
      long line,
      String id,
      long generation,
      long sequence,
      long timestampMs,
      long measuredMs,
      long[] fields) {}

  private record Failure(Row row, EventResult result) {}

  private final ActorSchema schema;
  private final Duration timeout;
  private final Consumer<String> errorPrinter;
  private final EventWriter writer;
  private final TagTable<Row> pendingRows = new TagTable<>();
  private final Queue<Failure> failures = new ConcurrentLinkedQueue<>();
  private final AtomicLong savedCount = new AtomicLong();
  private final AtomicLong duplicateCount = new AtomicLong();
  private final List<EventError> errors = new ArrayList<>();
  private long eventCount;
  private long rejectedCount;
  private long retryCount;
  private boolean retrying = true;

  Upload(
      TielineClient client,
      ActorSchema schema,
      boolean backfill,
      Duration timeout,
      Consumer<String> errorPrinter)
      throws InterruptedException {
    this.schema = schema;
    this.timeout = timeout;
    this.errorPrinter = errorPrinter;
    writer =
        client.openWriter(
            WriterOptions.forType(schema.name())
                .withoutFeed()
                .withBackfill(backfill)
                .withListener(this::recordResult));
  }

  /** Sends or rejects the reader's current event. */
  void addEvent(EventReader reader) throws InterruptedException {
    String error = reader.getError();
    if (error == null) {
      writeRow(
          new Row(
              eventCount,
              reader.getLineNumber(),
              reader.getId(),
              reader.getGeneration(),
              reader.getSequence(),
              reader.getTimestampMs(),
              reader.getMeasuredMs(),
              reader.getFields().clone()));
    } else {
      reportError(eventCount, reader.getLineNumber(), EventResult.INVALID_FIELD, error);
    }
    if (++eventCount % WINDOW_EVENT_COUNT == 0 && isBehind()) {
      waitForWindow();
    }
  }

  private boolean isBehind() {
    return !failures.isEmpty() || pendingRows.countEventsSinceOldest() > 3L * WINDOW_EVENT_COUNT;
  }

  Result finishUpload() throws InterruptedException {
    waitForWindow();
    retrying = false;
    writer.close();
    handleFailures();
    errors.sort(Comparator.comparingLong(EventError::index));
    return new Result(
        savedCount.get(),
        duplicateCount.get(),
        writer.getNotShownCount(),
        rejectedCount,
        retryCount,
        errors);
  }

  private void writeRow(Row row) throws InterruptedException {
    writer.write(
        row.id(),
        row.generation(),
        row.sequence(),
        row.timestampMs(),
        row.measuredMs(),
        row.fields(),
        pendingRows.addEvent(row));
  }

  private void recordResult(long tag, EventResult result) {
    Row row = pendingRows.removeEvent(tag);
    switch (result) {
      case SAVED -> savedCount.incrementAndGet();
      case DUPLICATE -> duplicateCount.incrementAndGet();
      default -> failures.add(new Failure(row, result));
    }
  }

  private void waitForWindow() throws InterruptedException {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    while (true) {
      retrying =
          retrying
              && System.nanoTime() < deadlineNs
              && writer.flush(Duration.ofNanos(deadlineNs - System.nanoTime()));
      if (!handleFailures()) {
        return;
      }
      Thread.sleep(RETRY_DELAY_MS);
    }
  }

  /** Reports or resends each failed event, and returns whether it resent any. */
  private boolean handleFailures() throws InterruptedException {
    List<Failure> batch = new ArrayList<>();
    for (Failure failure; (failure = failures.poll()) != null; ) {
      batch.add(failure);
    }
    batch.sort(Comparator.comparingLong(failure -> failure.row().index()));
    boolean resent = false;
    for (Failure failure : batch) {
      Row row = failure.row();
      if (retrying && failure.result().isRetryable()) {
        writeRow(row);
        resent = true;
      } else {
        reportError(
            row.index(),
            row.line(),
            failure.result(),
            EventErrors.describeResult(failure.result(), schema, row.id()));
      }
    }
    return resent;
  }

  private void reportError(long index, long line, EventResult result, String message) {
    if (result.isRetryable()) {
      retryCount++;
    } else {
      rejectedCount++;
    }
    if (errors.size() < MAX_LISTED_ERROR_COUNT) {
      EventError error =
          new EventError(
              index,
              line,
              result.isRetryable() ? "retry" : "rejected",
              EventErrors.getReason(result, schema),
              message);
      errors.add(error);
      errorPrinter.accept(line + ": " + error.reason() + ": " + message);
    }
  }
}
