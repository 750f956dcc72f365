package io.tieline.testkit.simulation.workload;

import io.tieline.protocol.link.ViewSource;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedHost;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.simulation.oracle.Disruptions;
import io.tieline.testkit.simulation.oracle.MeterHistory;
import io.tieline.testkit.simulation.oracle.ReadChecker;
import io.tieline.testkit.simulation.oracle.ViewHistory;
import io.tieline.testkit.simulation.oracle.Violation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** Writers and readers in every site. Their results are checked continuously from construction. */
public final class Workload {
  private static final int MAX_REPORTED_COUNT = 5;
  private static final long MEAN_READ_INTERVAL_NS = 50_000_000;
  private static final long ACKNOWLEDGEMENT_LIMIT_NS = 2_000_000_000L;

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final GridModel grid;
  private final Disruptions disruptions;
  private final long silentAfterMs;
  private final List<MeterSource> sources = new ArrayList<>();
  private final List<MeterHistory> locallyWrittenMeters = new ArrayList<>();
  private final List<ViewReader> readers = new ArrayList<>();
  private final List<SimulatedClient> readingClients = new ArrayList<>();
  private final List<SimulatedClient> gateways = new ArrayList<>();
  private long readCount;

  public Workload(
      SimulatedCluster cluster,
      GridModel grid,
      Disruptions disruptions,
      long silentAfterMs,
      long minReadingIntervalMs) {
    this.cluster = cluster;
    this.grid = grid;
    this.disruptions = disruptions;
    this.silentAfterMs = silentAfterMs;
    world = cluster.getWorld();
    random = world.getRandom().split();
    for (String site : cluster.listSites()) {
      disruptions.exemptSite(site, world.getTimeNs() + Disruptions.CLIENT_START_NS);
      addWriters(site, minReadingIntervalMs);
      boolean readsFromOwners = random.nextInt(3) == 0;
      SimulatedClient client = cluster.addClient(site, readsFromOwners);
      if (readsFromOwners) {
        disruptions.addDirectReader(client.getName());
      }
      readingClients.add(client);
      addReader(client, client::getLinkClient);
      SimulatedNode node = cluster.listNodes(site).get(random.nextInt(3));
      addReader(node, () -> node.getNode().getLinkService());
    }
    world.schedule(0, this::checkReads);
  }

  public GridModel getGrid() {
    return grid;
  }

  public List<SimulatedClient> getReadingClients() {
    return readingClients;
  }

  public List<SimulatedClient> getGateways() {
    return gateways;
  }

  /** Returns the number of reads and acknowledgements that were checked. */
  public long getOperationCount() {
    return readCount
        + grid.listMeters().stream().mapToLong(MeterHistory::getAcknowledgedCount).sum();
  }

  /** Records that {@code sites} are destroyed. */
  public void beginLoss(List<String> sites) {
    grid.listMeters().forEach(meter -> meter.beginLoss(sites, world.getTimeNs()));
    grid.listViews().forEach(ViewHistory::recordLoss);
  }

  public void replayReadings(long fromNs) {
    sources.forEach(source -> source.replayReadings(fromNs));
  }

  /** Creates no more readings. Those that exist are still sent. */
  public void stopMeters() {
    sources.forEach(MeterSource::stop);
  }

  /**
   * Describes a reading sent by {@code timeNs} that is not acknowledged; empty if there is none.
   */
  public String findPendingReading(long timeNs) {
    for (MeterHistory meter : grid.listMeters()) {
      if (meter.findOldestPendingNs() <= timeNs) {
        return describePendingReading(meter);
      }
    }
    return "";
  }

  /** Describes copies that are not proven complete up to {@code timeNs}; empty if there is none. */
  public String findLaggingCopy(long timeNs) {
    return readers.stream()
        .flatMap(reader -> reader.describeLaggingCopies(timeNs))
        .limit(MAX_REPORTED_COUNT)
        .collect(Collectors.joining("; "));
  }

  private void addWriters(String site, long minReadingIntervalMs) {
    boolean gatewayHasFeed = random.nextBoolean();
    gateways.add(cluster.addClient(site));
    ReadingWriter gateway =
        new StreamWriter(world, gateways.getLast(), gatewayHasFeed ? "gateway-" + site : "");
    boolean requestsHaveFeed = random.nextInt(3) == 0;
    List<MeterHistory> requestFeedMeters = new ArrayList<>();
    ReadingWriter requests =
        requestsHaveFeed
            ? new RequestWriter(
                world, () -> cluster.listNodesOrOthers(site), disruptions, "http-" + site)
            : new RequestWriter(world, cluster::listNodes, disruptions, "");
    for (MeterHistory meter : grid.listMeters()) {
      if (meter.getSite().equals(site)) {
        boolean usesGateway = random.nextInt(3) > 0;
        if (usesGateway && gatewayHasFeed) {
          meter.markAsStreamFed();
        } else if (!usesGateway && requestsHaveFeed) {
          requestFeedMeters.add(meter);
          meter.markAsRequestFed(requestFeedMeters);
        }
        if (usesGateway || requestsHaveFeed) {
          locallyWrittenMeters.add(meter);
        }
        sources.add(
            new MeterSource(world, meter, usesGateway ? gateway : requests, minReadingIntervalMs));
      }
    }
  }

  private void addReader(SimulatedHost host, Supplier<ViewSource> source) {
    List<ViewHistory> views =
        grid.listViews().stream()
            .filter(view -> random.nextInt(view.isMeter() ? 8 : 2) == 0)
            .toList();
    readers.add(
        new ViewReader(
            host,
            source,
            views,
            view ->
                new ReadChecker(view, host.getName(), host.getSite(), disruptions, silentAfterMs)));
  }

  private void checkReads() {
    long nowNs = world.getTimeNs();
    disruptions.advanceTime(nowNs);
    for (ViewReader reader : readers) {
      readCount += reader.checkReads(nowNs);
    }
    for (MeterHistory meter : locallyWrittenMeters) {
      if (meter.findOldestPendingNs() < nowNs - ACKNOWLEDGEMENT_LIMIT_NS
          && !disruptions.mayDelayWrites(meter, nowNs)) {
        throw new Violation(
            "P6",
            "no fault in " + meter.getSite() + " explains that " + describePendingReading(meter));
      }
    }
    world.schedule(random.nextLong(2 * MEAN_READ_INTERVAL_NS), this::checkReads);
  }

  private static String describePendingReading(MeterHistory meter) {
    return "a reading of "
        + meter.getId()
        + " that was sent at "
        + meter.findOldestPendingNs() / 1_000_000
        + " ms is not acknowledged";
  }
}
