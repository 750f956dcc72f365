package io.tieline.connectors.sink;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.client.Subscription;
import io.tieline.client.TielineClient;
import io.tieline.client.internal.TopologyQueries;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.ViewPage;
import io.tieline.protocol.link.ViewSubscription;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Subscribes to every view of some types, as the topology changes. A view is dropped only after
 * every site has confirmed its absence, so a split makes views stale and never removes them.
 *
 * <p>One thread calls {@link #refreshViews}, {@link #isListed} and {@link #listLinks}; any thread
 * may call the other methods.
 */
final class ViewMirror {
  /** The time between two calls of {@link #refreshViews}. */
  static final long REFRESH_INTERVAL_MS = 500;

  private static final Logger LOGGER = LoggerFactory.getLogger(ViewMirror.class);
  private static final long WARNING_INTERVAL_NS = TimeUnit.SECONDS.toNanos(10);

  /** {@code linksChanged} is whether {@link #listLinks} has another result. */
  record Changes(List<ActorAddress> removedViews, boolean linksChanged) {}

  private final TielineClient client;
  private final List<String> types;
  private final ViewLister lister;
  private final Map<ActorAddress, Subscription> subscriptions = new ConcurrentHashMap<>();
  private @Nullable ClusterMap listedMap;
  private long nextWarningNs = System.nanoTime();

  /** Empty {@code selectedTypes} select all view types. */
  ViewMirror(TielineClient client, List<String> selectedTypes) {
    this.client = client;
    List<String> viewTypes =
        client.getMap().getSettings().schemas().stream()
            .filter(schema -> !schema.isSource())
            .map(ActorSchema::name)
            .toList();
    if (!viewTypes.containsAll(selectedTypes)) {
      throw new IllegalArgumentException(
          "--view-types must list some of " + viewTypes + ", got " + selectedTypes);
    }
    types =
        viewTypes.stream()
            .filter(type -> selectedTypes.isEmpty() || selectedTypes.contains(type))
            .toList();
    lister = new ViewLister(TopologyQueries.forClient(client));
  }

  /** Returns the selected types, each after those that it can link. */
  List<String> getTypes() {
    return types;
  }

  Collection<Subscription> getSubscriptions() {
    return subscriptions.values();
  }

  @Nullable Subscription findSubscription(ActorAddress address) {
    return subscriptions.get(address);
  }

  /** Ignores a view of another type. One that does not exist is soon reported as removed. */
  void addView(ActorAddress address) {
    if (types.contains(address.type())) {
      subscriptions.computeIfAbsent(address, key -> client.subscribe(key, updated -> {}));
    }
  }

  /** Returns whether every partition has listed its views at least once. */
  boolean isListed() {
    return lister.isComplete();
  }

  List<ViewPage.Entry> listLinks() {
    return lister.listEntries();
  }

  /** Subscribes to new views, and drops removed ones. It does not block. */
  @SuppressWarnings("ReferenceEquality") // The client replaces its map at each change.
  Changes refreshViews() {
    long nowNs = System.nanoTime();
    ClusterMap map = client.getMap();
    if (map != listedMap) {
      listedMap = map;
      map.getSites().forEach(site -> site.pinnedViews().forEach(view -> addView(view.address())));
    }
    boolean linksChanged =
        lister.pollListings(map, nowNs, entries -> entries.forEach(entry -> addView(entry.view())));
    List<ActorAddress> removedViews = new ArrayList<>();
    for (Subscription subscription : subscriptions.values()) {
      String error = subscription.getError();
      if (subscription.getState() == ViewSubscription.State.NOT_FOUND) {
        subscription.close();
        subscriptions.remove(subscription.getAddress());
        removedViews.add(subscription.getAddress());
      } else if (error != null && nowNs - nextWarningNs >= 0) {
        nextWarningNs = nowNs + WARNING_INTERVAL_NS;
        LOGGER.warn("the cluster refuses to send {}: {}", subscription.getAddress(), error);
      }
    }
    return new Changes(removedViews, linksChanged);
  }
}
