package io.tieline.testkit.simulation.fault;

import io.tieline.protocol.admin.AdminClient;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedHost;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.simulation.oracle.Disruptions;
import io.tieline.testkit.simulation.oracle.Violation;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** What all faults share: their timing, their log, and the rules for what they exempt. */
final class FaultContext {
  /** The time in which a site that has lost a single node must be fully available again. */
  private static final long FAILOVER_NS = 3_000_000_000L;

  /** Longer than any run, so a command outlasts the faults. */
  private static final long RETRY_TIMEOUT_NS = 600_000_000_000L;

  private static final long MAX_HARMLESS_SKEW_MS = 55_000;

  private static final Set<FaultKind> DELAYING_KINDS =
      EnumSet.of(
          FaultKind.PAUSE,
          FaultKind.STALLED_SYNC,
          FaultKind.NODE_ISOLATION,
          FaultKind.ONE_WAY_NODE_ISOLATION,
          FaultKind.NODE_PAIR_CUT,
          FaultKind.FLAPPING_NODE,
          FaultKind.DEGRADED_NODE_LINK,
          FaultKind.SLOW_NODE);

  final SimulatedCluster cluster;
  final SimulatedWorld world;
  final RandomGenerator random;
  final Disruptions disruptions;

  private final Map<String, Long> faultEndTimesNs = new HashMap<>();
  private final Map<String, Integer> faultNumbers = new HashMap<>();
  private final Map<String, Long> clockSkewsMs = new HashMap<>();
  private final Set<String> sitesWithLateFrames = new HashSet<>();
  private final Set<String> sitesWithOperation = new HashSet<>();
  private final List<AdminClient> adminClients = new ArrayList<>();
  private FaultKind kind = FaultKind.KILL;
  private long durationNs;
  private int faultCount;

  FaultContext(SimulatedCluster cluster, Disruptions disruptions) {
    this.cluster = cluster;
    this.disruptions = disruptions;
    world = cluster.getWorld();
    random = world.getRandom().split();
  }

  void selectFault(FaultKind newKind, String site, long newDurationNs) {
    if (DELAYING_KINDS.contains(newKind)) {
      sitesWithLateFrames.add(site);
    } else if (isSettled(site)) {
      sitesWithLateFrames.remove(site);
    }
    faultNumbers.merge(site, 1, Integer::sum);
    kind = newKind;
    durationNs = newDurationNs;
    exemptClockSkew(site);
  }

  void recordNodeClockStep(String site, long stepMs) {
    clockSkewsMs.merge(site, Math.abs(stepMs), Long::sum);
    exemptClockSkew(site);
  }

  /**
   * A recently started leader takes a logged wall-clock time that is over a minute old for an
   * outage. With such a skew, any fault or operation that changes a leader can lose the owner time.
   */
  private void exemptClockSkew(String site) {
    if (clockSkewsMs.getOrDefault(site, 0L) > MAX_HARMLESS_SKEW_MS) {
      long endNs = Math.max(getEndNs(), faultEndTimesNs.getOrDefault(site, 0L));
      disruptions.recordOwnerTimeLoss(site, endNs + Disruptions.RECOVERY_NS);
    }
  }

  int getFaultCount() {
    return faultCount;
  }

  /** Returns how many faults have been selected for {@code site}. */
  int getFaultNumber(String site) {
    return faultNumbers.getOrDefault(site, 0);
  }

  long getDurationNs() {
    return durationNs;
  }

  long getEndNs() {
    return world.getTimeNs() + durationNs;
  }

  <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Counts and logs the selected fault, and runs {@code repair} at its end. */
  void beginFault(Object target, Runnable repair) {
    faultCount++;
    String description = kind + " " + target;
    world.writeLog("fault", description + " for " + durationNs / 1_000_000 + " ms");
    world.schedule(
        durationNs,
        () -> {
          world.writeLog("fault", "end of " + description);
          repair.run();
        });
  }

  AdminClient createAdminClient(String site) {
    adminClients.add(cluster.createAdminClient(site, RETRY_TIMEOUT_NS));
    return adminClients.getLast();
  }

  void interruptOperations() {
    adminClients.forEach(admin -> ((SimulatedLoop) admin.getLoop()).crash(true));
    sitesWithOperation.clear();
  }

  /** Fails the simulation if the operation fails. */
  void trackOperation(String site, CompletableFuture<?> operation) {
    sitesWithOperation.add(site);
    operation.whenComplete((result, failure) ->
        world.schedule(
            0,
            () -> {
              if (failure != null
                  && AdminClient.unwrapFailure(failure) instanceof Violation violation) {
                throw violation;
              }
              if (failure != null) {
                throw new Violation(
                    "operation", "in " + site + ": " + AdminClient.unwrapFailure(failure));
              }
              world.writeLog("fault", "the operation in " + site + " has finished");
              sitesWithOperation.remove(site);
            }));
  }

  boolean hasRunningOperation(String site) {
    return sitesWithOperation.contains(site);
  }

  void pauseHost(SimulatedHost host) {
    if (host.isRunning() && !host.getLoop().isPaused()) {
      host.getLoop().pause();
      beginFault(host, host.getLoop()::resume);
    }
  }

  /**
   * Returns whether a fault of the site's nodes, or the failover after it, lasted until {@code
   * timeNs}.
   */
  boolean hadFaultSince(String site, long timeNs) {
    Long faultEndNs = faultEndTimesNs.get(site);
    return faultEndNs != null && timeNs <= faultEndNs + FAILOVER_NS;
  }

  /** Returns whether the site's last fault is long over and all of its nodes have joined again. */
  boolean isSettled(String site) {
    return !hadFaultSince(site, world.getTimeNs())
        && !hasRunningOperation(site)
        && cluster.listNodes(site).stream().allMatch(SimulatedNode::isReady);
  }

  /**
   * For a fault that takes one node out cleanly: alone in its site, it exempts only the failover.
   */
  void exemptNodeOutage(SimulatedNode node) {
    exemptOutage(node.getSite(), isSettled(node.getSite()));
    exemptHost(node);
  }

  /** Exempts only the failover if the fault is {@code tolerated}, and otherwise all of it. */
  void exemptOutage(String site, boolean tolerated) {
    if (tolerated) {
      disruptions.exemptSite(site, world.getTimeNs() + FAILOVER_NS);
      faultEndTimesNs.merge(site, getEndNs(), Math::max);
    } else {
      exemptSite(site);
    }
  }

  /** Exempts the site until it must have recovered from this fault and from those it overlaps. */
  void exemptSite(String site) {
    long endNs = faultEndTimesNs.merge(site, getEndNs(), Math::max);
    disruptions.exemptSite(site, endNs + Disruptions.RECOVERY_NS);
    disruptions.recordOwnerTimeLoss(site, endNs + Disruptions.RECOVERY_NS);
    disruptions.recordRelayLoss(site);
    if (sitesWithLateFrames.contains(site)) {
      disruptions.recordOwnerTimeDelay(site, endNs + FAILOVER_NS);
    }
  }

  void exemptHost(SimulatedHost host) {
    disruptions.exemptHost(host.getName(), getEndNs() + Disruptions.RECOVERY_NS);
  }

  void exemptCrossSiteLinks() {
    disruptions.exemptCrossSiteLinks(getEndNs() + Disruptions.RECOVERY_NS);
  }
}
