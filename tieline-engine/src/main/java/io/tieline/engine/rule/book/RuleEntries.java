package io.tieline.engine.rule.book;

import io.tieline.engine.partition.entry.EntryType;
import io.tieline.runtime.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** Encodes the log entries that {@link RuleBook} applies. See docs/formats/partition.md. */
public final class RuleEntries {
  /** What an operator asks for in an {@link EntryType#RULE_COMMAND}. Ordinals are stored. */
  enum Command {
    EDIT,
    DECISION,
    /** Format 4's {@link #MERGE_POLICY}. */
    POLICY,
    /** Format 4's {@link #REQUEST_RESTORES}, with only a name and a justification. */
    RESTORE_VIEWS,
    /** Logs the start of an administrator's change as an event. */
    ACTION_EVENT,
    /** Sets {@link RuleState#requestedRestore} on each unrestored view of a rule. */
    REQUEST_RESTORES,
    /** An {@link OperatorAction}, and the command that executes it. */
    ACTION,
    /** Validates a {@link RuleEdit}, and makes it the {@link StagedEdit}. */
    STAGE_EDIT,
    /**
     * Ends {@link PossibleLosses#mayLackInhibits}; an operator's also {@link
     * RuleState#mayLackCommands}.
     */
    CONFIRMATION,
    /** Merges a {@link RulePolicy}. */
    MERGE_POLICY,
    /** Suspends the armed rules of single views, until they are applied again. */
    SUSPENSION
  }

  /** What an owner records in an {@link EntryType#RULE_EVENT}. Ordinals are stored. */
  enum Event {
    DECISION,
    DELIVERY,
    AWAITING_RESTORE,
    /** Format 4's {@link #SETTLEMENTS}. */
    REDUCTIONS,
    /** Sets {@link RuleBook#format5}. */
    UPGRADE,
    SETTLEMENTS
  }

  private RuleEntries() {}

  static WireWriter startCommand(Command command) {
    return startEntry(EntryType.RULE_COMMAND).writeVarLong(command.ordinal());
  }

  public static byte[] encodeOperatorDecision(DecisionProposal proposal) {
    return proposal.write(startCommand(Command.DECISION)).toByteArray();
  }

  /** {@code clusterId} is that of the running cluster. */
  public static byte[] encodeSuspension(long clusterId) {
    return startCommand(Command.SUSPENSION).writeLong(clusterId).toByteArray();
  }

  public static byte[] encodePolicy(RulePolicy policy) {
    return policy.write(startCommand(Command.MERGE_POLICY)).toByteArray();
  }

  /** {@code clusterId} is that of the running cluster. */
  public static byte[] encodeViewRestores(String name, RestoreRequest request, long clusterId) {
    return request
        .write(startCommand(Command.REQUEST_RESTORES).writeString(name))
        .writeLong(clusterId)
        .toByteArray();
  }

  public static byte[] encodeConfirmation(boolean byOperator) {
    return startCommand(Command.CONFIRMATION).writeBoolean(byOperator).toByteArray();
  }

  public static byte[] encodeUpgrade() {
    return startEvent(Event.UPGRADE).toByteArray();
  }

  public static byte[] encodeActionEvent(OperatorAction action) {
    return action.write(startCommand(Command.ACTION_EVENT)).toByteArray();
  }

  /** Returns an entry that applies the entry {@code command}, and logs {@code action} with it. */
  public static byte[] encodeAction(OperatorAction action, byte[] command) {
    return action
        .write(startCommand(Command.ACTION))
        .writeRaw(command, 1, command.length - 1)
        .toByteArray();
  }

  /** Only a shed has a {@code baseline}. */
  public static byte[] encodeDecision(DecisionProposal proposal, @Nullable ShedBaseline baseline) {
    return ShedBaseline.writeOptional(proposal.write(startEvent(Event.DECISION)), baseline)
        .toByteArray();
  }

  /** Ends the retries of {@code command}. It has expired unless {@code delivery} confirms it. */
  public static byte[] encodeDelivery(Decision command, Delivery delivery) {
    return encodeDelivery(command.getKey(), command.sequence(), delivery);
  }

  public static byte[] encodeDelivery(RuleKey key, long sequence, Delivery delivery) {
    return key.write(startEvent(Event.DELIVERY))
        .writeVarLong(sequence)
        .writeVarLong(delivery.ordinal())
        .toByteArray();
  }

  /** Sets {@link RuleState#awaitingSinceMs}. */
  public static byte[] encodeAwaitingRestore(RuleState state, long sinceMs) {
    return state
        .getKey()
        .write(startEvent(Event.AWAITING_RESTORE))
        .writeVarLong(state.revision)
        .writeSignedVarLong(sinceMs)
        .toByteArray();
  }

  /** Settles the sources of {@link RuleState#baseline} that {@code reductions} has. */
  public static byte[] encodeReductions(RuleState state, ShedBaseline reductions) {
    WireWriter output = state.getKey().write(startEvent(Event.SETTLEMENTS));
    reductions.write(output.writeVarLong(state.revision));
    return output.toByteArray();
  }

  private static WireWriter startEvent(Event event) {
    return startEntry(EntryType.RULE_EVENT).writeVarLong(event.ordinal());
  }

  public static WireWriter startEntry(EntryType type) {
    return new WireWriter().writeByte(type.ordinal());
  }
}
