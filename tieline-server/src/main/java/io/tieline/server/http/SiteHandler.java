package io.tieline.server.http;

import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.server.site.SiteLinkProbe;
import io.tieline.server.site.SiteLinkProbe.Link;
import io.tieline.server.site.SiteLinkProbe.SiteLinks;
import io.vertx.core.Future;
import io.vertx.ext.web.RoutingContext;
import java.util.List;
import tools.jackson.core.JsonGenerator;

/** {@code GET /v1/sites}: the links between all sites. */
record SiteHandler(NodeBridge node, SiteLinkProbe probe) {
  private static final long NODE_TIMEOUT_MS = 2_000;

  @SuppressWarnings("FutureReturnValueIgnored")
  Future<?> listSites(RoutingContext request) {
    Parameters.checkNames(request);
    ClusterMap map = node.getMap();
    return node.<List<SiteLinks>>callNode(
            NODE_TIMEOUT_MS, reply -> probe.collectLinks(map).thenAccept(reply))
        .compose(sites ->
            Responses.sendObject(
                request.response(),
                json -> {
                  json.writeArrayPropertyStart("sites");
                  sites.forEach(site -> writeSite(json, site));
                  json.writeEndArray();
                }));
  }

  private static void writeSite(JsonGenerator json, SiteLinks site) {
    json.writeStartObject().writeStringProperty("name", site.site()).writeName("round_trip_ms");
    List<Link> links = site.links();
    if (links == null) {
      json.writeNull();
    } else {
      json.writeStartObject();
      for (Link link : links) {
        if (link.roundTripMs() == SiteLinkProbe.NO_REPLY) {
          json.writeNullProperty(link.site());
        } else {
          json.writeNumberProperty(link.site(), link.roundTripMs());
        }
      }
      json.writeEndObject();
    }
    json.writeEndObject();
  }
}
