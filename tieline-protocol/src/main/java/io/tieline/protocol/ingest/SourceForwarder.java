package io.tieline.protocol.ingest;

import io.tieline.protocol.cluster.Directory;
import io.tieline.runtime.Timer;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the sources that have left a partition, by asking the owners that its {@link
 * IngestMessage#FEED_MOVES} have named, and the others of the feed. That takes one round trip on an
 * open connection.
 *
 * <p>It runs beside the {@link SourceLocator}'s search of all sites, which remains the general
 * case. During a change that search bypasses the id indexes, and can wait for seconds behind those
 * of other gateways. The result serves all streams, because a request ends before its moving
 * sources do.
 */
final class SourceForwarder {
  private static final long MIN_POLL_INTERVAL_NS = 40_000_000L;

  /** Limits the ids of a large move to 50,000 a second. */
  private static final long POLL_INTERVAL_PER_ID_NS = 20_000L;

  /** The interval also grows by the age of the newest departure divided by this. */
  private static final int AGE_DIVISOR = 8;

  private static final int MAX_POLLED_ID_COUNT = 1_024;

  /** Asking more of a feed's partitions would cost as much as the search. */
  private static final int MAX_FEED_PARTITION_COUNT = 8;

  private static final long TIMEOUT_NS = 10_000_000_000L;

  private record Departure(
      int source, PartitionQueue origin, List<PartitionQueue> feedQueues, long timeNs) {}

  private final IngestRouter router;
  private final int typeIndex;
  private final SourceTable sources;
  private final RouteVerifier verifier;
  private final Timer timer;
  private final Map<String, Departure> departuresById = new LinkedHashMap<>();

  /** Those that may have events of these sources. */
  private final Set<SourceLocator> locators = new LinkedHashSet<>();

  private long lastDepartureNs;
  private long nextPollNs;

  /** The {@link OutdatedRoutes#getEpoch} of all queries from {@link #epochStartNs} on. */
  private int epoch = -1;

  private long epochStartNs;

  SourceForwarder(IngestRouter router, int typeIndex, SourceTable sources, RouteVerifier verifier) {
    this.router = router;
    this.typeIndex = typeIndex;
    this.sources = sources;
    this.verifier = verifier;
    timer = router.loop.createTimer(() -> router.runBeforeRound(this::pollDestinations));
  }

  /**
   * Call this when {@code origin} has answered {@link EventResult#DEPARTED}.
   *
   * @param feedQueues the partitions of the writer's feed. A source brings its feed along, so they
   *     include the destination of one that was silent until long after its move
   */
  void addSource(int source, PartitionQueue origin, Collection<PartitionQueue> feedQueues) {
    List<PartitionQueue> candidates =
        feedQueues.size() <= MAX_FEED_PARTITION_COUNT ? List.copyOf(feedQueues) : List.of();
    lastDepartureNs = router.loop.getNowNs();
    departuresById.put(
        sources.getId(source), new Departure(source, origin, candidates, lastDepartureNs));
    timer.scheduleBy(nextPollNs);
  }

  /** Call this when {@code locator} takes an event of {@code id}. */
  void addLocator(String id, SourceLocator locator) {
    if (!departuresById.isEmpty() && departuresById.containsKey(id)) {
      locators.add(locator);
    }
  }

  void removeLocator(SourceLocator locator) {
    locators.remove(locator);
  }

  private void pollDestinations() {
    long nowNs = router.loop.getNowNs();
    departuresById
        .values()
        .removeIf(departure ->
            nowNs - departure.timeNs() > TIMEOUT_NS
                || sources.getRoute(departure.source()) != SourceTable.NO_ROUTE);
    if (departuresById.isEmpty()) {
      locators.clear();
      return;
    }
    if (epoch != verifier.getOutdatedRoutes().getEpoch()) {
      epoch = verifier.getOutdatedRoutes().getEpoch();
      epochStartNs = nowNs;
    }
    long sentCount = 0;
    for (Map.Entry<PartitionQueue, Set<String>> entry : groupIdsByCandidate().entrySet()) {
      NodeChannel channel = entry.getKey().route.findOpenChannel();
      if (channel != null) {
        sentCount += entry.getValue().size();
        channel
            .startMessage(IngestMessage.FIND_SOURCES, entry.getKey().partitionId)
            .writeVarLong(typeIndex)
            .writeVarLong(nowNs)
            .writeList(entry.getValue(), WireWriter::writeString);
      }
    }
    nextPollNs =
        nowNs
            + MIN_POLL_INTERVAL_NS
            + sentCount * POLL_INTERVAL_PER_ID_NS
            + (nowNs - lastDepartureNs) / AGE_DIVISOR;
    timer.cancel();
    timer.scheduleBy(nextPollNs);
  }

  private Map<PartitionQueue, Set<String>> groupIdsByCandidate() {
    Map<PartitionQueue, List<PartitionQueue>> destinationsByOrigin = new HashMap<>();
    Map<PartitionQueue, Set<String>> idsByCandidate = new LinkedHashMap<>();
    departuresById.entrySet().stream()
        .limit(MAX_POLLED_ID_COUNT)
        .forEach(entry -> {
          PartitionQueue origin = entry.getValue().origin();
          List<PartitionQueue> destinations =
              destinationsByOrigin.computeIfAbsent(origin, PartitionQueue::listMoveDestinations);
          Stream.concat(destinations.stream(), entry.getValue().feedQueues().stream())
              .filter(candidate -> candidate != origin)
              .forEach(candidate ->
                  idsByCandidate
                      .computeIfAbsent(candidate, unused -> new LinkedHashSet<>())
                      .add(entry.getKey()));
        });
    return idsByCandidate;
  }

  /** Handles the rest of a {@link IngestMessage#FOUND_SOURCES}, after its type index. */
  void onSourcesFound(int partitionId, WireReader input) {
    boolean current =
        input.readVarLong() >= epochStartNs && epoch == verifier.getOutdatedRoutes().getEpoch();
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      String id = input.readString();
      long location = Directory.createLocation(partitionId, input.readVarInt());
      Departure departure = departuresById.remove(id);
      if (departure != null && sources.getRoute(departure.source()) == SourceTable.NO_ROUTE) {
        verifier.setLocation(departure.source(), location);
        if (!current) {
          verifier.getOutdatedRoutes().markOutdated(departure.source());
        }
        List.copyOf(locators).forEach(locator -> locator.onForwarded(id, location, current));
      }
    }
  }
}
