package io.tieline.testkit.verification.fault;

import static io.tieline.testkit.verification.fault.NetworkFaults.createBlocks;

import io.tieline.admin.AdminSession;
import io.tieline.devtools.emulator.NetworkState.Block;
import io.tieline.devtools.emulator.NetworkState.Conditions;
import io.tieline.devtools.emulator.NetworkState.NodeConditions;
import io.tieline.devtools.local.LocalCluster;
import io.tieline.devtools.local.LocalNode;
import io.tieline.devtools.process.JavaProcess;
import io.tieline.devtools.process.Polling;
import io.tieline.testkit.verification.client.Clients;
import io.tieline.testkit.verification.fault.FaultScope.Step;
import io.tieline.testkit.verification.fault.FaultScope.Target;
import io.tieline.testkit.verification.history.Fault;
import io.tieline.testkit.verification.history.Recorder;
import io.tieline.testkit.verification.history.Violation.Check;
import io.tieline.testkit.verification.history.Workload.Meter;
import java.io.IOException;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * Injects seeded faults into a local cluster. A run begins without faults and then with 1% loss,
 * for the figures of a healthy cluster. Each later round has every kind once, in random order, and
 * a third of the faults inside a site happen during one between sites. The next fault waits until
 * every replica has joined, which keeps disk regressions to one at a time.
 */
public final class FaultInjector implements AutoCloseable {
  private static final Duration HEAL_TIMEOUT = Duration.ofSeconds(12);
  private static final int MIN_FAULT_COUNT = 2;
  private static final Step NO_STEP = () -> {};

  private final LocalCluster cluster;
  private final Recorder recorder;
  private final Clients clients;
  private final SplittableRandom random;
  private final FaultScope scope;
  private final NetworkFaults network;
  private final NodeFaults nodes;
  private final TopologyFaults topology;
  private boolean areSitesDisturbed;

  public FaultInjector(
      LocalCluster cluster,
      Recorder recorder,
      Clients clients,
      SplittableRandom random,
      Consumer<String> log)
      throws IOException {
    this.cluster = cluster;
    this.recorder = recorder;
    this.clients = clients;
    this.random = random;
    scope = new FaultScope(recorder, log);
    network = new NetworkFaults(cluster.getNetwork(), scope);
    HttpClient http = cluster.getCredentials().createHttpClient();
    AdminSession admin = new AdminSession(cluster.getCredentials(), Duration.ofSeconds(60));
    nodes = new NodeFaults(cluster, scope, admin, http, () -> areSitesDisturbed);
    List<String> urls = cluster.getNodes().stream().map(LocalNode::httpUrl).toList();
    topology =
        new TopologyFaults(
            admin, urls, recorder.getTopology(), recorder.getWorkload().getViews(), random.split());
  }

  /** Starts faults for {@code seconds}, at least two, and returns once the last has healed. */
  public void runFaults(List<FaultKind> kinds, int seconds)
      throws IOException, InterruptedException {
    long endMs = recorder.readClockMs() + seconds * 1_000L;
    long phaseMs = Math.min(60_000, seconds * 80L);
    Thread.sleep(phaseMs);
    network.runConditions(
        Fault.LIGHT_LOSS,
        conditions -> new Conditions(conditions.roundTripMs(), 1, 0),
        () -> Thread.sleep(phaseMs));
    List<FaultKind> round = new ArrayList<>();
    for (int count = 0; count < MIN_FAULT_COUNT || recorder.readClockMs() < endMs; count++) {
      if (round.isEmpty()) {
        round.addAll(shuffleList(kinds));
      }
      FaultKind kind = round.removeLast();
      List<FaultKind> outerKinds = kinds.stream().filter(FaultKind::isBetweenSites).toList();
      long durationMs = random.nextInt(8) == 0 ? random.nextInt(400) : random.nextInt(2_500, 8_000);
      Step wait = () -> Thread.sleep(durationMs);
      if (kind.isBetweenSites()) {
        injectBetweenSites(kind, wait);
      } else if (random.nextInt(3) == 0 && !outerKinds.isEmpty() && !kind.isOperation()) {
        areSitesDisturbed = true;
        injectBetweenSites(shuffleList(outerKinds).getFirst(), () -> injectInSite(kind, wait));
        areSitesDisturbed = false;
      } else {
        injectInSite(kind, wait);
      }
      waitUntilFresh();
      nodes.restartCrashedNodes();
      nodes.waitUntilHealthy();
      Thread.sleep(random.nextInt(1_000));
    }
  }

