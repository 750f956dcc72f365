package io.tieline.testkit.simulation.oracle;

import io.tieline.engine.history.PartitionHistory;
import io.tieline.engine.history.ReadingColumns;
import io.tieline.engine.history.ReadingHistory;
import io.tieline.engine.history.ReadingLookup;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.store.CorruptSegmentException;
import io.tieline.store.RowSource;
import io.tieline.store.Rows;
import io.tieline.store.Segment;
import io.tieline.store.SegmentCatalog;
import io.tieline.store.SegmentReader;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Checks the stores of a healed, idle cluster against its disks. Every voter has every segment, no
 * batch is missing or sealed twice, and no reading is stored twice. It reads the files itself,
 * because the product's reads merge equal rows.
 */
public final class StoreChecker {
  private static final long TIMEOUT_NS = 30_000_000_000L;
  private static final long POLL_INTERVAL_NS = 50_000_000;

  private final SimulatedCluster cluster;

  public StoreChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /**
   * With {@code comparesCounts}, which needs a fixed topology, each meter must have its {@code
   * reading_count} stored.
   */
  public void checkStores(boolean comparesCounts) {
    for (int partitionId : listPartitionIds()) {
      waitUntilResolved(() -> findMissingCopy(partitionId));
      checkBatchNumbers(partitionId, getGraph(partitionId).getSources().getHistory().getCatalog());
      Rows rows = readOwnRows(partitionId);
      Map<Long, Set<List<Long>>> readings = new HashMap<>();
      for (int row = 0; row < rows.getCount(); row++) {
        List<Long> reading =
            Arrays.stream(rows.copyColumns(row)).skip(ReadingColumns.TIMESTAMP).boxed().toList();
        if (!readings
            .computeIfAbsent(rows.getSeries(row), series -> new HashSet<>())
            .add(reading)) {
          throw new Violation(
              "P1", "partition " + partitionId + " stores the reading " + reading + " twice");
        }
      }
      if (comparesCounts) {
        compareCounts(getGraph(partitionId), readings);
      }
    }
  }

  /** Lets readings expire, and checks that a look-up then takes none of them for a new one. */
  public void checkExpiry() {
    Map<Integer, Rows> rowsByPartition = new TreeMap<>();
    for (int partitionId : listPartitionIds()) {
      waitUntilResolved(() -> findMissingCopy(partitionId));
      rowsByPartition.put(partitionId, readOwnRows(partitionId));
    }
    String site = cluster.listSites().getFirst();
    ClusterMap map = cluster.getNewestMap(site);
    cluster.waitForResult(
        cluster
            .createAdminClient(site)
            .changeSettings(map, map.getSites().getFirst(), Map.of("retention_ms", "100")));
    rowsByPartition.forEach((partitionId, rows) -> {
      waitUntilResolved(() ->
          cluster.findOwner(partitionId) != null
                  && (rows.getCount() == 0
                      || getGraph(partitionId)
                              .getSources()
                              .getHistory()
                              .getCatalog()
                              .expiredBeforeMs()
                          > 0)
              ? ""
              : "partition " + partitionId + " has expired nothing");
      checkLookup(partitionId, rows);
    });
  }

  private void checkLookup(int partitionId, Rows rows) {
    ReadingLookup lookup = new ReadingLookup(rows.getColumnCount() - ReadingColumns.FIRST_FIELD);
    for (int row = 0; row < rows.getCount(); row++) {
      long[] columns = rows.copyColumns(row);
      lookup.addProbe(
          // A meter that has moved away and back has its readings in a later series.
          getGraph(partitionId)
              .getSources()
              .getHistory()
              .getSeries((int) (rows.getSeries(row) >>> Integer.SIZE)),
          columns[ReadingColumns.GENERATION],
          columns[ReadingColumns.SEQUENCE],
          columns[ReadingColumns.TIMESTAMP],
          columns,
          ReadingColumns.FIRST_FIELD,
          1);
    }
    CompletableFuture<Boolean> completion = new CompletableFuture<>();
    Objects.requireNonNull(getOwner(partitionId).findHistory(partitionId))
        .lookUpReadings(lookup, () -> {}, () -> completion.complete(true));
    cluster.waitForResult(completion);
    for (int row = 0; row < rows.getCount(); row++) {
      if (!lookup.hasFact(row, ReadingLookup.Fact.EQUAL)
          && !lookup.hasFact(row, ReadingLookup.Fact.DELETED)
          && !lookup.hasFact(row, ReadingLookup.Fact.UNAVAILABLE)) {
        throw new Violation(
            "P1",
            "partition "
                + partitionId
                + " would save the expired reading "
                + Arrays.toString(rows.copyColumns(row))
                + " twice");
      }
    }
  }

