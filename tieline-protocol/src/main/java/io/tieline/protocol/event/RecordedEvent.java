package io.tieline.protocol.event;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One event of the log.
 *
 * @param id unique, and the same in every reply
 * @param view the actor's address, or {@code site/NAME} for an event without an actor
 * @param parent a source's view
 * @param site the site of the partition that logged it
 * @param value each member is a {@link Long}, a {@link Boolean} or a {@link String}
 */
public record RecordedEvent(
    String id,
    String type,
    String view,
    @Nullable String parent,
    String site,
    long unixMs,
    long recordedUnixMs,
    Map<String, Object> value) {
  public WireWriter write(WireWriter output) {
    output
        .writeString(id)
        .writeString(type)
        .writeString(view)
        .writeString(parent == null ? "" : parent);
    return EventValues.write(
        output.writeString(site).writeVarLong(unixMs).writeVarLong(recordedUnixMs), value);
  }

  public static RecordedEvent read(WireReader input) {
    String id = input.readString();
    String type = input.readString();
    String view = input.readString();
    String parent = input.readString();
    return new RecordedEvent(
        id,
        type,
        view,
        parent.isEmpty() ? null : parent,
        input.readString(),
        input.readVarLong(),
        input.readVarLong(),
        EventValues.read(input));
  }
}
