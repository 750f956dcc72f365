package io.tieline.engine.salvage;

import io.tieline.api.ActorSchema;
import io.tieline.engine.history.ReadingColumns;
import io.tieline.engine.partition.state.SourceAdditions;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.IngestReply;
import io.tieline.protocol.ingest.IngestRequest;
import io.tieline.protocol.ingest.IngestRouter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Sends readings of one source type as backfill, until each has a final result. Every attempt first
 * checks that a source is still the device that produced them.
 */
final class ChunkSender {
  private static final long ATTEMPT_TIMEOUT_NS = 5_000_000_000L;

  private final OwnerQueries owners;
  private final IngestRouter router;
  private final SalvageOptions options;
  private final int typeIndex;
  private final int fieldCount;
  private final Map<String, Long> rejectedCounts = new TreeMap<>();
  private List<SourceReadings> pendingSources;
  private long savedCount;
  private long duplicateCount;

  /** {@code sources} must not be empty. */
  ChunkSender(
      OwnerQueries owners,
      IngestRouter router,
      ClusterSettings settings,
      SalvageOptions options,
      List<SourceReadings> sources) {
    this.owners = owners;
    this.router = router;
    this.options = options;
    typeIndex = settings.findTypeIndex(sources.getFirst().address().type());
    fieldCount = Objects.requireNonNull(settings.schemas().get(typeIndex).events()).fields().size();
    pendingSources = sources;
  }

  SalvageReport getReport() {
    return new SalvageReport(savedCount, duplicateCount, Map.copyOf(rejectedCounts), List.of());
  }

  /** Fails with an {@link AdminException} if readings remain for another attempt. */
  CompletableFuture<Boolean> runAttempt() {
    List<String> ids = pendingSources.stream().map(source -> source.address().id()).toList();
    return owners
        .fetchStamps(typeIndex, ids)
        .thenCompose(stamps -> sendReadings(selectSources(stamps)))
        .thenApply(ignored -> {
          if (!pendingSources.isEmpty()) {
            throw new AdminException(
                "no owner has saved the readings of "
                    + pendingSources.getFirst().address()
                    + "; see 'tieline cluster status'");
          }
          return true;
        });
  }

  /** Returns the sources to send. Those without a stamp stay pending. */
  private List<SourceReadings> selectSources(Map<String, Long> stamps) {
    List<SourceReadings> candidates = pendingSources;
    List<SourceReadings> selected = new ArrayList<>();
    pendingSources = new ArrayList<>();
    for (SourceReadings source : candidates) {
      Long stamp = stamps.get(source.address().id());
      if (stamp == null) {
        pendingSources.add(source);
      } else if (stamp == OwnerQueries.UNKNOWN_SOURCE) {
        rejectSource(source, getReason(EventResult.UNKNOWN_SOURCE));
      } else if (SourceAdditions.isSameDevice(stamp, source.additionStamp())
          || options.includesReaddedSources()) {
        selected.add(source);
      } else {
        rejectSource(source, SalvageReport.FORMER_DEVICE);
      }
    }
    return selected;
  }

  /** A source that is absent from both histories has lost nothing. */
  private void rejectSource(SourceReadings source, String reason) {
    if (!source.departed()) {
      rejectedCounts.merge(reason, (long) source.rows().size(), Long::sum);
    }
  }

  private static String getReason(EventResult result) {
    return result.name().toLowerCase(Locale.ROOT);
  }

  private CompletableFuture<Boolean> sendReadings(List<SourceReadings> sources) {
    if (sources.isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }
    EventBuffer events = new EventBuffer(fieldCount);
    long[] fields = new long[fieldCount];
    for (SourceReadings source : sources) {
      for (long[] row : source.rows()) {
        Arrays.fill(fields, ActorSchema.NULL);
        int storedFieldCount = Math.min(fieldCount, row.length - ReadingColumns.FIRST_FIELD);
        System.arraycopy(row, ReadingColumns.FIRST_FIELD, fields, 0, storedFieldCount);
        events.addEvent(
            source.address().id(),
            row[ReadingColumns.GENERATION],
            row[ReadingColumns.SEQUENCE],
            row[ReadingColumns.TIMESTAMP],
            row[ReadingColumns.MEASURED],
            fields,
            0);
      }
    }
    CompletableFuture<IngestReply> reply = new CompletableFuture<>();
    router.submit(
        new IngestRequest(typeIndex, events, "", true, null, ATTEMPT_TIMEOUT_NS), reply::complete);
    return reply.thenApply(received -> {
      recordResults(sources, received);
      return true;
    });
  }

  private void recordResults(List<SourceReadings> sources, IngestReply reply) {
    int eventIndex = 0;
    for (SourceReadings source : sources) {
      List<long[]> remainingRows = new ArrayList<>();
      for (long[] row : source.rows()) {
        EventResult result = reply.getResult(eventIndex++);
        if (result.isSaved()) {
          savedCount++;
        } else if (result == EventResult.DUPLICATE) {
          duplicateCount++;
        } else if (result.isRetryable()) {
          remainingRows.add(row);
        } else {
          rejectedCounts.merge(getReason(result), 1L, Long::sum);
        }
      }
      if (!remainingRows.isEmpty()) {
        pendingSources.add(
            new SourceReadings(
                source.address(), source.additionStamp(), source.departed(), remainingRows));
      }
    }
  }
}
