package io.tieline.engine.partition.owner;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/** An upper bound on the age of a transit feed's proof; {@link #UNKNOWN} without a proof. */
public record TransitAge(String name, long ageNs) {
  static final long UNKNOWN = -1;

  public TransitAge addDelay(long delayNs) {
    return ageNs == UNKNOWN ? this : new TransitAge(name, ageNs + delayNs);
  }

  public static void write(WireWriter output, TransitAge age) {
    output.writeString(age.name).writeSignedVarLong(age.ageNs);
  }

  public static TransitAge read(WireReader input) {
    return new TransitAge(input.readString(), input.readSignedVarLong());
  }
}
