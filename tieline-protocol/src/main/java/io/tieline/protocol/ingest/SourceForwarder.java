package io.tieline.protocol.ingest;

import io.tieline.protocol.cluster.Directory;
import io.tieline.runtime.Timer;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the sources that have left a partition, by asking the owners that its {@link
 * IngestMessage#FEED_MOVES} have named. That takes one round trip on an open connection.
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
  private static final long TIMEOUT_NS = 10_000_000_000L;

  private record Departure(int source, PartitionQueue origin, long timeNs) {}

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

  /** Call this when {@code origin} has answered {@link EventResult#DEPARTED}. */
  void addSource(int source, PartitionQueue origin) {
    lastDepartureNs = router.loop.getNowNs();
    departuresById.put(sources.getId(source), new Departure(source, origin, lastDepartureNs));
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
    Map<PartitionQueue, List<String>> idsByOrigin = new LinkedHashMap<>();
    departuresById.entrySet().stream()
        .limit(MAX_POLLED_ID_COUNT)
        .forEach(entry ->
            idsByOrigin
                .computeIfAbsent(entry.getValue().origin(), unused -> new ArrayList<>())
                .add(entry.getKey()));
    long sentCount = 0;
    for (Map.Entry<PartitionQueue, List<String>> entry : idsByOrigin.entrySet()) {
      for (PartitionQueue destination : entry.getKey().listMoveDestinations()) {
        NodeChannel channel = destination.route.findOpenChannel();
        if (channel != null) {
          sentCount += entry.getValue().size();
          channel
              .startMessage(IngestMessage.FIND_SOURCES, destination.partitionId)
              .writeVarLong(typeIndex)
              .writeVarLong(nowNs)
              .writeList(entry.getValue(), WireWriter::writeString);
        }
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
