package io.tieline.engine.rule.book;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** An imported rule that waits for the activation, with the command that it was delivering. */
public record RuleArrival(RuleState state, @Nullable Decision command) {
  /** Returns null if an edit has superseded {@link #command} since the import. */
  @Nullable Decision findPendingCommand() {
    return state.pendingSequence == 0 ? null : command;
  }

  void write(WireWriter output, long baseMs) {
    state.write(output, baseMs);
    output.writeBoolean(command != null);
    if (command != null) {
      command.write(output);
      output.writeSignedVarLong(baseMs - command.ownerTimeMs());
    }
  }

  static RuleArrival read(WireReader input, long baseMs) {
    return new RuleArrival(
        RuleState.read(input, Rule.FORMAT_VERSION, baseMs),
        input.readBoolean()
            ? Decision.read(input).withOwnerTime(Math.max(0, baseMs - input.readSignedVarLong()))
            : null);
  }
}
