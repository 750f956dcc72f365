package io.tieline.protocol.admin;

import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * No catalog replica of {@code site}, or no idle node if it is hosted, gets a direct reply from
 * {@code otherSite}.
 */
public record CutLink(String site, String otherSite) {
  /** A node reuses a measurement for this long. */
  public static final long REUSE_INTERVAL_NS = 1_000_000_000L;

  /** Measures a second time if a link is silent, because one late reply is no cut. */
  static CompletableFuture<List<CutLink>> collectCutLinks(AdminClient admin, ClusterMap map) {
    return measureSites(admin, map)
        .thenCompose(links ->
            links.isEmpty()
                ? CompletableFuture.completedFuture(links)
                : admin
                    .waitForDuration(REUSE_INTERVAL_NS)
                    .thenCompose(elapsed -> measureSites(admin, map)));
  }

  private static CompletableFuture<List<CutLink>> measureSites(AdminClient admin, ClusterMap map) {
    return AdminClient.runForEach(map.getSites(), site -> measureSite(admin, site))
        .thenApply(lists -> lists.stream().flatMap(List::stream).toList());
  }

  private static CompletableFuture<List<CutLink>> measureSite(AdminClient admin, SiteMap site) {
    List<NodeInfo> nodes =
        site.isHosted()
            ? site.epoch().idleNodes()
            : site.nodes().stream()
                .filter(node -> site.catalog().replicas().contains(node.name()))
                .toList();
    return AdminClient.collectResults(
            nodes,
            node ->
                admin.call(
                    node.endpoint(),
                    AdminMethods.GET_SITE_LINKS,
                    new WireWriter(0),
                    reply -> readCutLinks(reply, site.name())))
        .thenApply(reports ->
            reports.stream()
                .limit(1)
                .flatMap(List::stream)
                .filter(link -> reports.stream().allMatch(report -> report.contains(link)))
                .toList());
  }

  private static List<CutLink> readCutLinks(WireReader input, String site) {
    List<CutLink> links = new ArrayList<>();
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      String otherSite = input.readString();
      long roundTripMs = input.readSignedVarLong();
      if (roundTripMs < 0) {
        links.add(new CutLink(site, otherSite));
      }
    }
    return links;
  }
}
