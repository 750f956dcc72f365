package io.tieline.engine.timeline;

import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Base64;
import java.util.Map;
import java.util.TreeMap;

/**
 * A reader's position in each partition. It has read nothing of any other partition.
 *
 * @param unverifiedDigest the digest of the scope with which the positions have advanced while a
 *     site could not name its part of that scope, or the topology was changing; 0 without such a
 *     scope
 */
record EventCursor(boolean newestFirst, Map<Integer, Position> positions, long unverifiedDigest) {
  /** Stands for several different scopes, of which at most one was complete. */
  private static final long MIXED_DIGEST = 1;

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
    Map<Integer, Position> positions = new TreeMap<>();
    if (text.isEmpty()) {
      return new EventCursor(newestFirst, positions, 0);
    }
    try {
      WireReader input = new WireReader(Base64.getUrlDecoder().decode(text));
      input.readBoolean();
      for (int remaining = input.readCount(); remaining > 0; remaining--) {
        positions.put(input.readVarInt(), Position.read(input));
      }
      EventCursor cursor =
          new EventCursor(newestFirst, positions, input.hasRemaining() ? input.readLong() : 0);
      if (cursor.encode().equals(text)) {
        return cursor;
      }
    } catch (IllegalArgumentException | MalformedDataException exception) {
      // Reported below.
    }
    throw new IllegalArgumentException(
        "cursor must be the next_cursor of a page of events with the same order");
  }

  /** Returns the cursor after a page that was read with {@code scope}. */
  EventCursor recordScope(Scope scope, boolean complete) {
    long digest =
        unverifiedDigest == 0 || unverifiedDigest == scope.digest() ? scope.digest() : MIXED_DIGEST;
    return new EventCursor(newestFirst, positions, complete ? 0 : digest);
  }

  /** Returns whether {@code scope} is complete, and earlier pages were read with another one. */
  boolean mayHaveSkippedEvents(Scope scope, boolean complete) {
    return unverifiedDigest != 0 && unverifiedDigest != scope.digest() && complete;
  }

  String encode() {
    WireWriter output = new WireWriter().writeBoolean(newestFirst);
    output.writeList(
        positions.entrySet(),
        (writer, entry) -> entry.getValue().write(writer.writeVarLong(entry.getKey())));
    if (unverifiedDigest != 0) {
      output.writeLong(unverifiedDigest);
    }
    return Base64.getUrlEncoder().withoutPadding().encodeToString(output.toByteArray());
  }
}
