package io.tieline.testkit.simulation.oracle;

import io.tieline.api.ActorAddress;
import io.tieline.engine.query.ReadingPage;
import io.tieline.engine.query.ReadingRequest;
import io.tieline.engine.query.StoredReading;
import io.tieline.grid.actors.GridTypes;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;

/** Checks that every acknowledged reading is read back exactly once, as it was sent. */
public final class ReadBackChecker {
  private static final long RETRY_DELAY_NS = 200_000_000;

  /** A new owner may have to fetch old segments, at a limited rate. */
  private static final long TIMEOUT_NS = 30_000_000_000L;

  private final SimulatedCluster cluster;
  private final Map<String, ReadingPage> pages = new HashMap<>();
  private String lastFailure = "";

  private ReadBackChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Call this after the last fault has ended. The meters may still report. */
  public static void checkMeters(SimulatedCluster cluster, List<? extends ReadingHistory> meters) {
    long startNs = cluster.getWorld().getTimeNs();
    readMeters(
        cluster,
        meters.stream().map(ReadingHistory::getId).toList(),
        (index, page) -> checkMeter(meters.get(index), page, startNs));
  }

  /**
   * Passes the index of each of {@code meterIds}, and all of its pages as one, to {@code consumer}.
   */
  public static void readMeters(
      SimulatedCluster cluster, List<String> meterIds, BiConsumer<Integer, ReadingPage> consumer) {
    ReadBackChecker checker = new ReadBackChecker(cluster);
    for (String id : meterIds) {
      int limit = cluster.getWorld().getRandom().nextInt(30, 400);
      checker.requestPage(
          new ReadingRequest(
              new ActorAddress(GridTypes.METER, id), 0, Long.MAX_VALUE, List.of(), limit),
          new ArrayList<>(),
          0);
    }
    if (!cluster.getWorld().runUntil(() -> checker.pages.size() == meterIds.size(), TIMEOUT_NS)) {
      throw new Violation("UNREADABLE_HISTORY", checker.lastFailure);
    }
    for (int index = 0; index < meterIds.size(); index++) {
      consumer.accept(index, Objects.requireNonNull(checker.pages.get(meterIds.get(index))));
    }
  }

  /**
   * Each page comes through a random node of any site. The last page's {@code retainedFromUnixMs}
   * is the only excuse for a missing reading, so a listing starts again if that value falls.
   */
  private void requestPage(
      ReadingRequest request, List<StoredReading> readings, long formerRetainedFromUnixMs) {
    List<SimulatedNode> nodes =
        cluster.listNodes().stream().filter(SimulatedNode::isRunning).toList();
    nodes
        .get(cluster.getWorld().getRandom().nextInt(nodes.size()))
        .getNode()
        .getReadingService()
        .readPage(
            request,
            page -> {
              readings.addAll(page.readings());
              if (page.retainedFromUnixMs() < formerRetainedFromUnixMs) {
                requestPage(request.withCursor(List.of()), new ArrayList<>(), 0);
              } else if (page.nextCursor().isEmpty()) {
                pages.put(
                    request.source().id(),
                    new ReadingPage(
                        page.fieldNames(), readings, List.of(), page.retainedFromUnixMs()));
              } else {
                requestPage(
                    request.withCursor(page.nextCursor()), readings, page.retainedFromUnixMs());
              }
            },
            failure -> {
              lastFailure = request.source() + ": " + failure.message();
              cluster
                  .getWorld()
                  .schedule(
                      RETRY_DELAY_NS,
                      () -> requestPage(request, readings, formerRetainedFromUnixMs));
            });
  }

  private static void checkMeter(ReadingHistory meter, ReadingPage page, long startNs) {
    BitSet storedNumbers = new BitSet();
    for (StoredReading reading : page.readings()) {
      int number = meter.findNumber(reading);
      if (number == 0 || storedNumbers.get(number)) {
        throw new Violation(
            number == 0 ? "UNKNOWN_STORED_READING" : "STORED_TWICE",
            meter.getId() + " has " + reading);
      }
      storedNumbers.set(number);
    }

    int[] missingNumbers =
        meter.listDurableNumbers(startNs).filter(number -> !storedNumbers.get(number)).toArray();
    if (missingNumbers.length > 0) {
      throw new Violation(
          "READING_NOT_STORED",
          meter.getId()
              + " lacks the acknowledged readings "
              + Arrays.toString(missingNumbers)
              + ", with retained_from_unix_ms "
              + page.retainedFromUnixMs());
    }
  }
}
