package io.tieline.testkit.upgrade;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.IngestStream;
import io.tieline.protocol.link.Freshness;
import io.tieline.protocol.link.ViewSnapshot;
import io.tieline.protocol.link.ViewSubscription;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * A client whose methods run the simulation until they have a result. It checks that the versions
 * of each view that it has read increase, and that a version has one row.
 */
final class BlockingClient {
  static final long SECOND_NS = 1_000_000_000L;

  private final SimulatedCluster cluster;
  private final SimulatedClient client;
  private final IngestStream stream;
  private final List<CompletableFuture<EventResult>> results = new ArrayList<>();
  private final Map<String, ViewSubscription> subscriptions = new HashMap<>();
  private final Map<ActorAddress, ViewSnapshot> lastSnapshots = new HashMap<>();

  BlockingClient(SimulatedCluster cluster, String site) {
    this.cluster = cluster;
    client = cluster.addClient(site);
    cluster.waitUntil(
        "the client has a map", 10 * SECOND_NS, () -> client.getDirectory().getMap() != null);
    stream =
        client
            .getIngestRouter()
            .openStream(0, "", false, (tag, result) -> results.get((int) tag).complete(result));
  }

  /** Sends an event of type 0 without waiting. */
  CompletableFuture<EventResult> sendEvent(
      String id, long generation, long sequence, long timestampMs, long... fields) {
    EventBuffer events = new EventBuffer(fields.length);
    events.addEvent(id, generation, sequence, timestampMs, fields, results.size());
    results.add(new CompletableFuture<>());
    assertThat(stream.offer(events, 0)).isEqualTo(1);
    return results.getLast();
  }

  EventResult writeEvent(
      String id, long generation, long sequence, long timestampMs, long... fields) {
    return cluster.waitForResult(sendEvent(id, generation, sequence, timestampMs, fields));
  }

  long getWallClockMs() {
    return client.getLoop().getWallClockMs();
  }

  Freshness getFreshness(ViewSnapshot view) {
    return view.getFreshness(client.getLoop().getNowNs(), getWallClockMs());
  }

  ViewSnapshot readView(String address) {
    return waitForView(address, view -> true);
  }

  ViewSnapshot waitForView(String address, Predicate<ViewSnapshot> condition) {
    ViewSubscription subscription =
        subscriptions.computeIfAbsent(
            address,
            key -> client.getLinkClient().subscribe(ActorAddress.parse(key), this::checkUpdate));
    cluster.waitUntil(
        address + " has the expected value",
        30 * SECOND_NS,
        () -> subscription.getSnapshot() != null && condition.test(subscription.getSnapshot()));
    return requireNonNull(subscription.getSnapshot());
  }

  private void checkUpdate(ViewSubscription subscription) {
    ViewSnapshot view = subscription.getSnapshot();
    ViewSnapshot previous = view == null ? null : lastSnapshots.put(view.getAddress(), view);
    if (view != null && previous != null) {
      assertThat(view.getVersion()).as("%s", view).isGreaterThanOrEqualTo(previous.getVersion());
      if (view.getVersion() == previous.getVersion()) {
        assertThat(view.copyRow()).as("%s", view).isEqualTo(previous.copyRow());
      }
    }
  }
}
