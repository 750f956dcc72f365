package io.tieline.connectors;

import io.tieline.protocol.cluster.ActorRemoval;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the waiting events that were received before their source was added again. They are the
 * former device's, and the source must start empty. Thread-safe.
 */
final class ReaddedSources {
  /** Tests a source's id, and the proof of one of its events. */
  interface ObsoleteFilter extends BiPredicate<String, ReceiptProof> {
    ObsoleteFilter NONE = (id, proof) -> false;
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(ReaddedSources.class);

  private final Supplier<List<Long>> mapVersionsSupplier;
  private final Function<List<Long>, CompletableFuture<List<ActorRemoval>>> removalReader;
  private final ReceiptProver prover;
  private List<Long> queriedVersions = List.of();
  private @Nullable CompletableFuture<ObsoleteFilter> query;
  private boolean failureLogged;
  private List<CompletableFuture<Long>> catalogVersions = List.of();
  private boolean hasCurrentMap;

  /** {@code removalReader} lists the recent removals up to its topology versions, by site index. */
  ReaddedSources(
      Supplier<List<Long>> mapVersionsSupplier,
      Function<List<Long>, CompletableFuture<List<ActorRemoval>>> removalReader,
      ReceiptProver prover) {
    this.mapVersionsSupplier = mapVersionsSupplier;
    this.removalReader = removalReader;
    this.prover = prover;
  }

  /**
   * Returns the filter for a source that a look-up has just found in the site, and whose oldest
   * event has {@code proof}. The map may not show its addition yet. Repeats a failed query.
   */
  CompletableFuture<ObsoleteFilter> loadFilter(ReceiptProof proof, int siteIndex) {
    CompletableFuture<ObsoleteFilter> result = new CompletableFuture<>();
    completeFilter(proof, siteIndex, false, result);
    return result;
  }

  /**
   * A retry asks only for the removals of {@code siteIndex}. During a cut, this client's map can
   * combine versions that no node has together.
   */
  @SuppressWarnings("FutureReturnValueIgnored")
  private void completeFilter(
      ReceiptProof proof,
      int siteIndex,
      boolean isRetry,
      CompletableFuture<ObsoleteFilter> result) {
    prover
        .readVersion(siteIndex)
        .thenCompose(version -> {
          if (!proof.mayPrecede(version)) {
            return CompletableFuture.completedFuture(ObsoleteFilter.NONE);
          }
          List<Long> versions = new ArrayList<>(mapVersionsSupplier.get());
          if (isRetry) {
            Collections.fill(versions, 0L);
          }
          versions.set(siteIndex, version);
          return queryFilter(versions);
        })
        .whenComplete((filter, failure) -> {
          if (failure == null) {
            result.complete(filter);
          } else {
            completeFilter(proof, siteIndex, true, result);
          }
        });
  }

  /**
   * Returns the filter for {@code proof} as of the map, or null while the cluster is being asked.
   */
  @Nullable ObsoleteFilter pollFilter(ReceiptProof proof) {
    List<Long> versions = mapVersionsSupplier.get();
    if (!proof.mayPrecede(Collections.max(versions))) {
      return ObsoleteFilter.NONE;
    }
    CompletableFuture<ObsoleteFilter> filter = queryFilter(versions);
    return filter.state() == Future.State.SUCCESS ? filter.resultNow() : null;
  }

  /**
   * Like {@link #pollFilter}, but returns null until the map has once had every version that the
   * catalogs report. A stored event may precede an addition from just before this process started.
   */
  synchronized @Nullable ObsoleteFilter pollReplayFilter(ReceiptProof proof) {
    if (!hasCurrentMap) {
      List<Long> versions = mapVersionsSupplier.get();
      if (catalogVersions.isEmpty()) {
        catalogVersions =
            IntStream.range(0, versions.size()).mapToObj(prover::readVersion).toList();
      }
      if (catalogVersions.stream().allMatch(CompletableFuture::isDone)) {
        hasCurrentMap =
            IntStream.range(0, versions.size())
                .allMatch(index -> versions.get(index) >= catalogVersions.get(index).resultNow());
        catalogVersions = List.of();
      }
    }
    return hasCurrentMap ? pollFilter(proof) : null;
  }

  private synchronized CompletableFuture<ObsoleteFilter> queryFilter(List<Long> versions) {
    if (query != null && query.isDone()) {
      if (query.isCompletedExceptionally() && !failureLogged) {
        LOGGER.warn(
            "delayed events wait until the cluster lists its removed sources: {}",
            query.exceptionNow().getMessage());
      }
      failureLogged = query.isCompletedExceptionally();
    }
    if (query == null || query.isCompletedExceptionally() || exceedsQueriedVersions(versions)) {
      queriedVersions = versions;
      query = removalReader.apply(versions).thenApply(ReaddedSources::createFilter);
    }
    return query;
  }

  private boolean exceedsQueriedVersions(List<Long> versions) {
    return IntStream.range(0, versions.size())
        .anyMatch(index -> versions.get(index) > ActorRemoval.getVersion(queriedVersions, index));
  }

  private static ObsoleteFilter createFilter(List<ActorRemoval> removals) {
    Map<String, List<ActorRemoval>> removalsById =
        removals.stream().collect(Collectors.groupingBy(removal -> removal.address().id()));
    return (id, proof) ->
        removalsById.getOrDefault(id, List.of()).stream()
            .anyMatch(removal -> proof.precedes(removal.nextAddition()));
  }
}