  private void injectBetweenSites(FaultKind kind, Step during)
      throws IOException, InterruptedException {
    String name = kind.formatName();
    List<String> sites = shuffleList(cluster.getOptions().sites());
    int sideSize = kind == FaultKind.SPLIT_SITES || kind == FaultKind.FLAP ? sites.size() / 2 : 1;
    List<String> side = sites.subList(0, sideSize);
    boolean isPair = kind == FaultKind.CUT_SITE_PAIR || kind == FaultKind.ONE_WAY_SITE_PAIR;
    List<String> others = sites.subList(sideSize, isPair ? 2 : sites.size());
    double severity = random.nextDouble();
    switch (kind) {
      case LOSS ->
          network.runConditions(
              name, old -> new Conditions(old.roundTripMs(), 2 + 18 * severity, 0), during);
      case BANDWIDTH_CAP ->
          network.runConditions(
              name, old -> new Conditions(old.roundTripMs(), 0, 0.05 + severity), during);
      case DELAY ->
          network.runConditions(name, old -> new Conditions(200 + 2_000 * severity, 0, 0), during);
      case ONE_WAY_SITE, ONE_WAY_SITE_PAIR ->
          network.runPartition(name, createOneWayBlocks(side, others), during);
      default -> {
        List<Block> blocks = createBlocks(side, others, true);
        for (int count = kind == FaultKind.FLAP ? 8 : 0; count > 0; count--) {
          network.runPartition(name, blocks, () -> Thread.sleep(random.nextInt(900)));
          Thread.sleep(random.nextInt(400));
        }
        network.runPartition(name, blocks, during);
      }
    }
  }

