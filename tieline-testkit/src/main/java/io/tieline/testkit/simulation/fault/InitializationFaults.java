package io.tieline.testkit.simulation.fault;

import io.tieline.engine.catalog.operation.ClusterDefinition;
import io.tieline.engine.catalog.operation.ClusterInitializer;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * Interrupts {@code cluster init}. Repeating the command afterwards must give a working cluster.
 */
public final class InitializationFaults {
  private static final long MAX_START_NS = 1_500_000_000L;
  private static final long MAX_DURATION_NS = 1_500_000_000L;

  /** Longer than TCP's backoff after the longest fault. */
  private static final long SETTLE_NS = 3_000_000_000L;

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final RandomGenerator random;

  /** P1 allows one lost disk per site. */
  private final Map<String, SimulatedNode> erasedNodesBySite = new HashMap<>();

  public InitializationFaults(SimulatedCluster cluster) {
    this.cluster = cluster;
    world = cluster.getWorld();
    random = world.getRandom().split();
  }

  /** Runs the command one to three times under faults, and kills it at a random time. */
  public void interruptInitialization(ClusterDefinition definition) {
    for (int runCount = random.nextInt(1, 4); runCount > 0; runCount--) {
      AdminClient admin = cluster.createAdminClient(pickNode().getSite());
      CompletableFuture<?> result =
          new ClusterInitializer(admin, definition, message -> {}).start();
      for (int faultCount = random.nextInt(4); faultCount > 0; faultCount--) {
        world.schedule(drawDelayNs(MAX_START_NS), this::injectFault);
      }
      world.runFor(drawDelayNs(MAX_START_NS + MAX_DURATION_NS));
      if (result.isCompletedExceptionally()) {
        world.writeLog("fault", "cluster init failed: " + result.exceptionNow());
      }
      world.writeLog("fault", "cluster init is killed");
      ((SimulatedLoop) admin.getLoop()).crash(random.nextBoolean());
    }
    world.runFor(MAX_START_NS + MAX_DURATION_NS + SETTLE_NS);
  }

  /** Prefers short delays, because most steps of the command are early. */
  private long drawDelayNs(long maximumNs) {
    return (long) (maximumNs * Math.pow(random.nextDouble(), 3));
  }

  private SimulatedNode pickNode() {
    List<SimulatedNode> nodes = cluster.listNodes();
    return nodes.get(random.nextInt(nodes.size()));
  }

  private void injectFault() {
    SimulatedNode node = pickNode();
    long durationNs = drawDelayNs(MAX_DURATION_NS);
    switch (random.nextInt(6)) {
      case 0 -> {
        node.kill();
        scheduleRepair("KILL " + node, durationNs, node::start);
      }
      case 1 -> cutPower(node, durationNs);
      case 2 -> cluster.listNodes(node.getSite()).forEach(peer -> cutPower(peer, durationNs));
      case 3 -> {
        SimulatedNode erased = erasedNodesBySite.computeIfAbsent(node.getSite(), site -> node);
        erased.kill();
        erased.getDisk().erase();
        scheduleRepair("EMPTY_DISK " + erased, durationNs, erased::start);
      }
      default -> {
        String name = random.nextBoolean() ? node.getName() : node.getSite();
        scheduleRepair(
            "isolation of " + name, durationNs, cluster.getNetwork().isolate(name)::remove);
      }
    }
  }

  private void cutPower(SimulatedNode node, long durationNs) {
    node.losePower();
    scheduleRepair("POWER_LOSS " + node, durationNs, node::start);
  }

  private void scheduleRepair(String description, long durationNs, Runnable repair) {
    world.writeLog("fault", description + " for " + durationNs / 1_000_000 + " ms");
    world.schedule(durationNs, repair);
  }
}
