package io.tieline.engine.partition.explain;

import io.tieline.protocol.link.Freshness;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/**
 * All instances of a feed, as the owners of one or more partitions see them.
 *
 * @param ageMs the age of its oldest proof; {@link Freshness#UNKNOWN} if there is not even an
 *     estimate
 * @param estimated whether {@code ageMs} comes from wall clocks, because an owner has no proof
 * @param unreachableCount the sources of instances that their partitions have logged as lost
 * @param instanceStates by feed key, the worst state of each instance that has sources
 */
public record FeedSummary(
    String name,
    State state,
    long ageMs,
    boolean estimated,
    long sourceCount,
    long unreachableCount,
    SortedMap<String, State> instanceStates) {
  /** From best to worst. Ordinals are sent on the wire. */
  public enum State {
    LIVE,
    /** The feed or an owner is new, and the first confirmation is not yet overdue. */
    UNCONFIRMED,
    /** The feed is stopped, cut off or behind. */
    LOST
  }

  public long countLostInstances() {
    return instanceStates.values().stream().filter(State.LOST::equals).count();
  }

  /** Combines the summaries of one feed from different partitions or instances. */
  FeedSummary mergeWith(FeedSummary other) {
    SortedMap<String, State> mergedStates = new TreeMap<>(instanceStates);
    other.instanceStates.forEach((key, otherState) ->
        mergedStates.merge(key, otherState, BinaryOperator.maxBy(State::compareTo)));
    return new FeedSummary(
        name,
        state.compareTo(other.state) >= 0 ? state : other.state,
        Math.min(ageMs, other.ageMs) == Freshness.UNKNOWN
            ? Freshness.UNKNOWN
            : Math.max(ageMs, other.ageMs),
        estimated || other.estimated,
        sourceCount + other.sourceCount,
        unreachableCount + other.unreachableCount,
        mergedStates);
  }

  WireWriter write(WireWriter output) {
    output.writeString(name).writeVarLong(state.ordinal()).writeSignedVarLong(ageMs);
    output.writeBoolean(estimated).writeVarLong(sourceCount).writeVarLong(unreachableCount);
    return output.writeList(
        instanceStates.entrySet(),
        (writer, entry) ->
            writer.writeString(entry.getKey()).writeVarLong(entry.getValue().ordinal()));
  }

  static FeedSummary read(WireReader input) {
    return new FeedSummary(
        input.readString(),
        input.readEnum(State.values()),
        input.readSignedVarLong(),
        input.readBoolean(),
        input.readVarLong(),
        input.readVarLong(),
        readInstanceStates(input));
  }

  private static SortedMap<String, State> readInstanceStates(WireReader input) {
    SortedMap<String, State> states = new TreeMap<>();
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      states.put(input.readString(), input.readEnum(State.values()));
    }
    return states;
  }
}
