package io.tieline.server.site;

import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminMethods;
import io.tieline.protocol.admin.CutLink;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.Directory;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Role;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Measures the round trip between every pair of sites. It sends nothing unless it is asked, and no
 * promise depends on it. Belongs to the node's event loop.
 *
 * <p>A site answers through any of its catalog's replicas, so one dead node is not a cut.
 */
public final class SiteLinkProbe {
  /** The round trip of a link that did not answer. */
  public static final long NO_REPLY = -1;

  /** The link to {@code site}. */
  public record Link(String site, long roundTripMs) {}

  /** The links from {@code site} to the others; null if that site did not answer. */
  public record SiteLinks(String site, @Nullable List<Link> links) {}

  private static final long PING_TIMEOUT_NS = 800_000_000L;

  /** A request's timeout closes its connection, and a dial with TLS takes several round trips. */
  private static final long PING_REQUEST_TIMEOUT_NS = 2_000_000_000L;

  private static final long REPORT_TIMEOUT_NS = 1_300_000_000L;

  private final EventLoop loop;
  private final String ownSite;
  private final Directory directory;
  private final ControlClient client;

  /** Takes no detour, which would hide a cut. */
  private final ControlClient pingClient;

  private @Nullable CompletableFuture<List<Link>> ownLinks;
  private long measurementStartNs;

  public SiteLinkProbe(EventLoop loop, String ownSite, Directory directory, ControlClient client) {
    this.loop = loop;
    this.ownSite = ownSite;
    this.directory = directory;
    this.client = client;
    pingClient = new ControlClient(loop);
  }

  public void registerControlMethod(ControlServer server) {
    server.register(
        AdminMethods.GET_SITE_LINKS, Role.VIEWER, (request, reply) -> reportOwnLinks(reply));
  }

  /** Completes within 1.3 s, with one element per site. */
  public CompletableFuture<List<SiteLinks>> collectLinks(ClusterMap map) {
    return AdminClient.runForEach(map.getSites(), site -> fetchLinks(map, site));
  }

  private CompletableFuture<SiteLinks> fetchLinks(ClusterMap map, SiteMap site) {
    CompletableFuture<List<Link>> links =
        site.name().equals(ownSite)
            ? measureOwnLinks(map)
            : callSite(
                client,
                map,
                site,
                AdminMethods.GET_SITE_LINKS,
                REPORT_TIMEOUT_NS,
                reply -> reply.readList(input -> readLink(input, site)));
    return links.handle((result, failure) -> new SiteLinks(site.name(), result));
  }

  /** A hosted site has the links of its host, whose link to it is also its link to the host. */
  private static Link readLink(WireReader input, SiteMap site) {
    String name = input.readString();
    return new Link(
        name.equals(site.name()) ? site.getHostName() : name, input.readSignedVarLong());
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void reportOwnLinks(ControlCallback reply) {
    ClusterMap map = directory.getMap();
    if (map == null) {
      reply.onFailure("the node has not joined a cluster");
      return;
    }
    measureOwnLinks(map)
        .thenAccept(links -> {
          WireWriter body = new WireWriter().writeVarLong(links.size());
          links.forEach(
              link -> body.writeString(link.site()).writeSignedVarLong(link.roundTripMs()));
          reply.onSuccess(body);
        });
  }

  private CompletableFuture<List<Link>> measureOwnLinks(ClusterMap map) {
    if (ownLinks == null || loop.getNowNs() - measurementStartNs > CutLink.REUSE_INTERVAL_NS) {
      measurementStartNs = loop.getNowNs();
      ownLinks =
          AdminClient.runForEach(
              map.getSites().stream().filter(site -> !site.name().equals(ownSite)).toList(),
              site -> pingSite(map, site));
    }
    return ownLinks;
  }

  private CompletableFuture<Link> pingSite(ClusterMap map, SiteMap site) {
    long startNs = loop.getNowNs();
    CompletableFuture<Link> link =
        callSite(
                pingClient,
                map,
                site,
                ControlServer.ROLE_METHOD,
                PING_REQUEST_TIMEOUT_NS,
                reply -> Math.ceilDiv(loop.getNowNs() - startNs, 1_000_000))
            .handle((roundTripMs, failure) ->
                new Link(site.name(), failure == null ? roundTripMs : NO_REPLY));
    loop.createTimer(() -> link.complete(new Link(site.name(), NO_REPLY)))
        .scheduleBy(startNs + PING_TIMEOUT_NS);
    return link;
  }

  /** Completes with the first reply of the site's catalog replicas, and fails if none replies. */
  private static <T> CompletableFuture<T> callSite(
      ControlClient client,
      ClusterMap map,
      SiteMap site,
      String method,
      long timeoutNs,
      Function<WireReader, T> decoder) {
    CompletableFuture<T> result = new CompletableFuture<>();
    List<NodeInfo> nodes =
        site.catalog().replicas().stream().map(map::findNode).filter(Objects::nonNull).toList();
    if (nodes.isEmpty()) {
      return CompletableFuture.failedFuture(new IOException(site.name() + " has no known node"));
    }
    int[] pendingCount = {nodes.size()};
    ControlCallback callback =
        ControlCallback.of(
            reply -> result.complete(decoder.apply(reply)),
            cause -> {
              if (--pendingCount[0] == 0) {
                result.completeExceptionally(new IOException(cause));
              }
            });
    nodes.forEach(
        node -> client.call(node.endpoint(), method, new WireWriter(), timeoutNs, callback));
    return result;
  }
}
