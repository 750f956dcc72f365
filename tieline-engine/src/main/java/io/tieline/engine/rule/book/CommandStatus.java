package io.tieline.engine.rule.book;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/**
 * What a rule's receiver was told.
 *
 * @param state {@link Action#NONE} if the receiver may be in either state. A restore counts only
 *     once it is confirmed
 * @param sinceUnixMs when the rule last decided, or its state became unknown; otherwise 0
 * @param unconfirmedAction that of the last command, unless it is confirmed; otherwise {@link
 *     Action#NONE}
 * @param delivery that of the last command
 * @param removed whether the rule is listed only because it is unrestored
 * @param disarmed whether it was disarmed or removed while unrestored
 * @param inhibited whether an {@link Inhibit} applies
 * @param awaitingRestore whether only an operator or {@code restoreDueUnixMs} will end the shed
 * @param restoreDueUnixMs when {@link Rule#restoreAfterMs} ends; 0 if that time is not running
 */
public record CommandStatus(
    Action state,
    long sinceUnixMs,
    Action unconfirmedAction,
    Delivery delivery,
    boolean removed,
    boolean disarmed,
    boolean inhibited,
    boolean awaitingRestore,
    long restoreDueUnixMs) {
  void write(WireWriter output) {
    output.writeVarLong(state.ordinal()).writeVarLong(sinceUnixMs);
    output.writeVarLong(unconfirmedAction.ordinal()).writeVarLong(delivery.ordinal());
    output.writeBoolean(removed).writeBoolean(disarmed).writeBoolean(inhibited);
    output.writeBoolean(awaitingRestore).writeVarLong(restoreDueUnixMs);
  }

  static CommandStatus read(WireReader input) {
    return new CommandStatus(
        input.readEnum(Action.values()),
        input.readVarLong(),
        input.readEnum(Action.values()),
        input.readEnum(Delivery.values()),
        input.readBoolean(),
        input.readBoolean(),
        input.readBoolean(),
        input.readBoolean(),
        input.readVarLong());
  }
}
