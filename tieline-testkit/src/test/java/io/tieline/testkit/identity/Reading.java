package io.tieline.testkit.identity;

import static io.tieline.api.ActorSchema.NULL;

/** The identity of a meter's reading. {@code sequence} and {@code voltageMv} may be absent. */
record Reading(long generation, long sequence, long timestampMs, long powerW, long voltageMv) {
  boolean hasSequence() {
    return sequence != NULL;
  }

  /** Returns the sequence, or else the timestamp. */
  long getKey() {
    return hasSequence() ? sequence : timestampMs;
  }

  boolean hasKeyOf(Reading other) {
    return generation == other.generation
        && sequence == other.sequence
        && getKey() == other.getKey();
  }

  boolean hasValuesOf(Reading other) {
    return powerW == other.powerW && voltageMv == other.voltageMv;
  }
}
