package io.tieline.engine.history;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/**
 * The log entry that ends one step of an import, after its segments are listed.
 *
 * @param retainedFromMs the origin had deleted no reading that was saved from this time on
 * @param lostRange what the step has passed without getting it, since the origin lacks the files
 */
record ImportProgress(
    long importId,
    int sourceCount,
    RemoteRange remainder,
    long retainedFromMs,
    RemoteRange lostRange) {
  WireWriter write(WireWriter output) {
    remainder
        .write(output.writeVarLong(importId).writeVarLong(sourceCount))
        .writeVarLong(retainedFromMs);
    return lostRange.isEmpty() ? output : lostRange.write(output);
  }

  static ImportProgress read(WireReader input) {
    long importId = input.readVarLong();
    int sourceCount = input.readVarInt();
    RemoteRange remainder = RemoteRange.read(input);
    return new ImportProgress(
        importId,
        sourceCount,
        remainder,
        input.readVarLong(),
        input.hasRemaining() ? RemoteRange.read(input) : remainder.withoutRemainder());
  }
}