  private List<Integer> listPartitionIds() {
    return cluster.listSites().stream()
        .flatMap(site ->
            Objects.requireNonNull(cluster.getNewestMap(site).findSite(site)).partitions().stream())
        .map(PartitionInfo::id)
        .toList();
  }

  private PartitionHost getOwner(int partitionId) {
    return Objects.requireNonNull(cluster.findOwner(partitionId)).getNode().getPartitionHost();
  }

  private ActorGraph getGraph(int partitionId) {
    return Objects.requireNonNull(
        Objects.requireNonNull(getOwner(partitionId).findOwnedState(partitionId)).getGraph());
  }

  private List<SimulatedNode> listVoters(int partitionId) {
    return Objects.requireNonNull(getOwner(partitionId).findReplica(partitionId))
        .getVoters()
        .stream()
        .map(cluster::getNode)
        .filter(SimulatedNode::isRunning)
        .toList();
  }

  private String findMissingCopy(int partitionId) {
    if (cluster.findOwner(partitionId) == null) {
      return "partition " + partitionId + " has no owner";
    }
    SegmentCatalog catalog = getGraph(partitionId).getSources().getHistory().getCatalog();
    for (SimulatedNode voter : listVoters(partitionId)) {
      PartitionHistory history = voter.getNode().getPartitionHost().findHistory(partitionId);
      if (history == null
          || !history.getCommittedCatalog().equals(catalog)
          || history.countMissingBytes() > 0) {
        return voter + " lacks the catalog or a segment of partition " + partitionId;
      }
    }
    return "";
  }

  private static List<Segment> listOwnSegments(SegmentCatalog catalog) {
    return catalog.listPrimarySegments().stream()
        .filter(segment -> segment.firstBatch() > 0)
        .sorted(Comparator.comparingLong(Segment::firstBatch))
        .toList();
  }

  private static void checkBatchNumbers(int partitionId, SegmentCatalog catalog) {
    long lastBatch = 0;
    for (Segment segment : listOwnSegments(catalog)) {
      lastBatch =
          segment.firstBatch() == lastBatch + 1 && !segment.lost() ? segment.lastBatch() : -1;
    }
    if (lastBatch != catalog.lastSealedBatch()) {
      throw new Violation(
          "P1", "partition " + partitionId + " has lost readings or sealed them twice: " + catalog);
    }
  }

  /** Returns the readings that the partition has saved itself, without imported ones. */
  private Rows readOwnRows(int partitionId) {
    ReadingHistory history = getGraph(partitionId).getSources().getHistory();
    Rows rows = new Rows();
    history
        .listUnsealedBatches()
        .forEach(batch -> batch.readRows(0, batch.getPositionCount(), rows));
    for (Segment segment : listOwnSegments(history.getCatalog())) {
      RowSource source = openIntactCopy(segment).openAllRows();
      for (Rows page = new Rows(); source.readRows(page.clear()); ) {
        rows.addRows(page, 0, page.getCount());
      }
    }
    return rows;
  }

  private SegmentReader openIntactCopy(Segment segment) {
    List<String> problems = new ArrayList<>();
    for (SimulatedNode voter : listVoters(segment.groupId())) {
      try {
        SegmentReader reader =
            new SegmentReader(
                voter.getDisk().attach(voter.getLoop()).getBlockingOperations(),
                segment.getFileName());
        reader.verifyPages();
        return reader;
      } catch (CorruptSegmentException exception) {
        problems.add(voter + ": " + exception.getMessage());
      }
    }
    throw new Violation("P1", "partition " + segment.groupId() + " has lost readings: " + problems);
  }

  private static void compareCounts(ActorGraph graph, Map<Long, Set<List<Long>>> readings) {
    for (int handle = 0; handle < graph.getSources().getCount(); handle++) {
      int field =
          graph
              .getSettings()
              .schemas()
              .get(graph.getSources().getTypeIndex(handle))
              .fields()
              .indexOf("reading_count");
      long expectedCount = graph.readSource(handle).get(field);
      int storedCount =
          readings.getOrDefault(graph.getSources().getHistory().getSeries(handle), Set.of()).size();
      if (storedCount != expectedCount) {
        throw new Violation(
            "P1",
            graph.getSourceAddress(handle)
                + " has lost readings: it counts "
                + expectedCount
                + " and stores "
                + storedCount);
      }
    }
  }

  private void waitUntilResolved(Supplier<String> problemFinder) {
    long endNs = cluster.getWorld().getTimeNs() + TIMEOUT_NS;
    for (String problem = problemFinder.get(); !problem.isEmpty(); problem = problemFinder.get()) {
      if (cluster.getWorld().getTimeNs() >= endNs) {
        throw new Violation("P5", "the store did not recover in time: " + problem);
      }
      cluster.getWorld().runFor(POLL_INTERVAL_NS);
    }
  }
}
