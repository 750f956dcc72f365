package io.tieline.testkit.verification.history;

import java.util.Set;

/**
 * What a scripted meter measured at {@code timeMs}, whether or not a gateway ever sent it.
 *
 * @param deviceSequence {@link ActorSchema#NULL} if the timestamp serves as the sequence
 * @param flags added to by the {@link Recorder}, under its lock
 */
public record Measurement(
    int timeMs,
    int generation,
    long deviceSequence,
    long timestampMs,
    long powerW,
    long voltageMv,
    Set<Flag> flags) {
  /** What is known about the reading and its delivery. */
  public enum Flag {
    /** An attempt before its acknowledgement was not declared as backfill. */
    SENT_AS_CURRENT,
    /** An attempt before its acknowledgement was declared as backfill. */
    SENT_AS_BACKFILL
  }

  public boolean hasFlag(Flag flag) {
    return flags.contains(flag);
  }
}
