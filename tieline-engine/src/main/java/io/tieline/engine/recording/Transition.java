package io.tieline.engine.recording;

import io.tieline.api.ActorAddress;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.protocol.event.EventValues;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A difference between an actor and its recorded state, which the owner has captured or found, and
 * logs.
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

  private static final Kind[] KINDS = Kind.values();

  /** Omits the name and the view if {@code previous} has them too. */
  void write(@Nullable Transition previous, WireWriter output) {
    boolean repeats = previous != null && previous.name.equals(name) && previous.view.equals(view);
    output.writeVarLong(kind.ordinal()).writeBoolean(repeats);
    if (!repeats) {
      MapCodec.writeAddress(output.writeString(name), view);
    }
    EventValues.write(output.writeSignedVarLong(argument).writeVarLong(unixMs), value);
  }

  static Transition read(@Nullable Transition previous, WireReader input) {
    Kind kind = input.readEnum(KINDS);
    Transition repeated = input.readBoolean() ? previous : null;
    return new Transition(
        kind,
        repeated == null ? input.readString() : repeated.name,
        repeated == null ? MapCodec.readAddress(input) : repeated.view,
        (int) input.readSignedVarLong(),
        input.readVarLong(),
        EventValues.read(input));
  }

  /** Returns whether the actor is {@link #view}, rather than the source {@link #argument}. */
  public boolean concernsView() {
    return kind == Kind.UNREACHABLE_COUNT || argument == NO_SOURCE;
  }
}
