package io.tieline.formats;

import io.tieline.protocol.event.RecordedEvent;
import tools.jackson.core.JsonGenerator;

/** The JSON of an event of the log. */
public final class EventJson {
  private EventJson() {}

  public static void writeMembers(JsonGenerator json, RecordedEvent event) {
    json.writeStringProperty("id", event.id())
        .writeStringProperty("type", event.type())
        .writeStringProperty("view", event.view())
        .writeStringProperty("parent", event.parent())
        .writeStringProperty("site", event.site())
        .writeNumberProperty("unix_ms", event.unixMs())
        .writeNumberProperty("recorded_unix_ms", event.recordedUnixMs())
        .writeObjectPropertyStart("value");
    event
        .value()
        .forEach((name, member) -> {
          switch (member) {
            case Long number -> json.writeNumberProperty(name, number);
            case Boolean flag -> json.writeBooleanProperty(name, flag);
            default -> json.writeStringProperty(name, member.toString());
          }
        });
    json.writeEndObject();
  }
}
