package io.tieline.engine.history;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/**
 * The log entry that ends one step of an import, after its segments are listed.
 *
 * @param retainedFromMs the origin had deleted or lost no reading that was saved from this time on
 */
record ImportProgress(long importId, int sourceCount, RemoteRange remainder, long retainedFromMs) {
  WireWriter write(WireWriter output) {
    return remainder
        .write(output.writeVarLong(importId).writeVarLong(sourceCount))
        .writeVarLong(retainedFromMs);
  }

  static ImportProgress read(WireReader input) {
    return new ImportProgress(
        input.readVarLong(), input.readVarInt(), RemoteRange.read(input), input.readVarLong());
  }
}
