package io.tieline.testkit.ingest;

import static io.tieline.api.ActorSchema.NULL;
import static io.tieline.testkit.ingest.ScriptedCluster.MS;
import static java.util.Objects.requireNonNull;

import io.tieline.api.ActorAddress;
import io.tieline.engine.node.Node;
import io.tieline.engine.partition.explain.FeedAdministration;
import io.tieline.engine.partition.explain.FeedSummary;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.Transformer;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.FeedToken;
import io.tieline.protocol.ingest.IngestReply;
import io.tieline.protocol.ingest.IngestRequest;
import io.tieline.protocol.ingest.IngestStream;
import io.tieline.protocol.link.Freshness;
import io.tieline.protocol.link.ViewSubscription;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A simulated region of 20 transformers, T0 to T11 in site a and the rest in site b. Transformer Tn
 * has the meter Mn, which is 5% of the region.
 */
final class FeedFixture {
  static final int METER_COUNT = 20;

  final SimulatedCluster cluster =
      SimulatedCluster.start(
          1,
          GridGraph.build(
              new Topology(
                  IntStream.range(0, METER_COUNT)
                      .mapToObj(FeedFixture::createTransformer)
                      .toList())));

  private final Map<String, SimulatedClient> readers = new HashMap<>();
  private final Map<String, ViewSubscription> subscriptions = new HashMap<>();
  private long sequence;

  private static Transformer createTransformer(int index) {
    String site = index < 12 ? "a" : "b";
    return new Transformer("T" + index, "S-" + site, "R", site, 400_000, List.of("M" + index));
  }

  /** Starts a feed in the site of {@code fromMeter} that writes every 500 ms until it is closed. */
  IngestStream startFeed(String name, int fromMeter, int toMeter) {
    return startFeed(cluster.addClient(fromMeter < 12 ? "a" : "b"), name, fromMeter, toMeter);
  }

  IngestStream startFeed(SimulatedClient client, String name, int fromMeter, int toMeter) {
    cluster.waitUntil("the map", 5_000 * MS, () -> client.getDirectory().getMap() != null);
    IngestStream stream = client.getIngestRouter().openStream(0, name, false, (tag, result) -> {});
    writePeriodically(stream, fromMeter, toMeter);
    return stream;
  }

  private void writePeriodically(IngestStream stream, int fromMeter, int toMeter) {
    if (!stream.isClosed()) {
      stream.offer(createEvents(fromMeter, toMeter), 0);
      cluster.getWorld().schedule(500 * MS, () -> writePeriodically(stream, fromMeter, toMeter));
    }
  }

  EventBuffer createEvents(int fromMeter, int toMeter) {
    EventBuffer events = new EventBuffer(3);
    sequence++;
    for (int meter = fromMeter; meter < toMeter; meter++) {
      events.addEvent("M" + meter, 0, sequence, getWallClockMs(), new long[] {100, NULL, NULL}, 0);
    }
    return events;
  }

  /** Posts one reading of {@code meter} as an HTTP gateway would, and returns the reply's token. */
  @Nullable FeedToken postReading(
      String feed, int meter, boolean backfill, @Nullable FeedToken token) {
    return postEvents(feed, createEvents(meter, meter + 1), backfill, token);
  }

  EventBuffer createLastGasp(int meter) {
    EventBuffer events = new EventBuffer(3);
    events.addEvent("M" + meter, 0, ++sequence, getWallClockMs(), new long[] {0, 0, NULL}, 0);
    return events;
  }

  List<FeedSummary> listFeeds() {
    CompletableFuture<FeedAdministration.Report> report = new CompletableFuture<>();
    new FeedAdministration(getNode().getControlClient())
        .listFeeds(cluster.getNewestMap("a"), report::complete);
    return cluster.waitForResult(report).feeds();
  }

  @Nullable FeedToken postEvents(
      String feed, EventBuffer events, boolean backfill, @Nullable FeedToken token) {
    CompletableFuture<IngestReply> reply = new CompletableFuture<>();
    IngestRequest request = new IngestRequest(0, events, feed, backfill, token, 1_100 * MS);
    getNode().getIngestRouter().submit(request, reply::complete);
    return cluster.waitForResult(reply).feedToken();
  }

  Node getNode() {
    return cluster.listNodes("a").getFirst().getNode();
  }

  long getWallClockMs() {
    return readers.computeIfAbsent("a", cluster::addClient).getLoop().getWallClockMs();
  }

  /** Returns the subscription of the reader in {@code site}, once it has a copy. */
  ViewSubscription getSubscription(String site, String view) {
    SimulatedClient reader = readers.computeIfAbsent(site, cluster::addClient);
    ViewSubscription subscription =
        subscriptions.computeIfAbsent(
            site + " " + view,
            key -> reader.getLinkClient().subscribe(ActorAddress.parse(view), updated -> {}));
    cluster.waitUntil("a copy", 5_000 * MS, () -> subscription.getSnapshot() != null);
    return subscription;
  }

  Freshness readFreshness(String site, String view) {
    ViewSubscription subscription = getSubscription(site, view);
    SimulatedClient reader = requireNonNull(readers.get(site));
    return requireNonNull(subscription.getSnapshot())
        .getFreshness(reader.getLoop().getNowNs(), reader.getLoop().getWallClockMs());
  }

  /** Hands the partition of {@code view} to another node of {@code site}. */
  void transferOwnership(String site, String view) {
    int partitionId = cluster.locatePartition(ActorAddress.parse(view));
    SimulatedNode owner = requireNonNull(cluster.findOwner(partitionId));
    SimulatedNode successor =
        cluster.listNodes(site).stream().filter(node -> node != owner).findFirst().orElseThrow();
    requireNonNull(owner.getNode().getReplicationHost().findReplica(partitionId))
        .transferLeadership(successor.getName());
  }

  SimulatedNode getOwner(String view) {
    return requireNonNull(cluster.findOwner(cluster.locatePartition(ActorAddress.parse(view))));
  }

  void runForMs(long durationMs) {
    cluster.getWorld().runFor(durationMs * MS);
  }

  /** Runs {@code assertion} every 10 ms for {@code durationMs}. */
  void assertThroughout(long durationMs, Runnable assertion) {
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 10) {
      assertion.run();
      runForMs(10);
    }
  }
}