  private void injectInSite(FaultKind kind, Step wait) throws IOException, InterruptedException {
    String name = kind.formatName();
    List<String> sites = shuffleList(cluster.getOptions().sites());
    String site = sites.getFirst();
    List<String> siteNodes =
        shuffleList(
            cluster.getNodes().stream()
                .filter(node -> node.site().equals(site))
                .map(LocalNode::name)
                .toList());
    String node = siteNodes.getFirst();
    List<String> single = List.of(node);
    switch (kind) {
      case KILL -> nodes.runRestart(name, single, "KILL", wait, NO_STEP);
      case TERMINATE -> nodes.runRestart(name, single, "TERM", wait, NO_STEP);
      case KILL_TWO -> nodes.runRestart(name, siteNodes.subList(0, 2), "KILL", wait, NO_STEP);
      case KILL_SITE -> nodes.runRestart(name, siteNodes, "KILL", wait, NO_STEP);
      case KILL_RACK -> nodes.runRestart(name, listRackNodes(node), "KILL", wait, NO_STEP);
      case KILL_SITE_WITH_ABSENT_NODE ->
          restartBesideDeadNode(name, siteNodes, siteNodes.size() - 1, "KILL", wait);
      case RESTART_BESIDE_DEAD_NODE -> restartBesideDeadNode(name, siteNodes, 1, "TERM", wait);
      case NODE_DELAY -> slowDownNode(name, new NodeConditions(node, 150, 0, 0), wait);
      case NODE_LOSS -> slowDownNode(name, new NodeConditions(node, 0, 20, 0), wait);
      case NODE_BANDWIDTH_CAP ->
          // 3 Mbit/s would not limit a node at the default load.
          slowDownNode(name, new NodeConditions(node, 0, 0, 0.1), wait);
      case PAUSE -> nodes.runPause(node, wait);
      case EMPTY_DISK ->
          nodes.runRestart(name, single, "KILL", () -> nodes.deleteData(node), NO_STEP);
      case OLD_DISK -> {
        nodes.runPause(node, () -> nodes.saveData(node));
        wait.run();
        nodes.runRestart(name, single, "KILL", () -> nodes.restoreData(node), NO_STEP);
      }
      case FLIPPED_BIT ->
          nodes.runRestart(
              name,
              single,
              "KILL",
              () -> nodes.flipBit(node, random),
              () -> nodes.replaceDiskIfRefused(node));
      case OLD_DISK_WITH_LAGGING_PEER -> injectOldDiskWithLaggingPeer(siteNodes);
      case SITE_ROLLBACK -> injectRollback(site, siteNodes, wait);
      case SITE_TAKEOVER -> {
        if (sites.size() > 1) {
          new SiteFaults(nodes, topology, clients).runTakeover(site, siteNodes, random, wait);
        }
      }
      case SITE_MOVE -> {
        if (sites.size() > 1) {
          new SiteFaults(nodes, topology, clients).runMove(site, siteNodes, sites.getLast(), wait);
        }
      }
      case ISOLATE_NODE -> network.runPartition(name, createIsolation(node), wait);
      case ONE_WAY_NODE ->
          network.runPartition(name, createOneWayBlocks(single, listOtherNodes(node)), wait);
      case CUT_NODE_PAIR ->
          network.runPartition(name, createBlocks(single, siteNodes.subList(1, 2), true), wait);
      case DRAIN_NODE -> {
        if (siteNodes.size() > 3) {
          nodes.runDrain(node);
        }
      }
      case REPLACE_NODE -> {
        if (siteNodes.size() > 3) {
          nodes.runReplacement(node, wait);
        }
      }
      case ROLLING_RESTART -> {
        for (String next : siteNodes) {
          nodes.runRestart(name, List.of(next), "TERM", NO_STEP, NO_STEP);
          nodes.waitUntilHealthy();
        }
      }
      case MOVE_METERS -> runMove(name, () -> topology.commitMove(false));
      case KILL_DURING_MOVE ->
          runMove(
              name,
              () -> {
                topology.commitMove(false);
                nodes.runRestart(name, single, "KILL", wait, NO_STEP);
              });
      case CUT_DURING_MOVE ->
          runMove(
              name,
              () -> {
                topology.commitMove(false);
                injectBetweenSites(FaultKind.SPLIT_SITES, wait);
              });
      case MOVE_DURING_CUT ->
          runMove(
              name,
              () ->
                  injectBetweenSites(
                      FaultKind.SPLIT_SITES,
                      () -> {
                        topology.commitMove(true);
                        wait.run();
                      }));
      case SPLIT_PARTITION ->
          scope.runFault(
              name, Target.TOPOLOGY, NO_STEP, () -> topology.splitPartition(site), NO_STEP);
      case GATEWAY_OUTAGE -> {
        String feed = shuffleList(clients.listFeeds()).getFirst();
        scope.runFault(
            name,
            Target.forGateway(feed),
            () -> clients.setOffline(feed, true),
            wait,
            () -> clients.setOffline(feed, false));
      }
      default -> throw new IllegalArgumentException(kind + " is a fault between sites");
    }
  }

  /** Lasts for twice {@code wait}, so that part of the fault follows the failover. */
  private void slowDownNode(String name, NodeConditions conditions, Step wait)
      throws IOException, InterruptedException {
    network.runSlowNode(
        name,
        conditions,
        () -> {
          wait.run();
          wait.run();
        });
  }

  /**
   * Kills the first of {@code siteNodes}, and restarts the next {@code restartCount} while it is
   * down. The whole site stops at once, and a single node after {@code wait}.
   */
  private void restartBesideDeadNode(
      String name, List<String> siteNodes, int restartCount, String signal, Step wait)
      throws IOException, InterruptedException {
    if (siteNodes.size() < Fault.FIVE_VOTER_NODE_COUNT) {
      return;
    }
    List<String> restarted = siteNodes.subList(1, 1 + restartCount);
    Step restart =
        () -> {
          if (restartCount == 1) {
            wait.run();
          }
          nodes.runRestart(name, restarted, signal, NO_STEP, NO_STEP);
          Thread.sleep(HEAL_TIMEOUT);
        };
    nodes.runRestart(name, siteNodes.subList(0, 1), "KILL", restart, NO_STEP);
  }

