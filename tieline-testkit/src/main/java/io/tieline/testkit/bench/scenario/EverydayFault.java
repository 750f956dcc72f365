package io.tieline.testkit.bench.scenario;

import io.tieline.devtools.emulator.NetworkState.Block;
import io.tieline.devtools.emulator.NetworkState.NodeConditions;
import io.tieline.devtools.local.LocalCluster;
import io.tieline.devtools.local.LocalNetwork;
import io.tieline.devtools.local.LocalNode;
import io.tieline.devtools.process.JavaProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;

/** The faults of {@link FaultScenario}, in their default order. Each starts at one node. */
enum EverydayFault {
  DELAY,
  LOSS,
  BANDWIDTH,
  SLOW_DISK,
  SLOW_CPU,
  CUT,
  PAUSE,
  KILL,
  CUT_TWO,

  KILL_RACK,
  /** Kills the node and, 8 s later, restarts its neighbor. */
  KILL_THEN_RESTART,
  ROLLING_RESTART,
  /** Cuts the first site and the last, which are furthest apart, from each other. */
  CUT_SITES,
  CUT_SITES_ONE_WAY,
  /** Kills every node of the site, and starts all but this one. */
  POWER_LOSS;

  private static final Duration SYNC_DELAY = Duration.ofMillis(400);
  private static final Duration RESTART_DELAY = Duration.ofSeconds(8);
  private static final Duration READY_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration CPU_TIME_SLICE = Duration.ofMillis(20);

  /** Ends a fault. The caller then starts the nodes that are not running. */
  interface Repair {
    void run() throws IOException, InterruptedException;
  }

  static EverydayFault parseName(String name) {
    return Arrays.stream(values())
        .filter(fault -> fault.getName().equals(name))
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "expected one of the faults "
                    + Arrays.stream(values()).map(EverydayFault::getName).toList()
                    + ", got '"
                    + name
                    + "'"));
  }

  String getName() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** Returns after the fault's last step. */
  Repair injectFault(LocalCluster cluster, LocalNode node)
      throws IOException, InterruptedException {
    LocalNetwork network = cluster.getNetwork();
    List<String> sites = cluster.getOptions().sites();
    List<LocalNode> siteNodes = new ArrayList<>(cluster.getNodes());
    siteNodes.removeIf(other -> !other.site().equals(node.site()));
    Collections.rotate(siteNodes, -siteNodes.indexOf(node));
    return switch (this) {
      case DELAY -> setConditions(network, new NodeConditions(node.name(), 150, 0, 0));
      case LOSS -> setConditions(network, new NodeConditions(node.name(), 0, 20, 0));
      case BANDWIDTH -> setConditions(network, new NodeConditions(node.name(), 0, 0, 3));
      case SLOW_DISK -> {
        cluster.setSyncDelay(node.name(), SYNC_DELAY);
        yield () -> cluster.setSyncDelay(node.name(), Duration.ZERO);
      }
      case SLOW_CPU -> throttleProcess(node.toProcess());
      case CUT -> isolateNodes(cluster, List.of(node));
      case PAUSE -> {
        node.toProcess().sendSignal("STOP");
        yield () -> node.toProcess().sendSignal("CONT");
      }
      case KILL -> killNodes(List.of(node));
      case CUT_TWO -> isolateNodes(cluster, siteNodes.subList(0, 2));
      case KILL_RACK ->
          killNodes(siteNodes.stream().filter(other -> other.rack().equals(node.rack())).toList());
      case KILL_THEN_RESTART -> {
        Repair repair = killNodes(List.of(node));
        Thread.sleep(RESTART_DELAY);
        restartNode(cluster, siteNodes.get(1));
        yield repair;
      }
      case ROLLING_RESTART -> {
        for (LocalNode other : siteNodes) {
          restartNode(cluster, other);
        }
        yield () -> {};
      }
      case CUT_SITES -> {
        network.split(List.of(sites.getFirst()), List.of(sites.getLast()));
        yield network::heal;
      }
      case CUT_SITES_ONE_WAY -> {
        network.setBlocks(List.of(new Block(sites.getLast(), sites.getFirst())));
        yield network::heal;
      }
      case POWER_LOSS -> {
        Repair repair = killNodes(siteNodes);
        for (LocalNode other : siteNodes.subList(1, siteNodes.size())) {
          cluster.startNode(other.name());
        }
        yield repair;
      }
    };
  }

  private static Repair setConditions(LocalNetwork network, NodeConditions conditions)
      throws IOException, InterruptedException {
    network.setNodeConditions(conditions);
    return () -> network.setNodeConditions(NodeConditions.createEmpty(conditions.node()));
  }

  private static Repair isolateNodes(LocalCluster cluster, List<LocalNode> nodes)
      throws IOException, InterruptedException {
    cluster
        .getNetwork()
        .split(nodes.stream().map(LocalNode::name).toList(), cluster.getOptions().sites());
    return cluster.getNetwork()::heal;
  }

  private static Repair killNodes(List<LocalNode> nodes) throws InterruptedException {
    JavaProcess.killAll(nodes.stream().map(LocalNode::toProcess).toList());
    return () -> {};
  }

  /** Stops the node as a service manager does, starts it, and gives it time to become ready. */
  private static void restartNode(LocalCluster cluster, LocalNode node)
      throws IOException, InterruptedException {
    node.toProcess().sendSignal("TERM");
    node.toProcess().waitForExit();
    cluster.waitUntilReady(cluster.startNode(node.name()), READY_TIMEOUT);
  }

  /** Lets the process run in every second time slice. */
  private static Repair throttleProcess(JavaProcess process) {
    AtomicBoolean repaired = new AtomicBoolean();
    FutureTask<Boolean> task =
        new FutureTask<>(() -> {
          while (!repaired.get()) {
            process.sendSignal("STOP");
            Thread.sleep(CPU_TIME_SLICE);
            process.sendSignal("CONT");
            Thread.sleep(CPU_TIME_SLICE);
          }
          return true;
        });
    Thread.ofPlatform().name("cpu-throttle").daemon().start(task);
    return () -> {
      repaired.set(true);
      try {
        task.get();
      } catch (ExecutionException exception) {
        throw new IOException("could not signal process " + process.pid(), exception);
      }
    };
  }
}
