package io.tieline.engine.partition.owner;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/**
 * The age of a transit feed.
 *
 * @param ageNs if {@code confirmed}, an upper bound on the age of its proof; otherwise the part of
 *     the staleness timeout that has elapsed. Not negative
 */
public record TransitAge(String name, long ageNs, boolean confirmed) {
  public TransitAge addDelay(long delayNs) {
    return new TransitAge(name, ageNs + delayNs, confirmed);
  }

  public static void write(WireWriter output, TransitAge age) {
    output.writeString(age.name).writeSignedVarLong(age.confirmed ? age.ageNs : ~age.ageNs);
  }

  public static TransitAge read(WireReader input) {
    String name = input.readString();
    long encodedAge = input.readSignedVarLong();
    return new TransitAge(name, encodedAge < 0 ? ~encodedAge : encodedAge, encodedAge >= 0);
  }
}
