package io.tieline.server.websocket;

import io.tieline.formats.ViewJson;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.link.Copy;
import io.tieline.protocol.link.Freshness;
import io.tieline.protocol.link.RowLayout;
import io.tieline.protocol.link.ViewStatus;
import java.io.StringWriter;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.json.JsonMapper;

/** Encodes a version of a row once for all subscribers. Used only on the node's event loop. */
final class RowJsonCache {
  private static final int ENTRY_COUNT = 4_096;

  private record Entry(Copy copy, long version, String members) {}

  /** Indexed by the address's hash; a collision costs one more encoding. */
  private final @Nullable Entry[] entries = new Entry[ENTRY_COUNT];

  /** Returns the members of a {@code row} message after its id, without braces. */
  String encodeMembers(Copy copy, ClusterSettings settings) {
    int index = copy.getAddress().hashCode() & (ENTRY_COUNT - 1);
    Entry entry = entries[index];
    if (entry == null || entry.copy() != copy || entry.version() != copy.getVersion()) {
      StringWriter text = new StringWriter();
      try (JsonGenerator json = JsonMapper.shared().createGenerator(text)) {
        long[] row = copy.getRow();
        json.writeStartObject();
        json.writeNumberProperty("version", copy.getVersion());
        ViewStatus feedStatus = Freshness.getFeedStatus(row);
        json.writeBooleanProperty(
            "degraded",
            (row[RowLayout.FLAGS] & RowLayout.FLAG_DEGRADED) != 0
                || feedStatus != ViewStatus.FRESH);
        json.writeStringProperty("feed_status", ViewJson.formatName(feedStatus));
        json.writeBooleanProperty("topology_changing", RowLayout.hasMixedTopology(row));
        json.writeName("value");
        int typeIndex = settings.findTypeIndex(copy.getAddress().type());
        ViewJson.writeValue(json, settings.schemas().get(typeIndex), row);
        json.writeEndObject();
      }
      StringBuffer object = text.getBuffer();
      entry = new Entry(copy, copy.getVersion(), object.substring(1, object.length() - 1));
      entries[index] = entry;
    }
    return entry.members();
  }
}
