package io.tieline.connectors;

import io.tieline.protocol.ingest.SiteProgress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * For each site, the offsets below which all events of its sources have results. An unreachable
 * site stops the committed offset, so the feeds of other processes read these from its metadata.
 *
 * <p>They hold for one topology revision, because a source with an unanswered event may move.
 */
final class SiteOffsets {
  /** The revision while a change is running, for which no offsets hold. */
  static final long UNSTABLE_REVISION = -1;

  private static final Pattern METADATA = Pattern.compile(" sites=([0-9a-f]+):([0-9,]+)");

  /** The default of the brokers' {@code offset.metadata.max.bytes}. */
  private static final int MAX_METADATA_LENGTH = 4_096;

  private static final class Site {
    Map<TopicPartition, Long> answeredOffsets = Map.of();

    /** The events below these offsets were accepted up to {@link #barrierNs}. */
    Map<TopicPartition, Long> pendingOffsets = Map.of();

    long barrierNs = Long.MIN_VALUE;
    long refusalNs = Long.MIN_VALUE;

    /** The last refusal that precedes {@link SiteOffsets#uncommittedOffsets}. */
    long uncommittedRefusalNs = Long.MIN_VALUE;

    /** The events that were refused up to this time have results. */
    long committedRefusalNs = Long.MIN_VALUE;
  }

  private final Supplier<Future<List<SiteProgress>>> progressReader;
  private final List<Site> sites = new ArrayList<>();
  private Future<List<SiteProgress>> progress = CompletableFuture.completedFuture(List.of());

  /** The events below these offsets were written before {@link #progress} was requested. */
  private Map<TopicPartition, Long> requestOffsets = Map.of();

  private Map<TopicPartition, Long> uncommittedOffsets = Map.of();
  private long revision = UNSTABLE_REVISION;

  SiteOffsets(Supplier<Future<List<SiteProgress>>> progressReader) {
    this.progressReader = progressReader;
  }

  /** {@code positions} are the offsets below which every record has been written. */
  void updateOffsets(Map<TopicPartition, Long> positions, long topologyRevision) {
    if (topologyRevision != revision) {
      revision = topologyRevision;
      discardOffsets();
    }
    if (!progress.isDone()) {
      return;
    }
    List<SiteProgress> results = progress.resultNow();
    for (int siteIndex = 0; siteIndex < results.size(); siteIndex++) {
      if (siteIndex == sites.size()) {
        sites.add(new Site());
      }
      updateSite(sites.get(siteIndex), results.get(siteIndex));
    }
    requestOffsets = Map.copyOf(positions);
    progress = progressReader.get();
  }

  private void updateSite(Site site, SiteProgress result) {
    site.refusalNs = result.refusalNs();
    if (site.refusalNs > site.committedRefusalNs) {
      // A refused event has left the client, and may wait in the topic for a replay.
      site.pendingOffsets = Map.of();
      return;
    }
    if (result.oldestNs() > site.barrierNs) {
      site.answeredOffsets =
          result.oldestNs() > result.nowNs() ? requestOffsets : site.pendingOffsets;
      site.pendingOffsets = requestOffsets;
      site.barrierNs = result.nowNs();
    }
  }

  /** Records that every event below {@code safeOffsets} has its result. */
  void recordSafeOffsets(
      Map<TopicPartition, OffsetAndMetadata> safeOffsets, Map<TopicPartition, Long> positions) {
    for (Map.Entry<TopicPartition, Long> uncommitted : uncommittedOffsets.entrySet()) {
      OffsetAndMetadata safe = safeOffsets.get(uncommitted.getKey());
      if (safe == null || safe.offset() < uncommitted.getValue()) {
        return;
      }
    }
    uncommittedOffsets = Map.copyOf(positions);
    for (Site site : sites) {
      site.committedRefusalNs = site.uncommittedRefusalNs;
      site.uncommittedRefusalNs = site.refusalNs;
    }
  }

  /** Call this when offsets that were read may denote other records from now on. */
  void discardOffsets() {
    progress = CompletableFuture.completedFuture(List.of());
    uncommittedOffsets = Map.of();
    for (Site site : sites) {
      site.answeredOffsets = Map.of();
      site.pendingOffsets = Map.of();
      site.uncommittedRefusalNs = site.committedRefusalNs;
    }
  }

  /** Returns {@code safe} with those offsets of {@code partition}, if any exceeds it. */
  OffsetAndMetadata appendMetadata(TopicPartition partition, OffsetAndMetadata safe) {
    List<Long> offsets =
        sites.stream().map(site -> site.answeredOffsets.getOrDefault(partition, 0L)).toList();
    String metadata =
        safe.metadata()
            + offsets.stream()
                .map(String::valueOf)
                .collect(Collectors.joining(",", " sites=" + Long.toHexString(revision) + ":", ""));
    return revision == UNSTABLE_REVISION
            || offsets.stream().allMatch(offset -> offset <= safe.offset())
            || metadata.length() > MAX_METADATA_LENGTH
        ? safe
        : new OffsetAndMetadata(safe.offset(), safe.leaderEpoch(), metadata);
  }

  /**
   * Returns the offsets in {@code metadata} by site index; none if they are of another revision.
   */
  static List<Long> parseOffsets(String metadata, long topologyRevision) {
    Matcher matcher = METADATA.matcher(metadata);
    return matcher.find() && matcher.group(1).equals(Long.toHexString(topologyRevision))
        ? Stream.of(matcher.group(2).split(",", -1)).map(Long::valueOf).toList()
        : List.of();
  }
}
