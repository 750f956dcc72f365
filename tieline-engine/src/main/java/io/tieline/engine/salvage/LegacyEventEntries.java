package io.tieline.engine.salvage;

import io.tieline.engine.partition.entry.EntryType;
import io.tieline.runtime.wire.WireReader;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The entries with events of the disk formats 1 to 3, which no history records. */
final class LegacyEventEntries {
  private LegacyEventEntries() {}

  /** Returns the batch of an entry whose type has been read; null for any other entry. */
  static @Nullable ByteBuffer findBatch(EntryType type, WireReader input) {
    if (type != EntryType.EVENTS_V1 && type != EntryType.EVENTS_V2 && type != EntryType.EVENTS_V3) {
      return null;
    }
    // The owner time, the wall clock and the feed.
    type.skipToOwnerTime(input).readVarLong();
    input.readVarLong();
    input.readString();
    if (type != EntryType.EVENTS_V1) {
      // The backfill flag and the implausible events.
      input.readBoolean();
      input.skipBytes(input.readVarInt());
    }
    return input.readBuffer(input.getRemaining());
  }
}
