package io.tieline.connectors.sink;

import io.tieline.client.internal.TopologyQueries;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.cluster.ViewPage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lists the views of each partition again after its site's topology has changed. A partition that
 * does not answer keeps its last list, and delays no other. One thread uses it.
 */
final class ViewLister {
  private static final long MIN_INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);

  /** A list that was read during a change can lack a view. */
  private static final long MAX_INTERVAL_NS = TimeUnit.MINUTES.toNanos(1);

  private static final class Listing {
    List<ViewPage.Entry> entries = List.of();
    @Nullable CompletableFuture<List<ViewPage.Entry>> request;
    boolean answered;
    long requestNs;
    long topologyVersion;
  }

  private final TopologyQueries queries;
  private final Map<Integer, Listing> listingsByPartition = new HashMap<>();

  ViewLister(TopologyQueries queries) {
    this.queries = queries;
  }

  /**
   * Starts the requests that are due, and passes each list that has arrived to {@code listener}.
   * Returns whether the result of {@link #listEntries} has changed.
   */
  boolean pollListings(ClusterMap map, long nowNs, Consumer<List<ViewPage.Entry>> listener) {
    boolean changed = listingsByPartition.keySet().removeIf(id -> map.findPartition(id) == null);
    for (SiteMap site : map.getSites()) {
      for (PartitionInfo partition : site.partitions()) {
        Listing listing = listingsByPartition.computeIfAbsent(partition.id(), id -> new Listing());
        CompletableFuture<List<ViewPage.Entry>> request = listing.request;
        long elapsedNs = nowNs - listing.requestNs;
        if (request != null && request.isCompletedExceptionally()) {
          listing.request = null;
          listing.requestNs = 0;
        } else if (request != null && request.isDone()) {
          listing.request = null;
          listing.answered = true;
          changed |= !request.resultNow().equals(listing.entries);
          listing.entries = request.resultNow();
          listener.accept(listing.entries);
        } else if (request == null
            && (listing.requestNs == 0
                || elapsedNs > MAX_INTERVAL_NS
                || (elapsedNs > MIN_INTERVAL_NS
                    && listing.topologyVersion != site.getStableVersion()))) {
          listing.requestNs = nowNs;
          listing.topologyVersion = site.getStableVersion();
          listing.request = readPages(partition.id(), new ArrayList<>());
        }
      }
    }
    return changed;
  }

  /** Returns whether every partition has answered at least once. */
  boolean isComplete() {
    return listingsByPartition.values().stream().allMatch(listing -> listing.answered);
  }

  List<ViewPage.Entry> listEntries() {
    return listingsByPartition.values().stream()
        .flatMap(listing -> listing.entries.stream())
        .toList();
  }

  private CompletableFuture<List<ViewPage.Entry>> readPages(
      int partitionId, List<ViewPage.Entry> entries) {
    return queries
        .listViews(partitionId, entries.size())
        .thenCompose(page -> {
          entries.addAll(page.entries());
          return page.hasMore()
              ? readPages(partitionId, entries)
              : CompletableFuture.completedFuture(entries);
        });
  }
}
