package io.tieline.engine.partition.owner;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/** The owner time of a partition, and its voters' median wall clock, at one instant. */
public record ClockReading(long ownerTimeMs, long wallClockMs) {
  public static ClockReading read(WireReader input) {
    return new ClockReading(input.readVarLong(), input.readSignedVarLong());
  }

  public WireWriter write(WireWriter output) {
    return output.writeVarLong(ownerTimeMs).writeSignedVarLong(wallClockMs);
  }
}
