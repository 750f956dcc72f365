package io.tieline.client.internal;

import io.tieline.protocol.cluster.ActorRemoval;
import io.tieline.protocol.cluster.PublishedVersion;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.wire.WireWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs one query of {@link ActorRemoval#LIST_METHOD}, on the client's loop.
 *
 * <p>A client that reaches both sides of a network partition can have topology versions that no
 * node has together. If the first node lacks one, each site's removals are listed separately: by
 * that node, or else by the site's catalog. For a site whose catalog does not answer, the first
 * node lists what the reachable archives have.
 */
final class RemovalLoader {
  record Query(
      List<Long> firstVersions,
      List<Long> lastVersions,
      List<PublishedVersion> observedVersions,
      boolean requiresLastVersions) {
    Query selectSite(int siteIndex, boolean requiresVersion) {
      List<Long> versions =
          IntStream.range(0, lastVersions.size())
              .mapToObj(index -> index == siteIndex ? lastVersions.get(index) : 0L)
              .toList();
      return new Query(firstVersions, versions, observedVersions, requiresVersion);
    }
  }

  private static final long TIMEOUT_NS = 20_000_000_000L;

  private final ControlClient control;
  private final Endpoint firstEndpoint;
  private final IntFunction<CompletableFuture<Optional<Endpoint>>> catalogFinder;

  /** {@code catalogFinder} takes a site index. */
  RemovalLoader(
      ControlClient control,
      Endpoint firstEndpoint,
      IntFunction<CompletableFuture<Optional<Endpoint>>> catalogFinder) {
    this.control = control;
    this.firstEndpoint = firstEndpoint;
    this.catalogFinder = catalogFinder;
  }

  CompletableFuture<List<ActorRemoval>> loadRemovals(Query query) {
    return askFirstNode(query, () -> loadEachSite(query));
  }

  /** Uses {@code fallback} if that node lacks a version of {@code query}. */
  private CompletableFuture<List<ActorRemoval>> askFirstNode(
      Query query, Supplier<CompletableFuture<List<ActorRemoval>>> fallback) {
    return readPages(firstEndpoint, query, new ArrayList<>())
        .exceptionallyCompose(failure ->
            String.valueOf(failure.getMessage()).contains(ActorRemoval.OUTDATED_MAP_FAILURE)
                ? fallback.get()
                : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<List<ActorRemoval>> loadEachSite(Query query) {
    CompletableFuture<List<ActorRemoval>> result = CompletableFuture.completedFuture(List.of());
    for (int siteIndex = 0; siteIndex < query.lastVersions().size(); siteIndex++) {
      if (query.lastVersions().get(siteIndex)
          > ActorRemoval.getVersion(query.firstVersions(), siteIndex)) {
        result =
            result.thenCombine(
                loadSite(query, siteIndex),
                (first, second) -> Stream.concat(first.stream(), second.stream()).toList());
      }
    }
    return result;
  }

  private CompletableFuture<List<ActorRemoval>> loadSite(Query query, int siteIndex) {
    return askFirstNode(
        query.selectSite(siteIndex, true),
        () ->
            catalogFinder
                .apply(siteIndex)
                .thenCompose(catalog ->
                    readPages(
                        catalog.orElse(firstEndpoint),
                        query.selectSite(siteIndex, catalog.isPresent()),
                        new ArrayList<>())));
  }

  /** Appends the remaining pages to {@code removals}, and returns that list. */
  private CompletableFuture<List<ActorRemoval>> readPages(
      Endpoint endpoint, Query query, List<ActorRemoval> removals) {
    CompletableFuture<Long> totalCount = new CompletableFuture<>();
    control.call(
        endpoint,
        ActorRemoval.LIST_METHOD,
        new WireWriter()
            .writeList(query.firstVersions(), WireWriter::writeVarLong)
            .writeList(query.lastVersions(), WireWriter::writeVarLong)
            .writeVarLong(removals.size())
            .writeList(query.observedVersions(), (writer, version) -> version.write(writer))
            .writeBoolean(query.requiresLastVersions()),
        TIMEOUT_NS,
        ControlCallback.of(
            reply -> {
              long count = removals.size() + reply.readVarLong();
              while (reply.hasRemaining()) {
                removals.add(ActorRemoval.read(reply));
              }
              totalCount.complete(count);
            },
            failure -> totalCount.completeExceptionally(new IOException(failure))));
    return totalCount.thenCompose(count ->
        removals.size() < count
            ? readPages(endpoint, query, removals)
            : CompletableFuture.completedFuture(removals));
  }
}
