package io.tieline.testkit.simulation.events;

import io.tieline.api.Graph;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.simulation.events.OutageMeter.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Meters lose and regain their supply, while feeds lag, owners fail and meters change their
 * parents. At the end, meters are removed and the ids of removed transformers are used again.
 */
public final class EventWorkload {
  private static final long NS_PER_MS = 1_000_000;
  private static final int TRANSFORMER_COUNT = 3;

  /** Longer than the silence timeout of a meter that reports each second. */
  private static final long SILENT_OUTAGE_MS = 9_000;

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final OutageGrid grid;
  private final QueuedGateway faultyGateway;
  private final List<OutageMeter> meters = new ArrayList<>();

  private int nextTransformer;
  private int faultCount;
  private boolean finished;

  public EventWorkload(SimulatedCluster cluster, Consumer<Graph> initializer) {
    this.cluster = cluster;
    world = cluster.getWorld();
    random = world.getRandom();
    grid = new OutageGrid(cluster);
    List<Kind> kinds =
        List.of(Kind.ORDINARY, Kind.ORDINARY, Kind.WITHOUT_LAST_GASP, Kind.SLOW, Kind.ENERGY_ONLY);
    int meterCount = TRANSFORMER_COUNT * kinds.size();
    for (int index = 0; index < meterCount; index++) {
      grid.placeMeter(
          "M" + index,
          index % kinds.size() == 0 ? addTransformer() : grid.getTransformer("M" + (index - 1)));
      if (kinds.get(index % kinds.size()).isSlow()) {
        grid.setReportIntervalS("M" + index, OutageMeter.SLOW_INTERVAL_S);
      }
    }
    initializer.accept(grid.buildGraph());
    QueuedGateway healthyGateway =
        new QueuedGateway(cluster, pickElement(cluster.listSites()), "healthy");
    faultyGateway = new QueuedGateway(cluster, pickElement(cluster.listSites()), "faulty");
    healthyGateway.sendsMeasuredTimes = random.nextBoolean();
    faultyGateway.sendsMeasuredTimes = random.nextBoolean();
    for (int index = 0; index < meterCount; index++) {
      Kind kind = kinds.get(index % kinds.size());
      boolean faulty = index % kinds.size() == 0 || (kind.isSlow() && random.nextBoolean());
      meters.add(
          new OutageMeter(world, "M" + index, kind, faulty ? faultyGateway : healthyGateway));
    }
  }

  private String addTransformer() {
    return placeTransformer("T" + nextTransformer++);
  }

  private String placeTransformer(String id) {
    grid.placeTransformer(id, "S" + random.nextInt(2), pickElement(cluster.listSites()));
    return id;
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  public void runAndCheck() {
    grid.runForMs(3_000);
    meters.stream()
        .filter(meter -> meter.kind != Kind.WITHOUT_LAST_GASP)
        .forEach(this::scheduleToggle);
    for (int remaining = random.nextInt(3, 7); remaining > 0; remaining--, faultCount++) {
      switch (random.nextInt(4)) {
        case 0 -> disturbFeedDuringSilence();
        case 1 -> killOwner();
        default -> moveMeters();
      }
      grid.runForMs(3_000);
    }
    finished = true;
    grid.runForMs(2);
    meters.stream().filter(OutageMeter::isDark).forEach(OutageMeter::toggleSupply);
    grid.runForMs(15_000);
    new OutageOracle(grid, meters).checkRecord();
    for (int remaining = 2; remaining > 0; remaining--) {
      removeMeters();
      reuseTransformerId();
    }
    grid.runForMs(1_000);
    new OutageOracle(grid, meters).checkRecord();
  }

  /** Removes some or all meters of a transformer, unless it is the only one. */
  private void removeMeters() {
    List<String> ids = grid.listMeters(pickElement(grid.listTransformers()));
    boolean removesAll = random.nextBoolean() && grid.listTransformers().size() > 1;
    for (OutageMeter meter : meters) {
      int index = ids.indexOf(meter.id);
      if (index >= 0 && (removesAll || (index > 0 && random.nextBoolean()))) {
        meter.lastAncestors = grid.listAncestors(meter.id);
        grid.removeMeter(meter.id);
      }
    }
    grid.applyTopology();
  }

  /** Moves a meter to a new transformer that has the id of a removed one, if there is any. */
  private void reuseTransformerId() {
    List<String> presentIds = grid.listTransformers();
    List<String> removedIds =
        IntStream.range(0, nextTransformer)
            .mapToObj(number -> "T" + number)
            .filter(id -> !presentIds.contains(id))
            .toList();
    if (!removedIds.isEmpty()) {
      String id = placeTransformer(pickElement(removedIds));
      grid.placeMeter(pickElement(grid.listMeters(pickElement(presentIds))), id);
      grid.applyTopology();
    }
  }

  /** Most outages and their intervals last from 3 ms to 20 s. */
  private void scheduleToggle(OutageMeter meter) {
    long delayMs = (long) (3 * Math.pow(7_000, Math.sqrt(random.nextDouble())));
    world.schedule(
        delayMs * NS_PER_MS,
        () -> {
          if (!finished) {
            meter.toggleSupply();
            scheduleToggle(meter);
          }
        });
  }

  /** The meters without a last gasp are behind the other feed. Their outages may outlast this. */
  private void disturbFeedDuringSilence() {
    for (OutageMeter meter : meters) {
      if (meter.kind == Kind.WITHOUT_LAST_GASP && random.nextBoolean()) {
        meter.toggleSupply();
      }
    }
    for (long endMs = grid.getNowMs() + SILENT_OUTAGE_MS; grid.getNowMs() < endMs; ) {
      grid.runForMs(random.nextLong(500, 1_500));
      faultyGateway.paused = random.nextBoolean();
      faultyGateway.behind = !faultyGateway.paused;
      grid.runForMs(random.nextLong(1_500, faultyGateway.paused ? 3_000 : 8_000));
      faultyGateway.paused = false;
      faultyGateway.behind = false;
    }
  }

  private void killOwner() {
    SimulatedNode owner = grid.getOwner(pickElement(grid.listTransformers()));
    owner.kill();
    grid.runForMs(random.nextLong(100, 3_000));
    owner.start();
    grid.runForMs(2_000);
  }

  /** Moves some or all meters of a transformer to another one, which may be new. */
  private void moveMeters() {
    String origin = pickElement(grid.listTransformers());
    boolean movesAll = random.nextBoolean();
    String destination =
        random.nextBoolean() ? addTransformer() : pickElement(grid.listTransformers());
    List<String> movedIds =
        grid.listMeters(origin).stream().filter(_ -> movesAll || random.nextBoolean()).toList();
    movedIds.forEach(id -> grid.placeMeter(id, destination));
    grid.applyTopology();
  }

  public int getFaultCount() {
    return faultCount;
  }

  public long getOperationCount() {
    return meters.stream().mapToLong(meter -> meter.changeTimesMs.size()).sum();
  }
}
