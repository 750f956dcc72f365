package io.tieline.testkit.simulation.fault;

import io.tieline.engine.catalog.directory.NodeDirectory;
import io.tieline.engine.recovery.SiteConfirmation;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * An operator who runs {@code confirm-site} when all running nodes of a site have waited for their
 * confirmation for 3 s. The attestation is true: no node knows a later epoch of that site.
 */
final class SiteConfirmations {
  private static final long POLL_INTERVAL_NS = 500_000_000;
  private static final int MAX_WAITING_POLL_COUNT = 6;

  private final SimulatedCluster cluster;
  private final Map<String, Integer> waitingPollCounts = new HashMap<>();
  private final Map<String, Long> newestEpochs = new HashMap<>();

  SiteConfirmations(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  void schedulePoll() {
    cluster
        .getWorld()
        .schedule(
            POLL_INTERVAL_NS,
            () -> {
              cluster.listSites().forEach(this::checkSite);
              schedulePoll();
            });
  }

  private void checkSite(String siteName) {
    List<NodeDirectory> members = new ArrayList<>();
    for (SimulatedNode node : cluster.listNodes()) {
      SiteMap site = node.isRunning() ? node.getNode().getDirectory().findSite(siteName) : null;
      if (site != null
          && newestEpochs.merge(siteName, site.epoch().number(), Math::max) == site.epoch().number()
          && site.getHostName().equals(node.getSite())
          && !node.getLoop().isPaused()) {
        members.add(node.getNode().getDirectory());
      }
    }
    List<NodeDirectory> waiting =
        members.stream()
            .filter(directory ->
                directory.listConfirmationWaits().stream()
                    .anyMatch(wait -> wait.site().equals(siteName)))
            .toList();
    if (waiting.isEmpty() || waiting.size() < members.size()) {
      waitingPollCounts.remove(siteName);
    } else if (waitingPollCounts.merge(siteName, 1, Integer::sum) > MAX_WAITING_POLL_COUNT) {
      cluster.getWorld().writeLog("fault", "confirm-site " + siteName);
      NodeDirectory directory = waiting.getFirst();
      var _ =
          SiteConfirmation.confirmSite(
              cluster.createAdminClient(directory.getSelf().site()),
              Objects.requireNonNull(directory.getMap()),
              siteName);
    }
  }
}
