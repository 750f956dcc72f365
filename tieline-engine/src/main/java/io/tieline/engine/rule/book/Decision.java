package io.tieline.engine.rule.book;

import static io.tieline.api.ActorSchema.NULL;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/**
 * One record of the audit log.
 *
 * @param id unique, and the same in every retry of the command
 * @param sequence increases with each decision of a rule, across moves and lost histories
 * @param ownerTimeMs when it was decided, in owner time
 */
public record Decision(
    String id,
    long sequence,
    String rule,
    Action action,
    Evidence evidence,
    Justification justification,
    long decidedUnixMs,
    long ownerTimeMs,
    long expiryMs,
    Outcome outcome,
    Delivery delivery) {
  /** Added to the stored outcome, from format 4 on, if the justification and delivery follow. */
  private static final int HAS_JUSTIFICATION = 16;

  /** Ordinals are stored. */
  public enum Outcome {
    BLOCKED,
    SHADOW,
    PENDING,
    ACKNOWLEDGED,
    EXPIRED,
    /** A later decision, or a change of the rule, ended the retries. */
    SUPERSEDED,
    /** An operator has stated that the action is already in effect, so nothing was sent. */
    RECORDED;

    /** Returns what this outcome alone shows about the delivery. */
    Delivery inferDelivery() {
      return switch (this) {
        case BLOCKED, SHADOW, RECORDED -> Delivery.NONE;
        case PENDING, EXPIRED, SUPERSEDED -> Delivery.NOT_CONFIRMED;
        case ACKNOWLEDGED -> Delivery.CONFIRMED;
      };
    }
  }

  /** What triggered a decision. Ordinals are stored. */
  public enum Cause {
    CONDITION,
    /** The rule has awaited its restore for {@link Rule#restoreAfterMs}. */
    RESTORE_AFTER,
    OPERATOR
  }

  /** The view as the rule read it. {@code ageMs} is -1 without a proof. */
  public record Evidence(
      ActorAddress view, long version, ViewStatus status, long ageMs, String field, long value) {
    void write(WireWriter output) {
      MapCodec.writeAddress(output, view);
      output
          .writeVarLong(version)
          .writeVarLong(status.ordinal())
          .writeSignedVarLong(ageMs)
          .writeString(field)
          .writeSignedVarLong(value);
    }

    static Evidence read(WireReader input) {
      return new Evidence(
          MapCodec.readAddress(input),
          input.readVarLong(),
          input.readEnum(ViewStatus.values()),
          input.readSignedVarLong(),
          input.readString(),
          input.readSignedVarLong());
    }
  }

  /**
   * Why a decision was made. Numbers that do not apply are {@code NULL}, and texts are empty.
   *
   * @param provenValue the value that was compared with {@code threshold}; see {@link ProvenValue}
   * @param operator the name of the operator's token
   */
  public record Justification(
      Cause cause, long threshold, long provenValue, String operator, String reason) {
    /** That of the decisions of formats 1 to 3. */
    static final Justification UNRECORDED = createForCondition(NULL, NULL);

    public static final Justification RESTORE_AFTER =
        new Justification(Cause.RESTORE_AFTER, NULL, NULL, "", "");

    public static Justification createForCondition(long threshold, long provenValue) {
      return new Justification(Cause.CONDITION, threshold, provenValue, "", "");
    }

    public static Justification createForOperator(String operator, String reason) {
      return new Justification(Cause.OPERATOR, NULL, NULL, operator, reason);
    }

    public void write(WireWriter output) {
      output.writeVarLong(cause.ordinal()).writeSignedVarLong(threshold);
      output.writeSignedVarLong(provenValue).writeString(operator).writeString(reason);
    }

    public static Justification read(WireReader input) {
      return new Justification(
          input.readEnum(Cause.values()),
          input.readSignedVarLong(),
          input.readSignedVarLong(),
          input.readString(),
          input.readString());
    }
  }

  public long getExpiresUnixMs() {
    return decidedUnixMs + expiryMs;
  }

  RuleKey getKey() {
    return new RuleKey(rule, evidence.view());
  }

  /**
   * Returns the owner time from which {@link #expiryMs} counts. The owner time jumps ahead when all
   * replicas restart, so only the time since then has certainly passed.
   */
  public long getValidityStartMs(ActorGraph graph) {
    return Math.max(ownerTimeMs, graph.getSources().getLastOutageEndMs());
  }

  Decision withOutcome(Outcome newOutcome, Delivery newDelivery) {
    return createCopy(ownerTimeMs, newOutcome, newDelivery);
  }

  public Decision withOwnerTime(long timeMs) {
    return createCopy(timeMs, outcome, delivery);
  }

  private Decision createCopy(long timeMs, Outcome newOutcome, Delivery newDelivery) {
    return new Decision(
        id,
        sequence,
        rule,
        action,
        evidence,
        justification,
        decidedUnixMs,
        timeMs,
        expiryMs,
        newOutcome,
        newDelivery);
  }

  public void write(WireWriter output) {
    output.writeString(id).writeVarLong(sequence).writeString(rule).writeVarLong(action.ordinal());
    evidence.write(output);
    output.writeVarLong(decidedUnixMs).writeVarLong(ownerTimeMs).writeVarLong(expiryMs);
    justification.write(output.writeVarLong(outcome.ordinal() | HAS_JUSTIFICATION));
    output.writeVarLong(delivery.ordinal());
  }

  public static Decision read(WireReader input) {
    String id = input.readString();
    long sequence = input.readVarLong();
    String rule = input.readString();
    Action action = input.readEnum(Action.values());
    Evidence evidence = Evidence.read(input);
    long decidedUnixMs = input.readVarLong();
    long ownerTimeMs = input.readVarLong();
    long expiryMs = input.readVarLong();
    int header = input.readVarInt();
    int outcomeIndex = header & ~HAS_JUSTIFICATION;
    if (outcomeIndex >= Outcome.values().length) {
      throw new MalformedDataException("decision " + id + " has the invalid outcome " + header);
    }
    Outcome outcome = Outcome.values()[outcomeIndex];
    boolean justified = header != outcomeIndex;
    return new Decision(
        id,
        sequence,
        rule,
        action,
        evidence,
        justified ? Justification.read(input) : Justification.UNRECORDED,
        decidedUnixMs,
        ownerTimeMs,
        expiryMs,
        outcome,
        justified ? input.readEnum(Delivery.values()) : outcome.inferDelivery());
  }
}
