package io.tieline.engine.recovery;

import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.admin.StandbyLayout;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** The operator's override of the {@link RestartFence}. */
public final class SiteConfirmation {
  /**
   * Request: a site's name and epoch, and whether the operator also attests that no missing voter
   * was force-recovered. Reply: empty; a failure if the node knows another epoch.
   */
  static final String METHOD = "recovery.confirm-site";

  /** Outlasts an election after a restart. */
  private static final long ELECTION_TIMEOUT_NS = 3_000_000_000L;

  private SiteConfirmation() {}

  /**
   * Confirms the epoch that {@code siteName} has in {@code map}. Returns the nodes that accepted
   * it, from which the others learn it, and fails if there is none.
   */
  public static CompletableFuture<List<String>> confirmSite(
      AdminClient admin, ClusterMap map, String siteName) {
    SiteMap site = getSite(map, siteName);
    return confirmSite(admin, site, site.nodes());
  }

  /** Confirms {@code site} on {@code nodes}, which may have other addresses than in the map. */
  public static CompletableFuture<List<String>> confirmSite(
      AdminClient admin, SiteMap site, List<NodeInfo> nodes) {
    return sendConfirmation(admin, nodes, site, true);
  }

  /**
   * Confirms what a move or takeover to {@code placed} attests, before its commit. The site's new
   * epoch begins while the host's processes run. If a takeover leaves no standby, the only other
   * site with nodes is stopped, so nothing else can be running the host's other sites either.
   *
   * @param hostNodes the reachable nodes of the site that is to host it
   */
  public static CompletableFuture<List<List<String>>> confirmArrival(
      AdminClient admin, ClusterMap map, SiteMap placed, List<NodeInfo> hostNodes) {
    ClusterMap placedMap = map.withSite(placed);
    boolean coversHost =
        placed.epoch().findInitialLoss() != null
            && StandbyLayout.findStandbySite(placedMap, placed).isEmpty();
    return AdminClient.runForEach(
        map.getSites().stream()
            .filter(site ->
                site.getHostName().equals(placed.getHostName())
                    ? coversHost
                    : site.name().equals(placed.name()) && placed.isHosted())
            .toList(),
        site -> sendConfirmation(admin, hostNodes, site, false));
  }

  private static CompletableFuture<List<String>> sendConfirmation(
      AdminClient admin, List<NodeInfo> nodes, SiteMap site, boolean coversMissingVoters) {
    WireWriter request =
        new WireWriter()
            .writeString(site.name())
            .writeVarLong(site.epoch().number())
            .writeBoolean(coversMissingVoters);
    return AdminClient.runForEach(
            nodes,
            node ->
                admin
                    .call(node.endpoint(), METHOD, request, reply -> "")
                    .exceptionally(failure ->
                        node.name() + ": " + AdminClient.unwrapFailure(failure).getMessage()))
        .thenApply(failures -> {
          if (!failures.contains("")) {
            throw new AdminException(
                "no node accepted the confirmation of site " + site.name() + ": " + failures);
          }
          return IntStream.range(0, failures.size())
              .filter(index -> failures.get(index).isEmpty())
              .mapToObj(index -> nodes.get(index).name())
              .toList();
        });
  }

  /** Returns whether every partition of {@code siteName} has an owner within 3 s. */
  public static CompletableFuture<Boolean> waitForOwners(
      AdminClient admin, ClusterMap map, String siteName) {
    return AdminClient.runForEach(
            getSite(map, siteName).partitions(),
            partition ->
                admin
                    .withRetryTimeout(ELECTION_TIMEOUT_NS)
                    .retryStep("find an owner", attempt -> admin.findOwner(map, partition)))
        .handle((owners, failure) -> failure == null);
  }

  /** Throws {@link IllegalArgumentException} if {@code map} lacks {@code siteName}. */
  public static SiteMap getSite(ClusterMap map, String siteName) {
    SiteMap site = map.findSite(siteName);
    if (site == null) {
      throw new IllegalArgumentException(
          "unknown site '" + siteName + "'; the sites are " + map.listSiteNames());
    }
    return site;
  }
}
