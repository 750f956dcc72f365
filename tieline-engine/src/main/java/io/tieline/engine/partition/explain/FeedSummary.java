package io.tieline.engine.partition.explain;

import io.tieline.protocol.link.Freshness;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/**
 * A feed as the owners of one or more partitions see it.
 *
 * @param ageMs the age of its oldest proof; {@link Freshness#UNKNOWN} if there is not even an
 *     estimate
 * @param estimated whether {@code ageMs} comes from wall clocks, because an owner has no proof
 * @param unreachableCount the sources in the partitions that have logged the feed as lost
 */
public record FeedSummary(
    String name,
    State state,
    long ageMs,
    boolean estimated,
    long sourceCount,
    long unreachableCount) {
  /** From best to worst. Ordinals are sent on the wire. */
  public enum State {
    LIVE,
    /** The feed or an owner is new, and the first confirmation is not yet overdue. */
    UNCONFIRMED,
    /** The feed is stopped, cut off or behind. */
    LOST
  }

  /** Combines the summaries of one feed from different partitions. */
  FeedSummary mergeWith(FeedSummary other) {
    return new FeedSummary(
        name,
        state.compareTo(other.state) >= 0 ? state : other.state,
        Math.min(ageMs, other.ageMs) == Freshness.UNKNOWN
            ? Freshness.UNKNOWN
            : Math.max(ageMs, other.ageMs),
        estimated || other.estimated,
        sourceCount + other.sourceCount,
        unreachableCount + other.unreachableCount);
  }

  WireWriter write(WireWriter output) {
    output.writeString(name).writeVarLong(state.ordinal()).writeSignedVarLong(ageMs);
    return output.writeBoolean(estimated).writeVarLong(sourceCount).writeVarLong(unreachableCount);
  }

  static FeedSummary read(WireReader input) {
    return new FeedSummary(
        input.readString(),
        input.readEnum(State.values()),
        input.readSignedVarLong(),
        input.readBoolean(),
        input.readVarLong(),
        input.readVarLong());
  }
}