  /** Runs {@code steps}, which commit a move, and waits until that move is finished. */
  private void runMove(String name, Step steps) throws IOException, InterruptedException {
    scope.runFault(name, Target.TOPOLOGY, NO_STEP, steps, topology::waitForMove);
  }

  /**
   * Two replicas acknowledge readings while the third is cut off. One of the two returns without
   * them, and meets the third while the other is paused. If those two elect an owner, the readings
   * are lost.
   */
  private void injectOldDiskWithLaggingPeer(List<String> siteNodes)
      throws IOException, InterruptedException {
    String name = FaultKind.OLD_DISK_WITH_LAGGING_PEER.formatName();
    String regressed = siteNodes.get(0);
    nodes.runPause(regressed, () -> nodes.saveData(regressed));
    Thread.sleep(1_000);
    JavaProcess complete = cluster.getNode(siteNodes.get(2)).toProcess();
    Step regress =
        () -> {
          Thread.sleep(2_000);
          complete.sendSignal("STOP");
          cluster.getNode(regressed).toProcess().kill();
          nodes.restoreData(regressed);
        };
    // The steps overlap in part, so one fault without an active period covers the stopped nodes.
    scope.runFault(
        name,
        Target.forNodes(List.of(regressed, siteNodes.get(2))),
        () -> {},
        () -> {},
        () -> {
          network.runPartition(name, createIsolation(siteNodes.get(1)), regress);
          cluster.startNode(regressed);
          Thread.sleep(6_000);
          complete.sendSignal("CONT");
          nodes.waitUntilReady(regressed);
        });
  }

  /** All disks of a site go back. The gateways then resend what it lost, as documented. */
  private void injectRollback(String site, List<String> siteNodes, Step wait)
      throws IOException, InterruptedException {
    Map<Meter, List<Integer>> lostSequences = new HashMap<>();
    recorder.startRollback(site, recorder.readClockMs());
    nodes.runRollback(
        siteNodes,
        wait,
        () -> {
          lostSequences.putAll(recorder.finishRollback(site));
          if (cluster.getOptions().sites().size() == 1) {
            clients.getInhibitScenario().recordLossOfAllDisks();
          }
        });
    clients.resendReadings(lostSequences);
    // Only a node that kept running can reveal the loss.
    if (cluster.getOptions().sites().size() > 1
        && !Polling.waitUntil(nodes::reportsLoss, HEAL_TIMEOUT)) {
      recorder.recordViolation(
          Check.UNREPORTED_LOSS,
          "the cluster's status has no data_lost after the rollback of " + site);
    }
    waitUntilFresh();
    nodes.acknowledgeLosses();
  }

  private void waitUntilFresh() throws InterruptedException {
    int healMs = recorder.readClockMs();
    Polling.waitUntil(() -> recorder.isFreshSince(healMs), HEAL_TIMEOUT);
  }

  private List<Block> createIsolation(String node) throws IOException {
    return createBlocks(List.of(node), listOtherNodes(node), true);
  }

  private List<Block> createOneWayBlocks(List<String> side, List<String> otherSide) {
    return random.nextBoolean()
        ? createBlocks(side, otherSide, false)
        : createBlocks(otherSide, side, false);
  }

  private List<String> listRackNodes(String name) throws IOException {
    LocalNode node = cluster.getNode(name);
    return cluster.getNodes().stream()
        .filter(other -> other.site().equals(node.site()) && other.rack().equals(node.rack()))
        .map(LocalNode::name)
        .toList();
  }

  private List<String> listOtherNodes(String name) throws IOException {
    return cluster.getNodes().stream()
        .map(LocalNode::name)
        .filter(other -> !other.equals(name))
        .toList();
  }

  private <T> List<T> shuffleList(List<T> list) {
    List<T> shuffled = new ArrayList<>(list);
    Collections.shuffle(shuffled, random);
    return shuffled;
  }

  @Override
  public void close() {
    nodes.admin().close();
    nodes.http().shutdownNow();
  }
}
