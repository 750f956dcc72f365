package io.tieline.server.http;

import io.tieline.api.ActorSchema;
import io.tieline.api.EventField;
import io.tieline.api.EventSchema;
import io.tieline.formats.ViewJson;
import io.tieline.protocol.admin.ConfirmationWait;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.SiteMap;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * The body of {@code GET /v1/cluster}. Before {@code cluster init} it names only the answering
 * node.
 */
final class ClusterJson {
  private ClusterJson() {}

  static void writeMembers(
      JsonGenerator json, NodeInfo self, @Nullable ClusterMap map, List<ConfirmationWait> waits) {
    List<SiteMap> sites = map == null ? List.of() : map.getSites();
    json.writeStringProperty(
        "cluster_id",
        map == null ? null : HexFormat.of().toHexDigits(map.getSettings().clusterId()));
    writeNode(json.writeName("node"), self);
    json.writeArrayPropertyStart("nodes");
    (map == null ? List.of(self) : map.listNodes()).forEach(node -> writeNode(json, node));
    json.writeEndArray();
    ViewJson.writeStrings(json, "sites", sites.stream().map(SiteMap::name).toList());
    json.writeArrayPropertyStart("confirmation_waits");
    for (ConfirmationWait wait : waits) {
      json.writeStartObject().writeStringProperty("site", wait.site());
      ViewJson.writeStrings(json, "awaited_sites", wait.awaitedSites());
      json.writeStringProperty("command", wait.command()).writeEndObject();
    }
    json.writeEndArray();
    if (map != null) {
      ClusterSettings settings = map.getSettings();
      json.writeStringProperty("application", settings.application())
          .writeNumberProperty("stale_after_ms", settings.staleAfterMs())
          .writeNumberProperty("silent_after_ms", settings.silentAfterMs())
          .writeArrayPropertyStart("types");
      settings.schemas().forEach(schema -> writeType(json, schema));
      json.writeEndArray();
    }
  }

  private static void writeNode(JsonGenerator json, NodeInfo node) {
    json.writeStartObject()
        .writeStringProperty("name", node.name())
        .writeStringProperty("site", node.site())
        .writeStringProperty("rack", node.rack().isEmpty() ? null : node.rack())
        .writeStringProperty("host", node.host().isEmpty() ? null : node.host())
        .writeStringProperty("address", node.endpoint().toString())
        .writeStringProperty("http_url", node.httpUrl())
        .writeEndObject();
  }

  private static void writeType(JsonGenerator json, ActorSchema schema) {
    json.writeStartObject()
        .writeStringProperty("name", schema.name())
        .writeBooleanProperty("pinned", schema.pinned());
    ViewJson.writeStrings(json, "fields", schema.fields());
    EventSchema events = schema.events();
    if (events != null) {
      json.writeObjectPropertyStart("events")
          .writeStringProperty("collection", events.collection())
          .writeStringProperty("id_field", events.idField())
          .writeArrayPropertyStart("fields");
      for (EventField field : events.fields()) {
        json.writeStartObject()
            .writeStringProperty("name", field.name())
            .writeBooleanProperty("required", field.required())
            .writeNumberProperty("minimum", field.minimum())
            .writeNumberProperty("maximum", field.maximum())
            .writeEndObject();
      }
      json.writeEndArray().writeEndObject();
    }
    json.writeEndObject();
  }
}
