package io.tieline.engine.salvage;

import io.tieline.engine.salvage.ReadingReceiver.SourceMatch;
import io.tieline.engine.topology.client.PartitionClient;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.cluster.Directory;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.runtime.wire.WireReader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Sends readings of one source type to their {@link ReadingReceiver}s, until each has a result. */
final class ChunkSender {
  private final PartitionClient partitions;
  private final Directory directory;
  private final SalvageOptions options;
  private final int typeIndex;
  private final int fieldCount;
  private final Map<String, Long> rejectedCounts = new TreeMap<>();
  private List<SourceReadings> pendingSources;
  private long savedCount;
  private long duplicateCount;
  private long blockedCount;

  /** {@code sources} must not be empty. */
  ChunkSender(
      PartitionClient partitions,
      Directory directory,
      SalvageOptions options,
      List<SourceReadings> sources) {
    this.partitions = partitions;
    this.directory = directory;
    this.options = options;
    ClusterSettings settings = Objects.requireNonNull(directory.getMap()).getSettings();
    typeIndex = settings.findTypeIndex(sources.getFirst().address().type());
    fieldCount = Objects.requireNonNull(settings.schemas().get(typeIndex).events()).fields().size();
    pendingSources = sources;
  }

  SalvageReport getReport() {
    return new SalvageReport(savedCount, duplicateCount, Map.copyOf(rejectedCounts), List.of());
  }

  /** Returns how many readings were skipped, because their look-ups wait for a lost segment. */
  long getBlockedCount() {
    return blockedCount;
  }

  /** Fails with an {@link AdminException} if readings remain for another attempt. */
  CompletableFuture<Boolean> runAttempt() {
    List<SourceReadings> sources = pendingSources;
    pendingSources = new ArrayList<>();
    return groupByPartition(sources)
        .thenCompose(groups ->
            AdminClient.collectResults(
                List.copyOf(groups.entrySet()),
                group -> sendReadings(group.getKey(), group.getValue())))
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

  /** Rejects the unknown sources, and leaves the unreachable ones pending. */
  private CompletableFuture<Map<Integer, List<SourceReadings>>> groupByPartition(
      List<SourceReadings> sources) {
    Map<Integer, List<SourceReadings>> groups = new TreeMap<>();
    CompletableFuture<Map<Integer, List<SourceReadings>>> result = new CompletableFuture<>();
    BitSet answeredIndices = new BitSet();
    directory.locate(
        typeIndex,
        sources.stream().map(source -> source.address().id()).toList(),
        (index, location) -> {
          SourceReadings source = sources.get(index);
          if (location == Directory.UNKNOWN) {
            rejectSource(source, getReason(EventResult.UNKNOWN_SOURCE));
          } else if (location == Directory.UNREACHABLE) {
            pendingSources.add(source);
          } else {
            groups
                .computeIfAbsent(Directory.getPartitionId(location), key -> new ArrayList<>())
                .add(source);
          }
          answeredIndices.set(index);
          if (answeredIndices.nextClearBit(0) == sources.size()) {
            result.complete(groups);
          }
        });
    return result;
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

  private CompletableFuture<Boolean> sendReadings(int partitionId, List<SourceReadings> sources) {
    return partitions
        .callOwnerOnce(
            partitionId,
            ReadingReceiver.METHOD,
            ReadingReceiver.encodeRequest(
                typeIndex, fieldCount, options.includesReaddedSources(), sources),
            reply -> recordReply(sources, reply))
        .exceptionally(failure -> pendingSources.addAll(sources));
  }

  private boolean recordReply(List<SourceReadings> sources, WireReader reply) {
    boolean hasUnacknowledgedLoss = reply.readBoolean();
    List<SourceReadings> submittedSources = new ArrayList<>();
    for (SourceReadings source : sources) {
      switch (reply.readEnum(SourceMatch.values())) {
        case SAME_DEVICE -> submittedSources.add(source);
        case FORMER_DEVICE -> rejectSource(source, SalvageReport.FORMER_DEVICE);
        case ABSENT -> pendingSources.add(source);
      }
    }
    List<SourceReadings> remainingSources = new ArrayList<>();
    submittedSources.forEach(source -> recordResults(source, reply, remainingSources));
    // Retrying until the timeout would end the pass before the readings that need no lost segment.
    if (hasUnacknowledgedLoss && countRows(remainingSources) == countRows(submittedSources)) {
      blockedCount += countRows(remainingSources);
    } else {
      pendingSources.addAll(remainingSources);
    }
    return true;
  }

  private static long countRows(List<SourceReadings> sources) {
    return sources.stream().mapToLong(source -> source.rows().size()).sum();
  }

  private void recordResults(
      SourceReadings source, WireReader reply, List<SourceReadings> remainingSources) {
    EventResult[] results = EventResult.values();
    List<long[]> remainingRows = new ArrayList<>();
    for (long[] row : source.rows()) {
      EventResult result = reply.readEnum(results);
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
      remainingSources.add(
          new SourceReadings(
              source.address(), source.additionStamp(), source.departed(), remainingRows));
    }
  }
}
