package io.tieline.engine.rule;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.protocol.link.ViewStatus;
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
    long decidedUnixMs,
    long ownerTimeMs,
    long expiryMs,
    Outcome outcome) {
  /** Ordinals are stored. */
  public enum Outcome {
    BLOCKED,
    SHADOW,
    PENDING,
    ACKNOWLEDGED,
    EXPIRED,
    /** A later decision, or a change of the rule, ended the retries. */
    SUPERSEDED
  }

  /** The read that a decision rests on. {@code ageMs} is -1 without a proof. */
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

  public long getExpiresUnixMs() {
    return decidedUnixMs + expiryMs;
  }

  /**
   * Returns the owner time from which {@link #expiryMs} counts. The owner time jumps ahead when all
   * replicas restart, so only the time since then has certainly passed.
   */
  long getValidityStartMs(ActorGraph graph) {
    return Math.max(ownerTimeMs, graph.getSources().getLastOutageEndMs());
  }

  Decision withOutcome(Outcome newOutcome) {
    return new Decision(
        id, sequence, rule, action, evidence, decidedUnixMs, ownerTimeMs, expiryMs, newOutcome);
  }

  Decision withOwnerTime(long timeMs) {
    return new Decision(
        id, sequence, rule, action, evidence, decidedUnixMs, timeMs, expiryMs, outcome);
  }

  void write(WireWriter output) {
    evidence.write(
        output
            .writeString(id)
            .writeVarLong(sequence)
            .writeString(rule)
            .writeVarLong(action.ordinal()));
    output
        .writeVarLong(decidedUnixMs)
        .writeVarLong(ownerTimeMs)
        .writeVarLong(expiryMs)
        .writeVarLong(outcome.ordinal());
  }

  static Decision read(WireReader input) {
    return new Decision(
        input.readString(),
        input.readVarLong(),
        input.readString(),
        input.readEnum(Action.values()),
        Evidence.read(input),
        input.readVarLong(),
        input.readVarLong(),
        input.readVarLong(),
        input.readEnum(Outcome.values()));
  }
}
