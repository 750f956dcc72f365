package io.tieline.engine.catalog.operation;

import io.tieline.engine.catalog.directory.StoredSchemas;
import io.tieline.protocol.admin.AddressChange;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminMethods;
import io.tieline.protocol.admin.NodeStatus;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.Connection;
import io.tieline.runtime.Timer;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * One run of {@code cluster add-node}. Each site's nodes are committed together, so they may swap
 * addresses. Until then the members' new addresses are announced to their sites, which lets a
 * catalog elect a leader even if all of its replicas have moved.
 */
final class NodeAddition {
  private static final long ANNOUNCEMENT_INTERVAL_NS = 1_000_000_000;

  private final AdminClient admin;
  private ClusterMap map;
  private final List<NodeInfo> nodes;
  private final List<AddressChange> changes = new ArrayList<>();
  private final Timer announcementTimer;

  /** The sites of {@link #nodes}, with each member at its present address. */
  private final List<SiteMap> sites;

  NodeAddition(AdminClient admin, ClusterMap map, List<NodeInfo> nodes) {
    this.admin = admin;
    this.map = map;
    this.nodes = nodes;
    sites = nodes.stream().map(this::getSite).distinct().toList();
    announcementTimer = admin.getLoop().createTimer(this::announceAddresses);
    for (NodeInfo node : nodes) {
      NodeInfo member = map.findNode(node.name());
      if (member != null && !member.endpoint().equals(node.endpoint())) {
        changes.add(new AddressChange(node.name(), member.endpoint(), node.endpoint()));
      }
    }
  }

  CompletableFuture<ClusterMap> start() {
    return AdminClient.runForEach(nodes, this::checkCandidate)
        .thenCompose(ignored -> AdminClient.runForEach(changes, this::checkFormerAddress))
        .thenCompose(ignored -> StoredSchemas.restoreSchemas(admin, map, nodes))
        .thenCompose(stored -> {
          map = stored;
          announceAddresses();
          return AdminClient.runForEach(sites, site -> admin.updateSite(site, this::putNodes));
        })
        .whenComplete((updated, failure) -> announcementTimer.cancel())
        .thenCompose(this::distributeMap);
  }

  private SiteMap getSite(NodeInfo node) {
    SiteMap site = map.findSite(node.site());
    if (site == null) {
      throw new IllegalArgumentException(
          "node "
              + node.name()
              + " is in the site '"
              + node.site()
              + "'; the cluster's sites are "
              + map.listSiteNames());
    }
    return site.withNodes(
        site.nodes().stream().map(this::getPresentInfo).toList(), site.drainingNodes());
  }

  private NodeInfo getPresentInfo(NodeInfo member) {
    return nodes.stream()
        .filter(node -> node.name().equals(member.name()) && node.site().equals(member.site()))
        .findFirst()
        .orElse(member);
  }

  private CompletableFuture<Void> checkCandidate(NodeInfo node) {
    return admin
        .retryStep(
            "reach node " + node.name(),
            attempt ->
                admin
                    .getStatus(node.endpoint())
                    .exceptionallyCompose(failure ->
                        CompletableFuture.failedFuture(
                            String.valueOf(failure.getMessage())
                                    .endsWith(Connection.CLUSTER_REFUSAL)
                                ? createClusterConflict(node)
                                : failure)))
        .thenAccept(status -> checkStatus(node, status));
  }

  private void checkStatus(NodeInfo node, NodeStatus status) {
    status.checkIdentity(node, map.getSettings().application());
    long clusterId = status.mapVersions().clusterId();
    if (clusterId != 0 && clusterId != map.getSettings().clusterId()) {
      throw createClusterConflict(node);
    }
    for (NodeInfo member :
        Stream.concat(map.listNodes().stream().map(this::getPresentInfo), nodes.stream())
            .toList()) {
      boolean sameName = member.name().equals(node.name());
      if (!member.equals(node) && (sameName || member.endpoint().equals(node.endpoint()))) {
        throw new IllegalArgumentException(
            "node "
                + node.name()
                + " has the "
                + (sameName ? "name" : "address")
                + " of the member "
                + member.name()
                + " in site "
                + member.site()
                + "; remove that member first"
                + (sameName ? "" : ", or add its new URL to this command"));
      }
    }
  }

  private static IllegalArgumentException createClusterConflict(NodeInfo node) {
    return new IllegalArgumentException(
        "node " + node.name() + " belongs to another cluster; empty its data directory first");
  }

  private CompletableFuture<Boolean> checkFormerAddress(AddressChange change) {
    return admin
        .getStatus(change.mappedEndpoint())
        .handle((other, failure) -> {
          if (failure == null
              && other.node().name().equals(change.nodeName())
              && !other.node().endpoint().equals(change.newEndpoint())) {
            throw new IllegalArgumentException(
                "a node named "
                    + change.nodeName()
                    + " is still running at "
                    + change.mappedEndpoint());
          }
          return true;
        });
  }

  /**
   * Sends the map first, since a node may have none or an older one. The next round repeats a
   * failed call.
   */
  private void announceAddresses() {
    if (changes.isEmpty()) {
      return;
    }
    announcementTimer.scheduleBy(admin.getLoop().getNowNs() + ANNOUNCEMENT_INTERVAL_NS);
    WireWriter body =
        new WireWriter()
            .writeLong(map.getSettings().clusterId())
            .writeList(changes, (output, change) -> change.write(output));
    AdminClient.collectResults(
        sites.stream().flatMap(site -> site.nodes().stream()).distinct().toList(),
        node ->
            admin
                .getStatus(node.endpoint())
                .thenCompose(status ->
                    status.node().name().equals(node.name())
                            && sites.stream().anyMatch(status.mapVersions()::lacks)
                        ? admin.pushMap(node.endpoint(), map)
                        : CompletableFuture.completedFuture(true))
                .thenCompose(
                    ignored -> admin.call(node.endpoint(), AdminMethods.ANNOUNCE_ADDRESSES, body)));
  }

  private SiteMap putNodes(SiteMap current) {
    SiteMap site = current;
    for (NodeInfo node : nodes) {
      site = node.site().equals(site.name()) ? MembershipEditor.putNode(site, node) : site;
    }
    return site;
  }

  private CompletableFuture<ClusterMap> distributeMap(List<SiteMap> updatedSites) {
    List<SiteMap> allSites = new ArrayList<>(map.getSites());
    updatedSites.forEach(site -> allSites.set(site.getIndex(), site));
    ClusterMap updated = new ClusterMap(map.getSettings(), allSites);
    return AdminClient.runForEach(
            nodes,
            node ->
                admin
                    .retryStep(
                        "send the map to node " + node.name(),
                        attempt -> admin.pushMap(node.endpoint(), updated))
                    .thenCompose(ignored -> admin.waitUntilReady(node)))
        .thenApply(ignored -> updated);
  }
}
