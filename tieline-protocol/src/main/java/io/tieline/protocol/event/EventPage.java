package io.tieline.protocol.event;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;

/**
 * One page of the event log.
 *
 * @param nextCursor continues after this page, on any node
 * @param hasMore whether to request the next page at once, even if this one is short
 * @param gap whether events after the request's cursor may have expired or been rolled back
 * @param unreachableSites their events are on later pages
 */
public record EventPage(
    List<RecordedEvent> events,
    String nextCursor,
    boolean hasMore,
    boolean gap,
    List<String> unreachableSites) {
  public WireWriter write(WireWriter output) {
    output.writeList(events, (writer, event) -> event.write(writer)).writeString(nextCursor);
    return output
        .writeBoolean(hasMore)
        .writeBoolean(gap)
        .writeList(unreachableSites, WireWriter::writeString);
  }

  public static EventPage read(WireReader input) {
    return new EventPage(
        input.readList(RecordedEvent::read),
        input.readString(),
        input.readBoolean(),
        input.readBoolean(),
        input.readList(WireReader::readString));
  }
}
