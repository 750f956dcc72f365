package io.tieline.engine.timeline;

import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Base64;
import java.util.Map;
import java.util.TreeMap;

/** A reader's position in each partition. It has read nothing of any other partition. */
record EventCursor(boolean newestFirst, Map<Integer, Position> positions) {
  /** The last event that the reader has passed. */
  record Position(int lineage, long number) {
    WireWriter write(WireWriter output) {
      return output.writeInt(lineage).writeVarLong(number);
    }

    static Position read(WireReader input) {
      return new Position(input.readInt(), Math.clamp(input.readVarLong(), 0, Long.MAX_VALUE - 1));
    }
  }

  static EventCursor decode(String text, boolean newestFirst) {
    EventCursor cursor = new EventCursor(newestFirst, new TreeMap<>());
    if (text.isEmpty()) {
      return cursor;
    }
    try {
      WireReader input = new WireReader(Base64.getUrlDecoder().decode(text));
      input.readBoolean();
      for (int remaining = input.readCount(); remaining > 0; remaining--) {
        cursor.positions().put(input.readVarInt(), Position.read(input));
      }
      if (cursor.encode().equals(text)) {
        return cursor;
      }
    } catch (IllegalArgumentException | MalformedDataException exception) {
      // Reported below.
    }
    throw new IllegalArgumentException(
        "cursor must be the next_cursor of a page of events with the same order");
  }

  String encode() {
    WireWriter output = new WireWriter().writeBoolean(newestFirst);
    output.writeList(
        positions.entrySet(),
        (writer, entry) -> entry.getValue().write(writer.writeVarLong(entry.getKey())));
    return Base64.getUrlEncoder().withoutPadding().encodeToString(output.toByteArray());
  }
}
