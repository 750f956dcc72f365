package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.history.PartitionHistory;
import io.tieline.engine.history.ReadingColumns;
import io.tieline.engine.history.ReadingLookup;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.partition.owner.PartitionOwner;
import io.tieline.store.SeriesPage;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the history of a {@link TopologyFixture}'s meters at their owners. */
final class StoredReadings {
  private record Location(PartitionHistory history, long series) {}

  private final TopologyFixture topology;
  private final SimulatedCluster cluster;

  StoredReadings(TopologyFixture topology) {
    this.topology = topology;
    cluster = topology.cluster;
  }

  private @Nullable Location findLocation(int meter) {
    List<Location> locations = new ArrayList<>();
    for (SimulatedNode node : cluster.listNodes()) {
      PartitionHost host = node.getNode().getPartitionHost();
      for (int partitionId : node.isRunning() ? host.listPartitionIds() : List.<Integer>of()) {
        PartitionOwner owner = host.findOwner(partitionId);
        int handle =
            owner == null || !owner.hasCurrentProof()
                ? -1
                : owner.getGraph().findHandle(0, "M" + meter);
        if (owner != null && handle >= 0) {
          locations.add(
              new Location(
                  Objects.requireNonNull(host.findHistory(partitionId)),
                  owner.getGraph().getSources().getHistory().getSeries(handle)));
        }
      }
    }
    return locations.size() == 1 ? locations.getFirst() : null;
  }

  /** The page is unavailable unless the meter has exactly one owner. */
  SeriesPage readPage(int meter) {
    Location location = findLocation(meter);
    if (location == null) {
      return SeriesPage.createUnavailable();
    }
    CompletableFuture<SeriesPage> page = new CompletableFuture<>();
    location
        .history()
        .readReadings(location.series(), 0, Long.MAX_VALUE, new long[0], 100_000, page::complete);
    return cluster.waitForResult(page);
  }

  SeriesPage waitForPage(int meter) {
    SeriesPage page = readPage(meter);
    for (int elapsedMs = 0; !page.available() && elapsedMs < 200_000; elapsedMs += 200) {
      topology.world.runFor(200 * MS);
      page = readPage(meter);
    }
    assertThat(page.available()).as("the history of M%d is available", meter).isTrue();
    return page;
  }

  static List<Integer> listSequences(SeriesPage page) {
    return IntStream.range(0, page.rows().getCount())
        .mapToObj(row -> (int) page.rows().get(row, ReadingColumns.SEQUENCE))
        .sorted()
        .toList();
  }

  /** Returns those of {@code EQUAL}, {@code DELETED} and {@code UNAVAILABLE} that hold. */
  List<ReadingLookup.Fact> lookUpReading(int meter, int sequence) {
    return lookUpReading(meter, sequence, topology.getGateway(meter).getTimestampMs(sequence));
  }

  List<ReadingLookup.Fact> lookUpReading(int meter, int sequence, long timestampMs) {
    Location location = Objects.requireNonNull(findLocation(meter));
    ReadingLookup lookup = new ReadingLookup(3);
    lookup.addProbe(
        location.series(), 0, sequence, timestampMs, MeterGateway.createFields(meter), 0, 1);
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    assertThat(location.history().lookUpReadings(lookup, () -> {}, () -> done.complete(true)))
        .isTrue();
    cluster.waitForResult(done);
    return Stream.of(
            ReadingLookup.Fact.EQUAL, ReadingLookup.Fact.DELETED, ReadingLookup.Fact.UNAVAILABLE)
        .filter(fact -> lookup.hasFact(0, fact))
        .toList();
  }

  /**
   * Checks that each sent reading is stored once. With {@code allowsLoss} it may instead be known
   * as deleted.
   */
  void checkMeter(int meter, boolean allowsLoss) {
    SeriesPage page = waitForPage(meter);
    List<Integer> stored = listSequences(page);
    List<Integer> sent = topology.getGateway(meter).listSentSequences(meter);
    if (!allowsLoss || page.retainedFromMs() == 0) {
      assertThat(stored).as("the stored sequences of M%d", meter).isEqualTo(sent);
      return;
    }
    assertThat(stored)
        .as("the stored sequences of M%d", meter)
        .doesNotHaveDuplicates()
        .isSubsetOf(sent);
    for (int sequence : sent) {
      if (!stored.contains(sequence)) {
        assertThat(lookUpReading(meter, sequence))
            .as("sequence %d of M%d", sequence, meter)
            .contains(ReadingLookup.Fact.DELETED);
      }
    }
  }
}
