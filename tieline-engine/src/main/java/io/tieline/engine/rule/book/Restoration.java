package io.tieline.engine.rule.book;

import io.tieline.api.ActorAddress;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/**
 * When a rule restores.
 *
 * @param holdMs how long the value must stay past the restore threshold
 * @param minShedMs the shortest time from a shed's delivery to a restore that the rule decides
 * @param spreadMs the restores of different views are delayed by different parts of this time
 * @param manual whether only an operator restores
 */
public record Restoration(long holdMs, long minShedMs, long spreadMs, boolean manual) {
  public static final int DEFAULT_WILDCARD_SPREAD_MS = 60_000;

  /** Returns the restoration of a rule that has only {@code hold_ms}. */
  public static Restoration createDefault(long holdMs) {
    return new Restoration(holdMs, 0, 0, false);
  }

  /** Returns the part of {@link #spreadMs} for {@code view}, which is the same at every owner. */
  public long computeDelayMs(ActorAddress view) {
    return spreadMs == 0 ? 0 : Long.remainderUnsigned(ViewSet.hashView(view), spreadMs);
  }

  WireWriter write(WireWriter output) {
    output.writeVarLong(holdMs).writeVarLong(minShedMs);
    return output.writeVarLong(spreadMs).writeBoolean(manual);
  }

  static Restoration read(WireReader input) {
    return new Restoration(
        input.readVarInt(), input.readVarInt(), input.readVarInt(), input.readBoolean());
  }
}
