package io.tieline.protocol.admin;

import io.tieline.protocol.cluster.MapCodec;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.cluster.SiteMapDelta;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * Finds the leader of a site's catalog for an {@link AdminClient}, and changes the site's map
 * there.
 */
final class CatalogCaller {
  private final AdminClient admin;

  private final OwnerTracker owners;

  CatalogCaller(AdminClient admin, OwnerTracker owners) {
    this.admin = admin;
    this.owners = owners;
  }

  CompletableFuture<SiteMap> updateSite(SiteMap known, UnaryOperator<SiteMap> change) {
    return retryAtCatalog(known, (site, node) -> updateSiteOnce(site, node, change));
  }

  CompletableFuture<SiteMap> updateKnownSite(SiteMap known, UnaryOperator<SiteMap> change) {
    NodeInfo leader = owners.catalogLeaders.get(known.name());
    SiteMap changed = change.apply(known);
    return leader == null || changed.equals(known)
        ? updateSite(known, change)
        : watchRequest(known, leader, sendUpdate(leader, known, changed), successor -> {})
            .exceptionallyCompose(failure -> updateSite(known, change));
  }

  <T> CompletableFuture<T> retryAtCatalog(
      SiteMap known, BiFunction<SiteMap, NodeInfo, CompletableFuture<T>> request) {
    NodeInfo lastLeader = owners.catalogLeaders.get(known.name());
    ArrayDeque<NodeInfo> successors = new ArrayDeque<>();
    AtomicReference<SiteMap> newest = new AtomicReference<>(known);
    return admin.retryStep(
        "reach the catalog of site " + known.name(),
        attempt -> {
          // The catalog may have left the nodes that the map names, so try the others in turn.
          SiteMap site = selectSite(known, Objects.requireNonNull(newest.get()), attempt);
          List<String> replicas = site.catalog().replicas();
          int position = attempt % (replicas.size() + 1);
          int firstPosition =
              lastLeader == null ? 0 : Math.max(0, replicas.indexOf(lastLeader.name()));
          int nodeIndex =
              position < replicas.size()
                  ? site.findNodeIndex(replicas.get((firstPosition + position) % replicas.size()))
                  : attempt / (replicas.size() + 1) % site.nodes().size();
          NodeInfo node = successors.isEmpty() ? site.nodes().get(nodeIndex) : successors.remove();
          if (position == replicas.size()) {
            // Its leader may also be a node that was added since.
            admin
                .getMap(node.endpoint())
                .thenAccept(map ->
                    newest.accumulateAndGet(
                        map.findSite(known.name()),
                        (held, fetched) ->
                            fetched != null && fetched.isNewerThan(held) ? fetched : held));
          }
          return watchRequest(site, node, request.apply(site, node), successors::add);
        });
  }

  private <T> CompletableFuture<T> watchRequest(
      SiteMap site,
      NodeInfo target,
      CompletableFuture<T> request,
      Consumer<NodeInfo> successorListener) {
    return owners.watchRequest(
        site,
        site.catalog(),
        target,
        request,
        successorListener.andThen(successor -> owners.catalogLeaders.put(site.name(), successor)));
  }

  /**
   * The caller may know addresses that the catalog has yet to commit, so two maps with different
   * addresses take turns, each for a pass over the replicas.
   */
  private static SiteMap selectSite(SiteMap known, SiteMap newest, int attempt) {
    boolean differsInAddresses =
        known.nodes().stream()
            .anyMatch(node -> {
              int index = newest.findNodeIndex(node.name());
              return index >= 0 && !newest.nodes().get(index).endpoint().equals(node.endpoint());
            });
    int passNumber = attempt / (known.catalog().replicas().size() + 1);
    return differsInAddresses && passNumber % 2 == 0 ? known : newest;
  }

  private CompletableFuture<SiteMap> updateSiteOnce(
      SiteMap known, NodeInfo leader, UnaryOperator<SiteMap> change) {
    return admin
        .call(
            leader.endpoint(),
            known.qualifyMethod(AdminMethods.READ_CATALOG),
            new WireWriter(0),
            MapCodec::readSite)
        .thenCompose(site -> {
          owners.catalogLeaders.put(site.name(), leader);
          SiteMap changed = change.apply(site);
          return changed.equals(site)
              ? CompletableFuture.completedFuture(site)
              : sendUpdate(leader, site, changed);
        });
  }

  private CompletableFuture<SiteMap> sendUpdate(NodeInfo leader, SiteMap base, SiteMap changed) {
    SiteMap target = changed.withVersion(base.version() + 1);
    WireWriter body = SiteMapDelta.create(base, target).write(new WireWriter());
    return admin.call(
        leader.endpoint(), base.qualifyMethod(AdminMethods.UPDATE_CATALOG), body, reply -> target);
  }
}
