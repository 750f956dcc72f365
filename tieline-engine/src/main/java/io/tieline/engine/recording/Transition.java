package io.tieline.engine.recording;

import io.tieline.api.ActorAddress;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.protocol.event.EventValues;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Map;

/**
 * A difference between an actor and its recorded state, which the owner has found and logs.
 *
 * @param name the condition; for {@link Kind#UNREACHABLE_COUNT}, a lost feed or empty
 * @param argument a source's handle, or {@link #NO_SOURCE}; for {@link Kind#UNREACHABLE_COUNT},
 *     that count
 */
public record Transition(
    Kind kind,
    String name,
    ActorAddress view,
    int argument,
    long unixMs,
    Map<String, Object> value) {
  public static final int NO_SOURCE = -1;

  /** Ordinals are logged. */
  public enum Kind {
    START,
    END,
    /** A source that is in the condition has lost its feed. */
    UNKNOWN,
    /** Its feed is restored. */
    KNOWN,
    UNREACHABLE_COUNT
  }

  public void write(WireWriter output) {
    MapCodec.writeAddress(output.writeVarLong(kind.ordinal()).writeString(name), view);
    EventValues.write(output.writeSignedVarLong(argument).writeVarLong(unixMs), value);
  }

  static Transition read(WireReader input) {
    return new Transition(
        input.readEnum(Kind.values()),
        input.readString(),
        MapCodec.readAddress(input),
        (int) input.readSignedVarLong(),
        input.readVarLong(),
        EventValues.read(input));
  }
}
