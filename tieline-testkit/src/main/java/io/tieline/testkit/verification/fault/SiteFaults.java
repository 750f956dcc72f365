package io.tieline.testkit.verification.fault;

import io.tieline.devtools.process.JavaProcess;
import io.tieline.devtools.process.Polling;
import io.tieline.engine.standby.operation.SiteMove;
import io.tieline.engine.standby.operation.SiteTakeover;
import io.tieline.protocol.admin.StandbyLayout;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.testkit.verification.client.Clients;
import io.tieline.testkit.verification.fault.FaultScope.Step;
import io.tieline.testkit.verification.fault.FaultScope.Target;
import io.tieline.testkit.verification.history.Fault;
import io.tieline.testkit.verification.history.Recorder;
import io.tieline.testkit.verification.history.Workload.Meter;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;

/** Takeovers and planned moves. Each ends when the site runs on its own nodes again. */
record SiteFaults(NodeFaults nodes, TopologyFaults topology, Clients clients) {
  private static final Duration FENCE_TIMEOUT = Duration.ofSeconds(30);

  void runMove(String site, List<String> names, String destination, Step whileHosted)
      throws IOException, InterruptedException {
    nodes
        .scope()
        .runFault(
            FaultKind.SITE_MOVE.formatName(),
            createTarget(names),
            () -> {},
            () -> {},
            () -> {
              moveSite(site, destination);
              whileHosted.run();
              moveSite(site, site);
            });
  }

  /**
   * Destroys {@code site}, at times in a topology change, and takes it over, at times while a node
   * of its standby is down.
   */
  void runTakeover(String site, List<String> names, SplittableRandom random, Step whileHosted)
      throws IOException, InterruptedException {
    Recorder recorder = nodes.scope().recorder();
    ClusterMap map = nodes.admin().fetchMap(nodes.listUrls());
    List<NodeInfo> standbyNodes =
        StandbyLayout.findStandbySite(map, Objects.requireNonNull(map.findSite(site)))
            .orElseThrow()
            .nodes();
    recorder.startRollback(site, recorder.readClockMs() - Fault.MAX_STANDBY_LAG_MS);
    Thread.sleep(NodeFaults.REPLY_TIMEOUT);
    Step destroy =
        () -> {
          if (random.nextBoolean()) {
            topology.commitMove(false);
          }
          JavaProcess.killAll(nodes.listProcesses(names));
        };
    Step recover =
        () -> {
          if (random.nextBoolean()) {
            String standbyNode = standbyNodes.get(random.nextInt(standbyNodes.size())).name();
            nodes.runRestart(
                FaultKind.KILL.formatName(),
                List.of(standbyNode),
                "KILL",
                () -> takeOverSite(map, site),
                () -> {});
          } else {
            takeOverSite(map, site);
          }
          whileHosted.run();
          replaceNodes(names);
          moveSite(site, site);
          topology.repeatLastChange();
        };
    nodes
        .scope()
        .runFault(
            Fault.SITE_TAKEOVER,
            createTarget(names),
            destroy,
            () -> Thread.sleep(NodeFaults.REPLY_TIMEOUT),
            recover);
  }

  /** The gateways replay what was acknowledged from the reported time on, and nothing else. */
  private void takeOverSite(ClusterMap map, String site) throws IOException, InterruptedException {
    Recorder recorder = nodes.scope().recorder();
    SiteTakeover.Result plan =
        nodes
            .admin()
            .runOperation(client -> new SiteTakeover(client, map, site, null).describeTakeover());
    int completeMs = (int) (plan.completeUnixMs() - recorder.getStartUnixMs());
    nodes
        .scope()
        .log()
        .accept("the copy of " + site + " is complete through " + completeMs + " ms");
    recorder.startRollback(site, completeMs);
    Map<Meter, List<Integer>> lostSequences = recorder.finishRollback(site);
    nodes.admin().runOperation(client -> new SiteTakeover(client, map, site, null).takeOverSite());
    clients.resendReadings(lostSequences);
  }

  /** The former nodes return, and must stop by themselves. They are then emptied and added. */
  private void replaceNodes(List<String> names) throws IOException, InterruptedException {
    for (String name : names) {
      nodes.cluster().startNode(name);
      if (!Polling.waitUntil(
          () -> !nodes.cluster().getNode(name).toProcess().isRunning(), FENCE_TIMEOUT)) {
        throw new IOException(name + " still runs, although its site was taken over");
      }
    }
    for (String name : names) {
      nodes.deleteData(name);
      nodes.cluster().startNode(name);
    }
    for (String name : names) {
      nodes.addNode(name);
    }
  }

  private void moveSite(String site, String destination) throws IOException, InterruptedException {
    ClusterMap map = nodes.admin().fetchMap(nodes.listUrls());
    nodes.admin().runOperation(client -> new SiteMove(client, map, site, destination).moveSite());
  }

  private static Target createTarget(List<String> names) {
    return new Target(List.of(), names, List.of(), List.of(), false, true);
  }
}
